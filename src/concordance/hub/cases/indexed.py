"""Keeps a confirmed patient's own notes from scoring their case.

A hospital that has since indexed the visit knows the answer, and makes the cutoffs too bold. So a
node's reply counts only for a case that was asked after the newest note of its snapshot. Times are
fixed before any score is seen, so this picks no case for how hard it is.

A liar could name any time, and pick it by the scores. So the rank rests on a start that only honest
nodes decide: the latest of their times but a budget. No hub knows it, but it lies between
`since_ms` and `sure_ms`. The cases between those two are spare, as case_list.py puts it: they set
cutoffs, and add no rank. So whatever liars say, no cutoff is higher than that start would give.
"""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from concordance.epoch.record import ScoredQuestion

ADD_NO_RANK = "add no rank, like copies, as many hospitals may have indexed those patients"


class Indexed(NamedTuple):
    """How new the notes are that a calibration's nodes search."""

    until_ms: Mapping[str, int] = {}  # Unix time, by member and in their order. 0: it has none.
    budget: int = 0

    @property
    def since_ms(self) -> int:
        """The earliest that a case which counts was asked."""
        return self._latest_but(2 * self.budget)

    @property
    def sure_ms(self) -> int:
        """The earliest that a case which adds to the rank was asked."""
        return self._latest_but(self.budget)

    def _latest_but(self, count: int) -> int:
        return [*sorted(self.until_ms.values(), reverse=True)[count:], 0][0]

    def silent_on(self, asked_ms: int) -> tuple[int, ...]:
        """The seats of the nodes that may hold this patient."""
        return tuple(seat for seat, ms in enumerate(self.until_ms.values()) if ms > asked_ms)

    def notes(self, left_out: int, spare: int, silent: Sequence[tuple[int, ...]] = ()) -> list[str]:
        """For the report. `silent` has the seats for each case that counts."""
        remedy = "Hospitals avoid that by indexing with --lag-days"
        notes, members = [], list(self.until_ms)
        if left_out:
            day = datetime.fromtimestamp(self.since_ms / 1000, UTC)
            notes.append(
                f"{left_out:,} sampled answers from before {day:%Y-%m-%d %H:%M} UTC are left out, "
                f"as hospitals may have indexed those patients. {remedy}"
            )
        if spare:
            notes.append(
                f"{spare:,} sampled answers {ADD_NO_RANK}. Hospitals avoid that by indexing on the "
                "same day, with the same --lag-days"
            )
        if names := [members[seat] for seat in sorted({e for seats in silent for e in seats})]:
            notes.append(
                f"{', '.join(names)} may have indexed the patients of {sum(map(bool, silent)):,} "
                f"confirmed cases, and count as silent on them. {remedy}"
            )
        return notes


def silenced(
    scored: Sequence[ScoredQuestion], silent: Sequence[tuple[int, ...]]
) -> list[ScoredQuestion]:
    """Less the replies of these seats, for each of the first cases."""
    kept = list(scored)
    for at, seats in enumerate(silent):
        kept[at] = kept[at].without(seats)
    return kept
