"""A change of muting, and the replay by which the real rule must bear it out."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.hub.muting.evidence import Floats, Question, Weighing
from concordance.hub.muting.terms import Cause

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

    def may_pay(self, before: EpochRule) -> bool:
        """Whether a table is worth building. No muting saves more than replies of no support."""
        muted = {mute.name for mute in self.draft.muted}
        seats = [seat for seat, member in enumerate(self.draft.members) if member.name in muted]
        quiet = [each.with_no_support_from(seats) for each in self.questions]
        return not self.cause or self._pays(before, _sizes(before, quiet))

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
