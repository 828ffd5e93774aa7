"""The checker's two tests of P1: one on the answers' coverage, and one on each traced set."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from concordance.lab.chaos.history import History
from concordance.lab.chaos.silence import Silences
from concordance.merge.binomial import binomial_at_most
from concordance.merge.sharpening import sharpen
from concordance.wire.api import Answer, EpochDetail, Trace

PROMISED = 0.95
_FALSE_ALARM_RISK = 0.001  # for a whole run whose true coverage is exactly what was promised


def judged(history: History) -> dict[int, dict[int, bool]]:
    """By epoch and then question: whether its first answer within the budget held the right one.

    A repeat is right or wrong every time, so it would only fake a larger sample.
    """
    silences, covered = Silences(history), defaultdict[int, dict[int, bool]](dict)
    for call, answer in history.answers():
        epoch = history.epochs.get(answer.epoch)
        if epoch is None or call.question in covered[answer.epoch]:
            continue
        if len(silences.possible(call) | history.lies.keys()) <= epoch.summary.budget:
            right = history.questions[call.question].answer
            covered[answer.epoch][call.question] = answer.holds(right)
    return {number: by_question for number, by_question in covered.items() if by_question}


def pooled(by_epoch: dict[int, dict[int, bool]]) -> dict[int, bool]:
    """Each question once, in the first epoch that judged it."""
    return {q: hit for _, hits in sorted(by_epoch.items(), reverse=True) for q, hit in hits.items()}


def too_low(history: History) -> Iterator[str]:
    by_epoch = judged(history)
    samples = {f"epoch {number}": hits for number, hits in by_epoch.items()}
    samples["the run"] = pooled(by_epoch)
    for name, hits in samples.items():
        count, total = sum(hits.values()), len(hits)
        if binomial_at_most(count, total, PROMISED) < _FALSE_ALARM_RISK / len(samples):
            yield f"{name} covered {count} of {total} distinct questions within the budget"


def honest_sets_dropped(history: History) -> Iterator[str]:
    """The proof's own step: a set contains the set of the honest nodes that replied.

    This needs no statistics, and shares no search code with the hub.
    """
    cutoffs: dict[tuple[int, tuple[int, ...]], int] = {}
    for _, answer in history.answers():
        if answer.trace is None or (epoch := history.epochs.get(answer.epoch)) is None:
            continue
        summary = epoch.summary
        unmuted = [name for name in summary.members if name not in summary.muted]
        honest = [n for n in unmuted if n in answer.trace.support and n not in history.lies]
        if len(unmuted) - len(honest) > summary.budget:
            continue
        seats = tuple(map(summary.members.index, honest))
        if (key := (answer.epoch, seats)) not in cutoffs:
            totals = np.array(epoch.support)[list(seats)].sum(axis=0)
            cutoffs[key] = int(np.sort(totals)[summary.rank - 1])
        if dropped := _dropped(answer, answer.trace, epoch, honest, cutoffs[key]):
            yield f"{answer.answer_id} lacks {dropped[0]!r}, which the honest nodes would keep"


def _dropped(
    answer: Answer, trace: Trace, epoch: EpochDetail, honest: list[str], cutoff: int
) -> list[str]:
    support = np.array([trace.support[name] for name in honest], np.uint16)
    totals = sharpen(support, epoch.summary.power).sum(axis=0, dtype=int)
    served = {kept.text for kept in answer.answers}
    pairs = zip(trace.candidates, totals.tolist(), strict=True)
    return [text for text, total in pairs if total >= cutoff and text not in served]
