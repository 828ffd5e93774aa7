"""Callers' erasures of answers that were not on record, which a later backup may bring.

Nothing then shows who asked. So each is kept under its caller's name, in the map of confirmations,
and takes effect only on a confirmation of that caller's answer. It is stored as the erasure of an
id that no answer has.
"""

from collections import Counter

from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.wire.api import account_of

MOST_OF_AN_ACCOUNT = 1_000
_BY = " erased by "
_CONFIRMED = key_of("confirmed", "")


def early_id(answer_id: str, caller: str) -> str:
    """The id under which this caller's erasure is kept. No real answer's id has a space."""
    return answer_id.replace(" ", "%") + _BY + caller


class EarlyErasures:
    """Reads them from the map."""

    def __init__(self, entries: StandingOrders) -> None:
        self._entries = entries
        self._read = 0  # a place in the map's log
        self._callers: dict[str, set[str]] = {}  # by answer
        self._by_account = Counter[str]()
        self._changed: set[str] = set()

    def has_room_for(self, caller: str) -> bool:
        """Anyone can make up ids, and must not fill the map with them."""
        self._follow()
        return self._by_account[account_of(caller)] < MOST_OF_AN_ACCOUNT

    def covers(self, answer_id: str, asker: str) -> bool:
        """Whether one came from a caller who may erase this asker's answer."""
        self._follow()
        return not {asker, account_of(asker)}.isdisjoint(self._callers.get(answer_id, ()))

    def has(self, answer_id: str) -> bool:
        """Whether one came from anybody."""
        self._follow()
        return answer_id in self._callers

    async def next_changed(self) -> str:
        """Waits for an answer that has one, and has just got that or a confirmation."""
        await self._entries.changes.until(self._follow)
        return self._changed.pop()

    def _follow(self) -> set[str]:
        for key in self._entries.log[self._read :]:
            if key.startswith(_CONFIRMED):
                answer_id, _, caller = key.removeprefix(_CONFIRMED).partition(_BY)
                if caller and caller not in self._callers.setdefault(answer_id, set()):
                    self._callers[answer_id].add(caller)
                    self._by_account[account_of(caller)] += 1
                if answer_id in self._callers:
                    self._changed.add(answer_id)
        self._read = len(self._entries.log)
        return self._changed
