"""All of a calibration's cases in one list, and the charge that they put on every cutoff.

A cutoff is sound if its cases are a fair sample of the questions that hubs accept. Strata, lengths
of list and a guide each take their own part of the cases. `terms_of` gives one charge that holds
for every part, so none can be forgotten. A charge of u makes the rank for n cases that for n + u,
less u. It pays for two kinds of case.

- A *lost* case belongs in the sample, but sets no cutoff. It may have been a miss, and costs 1.
- A *spare* case sets cutoffs, but may not belong, since it may be a copy. It can only lower the
  cutoff of a given rank, so the rank must just not have risen for it. A rank rises by at most 1 in
  1 / alpha cases, so at 95% each 19 of them cost 1.
"""

import math
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Fates, Unasked

Pool = Literal["confirmed", "file", "extra"]
Fate = Literal[
    "scored",
    "lacking",  # the catalogue lacks its answer, so no cutoff speaks for its patient
    "broad",  # likewise, but its patient may have a narrower answer that the catalogue has
    "removed",  # by an operator, for identifying a patient, or for a row that reads like it
    "doubted",  # its whole pool may be unfair or outdated, so none of that is scored
]

_LOST: tuple[Fate, ...] = "broad", "removed"
_NOBODY = CalibrationQuestion("", (), 0)


class Case(NamedTuple):
    """One patient's case, and what became of it."""

    asked: CalibrationQuestion
    pool: Pool
    fate: Fate = "scored"
    is_drawn: bool = False  # from a note, or else by a release before 0.6.0. It proves nothing.
    may_be_copy: bool = False

    @property
    def is_held(self) -> bool:
        """Whether hubs have its words. The others are only counted."""
        return self.fate != "removed"

    def removed(self) -> "Case":
        """What is left of it once it is taken out."""
        return Case(_NOBODY, self.pool, "removed")


class Terms(NamedTuple):
    """What every cutoff of a calibration must keep to."""

    lost: tuple[tuple[Pool, Fate, int], ...] = ()
    copies: int = 0  # the spare cases
    for_spare: int = 0  # the charge for those

    def count(self, fate: Fate, pool: Pool | None = None) -> int:
        """Of lost cases."""
        return sum(n for its_pool, its, n in self.lost if its == fate and pool in (its_pool, None))

    @property
    def charge(self) -> int:
        """By how much every rank is lowered."""
        return self.for_spare + sum(count for *_, count in self.lost)


def terms_of(cases: Sequence[Case], alpha: float) -> Terms:
    """What these cases cost."""
    for_one = max(math.floor(1 / alpha) - 1, 1)
    copies = sum(each.may_be_copy and each.fate == "scored" for each in cases)
    counts = Counter((each.pool, each.fate) for each in cases if each.fate in _LOST)
    lost = tuple(sorted((*kind, count) for kind, count in counts.items()))
    return Terms(lost, copies, math.ceil(copies / for_one))


def without_drawn(cases: Sequence[Case]) -> list[Case]:
    """A pool that is left with no case has no removals to pay for either."""
    pools = {each.pool for each in cases if each.is_held and not each.is_drawn}
    lost = {each.pool for each in cases if each.is_drawn} - pools
    return [each for each in cases if not each.is_drawn and each.pool not in lost]


def asked_in(cases: Iterable[Case], pool: Pool, *fates: Fate) -> list[CalibrationQuestion]:
    """Those of one pool that have any of these fates."""
    return [each.asked for each in cases if each.pool == pool and each.fate in fates]


def list_of(stored: Calibration, confirmed: int = 0) -> list[Case]:
    """The cases of a calibration that has ids. Only an edition can tell which are broad."""
    past, fates = stored.unasked, stored.unasked.fates or Fates()
    main, extra = ([e.asked for e in of] for of in (stored.cutoff + stored.set_aside, stored.extra))
    parts: list[tuple[Sequence[CalibrationQuestion], Pool, Fate]] = [
        (main[:confirmed], "confirmed", "scored"),
        (main[confirmed:], "file", "scored"),
        (past.lacking, "file", "lacking"),
        ([_NOBODY] * (past.withheld - past.withheld_extra), "file", "removed"),
        (extra, "extra", "scored"),
        (fates.lacking_extra, "extra", "lacking"),
        (fates.doubted_extra, "extra", "doubted"),
        ([_NOBODY] * past.withheld_extra, "extra", "removed"),
    ]
    cuts, copies, all_are = dict(fates.cut_at), set(fates.copies), stored.is_older

    def is_drawn(case: CalibrationQuestion, pool: Pool) -> bool:
        return pool != "confirmed" and case is not _NOBODY and (all_are or case.id in cuts)

    return [
        Case(each, pool, fate, is_drawn(each, pool), each.id in copies)
        for part, pool, fate in parts
        for each in part
    ]


def noted_in(unasked: Unasked, cases: Sequence[Case], terms: Terms) -> Unasked:
    """With all that `list_of` needs beside the scored cases."""
    past = unasked.fates or Fates()
    fates = Fates(
        dropped=past.dropped,
        parts=past.parts,
        lacking_extra=tuple(asked_in(cases, "extra", "lacking", "broad")),
        doubted_extra=tuple(asked_in(cases, "extra", "doubted")),
        cut_at=tuple(sorted((each.asked.id, 1) for each in cases if each.is_drawn)),
        copies=tuple(sorted(each.asked.id for each in cases if each.may_be_copy)),
    )
    return replace(
        unasked,
        lacking=tuple(asked_in(cases, "file", "lacking", "broad")),
        withheld=terms.count("removed"),
        withheld_extra=terms.count("removed", "extra"),
        fates=fates,
    )
