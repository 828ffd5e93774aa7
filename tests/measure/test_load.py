"""The load generator: its schedules, its arithmetic, its open loop and its check of sets."""

import asyncio
import math
import time
from collections import Counter

import pytest
from msgspec.structs import replace

from concordance import Client, ConcordanceError
from concordance.measure.load import sender
from concordance.measure.load.recheck import recheck
from concordance.measure.load.report import summarise
from concordance.measure.load.schedule import Arrival, Traffic, read_traffic, schedule
from concordance.measure.load.sender import ANSWERED, Outcome
from concordance.wire.api import CalibrationRequest, KeptCandidate, LabelledQuestion
from tests.client.scripted_hub import answer
from tests.clusters import labelled


def test_hot_questions_take_their_share_and_the_rest_never_repeat():
    arrivals = schedule(Traffic(100, 60, hot_share=0.3, no_repeats=True), 5000)
    counts = [count for _, count in Counter(a.question_index for a in arrivals).most_common()]
    assert sum(counts[:20]) / len(arrivals) == pytest.approx(0.3, abs=0.02)
    assert set(counts[20:]) == {1}
    assert len(arrivals) == pytest.approx(6000, rel=0.05)


def test_a_burst_fills_one_second_in_ten():
    arrivals = schedule(Traffic(100, 20, poisson=False, burst_factor=3), 10)
    per_second = Counter(int(arrival.at_s) for arrival in arrivals)
    assert [per_second[second] for second in range(20)] == ([100] * 9 + [300]) * 2


@pytest.mark.parametrize(
    ("traffic", "cause"),
    [
        (Traffic(no_repeats=True), "distinct questions"),
        (Traffic(rate_per_s=0), "positive"),
        (Traffic(rate_per_s=math.inf), "at most"),
    ],
)
def test_an_impossible_schedule_is_refused(traffic, cause):
    with pytest.raises(ConcordanceError, match=cause):
        schedule(traffic, 100)


def test_recorded_traffic_names_rows_of_the_file(tmp_path):
    path = tmp_path / "traffic.jsonl"
    path.write_text('{"at_s": 2, "question_index": 2}\n\n{"at_s": 0.5, "question_index": 1}\n')
    assert read_traffic(path, [0, 0, 1]) == [Arrival(0.5, 0), Arrival(2, 1)]
    with pytest.raises(ConcordanceError, match="line 1"):
        read_traffic(path, [0, 1])


def test_a_refusal_is_an_infinite_wait_and_a_hot_question_counts_once():
    hot = [Outcome(0, 0, 0, ANSWERED, 5.0, covered=True, set_size=1)] * 97
    cold = Outcome(0, 1, 0, ANSWERED, 7.0, covered=False, set_size=3)
    report = summarise([*hot, cold, Outcome(0, 2, 0, "overloaded", 1.0), Outcome(0, 3, 0)], 1)
    assert (report.p50_ms, report.p99_ms, report.answered_p99_ms) == (5, math.inf, 7)
    assert (report.coverage, report.mean_set_size) == (0.5, 2)
    waits = {code: each.p99_ms for code, each in report.refusals.items()}
    assert waits == {"overloaded": 1, "lost": math.inf}


def test_rates_are_over_the_time_that_sending_and_answering_took():
    slow = [Outcome(n / 300, n, 0, ANSWERED, 1000 * ((n + 1) / 50 - n / 300)) for n in range(600)]
    short = [Outcome(n / 100, n, 0, ANSWERED, 1) for n in range(120)]
    assert summarise(slow, 1).answered_per_s == pytest.approx(50)
    assert summarise(short, 1).offered_per_s == pytest.approx(100, rel=0.01)


def test_sending_waits_for_no_answer_and_a_late_start_counts_in_the_wait():
    async def run():
        everyone = asyncio.Barrier(50)

        async def ask(question, trace):
            await everyone.wait()
            return answer()

        arrivals = [Arrival(index / 1000, 0) for index in range(50)]
        assignment = sender.Assignment(None, None, {0: LabelledQuestion("q", "a")}, arrivals, set())
        return await sender._send_all(assignment, ask, time.monotonic() - 1)

    report = summarise(asyncio.run(run()), 1)
    assert (report.answered, report.coverage) == (50, 1)
    assert report.p50_ms >= 950 and report.generator_lagged


def test_the_check_of_sets_knows_the_cohort_of_long_lists(make_cluster):
    def shortened(case):
        others = [each for each in case.candidates if each != case.answer]
        return replace(case, candidates=[case.answer, *others[:19]])

    cluster = make_cluster(hubs=1)
    cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest([*cases[:300], *map(shortened, cases[300:800])]))
        asked = [*cases[800:850], *map(shortened, cases[850:900])]
        served = [client.ask(each.question, each.candidates, trace=True) for each in asked]
        assert recheck(served, client.epoch) == (100, [])
        assert recheck(served, lambda number: replace(client.epoch(number), others=[]))[1]


@pytest.mark.parametrize("doctored", ["nothing", "dropped", "added", "missing", "silent"])
def test_the_check_of_sets_catches_a_doctored_answer(shared_cluster, doctored):
    case = next(each for each in labelled(shared_cluster) if each.group == "common")
    with Client.from_profile(shared_cluster.profile) as client:
        served = client.ask(case.question, case.candidates, trace=True)
        if doctored == "dropped":
            served.answers.pop()
        elif doctored == "added":
            left_out = set(case.candidates) - {kept.text for kept in served.answers}
            served.answers.append(KeptCandidate(min(left_out), 0))
        elif doctored == "missing":
            served.missing.append("hospital-00")
        elif doctored == "silent":
            served.missing = [served.trace.support.popitem()[0] for _ in range(3)]
        checked, faults = recheck([served], client.epoch)
    assert (checked, len(faults)) == (1, doctored != "nothing")
