"""A change of muting, and the replay by which the real rule must bear it out."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.hub.muting.estimate import Estimate
from concordance.hub.muting.evidence import Floats, Question, Weighing
from concordance.hub.muting.terms import Cause
from concordance.merge.scaling import UNIT
from concordance.merge.votes import Votes, gather, votes

CLEAR_SAVING = 0.2  # after three standard errors are taken off. Every epoch costs callers time.
_HARMLESS = 0.04  # the most that a release may add to the sets


@dataclass(frozen=True)
class Proposal:
    """Each check decides some hundreds of sets, so a hub runs it off its loop."""

    draft: EpochRecord
    reason: str
    cause: Cause | None  # None for a release
    questions: Sequence[Question]
    weighing: Weighing
    harm: float  # what it is to end, as compared with other proposals of its cause

    def looks_worthwhile(self, before: EpochRecord, answers: Votes) -> bool:
        """For silent nodes, whether estimates of both rules save half of what the real ones must.

        Some node is nearly always silent, so this is for the policy's own process.
        """
        if self.cause != "stalling":
            return True
        sizes = (_estimated_sizes(each, answers, self.questions) for each in (before, self.draft))
        saving, error = self.weighing.saving(*sizes)
        return saving - 3 * error > CLEAR_SAVING / 2

    def may_pay(self, before: EpochRule) -> bool:
        """For a flood, whether a table is worth building. No muting saves more than no support."""
        if self.cause != "swelling":
            return True
        muted = {mute.name for mute in self.draft.muted}
        seats = [seat for seat, member in enumerate(self.draft.members) if member.name in muted]
        quiet = [each.with_no_support_from(seats) for each in self.questions]
        return self._pays(before, _sizes(before, quiet))

    def is_borne_out(self, before: EpochRule, after: EpochRule) -> bool:
        """Muting an honest node leaves liars their votes, so it must not raise a useful bound."""
        if not self.questions:
            return True
        if after.smallest_cutoff == 0 or after.useful_bound > before.useful_bound:
            return False
        return self._pays(before, _sizes(after, self.questions))

    def _pays(self, before: EpochRule, sizes: Floats) -> bool:
        saving, error = self.weighing.saving(_sizes(before, self.questions), sizes)
        return saving - 3 * error > CLEAR_SAVING if self.cause else saving >= -_HARMLESS


def _sizes(rule: EpochRule, questions: Sequence[Question]) -> Floats:
    """An empty set is no better than one answer, and must not count as a saving."""
    return np.array([len(rule.decide(*e)) for e in questions], float).clip(1)


def _estimated_sizes(record: EpochRecord, answers: Votes, questions: Sequence[Question]) -> Floats:
    """As `_sizes`, for questions of the main cohort."""
    left_out = record.left_out
    counted = [seat for seat, each in enumerate(record.members) if each.name not in left_out]
    estimate, sizes = Estimate(answers[counted], record.budget, max(record.rank, 1)), []
    for each in questions:
        _, levels = gather(each.replies, [0])
        cast = np.pad(votes(levels, record.ramp, record.steps), ((0, 0), (0, 1)))  # for the unnamed
        cast[each.missing] = UNIT
        kept = estimate.keeps(cast[counted])
        sizes.append(each.choices if kept[-1] else kept.sum())
    return np.array(sizes, float).clip(1)
