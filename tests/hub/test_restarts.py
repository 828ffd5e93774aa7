"""A restarted plug-in may count in an epoch with a reserve, once it has repeated the sample."""

import asyncio
import random
from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.epoch.reserve import SCREEN, reserve_for, sample_size, with_reserve
from concordance.epoch.rule import rank_in, terms_of_cohort
from concordance.hub.nodes import drift
from concordance.hub.nodes.drift import DRIFTED, DriftCheck, replay_key
from concordance.hub.nodes.links import PROVING, UNCHECKED
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.replays import Replayed
from concordance.merge.rank import rank
from concordance.wire.cohorts import Cohort
from concordance.wire.messages import Catch
from tests.epoch.builders import make_draft
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import CANDIDATES
from tests.replies import pack

QUESTION_S = 0.04
SOUND, LOST = pack([9, 1] + [0] * (len(CANDIDATES) - 2)), pack([0, 9] + [0] * (len(CANDIDATES) - 2))
ASKED = [CalibrationQuestion(f"case {at}", CANDIDATES, 0) for at in range(1_000)]
CALIBRATION = Calibration(tuple(ScoredQuestion(each, (SOUND,) * 4) for each in ASKED))
COHORT = Cohort("text", 1, None, len(CANDIDATES), 1_000, 1)
RECORD = replace(make_draft(CALIBRATION, NAMES, 1), number=1, alpha=0.05, cohorts=(COHORT,))


class Night:
    """Each verdict that a node gets is noted, with how many cases it had then been asked."""

    def __init__(self, folder):
        self.bench, self.nodes, self.verdicts = make_bench(folder), {}, {}
        self.check = DriftCheck(self.bench.links, self.bench.fanout)
        self.check._random.seed(0)
        self.running = asyncio.create_task(self.check.run())
        record = self.bench.links.record_verdict

        def noting(link, key, verdict):
            name = link.channel.peer.name
            self.verdicts[name].setdefault(verdict, len(self.nodes[name].asked))
            record(link, key, verdict)

        self.bench.links.record_verdict = noting

    async def begin(self):
        await self.check.include(RECORD, CALIBRATION)
        (subject,) = self.check._subjects.values()
        self.screen, self.sample = ([e.asked.question for e in part] for part in subject._first)
        self.rest = sorted({e.question for e in ASKED} - {*self.screen, *self.sample})
        return self

    def restart(self, name, losing=(), stalls_after=1e9):
        def support(question):
            if len(self.nodes[name].asked) > stalls_after:
                return "failed"
            return LOST if question.text in losing else SOUND

        self.verdicts[name] = {}
        self.nodes[name] = self.bench.connect(name, support)

    def absence(self, name):
        return self.bench.links.absence(name, "fingerprint", replay_key(RECORD))


@pytest.fixture(autouse=True)
def _brisk(monkeypatch):
    monkeypatch.setattr(drift, "_TICK_S", 0.005)


def in_a_night(test):
    async def main(folder):
        await test(await Night(folder).begin())

    def run(tmp_path):
        asyncio.run(main(tmp_path))

    return run


@in_a_night
async def test_an_unchanged_plug_in_owes_under_15_s_of_replays_before_it_may_count(night):
    night.restart("a")
    await until(lambda: night.absence("a") is None)
    assert SCREEN + 273 <= night.verdicts["a"][PROVING] < 15 / QUESTION_S
    assert night.verdicts["a"][None] >= 1_000


@in_a_night
async def test_p1_it_counts_early_only_in_an_epoch_with_a_reserve(night):
    night.restart("a", stalls_after=400)
    await until(lambda: night.absence("a") == PROVING)
    panel = Panel(1, NAMES, ["fingerprint"] * 4, 1, 400, replay_key=replay_key(RECORD))
    assert not night.bench.links.present(panel)
    assert "a" in night.bench.links.present(changed(panel, has_reserve=True))


@in_a_night
async def test_p1_one_that_fails_the_sample_never_counts_and_spoils_it_for_the_others(night):
    night.restart("a", stalls_after=400)
    await until(lambda: night.absence("a") == PROVING)
    night.restart("b", losing=night.sample[-1:])
    await until(lambda: night.absence("b") == DRIFTED)
    assert PROVING not in night.verdicts["b"]
    assert night.absence("a") == UNCHECKED
    assert not night.check.sampling(RECORD)
    night.restart("c")
    await until(lambda: night.absence("c") is None)
    assert PROVING not in night.verdicts["c"]


@pytest.mark.parametrize("is_mended", [False, True], ids=["caught", "mended since"])
@pytest.mark.parametrize("hears", ["from its disk", "before the link", "after the sample"])
def test_p1_a_failed_sample_is_spoilt_at_a_hub_that_starts_later(tmp_path, hears, is_mended):
    async def main():
        for each in (folders := [tmp_path / "first", tmp_path / "later"]):
            each.mkdir()
        first, later = await Night(folders[0]).begin(), Night(folders[1])
        first.restart("b", losing=first.sample[:1])
        await until(lambda: first.absence("b") == DRIFTED)
        if is_mended:
            first.restart("b")
            await until(lambda: first.absence("b") is None)
        if hears == "from its disk":
            later.check.caught = dict(first.check.caught)
        await later.begin()
        if hears == "after the sample":
            later.restart("a", stalls_after=400)
            await until(lambda: later.absence("a") == PROVING)
            later.check.learn(first.check.caught)
            assert later.absence("a") == UNCHECKED
            assert not later.check.sampling(RECORD)
        else:
            later.check.learn(first.check.caught)
            later.restart("a")
            await until(lambda: later.absence("a") is None)
            assert PROVING not in later.verdicts["a"]

    asyncio.run(main())


@pytest.mark.parametrize(
    ("named", "has_own_row", "is_spoilt"),
    [(0, True, True), (1, True, False), (64, True, True), (0, False, False)],
    ids=["no case", "another case", "too many to name", "scored again since"],
)
def test_p1_a_catch_spoils_the_sample_if_it_may_have_been_there(named, has_own_row, is_spoilt):
    replayed, cases = Replayed(RECORD, CALIBRATION), tuple(bytes([at]) for at in range(named))
    row = replayed.row(1) if has_own_row else bytes(16)
    replayed.spoil_sample_if_failed(1, [Catch(16, row, 1, cases, {replayed.row(1): 2})])
    replayed.begin_sweep(0, b"process", random.Random(0), slice(0))
    assert (replayed.standings[0].sweep.unshown is None) == is_spoilt


@in_a_night
async def test_one_that_fails_the_screen_or_a_later_case_costs_the_others_nothing(night):
    night.restart("a", stalls_after=400)
    await until(lambda: night.absence("a") == PROVING)
    night.restart("b", losing={each.question for each in ASKED})
    night.restart("c", losing=night.rest[:1])
    await until(lambda: night.absence("b") == night.absence("c") == DRIFTED)
    assert PROVING not in night.verdicts["b"]
    assert night.absence("a") == PROVING


@pytest.mark.parametrize("alpha", [0.01, 0.05, 0.2])
def test_p1_the_sample_misses_a_change_past_the_reserve_once_in_1000(alpha):
    missed = (1 - reserve_for(alpha)) ** sample_size(alpha)
    assert 0.0008 < missed <= 0.001


def test_p1_the_rank_is_for_the_rest_of_the_miss_rate_and_no_other_cohort_is_proven():
    record = replace(RECORD, cohorts=(COHORT, replace(COHORT, form="findings")))
    draft = with_reserve(record, reserve_for(0.05), 1_000)
    assert 0 < draft.rank <= rank(1_000, 0.025)
    assert terms_of_cohort(record, 1).record.rank == rank_in(record, 1_000)
    assert terms_of_cohort(draft, 1).record.rank == 0
    assert with_reserve(draft, 0, 1_000).rank == rank_in(record, 1_000)
    assert with_reserve(record, reserve_for(0.05), 250).rank == 0
