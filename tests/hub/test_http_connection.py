"""Callers that are slow, greedy or unusual, against the real server, plain and over TLS."""

import asyncio
import http.client
import os
import socket
import ssl
import time
import tracemalloc
from contextlib import ExitStack, suppress
from functools import partial

import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.hub.http import connection as connection_module
from concordance.hub.http import server as server_module
from concordance.hub.http import sharing
from concordance.hub.http.bodies import Response
from concordance.hub.http.parsing import MAX_HEAD_BYTES, BodyParser, HeadParser
from concordance.hub.http.queue import FairQueue
from concordance.hub.http.sharing import ConnectionBudget
from concordance.hub.http.tls import HttpsCertificate, TlsSession
from concordance.hub.listening import Acceptor
from concordance.wire.api import MAX_REQUEST_BYTES
from tests.clusters import eventually
from tests.hub.http_stage import echo, serving, write_certificate

ANONYMOUS = b"POST /anonymous HTTP/1.1\r\nHost: hub\r\n"
HEAD = b"POST / HTTP/1.1\r\nHost: hub\r\nAuthorization: ward\r\n"
CLOSE = b"Connection: close\r\n"
CHUNKED = b"Transfer-Encoding: chunked\r\n\r\n"


def request(body=b"", head=HEAD):
    return head + b"Content-Length: %d\r\n\r\n" % len(body) + body


def reply(connection):
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response.status, response.read()


def exchange(connection, data):
    connection.sendall(data)
    return reply(connection)


def is_closed(connection):
    with suppress(ConnectionError):
        return connection.recv(1) == b""
    return True


@pytest.fixture(params=["plain", "tls"])
def serve(request, tmp_path):
    if request.param == "plain":
        return serving
    files = write_certificate(tmp_path)
    return partial(serving, certificate=HttpsCertificate(*files), ca_file=files[0])


@pytest.fixture
def stage(serve):
    with serve() as running:
        yield running


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr(connection_module, "PATIENCE_S", 0.5)


@given(st.lists(st.lists(st.sampled_from([b"a", b"\r\n", b"\r\n\r\n", b"0\r\n"]))), st.data())
def test_requests_parse_the_same_however_their_bytes_arrive(bodies, data):
    stream = b""
    for chunks in bodies:
        if data.draw(st.booleans()):
            framed = b"".join(b"%x\r\n%s\r\n" % (len(each), each) for each in chunks)
            stream += HEAD + CHUNKED + framed + data.draw(st.sampled_from(LAST_CHUNKS))
        else:
            stream += request(b"".join(chunks))
    buffer, parsed = bytearray(), []

    def feed(parser):
        nonlocal stream
        while not (result := parser.feed(buffer)):
            assert stream
            size = data.draw(st.sampled_from([1, 2, 3, 7, 60, 1000]))
            buffer.extend(stream[:size])
            stream = stream[size:]
        return result

    for _ in bodies:
        feed(body := BodyParser(feed(HeadParser()).length, MAX_REQUEST_BYTES))
        parsed.append(body.content)
    assert parsed == [b"".join(chunks) for chunks in bodies]
    assert not stream and not buffer


LAST_CHUNKS = [b"0\r\n\r\n", b"0\r\nTrailer: x\r\n\r\n"]


@pytest.mark.parametrize(("excess", "status"), [(0, 200), (1, 431)])
def test_the_limit_on_a_head_is_exact(stage, excess, status):
    head = (HEAD + b"Filler: ").ljust(MAX_HEAD_BYTES - 4 + excess, b"x") + b"\r\n\r\n"
    with stage.connect() as connection:
        assert exchange(connection, head)[0] == status


REFUSED = {
    "an endless head": (HEAD + b"Filler: " + b"x" * (1 << 20), 431),
    "too many headers": (HEAD + b"A: b\r\n" * 100 + b"\r\n", 431),
    "not HTTP": (b"\x16\x03\x01\x02\x00\x01\x00", 400),
    "HTTP/2": (b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 400),
    "two lengths": (HEAD + b"Content-Length: 1\r\nContent-Length: 2\r\n\r\n", 400),
    "a length and chunks": (HEAD + b"Content-Length: 1\r\n" + CHUNKED, 400),
    "an endless length": (HEAD + b"Content-Length: " + b"9" * 5000 + b"\r\n\r\n", 400),
    "compressed chunks": (HEAD + b"Transfer-Encoding: gzip, chunked\r\n\r\n", 400),
    "a broken chunk": (HEAD + CHUNKED + b"zz\r\n\r\n", 400),
    "no URL": (b"GET http://[ HTTP/1.1\r\n\r\n", 400),
    "a tunnel": (b"CONNECT hub:443 HTTP/1.1\r\n\r\n", 400),
    "an endless target": (b"GET /" + b"x" * (1 << 20), 414),
    "no host": (b"GET / HTTP/1.1\r\n\r\n", 400),
    "no host but in the target": (b"GET http://hub/ HTTP/1.1\r\n\r\n", 400),
    "two hosts": (HEAD + b"Host: hub\r\n\r\n", 400),
    "two empty hosts in HTTP/1.0": (b"GET / HTTP/1.0\r\nHost:\r\nHost:\r\n\r\n", 400),
    "a host with a path": (b"GET / HTTP/1.1\r\nHost: hub/path\r\n\r\n", 400),
    "a host with a user": (b"GET / HTTP/1.1\r\nHost: user@hub\r\n\r\n", 400),
    "chunks in HTTP/1.0": (HEAD.replace(b"1.1", b"1.0") + CHUNKED + b"0\r\n\r\n", 400),
    "another version": (HEAD.replace(b"1.1", b"2.0") + b"\r\n", 400),
    "no version": (b"GET /\r\n\r\n", 400),
    "bare line feeds": (b"GET / HTTP/1.0\n\n", 400),
    "a bare line feed last": (HEAD + b"\n", 400),
    "a bare carriage return": (HEAD + b"A: b\rc\r\n\r\n", 400),
    "a folded header": (HEAD + b"A: b\r\n c\r\n\r\n", 400),
    "a space before a colon": (HEAD + b"A : b\r\n\r\n", 400),
    "a space before the headers": (b"GET / HTTP/1.1\r\n Host: hub\r\n\r\n", 400),
    "a NUL in a header": (HEAD + b"A: b\0\r\n\r\n", 400),
    "a signed length": (HEAD + b"Content-Length: +1\r\n\r\na", 400),
    "an empty length": (HEAD + b"Content-Length:\r\n\r\n", 400),
    "an empty coding": (HEAD + b"Transfer-Encoding:\r\n\r\n", 400),
    "chunks twice": (HEAD + b"Transfer-Encoding: chunked\r\n" + CHUNKED + b"0\r\n\r\n", 400),
    "a chunk with a bare line feed": (HEAD + CHUNKED + b"1\na\r\n0\r\n\r\n", 400),
    "a chunk longer than it says": (HEAD + CHUNKED + b"1\r\nab\r\n0\r\n\r\n", 400),
    "a large body": (request(bytes(30 << 20)), 413),
    "a large body in chunks": (HEAD + CHUNKED + b"200000\r\n" + bytes(2 << 20), 413),
    "an endless trailer": (HEAD + CHUNKED + b"0\r\nA: " + b"x" * (3 << 20), 413),
    "a large body not yet sent": (
        HEAD + b"Content-Length: 9999999\r\nExpect: 100-continue\r\n\r\n",
        413,
    ),
}


@pytest.mark.parametrize("case", REFUSED)
def test_a_broken_request_gets_a_problem_document_and_no_log_line(stage, case, caplog):
    data, status = REFUSED[case]
    received = stage.all_that_follows(data)
    assert received.startswith(b"HTTP/1.1 %d" % status)
    assert b"urn:concordance:problem" in received
    assert caplog.text == ""


UPGRADE = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAEAAEAA\r\n"
UNUSUAL = {
    "an offer to upgrade": request(b"body", HEAD + UPGRADE),
    "an offer to upgrade, in chunks": HEAD + UPGRADE + CHUNKED + b"4\r\nbody\r\n0\r\n\r\n",
    "a length with many zeros": HEAD + b"Content-Length: " + b"0" * 5000 + b"4\r\n\r\nbody",
    "a whole URL": request(b"body", HEAD.replace(b" / ", b" http://hub/ ")),
    "an empty host": request(b"body", HEAD.replace(b"hub", b"")),
    "an IPv6 host": request(b"body", HEAD.replace(b"hub", b"[::1]:8443")),
    "chunks with extensions": HEAD + CHUNKED + b"4;a=b\r\nbody\r\n0\r\nA: b\r\n\r\n",
    "blank lines first": b"\r\n\r\n\r\n" + request(b"body"),
}


@pytest.mark.parametrize("case", UNUSUAL)
def test_an_unusual_request_keeps_its_body_and_its_connection(stage, case):
    with stage.connect() as connection:
        for _ in range(2):
            assert exchange(connection, UNUSUAL[case]) == (200, b"body")


def test_http_1_0_needs_no_host(stage):
    assert stage.all_that_follows(b"GET /old HTTP/1.0\r\n\r\n").endswith(b"/old")


@pytest.mark.parametrize("head", [HEAD, ANONYMOUS])
def test_a_line_end_after_a_body_begins_no_request(impatient, stage, head):
    with stage.connect() as connection:
        assert exchange(connection, request(b"first", head) + b"\r\n")[0] == 200
        time.sleep(2 * connection_module.PATIENCE_S)
        assert exchange(connection, request(b"next")) == (200, b"next")


def test_a_caller_that_asks_first_is_told_to_send_its_body(stage):
    with stage.connect() as connection:
        connection.sendall(HEAD + b"Expect: 100-continue\r\nContent-Length: 4\r\n\r\n")
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        assert exchange(connection, b"body") == (200, b"body")


def test_a_body_that_is_not_wanted_is_skipped_and_never_taken_for_a_request(stage):
    with stage.connect() as connection:
        body = request(b"smuggled") * 5_000
        assert exchange(connection, request(body, ANONYMOUS)) == (200, b"/anonymous")
        assert exchange(connection, request(b"next")) == (200, b"next")


def test_head_gets_the_length_and_no_body(stage):
    received = stage.all_that_follows(b"HEAD /four HTTP/1.1\r\nHost: hub\r\n" + CLOSE + b"\r\n")
    assert b"content-length: 5\r\n" in received and received.endswith(b"\r\n\r\n")


def test_pipelined_requests_are_answered_in_order(stage):
    bodies = [b"<%d>" % number for number in range(500)]
    data = b"".join(map(request, bodies)) + request(b"<last>", HEAD + CLOSE)
    replies = stage.all_that_follows(data).split(b"HTTP/1.1 200")[1:]
    assert [each.partition(b"\r\n\r\n")[2] for each in replies] == [*bodies, b"<last>"]


@pytest.mark.parametrize("head", [ANONYMOUS, HEAD])
def test_a_caller_that_pipelines_and_reads_nothing_can_send_no_more(serve, head):
    served = []

    async def counting(head, caller):
        served.append(await echo(head, caller))
        return Response(bytes(10_000), "text/plain")

    with serve(counting) as stage, stage.connect() as connection:
        connection.settimeout(0.5)
        with pytest.raises(TimeoutError):
            connection.sendall(request(head=head) * (1 << 20))
        assert len(served) < 2_000


def test_one_request_with_a_token_does_not_let_later_ones_with_none_pass_the_queue(monkeypatch):
    queued, add = [], FairQueue.add

    def counting(queue, line, *step, **options):
        queued.append(line[1])
        add(queue, line, *step, **options)

    monkeypatch.setattr(FairQueue, "add", counting)
    with serving() as stage:
        stage.all_that_follows(request() * 100 + request(head=HEAD + CLOSE))
        assert queued.count("ward") < 5
        stage.all_that_follows(request() + request(head=ANONYMOUS) * 100 + HEAD + CLOSE + b"\r\n")
        assert queued.count("ward") >= 100


@pytest.mark.parametrize(
    ("sent", "status"),
    [(ANONYMOUS + b"\r\n", 200), (request(b"a"), 200), (request(b"a")[:-1], 400)],
)
def test_a_caller_that_closes_its_own_end_still_gets_its_reply(sent, status):
    async def slow(head, caller):
        return await asyncio.sleep(0.05, await echo(head, caller))

    with serving(slow) as stage, stage.connect() as connection:
        connection.sendall(sent)
        connection.shutdown(socket.SHUT_WR)
        assert reply(connection)[0] == status
        assert is_closed(connection)


@pytest.mark.parametrize("count", [3, 1_000])
@pytest.mark.parametrize("head", [HEAD, ANONYMOUS])
def test_a_caller_that_pipelines_and_closes_its_own_end_gets_every_reply(stage, head, count):
    with stage.connect() as connection:
        connection.sendall(request(b"a", head) * count + HEAD)
        socket.socket.shutdown(connection, socket.SHUT_WR)  # TLS's own would stop decrypting
        assert connection.makefile("rb").read().count(b"HTTP/1.1 200") == count


def test_requests_that_come_with_the_end_of_tls_are_answered(tmp_path):
    files, incoming, outgoing = write_certificate(tmp_path), ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context(cafile=files[0])
    tls = context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")
    with serving(echo, HttpsCertificate(*files)) as stage, stage.connect() as connection:
        while not tls.version():
            with suppress(ssl.SSLWantReadError):
                tls.do_handshake()
                break
            connection.sendall(outgoing.read())
            incoming.write(connection.recv(1 << 16))
        tls.write(request(b"a") * 3)
        with suppress(ssl.SSLWantReadError):
            tls.unwrap()
        connection.sendall(outgoing.read())
        incoming.write(connection.makefile("rb").read())
    assert [tls.read()[:12] for _ in range(3)] == [b"HTTP/1.1 200"] * 3


@pytest.mark.parametrize("is_shared", [True, False])
def test_callers_that_do_not_read_large_replies_hold_little(monkeypatch, serve, is_shared):
    monkeypatch.setattr(server_module, "WITH_TOKEN_BYTES", 32 << 20)
    body, replies = os.urandom(4 << 20), []

    async def large(head, caller):
        caller.identified(head.headers["authorization"])
        replies.append(head)
        own = body if is_shared else bytes(bytearray(body))
        return Response(own, "text/plain", is_shared=is_shared)

    with serve(large) as stage, ExitStack() as stack:
        slow, *greedy = (stack.enter_context(stage.connect()) for _ in range(41))
        tracemalloc.start()
        stack.callback(tracemalloc.stop)
        slow.sendall(request())
        for connection in greedy:
            connection.sendall(request(head=HEAD.replace(b"ward", b"greedy")))
        eventually(lambda: len(replies) == 41)
        eventually(lambda: tracemalloc.get_traced_memory()[0] < 40 << 20, limit_s=5)
        for connection in [slow, *greedy] if is_shared else [slow]:
            assert reply(connection) == (200, body)


def test_a_tokens_unread_replies_do_not_end_its_call_that_is_still_running():
    budget, closed = ConnectionBudget(256 << 20, 16_384), []
    budget.hold("admin", lambda: closed.append("calibrate"), 0)
    for number in range(200):
        budget.hold("admin", lambda number=number: closed.append(number), 4 << 20)
    assert closed == list(range(137))


def test_a_caller_that_stops_reading_a_reply_is_dropped(impatient, monkeypatch, serve):
    monkeypatch.setattr(connection_module, "IDLE_S", 0.5)
    monkeypatch.setattr(connection_module, "PROCESSING_EVERY_S", 0.01)

    async def large(head, caller):
        return Response(bytes(30 << 20), "text/plain", is_shared=True)

    with serve(large) as stage, stage.connect() as connection:
        connection.sendall(request(head=HEAD + b"Prefer: processing\r\n"))
        eventually(lambda: stage.server._connections)
        eventually(lambda: not stage.server._connections)
        assert b"Processing" not in connection.makefile("rb").read().partition(b"200 OK")[2]


@pytest.mark.parametrize("sent", [HEAD, request(b"body")[:-1]])
def test_a_caller_that_falls_silent_within_a_request_is_dropped(impatient, stage, sent):
    assert stage.all_that_follows(sent).startswith(b"HTTP/1.1 408")


def test_a_caller_that_falls_silent_between_requests_is_dropped(impatient, monkeypatch, stage):
    monkeypatch.setattr(connection_module, "IDLE_S", 1)
    assert stage.all_that_follows(request(b"body")).endswith(b"body")


def test_a_caller_that_sends_nothing_is_dropped(impatient, stage):
    with stage.connect(shake_hands=False) as connection:
        assert is_closed(connection)


@pytest.mark.parametrize("start", [HEAD + b"Filler: ", HEAD + b"Content-Length: 99999\r\n\r\n"])
def test_a_head_or_body_that_trickles_in_is_timed_out(impatient, stage, start):
    with stage.connect() as connection:
        connection.sendall(start)
        connection.settimeout(0.05)
        for _ in range(400):
            connection.sendall(b"x")
            with suppress(TimeoutError):
                assert connection.recv(12) == b"HTTP/1.1 408"
                return
        pytest.fail("the hub is still waiting")


def test_a_body_that_keeps_coming_may_take_longer_than_any_one_deadline(monkeypatch, serve):
    monkeypatch.setattr(connection_module, "PATIENCE_S", 1)
    with serve() as stage, stage.connect() as connection:
        connection.sendall(HEAD + b"Content-Length: 300000\r\n\r\n")
        for _ in range(30):
            connection.sendall(bytes(10_000))
            time.sleep(0.05)
        assert reply(connection) == (200, bytes(300_000))


def test_a_slow_answer_has_no_deadline_and_can_say_that_it_is_coming(impatient, monkeypatch, serve):
    monkeypatch.setattr(connection_module, "PROCESSING_EVERY_S", 0.1)

    async def slow(head, caller):
        return await asyncio.sleep(0.8, Response(b"done", "text/plain"))

    with serve(slow) as stage:
        told = stage.all_that_follows(HEAD + CLOSE + b"Prefer: processing\r\n\r\n")
        untold = stage.all_that_follows(HEAD + CLOSE + b"\r\n")
    assert told.startswith(b"HTTP/1.1 102") and told.endswith(b"done")
    assert untold.startswith(b"HTTP/1.1 200") and untold.endswith(b"done")


def test_idle_connections_push_out_only_their_own_address(monkeypatch, serve):
    monkeypatch.setattr(server_module, "ANONYMOUS_CONNECTIONS", 20)
    monkeypatch.setattr(connection_module, "PATIENCE_S", 600)
    with serve() as stage, ExitStack() as stack:
        known, waiting = (stack.enter_context(stage.connect()) for _ in range(2))
        assert exchange(known, request(b"first")) == (200, b"first")
        idle = [
            stack.enter_context(stage.connect("127.0.0.2", shake_hands=False)) for _ in range(100)
        ]
        assert all(map(is_closed, idle[:80]))
        newcomer = stack.enter_context(stage.connect("127.0.0.2"))
        for connection in (known, waiting, newcomer):
            assert exchange(connection, request(b"asked")) == (200, b"asked")


def test_stalled_bodies_push_out_only_their_own_token(monkeypatch, serve):
    monkeypatch.setattr(server_module, "WITH_TOKEN_BYTES", 4 << 20)
    monkeypatch.setattr(connection_module, "PATIENCE_S", 600)
    greedy = request(bytes(1_000_000), HEAD.replace(b"ward", b"greedy"))
    with serve() as stage, ExitStack() as stack:
        known, *stalled = (stack.enter_context(stage.connect()) for _ in range(9))
        known.sendall(request(b"slowly")[:-1])
        for connection in stalled:
            with suppress(OSError):
                connection.sendall(greedy[:-1])
        closed = 0
        for connection in stalled:
            connection.settimeout(0.2)
            with suppress(TimeoutError):
                closed += is_closed(connection)
        assert closed >= 4
        assert exchange(known, b"y") == (200, b"slowly")


def test_handshakes_that_wait_too_long_are_dropped_and_another_address_goes_first(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(sharing, "_MOST_HANDSHAKE_THREADS", 1)
    monkeypatch.setattr(sharing, "_HANDSHAKES_PER_THREAD", 1)
    decrypt, files = TlsSession.decrypt, write_certificate(tmp_path)

    def slowly(session, data):
        time.sleep(0.1 if data == b"\x16" else 0)
        return decrypt(session, data)

    monkeypatch.setattr(TlsSession, "decrypt", slowly)
    with serving(echo, HttpsCertificate(*files), files[0]) as stage, ExitStack() as stack:
        flood = [
            stack.enter_context(stage.connect("127.0.0.2", shake_hands=False)) for _ in range(50)
        ]
        for connection in flood:
            connection.sendall(b"\x16")
        assert exchange(stack.enter_context(stage.connect()), request(b"asked")) == (200, b"asked")
        flood[-1].settimeout(connection_module.PATIENCE_S / 2)
        assert is_closed(flood[-1])


def test_plain_http_to_the_tls_port_is_closed_with_no_log_line(tmp_path, caplog):
    with serving(echo, HttpsCertificate(*write_certificate(tmp_path))) as stage:
        assert b"HTTP" not in stage.all_that_follows(request(b"asked"))
    assert caplog.text == ""


def test_anonymous_work_goes_by_address_and_lets_the_loop_turn():
    async def run():
        queue, done, finished = FairQueue(), [], asyncio.Event()

        def step(name):
            time.sleep(0.002)
            done.append(name)

        for _ in range(40):
            queue.add(("reading", "flood"), partial(step, "flood"), first=False)
        queue.add(("reading", "flood"), finished.set, first=False)
        queue.add(("reading", "flood"), partial(step, "begun"), first=True)
        queue.add(("reading", "ward"), partial(step, "ward"), first=False)
        asyncio.get_running_loop().call_soon(done.append, "other work")
        await finished.wait()
        return done

    done = asyncio.run(run())
    assert [name for name in done if name != "other work"][:2] == ["begun", "ward"]
    assert done.index("other work") <= 5


def test_a_fault_in_taking_one_connection_does_not_stop_the_next():
    async def run():
        acceptor, taken = Acceptor("127.0.0.1:0"), asyncio.Queue()

        async def take(connection, host):
            connection.close()
            taken.put_nowait(host)
            raise RuntimeError("not an OSError")

        accepting = asyncio.create_task(acceptor.run(take))
        for _ in range(2):
            with socket.create_connection(acceptor.socket.getsockname()):
                assert await asyncio.wait_for(taken.get(), 30) == "127.0.0.1"
        accepting.cancel()

    asyncio.run(run())
