"""Real audit records and their exchange, on a simulated clock and network, with real files."""

import asyncio
import random
import shutil
import sqlite3
from contextlib import closing, contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.audit.blocks import DAY_S, Packer, summaries_in, summary_of
from concordance.hub.audit.record import Audit
from concordance.hub.config import AuditConfig
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.peers import Peers
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.hub.worker import Worker
from concordance.node.deposits import DepositBox
from concordance.wire.api import LAST_MS, MAX_CANDIDATES, AuditEntry, Candidate
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.frames import frames_of
from concordance.wire.messages import MAX_HUB_FRAME_BYTES, MAX_NODE_FRAME_BYTES
from concordance.wire.meter import Meters
from tests.epoch.actors import change_disk
from tests.epoch.builders import make_consortium
from tests.epoch.clock import SimulatedLoop
from tests.hub.plain_appender import PlainAppender

NOW_S = 1_800_000_000
CATALOGUE = Catalogue(Condition(f"condition {place:04}", f"C{place}") for place in range(1_003))


def entry_at(time_ms, caller="ward", candidates=(), kept=(7, 2), listed=None):
    answer_id = f"hub-{time_ms:x}-{random.getrandbits(40):010x}"
    fields = caller, 3, "ab", random.randbytes(32).hex(), list(candidates), [], list(kept), listed
    return AuditEntry(answer_id, time_ms, *fields)


class Link:
    """One direction between two hubs. It ends with the life of either."""

    def __init__(self, sender, receiver):
        self.sender, self.receiver, self.peers = sender, receiver, receiver.peers
        self.peer, self.version = SimpleNamespace(name=receiver.name), receiver.version
        self.in_flight, self.lives = [], (sender.task, receiver.task)

    @property
    def responsive(self):
        is_live = self.lives == (self.sender.task, self.receiver.task)
        is_live &= self.receiver not in self.sender.cut_from
        is_live &= self.sender not in self.receiver.cut_from
        return is_live and self.sender.is_linked and self.receiver.is_linked

    def send(self, message):
        assert len(frames_of([message], MAX_HUB_FRAME_BYTES)) <= MAX_HUB_FRAME_BYTES
        if self.responsive:
            self.in_flight.append(message)
            asyncio.get_running_loop().call_later(self.receiver.delay_s, self.deliver)

    send_now, backlog_bytes, runs_0_6 = send, 0, False

    def deliver(self):
        self.peers.received(self.far_end, [self.in_flight.pop(0)])

    def close(self, reason):
        pass


class Node:
    """Only its box of deposits. `lie` may change or drop what it sends."""

    def __init__(self, name, folder):
        self.name, self.folder, self.version, self.lie = (
            name,
            folder / name,
            "0.7",
            lambda sent: sent,
        )
        self.box = DepositBox(self.folder, 1 << 30)
        self.task = asyncio.create_task(self.box.run())

    @property
    def deposits(self):
        return list(self.folder.glob("deposits/*"))


class NodeLink:
    """The hub's end. It lasts for as long as that run of the hub hears the nodes."""

    backlog_bytes = 0

    def __init__(self, hub, node):
        self.peer, self._links, self.close_reason = node, hub.links, None
        self.far_end = mock.NonCallableMock(send=self._send_back, runs_0_6=False)
        self._in_flight = []
        node.box.opened(self.far_end)

    responsive = property(lambda self: self.close_reason is None)
    runs_0_6 = property(lambda self: self.peer.version == "0.6")

    def allow(self, *_):
        pass

    def send(self, message):
        self._later(lambda: self.peer.box.take(self.far_end, message))

    send_now = send

    def close(self):
        self.close_reason = "was cut"
        self.peer.box.closed(self.far_end)

    def _send_back(self, message):
        if message := self.peer.lie(message):
            assert len(frames_of([message], MAX_NODE_FRAME_BYTES)) <= MAX_NODE_FRAME_BYTES
            self._later(lambda: self._links.listeners[type(message)](self, message))

    def _later(self, deliver):
        (queue := self._in_flight).append(deliver)  # since timers of one time are in no order
        asyncio.get_running_loop().call_later(0.001, lambda: self.close_reason or queue.pop(0)())


def epochs_of(names):
    panel = Panel(3, names, [""] * len(names), 2, 400)
    stored = Epoch(SimpleNamespace(stored=b""), SimpleNamespace(catalogue=CATALOGUE))
    return SimpleNamespace(
        active=SimpleNamespace(panel=panel),
        changes=Changes(),
        load=lambda *_: asyncio.sleep(0, stored),
    )


class Hub:
    """`is_linked` and `cut_from` are about other hubs, and `hear_nodes` about the nodes."""

    def __init__(self, name, folder, hubs):
        self.nodes, self.settings = [], {}
        self.name, self.folder, self.hubs = name, folder / name, hubs
        self.keep_days, self.is_linked, self.task = 90, False, None
        self.version, self.delay_s, self.cut_from = "test", 0.001, ()

    def start(self, keeps_audit=True):
        self.folder.mkdir(exist_ok=True)
        replicas = sum(each.name.startswith("hub-") for each in self.hubs)
        self.peers = Peers(self.name, make_consortium(replicas)[0], keeps_audit)
        self.peers.admit(each.name for each in self.hubs[replicas:])
        config = AuditConfig(self.folder / "audit", self.keep_days, **self.settings)
        self.links = SimpleNamespace(by_name={}, quarantined=frozenset(), listeners={})
        self.links.meters = Meters()
        epochs = epochs_of([node.name for node in self.nodes])
        self.audit = Audit(config, b"secret", self.folder, self.peers, self.links, epochs)
        self.task, self.is_linked = asyncio.create_task(self.run()), True
        self.link()
        self.hear_nodes(keeps_audit)

    async def run(self):
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.audit.collector.run())
            tasks.create_task(self.audit.tend())
            await self.audit.run()

    def hear_nodes(self, is_so=True):
        for link in self.links.by_name.values():
            link.channel.close()
        nodes = self.nodes if is_so else ()
        self.links.by_name = {e.name: SimpleNamespace(channel=NodeLink(self, e)) for e in nodes}

    def link(self):
        for other in self.hubs:
            if other is not self and other.task:
                out, back = Link(self, other), Link(other, self)
                out.far_end, back.far_end = back, out
                self.peers.opened(out)
                other.peers.opened(back)
                self.peers.send(other.name, b"gossip")
                other.peers.send(self.name, b"gossip")

    async def kill(self):
        self.is_linked = False
        self.hear_nodes(False)
        self.task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await self.task
        await asyncio.sleep(0.1)
        self.audit.summaries.close()

    async def restart(self, disk=None, wipe=False):
        await self.kill()
        change_disk(self.folder, wipe, disk)
        self.start()

    def answer(self, count=1, at_s=NOW_S, **fields):
        entries = [entry_at(at_s * 1000 + number, **fields) for number in range(count)]
        for entry in entries:
            self.audit.add(entry, [], None if entry.candidates else CATALOGUE)
        return {entry.answer_id for entry in entries}

    async def held(self, since_ms=0, until_ms=LAST_MS, caller=None):
        found = []
        while since_ms is not None:
            page = await self.audit.search(since_ms, until_ms, caller)
            found, since_ms = found + [each.answer_id for each in page.answers], page.next_ms
        assert len(found) == len(set(found))
        return set(found)

    def fill_disk(self, is_full=True):
        store = self.audit.summaries
        vars(store).pop("add", None)
        if is_full:
            store.add = mock.Mock(side_effect=DiskError("the disk is full"))


@contextmanager
def days_later(days):
    """As if the hubs had run all that time."""
    with (
        mock.patch("time.time", return_value=NOW_S + days * DAY_S),
        mock.patch("concordance.hub.audit.retention._PACE", 1e9),
    ):
        yield


def story(count=3, seed=0, answering=0):
    def decorate(function):
        def test(tmp_path, caplog):
            hubs = []
            hubs += [Hub(f"hub-{index}", tmp_path, hubs) for index in range(count)]
            hubs += [Hub(f"only-{index}", tmp_path, hubs) for index in range(answering)]

            async def main():
                nodes = [Node(f"node-{index}", tmp_path) for index in range(7)]
                for hub in hubs:
                    hub.nodes = nodes
                    hub.start()
                await asyncio.sleep(0.1)
                await function(*hubs, *[caplog] * ("caplog" in function.__code__.co_varnames))
                for hub in hubs:
                    if hub.is_linked:
                        await hub.kill()

            with (
                mock.patch("time.time", return_value=NOW_S),
                mock.patch.object(Worker, "run", staticmethod(asyncio.to_thread)),
                mock.patch("concordance.node.deposits.in_thread", asyncio.to_thread),
                mock.patch("concordance.hub.audit.appender.Appender", PlainAppender),
                asyncio.Runner(loop_factory=lambda: SimulatedLoop(random.Random(seed))) as runner,
            ):
                runner.run(main())

        return test

    return decorate


@story(1)
async def test_a_summary_names_just_what_came_back(hub):
    entries = [
        entry_at(1_000, kept=[1_002, 0, 5]),
        entry_at(1_001, kept=[1_002, 0, 5], listed=[5, 9, 1_002]),
        entry_at(1_002, kept=[]),
    ]
    for entry in entries:
        hub.audit.add(entry, [9, 4], CATALOGUE)
    hub.audit.add(entry_at(1_003, candidates=["a", "b", "c"], kept=[2, 0]), [], None)
    *opened, listed = (await hub.audit.search(0, LAST_MS)).answers
    ids = [([c.id for c in each.answers], [c.id for c in each.not_excluded]) for each in opened]
    assert ids == [
        (["C1002", "C0", "C5"], ["C9", "C4"]),
        (["C1002", "C5"], ["C9"]),
        ([], ["C9", "C4"]),
    ]
    assert opened[0].answers[0] == Candidate("condition 1002", "C1002")
    assert (opened[0].question_hash, opened[0].epoch) == (entries[0].question_hash, 3)
    assert listed.answers == [Candidate("c"), Candidate("a")]
    assert not any(each.ids_unknown for each in (*opened, listed))


def test_the_questions_hash_depends_on_the_secret(tmp_path):
    peers = Peers("hub-0", make_consortium(1)[0])
    first, second, third = (
        Audit(AuditConfig(tmp_path), secret, tmp_path, peers, mock.MagicMock(), None).hash_question(
            "why"
        )
        for secret in (b"one", b"two", b"one")
    )
    assert first == third != second


def test_a_set_of_the_whole_catalogue_takes_little_more_room_than_a_small_one():
    def bytes_each(kept):
        summaries = [summary_of(entry_at(1_000 + n, kept=kept), []) for n in range(10)]
        *_, block = Packer().pack(0, CATALOGUE.encoded, summaries)
        return len(block.data) / 10

    assert bytes_each([7, 2, *range(8, 1_003)]) < bytes_each([7, 2]) + 10 < 80


@story(1)
async def test_pages_hold_each_answer_of_the_caller_and_the_time_once(hub):
    whole = {"kept": range(1_003)}
    early = hub.answer(150, NOW_S, **whole) | hub.answer(150, NOW_S, **whole)
    late, other = hub.answer(5, NOW_S + 1), hub.answer(5, NOW_S - 9, caller="lab")
    assert (await hub.audit.search(0, LAST_MS)).next_ms
    assert await hub.held() == early | late | other
    assert await hub.held(caller="lab") == other
    assert await hub.held(NOW_S * 1000, (NOW_S + 1) * 1000) == early
    assert len(await hub.held(NOW_S * 1000 + 3, NOW_S * 1000 + 5)) == 4


@story()
async def test_every_hub_is_wiped_in_turn_as_soon_as_the_last_has_recovered(*hubs):
    given = set()
    for hub in hubs:
        for second in range(3):
            given |= hub.answer(2_000, NOW_S + 2 * second)
    await asyncio.sleep(1)
    for hub in hubs:
        await hub.restart(wipe=True)
        await asyncio.sleep(0.002)
        assert "recovering" in hub.audit.alert
        while hub.audit.exchange.unrecovered:
            await asyncio.sleep(0.001)
    assert [await hub.held() for hub in hubs] == [given] * 3


@story()
async def test_a_hub_that_is_killed_and_wiped_loses_only_its_last_moment(a, b, c):
    kept = a.answer(5)
    await asyncio.sleep(0.15)
    a.answer(5)
    await a.restart(wipe=True)
    await asyncio.sleep(1)
    assert await a.held() == await b.held() == await c.held() == kept


@story(1)
async def test_a_killed_hub_keeps_every_answer_that_left_with_its_names_and_once(hub):
    given = hub.answer(5)
    await hub.audit.written()
    await asyncio.sleep(1)
    given |= hub.answer(2) | hub.answer(2, candidates=["a", "b"], kept=[1]) | hub.answer(2)
    await hub.audit.written()
    with next(hub.folder.glob("audit/*.pending")).open("ab") as file:
        file.write(b"\x20\0\0\0 a torn write")
    await hub.restart()
    await asyncio.sleep(0.01)
    assert await hub.held() == given
    sets = {tuple(c.text for c in e.answers) for e in (await hub.audit.search(0, LAST_MS)).answers}
    assert sets == {("condition 0007", "condition 0002"), ("b",)}
    await asyncio.sleep(0.1)  # for the syncs that must come before the journal goes
    assert sum(len(summaries_in(b)) for b in hub.audit.summaries.every_block()) == len(given)
    assert not list(hub.folder.glob("audit/*.pending"))


@story(1)
async def test_the_journal_is_deleted_only_once_the_store_has_taken_it(hub):
    hub.fill_disk()
    given = hub.answer(5)
    await hub.audit.written()
    await asyncio.sleep(100)
    await hub.restart()
    given |= hub.answer(5)
    await hub.audit.written()
    await asyncio.sleep(40)
    assert (await hub.held(), list(hub.folder.glob("audit/*.pending"))) == (given, [])


@story(1)
async def test_no_answer_leaves_while_only_the_store_takes_it_since_that_has_no_replies(hub):
    with mock.patch("os.pwrite", side_effect=OSError(5, "Input/output error")):
        hub.answer(1)
        with pytest.raises(HubRefusal, match="cannot put an answer on record"):
            await hub.audit.written()
    assert "Input/output error" in hub.audit.alert
    await asyncio.sleep(1)
    given = await hub.held() | hub.answer(1)
    await hub.audit.written()
    await hub.restart()
    await asyncio.sleep(0.01)
    assert (len(given), await hub.held()) == (1, given)
    assert await hub.audit.entries.find(*given)


@story(1)
async def test_the_sample_of_the_journals_format_opens(hub):
    await hub.kill()
    shutil.copy(Path(__file__).parents[1] / "samples/summaries-1.pending", hub.folder / "audit")
    hub.start()
    await asyncio.sleep(0.01)
    found = (await hub.audit.search(0, LAST_MS)).answers
    assert [each.answers for each in found] == [[Candidate("gout", "M10")], [Candidate("b")]]


@story()
async def test_a_hub_that_stops_in_good_order_loses_nothing_with_its_disk(a, b, c):
    given = a.answer(5)
    await a.audit.close()
    await a.restart(wipe=True)
    await asyncio.sleep(1)
    assert (await a.held(), a.audit.alert) == (given, None)


@story()
async def test_a_rolled_back_hub_gets_back_its_own_answers_and_overwrites_none(a, b, c):
    given = a.answer(5)
    await asyncio.sleep(1)
    old_disk = shutil.copytree(a.folder, a.folder.with_name("old"))
    given |= a.answer(5) | b.answer(5)
    await asyncio.sleep(1)
    b.is_linked = c.is_linked = False
    await a.restart(old_disk)
    given |= a.answer(5)
    await asyncio.sleep(1)
    await b.restart()
    await c.restart()
    await asyncio.sleep(2)
    assert await a.held() == await b.held() == await c.held() == given


@story()
async def test_a_hub_that_is_cut_off_says_so_and_is_copied_afterwards(a, b, c):
    a.is_linked = False
    a.hear_nodes(False)
    alone, others = a.answer(5), b.answer(5)
    await asyncio.sleep(15)
    assert (await a.held(), await c.held()) == (alone, others)
    assert (a.audit.alert, b.audit.alert) == (
        "some answers are on record at no other replica",
        None,
    )
    a.is_linked = True
    await asyncio.sleep(2)
    assert (await a.held(), await c.held(), a.audit.alert) == (alone | others, alone | others, None)


@story()
async def test_a_hub_with_no_record_or_an_old_version_is_sent_nothing(a, b, c):
    await c.kill()
    c.start(keeps_audit=False)
    given = a.answer(5)
    await asyncio.sleep(15)
    assert (await b.held(), await c.held(), a.audit.alert) == (given, set(), None)


@story()
async def test_the_longest_list_of_the_longest_names_fits_between_hubs(a, b, c):
    letters = [chr(code) for code in range(0x20000, 0x2A000)]
    texts = ["".join(random.choices(letters, k=1_000)) for _ in range(MAX_CANDIDATES)]
    given = a.answer(2, candidates=texts, kept=range(MAX_CANDIDATES))
    await asyncio.sleep(1)
    assert await b.held() == given


@story()
async def test_a_hub_with_a_full_disk_loses_nothing_while_it_reaches_another(a, b, c):
    a.fill_disk()
    given = set()
    with mock.patch("concordance.hub.audit.indexing._MAX_UNSAVED_BLOCKS", 4):
        for _ in range(12):
            given |= a.answer(2)
            await asyncio.sleep(0.3)
    assert len(a.audit.summaries.unsaved) <= 4
    assert (await b.held(), a.audit.alert) == (given, "the disk is full")
    a.fill_disk(False)
    await asyncio.sleep(3)
    assert (await a.held(), a.audit.alert) == (given, None)


@story()
async def test_summaries_go_only_when_too_old_for_every_replica(a, b, c):
    old = a.answer(3)
    await asyncio.sleep(1)
    c.keep_days = 100
    await c.restart()
    with days_later(100):
        new = b.answer(3, NOW_S + 100 * DAY_S)
        await asyncio.sleep(5)
        assert await a.held() == old | new
    with days_later(101):
        await asyncio.sleep(5)
        assert await a.held() == await b.held() == await c.held() == new
        assert a.audit.alert is None


@story(1)
async def test_a_long_day_is_deleted_in_steps_and_its_space_is_given_back(hub):
    for second in range(4_100):
        hub.answer(1, NOW_S + second)
    await asyncio.sleep(1)
    store, counts = hub.audit.summaries, []
    with days_later(91):
        while store.on_disk:
            counts.append(sum(store.on_disk.values()))
            await asyncio.sleep(0.2)
    store.close()
    assert list(dict.fromkeys(counts)) == [4_101, 2_101, 101]
    assert store.path.stat().st_size < 30_000


@pytest.mark.parametrize("years", [-20, 20])
def test_one_wrong_clock_deletes_nothing(tmp_path, caplog, years):
    @story()
    async def check(a, b, c):
        given = a.answer(3)
        await asyncio.sleep(1)
        a.audit.exchange.retention.own_day = lambda: NOW_S // DAY_S + 365 * years
        given |= a.answer(3, NOW_S + 365 * years * DAY_S)
        await asyncio.sleep(5)
        a.is_linked = False
        await asyncio.sleep(5)
        assert await a.held() == await b.held() == await c.held() == given

    check(tmp_path, caplog)


@story()
async def test_two_slow_clocks_cost_no_summary_once_they_are_corrected(a, b, c):
    for hub in a, b:
        hub.audit.exchange.retention.own_day = lambda: NOW_S // DAY_S - 365
    await asyncio.sleep(3)
    given = a.answer(3)
    await asyncio.sleep(3)
    for hub in a, b:
        del hub.audit.exchange.retention.own_day
    await asyncio.sleep(5)
    assert await a.held() == await b.held() == await c.held() == given


@story()
async def test_a_damaged_block_is_neither_hidden_nor_copied(a, b, c):
    given = a.answer(3)
    await asyncio.sleep(1)
    with closing(sqlite3.connect(a.audit.summaries.path)) as database, database:
        database.execute("UPDATE blocks SET data = substr(data, 1, 40) WHERE number = 1")
    with pytest.raises(HubRefusal, match="is damaged"):
        await a.held()
    b.is_linked = False
    await c.restart(wipe=True)
    await asyncio.sleep(2)
    assert "is damaged" in a.audit.alert
    await b.restart()
    await asyncio.sleep(2)
    assert await c.held() == given


@story()
async def test_a_hub_starts_on_a_ruined_file_and_the_others_keep_its_answers(a, b, c):
    await a.kill()
    a.audit.summaries.path.write_bytes(b"x" * 8192)
    a.start()
    given = a.answer(3)
    await asyncio.sleep(1)
    assert "move the file away" in a.audit.alert
    assert await b.held() == given


@story(1)
async def test_a_killed_hubs_last_summaries_are_not_filed_by_its_slow_clock(hub):
    given = hub.answer(3)
    await hub.audit.written()
    await hub.kill()
    with days_later(100):
        hub.start()
        await asyncio.sleep(4_000)
        assert await hub.held() == given


@story(1)
async def test_a_killed_hubs_last_summaries_are_on_record_as_soon_as_there_is_room(hub):
    given = hub.answer(3)
    await hub.audit.written()
    await hub.kill()
    hub.start()
    with mock.patch.object(hub.audit.summaries, "add", side_effect=DiskError("it is full")):
        await asyncio.sleep(1)
    await asyncio.sleep(1)
    assert await hub.held() == given
