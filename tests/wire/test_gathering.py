"""The pump's blocks, against Python's own decoder and check."""

import asyncio
import time
from array import array
from itertools import chain, groupby, product
from random import Random

import msgspec
import pytest

from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.outcome import Panel
from concordance.merge.levels import fits, reply_of
from concordance.wire.channel import DEAD_TICKS, QUIET_TICKS, WITH_HUB, WITH_NODE, Channel
from concordance.wire.frames import FrameReader, frame
from concordance.wire.messages import (
    MAX_NODE_FRAME_BYTES,
    PROTOCOL,
    Callers,
    Heartbeat,
    Hello,
    OrdersPin,
    Question,
    Questions,
    Replies,
    Standing,
)
from concordance.wire.pump import Owed
from tests.hub.benches import make_bench, until
from tests.wire.far_ends import run, stay_busy_until_told, turn_of
from tests.wire.test_channel import Ends

encode = msgspec.msgpack.encode
BATCH = Questions(7, "", 123, 400, msgspec.Raw(encode([])), b"", 0, 90)
SUPPORT = reply_of([(0, 8), (3, 9)])


def ask(pump, peers, first_id, limits):
    addressees = [pump.addressee(peer, seat, f"n{seat}") for seat, peer in enumerate(peers)]
    pump.ask(BATCH, addressees, Owed(first_id, array("I", chain(*limits)), len(limits), 10, 0.4))


def payloads(data):
    return list(map(bytes, FrameReader(1 << 30).feed(bytes(data)))) if data else []


def test_hundreds_of_lines_that_share_threads_each_get_their_own_batches_in_order():
    async def test(pump, connect):
        peers, groups, ids = [connect() for _ in range(200)], [], range(1, 11)
        pump.on_blocks = groups.append
        for id in ids:
            ask(pump, peers, id, [(300, 4)])
            for peer in peers:
                peer.line.send(frame(bytes([id])))
        await turn_of(pump)
        for seat, peer in enumerate(peers):
            own = encode([msgspec.structs.replace(BATCH, fingerprint=f"n{seat}")])
            assert payloads(peer.read()) == [each for id in ids for each in (own, bytes([id]))]
        for id, (seat, peer) in product(ids, enumerate(peers)):
            peer.say(encode([Replies(id, True, [reply_of([(seat, 8 + id)])])]))
        await turn_of(pump)
        got = [(e.first_id, *pair) for e in groups for pair in zip(*e[2:4], strict=True)]
        wanted = [(id, seat, [reply_of([(seat, 8 + id)])]) for id in ids for seat in range(200)]
        assert sorted(got) == wanted

    run(test)


def test_far_replies_that_trickle_in_wake_the_loop_seldom_while_most_are_still_to_come():
    async def test(pump, connect):
        peers, groups = [connect() for _ in range(200)], []
        pump.on_blocks = groups.append
        ask(pump, peers, 1, [(4, 4)])
        await turn_of(pump)
        await asyncio.sleep(0.1)
        began_s = time.monotonic()
        for peer in peers[:60]:
            peer.say(encode([Replies(1, True, [SUPPORT])]))
            await asyncio.sleep(0.001)
        await until(lambda: sum(len(each.seats) for each in groups) == 60)
        assert len(groups) <= (time.monotonic() - began_s) / 0.008

    run(test)


def test_each_node_gets_the_batch_with_its_own_fingerprint_and_the_loop_gets_one_list():
    async def test(pump, connect):
        peers, groups = [connect() for _ in range(40)], []
        pump.on_blocks = groups.append
        ask(pump, peers, 300, [(4, 4)] * 2)
        await turn_of(pump)
        for seat, peer in enumerate(peers):
            own = msgspec.structs.replace(BATCH, fingerprint=f"n{seat}")
            assert peer.read() == frame(encode([own]))
            peer.say(encode([Replies(300, True, [SUPPORT, reply_of([(1, seat)])])]))
        stay_busy_until_told(pump, connect())
        await turn_of(pump)
        ((first_id, is_confirmed, seats, blocks, _),) = groups
        assert (first_id, is_confirmed, sorted(seats)) == (300, True, [*range(40)])
        assert blocks == [[SUPPORT, reply_of([(1, seat)])] for seat in seats]
        assert not any(peer.heard or peer.overhead_bytes for peer in peers)
        assert [peers[0].tally(), peers[0].tally()] == [(2, 10, 0.4, 1, 21), None]

    run(test)


def test_a_line_that_has_just_closed_keeps_the_batch_from_no_other():
    async def test(pump, connect):
        peers = gone, sound = connect(), connect()
        addressees = [pump.addressee(peer, 0, "") for peer in peers]
        gone.end()
        for some in addressees[:1], addressees:
            pump.ask(BATCH, some, Owed(1, array("I", [4, 4]), 1, 10, 0.4))
        await turn_of(pump)
        assert (gone.read(), sound.read()) == (b"", frame(encode([BATCH])))

    run(test)


def test_a_block_is_timed_by_its_coming_and_not_by_a_busy_loop():
    async def test(pump, connect):
        peer, groups = connect(), []
        pump.on_blocks = groups.append
        ask(pump, [peer], 1, [(4, 4)])
        await turn_of(pump)
        began_s = time.monotonic()
        peer.say(encode([Replies(1, True, [SUPPORT])]))
        stay_busy_until_told(pump, connect())
        told_s = time.monotonic()
        time.sleep(0.5)  # noqa: ASYNC251 - the loop is busy
        await turn_of(pump)
        assert began_s <= groups[0].came_s[0] < told_s + 0.25

    run(test)


def some_block(dice, first_id, limits):
    def support(candidates, most):
        places = dice.sample(range(candidates), dice.randint(0, min(most, candidates)))
        return reply_of((place, dice.randrange(70, 160)) for place in sorted(places))

    return encode([Replies(first_id, dice.random() < 0.8, [support(*each) for each in limits])])


def spoiled(dice, payload):
    data = bytearray(payload)
    for _ in range(dice.choice([1, 1, 2, 9])):
        at = dice.randrange(min(len(data), dice.choice([12, 40, len(data)])))
        marker = bytes([dice.choice([*range(0xC0, 0xE0), 0, 0x7F, 0x90, 0x9F, 0xFF])])
        data[at : at + dice.choice([0, 1, 1, 1, 3])] = dice.choice([marker, dice.randbytes(1)])
    return bytes(data[: dice.choice([len(data), dice.randint(1, len(data))])])


def as_owed(payload, owed):
    """What Python makes of it, if that is a valid block for a whole batch."""
    try:
        (block,) = WITH_NODE.decoder.decode(payload)
        pairs = zip(block.supports, owed[block.id], strict=True)
        return block if all(fits(support, *each) for support, each in pairs) else None
    except (ValueError, KeyError, AttributeError, msgspec.DecodeError):
        return None


@pytest.mark.parametrize("seed", range(6))
def test_p2_a_liars_frames_come_in_order_as_they_are_or_as_the_blocks_that_python_would_find(seed):
    dice = Random(seed)

    async def test(pump, connect):
        peers, first_id = [connect() for _ in range(4)], dice.choice([1, 120, 250, 65_000, 1 << 40])
        told, gathered = [[] for _ in peers], 0

        def take(blocks):
            for seat, block in zip(blocks.seats, blocks.supports, strict=True):
                told[seat].append(Replies(blocks.first_id, blocks.is_confirmed, block))

        pump.on_blocks = take
        for peer, own in zip(peers, told, strict=True):
            peer.hear = lambda data, own=own: own.extend(payloads(data))
        for _ in range(40):
            owed = {}
            for _ in range(dice.randint(1, 4)):
                sizes = [(1, 1), (5, 5), (300, 20), (1_000, 256)]
                owed[first_id] = dice.choices(sizes, k=dice.choice([1, 2, 15, 16, 70]))
                ask(pump, peers, first_id, owed[first_id])
                first_id += len(owed[first_id]) + 1_000
            await turn_of(pump)
            sound = [some_block(dice, *each) for each in owed.items()]
            sent = [
                [spoiled(dice, dice.choice(sound)) for _ in range(20)] + sound * 2 for _ in told
            ]
            for peer, own in zip(peers, sent, strict=True):
                dice.shuffle(own)
                stream = b"".join(map(frame, own))
                while stream:
                    size = dice.choice([1, 3, 50, 5_000, 100_000])
                    peer.write(stream[:size])
                    stream = stream[size:]
            while not min(peer.write() for peer in peers):
                await asyncio.sleep(0)
            await until(lambda sent=sent: [*map(len, told)] == [*map(len, sent)])
            for own, payloads_sent in zip(told, sent, strict=True):
                pairs, found = zip(own, payloads_sent, strict=True), []
                for kind, run_of in groupby(pairs, lambda pair: type(pair[0])):
                    got, meant = zip(*run_of, strict=True)
                    if kind is Replies:  # blocks in a row may change places
                        meant = sorted((as_owed(each, owed) for each in meant), key=encode)
                        found += (got := sorted(got, key=encode))
                    assert got == meant
                assert sorted(block.id for block in found) == [*owed]
                gathered += len(found)
                own.clear()
        assert gathered > 160

    run(test)


@pytest.mark.parametrize("length", [0, MAX_NODE_FRAME_BYTES + 1, 2**32 - 1])
def test_a_bad_length_reaches_python_at_once_and_nothing_after_it_is_gathered(length):
    async def test(pump, connect):
        peer, groups = connect(), []
        pump.on_blocks = groups.append
        ask(pump, [peer], 1, [(4, 4)])
        await turn_of(pump)
        for count, sent in enumerate(
            [length.to_bytes(4), frame(encode([Replies(1, True, [b""])]))]
        ):
            peer.write(sent)
            await turn_of(pump)
            assert peer.heard.endswith(sent) and peer.heard[:4] == length.to_bytes(4), count
        assert not groups

    run(test)


def test_p6_a_block_in_tiny_records_still_pays_for_them():
    async def test(pump, connect):
        peer, groups = connect(), []
        pump.on_blocks = groups.append
        ask(pump, [peer], 1, [(4, 4)])
        await turn_of(pump)
        for byte in (sent := frame(encode([Replies(1, True, [SUPPORT])]))):
            peer.write(bytes([byte]))
        await turn_of(pump)
        assert (len(groups), peer.overhead_bytes) == (1, 22 * (len(sent) - 1))

    run(test)


class Joined:
    """A hub's real channel, links and fan-out, on a pump's line to one node."""

    def __init__(self, folder, pump, peer):
        self.bench, self.pump, self.peer = make_bench(folder, ["north"]), pump, peer
        links, ends = self.bench.links, Ends()
        self.fanout, self.panel = Fanout(links, pump), Panel(1, ["north"], [""], 0, 60_000)
        self.channel = channel = Channel(lambda _: links, dialled=False, admit=links.admit)
        ends.write, ends.abort = peer.line.send, peer.end
        ends.get_write_buffer_size = peer.line.unsent_bytes
        channel._tick_later = tuple
        channel.connection_made(ends)
        pump.lines[channel], channel.tally = pump.lines[peer], peer.tally
        peer.hear = channel.data_received
        peer.say(encode(Hello(PROTOCOL, "1.2.3")))
        peer.say(encode([Standing(None, True, ("a" * 32,), runs_plugin=False)]))

    async def asked(self):
        """A question's outcome to come, and the frame that would answer it."""
        await turn_of(self.pump)
        self.peer.read().clear()
        settled = self.fanout.ask(self.panel, "why", ["w", "x", "y", "z"])
        await until(lambda: b"why" in self.peer.read())
        (batch,) = WITH_HUB.decoder.decode(payloads(self.peer.got)[-1])
        question, *_ = msgspec.msgpack.decode(batch.questions, type=list[Question])
        return settled, frame(encode([Replies(question.id, True, [SUPPORT])]))


def test_a_node_that_sends_only_blocks_is_alive_and_its_other_replies_are_allowed_for(tmp_path):
    async def test(pump, connect):
        hub = Joined(tmp_path, pump, connect())
        for _ in range(2 * DEAD_TICKS):
            settled, reply = await hub.asked()
            hub.peer.write(reply)
            assert (await settled).counted == (SUPPORT,)
            hub.channel._tick()
            assert hub.channel.responsive
        for _ in range(1_000):
            hub.fanout.ask(hub.panel, "why", ["x"])
        await hub.asked()
        for burst, reason in (2_000, None), (2_000, "sent far more than it was asked for"):
            hub.peer.say(encode([Replies(0, True, [b""])] * burst))
            await turn_of(pump)
            assert hub.channel.close_reason == reason

    run(test)


@pytest.mark.parametrize("cause", ["doubt", "violation", "quarantine"])
def test_p3_a_block_does_not_count_after_a_frame_or_an_order_that_bars_its_node(tmp_path, cause):
    async def test(pump, connect):
        hub = Joined(tmp_path, pump, connect())
        _, reply = await hub.asked()
        before = {
            "doubt": frame(encode([OrdersPin(b"9" * 40 + bytes(16), 1, 1, True)])),
            "violation": frame(b"\xc1"),
            "quarantine": b"",
        }
        if cause == "quarantine":
            hub.bench.orders.quarantined = frozenset(["north"])
        hub.peer.write(before[cause] + reply)
        await turn_of(pump)
        (flight,) = hub.fanout._by_number.values()
        assert flight.batch.replies_to(*flight.questions) == (None,)

    run(test)


def test_a_batch_follows_what_was_queued_and_skips_a_node_only_while_it_is_silent(tmp_path):
    async def test(pump, connect):
        hub = Joined(tmp_path, pump, connect())
        await hub.asked()
        hub.peer.got.clear()
        hub.fanout.ask(hub.panel, "why", ["x"])
        hub.channel.send(Callers({}))
        hub.fanout._send_all()
        await turn_of(pump)
        sent = [WITH_HUB.decoder.decode(each)[0] for each in payloads(hub.peer.read())]
        assert [*map(type, sent)] == [Callers, Questions]
        for _ in range(QUIET_TICKS + 1):
            hub.channel._tick()
        assert not hub.bench.links.present(hub.panel)
        hub.peer.say(encode([Heartbeat()]))
        await hub.asked()
        hub.channel.close("is not wanted")
        assert not hub.bench.links.present(hub.panel)

    run(test)


def test_p2_a_node_that_talks_and_does_not_read_its_batches_loses_its_link(tmp_path):
    async def test(pump, connect):
        hub = Joined(tmp_path, pump, connect())
        _, reply = await hub.asked()
        for _ in range(100):
            hub.fanout.ask(hub.panel, "why " * 25_000, ["x"], read=hub.panel.reading_of("why"))
        hub.peer.write(reply)
        await until(lambda: hub.peer.line.unsent_bytes() > WITH_NODE.backlog_limit_bytes)
        hub.channel._tick()
        assert hub.channel.close_reason == "stopped reading"

    run(test)


def test_a_block_passes_no_message_that_waits_for_its_turn(tmp_path):
    async def test(pump, connect):
        hub, may_go = Joined(tmp_path, pump, connect()), asyncio.Event()
        settled, reply = await hub.asked()
        hub.channel.meter.messages.charge(1)
        hub.channel.meter.messages.turn = may_go.wait
        hub.peer.say(encode([Standing(None, True, ("a" * 32,), runs_plugin=False)]))
        hub.peer.write(reply)
        await until(lambda: hub.channel._held)
        assert not settled.done()
        may_go.set()
        assert (await settled).counted == (SUPPORT,)

    run(test)
