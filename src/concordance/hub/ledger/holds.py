"""Restrictions that the ledger has yet to save. They form a set, which no version can overrule.

A hub with no majority can't tell an earlier grant that it has missed from a later one. So its
restriction is a *hold*: an item of its own, which is laid over whatever the ledger says of those
keys. A hold ends in only two ways.

1. An entry names it, and saves its values. Every revision comes after such an entry for the holds
   in reach, so a caller can lift what it could have seen, and nothing else.
2. A grant names a *witnessed* revision that the hold's hub had not seen. That is an entry which was
   acknowledged before the caller got it. Every hub that takes a request afterwards has that entry,
   so the hold is the earlier of the two. Witnessed revisions are odd.

No roll call of the replicas can find every hold, since an old disk or a backup may have another. So
a grant that names a revision is acknowledged only if that is witnessed.

    held/REQUEST     The restriction's values. Its version is just above all that its hub had seen.
    hold/NODE/ID     A quarantine, as 0.4.0 stored it.
    granted/KEY      The highest witnessed revision that a grant of this key has named.
"""

from collections.abc import Iterable, Mapping

import msgspec

from concordance.hub.ledger.chain import Values
from concordance.wire.messages import Order

_HELD, _QUARANTINE, GRANTED = "held/", "hold/", "granted/"
HOLDS = _HELD, _QUARANTINE


def key_of_hold(request: str) -> str:
    """Copies of one request share a hold."""
    return _HELD + request


def is_witnessed(revision: int | None) -> bool:
    """Whether every hold that is made after this revision was given must be above it."""
    return bool(revision and revision % 2)


def granting(values: Values, revision: int | None) -> Values:
    """A grant's values, with word that they end every earlier hold if the revision is witnessed."""
    return {**values, **{GRANTED + key: str(revision) for key in values if is_witnessed(revision)}}


class Holds:
    """Those among one replica's items."""

    def __init__(self, entries: Mapping[str, Order]) -> None:
        self.open: dict[str, Values] = {}  # each that no entry has named, with what it imposes
        self.imposed: dict[str, str | None] = {}  # by all of them
        self._entries = entries

    def take(self, changed: Iterable[str]) -> set[str]:
        """Reads these items again. Returns the keys on which holds may now impose otherwise."""
        news = [key for key in changed if key.startswith((*HOLDS, GRANTED))]
        if not news:
            return set()
        holds = sorted({*self.open, *(key for key in news if key.startswith(HOLDS))})
        self.open = {each: self._standing(each) for each in holds if self._entries[each].value}
        before = self.imposed
        self.imposed = {key: value for each in self.open.values() for key, value in each.items()}
        return {key for key, _ in before.items() ^ self.imposed.items()}

    def _standing(self, hold: str) -> Values:
        item = self._entries[hold]
        values: Values = {f"quarantine/{hold.split('/')[1]}": item.value}
        if hold.startswith(_HELD):
            values = msgspec.json.decode(item.value or "")
        return {key: value for key, value in values.items() if item.version > self._granted(key)}

    def _granted(self, key: str) -> int:
        item = self._entries.get(GRANTED + key)
        return int(item.value) if item and item.value else -1
