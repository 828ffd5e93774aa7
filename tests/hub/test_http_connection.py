"""Callers that misbehave before any token is read, against a real socket and a stub application."""

import asyncio
import socket

import pytest
import uvicorn
import uvloop
from starlette.responses import Response
from uvicorn.server import ServerState

from concordance.hub.http.connection import MAX_HEAD_BYTES, Connection
from concordance.hub.listening import Acceptor

HEAD = b"POST / HTTP/1.1\r\nHost: hub\r\n"


def converse(caller, app=None, silence_s=60, spoil_first=False):
    """Run `caller(address)` in a thread, against a server on loopback."""

    async def run():
        quiet = {"log_config": None, "access_log": False, "ws": "none", "interface": "asgi3"}
        config = uvicorn.Config(app or Response("done"), timeout_keep_alive=silence_s, **quiet)
        loop, state, faults = asyncio.get_running_loop(), ServerState(), [1] * spoil_first

        async def take(connection, host):
            if faults and faults.pop():
                connection.close()
                raise RuntimeError("not an OSError")
            await loop.connect_accepted_socket(lambda: Connection(config, state, {}), connection)

        acceptor = Acceptor("127.0.0.1:0")
        accepting = asyncio.create_task(acceptor.run(take))
        try:
            return await asyncio.to_thread(caller, acceptor.socket.getsockname())
        finally:
            for connection in list(state.connections):
                connection.transport.abort()
            await asyncio.gather(*state.tasks)
            accepting.cancel()

    return uvloop.run(run())


def all_that_follows(data):
    def caller(address):
        with socket.create_connection(address, timeout=20) as connection:
            connection.sendall(data)
            return connection.makefile("rb").read()

    return caller


def test_endless_headers_are_refused():
    reply = converse(all_that_follows((HEAD + b"Filler: ").ljust(MAX_HEAD_BYTES + 1, b"x")))
    assert reply.startswith(b"HTTP/1.1 400") and b"65,536 bytes" in reply


def test_a_body_does_not_count_as_headers():
    size = 10 * MAX_HEAD_BYTES
    first = HEAD + b"Content-Length: %d\r\n\r\n" % size + bytes(size)
    reply = converse(all_that_follows(first + HEAD + b"Connection: close\r\n\r\n"))
    assert reply.count(b"HTTP/1.1 200") == 2


@pytest.mark.parametrize("sent", [b"", HEAD])
def test_a_caller_that_never_finishes_a_request_is_dropped(sent):
    assert converse(all_that_follows(sent), silence_s=1) == b""


def test_a_slow_answer_is_no_silence():
    async def slow(scope, receive, send):
        await asyncio.sleep(1.5)
        await Response("done")(scope, receive, send)

    assert converse(all_that_follows(HEAD + b"\r\n"), slow, silence_s=1).endswith(b"done")


def test_a_fault_in_taking_one_connection_does_not_stop_the_next():
    def caller(address):
        all_that_follows(b"")(address)
        return all_that_follows(HEAD + b"Connection: close\r\n\r\n")(address)

    assert converse(caller, spoil_first=True).endswith(b"done")
