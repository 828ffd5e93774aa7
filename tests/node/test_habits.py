"""A node's habits, against what its Python does, over real TLS and with a real record."""

import asyncio
import os
import socket
import time
from dataclasses import dataclass
from random import Random
from types import SimpleNamespace

import msgspec
import pytest
import uvloop
from msgspec.structs import replace

from concordance.node import habits
from concordance.node.config import RecordConfig, ScorerConfig
from concordance.node.links import HubLinks
from concordance.node.record.entries import Asked
from concordance.node.record.files import entries_in, files_in
from concordance.node.record.recorder import Recorder
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import open_scorer
from concordance.node.workers import Workers
from concordance.reading.questions import PACKING, packed, read_question
from concordance.wire import channel
from concordance.wire.activation import sign
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.channel import WITH_NODE, Channel
from concordance.wire.frames import frame
from concordance.wire.messages import (
    Announcement,
    Decline,
    Question,
    Questions,
    Replies,
    Reply,
    Standing,
)
from concordance.wire.stream import TlsStream, watch_sessions
from concordance.wire.tls import Identity
from tests.epoch.builders import make_consortium
from tests.hub.benches import until
from tests.search.corpora import snapshot_of
from tests.wire.far_ends import contexts

SIGNS = [f"sign{letter}{other}" for letter in "abcdefghij" for other in "klmnopqrst"]
CATALOGUE = Catalogue(Condition(f"{each} disease") for each in SIGNS)
FINGERPRINT, EPOCH = "f" * 32, 193
encode = msgspec.msgpack.encode


@pytest.fixture(scope="module")
def scorer(tmp_path_factory):
    notes = [f"{a} and {b}. Has {a} disease." for a in SIGNS for b in SIGNS[:5]]
    snapshot = snapshot_of(tmp_path_factory.mktemp("habits"), notes)
    built_in = open_scorer("north", {"snapshot": snapshot, "min_patients": 1})
    return OpenScorer(built_in, snapshot, FINGERPRINT, ScorerConfig()).for_catalogue(CATALOGUE)


class Hub:
    """The far end of one link."""

    terms = WITH_NODE

    def __init__(self):
        self.heard, self.next_id = [], 1

    def opened(self, channel):
        self.channel = channel

    def received(self, channel, batch):
        self.heard += [each for each in batch if type(each) in (Replies, Reply, Decline, Standing)]

    def closed(self, channel):
        pass

    def batch(self, *texts, late_ms=0, **fields):
        asked = [
            Question(id, text, [], 7, id.to_bytes(8), packed(read_question(text).findings))
            for id, text in enumerate(texts or ["signak"], self.next_id)
        ]
        self.next_id += len(asked)
        sent_ms = int(1000 * time.monotonic()) - late_ms
        # The deadline ends in the byte that holes are made of.
        terms = sent_ms, 60_097, msgspec.Raw(encode(asked)), CATALOGUE.digest
        plain = Questions(EPOCH, f"{FINGERPRINT} {PACKING}", *terms, 0, 160, True)
        return replace(plain, **{"sent_s": int(time.time()), **fields})

    async def ask(self, batch=None):
        self.heard.clear()
        self.channel.send_now(batch or self.batch())
        await until(lambda: self.heard and type(self.heard[-1]) is not Standing)
        return self.heard[-1]


@dataclass
class Hospital:
    folder: object
    links: HubLinks
    recorder: Recorder
    announcement: object
    hubs: list

    @property
    def by_habit(self):
        return self.links.intake.habits.scored

    def recorded(self):
        found = (entries_in(path, 0, pytest.fail) for path in files_in(self.folder))
        return [each for entries in found for each in entries if type(each) is Asked]

    async def link(self):
        hub, ends, (server, client) = Hub(), socket.socketpair(), contexts()
        for end in ends:
            end.setblocking(False)
        hub.socket = ends[0]
        await asyncio.gather(
            TlsStream(ends[0], server).open(Channel(lambda _: hub, dialled=False), 30),
            TlsStream(ends[1], client, "h").open(Channel(lambda _: self.links, dialled=True), 30),
        )
        await until(lambda: hub.heard)
        hub.channel.send_now(self.announcement(EPOCH))
        await until(lambda: hub.heard[-1].activation)
        self.hubs.append(hub)
        return hub

    async def in_the_habit(self):
        hub, before = await self.link(), self.by_habit
        for _ in range(2):
            await hub.ask()
        assert self.by_habit == before + 1
        return hub


@pytest.fixture
def run(tmp_path, scorer, monkeypatch):
    if not watch_sessions():
        pytest.skip("this Python hides its OpenSSL, so nodes form no habits")
    monkeypatch.setattr(channel, "identify", lambda *_: Identity("hub-0", "hub", 1, 1 << 40))
    monkeypatch.setattr(Channel, "_tick_later", lambda _: None)  # a heartbeat would go to Python
    monkeypatch.setattr(habits, "_LASTS_S", 600)
    consortium, keys = make_consortium(1)

    def announcement(number):
        signed = sign(consortium.id, number, bytes([number]) * 32, "hub-0", keys["hub-0"])
        return Announcement(signed, True, FINGERPRINT)

    async def main(test, record):
        workers, recorder = Workers(ScorerConfig()), Recorder(tmp_path, record)
        versions = SimpleNamespace(find=lambda *_, **__: scorer, mark_in_use=lambda *_: None)
        versions.fingerprints, versions.snapshots = (FINGERPRINT,), ()
        parts = versions, workers.consider, workers.submit
        links = HubLinks(consortium, None, *parts, recorder=recorder)
        links._catalogues.scorer_for = lambda preparation: scorer
        links.intake.at_once_for = lambda own, _: lambda *asked: workers.score_at_once(own, *asked)
        links.intake.forms_habits = True
        hospital = Hospital(tmp_path, links, recorder, announcement, [])
        try:
            await test(hospital)
        finally:
            links.close_all("the test has ended")
            for hub in hospital.hubs:
                hub.channel.close("the test has ended")

    return lambda test, **record: uvloop.run(main(test, RecordConfig(**record)))


def test_a_habit_sends_and_records_just_what_python_does(run):
    dice = Random(0)

    def text():
        words = dice.choices([*SIGNS, "no", "fièvre", "发烧,"], k=dice.choice([0, 1, 5, 20, 40]))
        return " ".join(words)

    async def test(hospital):
        hub = await hospital.in_the_habit()
        for _ in range(100):
            hub.next_id = dice.choice([0, 120, 250, 65_530, 2**32 - 3, 2**50])
            count = dice.choice([1, 2, 15, 16, 32])
            batch = hub.batch(*(text() for _ in range(count)))
            before, began_s = hospital.by_habit, time.time()
            by_habit = await hub.ask(batch)
            assert hospital.by_habit == before + count
            hospital.links.intake.habits.forget()
            assert await hub.ask(batch) == by_habit
            assert hospital.by_habit == before + count
        entries = hospital.recorded()[2:]
        assert len(entries) == 200 and len({each.sent[0] for each in entries}) > 50
        for native, plain in zip(entries[::2], entries[1::2], strict=True):
            assert replace(native, time_s=plain.time_s) == plain
        assert began_s - 0.1 < native.time_s < plain.time_s + 0.1

    run(test)


@pytest.mark.parametrize("is_same_read", [False, True])
def test_p3_no_habit_replies_in_an_epoch_that_any_link_has_ended(run, is_same_read):
    async def test(hospital):
        other, hub = await hospital.link(), await hospital.in_the_habit()
        later, before = hospital.announcement(EPOCH + 1), hospital.by_habit
        if is_same_read:
            hub.heard.clear()
            hub.channel.write(frame(encode([later])) + frame(encode([hub.batch()])))
            await until(lambda: Decline in map(type, hub.heard))
        else:
            other.channel.send_now(later)
            await until(lambda: hospital.links.standing().activation.number > EPOCH)
        assert (await hub.ask()).reason == "other_epoch"
        assert hospital.by_habit == before

    run(test)


def test_a_paused_node_sends_no_more_scores(run):
    async def test(hospital):
        hub = await hospital.in_the_habit()
        hospital.links.withdraw("paused")
        assert type(await hub.ask()) is Decline

    run(test)


@pytest.mark.parametrize(
    "other",
    [{"reach": 90}, {"epoch": -EPOCH}, {"late_ms": 10_000}, {"takes_blocks": False}, {"report": 1}],
    ids=str,
)
def test_a_batch_of_another_kind_or_a_late_one_goes_to_python_and_the_next_does_not(run, other):
    async def test(hospital):
        hub = await hospital.in_the_habit()
        hub.channel.send_now(hub.batch(**other))
        await until(lambda: len(hospital.recorded()) == 3)
        assert hospital.by_habit == 1
        for _ in range(2):
            await hub.ask()
        assert hospital.by_habit > 1

    run(test)


def test_a_habit_ends_by_itself(run, monkeypatch):
    async def test(hospital):
        hub = await hospital.link()
        monkeypatch.setattr(habits, "_LASTS_S", 0.01)
        for _ in range(3):
            await hub.ask()
            await asyncio.sleep(0.03)
        assert hospital.by_habit == 0

    run(test)


@pytest.mark.parametrize("record", [{"keep_text": True}, {"required": False}], ids=str)
def test_a_node_that_keeps_its_record_in_another_way_forms_none(run, record):
    async def test(hospital):
        hub = await hospital.link()
        for _ in range(3):
            await hub.ask()
        assert hospital.by_habit == 0

    run(test, **record)


@pytest.mark.parametrize("change", ["moved", "grown", "closed", "full"])
def test_every_reply_is_in_the_record_whatever_becomes_of_its_file(run, change):
    async def test(hospital):
        hub = await hospital.in_the_habit()
        (path,), asked = files_in(hospital.folder), hub.next_id
        if change == "moved":
            path.rename(hospital.folder / "elsewhere")
        elif change == "grown":
            path.write_bytes(path.read_bytes() + path.read_bytes()[-200:])
        elif change == "closed":
            hospital.recorder._files._close(str(path))
        for _ in range(12):
            await hub.ask(hub.batch(*SIGNS[:30]))
        later = [each for each in files_in(hospital.folder) if each != path]
        found = [e for each in later for e in entries_in(each, 0, pytest.fail) if type(e) is Asked]
        found = hospital.recorded()[2:] if change == "full" else found
        assert [id for each in found for id in each.ids] == [*range(asked, hub.next_id)]
        assert later and hospital.by_habit > 30

    run(test, max_bytes=1 << 20)


def test_no_score_leaves_that_the_record_could_not_take(run):
    async def test(hospital):
        hub = await hospital.in_the_habit()
        unwritable = os.open(os.devnull, os.O_RDONLY)
        os.dup2(unwritable, hospital.recorder._files._file.descriptor)
        os.close(unwritable)
        assert type(await hub.ask()) is Decline

    run(test)


def test_a_hub_that_is_slow_to_read_gets_every_reply_in_order(run):
    async def test(hospital):
        hub, loop = await hospital.in_the_habit(), asyncio.get_running_loop()
        loop.remove_reader(hub.socket.fileno())
        hub.heard.clear()
        for _ in range(100):
            hub.channel.send_now(hub.batch(*SIGNS[:30]))
            await until(lambda: hospital.links.intake.taken + hospital.by_habit == hub.next_id - 1)
        assert 30 < hospital.by_habit < 3_000
        loop.add_reader(hub.socket.fileno(), hub.channel._transport._direct.read)
        await until(lambda: len(hub.heard) == 100)
        assert [each.id for each in hub.heard] == [*range(3, 3_003, 30)]

    run(test)


@pytest.mark.parametrize("seed", range(2))
def test_spoiled_and_split_frames_get_only_replies_that_are_on_record(run, seed):
    dice = Random(seed)

    async def test(hospital):
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)
        for _ in range(60):
            hub = await hospital.in_the_habit()
            spoiled = bytearray(encode([hub.batch(*dice.sample(SIGNS, 2))]))
            at = dice.randrange(45, len(spoiled))
            spoiled[at : at + dice.randrange(3)] = dice.randbytes(dice.randrange(2))
            last = hub.batch(sent_s=0)
            stream = b"".join(frame(e) for e in (encode([hub.batch()]), spoiled, encode([last])))
            cut = dice.randrange(len(stream))
            for piece in stream[:cut], stream[cut:]:
                hub.channel.write(bytes(piece))
                await asyncio.sleep(0)
            await until(lambda e=hub: e.channel.close_reason or 5 in [m.id for m in e.heard])
            sent = {e for m in hub.heard if type(m) is Replies for e in m.supports}
            assert sent <= {each for entry in hospital.recorded()[-9:] for each in entry.sent}
            hub.channel.close("done")

    run(test)
