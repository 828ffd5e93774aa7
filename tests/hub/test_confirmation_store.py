"""Saving confirmations while every hub keeps drawing answers, on a simulated clock and network."""

import asyncio
import random
import sqlite3
import sys
from contextlib import closing
from itertools import count
from types import SimpleNamespace
from unittest import mock

import msgspec
import pytest

from concordance.epoch.store import DiskError
from concordance.hub.consensus.peers import MAJORITY_S, Peers
from concordance.hub.ledger import confirmations, exchange, expiry, shelves
from concordance.hub.ledger.confirmations import Confirmation, ConfirmationStore, Sample
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, FILE, StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import MAX_QUESTION_CHARACTERS, Candidate
from concordance.wire.frames import frames_of
from concordance.wire.messages import MAX_HUB_FRAME_BYTES, Order
from tests.epoch.actors import change_disk
from tests.epoch.builders import make_consortium
from tests.epoch.clock import SimulatedLoop
from tests.epoch.test_ledger import alone

GOUT = Confirmation("ward", Candidate("gout"), True, "a swollen toe", False)
SPRAIN = Confirmation("ward", Candidate("sprain"), False, "a swollen toe", False)
NUMBERS = count(1)


class Hub:
    draws = 300

    def __init__(self, name, folder):
        self.name, self.folder, self.is_linked = name, folder / name, True

    def start(self):
        self.peers = Peers(self.name, make_consortium(3)[0])
        self.store = ConfirmationStore(self.folder, self.peers)
        self.tasks = [asyncio.create_task(each) for each in (self.store.run(), self._draw())]

    async def _draw(self):
        """Faster than a disk writes, so that no two replicas ever hold the same."""
        for _ in range(self.draws):
            self.store.sample.draw(f"{self.name}-1-{next(NUMBERS):x}", "", 1)
            await asyncio.sleep(0.0003)

    async def confirm(self, answer_id, confirmation=GOUT, attempt=None):
        await self.store.read_majority()
        await self.store.confirm(answer_id, confirmation, attempt or await self.new_attempt())

    async def new_attempt(self):
        await self.store.read_majority()
        return Attempt.new(await self.store.keeper.revision())

    def as_it_writes(self, fault):
        """The fault strikes once the next write has its number, before any other hub has it."""
        ledger = self.store.keeper.ledger

        def write(number):
            if any("ledger/tick" not in each.values for each in ledger.waiting):
                del ledger._write
                fault()
            type(ledger)._write(ledger, number)

        ledger._write = write

    def cut_off(self):
        self.is_linked = False

    def rejoin(self, *others):
        self.is_linked = True
        for other in others:
            link(self, other)

    def has_on_disk(self, answer_id):
        """Whether a replica that had only this disk would come to hold the confirmation."""
        ledger, commit = alone(held := StandingOrders(self.folder / CONFIRMATIONS_FOLDER))
        commit(ledger.ticking("settle"))
        return bool(Sample(held).confirmation(answer_id))

    def files_hold(self, text):
        return any(text in path.read_bytes() for path in self.folder.rglob("*") if path.is_file())

    def fill_disk(self):
        self.store._entries.write = mock.Mock(side_effect=DiskError("the disk is full"))


class End:
    """The exchange takes a message only from the channel that it sends on."""

    version, runs_0_6 = "test", False

    def __init__(self, sender, receiver):
        self.sender, self.receiver, self.peers = sender, receiver, receiver.peers
        self.peer = SimpleNamespace(name=receiver.name)

    @property
    def responsive(self):
        return self.sender.is_linked and self.receiver.is_linked

    def close(self, reason):
        pass

    def send(self, message):
        assert len(frames_of([message], MAX_HUB_FRAME_BYTES)) <= MAX_HUB_FRAME_BYTES
        if self.responsive:
            asyncio.get_running_loop().call_later(0.001, self.peers.received, self.far, [message])


def link(first, second):
    near, far = End(first, second), End(second, first)
    near.far, far.far = far, near
    first.peers.opened(near)
    second.peers.opened(far)


def run(folder, seed, story):
    async def main():
        hubs = [Hub(each.name, folder) for each in make_consortium(3)[0].hubs]
        for hub in hubs:
            hub.start()
        for at in range(3):
            link(hubs[at - 1], hubs[at])
        await story(*hubs)

    with (
        asyncio.Runner(loop_factory=lambda: SimulatedLoop(random.Random(seed))) as runner,
    ):
        runner.run(main())


@pytest.mark.parametrize("seed", range(3))
def test_it_is_acknowledged_while_the_draws_go_on(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(Hub, "draws", sys.maxsize)

    async def story(a, b, c):
        async with asyncio.timeout(0.15):
            await a.confirm("first")
        assert not a.tasks[1].done()
        assert a.has_on_disk("first") and (b.has_on_disk("first") or c.has_on_disk("first"))
        await asyncio.sleep(0.15 - asyncio.get_running_loop().time())
        assert b.has_on_disk("first") and c.has_on_disk("first")

    run(tmp_path, seed, story)


@pytest.mark.parametrize("seed", range(3))
def test_a_first_one_with_no_revision_takes_under_90_ms_of_them(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(Hub, "draws", sys.maxsize)

    async def story(a, b, c):
        async with asyncio.timeout(0.09):
            await a.confirm("first", attempt=Attempt.new())
        assert a.has_on_disk("first") and (b.has_on_disk("first") or c.has_on_disk("first"))

    run(tmp_path, seed, story)


def run_with_the_third_cut_off(folder, monkeypatch, story, page):
    """With no draws, and so many orders to a page."""
    monkeypatch.setattr(Hub, "draws", 0)
    monkeypatch.setattr(exchange, "PAGE_ORDERS", page)

    async def once_level(a, b, c):
        await asyncio.sleep(1)
        c.cut_off()
        await story(a, b, c)

    run(folder, 0, once_level)


def fill(hub, names):
    hub.store._entries.merge({f"sampled/hub-1-{name}": Order(0, '[0.25, ""]') for name in names})


def test_a_new_link_carries_little_more_than_the_entries_that_differ(tmp_path, monkeypatch):
    monkeypatch.setattr(Hub, "draws", 0)

    async def story(a, b, c):
        fill(a, range(5_000))
        await asyncio.sleep(2)
        c.cut_off()
        await a.confirm("first")
        fill(c, ["apart"])
        await asyncio.sleep(1)
        with mock.patch.object(End, "send", autospec=True, side_effect=End.send) as send:
            c.rejoin(a, b)
            await asyncio.sleep(2)
        assert a.store._entries.entries == b.store._entries.entries == c.store._entries.entries
        assert c.has_on_disk("first") and a.store.sample.has("hub-1-apart")
        assert sum(len(getattr(each.args[1], "entries", ())) for each in send.mock_calls) < 200

    run(tmp_path, 0, story)


def test_a_replica_that_was_cut_off_knows_that_it_lacks_confirmations(tmp_path, monkeypatch):

    async def story(a, b, c):
        fill(a, range(100))
        await a.confirm("first")
        c.rejoin(a, b)
        await asyncio.sleep(0.02)
        assert c.store.ahead() == [a.name, b.name]
        await c.store.read_majority_to_disk()
        assert c.has_on_disk("first")
        await asyncio.sleep(1)
        assert c.store.ahead() == []

    run_with_the_third_cut_off(tmp_path, monkeypatch, story, page=1)


def test_a_write_that_was_saved_and_then_corrected_is_not_called_unsaved(tmp_path, monkeypatch):
    monkeypatch.setattr(Hub, "draws", 0)

    async def story(a, b, c):
        await asyncio.sleep(1)
        a.as_it_writes(lambda: asyncio.get_running_loop().call_later(0.0005, a.cut_off))
        first = asyncio.create_task(a.confirm("first", GOUT, Attempt.new()))
        await asyncio.sleep(0.5)
        assert b.store.sample.confirmation("first") == GOUT
        await b.confirm("first", SPRAIN)
        a.rejoin(b, c)
        with pytest.raises(HubRefusal, match="has already replaced this one") as refused:
            await first
        assert "nothing was changed" not in str(refused.value)

    run(tmp_path, 0, story)


def test_it_is_not_acknowledged_while_a_majority_hold_it_only_in_memory(tmp_path):
    async def story(a, b, c):
        await asyncio.sleep(1)
        c.fill_disk()
        await a.confirm("first")
        assert await a.store.erase("first") == [c.name]
        a.as_it_writes(b.fill_disk)
        with pytest.raises(HubRefusal, match="may still take effect"):
            await a.confirm("second")
        assert "confirmed/second" in b.store.keeper.ledger.head.writes()
        with pytest.raises(HubRefusal, match="nothing was changed"):
            await a.confirm("third")
        assert not a.store.sample.confirmation("third")

    run(tmp_path, 0, story)


@pytest.mark.parametrize("failing", range(3))
@pytest.mark.parametrize("first", [None, GOUT], ids=["new", "unchanged"])
def test_a_refused_confirmation_replaces_no_later_one(tmp_path, failing, first):
    async def story(*hubs):
        hub, others = hubs[failing], [hubs[failing - 1], hubs[failing - 2]]
        await asyncio.sleep(1)
        if first:
            await hub.confirm("toe", first)
        hub.as_it_writes(hub.cut_off)
        with pytest.raises(HubRefusal, match="may still take effect"):
            await hub.confirm("toe", SPRAIN)
        await others[0].confirm("toe", GOUT)
        hub.rejoin(*others)
        await asyncio.sleep(1)
        assert [each.store.sample.confirmation("toe") for each in hubs] == [GOUT] * 3

    run(tmp_path, 0, story)


def test_a_late_copy_of_a_confirmation_replaces_no_correction(tmp_path):
    async def story(a, b, c):
        attempt = await a.new_attempt()
        for hub in (b, a):
            await hub.confirm("toe", SPRAIN, attempt)
        await a.confirm("toe", GOUT)
        with pytest.raises(HubRefusal, match="a later write came first"):
            await c.confirm("toe", SPRAIN, attempt)
        await b.store.read_majority()  # as every request does
        assert [each.store.sample.confirmation("toe") for each in (a, b, c)] == [GOUT] * 3

    run(tmp_path, 0, story)


def test_only_a_first_confirmation_needs_no_revision(tmp_path):
    async def story(a, b, c):
        for hub in (a, b):
            await hub.confirm("toe", GOUT, Attempt.new())
        with pytest.raises(HubRefusal, match="must name a `revision`"):
            await c.confirm("toe", SPRAIN, Attempt.new())
        await c.confirm("toe", SPRAIN)
        await a.store.read_majority()
        assert a.store.sample.confirmation("toe") == SPRAIN

    run(tmp_path, 0, story)


@pytest.mark.parametrize("stall_s", [0, 0.002, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 5])
def test_of_two_first_confirmations_none_is_acknowledged_and_then_replaced(tmp_path, stall_s):
    """One stalls with its entry unsaved. If that is for long, the other gets past."""

    async def story(a, b, c):
        await asyncio.sleep(1)
        writes = []

        def stall():
            a.cut_off()
            writes.append(asyncio.create_task(b.confirm("toe", SPRAIN, Attempt.new())))
            asyncio.get_running_loop().call_later(stall_s, a.rejoin, b, c)

        a.as_it_writes(stall)
        outcomes = await asyncio.gather(a.confirm("toe"), return_exceptions=True)
        outcomes += await asyncio.gather(*writes, return_exceptions=True)
        await asyncio.sleep(1)
        acknowledged = [e for e, error in zip((GOUT, SPRAIN), outcomes, strict=True) if not error]
        assert acknowledged == [c.store.sample.confirmation("toe")]
        assert stall_s < 5 or acknowledged == [SPRAIN]

    for seed in range(3):
        run(tmp_path / str(seed), seed, story)


def test_a_restarted_replica_votes_again_while_the_others_write_without_a_pause(tmp_path):
    async def story(a, b, c):
        async def write(hub, caller):
            for number in count():
                await hub.confirm(f"answer-{hub.name}-{caller}-{number}")

        await asyncio.sleep(1)
        callers = [asyncio.create_task(write(hub, n)) for hub in (a, b) for n in range(4)]
        for task in c.tasks:
            task.cancel()
        await asyncio.sleep(0.5)
        # The two may have tied for their first numbers, and each tie doubles a random wait.
        firsts = [f"answer-{hub.name}-3-0" for hub in (a, b)]
        saved = a.store.sample.confirmation
        assert await a.store._entries.changes.until(lambda: all(map(saved, firsts)), MAJORITY_S)
        c.start()
        link(a, c)
        link(b, c)
        assert await c.store._entries.changes.until(lambda: not c.store.problem, 1)
        assert not any(each.done() for each in callers)
        assert all(map(saved, firsts))

    run(tmp_path, 0, story)


def test_a_full_store_erases_what_it_holds_and_gains_no_other_entry(tmp_path, monkeypatch):
    async def story(a, b, c):
        await asyncio.sleep(1)
        await a.confirm("toe")
        held = len(a.store._entries.entries)
        monkeypatch.setattr(confirmations, "_MOST_LASTING", len(a.store.sample.answers()) + 1)
        with pytest.raises(HubRefusal, match="take only sampled"):
            await a.store.erase("never confirmed")
        assert len(a.store._entries.entries) == held
        for answer_id in ("toe", "toe", a.store.sample.answers()[0].answer_id):
            assert await a.store.erase(answer_id) == []
            assert c.store.is_erased(answer_id)

    run(tmp_path, 0, story)


UNSAMPLED = Confirmation("ward", Candidate("gout"), True, None, False)


def confirmed(hub):
    return {id for id, value in hub.store._entries.of("confirmed").items() if value}


@pytest.mark.parametrize("seed", range(3))
def test_the_oldest_unsampled_confirmations_make_way_and_nothing_else_does(
    tmp_path, monkeypatch, seed
):
    monkeypatch.setattr(expiry, "MOST_KEPT", 20)
    monkeypatch.setattr(shelves, "_ROWS", 16)

    async def story(a, b, c):
        await asyncio.sleep(1)
        draws = [*a.store.sample.answers()]
        await a.confirm(sampled := draws[0].answer_id)
        for name in "erased", "corrected", "first":
            await a.confirm(name, UNSAMPLED)
        await a.store.erase("erased")
        c.cut_off()
        for number in range(60):
            await (a, b)[number % 2].confirm(f"later {number}", UNSAMPLED)
            if number % 10 == 0:
                wrong = msgspec.structs.replace(UNSAMPLED, diagnosis=Candidate(f"gout {number}"))
                await a.confirm("corrected", wrong)
        assert "first" in confirmed(c)
        c.rejoin(a, b)
        await asyncio.sleep(2)
        for hub in a, b, c:
            stored = StandingOrders(hub.folder / CONFIRMATIONS_FOLDER)
            assert stored.entries == hub.store._entries.entries
            assert {*hub.store._entries.log} == stored.entries.keys()
            assert confirmed(hub) == confirmed(a) and len(confirmed(hub)) <= 21
            assert confirmed(hub) >= {sampled, "corrected", *(f"later {e}" for e in range(45, 60))}
            assert hub.store.is_erased("erased") and hub.store.sample.answers() == draws
        await c.confirm("first", UNSAMPLED, Attempt.new())  # however old its answer is
        await a.store.read_majority()
        assert "first" in confirmed(a)

    run(tmp_path, seed, story)


def test_maps_expire_alike_in_any_order_and_leave_no_empty_shelves(tmp_path, monkeypatch):
    monkeypatch.setattr(shelves, "_ROWS", 10)
    values = [msgspec.json.encode(each).decode() for each in (GOUT, *[UNSAMPLED] * 9)]
    entries = [(f"confirmed/{e}", Order(e, values[e % 10])) for e in range(200)]
    entries += [(f"confirmed/{e}", Order(e + 100, values[1])) for e in range(1, 100, 10)]
    entries += [(expiry.HORIZON, Order(e, None)) for e in (50, 120, 190)]
    summaries = set()
    for seed in range(5):
        (folder := tmp_path / str(seed) / CONFIRMATIONS_FOLDER).mkdir(parents=True)
        held, dice = StandingOrders(folder), random.Random(seed)
        for key, entry in dice.sample(entries, len(entries)) if seed else entries:
            held.merge({key: entry})
            if dice.random() < 0.1:
                held.write(*held.unwritten())
        held.write(*held.unwritten())
        assert StandingOrders(folder).entries == held.entries
        assert held.of("confirmed").keys() == {
            *map(str, [*range(0, 190, 10), *range(190, 200), 91])
        }
        summaries.add((held.summary, tuple(sorted(held.parts.keys_unlike({})))))
        with closing(sqlite3.connect(folder / FILE)) as database:
            assert len(shelves._numbers(database)) <= 3
    assert len(summaries) == 1


def test_corrections_take_no_more_room(tmp_path):
    async def story(*hubs):
        await asyncio.sleep(1)
        sizes = set()
        for number in range(12):
            await (hub := hubs[number % 3]).confirm("toe", (GOUT, SPRAIN)[number % 2])
            sizes.add(len(hub.store._entries.entries))
            assert not hub.store.keeper.ledger.head.unsaved
        assert len(sizes) == 1

    run(tmp_path, 0, story)


def test_it_is_read_at_once_though_its_writer_died_before_telling_that_it_was_saved(tmp_path):
    async def story(a, b, c):
        await a.confirm("heel")
        ledger = a.store.keeper.ledger
        ledger._apply = lambda: (a.cut_off(), type(ledger)._apply(ledger))
        await a.confirm("toe")
        await b.store.read_majority()
        assert b.store.sample.confirmation("toe") == GOUT

    run(tmp_path, 0, story)


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_an_erasure_reaches_the_text_in_an_entry_that_was_not_saved(tmp_path, is_overtaken):
    async def story(a, b, c):
        await asyncio.sleep(1)
        a.as_it_writes(a.cut_off)
        with pytest.raises(HubRefusal, match="may still take effect"):
            await a.confirm("toe", msgspec.structs.replace(GOUT, question="quokka " * 2000))
        assert a.files_hold(b"quokka")
        assert await b.store.erase("toe") == [a.name]
        if is_overtaken:
            await b.confirm("heel")
        a.rejoin(b, c)
        await asyncio.sleep(2)
        assert a.store.is_erased("toe")
        assert not any(hub.files_hold(b"quokka") for hub in (a, b, c))

    run(tmp_path, 0, story)


def test_an_erasure_reaches_an_entry_that_an_answering_only_hub_had_from_a_lost_replica(tmp_path):
    async def story(a, b, c):
        (extra := Hub("answering-0", tmp_path)).start()
        for hub in (a, b, c):
            hub.peers.admit([extra.name])
            link(hub, extra)
        await asyncio.sleep(1)

        def reach_no_replica():
            for other in (b, c):
                a.peers.channels[other.name].send = lambda message: None

        a.as_it_writes(reach_no_replica)
        with pytest.raises(HubRefusal, match="may still take effect"):
            await a.confirm("toe", msgspec.structs.replace(GOUT, question="quokka"))
        a.cut_off()
        assert extra.files_hold(b"quokka")
        assert await b.store.erase("toe") == [a.name]
        assert not extra.files_hold(b"quokka")

    run(tmp_path, 0, story)


def test_a_replica_that_is_far_behind_takes_the_head_only_with_the_last_page(tmp_path, monkeypatch):

    async def story(a, b, c):
        for number in range(10):
            await a.confirm(f"answer-{number}")
        c.rejoin(a, b)
        await c.store._entries.changes.until(lambda: c.store.keeper.ledger.follow().base.number)
        assert c.store.sample.confirmation("answer-9")

    run_with_the_third_cut_off(tmp_path, monkeypatch, story, page=5)


def test_a_wiped_replica_votes_only_once_it_has_back_what_it_vouched_for(tmp_path):
    longest = Confirmation("ward", Candidate("gout"), True, "\1" * MAX_QUESTION_CHARACTERS, False)

    async def story(a, b, c):
        await asyncio.sleep(1)
        c.is_linked = False
        for number in range(40):  # more than fits a frame
            await a.confirm(f"answer-{number}", longest)
        for task in b.tasks:
            task.cancel()
        await asyncio.sleep(1)
        change_disk(b.folder, True, None)
        b.start()
        c.is_linked = True
        link(b, c)
        with pytest.raises(HubRefusal, match="nothing was changed"):
            await b.confirm("other")
        assert a.name in b.store.problem
        link(a, b)
        await b.store._entries.changes.until(lambda: not b.store.problem)
        assert b.has_on_disk("answer-39")

    run(tmp_path, 0, story)


def test_replicas_take_back_a_confirmation_that_only_an_answering_only_hub_has(tmp_path):
    async def story(*lost):
        def join(replicas):
            for at, hub in enumerate(replicas):
                hub.peers.admit([extra.name])
                link(hub, extra)
                link(hub, replicas[at - 1])

        (extra := Hub("answering-0", tmp_path)).start()
        join(lost)
        await asyncio.sleep(1)
        await lost[0].confirm("toe", rare := msgspec.structs.replace(GOUT, question="quokka"))
        await asyncio.sleep(1)
        empty = [Hub(hub.name, tmp_path / "new") for hub in lost]
        for old, hub in zip(lost, empty, strict=True):
            old.cut_off()
            hub.start()
        join(empty)
        await asyncio.sleep(2)
        assert [hub.store.sample.confirmation("toe") for hub in empty] == [rare] * 3
        await empty[1].confirm("toe", SPRAIN)
        await asyncio.sleep(1)
        assert extra.store.sample.confirmation("toe") == SPRAIN
        assert await empty[2].store.erase("toe") == []
        assert not any(hub.files_hold(b"quokka") for hub in (*empty, extra))

    run(tmp_path, 0, story)


@pytest.mark.parametrize(
    "unstorable",
    [
        ("hub-0-1-00", Confirmation("ward", Candidate("x" * 1_001), False, None, False)),
        ("hub-0-1-00", Confirmation("ward", Candidate("gout"), False, "x" * (1 << 20), False)),
        ("x" * 50_000, GOUT),
    ],
    ids=["unreadable", "large", "long key"],
)
def test_what_no_hub_could_read_or_copy_is_refused_whichever_route_lets_it_by(tmp_path, unstorable):
    async def story(a, b, c):
        with pytest.raises(HubRefusal, match="nothing was changed"):
            await a.confirm(*unstorable)
        await a.confirm("hub-0-1-01")
        assert [*a.store._entries.of("confirmed")] == ["hub-0-1-01"]

    run(tmp_path, 0, story)
