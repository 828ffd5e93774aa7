"""What hubs remember of the nodes that failed their replays. There is no I/O and no clock here.

A *row* names what one member replied in one calibration. One model may serve all of a member's
snapshots, so a catch bears on every row: the one that it failed, and any that `revert` brings back.
It is *settled* for a row that was scored after it. For any other, the node must repeat the cases
that it failed, or every case if the row lacks those. Settling it for the row that it failed shows
that the node is mended, and ends it.

A catch from version 0.5.0 has its calibration's replay key in place of a row, and may have been
ended by a rescoring. It becomes an ordinary one if that calibration is ever served.

Hubs merge their catches, so a hub that restarts, loses its disk or never drew the case knows too.
"""

import hashlib
from collections.abc import Iterable, Mapping
from functools import cached_property

import msgspec
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord, ScoredQuestion
from concordance.wire.api import MAX_SERVICES
from concordance.wire.messages import Catch

_ROW_BYTES = 16
_MOST_CASES = 64
_MOST_ROWS = 16 * MAX_SERVICES  # of one member, that catches are kept for
_MOST_SETTLED = 64 * MAX_SERVICES  # the newest

Caught = Mapping[str, tuple[Catch, ...]]  # by member


def name_of_case(case: CalibrationQuestion) -> bytes:
    """Too short to tell what a removed case said. A clash costs only one more replay."""
    return hashlib.sha256(msgspec.msgpack.encode((case.as_read, case.candidates))).digest()[:4]


class Rows:
    """Names the members' rows of one calibration, with no step in Python for a trimmed case."""

    def __init__(self, record: EpochRecord, calibration: Calibration) -> None:
        self._members, self._cases = record.members, calibration.cutoff + calibration.extra
        self._names: dict[int, bytes] = {}

    @cached_property
    def _whole(self) -> dict[int, ScoredQuestion]:
        return {at: each for at, each in enumerate(self._cases) if each.replies}

    @cached_property
    def _levels(self) -> bytes:
        blank = bytes(len(self._members))
        return b"".join([each.levels or blank for each in self._cases])

    def name(self, seat: int) -> bytes:
        """It stays the same when other members are scored again, join or leave."""
        if seat not in self._names:
            row: list[int | bytes | None] = list(self._levels[seat :: len(self._members)])
            for at, each in self._whole.items():
                row[at] = each.replies[seat]
            texts = [each.asked.as_read for each in self._whole.values()]
            encoded = msgspec.msgpack.encode((self._members[seat].fingerprint, texts, row))
            self._names[seat] = hashlib.sha256(encoded).digest()[:_ROW_BYTES]
        return self._names[seat]


def names_a_row(catch: Catch) -> bool:
    """Or else a replay key."""
    return len(catch.row) == _ROW_BYTES


def bears_on(catch: Catch, row: bytes) -> bool:
    """Whether the member must still answer for it, before it counts with this row."""
    return row not in catch.settled and catch.row not in catch.settled


def caught_in(caught: Caught, record: EpochRecord, calibration: Calibration) -> set[str]:
    """The members that must answer for a catch before they count in this epoch."""
    rows, names = Rows(record, calibration), set[str]()
    for seat, member in enumerate(record.members):
        if catches := [*filter(names_a_row, caught.get(member.name, ()))]:
            names.update(member.name for each in catches if bears_on(each, rows.name(seat)))
    return names


def merged(catches: Iterable[Catch]) -> tuple[Catch, ...]:
    """One member's, with one for each row. A later catch undoes what settled an earlier one."""
    by_row: dict[bytes, Catch] = {}
    for each in sorted(catches, key=lambda each: (each.time_ms, each.row)):
        earlier = by_row.pop(each.row, each)
        settled = [*each.settled.items()]
        settled += earlier.settled.items() if earlier.time_ms == each.time_ms else ()
        ranked = sorted({(row == each.row, time_ms, row) for row, time_ms in settled})
        by_row[each.row] = replace(
            each,
            run_length=max(each.run_length, earlier.run_length),
            cases=tuple(sorted({*each.cases, *earlier.cases}))[:_MOST_CASES],
            settled={row: time_ms for _, time_ms, row in ranked[-_MOST_SETTLED:]},
        )
    return tuple(by_row.values())[-_MOST_ROWS:]
