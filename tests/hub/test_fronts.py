"""A hub whose fronts speak HTTP for it must be, to its callers, the same one hub."""

import asyncio
import http.client
import json
import os
import signal
import socket
import ssl
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest
import uvloop

from concordance import Client
from concordance.hub.fronts import pool
from concordance.hub.fronts.window import RelayWindow
from concordance.hub.http.bodies import Response, as_problem
from concordance.hub.http.server import Server
from concordance.hub.http.tls import HttpsCertificate
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import MAX_REQUEST_BYTES, TokenRequest
from tests.clusters import calibrate, eventually, labelled
from tests.hub.http_stage import echo, write_certificate

pytestmark = pytest.mark.skipif(not Path("/proc/self/task").exists(), reason="it reads /proc")


def fronts_of(pid):
    def read(path):
        try:
            return path.read_text()
        except OSError:  # it has just ended
            return ""

    lists = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for each in lists for child in read(each).split()]
    return [child for child in children if "fronts.front" in read(Path(f"/proc/{child}/cmdline"))]


def holder_of(connection, pids):
    """Which of these processes has the other end of a connection."""
    ends = [
        f":{end[1]:04X}" for end in (connection.sock.getpeername(), connection.sock.getsockname())
    ]
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    sockets = {f"socket:[{row[9]}]" for row in rows if [row[1][-5:], row[2][-5:]] == ends}
    for pid in pids:
        if sockets & {Path(os.path.realpath(fd)).name for fd in Path(f"/proc/{pid}/fd").iterdir()}:
            return pid
    return None


def call(connection, token="a", body=b"{}", path="/v1/answers", method="POST"):
    connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
    reply = connection.getresponse()
    return reply.status, reply.read()


def through_front(connect, pid):
    """A connection that one of the hub's fronts holds."""

    def attempt():
        connection = connect()
        call(connection, None, None, "/health/live", "GET")
        if connection.sock and holder_of(connection, fronts_of(pid)):
            return connection
        return connection.close()

    return eventually(attempt)


@contextmanager
def fronted(application=echo, count=1, files=None):
    """A server and its fronts, with a stub application in a thread of this process."""
    started, stage = Future(), SimpleNamespace(admitted=0, shed=[])

    async def run():
        server = Server("127.0.0.1:0", files and HttpsCertificate(*files), application)
        stopping, loop = asyncio.Event(), asyncio.get_running_loop()
        started.set_result((server.address, lambda: loop.call_soon_threadsafe(stopping.set)))
        fronts = pool.Fronts(server, files, count, lambda: stage.admitted, stage.shed.append)
        await fronts.serve_until(stopping)

    def connect():
        if files:
            context = ssl.create_default_context(cafile=files[0])
            connection = http.client.HTTPSConnection(*address, timeout=30, context=context)
        else:
            connection = http.client.HTTPConnection(*address, timeout=30)
        return connections.enter_context(closing(connection))

    thread = threading.Thread(target=lambda: uvloop.run(run()))
    thread.start()
    address, stage.stop = started.result(30)
    stage.connect, stage.through_front = connect, lambda: through_front(connect, os.getpid())
    try:
        with ExitStack() as connections:
            yield stage
    finally:
        if thread.is_alive():
            stage.stop()
        thread.join()
    assert not fronts_of(os.getpid())


def test_bodies_of_every_size_and_kind_pass_through_over_https(tmp_path):
    with fronted(files=write_certificate(tmp_path)) as stage:
        connection = stage.through_front()
        for body in (b"first", b"read ahead", b"", os.urandom(MAX_REQUEST_BYTES)):
            assert call(connection, body=body) == (200, body)
        assert call(connection, body=iter([b"in ", b"chunks"])) == (200, b"in chunks")
        assert call(connection, body=bytes(MAX_REQUEST_BYTES + 1))[0] == 413


def test_a_front_waits_for_no_body_before_the_hub_has_accepted_the_token():
    async def refuse(head, caller):
        caller.identified(None)
        return as_problem(HubRefusal("unauthorized", "no"))

    with fronted(refuse) as stage:
        connection = stage.through_front()
        head = b"POST /v1/answers HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer a\r\n"
        connection.sock.sendall(head + b"Content-Length: 9\r\n\r\n")
        assert connection.sock.recv(12) == b"HTTP/1.1 401"


def test_callers_with_no_token_hold_few_requests_in_the_hub_and_delay_no_question():
    held, release = [], threading.Event()

    async def hold(head, caller):
        if head.path == "/slow":
            held.append(head)
            while not release.is_set():
                await asyncio.sleep(0.01)
        return await echo(head, caller)

    with fronted(hold) as stage:
        known, *strangers = (stage.through_front() for _ in range(25))
        call(known)
        for stranger in strangers:
            stranger.request("GET", "/slow")
        eventually(lambda: len(held) >= 16)
        assert call(known, body=b"question") == (200, b"question")
        assert len(held) == 16
        release.set()
        assert {stranger.getresponse().read() for stranger in strangers} == {b"/slow"}


def test_a_long_request_learns_that_its_caller_has_left():
    began, noticed = threading.Event(), threading.Event()

    async def watch(head, caller):
        if head.path == "/long":
            began.set()
            while not caller.has_left():
                await asyncio.sleep(0.01)
            noticed.set()
        return Response(b"", "text/plain")

    with fronted(watch) as stage:
        connection = stage.through_front()
        connection.request("POST", "/long")
        assert began.wait(30)
        assert not noticed.is_set()
        connection.close()
        assert noticed.wait(30)


def test_a_hub_that_stops_finishes_the_requests_in_its_fronts():
    async def stop_and_reply(head, caller):
        if head.path == "/last":
            stage.stop()
            await asyncio.sleep(0.5)
        return await echo(head, caller)

    with fronted(stop_and_reply) as stage:
        assert call(stage.through_front(), path="/last", body=b"done") == (200, b"done")


def test_a_front_that_dies_is_replaced_and_the_hub_serves_meanwhile():
    with fronted() as stage:
        lost = stage.through_front()
        [front] = fronts_of(os.getpid())
        os.kill(front, signal.SIGKILL)
        with pytest.raises(ConnectionError):
            call(lost)
        eventually(lambda: not Path(f"/proc/{front}").exists())
        assert call(stage.connect()) == (200, b"{}")
        assert call(stage.through_front()) == (200, b"{}")


def test_fronts_start_only_under_load_and_then_take_over_the_kept_connections(monkeypatch):
    monkeypatch.setattr(pool, "usual_count", lambda: 2)
    with fronted(count=None) as stage:
        connection = stage.connect()
        for _ in range(50):
            assert call(connection) == (200, b"{}")
            threading.Event().wait(0.02)
        assert not fronts_of(os.getpid())

        def has_moved():
            stage.admitted += 100 * pool.BUSY_PER_S
            assert call(connection) == (200, b"{}")
            return connection.sock and holder_of(connection, fronts_of(os.getpid()))

        eventually(has_moved)


def test_a_front_refuses_the_excess_for_an_overloaded_hub_and_has_it_counted():
    inside, seen = set(), []

    async def narrow(head, caller):
        if head.method == "POST":
            caller.identified("a")
            seen.append(len(inside) < 10)
            if not seen[-1]:
                return as_problem(HubRefusal("overloaded", "full"))
            inside.add(caller)
            await asyncio.sleep(0.02)
            inside.remove(caller)
        return Response(b"", "text/plain")

    with fronted(narrow) as stage, ThreadPoolExecutor(30) as threads:
        connections = [stage.through_front() for _ in range(30)]
        rounds = threads.map(lambda each: [call(each)[0] for _ in range(40)], connections)
        statuses = [status for each in rounds for status in each]
        assert statuses.count(200) == seen.count(True)
        assert statuses.count(503) > seen.count(False)
        eventually(lambda: sum(stage.shed) + seen.count(False) == statuses.count(503))


def overloaded_window():
    window = RelayWindow()
    assert all(window.admit(0) for _ in range(100))
    window.leave(0, 0, 0.01, overloaded=True)
    return window


def test_a_window_shrinks_once_for_the_refusals_of_one_moment():
    window = overloaded_window()
    for _ in range(29):
        window.leave(0, 0, 0.02, overloaded=True)
    assert sum(window.admit(0.03) for _ in range(100)) == 85 - 70


@pytest.mark.parametrize(("again_s", "is_cut"), [(0.25, True), (0.9, False)])
def test_a_window_shrinks_for_a_standing_queue_and_not_for_one_stall(again_s, is_cut):
    window = RelayWindow()
    assert all(window.admit(0) for _ in range(500))
    for _ in range(100):
        window.leave(0, 0.1, 0.2, overloaded=False)
    assert all(window.admit(again_s) for _ in range(100))
    window.leave(again_s, again_s + 0.1, again_s + 0.2, overloaded=False)
    assert window.admit(again_s + 0.2) != is_cut


def test_a_window_refuses_nothing_for_a_hub_that_has_gone_silent():
    window = overloaded_window()
    assert not window.admit(0.1)
    assert window.admit(0.5)


def test_a_window_is_forgotten_once_the_overload_has_ended():
    window = overloaded_window()
    for _ in range(99):
        window.leave(0, 0, 2, overloaded=False)
    assert all(window.admit(2) for _ in range(1_000))


def test_a_real_hub_revokes_records_pauses_and_dies_as_one_with_its_fronts(make_cluster):
    cluster = make_cluster(hubs=1, start=False)
    cluster.configure("hub-0", fronts=2)
    cluster.up()
    calibrate(cluster)
    hub, address = cluster.processes["hub-0"].pid, cluster.urls["hub-0"].removeprefix("http://")
    case = labelled(cluster)[0]
    body = json.dumps({"question": case.question, "candidates": case.candidates})
    with ExitStack() as stack, Client.from_profile(cluster.profile) as client:

        def connect():
            return stack.enter_context(closing(http.client.HTTPConnection(address, timeout=30)))

        connections = [through_front(connect, hub) for _ in range(4)]
        token = client.issue_token(TokenRequest("brief", "ask")).token
        for connection in connections * 2:
            status, answer = call(connection, token, body)
            assert status == 200
        assert client.explain(json.loads(answer)["answer_id"]).matches
        client.revoke_token("brief")
        assert [call(each, token, body)[0] for each in connections] == [401] * 4

        fronts, connection = fronts_of(hub), connections[0]
        os.kill(hub, signal.SIGSTOP)
        connection.request("GET", "/health/live")
        connection.sock.settimeout(1)
        with pytest.raises(TimeoutError):
            connection.sock.recv(1, socket.MSG_PEEK)
        connection.sock.settimeout(30)
        os.kill(hub, signal.SIGKILL)
        with pytest.raises(ConnectionError):
            connection.getresponse()
        eventually(lambda: not any(map(is_running, fronts)))


def is_running(pid):
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_text())
    except OSError:
        return False


def test_a_question_gets_the_same_reply_whoever_reads_it_even_across_calibrations(make_cluster):
    cluster = make_cluster(hubs=2, start=False)
    cluster.configure("hub-0", fronts=1)
    cluster.configure("hub-1", fronts=0)
    cluster.up()
    case = labelled(cluster)[0]
    listed = case.candidates[::-1]
    lists = [
        listed,
        [*listed[:9], "new"],
        listed[:9] * 2,
        [{"text": listed[0], "id": "7"}],
        None,
        3,
    ]
    asked = [{"question": case.question, "candidates": each} for each in lists]
    asked += [{**asked[0], **more} for more in ({"min_epoch": 9}, {"trace": True})]
    asked += [{**asked[0], "min_epoch": 2**64}]  # JSON holds it, and MessagePack does not
    asked += [{"question": text, "candidates": listed} for text in (" ", "zzz qqq")]

    def replies(connection, client):
        for body in asked:
            status, reply = call(connection, cluster.token, json.dumps(body))
            reply = json.loads(reply)
            if answer_id := reply.pop("answer_id", None):
                entry = client.explain(answer_id).entry
                reply |= {"recorded": (entry.question_hash, entry.candidates, entry.replies)}
            yield status, reply

    with ExitStack() as stack, Client.from_profile(cluster.profile) as client:

        def connect(hub="hub-0"):
            address = cluster.urls[hub].removeprefix("http://")
            return stack.enter_context(closing(http.client.HTTPConnection(address, timeout=30)))

        for questions in (500, 200):
            calibrate(cluster, questions)
            cluster.wait_ready(*cluster.processes)
            front = through_front(connect, cluster.processes["hub-0"].pid)
            expected = list(replies(connect("hub-1"), client))
            assert {status for status, _ in expected} == {200, 403, 422, 503}
            for _ in range(3):
                assert list(replies(front, client)) == expected
                threading.Event().wait(0.2)  # the front gets the new reader meanwhile
