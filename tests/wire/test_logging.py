"""No library, and no error's words, can put a request in a program's log."""

import http.client
import os
import socket
import subprocess
import sys
from contextlib import suppress

import pytest

from concordance.lab.cluster.ports import claim_port
from concordance.wire.service import LOG_FORMAT
from tests.clusters import eventually

PROGRAM = """
import asyncio, logging, sys, threading, warnings
from concordance.wire.service import start_logging
start_logging()
name, own = sys.argv[1], logging.getLogger("concordance.hub")
logging.getLogger("library").info(name)
logging.getLogger("library").warning(f"bad request: {name} %s", name)
try:
    try:
        int(name)
    except ValueError as error:
        raise ExceptionGroup(name, [OSError(28, name, name)]) from error
except Exception:
    own.exception("%s failed", "answering")
async def main():
    asyncio.get_running_loop().call_soon(float, name)
asyncio.run(main())
warnings.warn(f"input was truncated: {name}")
thread = threading.Thread(target=getattr, args=(sys, name))
thread.start()
thread.join()
own.info("going on")
"""


@pytest.mark.parametrize("layout", ["", "json"])
def test_a_log_shows_where_a_library_or_an_error_spoke_but_not_its_words(layout):
    command, settings = [sys.executable, "-c", PROGRAM, "Okonkwo"], {LOG_FORMAT: layout}
    log = subprocess.run(command, capture_output=True, text=True, env=os.environ | settings).stderr
    assert "Okonkwo" not in log
    kept = "library logged", "answering failed", "Traceback", "No space", "ValueError", "going on"
    kept += "UserWarning at <string>", "AttributeError"
    assert [each for each in kept if each not in log] == []


def test_the_cds_service_logs_nothing_of_a_request_that_is_not_http(tmp_path):
    def connected():
        with suppress(ConnectionError):
            return socket.create_connection(("127.0.0.1", port), 30)

    (profile := tmp_path / "client.toml").touch(0o600)
    with claim_port() as marker, claim_port() as no_hub, (tmp_path / "log").open("w") as log:
        port = marker.getsockname()[1]
        profile.write_text(f'hubs = ["http://127.0.0.1:{no_hub.getsockname()[1]}"]\ntoken = "t"\n')
        command = [sys.executable, "-m", "concordance", "cds", "serve", str(port)]
        with subprocess.Popen(
            [*command, "--behind-gateway", "--profile", profile], stderr=log
        ) as it:
            try:
                with eventually(connected) as link:
                    for request in (b"GET /cds-services HTTP/1.1\r\nHost: a", b'{"Okonkwo": 1}'):
                        link.sendall(request + b"\r\n\r\n")
                        (reply := http.client.HTTPResponse(link)).begin()
                        reply.read()
                assert reply.status == 400
            finally:
                it.kill()
    logged = (tmp_path / "log").read_text()
    assert "Okonkwo" not in logged and "aiohttp" in logged
