"""Stopping the HTTP server at an awkward moment."""

import asyncio
import socket

import pytest
import uvloop
from msgspec.structs import replace

from concordance.files.settings import read_settings
from concordance.hub.app import Hub
from concordance.hub.config import HubConfig
from concordance.provision.founding import found
from concordance.provision.plan import parse_hub


@pytest.mark.parametrize("turns", range(8))
def test_a_stop_while_a_caller_is_being_accepted_strands_nothing(tmp_path, caplog, turns):
    """As when a paused hub resumes, with callers and a SIGTERM waiting."""
    kit = found(tmp_path, [parse_hub("hub-0=127.0.0.1")]).kit("hub-0")
    config = replace(read_settings(kit / "hub.toml", HubConfig), http_listen="127.0.0.1:0")

    async def run():
        server, stopping = Hub(config).server, asyncio.Event()
        serving = asyncio.create_task(server.serve_until(stopping))
        while not server.started:
            await asyncio.sleep(0.01)
        with socket.create_connection(server._acceptor.socket.getsockname()) as caller:
            caller.sendall(b"GET /health/live HTTP/1.1\r\nHost: hub\r\n\r\n")
            for _ in range(turns):
                await asyncio.sleep(0)
            stopping.set()
            await serving
        return server.server_state.connections

    assert uvloop.run(run()) == set()
    assert caplog.text == ""
