"""What a node tells a hub before it scores a batch, and the order in which it then scores."""

import asyncio
import threading
import time
from types import SimpleNamespace

import msgspec
import pytest

from concordance.node.config import ScorerConfig
from concordance.node.links import HubLinks
from concordance.node.scorer import OpenScorer
from concordance.node.workers import Workers
from concordance.wire.messages import (
    Announcement,
    Decline,
    LoadReport,
    Question,
    Questions,
    Reply,
)
from tests.hub.benches import until

EPOCH = 1


class Hub:
    """The far end of one link, to a node that has pinned the epoch."""

    def __init__(self, score, inline=False):
        config = ScorerConfig(factory="a:plugin")
        self.scorer = OpenScorer(SimpleNamespace(score=score, inline=inline), None, "f", config)
        versions = SimpleNamespace(
            find=lambda *_, **__: self.scorer,
            mark_in_use=lambda *_: None,
            fingerprints=("f",),
            snapshots=(),
        )
        workers = Workers(config)
        self.node = HubLinks(
            SimpleNamespace(id="test", hubs=[0], has_replica=bool),
            None,
            versions,
            workers.consider,
            workers.submit,
        )
        self.node.intake.has_room_for = lambda _, share: workers.has_room_for(share)
        self.peer, self.version = SimpleNamespace(name="hub"), ""
        self.queued, self.heard, self.news, self.asked = [], [], asyncio.Event(), 0
        self.node.opened(self)
        self.node._pin.take("hub", SimpleNamespace(number=EPOCH, digest=None), True)
        self.queued.clear()

    def send(self, message):
        self.queued.append(message)
        asyncio.get_running_loop().call_soon(self.flush)

    def send_now(self, message):
        self.queued.append(message)
        self.flush()

    def flush(self):
        self.heard += self.queued
        self.queued.clear()
        self.news.set()

    def ask(self, text="why", *, deadline_ms=60_000, late_ms=0, epoch=EPOCH, report=True, share=0):
        self.asked += 1
        asked = msgspec.Raw(msgspec.msgpack.encode([Question(self.asked, text, ["a", "b"], share)]))
        sent_ms = int(time.monotonic() * 1000) - late_ms
        batch = Questions(epoch, "f", sent_ms, deadline_ms, asked, report=self.asked * report)
        self.node.received(self, [batch])
        return self.heard[-1] if report else None

    def responses(self):
        return [each for each in self.heard if type(each) in (Reply, Decline)]

    async def until_all_answered(self):
        while len(self.responses()) < self.asked:
            self.news.clear()
            await self.news.wait()


@pytest.mark.parametrize("inline", [True, False])
def test_p6_every_report_has_left_before_a_question_is_scored_and_the_backlog_goes_last(inline):
    async def run():
        scored = []
        hub = Hub(lambda text, _: scored.append((text, len(hub.heard))) or [1, 1], inline)
        hub.ask("first", deadline_ms=800_000)
        hub.ask("old", deadline_ms=800, late_ms=200)
        hub.ask("new")
        assert hub.heard == [LoadReport(1), LoadReport(2), LoadReport(3)]
        await hub.until_all_answered()
        assert [text for text, _ in scored] == ["first", "new", "old"]
        assert scored[0][1] == 3

    asyncio.run(run())


@pytest.mark.parametrize("epoch", [EPOCH, EPOCH - 1])
def test_a_report_and_a_response_leave_unprompted(epoch):
    async def run():
        hub = Hub(lambda *_: [1, 1])
        await asyncio.sleep(0)  # for the flush that opening the link left due
        asked = msgspec.Raw(msgspec.msgpack.encode([Question(1, "why", ["a", "b"])]))
        batch = Questions(epoch, "f", int(time.monotonic() * 1000), 60_000, asked, report=1)
        hub.asked = 1
        hub.node.received(hub, [batch])
        await asyncio.wait_for(hub.until_all_answered(), 30)
        assert any(isinstance(each, LoadReport) for each in hub.heard)

    asyncio.run(run())


def test_a_hub_that_asks_for_no_report_gets_none():
    async def run():
        hub = Hub(lambda *_: [1, 1])
        hub.ask(report=False)
        await hub.until_all_answered()
        assert [type(each) for each in hub.heard] == [Reply]
        assert hub.ask(epoch=EPOCH + 1) == Decline(2, "other_epoch")
        assert hub.heard[-2] == LoadReport(2, "declined")

    asyncio.run(run())


def test_p6_a_node_whose_service_is_down_takes_each_question_and_scores_the_first_after():
    async def run():
        service = {"up": [1, 1]}
        hub = Hub(lambda *_: service["up"])
        for is_up in [True, *[False] * 20, True]:
            service = {"up": [1, 1]} if is_up else {}
            assert hub.ask().intake == "taken"
            await hub.until_all_answered()
            assert type(hub.responses()[-1]) is (Reply if is_up else Decline)

    asyncio.run(run())


def test_a_node_that_is_leaving_says_so_before_it_declines():
    async def run():
        hub = Hub(lambda *_: [1, 1])
        assert hub.node.standing().fingerprints
        hub.node.leave()
        hub.ask()
        standing, *rest = hub.heard
        assert (standing.fingerprints, standing.runs_plugin) == ((), True)
        assert rest == [LoadReport(1, "declined"), Decline(1, "changed")]

    asyncio.run(run())


def test_a_slow_scorer_reports_its_room_and_fails_at_once_what_it_could_not_finish():
    async def run():
        release = threading.Event()
        hub = Hub(
            lambda text, _: (release.wait() if text == "held" else time.sleep(0.05), [1, 1])[1]
        )
        hub.ask()
        await hub.until_all_answered()
        for _ in range(60):
            hub.ask("held", deadline_ms=2_000)
        release.set()
        reports = [each for each in hub.heard if type(each) is LoadReport][1:]
        taken = [each.is_busy for each in reports].count(False)
        assert 1 <= taken <= 40
        assert [each.capacity.held for each in reports[:taken]] == list(range(taken))
        assert reports[0].capacity.rate_per_s <= 20
        assert {(each.intake, each.is_busy) for each in reports[taken:]} == {("taken", True)}
        assert hub.responses()[1:] == [Decline(each.number, "failed") for each in reports[taken:]]

    asyncio.run(run())


def test_p6_a_hung_scorer_takes_a_reworded_question_and_fails_it_at_once():
    async def run():
        release = threading.Event()
        hub = Hub(lambda *_: [release.wait()] * 2)
        hub.ask("hard", deadline_ms=20)
        await asyncio.sleep(0)
        await asyncio.sleep(0.05)
        hub.ask("hard.", deadline_ms=20)
        release.set()
        assert hub.heard == [LoadReport(1), LoadReport(2), Decline(2, "failed")]

    asyncio.run(run())


def test_a_scorer_that_one_caller_has_filled_takes_anothers_question_and_scores_it_next():
    async def run():
        scored = []
        hub = Hub(lambda text, _: scored.append(text) or time.sleep(0.05) or [1, 1])
        hub.ask("flood", share=1)
        await hub.until_all_answered()
        for _ in range(100):
            hub.ask("flood", deadline_ms=5_000, share=1)
        assert hub.heard[-2].is_busy
        mixed = [Question(200, "flood", ["a", "b"], 1), Question(201, "light", ["a", "b"], 2)]
        terms = int(time.monotonic() * 1000), 4_000, msgspec.Raw(msgspec.msgpack.encode(mixed))
        hub.node.received(hub, [Questions(EPOCH, "", *terms, report=200)])
        assert not hub.heard[-2].is_busy
        assert hub.heard[-1] == Decline(200, "busy")
        await until(lambda: len(scored) > 1)
        assert scored[:2] == ["flood", "light"]

    asyncio.run(run())


def test_p5_a_pin_that_another_hub_has_moved_fences_the_very_next_batch(monkeypatch):
    monkeypatch.setattr("concordance.node.links.verify", lambda *_: True)

    async def run():
        hub = Hub(lambda *_: [1, 1], inline=True)
        hub.node.intake.at_once_for = lambda *_: lambda texts, *_: [b""] * len(texts)
        hub.ask(report=False)
        other = Hub(None)
        hub.node.opened(other)
        newer = SimpleNamespace(number=EPOCH + 1, digest=b"")
        hub.node.received(other, [Announcement(newer, False, "")])
        hub.ask(report=False)
        assert hub.responses() == [Reply(1, True, b""), Decline(2, "other_epoch")]

    asyncio.run(run())
