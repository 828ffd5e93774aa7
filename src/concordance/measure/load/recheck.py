"""Checks traced answers against the rule, from nothing but what the API shows.

The table is built anew from the epoch's published levels, and votes are made here. So the
hub's table, its votes and its bookkeeping are all checked. The search kernel is shared, and
has its own tests against brute force. A guide's advice is taken from the trace, unchecked.
Of a bridge from another catalogue, only the candidates that keep their texts are checked.
"""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from itertools import compress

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
    Trace,
)
from concordance.wire.catalogue import Catalogue
from concordance.wire.cohorts import are_scored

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
        summary = (detail := fetch(number)).summary
        if summary.rule != WHOLE_VOTES:  # an older hub's, in an upgrade
            continue
        if summary.catalogue_digest not in (None, catalogue and catalogue.digest.hex()):
            continue
        texts = catalogue.texts if catalogue and summary.conditions else []
        own, earlier = _Epoch(detail, texts), {}
        for bridged in map(fetch, summary.bridges):
            is_same = bridged.summary.catalogue_digest == summary.catalogue_digest
            earlier[bridged.summary.number] = _Epoch(bridged, texts if is_same else [])
        for answer in by_epoch[number]:
            checked += 1
            listed = lists.get(answer.answer_id) if lists and texts else None
            if fault := _fault(answer, own, earlier, listed):
                faults.append(f"answer {answer.answer_id}: {fault}")
    return checked, faults


class _Epoch:
    """One epoch's own rule. A last column decides for the `conditions` that no member named."""

    def __init__(self, detail: EpochDetail, conditions: Sequence[str]) -> None:
        self.summary, self.conditions = detail.summary, conditions
        self._detail = detail
        self._tables = [_rule(each, None) for each in (detail, *detail.others)]
        self._bands = [
            (band.longest, [_rule(detail, band)] if band.questions else []) for band in detail.bands
        ]

    def sets(self, trace: Trace, past_budget: bool = False) -> tuple[set[str], set[str]]:
        """The texts that it keeps, and those of them that are no precaution."""
        epoch, length = self._detail.of(trace).summary, len(trace.candidates)
        table = self._tables[trace.cohort if self._detail.others else 0]
        rules = [table, *next((e for longest, e in self._bands if length <= longest), [])]
        silent = {name for name in epoch.members if name not in trace.support}
        if len(silent - _left_out(epoch)) > epoch.budget and not past_budget:  # only in a bridge
            return {*trace.candidates, *self.conditions}, set()
        rows = [[*trace.levels.get(name, [UNNAMED] * length), UNNAMED] for name in epoch.members]
        levels, missing = np.array(rows, np.uint8), list(map(epoch.members.index, silent))
        judged = [e.rule.judge(e.cast(levels), missing, past_budget=past_budget) for e in rules]
        kept, firm = np.any(judged, axis=0)
        columns = [
            *({text} for text in trace.candidates),
            {*self.conditions} - {*trace.candidates},
        ]

        def texts(mask: Iterable[bool]) -> set[str]:
            return set[str]().union(*compress(columns, mask))

        if epoch.guide != "used":
            return texts(kept), texts(firm)
        if epoch.floor:
            return texts(kept).union(trace.advised or ()), texts(firm).union(trace.advised or ())
        heard = [name not in silent and name not in epoch.muted for name in epoch.members]
        sure = (levels[heard] > SURE_LEVEL).sum(axis=0) <= epoch.budget
        guided = texts(sure).union(trace.advised or ())
        return guided, guided & texts(firm)


def _left_out(epoch: EpochSummary) -> set[str]:
    return {*epoch.muted, *epoch.discounted, *epoch.suspended}


def _rule(detail: EpochDetail, band: LengthFloors | None) -> Judge:
    """A cohort's cutoffs, or a band's floors."""
    epoch = detail.summary
    ramp, steps = (band or epoch).ramp, () if band else epoch.steps
    answers = votes(np.array(detail.levels, np.uint8), ramp, steps)
    if band:
        answers = answers[:, band.questions]
    answers = answers * np.uint16((band or epoch).rank > 0)
    rank = max((band or epoch).rank, 1)
    muted = list(map(epoch.members.index, _left_out(epoch)))
    rule = Rule(
        answers, budget=epoch.budget, rank=rank, table=detail.has_table and not band, muted=muted
    )
    return Judge(rule, ramp, steps)


def _fault(
    answer: Answer, own: _Epoch, earlier: Mapping[int, _Epoch], listed: Collection[str] | None
) -> str | None:
    epoch = own.summary
    trace = answer.trace
    if trace is None:
        return "it has no trace"
    silent = {name for name in epoch.members if name not in trace.support} - {*epoch.suspended}
    if len(silent) > epoch.budget:
        return f"it was given with {len(silent)} members silent"
    if set(answer.missing) != silent - set(epoch.muted):
        return "its list of missing nodes is not those that gave no reply"
    if trace.cohort not in range(len(epoch.cohorts) or 1):
        return "its epoch has no such cohort"
    expected, firm = own.sets(trace)
    if not trace.bridged.keys() <= earlier.keys():
        return "it has the sets of an epoch that its own does not bridge"
    for number, its_trace in trace.bridged.items():
        its_set = earlier[number].sets(its_trace, past_budget=are_scored(epoch.cohorts))[0]
        if earlier[number].summary.catalogue_digest != epoch.catalogue_digest:
            its_set.intersection_update(own.conditions or trace.candidates)
            its_set.update(each.text for each in answer.answers)
        expected |= its_set
    expected.update(trace.unweighed)
    if listed is not None:
        expected.intersection_update(listed)
    served = [each.text for each in answer.answers]
    if sorted(served) != sorted(expected):
        return f"it holds {len(served)} candidates, and is not the rule's set of {len(expected)}"
    if {each.text for each in answer.answers if each.precaution} != expected - firm:
        return "its precautions are not the rule's"
    if answer.liars_tolerated != epoch.budget:
        return f"it tolerates {epoch.budget} liars, and says {answer.liars_tolerated}"
    return None
