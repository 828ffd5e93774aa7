"""Keeps a confirmed patient's own notes from scoring their case.

A hospital that has since indexed the visit knows the answer, and makes the cutoffs too bold. So a
node's reply counts only for a case that was asked after the newest note of its snapshot. Times are
fixed before any score is seen, so this picks no case for how hard it is.

A liar could name any time. So the period is cut only where more than the budget of the nodes
may hold a patient, and on the later cases the few others count as silent. A liar can still move
the cut between honest nodes' times, which windows.py pays for.
"""

from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from typing import NamedTuple

from concordance.epoch.record import ScoredQuestion


class Indexed(NamedTuple):
    """How new the notes are that a calibration's nodes search."""

    until_ms: Mapping[str, int] = {}  # Unix time, by member and in their order. 0: it has none.
    budget: int = 0

    @property
    def since_ms(self) -> int:
        """The earliest that a case which counts was asked."""
        return [*sorted(self.until_ms.values(), reverse=True)[self.budget :], 0][0]

    def silent_on(self, asked_ms: int) -> tuple[int, ...]:
        """The seats of the nodes that may hold this patient."""
        return tuple(seat for seat, ms in enumerate(self.until_ms.values()) if ms > asked_ms)

    def notes(self, left_out: int, silent: Sequence[tuple[int, ...]]) -> list[str]:
        """For the report. `silent` has the seats for each case that counts."""
        remedy = "Hospitals avoid that by indexing with --lag-days"
        notes, members = [], list(self.until_ms)
        if left_out:
            day = datetime.fromtimestamp(self.since_ms / 1000, UTC)
            notes.append(
                f"{left_out:,} sampled answers are left out, as hospitals may have indexed those "
                f"patients, up to {day:%Y-%m-%d %H:%M} UTC. {remedy}"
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
