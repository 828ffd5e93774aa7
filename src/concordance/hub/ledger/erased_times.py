"""When the erased answers were given, which is all that nodes need to erase their own copies."""

from collections.abc import Callable

from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.wire.api import time_of_answer

_MOST = 10_000  # the newest. A node's record seldom reaches back further.
_CONFIRMED = key_of("confirmed", "")


async def follow_erased_times(
    entries: StandingOrders, tell: Callable[[frozenset[int]], None]
) -> None:
    """Tells all those Unix times at each change, until cancelled."""
    read, times_s = 0, set[int]()
    while True:
        keys, read, before = entries.log[read:], len(entries.log), len(times_s)
        erased = (e for e in keys if e.startswith(_CONFIRMED) and entries.entries[e].value is None)
        # An id with a space is an early erasure's, which anyone can make up.
        times_s.update(
            time_of_answer(e.removeprefix(_CONFIRMED)) // 1000 for e in erased if " " not in e
        )
        if len(times_s) > before:
            tell(frozenset(sorted(times_s)[-_MOST:]))
        await entries.changes.next()
