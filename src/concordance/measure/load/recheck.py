"""Checks traced answers against the rule, from nothing but what the API shows.

The table is built anew from the epoch's published levels, and votes are made here. So the
hub's table, its votes and its bookkeeping are all checked. The search kernel is shared, and
has its own tests against brute force. A guide's advice is taken from the trace, unchecked.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

import numpy as np

from concordance.epoch.guided_rule import SURE_LEVEL
from concordance.epoch.record import WHOLE_VOTES
from concordance.merge.levels import UNNAMED
from concordance.merge.rule import Rule
from concordance.merge.verdict import Judge
from concordance.merge.votes import votes
from concordance.wire.api import (
    Answer,
    EpochDetail,
    EpochSummary,
    LengthFloors,
)
from concordance.wire.catalogue import Catalogue

_MOST_EPOCHS = 3  # a table takes seconds to build


def recheck(
    answers: Sequence[Answer],
    fetch: Callable[[int], EpochDetail],
    catalogue: Catalogue | None = None,
    lists: Mapping[str, Collection[str]] | None = None,
) -> tuple[int, list[str]]:
    """How many answers were checked, and what is wrong with any of them.

    An open epoch is checked only if `catalogue` is its own. `lists` holds the texts that filtered
    a set there, by the answer's id.
    """
    by_epoch = defaultdict(list)
    for answer in answers:
        by_epoch[answer.epoch].append(answer)
    checked, faults = 0, []
    for number in sorted(by_epoch, key=lambda each: -len(by_epoch[each]))[:_MOST_EPOCHS]:
        detail = fetch(number)
        summary = detail.summary
        if summary.rule != WHOLE_VOTES:  # an older hub's, in an upgrade
            continue
        if summary.catalogue_digest not in (None, catalogue and catalogue.digest.hex()):
            continue
        texts = catalogue.texts if catalogue and summary.conditions else []
        table = _rule(detail, None)
        bands = [
            (band.longest, [_rule(detail, band)] if band.questions else []) for band in detail.bands
        ]
        for answer in by_epoch[number]:
            checked += 1
            listed = lists.get(answer.answer_id) if lists and texts else None
            length = len(answer.trace.candidates) if answer.trace else 0
            floors = next((rules for longest, rules in bands if length <= longest), [])
            if fault := _fault(answer, summary, [table, *floors], texts, listed):
                faults.append(f"answer {answer.answer_id}: {fault}")
    return checked, faults


def _rule(detail: EpochDetail, band: LengthFloors | None) -> Judge:
    """The epoch's table, or a band's floors."""
    epoch = detail.summary
    ramp, steps = (band or epoch).ramp, () if band else epoch.steps
    answers = votes(np.array(detail.levels, np.uint8), ramp, steps)
    if band:
        answers = answers[:, band.questions] * np.uint16(band.rank > 0)
    rank = max((band or epoch).rank, 1)
    muted = list(map(epoch.members.index, {*epoch.muted, *epoch.discounted}))
    rule = Rule(answers, budget=epoch.budget, rank=rank, table=not band, muted=muted)
    return Judge(rule, ramp, steps)


def _fault(
    answer: Answer,
    epoch: EpochSummary,
    rules: Sequence[Judge],
    conditions: Sequence[str],
    listed: Collection[str] | None,
) -> str | None:
    """A last column decides for the `conditions` that no member named."""
    trace = answer.trace
    if trace is None:
        return "it has no trace"
    silent = {name for name in epoch.members if name not in trace.support}
    if len(silent) > epoch.budget:
        return f"it was given with {len(silent)} members silent"
    if set(answer.missing) != silent - set(epoch.muted):
        return "its list of missing nodes is not those that gave no reply"
    unnamed = [UNNAMED] * len(trace.candidates)
    levels = np.array([[*trace.levels.get(n, unnamed), UNNAMED] for n in epoch.members], np.uint8)
    missing = list(map(epoch.members.index, silent))
    judged = np.any([each.rule.judge(each.cast(levels), missing) for each in rules], axis=0)
    kept, firm = (set(np.flatnonzero(each).tolist()) for each in judged)
    columns = [*({text} for text in trace.candidates), set(conditions) - set(trace.candidates)]

    def shown(indices: Iterable[int]) -> set[str]:
        texts = set[str]().union(*(columns[index] for index in indices))
        return texts if listed is None else texts.intersection(listed)

    expected = shown(kept)
    if epoch.guide == "used":
        heard = [name not in silent and name not in epoch.muted for name in epoch.members]
        sure = np.flatnonzero((levels[heard] > SURE_LEVEL).sum(axis=0) <= epoch.budget)
        expected = shown(sure) | {e for e in trace.advised or () if listed is None or e in listed}
    served = [each.text for each in answer.answers]
    if sorted(served) != sorted(expected):
        return f"it holds {len(served)} candidates, and is not the rule's set of {len(expected)}"
    if {each.text for each in answer.answers if each.precaution} != expected - shown(firm):
        return "its precautions are not the rule's"
    if answer.liars_tolerated != epoch.budget:
        return f"it tolerates {epoch.budget} liars, and says {answer.liars_tolerated}"
    return None
