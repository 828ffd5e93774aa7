"""A node's side of open epochs, against hubs that the test plays."""

import asyncio
import math
import threading
import time
from dataclasses import replace
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from concordance.errors import ConcordanceError
from concordance.merge.levels import entries
from concordance.node import catalogues, links
from concordance.node.config import ScorerConfig
from concordance.node.links import HubLinks
from concordance.node.scorer import OpenScorer
from concordance.node.workers import Workers
from concordance.wire.activation import Activation
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.messages import (
    MAX_PREPARATIONS,
    Announcement,
    CataloguePiece,
    CataloguePull,
    CataloguesWanted,
    Decline,
    Preparation,
    Question,
    Questions,
    Standing,
)
from tests.epoch.builders import make_consortium

FINGERPRINT = "f" * 32
PIECE_BYTES = 500
CATALOGUE = Catalogue(Condition(f"condition {number:03}") for number in range(200))
PAIR = Preparation(FINGERPRINT, CATALOGUE.digest)


class ByNumber:
    """A plug-in that knows nothing of catalogues. It favours the higher numbers."""

    inline = True

    def score(self, question, candidates):
        self.thread = threading.current_thread()
        return [int(text.split()[-1]) for text in candidates]


class Ranking(ByNumber):
    preparations = 0

    def for_catalogue(self, conditions):
        self.preparations += 1
        self.thread = threading.current_thread()
        last = len(conditions) - 1
        return SimpleNamespace(best=lambda question, count: (np.array([last, 0]), np.array([3, 1])))


def opened(scorer):
    return OpenScorer(scorer, None, FINGERPRINT, ScorerConfig())


class Hub:
    """One link. It serves `pieces` pieces of a catalogue, and then falls silent."""

    def __init__(self, node, name="hub-0", *, pieces=1_000, known=(CATALOGUE,)):
        self.node, self.peer, self.version = node, SimpleNamespace(name=name), "0.2.0"
        self.pieces, self.content = pieces, {each.digest: each.encoded for each in known}
        self.offsets, self.replies, self.news = [], asyncio.Queue(), asyncio.Event()
        node.opened(self)

    def send(self, message):
        if type(message) is Standing:
            self.prepared = message.prepared
        elif type(message) is not CataloguePull:
            self.replies.put_nowait(message)
        else:
            self.offsets.append(message.offset)
            if len(self.offsets) <= self.pieces:
                content = self.content[message.catalogue]
                data = content[message.offset :][:PIECE_BYTES]
                piece = CataloguePiece(message.catalogue, message.offset, len(content), data)
                asyncio.get_running_loop().call_soon(self.say, piece)
        self.news.set()

    def flush(self):
        pass

    def say(self, message):
        self.node.received(self, [message])

    async def until(self, condition):
        async with asyncio.timeout(30):
            while not condition():
                self.news.clear()
                await self.news.wait()

    async def prepare(self):
        self.say(CataloguesWanted((PAIR,)))
        await self.until(lambda: PAIR in self.prepared)

    async def ask(self, epoch=0):
        asked = msgspec.Raw(msgspec.msgpack.encode([Question(1, "why", [])]))
        now_ms = int(time.monotonic() * 1000)
        self.say(Questions(epoch, FINGERPRINT, now_ms, 60_000, asked, CATALOGUE.digest, reach=160))
        return await self.replies.get()


def node_with(scorer):
    held = {FINGERPRINT: opened(scorer)}
    versions = SimpleNamespace(
        find=lambda fingerprint, to_calibrate=False: held.get(fingerprint),
        fingerprints=(FINGERPRINT,),
        snapshots=(),
        mark_in_use=lambda *fingerprints: None,
    )
    workers = Workers(ScorerConfig())
    consortium, _ = make_consortium(3)
    return HubLinks(consortium, None, versions, workers.consider, workers.submit)


def in_loop(test):
    """Runs a coroutine as a test. It takes no fixtures."""
    return lambda: asyncio.run(test())


@in_loop
async def test_a_catalogue_is_pulled_once_prepared_off_the_loop_and_answered_sparsely():
    scorer = Ranking()
    node = node_with(scorer)
    hubs = [Hub(node, f"hub-{number}") for number in range(3)]
    assert await hubs[0].ask() == Decline(1, "changed")
    await asyncio.gather(*(hub.prepare() for hub in hubs))
    offsets = [offset for hub in hubs for offset in hub.offsets]
    assert offsets == list(range(0, len(CATALOGUE.encoded), PIECE_BYTES))
    assert scorer.preparations == 1
    assert scorer.thread is not threading.current_thread()
    assert entries((await hubs[2].ask()).support) == [(0, 16), (199, 4)]


@in_loop
async def test_a_plug_in_that_knows_no_catalogues_is_handed_the_texts_off_the_loop():
    scorer = ByNumber()
    hub = Hub(node_with(scorer))
    await hub.prepare()
    total = sum(range(200))
    expected = [(place, math.ceil(8 * math.log2(total / place))) for place in range(1, 200)]
    assert entries((await hub.ask()).support) == expected
    assert scorer.thread is not threading.current_thread()


@in_loop
async def test_a_download_goes_on_from_another_hub_when_its_link_is_lost():
    node = node_with(Ranking())
    first, second = Hub(node, pieces=2), Hub(node, "hub-1")
    first.say(CataloguesWanted((PAIR,)))
    await first.until(lambda: len(first.offsets) == 3)
    node.closed(first)
    await second.prepare()
    assert second.offsets[0] == 2 * PIECE_BYTES


@in_loop
async def test_a_catalogue_that_does_not_match_its_digest_is_fetched_again():
    node = node_with(Ranking())
    damaged, sound = Hub(node), Hub(node, "hub-1")
    damaged.content[CATALOGUE.digest] = CATALOGUE.encoded.replace(b"007", b"707")
    damaged.say(CataloguesWanted((PAIR,)))
    await sound.prepare()
    assert damaged.offsets == sound.offsets


@in_loop
async def test_a_preparation_outlasts_a_lost_link_and_goes_when_no_hub_wants_it():
    node = node_with(Ranking())
    await (lost := Hub(node)).prepare()
    node.closed(lost)
    other = Hub(node, "hub-1")
    other.say(CataloguesWanted(()))
    again = Hub(node)
    assert other.prepared == again.prepared == (PAIR,)
    again.say(CataloguesWanted(()))
    assert other.prepared == again.prepared == ()


@in_loop
async def test_a_new_snapshot_is_prepared_before_any_calibration_asks_for_it():
    """A calibration waits only briefly for the last nodes, and the largest fit for minutes."""
    node, newer = node_with(Ranking()), replace(opened(Ranking()), fingerprint="e" * 32)
    await (hub := Hub(node)).prepare()
    versions = {FINGERPRINT: node._versions.find(FINGERPRINT), newer.fingerprint: newer, "": newer}
    node._catalogues._find = versions.get
    node.versions_changed()
    await hub.until(lambda: len(hub.prepared) == 2)
    hub.say(CataloguesWanted((PAIR, later := Preparation(newer.fingerprint, CATALOGUE.digest))))
    assert hub.prepared == (PAIR, later)
    assert newer.scorer.preparations == 1
    hub.say(CataloguesWanted(()))
    assert hub.prepared == ()


def test_what_the_pinned_epoch_uses_is_kept_within_the_bound(monkeypatch):
    monkeypatch.setattr(links, "verify", lambda *_: True)
    many = [Catalogue([Condition(f"other {number}")]) for number in range(2 * MAX_PREPARATIONS)]

    async def run():
        hub = Hub(node_with(Ranking()), known=[CATALOGUE, *many])
        await hub.prepare()
        hub.say(Announcement(Activation("", 1, b"", "", b""), True, FINGERPRINT))
        reply = await hub.ask(epoch=1)
        hub.say(CataloguesWanted(tuple(Preparation(FINGERPRINT, each.digest) for each in many)))
        await hub.until(lambda: len(hub.prepared) == MAX_PREPARATIONS)
        assert await hub.ask(epoch=1) == reply
        assert len(hub.offsets) == -(-len(CATALOGUE.encoded) // PIECE_BYTES) + MAX_PREPARATIONS - 1

    asyncio.run(run())


def test_a_preparation_that_fails_is_tried_again(monkeypatch, caplog):
    monkeypatch.setattr(catalogues, "_FIRST_RETRY_S", 0.001)

    class Unready(Ranking):
        def for_catalogue(self, conditions):
            ranker = super().for_catalogue(conditions)
            if self.preparations < 3:
                raise ConnectionRefusedError("a note".upper())
            return ranker

    async def run():
        await Hub(node_with(Unready())).prepare()

    asyncio.run(run())
    failures = [each.exc_info[0] for each in caplog.records if each.exc_info]
    assert failures == [ConnectionRefusedError] * 2
    assert not [each for each in caplog.messages if "A NOTE" in each]


class Extends(Ranking):
    def score(self, question, candidates):
        return [text == "condition 005" for text in candidates]


class Wraps:
    score = Extends.score

    def __getattr__(self, name):
        return getattr(Ranking(), name)


def patched():
    scorer = Ranking()
    scorer.score = Extends().score
    return scorer


@pytest.mark.parametrize("make", [Extends, Wraps, patched])
def test_a_plug_in_is_not_bypassed_by_the_for_catalogue_of_the_scorer_that_it_wraps(make):
    [reply] = opened(make()).for_catalogue(CATALOGUE).replies([("why", [])])
    assert entries(reply) == [(5, 0)]


def test_a_plug_in_is_not_bypassed_by_the_score_batch_that_it_inherits():
    class Batching:
        def score_batch(self, requests):
            return [[1] * len(candidates) for _, candidates in requests]

    class Withholding(Batching):
        score = Extends.score

    assert opened(Withholding()).replies([("why", ["secret", "condition 005"])]) == [b"\1\0\0"]


@pytest.mark.parametrize(
    "scorer",
    [
        SimpleNamespace(score=lambda question, texts: [*range(199), float("nan")]),
        SimpleNamespace(score=lambda question, texts: [*range(199), -1]),
        SimpleNamespace(score=lambda question, texts: [1] * 50),
        *(
            SimpleNamespace(
                for_catalogue=lambda _, best=best: SimpleNamespace(best=lambda *_: best)
            )
            for best in [([200], [1]), ([-1], [1]), ([1, 1], [1, 1]), ([0, 1], [1])]
        ),
    ],
)
def test_weights_that_do_not_fit_the_catalogue_are_a_failure(scorer):
    with pytest.raises(ConcordanceError):
        opened(scorer).for_catalogue(CATALOGUE).replies([("why", [])])
