"""The sample, the interval and the alarms, whichever answers people choose to confirm."""

import random
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from concordance.epoch.record import Calibration, History
from concordance.hub.answering.live_watch import (
    NEWEST_SAMPLED,
    LiveWatch,
    UnusualShare,
    coverage_of,
    misses_too_often,
)
from concordance.hub.answering.question import Question
from concordance.hub.epochs.watch_names import watch_name, watched_as
from concordance.hub.ledger import confirmations
from concordance.hub.ledger.confirmations import Confirmation, Sample, Sampled
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.wire.api import LAST_MS, AskRequest, Candidate
from concordance.wire.messages import Order
from tests.hub.test_editions import with_confirmed
from tests.hub.test_stored_cases import OLD, after, labelled

DAY_MS = 86_400_000
START_MS = 20_000 * DAY_MS


def confirmed(covered, is_repeat=False, question="a swollen toe"):
    return Confirmation("ward", Candidate("gout"), covered, question, is_repeat)


def outcomes(dice, count, coverage, of_hits, of_misses):
    hits = (dice.random() < coverage for _ in range(count))
    return [confirmed(h) if dice.random() < (of_hits if h else of_misses) else None for h in hits]


@pytest.mark.parametrize(("a_day", "fewest", "most"), [(50, 1, 28), (100_000, 280, 520)])
def test_a_day_gives_a_workable_number_to_confirm(tmp_path, a_day, fewest, most):
    sample = Sample(StandingOrders(tmp_path))
    times_ms = range(START_MS, START_MS + 4 * DAY_MS, DAY_MS // a_day)
    drawn = [at_ms for at_ms in times_ms if sample.draw(f"hub-{at_ms:x}-0", "", at_ms)]
    assert fewest <= sum(at_ms >= START_MS + 2 * DAY_MS for at_ms in drawn) / 2 <= most
    assert [each.time_ms for each in sample.answers()] == drawn


def test_a_quiet_hub_draws_with_the_chance_of_a_busy_one(tmp_path):
    maps = StandingOrders(tmp_path), StandingOrders(tmp_path)
    busy, quiet = map(Sample, maps)
    for at_ms in range(START_MS, START_MS + 20_000):
        busy.draw(f"hub-{at_ms:x}-0", "", at_ms)
    maps[1].merge(maps[0].entries)
    assert quiet.chance(at_ms) == pytest.approx(busy.chance(at_ms))
    assert quiet.chance(at_ms) == pytest.approx(400 / 20_000, rel=0.3)


def test_a_busy_days_first_hour_has_little_more_than_its_share_of_a_calibration(tmp_path):
    sample, hour_ms = Sample(StandingOrders(tmp_path)), 3_600_000
    for at_ms in range(START_MS, START_MS + 96 * hour_ms, 1_000):
        sample.draw(f"hub-{at_ms:x}-0", "", at_ms)
    day = sample.between(START_MS, START_MS + 24 * hour_ms)
    assert len(day) > 400
    assert sum(each.time_ms < START_MS + hour_ms for each in day) < 0.1 * len(day)
    assert day == sample.between(START_MS, START_MS + 24 * hour_ms)
    steady = [each for each in sample.answers() if each.time_ms >= START_MS + 48 * hour_ms]
    assert len(sample.between(START_MS + 48 * hour_ms, START_MS + 96 * hour_ms)) == len(steady)


@pytest.mark.parametrize("chances", [(1, 1), (0.1, 1), (1, 0), (0.3, 0.3)])
def test_no_way_of_confirming_misleads_the_interval_or_raises_a_false_alarm(chances):
    dice = random.Random(0)
    runs = [outcomes(dice, 500, 0.95, *chances) for _ in range(100)]
    assert sum(live.low <= 0.95 <= live.high for live in map(coverage_of, runs)) >= 90
    assert not any(misses_too_often(run[:end], 0.05) for run in runs for end in (20, 100, 500))


def test_the_alarm_outlasts_unconfirmed_answers_and_ends_with_confirmed_hits():
    fallen = outcomes(random.Random(0), 200, 0.5, 0.5, 0.5)
    assert misses_too_often(fallen + [None] * 1_000, 0.05)
    assert not misses_too_often(fallen + [confirmed(True)] * 140, 0.05)


@pytest.mark.parametrize("covered", [True, False])
def test_repeats_are_counted_and_move_neither_the_alarm_nor_the_truth_out_of_the_interval(covered):
    sampled = [confirmed(at % 25 > 0) for at in range(200)] + [confirmed(covered, True)] * 1_000
    live = coverage_of(sampled)
    assert live.repeats == 1_000
    assert live.low <= min(0.96, live.share) and max(0.96, live.share) <= live.high
    assert not misses_too_often(sampled, 0.05)


def test_patients_who_read_alike_raise_the_alarm_and_a_case_that_is_asked_again_does_not():
    detailed = [confirmed(True, False, f"man {n} has had a cough since Monday") for n in range(200)]
    fevers = [Confirmation("ward", Candidate(f"flu {n}"), False, "fever", n > 0) for n in range(40)]
    assert misses_too_often(detailed + fevers, 0.05)
    again = [
        confirmed(False, n > 0, f"girl {at} has had a rash since Friday")
        for at in range(5)
        for n in range(8)
    ]
    assert not misses_too_often(detailed + again, 0.05)


def test_unusual_questions_raise_their_alarm_but_one_that_is_asked_again_does_not():
    watch = UnusualShare()
    for number in range(20_000):
        watch.observe(f"question {number}", number % 100 == 0)
        watch.observe("a recipe for bread", True)
        assert not watch.alarm.rejected
    for number in range(15):
        watch.observe(f"recipe {number}", True)
    assert watch.alarm.rejected


def test_confirmations_of_format_1_open(tmp_path):
    shutil.copy(Path(__file__).parents[1] / "samples/confirmations-1/orders.sqlite", tmp_path)
    sample = Sample(StandingOrders(tmp_path))
    stored = [sample.confirmation(each.answer_id) for each in sample.answers()]
    assert stored == [confirmed(True), None, None]


def epoch_named(watch, number=1):
    return SimpleNamespace(watch=watch, record=SimpleNamespace(number=number, alpha=0.05))


def taken_by(epoch, lack_of_proof=None):
    taken = {"epoch": epoch, "lack_of_proof": lack_of_proof, "answer_id": "hub-0-1-0"}
    return Question(AskRequest("fever"), "ward", **taken)


@pytest.mark.parametrize("lack_of_proof", [None, "it is too short"])
def test_a_miss_counts_only_against_the_epoch_that_claimed_coverage_for_it(lack_of_proof):
    drawn, old, new = [], epoch_named("old cases", 1), epoch_named("new cases", 2)
    sample = SimpleNamespace(
        revision=0,
        draw=lambda id, cases, time_ms, *_: drawn.append(Sampled(time_ms, id, cases)),
        answers=lambda _: drawn,
        confirmation=lambda id: confirmed(False),
    )
    (watch := LiveWatch(sample)).coverage(new)
    watch.observe(taken_by(old, lack_of_proof))  # it was still out when the epoch changed
    assert len(drawn) == 1 and watch.coverage(new) == (None, False)
    assert bool(LiveWatch(sample).coverage(old)[0]) == (lack_of_proof is None)


@pytest.mark.parametrize(("saw_leads", "charge"), [(False, 40), (True, 0)])
def test_p1_a_refusal_is_no_sign_that_diagnoses_arrive_regardless(
    tmp_path, monkeypatch, saw_leads, charge
):
    """People confirm only what a set held, and also six questions that had no proof."""
    monkeypatch.setattr(confirmations, "HIGHEST_CHANCE", 1)
    monkeypatch.setattr(confirmations, "SAMPLED_A_DAY", 10_000)
    watch = LiveWatch(sample := Sample(entries := StandingOrders(tmp_path)))
    for n in range(640):
        question = taken_by(epoch_named("cases", 1), "too short" if n < 6 else None)
        question.answer_id, question.request.accept_unproven = f"hub-{n + 1:x}-0", saw_leads
        assert watch.observe(question)
        if n < 600:
            held = msgspec.json.encode(confirmed(n >= 6, question=f"toe {n}")).decode()
            entries.merge({key_of("confirmed", question.answer_id): Order(1, held)})
    stored = after(None, questions=labelled("flu"), catalogue=OLD)
    _, period = with_confirmed(stored, sample.between(0, LAST_MS), regardless=True)
    assert (period.cases, period.unconfirmed) == (600, charge)


def test_draws_from_a_clock_that_ran_ahead_hide_no_miss():
    today = [Sampled(number, f"today-{number}", "") for number in range(100)]
    ahead = [Sampled(10 * START_MS + n, f"ahead-{n}", "") for n in range(NEWEST_SAMPLED)]
    sample = SimpleNamespace(
        revision=0,
        answers=lambda _: today + ahead,
        confirmation=lambda id: confirmed(False) if id.startswith("today") else None,
    )
    epoch = epoch_named("")
    coverage, is_low = LiveWatch(sample).coverage(epoch)
    assert (coverage.confirmed, is_low) == (100, True)


def test_an_edition_that_adds_conditions_starts_the_watch_afresh():
    def epoch(number, widened_ms):
        calibration = Calibration((), history=History(widened_ms=widened_ms))
        return epoch_named(watch_name(calibration), number)

    drawn = []
    sample = SimpleNamespace(
        revision=0,
        draw=lambda id, cases, time_ms, *_: drawn.append(Sampled(time_ms, id, cases)),
        answers=lambda _: drawn,
        confirmation=lambda id: confirmed(False),
    )
    watch = LiveWatch(sample)
    watch.observe(taken_by(epoch(1, 0)))
    assert watch.coverage(epoch(2, 0))[0].confirmed == 1
    assert watch.coverage(epoch(3, START_MS)) == (None, False)


def test_a_calibration_that_only_moves_the_cases_on_keeps_the_watch():
    def epoch(calibration):
        return epoch_named(watch_name(calibration))

    first = after(None, questions=labelled("flu", "gout"), catalogue=OLD)
    later = after(first, remove=[first.cutoff[0].asked.id])
    drawn = [Sampled(START_MS, "hub-0-1-0", watch_name(first))]
    watch = LiveWatch(
        SimpleNamespace(
            revision=0, answers=lambda _: drawn, confirmation=lambda _: confirmed(False)
        )
    )
    assert watch.coverage(epoch(watched_as(first, later)))[0].confirmed == 1
    assert watch.coverage(epoch(later)) == (None, False)


@pytest.mark.parametrize(
    ("coverage", "chance", "alerts"),
    [(0.95, 0.3, (False, False)), (0.8, 0.3, (False, True)), (0.8, 1, (True, False))],
)
def test_low_coverage_raises_an_alert_though_few_are_confirmed(coverage, chance, alerts):
    sampled = outcomes(random.Random(0), 2_000, coverage, chance, chance)
    drawn = [Sampled(at, at, "") for at in range(len(sampled))]
    sample = SimpleNamespace(revision=1, answers=lambda _: drawn, confirmation=sampled.__getitem__)
    watch, epoch = LiveWatch(sample), epoch_named("")
    assert (watch.coverage(epoch)[1], watch.is_in_doubt(epoch)) == alerts


@pytest.mark.parametrize(("coverage", "is_low"), [(0.95, False), (0.65, True)])
def test_diagnoses_that_take_a_month_still_reach_the_alert(coverage, is_low):
    sampled = [*outcomes(random.Random(0), 250, coverage, 1, 1), *[None] * 12_000, confirmed(True)]
    drawn = [Sampled(at, at, "") for at in range(len(sampled))]
    sample = SimpleNamespace(revision=1, answers=lambda _: drawn, confirmation=sampled.__getitem__)
    live, alert = LiveWatch(sample).coverage(epoch_named(""))
    assert (live.confirmed, alert) == (251, is_low)
