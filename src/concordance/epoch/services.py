"""What the services of one epoch must have in common.

Theory of operation
-------------------
A *service* is one kind of question, with its own record and calibration. An epoch holds up to four,
under one number and one digest. So ballots, pins and fences know nothing of services, and P3 and P4
keep their proofs. A change to one service copies the others' records into the new epoch. Their
sets stay as they were, since a rule is built from one record and its calibration alone.

The fence needs one membership and one budget. A node keeps one snapshot in use, so a member has
the same fingerprint in every service that has scored it. A calibration that changes any of those
therefore has the other services follow it, in the same epoch.

Nothing here knows sockets or clocks.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord
from concordance.merge.limits import table_entries
from concordance.wire.api import DEFAULT_SERVICE

# For all services' tables: one of 40 nodes. With two, a night took a hub to 1.7 GB.
_TABLE_ENTRIES = table_entries(40, 8) or 0


def in_order(names: Iterable[str]) -> list[str]:
    """The default service is first, which is where a record with no others has it."""
    return sorted(names, key=lambda name: (name != DEFAULT_SERVICE, name))


def fits_beside(one: EpochRecord, other: EpochRecord) -> bool:
    """Whether one epoch may hold both."""
    if len({(each.budget, len(each.members), each.suspended) for each in (one, other)}) > 1:
        return False
    return all(
        mine.name == theirs.name and len({mine.fingerprint, theirs.fingerprint} - {""}) <= 1
        for mine, theirs in zip(one.members, other.members, strict=True)
    )


def placed_among(
    outline: EpochRecord, previous: EpochRecord | None, others: Sequence[EpochRecord]
) -> EpochRecord:
    """The outline with a table, if the other services' tables leave room for one.

    A service keeps its table. If the consortium outgrows them, the last services lose theirs.
    """
    holders = [each.service for each in others if each.has_table]
    if previous and previous.has_table:
        holders = holders[: in_order([*holders, outline.service]).index(outline.service)]
    nodes, budget = len(outline.members), outline.budget
    # One that is too large may fit once members are muted.
    largest = max(table_entries(nodes - muted, budget) or 0 for muted in range(budget + 1))
    return replace(outline, has_table=not holders or (len(holders) + 1) * largest <= _TABLE_ENTRIES)
