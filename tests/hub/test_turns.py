"""The time that members may cost a hub. Work is billed by a clock that the test moves.

Every limit is on the work done for the real time that has passed, so a busy machine breaks none.
"""

import asyncio
import time
from types import SimpleNamespace
from typing import get_args
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from concordance.epoch import shapes
from concordance.hub.nodes import fanout
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.outcome import Panel
from concordance.reading.questions import READER
from concordance.wire import messages as m
from concordance.wire import turns
from concordance.wire.channel import DEAD_TICKS, QUIET_TICKS
from concordance.wire.meter import RESPONSES, UNASKED, Meters
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import faithful, make_epoch
from tests.hub.test_metering import PIN, dial, say
from tests.wire.test_channel import CERTIFICATE, Ends

LIARS = [f"liar-{number}" for number in range(8)]
COST_S, OWN_S, SHARE = 0.002, 0.005, 0.05 + 8 * 0.001
UNASKED_KINDS = [
    PIN,
    m.Standing(None, True, ()),
    m.CataloguePull(bytes(32), 0),
    m.KeysWanted(()),
    m.RefillWanted(1, 0, 0),
    m.Holding(),
]
REPLY = m.Reply(1, True, b"")


@pytest.fixture
def clock(monkeypatch):
    made = SimpleNamespace(spent_s=0.0, monotonic=time.monotonic)
    made.thread_time = lambda: made.spent_s
    monkeypatch.setattr(turns, "time", made)
    return made


class Hub:
    """Real links with a budget of 8, on which every unasked message takes `COST_S`."""

    def __init__(self, folder, clock):
        self.bench, self.heard, self.began_s = make_bench(folder), [], time.monotonic()
        links, received = self.bench.links, self.bench.links.received
        links.meters.has_honest = lambda names: len(names) > len(LIARS)

        def billed(channel, batch):
            clock.spent_s += COST_S * sum(type(each) not in RESPONSES for each in batch)
            self.heard += [(channel.peer.name, each) for each in batch]
            received(channel, batch)

        links.received = billed

    def dial(self, name):
        subject = [[("commonName", name)], [("organizationalUnitName", "node")]]
        ends = Ends()
        ends.get_extra_info = {"peercert": CERTIFICATE | {"subject": subject}}.get
        channel = dial(self.bench, ends)
        ends.abort = lambda: channel.connection_lost(None)
        return channel

    def of(self, name):
        return [message for sender, message in self.heard if sender == name]


def test_every_kind_of_message_is_a_response_or_is_tried_here():
    assert {*map(type, UNASKED_KINDS)} == set(get_args(m.FromNode)) - RESPONSES


@pytest.mark.parametrize("message", UNASKED_KINDS, ids=lambda each: type(each).__name__)
def test_p2_liars_get_a_small_share_of_a_hub_and_hold_back_no_honest_node(tmp_path, clock, message):
    async def main():
        hub = Hub(tmp_path, clock)
        honest = hub.dial("north")
        for name in LIARS:
            say(hub.dial(name), *[message] * 500)
        assert clock.spent_s <= len(LIARS) * (OWN_S + COST_S)
        await until(lambda: all(len(hub.of(name)) > 3 for name in LIARS))
        most_s = len(LIARS) * (OWN_S + COST_S) + SHARE * (time.monotonic() - hub.began_s)
        assert clock.spent_s <= most_s + 2 * COST_S
        honest.allow(3_000, 0, 1)
        assert say(honest, PIN, *[REPLY] * 3_000) is None
        assert hub.of("north") == [PIN, *[REPLY] * 3_000]

    asyncio.run(main())


def test_neither_a_new_link_nor_an_announcement_that_it_called_for_earns_a_node_time(
    tmp_path, clock
):
    async def main():
        hub = Hub(tmp_path, clock)
        for mark in range(1, 16):
            channel = hub.dial("north")
            hub.bench.links.hear_marks({"north": [mark]})
            say(
                channel,
                *(m.OrdersPin(b"", 1, 1, True, kept_pages=(bytes([e]) * 8,)) for e in b"abc"),
            )
            channel.close("left")
        assert 0 < clock.spent_s <= OWN_S + COST_S + SHARE * (time.monotonic() - hub.began_s)

    asyncio.run(main())


def test_no_reply_passes_a_pin_that_waits_and_none_is_lost(tmp_path, clock):
    async def main():
        hub = Hub(tmp_path, clock)
        channel, sent = hub.dial("north"), [*[PIN] * 5, REPLY, PIN, REPLY]
        say(channel, *sent[:6])
        say(channel, *sent[6:])
        assert REPLY not in hub.of("north")
        await until(lambda: hub.of("north") == sent)
        say(channel, REPLY)  # though its account is still spent
        assert hub.of("north") == [*sent, REPLY]

    asyncio.run(main())


def test_a_node_whose_messages_keep_waiting_is_missing_and_then_loses_its_link(tmp_path, clock):
    async def main():
        channel = Hub(tmp_path, clock).dial("north")
        say(channel, *[PIN] * 500)
        for tick in range(1, DEAD_TICKS + 2):
            assert say(channel, m.Heartbeat()) is None
            channel._tick()
            assert channel.responsive == (tick <= QUIET_TICKS)
        assert channel.close_reason == UNASKED

    asyncio.run(main())


def test_the_bytes_that_wait_are_capped_over_all_of_a_nodes_links(tmp_path, clock):
    async def main():
        hub, large = Hub(tmp_path, clock), m.OrdersPin(b"", 1, 1, True, bytes(32 << 10))
        held_bytes = 0
        for _ in range(10):
            channel = hub.dial("north")
            say(channel, *[PIN] * 10)
            while say(channel, large) is None:
                held_bytes += 32 << 10
            assert channel.close_reason == UNASKED
        assert 1 << 20 < held_bytes < (2 << 20) + (256 << 10) * (time.monotonic() - hub.began_s)

    asyncio.run(main())


def test_more_members_than_the_budget_wait_for_no_rest(clock):
    async def main():
        meters = Meters()
        meters.has_honest = lambda names: len(names) > 2
        clock.monotonic = lambda: 0  # so no rest ever ends
        for name in "abc":
            meters[name].errands.charge(1)
            meters[name].errands.charge(1)
        liars = [asyncio.create_task(meters[name].errands.turn()) for name in "ab"]
        assert not (await asyncio.wait(liars, timeout=0.05))[0]
        await asyncio.wait_for(asyncio.gather(*liars, meters["c"].errands.turn()), 30)

    asyncio.run(main())


def test_an_idle_hub_holds_back_messages_and_no_errand(clock):
    async def main():
        meters = Meters()
        meters.is_idle, meters.has_honest = lambda: True, lambda names: False
        clock.monotonic = lambda: 0  # so no rest ever ends
        for account in [meters["a"].errands, meters["a"].messages] * 2:
            account.charge(1)
        await asyncio.wait_for(meters["a"].errands.turn(), 30)
        message = asyncio.create_task(meters["a"].messages.turn())
        assert not (await asyncio.wait([message], timeout=0.05))[0]

    asyncio.run(main())


def test_errands_pay_for_their_own_steps_and_threads_and_for_nothing_between(clock):
    def spend(amount_s):
        clock.spent_s += amount_s
        return amount_s

    async def errand(amount_s):
        asyncio.get_running_loop().call_soon(spend, 10)  # the hub's other work
        await asyncio.sleep(0)
        return spend(amount_s)

    async def main():
        meters = Meters()
        clock.monotonic = lambda: 0
        assert await meters["a"].errands.paying_for(errand(0.001)) == 0.001
        assert await meters["b"].errands.paying_for(errand(0.01)) == 0.01
        assert await meters["c"].errands.in_thread(lambda: spend(0.01)) == 0.01
        assert [meters[name].errands.is_spent for name in "abc"] == [False, True, True]
        assert not any(each.messages.is_spent for each in meters.values())
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(meters["a"].errands.paying_for(asyncio.sleep(60)), 0.01)

    asyncio.run(main())


def test_p2_a_plug_in_that_keeps_restarting_gets_only_a_share_of_the_hub(tmp_path, clock):
    async def main():
        bench, began_s = make_bench(tmp_path), time.monotonic()
        bench.links.meters.has_honest = lambda names: False
        replays, ask = DriftCheck(bench.links, bench.fanout), bench.fanout.ask

        def billed(*question, **terms):
            clock.spent_s += 0.0001
            return ask(*question, **terms)

        bench.fanout.ask, running = billed, asyncio.create_task(replays.run())
        await replays.include(*make_epoch(1, "first", questions=200))
        for _ in range(3):
            bench.connect("a", faithful).asked.clear()
            await until(lambda: [*bench.links.by_name["a"].verdicts.values()] == [None])
        running.cancel()
        assert 0.06 <= clock.spent_s <= 0.02 + SHARE * (time.monotonic() - began_s)

    asyncio.run(main())


def test_each_case_is_read_once_for_all_restarted_plug_ins_and_none_pays_for_that(
    tmp_path, clock, monkeypatch
):
    read, texts = shapes.read_question, []

    def billed(text, reader):
        clock.spent_s += 1
        texts.append(text)
        return read(text, reader)

    async def main():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "read", questions=200)
        members = tuple(replace(each, reader=READER) for each in record.members)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(replace(record, members=members), calibration)
        for _ in range(3):
            node = bench.connect("a", faithful)
            await until(lambda: [*bench.links.by_name["a"].verdicts.values()] == [None])
            assert len({*node.asked}) == 200
        running.cancel()
        assert len(texts) == len({*texts}) == 200
        assert not bench.links.meters["a"].errands.is_spent

    monkeypatch.setattr(shapes, "read_question", billed)
    asyncio.run(main())


def test_questions_that_too_few_nodes_could_answer_hold_back_no_errand(tmp_path):
    async def main():
        bench, panel = make_bench(tmp_path), Panel(1, NAMES, ["fingerprint"] * 4, 1, 400)
        for name in NAMES[:2]:
            bench.connect(name)
        await bench.fanout.ask(panel, "q", ["a"])
        assert bench.fanout.is_idle()
        bench.connect(NAMES[2])
        with patch.object(fanout, "_IDLE_S", 3_600), patch.object(bench.fanout, "_live_s", -1e9):
            await bench.fanout.ask(panel, "q", ["a"])
            assert not bench.fanout.is_idle()

    asyncio.run(main())
