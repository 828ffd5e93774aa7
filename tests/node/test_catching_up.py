"""A node that has fallen behind must spend no more on a question than one that keeps up."""

import itertools
import time
from types import SimpleNamespace

from concordance.node.config import ScorerConfig
from concordance.node.job import Job
from concordance.node.process import Node
from concordance.node.workers import Workers
from concordance.wire.messages import Replies
from tests.hub.benches import until
from tests.node.test_habits import SIGNS, run, scorer  # noqa: F401


def test_late_batches_go_after_fresh_ones_but_whole_and_on_record(run):  # noqa: F811
    async def test(hospital):
        hub = await hospital.link()
        first = await hub.ask(hub.batch(*SIGNS[:20]))
        hub.heard.clear()
        late = [hub.batch(*SIGNS[:20], late_ms=10_000) for _ in range(3)]
        [channel] = hospital.links._links
        hospital.links._links[channel].clock = Late()
        hospital.links._forget_terms()
        hospital.links.received(channel, [*late, hub.batch(*SIGNS[:20])])
        await until(lambda: len(hub.heard) >= 4)
        assert hub.heard == [Replies(id, True, first.supports) for id in (81, 21, 41, 61)]
        assert [each.sent for each in hospital.recorded()] == [first.supports] * 5

    run(test)


def test_a_pause_or_a_stop_waits_for_late_batches(run):  # noqa: F811
    async def test(hospital):
        hub = await hospital.link()
        await hub.ask(hub.batch(*SIGNS[:20]))
        late = [hub.batch(*SIGNS[:20], late_ms=10_000) for _ in range(3)]
        [channel] = hospital.links._links
        hospital.links._links[channel].clock = Late()
        hospital.links._forget_terms()
        hospital.links.received(channel, late)
        assert hospital.links.intake.taken == 20
        await Node._drain(SimpleNamespace(_workers={}), hospital.links)
        assert hospital.links.intake.taken == 80

    run(test)


class Late:
    """A hub's clock that is the node's."""

    def queued_ms(self, sent_ms, now_ms):
        return now_ms - sent_ms


def test_waiting_for_a_core_turns_no_question_into_a_job(scorer, monkeypatch):  # noqa: F811
    monkeypatch.setattr(time, "monotonic", itertools.count().__next__)
    monkeypatch.setattr(time, "thread_time", lambda: 0)
    assert len(Workers(ScorerConfig()).score_at_once(scorer, SIGNS, [[]] * 100)) == 100


def test_one_job_does_not_make_jobs_of_the_built_in_rankers_next_batches(run, scorer):  # noqa: F811
    async def test(hospital):
        await hospital.link()
        workers, [channel] = Workers(ScorerConfig()), hospital.links._links
        workers.submit(Job(channel, 1, 1, True, scorer, "signak", [], expires_s=0))
        assert len(workers.score_at_once(scorer, SIGNS[:1], [[]])) == 1

    run(test)
