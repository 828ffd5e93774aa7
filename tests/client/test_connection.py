"""What the client makes of servers and proxies that bend HTTP."""

import asyncio
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import asynccontextmanager, suppress

import pytest

from concordance.client.errors import ConnectionBroke, NotSent
from concordance.client.transport import Request, Transport

QUESTION = Request("POST", "/v1/answers", "token", b"{}")


ECHO = b"Concordance-Call: ?\r\n"  # the server puts the request's id in
STRAY = b"Concordance-Call: another\r\n"


def ok(body, extra=ECHO):
    return b"HTTP/1.1 200 OK\r\n%sContent-Length: %d\r\n\r\n%s" % (extra, len(body), body)


@asynccontextmanager
async def served(*scripts):
    """Each request gets the next script: bytes to write, seconds to wait, or None to hang up."""
    left, heads = list(scripts), []

    async def serve(reader, writer):
        with suppress(asyncio.IncompleteReadError, ConnectionError, asyncio.CancelledError):
            while not writer.is_closing():
                heads.append((await reader.readuntil(b"{}"), writer))
                call = re.search(rb"concordance-call: (\w+)", heads[-1][0])[1]
                for step in left.pop(0):
                    if step is None:
                        writer.close()
                    elif isinstance(step, bytes):
                        writer.write(step.replace(b"?", call))
                    else:
                        await asyncio.sleep(step)
        writer.close()

    transport = Transport(None)
    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server, asyncio.timeout(30):
        url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/ward é"
        yield lambda: transport.exchange(url, QUESTION), heads
        await transport.close()


CHUNKED = b"HTTP/1.1 200 OK\r\n%sTransfer-Encoding: chunked\r\n\r\n2\r\non\r\n" % ECHO


@pytest.mark.parametrize(
    ("script", "is_reused"),
    [
        ([ok(b"one")], True),
        ([CHUNKED, 0.01, b"1\r\ne\r\n0\r\n\r\n"], True),
        ([b"HTTP/1.1 102 Processing\r\n\r\n", 0.01, ok(b"one")], True),
        ([ok(b"one", ECHO + b"Connection: close\r\n")], False),
        ([ok(b"one"), 0.01, b"HTTP/1.1 408 Timeout\r\nContent-Length: 0\r\n\r\n"], False),
        ([ok(b"one"), 0.01, None], False),
        *(([ok(b"one") + ok(b"no", echo)], False) for echo in (STRAY, b"")),
        *(([ok(b"one")[:-1], 0.01, b"e" + ok(b"no", echo)], False) for echo in (STRAY, b"")),
        ([b"HTTP/1.0 200 OK\r\n%s\r\non" % ECHO, 0.01, b"e", None], False),
    ],
)
def test_each_question_gets_its_own_reply(script, is_reused):
    async def run():
        async with served(script, [ok(b"two")]) as (ask, heads):
            assert await ask() == (200, b"one")
            await asyncio.sleep(0.5 * (not is_reused))
            assert await ask() == (200, b"two")
        assert heads[0][0].startswith(b"POST /ward%20%C3%A9/v1/answers HTTP/1.1\r\n")
        assert (heads[0][1] is heads[1][1]) == is_reused

    asyncio.run(run())


@pytest.mark.parametrize(
    "script",
    [
        [None],
        [ok(b"one")[:-1], None],
        [CHUNKED, None],
        [b"SSH-2.0\r\n"],
        *([ok(b"no", echo) + ok(b"one")] for echo in (STRAY, b"")),
        *([ok(b"no", echo)[:-1], 0.01, b"o" + ok(b"one")] for echo in (STRAY, b"")),
        [ok(b"no", b""), 0.01, ok(b"one")],
    ],
)
def test_a_broken_reply_is_a_failure_and_the_question_is_not_sent_again(script):
    async def run():
        async with served(script, [ok(b"two")]) as (ask, _):
            with pytest.raises(ConnectionBroke):
                await ask()
            assert await ask() == (200, b"two")

    asyncio.run(run())


def test_questions_that_share_connections_are_not_taken_for_two_replies():
    async def run():
        async with served(*[[ok(b"one")[:-1], 0, b"e"]] * 400) as (ask, _):

            async def ask_often():
                return [await ask() for _ in range(20)]

            replies = await asyncio.gather(*(ask_often() for _ in range(20)))
        assert replies == [[(200, b"one")] * 20] * 20

    asyncio.run(run())


def test_the_reply_to_a_cancelled_question_reaches_no_other():
    async def run():
        async with served([0.2, ok(b"late")], [0.4, ok(b"two")]) as (ask, heads):
            first = asyncio.create_task(ask())
            while not heads:
                await asyncio.sleep(0.001)
            first.cancel()
            assert await ask() == (200, b"two")

    asyncio.run(run())


def test_a_hub_given_by_number_is_reached_while_the_programs_own_threads_are_all_busy():
    async def run():
        loop, let_go = asyncio.get_running_loop(), threading.Event()
        async with served([ok(b"one")]) as (ask, _):
            loop.set_default_executor(ThreadPoolExecutor(1))
            busy = loop.run_in_executor(None, let_go.wait)
            try:
                assert await ask() == (200, b"one")
            finally:
                let_go.set()
                await busy

    asyncio.run(run())


def test_a_connection_that_cannot_even_be_tried_is_a_failure_at_once(monkeypatch):
    """As when no thread can be started to look a name up."""

    async def no_thread(*_, **__):
        raise RuntimeError("can't start new thread")

    async def run():
        async with served() as (ask, _):
            with pytest.raises(NotSent, match="can't start new thread"):
                await ask()

    monkeypatch.setattr("aiohappyeyeballs.start_connection", no_thread)
    asyncio.run(run())
