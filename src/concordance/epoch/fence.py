"""The nodes as a fence: when replies prove that no newer epoch has been served.

An answer in a newer epoch needed K - A nodes to pin it. After that, the only confirmed nodes that
can reply in an older epoch are the A that were left out and the A that lie. So 2A + 1 confirmed
replies prove the epoch current. The count only works within one membership, so an epoch that
changes the members or the budget must first be pinned by K - A of each earlier one.
"""

from collections.abc import Set

from concordance.epoch.record import EpochRecord, Membership


def enough(replies: int, confirmed: int, members: int, budget: int) -> bool:
    """Whether `replies` in an epoch, `confirmed` of them from confirmed nodes, allow an answer."""
    return replies >= members - budget and proves_current(confirmed, budget)


def to_spare(replies: int, confirmed: int, members: int, budget: int) -> int:
    """How many of those, whichever they are, `enough` could do without. Negative if it is false."""
    return min(replies - (members - budget), confirmed - (2 * budget + 1))


def proves_current(confirmed: int, budget: int) -> bool:
    """Whether so many confirmed nodes include an honest one of any K - A."""
    return confirmed >= 2 * budget + 1


def stand_in_for_replicas(remembering: int, members: int, budget: int) -> bool:
    """Whether so many nodes' disks prove an epoch current, when no majority can confirm them.

    K - A share K - 2A with any other K - A. So they do while at most K - 3A - 1 have old disks, and
    that is relied on only where it is at least the budget.
    """
    return remembering >= members - budget and members - 3 * budget - 1 >= budget > 0


def membership(record: EpochRecord) -> Membership:
    """The record's members and budget, which are all that the fence needs of it."""
    return Membership(tuple(sorted(record.serving)), record.budget, record.number)


def closed(members: Membership, pinned: Set[str]) -> bool:
    """Whether so many have pinned an epoch that these members can serve none before it."""
    return sum(name in pinned for name in members.names) >= len(members.names) - members.budget


def closed_on_disks(members: Membership, stored: Set[str]) -> bool:
    """As `closed`, by fewer members, if no more than the budget of those get old disks.

    With the budget of liars as well, A + 1 refuse every older epoch for good, so it has no K - A.
    """
    return sum(name in stored for name in members.names) >= 3 * members.budget + 1


def still_open(record: EpochRecord, fenced: int) -> tuple[Membership, ...]:
    """The earlier memberships that may still serve, given that epoch `fenced` closed its own."""
    return tuple(earlier for earlier in record.earlier if earlier.last_epoch >= fenced)


def inherited(draft: EpochRecord, parent: EpochRecord, fenced: int) -> tuple[Membership, ...]:
    """The memberships that a child of `parent` must close. Its own is closed by its answers."""
    own = membership(draft)
    return tuple(
        earlier
        for earlier in (*still_open(parent, fenced), membership(parent))
        if (earlier.names, earlier.budget) != (own.names, own.budget)
    )
