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
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, Case, Fate, History, Pool

_LOST: tuple[Fate, ...] = "broad", "removed"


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
    copies = sum(e.may_be_copy and e.fate == "scored" and not e.is_drawn for e in cases)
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
    """The cases of a calibration that has ids, of which so many are confirmed ones."""
    drawn, copies = set(stored.history.drawn), set(stored.history.copies)

    def scored(asked: CalibrationQuestion, pool: Pool) -> Case:
        is_drawn = pool != "confirmed" and (stored.is_older or asked.id in drawn)
        return Case(asked, pool, "scored", is_drawn, asked.id in copies)

    return [
        *(scored(each.asked, "confirmed") for each in stored.cutoff[:confirmed]),
        *(scored(each.asked, "file") for each in stored.cutoff[confirmed:]),
        *(scored(each.asked, "extra") for each in stored.extra),
        *stored.history.unscored,
    ]


def noted_in(history: History, cases: Sequence[Case]) -> History:
    """With all that `list_of` needs beside the scores. The same cases give the same history."""
    scored = sorted((e for e in cases if e.fate == "scored"), key=lambda each: each.asked.id)
    unscored = (each for each in cases if each.fate != "scored")
    return replace(
        history,
        unscored=tuple(
            sorted(unscored, key=lambda e: (not e.is_held, e.pool != "file", e.fate == "doubted"))
        ),
        drawn=tuple(each.asked.id for each in scored if each.is_drawn),
        copies=tuple(each.asked.id for each in scored if each.may_be_copy),
    )
