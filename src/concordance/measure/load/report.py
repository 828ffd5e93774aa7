"""Sums a run's outcomes up. A question with no answer has an infinite wait, null in JSON."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import TypeVar

from msgspec import Struct

from concordance.measure.figures import mean, percentile
from concordance.measure.load.sender import ANSWERED, Outcome

Key = TypeVar("Key", int, str)

_LAG_LIMIT_MS = 5.0


class Refusals(Struct):
    """How many questions were refused with one code, and how soon."""

    count: int
    p50_ms: float  # until the refusal came
    p99_ms: float


class Second(Struct):
    """The questions that were due in one second of the run."""

    second: int
    questions: int
    answered: int
    p99_ms: float
    mean_set_size: float
    epoch: int  # the highest


class LoadReport(Struct, kw_only=True):
    """A run's rates, waits, refusals and coverage, as `bench --json` prints them."""

    questions: int
    answered: int
    duration_s: float
    offered_per_s: float
    answered_per_s: float
    p50_ms: float
    p99_ms: float
    p999_ms: float
    max_ms: float
    answered_p99_ms: float  # of the answered questions alone
    refusals: dict[str, Refusals]
    distinct_questions: int  # that were answered
    coverage: float  # each distinct question counts once, however often it was asked
    mean_set_size: float  # likewise
    mean_missing: float
    epochs: list[int]
    sets_checked: int
    wrong_sets: list[str]
    processes: int
    lag_p99_ms: float  # how late the generator itself sent
    generator_lagged: bool
    timeline: list[Second]


def summarise(
    outcomes: Sequence[Outcome],
    processes: int,
    sets_checked: int = 0,
    wrong_sets: Sequence[str] = (),
) -> LoadReport:
    """The report on a run of at least one question."""
    answered = [outcome for outcome in outcomes if outcome.code == ANSWERED]
    by_question = _grouped(answered, lambda outcome: outcome.question_index).values()
    by_code = _grouped(outcomes, lambda outcome: outcome.code)
    by_second = _grouped(outcomes, lambda outcome: int(outcome.at_s))
    waits_ms = _waits_ms(outcomes)
    duration_s = max(outcome.at_s for outcome in outcomes) or 1.0
    answering_s = max([duration_s, *(each.at_s + each.wait_ms / 1000 for each in answered)])
    lag_p99_ms = percentile(sorted(outcome.lag_ms for outcome in outcomes), 0.99)
    return LoadReport(
        questions=len(outcomes),
        answered=len(answered),
        duration_s=duration_s,
        offered_per_s=len(outcomes) / duration_s,
        answered_per_s=len(answered) / answering_s,
        p50_ms=percentile(waits_ms, 0.5),
        p99_ms=percentile(waits_ms, 0.99),
        p999_ms=percentile(waits_ms, 0.999),
        max_ms=waits_ms[-1],
        answered_p99_ms=percentile(waits_ms[: len(answered)], 0.99),
        refusals={code: _refusals(each) for code, each in by_code.items() if code != ANSWERED},
        distinct_questions=len(by_question),
        coverage=mean([mean([each.covered for each in same]) for same in by_question]),
        mean_set_size=mean([mean([each.set_size for each in same]) for same in by_question]),
        mean_missing=mean([outcome.missing for outcome in answered]),
        epochs=sorted({outcome.epoch for outcome in answered}),
        sets_checked=sets_checked,
        wrong_sets=list(wrong_sets),
        processes=processes,
        lag_p99_ms=lag_p99_ms,
        generator_lagged=lag_p99_ms > _LAG_LIMIT_MS or "not_sent" in by_code,
        timeline=[_second(second, each) for second, each in by_second.items()],
    )


def _grouped(
    outcomes: Iterable[Outcome], key: Callable[[Outcome], Key]
) -> dict[Key, list[Outcome]]:
    groups = defaultdict(list)
    for outcome in outcomes:
        groups[key(outcome)].append(outcome)
    return dict(sorted(groups.items()))


def _waits_ms(outcomes: Iterable[Outcome]) -> list[float]:
    return sorted(each.wait_ms if each.code == ANSWERED else math.inf for each in outcomes)


def _refusals(outcomes: Sequence[Outcome]) -> Refusals:
    waits_ms = sorted(outcome.wait_ms for outcome in outcomes)
    return Refusals(len(outcomes), percentile(waits_ms, 0.5), percentile(waits_ms, 0.99))


def _second(second: int, outcomes: Sequence[Outcome]) -> Second:
    sizes = [outcome.set_size for outcome in outcomes if outcome.code == ANSWERED]
    p99_ms = percentile(_waits_ms(outcomes), 0.99)
    epoch = max(outcome.epoch for outcome in outcomes)
    return Second(second, len(outcomes), len(sizes), p99_ms, mean(sizes), epoch)
