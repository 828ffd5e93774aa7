"""The checker's two tests of coverage: one on the answers, and one on each traced set.

Each judges P1 or, `past_budget`, P6: a budget of liars, and any other nodes missing.
"""

from collections import defaultdict
from collections.abc import Iterator, Set

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import WHOLE_VOTES
from concordance.lab.chaos.history import WITHHOLDING, Call, History
from concordance.lab.chaos.silence import Silences
from concordance.merge.binomial import binomial_at_most
from concordance.merge.scaling import UNIT
from concordance.merge.votes import votes
from concordance.wire.api import Answer, EpochDetail, EpochSummary, Trace

PROMISED = 0.95
_FALSE_ALARM_RISK = 0.001  # for a whole run whose true coverage is exactly what was promised


def judged(
    history: History, past_budget: bool = False, stratum: Set[str] | None = None
) -> dict[int, dict[int, bool]]:
    """By epoch and then question: whether its first answer within the budget held the right one.

    A repeat is right or wrong every time, so it would only fake a larger sample. Given the
    texts of a `stratum`, it judges only questions with such an answer, and counts `not_excluded`.
    P6 speaks of the questions asked, so one that liars may have got refused counts as no miss.
    """
    silences, covered = Silences(history), defaultdict[int, dict[int, bool]](dict)
    number = 0  # a refusal goes under the epoch of the answer before it
    for call in history.calls:
        if answer := call.answer:
            number = answer.epoch
        elif not (past_budget and _was_withheld(history, call)):
            continue
        epoch = history.epochs.get(number)
        right = history.questions[call.question].answer
        is_wanted = stratum is None or right in stratum
        if epoch is None or call.question in covered[number] or not is_wanted:
            continue
        if _is_judged(epoch.summary, history.lies.keys(), silences.possible(call), past_budget):
            also = {each.text for each in answer.not_excluded} if answer and stratum else ()
            covered[number][call.question] = not answer or answer.holds(right) or right in also
    return {number: by_question for number, by_question in covered.items() if by_question}


def _was_withheld(history: History, call: Call) -> bool:
    played = history.trick_during(call) if call.code in ("too_many_missing", "overloaded") else None
    return played is not None and played.trick in WITHHOLDING


def _is_judged(epoch: EpochSummary, liars: Set[str], missing: Set[str], past_budget: bool) -> bool:
    if len(liars | missing) <= epoch.budget:
        return not past_budget
    return past_budget and len(liars) <= epoch.budget and epoch.rule == WHOLE_VOTES


def pooled(by_epoch: dict[int, dict[int, bool]]) -> dict[int, bool]:
    """Each question once, in the first epoch that judged it."""
    return {q: hit for _, hits in sorted(by_epoch.items(), reverse=True) for q, hit in hits.items()}


def too_low(history: History, past_budget: bool = False) -> Iterator[str]:
    """Describes each epoch, stratum or whole run whose coverage is low beyond chance."""
    by_epoch = judged(history, past_budget)
    samples = {f"epoch {number}": hits for number, hits in by_epoch.items()}
    samples["the run"] = pooled(by_epoch)
    for stratum in sorted({each.stratum for each in history.catalogue if each.stratum}):
        texts = {each.text for each in history.catalogue if each.stratum == stratum}
        samples[f"the stratum {stratum}"] = pooled(judged(history, past_budget, texts))
    for name, hits in samples.items():
        count, total = sum(hits.values()), len(hits)
        if binomial_at_most(count, total, PROMISED) < _FALSE_ALARM_RISK / len(samples):
            yield f"{name} covered {count} of {total} distinct questions within the promise"


def honest_sets_dropped(history: History, past_budget: bool = False) -> Iterator[str]:
    """The proof's own step: a set contains the honest nodes' set, whatever the missing would say.

    This needs no statistics, and shares no search code with the hub.
    """
    cutoffs: dict[tuple[int, int, tuple[int, ...]], int] = {}
    for _, answer in history.answers():
        if answer.trace is None or (epoch := history.epochs.get(answer.epoch)) is None:
            continue
        summary = (epoch := epoch.of(answer.trace)).summary
        unmuted = set(summary.members) - {*summary.muted, *summary.discounted, *summary.suspended}
        liars, missing = unmuted & history.lies.keys(), unmuted - answer.trace.support.keys()
        if summary.rule != WHOLE_VOTES or not _is_judged(summary, liars, missing, past_budget):
            continue
        honest, unknown = sorted(unmuted - liars - missing), missing - liars
        seats = tuple(sorted(map(summary.members.index, [*honest, *unknown])))
        if (key := (answer.epoch, answer.trace.cohort, seats)) not in cutoffs:
            totals = _votes(dict(zip(summary.members, epoch.levels, strict=True)), summary)
            totals = totals[list(seats)].sum(axis=0)
            cutoffs[key] = int(np.sort(totals)[summary.rank - 1]) if summary.rank else 0
        needed = cutoffs[key] - UNIT * len(unknown)
        if needed <= 0 and len(answer.answers) < summary.conditions:
            yield f"{answer.answer_id} lacks conditions, and the honest nodes would keep them all"
        elif answer.trace.candidates and (
            dropped := _dropped(answer, answer.trace, epoch, honest, needed)
        ):
            yield f"{answer.answer_id} lacks {dropped[0]!r}, which the honest nodes would keep"


def _votes(levels: dict[str, list[int]], epoch: EpochSummary) -> NDArray[np.int64]:
    steps = tuple(epoch.steps[epoch.members.index(name)] for name in levels if epoch.steps)
    return votes(np.array([*levels.values()], np.uint8), epoch.ramp, steps).astype(np.int64)


def _dropped(
    answer: Answer, trace: Trace, epoch: EpochDetail, honest: list[str], cutoff: int
) -> list[str]:
    totals = _votes({name: trace.levels[name] for name in honest}, epoch.summary).sum(axis=0)
    served = {kept.text for kept in answer.answers}
    pairs = zip(trace.candidates, totals.tolist(), strict=True)
    return [text for text, total in pairs if total >= cutoff and text not in served]
