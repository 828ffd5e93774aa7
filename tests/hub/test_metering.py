"""What a hacked node can make a hub do, through real channels on fake transports."""

import asyncio
import random
import socket
import ssl
from collections import deque
from contextlib import ExitStack
from types import SimpleNamespace

import msgspec
import pytest

from concordance.hub.listening import LinkListener
from concordance.hub.nodes.outcome import Panel
from concordance.wire.channel import DEAD_TICKS, Channel
from concordance.wire.frames import Violation, frame, frames_of
from concordance.wire.messages import (
    MAX_NODE_FRAME_BYTES,
    PROTOCOL,
    CataloguePull,
    Heartbeat,
    Hello,
    LoadReport,
    OrdersPin,
    Reply,
    Standing,
)
from concordance.wire.meter import Meters
from tests.hub.benches import make_bench, until
from tests.wire.test_channel import Ends

CUT_OFF = "sent far more than it was asked for"
PIN = OrdersPin(b"", 1, 1, True)
QUESTIONS = 2_000


def run(tmp_path, test):
    async def main():
        await test(make_bench(tmp_path))

    asyncio.run(main())


def dial(bench, ends=None):
    channel = Channel(lambda peer: bench.links, dialled=False, admit=bench.links.admit)
    channel.connection_made(ends or Ends())
    channel.data_received(frame(msgspec.msgpack.encode(Hello(PROTOCOL, "1.2.3"))))
    return channel


def say(channel, *messages):
    channel.data_received(frames_of(messages, MAX_NODE_FRAME_BYTES))
    return channel.close_reason


async def asked_much(bench):
    channel, panel = dial(bench), Panel(1, ["north"], [""], 0, 400)
    say(channel, Standing(None, True, ("a" * 32,)))
    for _ in range(QUESTIONS):
        bench.fanout.ask(panel, "why", ["x", "y"])
    await asyncio.sleep(0.05)
    return channel


def test_a_node_that_dials_too_often_is_turned_away_and_keeps_its_link(tmp_path):
    async def test(bench):
        channels = [dial(bench) for _ in range(100)]
        assert all("second copy" in each.close_reason for each in channels[4:])
        assert bench.links.by_name["north"].channel is channels[3]
        for _ in range(100):
            bench.links.by_name["north"].channel._silent_ticks = DEAD_TICKS
            channels.append(dial(bench))
        assert [each.close_reason for each in channels].count("dialled far too often") > 70
        assert bench.links.by_name["north"].channel in channels[100:]
        assert bench.links.by_name["north"].channel.close_reason is None

    run(tmp_path, test)


@pytest.mark.parametrize("costly", [PIN, CataloguePull(bytes(32), 0), Standing(None, True, ())])
def test_questions_earn_only_responses(tmp_path, costly):
    async def test(bench):
        channel, heard = await asked_much(bench), []
        bench.links.errands.append(lambda name, batch: heard.extend(batch))
        say(channel, *[costly] * 1_000)
        assert 0 < len(heard) <= 100

    run(tmp_path, test)


@pytest.mark.parametrize(("ticks", "reason"), [(DEAD_TICKS, None), (2 * DEAD_TICKS, CUT_OFF)])
def test_responses_are_owed_through_the_longest_pause_and_then_lapse(tmp_path, ticks, reason):
    async def test(bench):
        channel = await asked_much(bench)
        for _ in range(ticks):
            channel._tick()
            say(channel, Heartbeat())
        replies = [Reply(number, True, bytes(4)) for number in range(QUESTIONS)]
        assert say(channel, LoadReport(1), *replies) == reason

    run(tmp_path, test)


def test_one_piece_of_a_catalogue_leaves_in_a_turn_of_the_loop(tmp_path):
    async def test(bench):
        ends, written = Ends(), []
        channel = dial(bench, ends)
        await asyncio.sleep(0)
        ends.write = written.append
        say(channel, *[CataloguePull(bytes(32), 0)] * 100)
        for turn in range(1, 101):
            await asyncio.sleep(0)
            assert turn <= len(written) <= turn + 2  # and perhaps a heartbeat

    run(tmp_path, test)


def test_a_burst_of_handshakes_is_spread_out_and_holds_up_no_other_address():
    async def main():
        listener, begun = LinkListener("127.0.0.1:0", None, None, None, None), []

        async def begin(host):
            assert await listener._gets_turn(host)
            begun.append(host)

        started_s = asyncio.get_running_loop().time()
        with listener._acceptor.socket:
            await asyncio.gather(*map(begin, ["127.0.0.2"] * 120 + ["127.0.0.3"]))
        assert asyncio.get_running_loop().time() - started_s > 0.4
        assert begun.index("127.0.0.3") <= 2

    asyncio.run(main())


def is_closed(connection):
    try:
        return not connection.recv(1, socket.MSG_DONTWAIT)
    except OSError as error:
        return not isinstance(error, BlockingIOError)


@pytest.mark.parametrize("sent", [b"", b"\x16\x03\x01"], ids=["silent", "half a handshake"])
def test_unfinished_links_hold_few_descriptors_and_push_out_no_other_address(sent, caplog):
    async def main(stack):
        server = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        credentials = SimpleNamespace(server=server, introduction=None)
        listener, connections = LinkListener("127.0.0.1:0", credentials, None, None, None), []
        listener._most_unfinished, running = 10, asyncio.create_task(listener.run())
        for host in ["127.0.0.3"] + ["127.0.0.2"] * 99:
            address = listener._acceptor.socket.getsockname()
            connections += [stack.enter_context(socket.create_connection(address, None, (host, 0)))]
            connections[-1].sendall(sent)
        await until(lambda: sum(map(is_closed, connections)) == 90)
        assert not is_closed(connections[0])
        stack.close()
        await until(lambda: not listener._unfinished)
        running.cancel()

    with ExitStack() as stack:
        asyncio.run(main(stack))
    assert bool(caplog.records) == bool(sent), "a balancer's checks are no cause for a warning"


@pytest.mark.parametrize("seed", range(20))
def test_an_honest_nodes_records_are_paid_for_however_the_line_cuts_them(seed):
    """No time passes, so the frames alone must pay."""
    draw, meter, records = random.Random(seed), Meters()["north"], []
    for _ in range(2_000):
        size = draw.choice([3, 3, 3, 200, 16_380, 16_381, MAX_NODE_FRAME_BYTES])
        pieces = [min(16 << 10, size + 4 - at) for at in range(0, size + 4, 16 << 10)]
        records += [(piece, 0) for piece in pieces[:-1]] + [(pieces[-1], size)]
    records, held = deque(records), 0
    while len(records) > 1_000:
        held += (overhead := draw.choice([1, 1_400, 1_400, 20 << 10]))
        while records[0][0] + 22 <= held:
            piece, frame_size = records.popleft()
            held, overhead = held - piece - 22, overhead - piece
            if frame_size:
                meter.note_frame(frame_size)
        meter.charge_overhead(overhead, 0)
    with pytest.raises(Violation, match="TLS records"):  # as with changes of key, or padding
        meter.charge_overhead(25 << 10, 0)
    with pytest.raises(Violation, match="TLS records"):
        meter.check_overhead(0.5)
    meter.check_overhead(1.5)
