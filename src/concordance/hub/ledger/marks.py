"""Marks: short names for saved maps of orders, by which nodes tell a hub what it lacks.

Compared as bytes, marks put the saved maps in order. That alone would hide a loss of disks, since
new orders soon raise a hub's mark above the lost one. So every order leaves a *receipt* in the map,
with a random name and a version above all the receipts before it. Nothing replaces a receipt, and
a mark says how many its map has, and which is the last. Any later map must have that one, and as
many that are no later. If it does not, orders were lost, however many have been given since.
Mutings leave *slight* receipts, which a mark counts and names apart, after the others.

A mark is an era, a weight, and then one of these:

    zeros, a checksum, the receipts   As this version makes it.
    a checksum                        As older hubs do. It is the higher of one map's two marks, so
                                      that such a hub never seems to lack a map that it holds.

A loss begins a later era, whose marks are above the lost ones. If only mutings or unfinished
writes were lost, that is the next era. Otherwise it is the first of the next *age*. Such an era
alone is an *alarm*: a mark that stops every hub until a replica has saved the loss.
"""

import hashlib
import secrets
from bisect import bisect_left, insort
from collections.abc import Mapping

from concordance.wire.messages import Order

RECEIPT = "receipt/"
_SLIGHT_RECEIPT = RECEIPT + "slight/"
_ERA_BYTES = 8
_ERAS_IN_AGE = 1 << 20
_WEIGHT_BYTES = 16
CHECKSUM_BYTES = 16
_ZEROS = bytes(8)
_COUNT_BYTES = 8
_NAME_BYTES = 16
_CHECKSUM_AT = _ERA_BYTES + _WEIGHT_BYTES
_SUMMARY_BYTES = _CHECKSUM_AT + CHECKSUM_BYTES
_COUNT_AT = _SUMMARY_BYTES + len(_ZEROS)
_LAST_AT = _COUNT_AT + _COUNT_BYTES
_SLIGHT_AT = _LAST_AT + _NAME_BYTES


def summary_of(era: int, weight: int, checksum: int) -> bytes:
    """Names a whole map, in the form that hubs of every version compare."""
    start = era.to_bytes(_ERA_BYTES) + weight.to_bytes(_WEIGHT_BYTES)
    return start + checksum.to_bytes(CHECKSUM_BYTES)


def era_of(mark: bytes) -> int:
    """It rises only when a loss is saved or accepted."""
    return int.from_bytes(mark[:_ERA_BYTES])


def age_of(mark: bytes) -> int:
    """How many times orders have been found to be lost."""
    return era_of(mark) // _ERAS_IN_AGE


def next_age(mark: bytes) -> int:
    """The first era of the age after this mark's."""
    return (age_of(mark) + 1) * _ERAS_IN_AGE


def is_of_older_hub(mark: bytes) -> bool:
    """Whether the mark says nothing of receipts."""
    return len(mark) == _SUMMARY_BYTES


def is_slight_alarm(mark: bytes) -> bool:
    """Whether it only says that a muting was lost."""
    return len(mark) == _ERA_BYTES and era_of(mark) % _ERAS_IN_AGE > 0


def receipt_of(request: str, *, is_slight: bool = False) -> str:
    """The key of a request's receipt, by which its copies also know that it is saved."""
    name = hashlib.sha256(request.encode()).hexdigest()[:_NAME_BYTES]
    return (_SLIGHT_RECEIPT if is_slight else RECEIPT) + name


class _Series:
    """The receipts whose keys have one prefix."""

    def __init__(self, prefix: str) -> None:
        self._prefix = prefix
        self._versions: dict[bytes, int] = {}
        self._in_order: list[tuple[int, bytes]] = []

    def __len__(self) -> int:
        return len(self._in_order)

    def take(self, key: str, version: int) -> None:
        if (name := key.removeprefix(self._prefix).encode()) not in self._versions:
            self._versions[name] = version
            insort(self._in_order, (version, name))

    def new(self) -> dict[str, Order]:
        last = self._in_order[-1][0] if self._in_order else 0
        return {self._prefix + secrets.token_hex(_NAME_BYTES // 2): Order(last + 1, None)}

    def tally(self) -> bytes:
        """How many there are, and which is the last."""
        last = self._in_order[-1][1] if self._in_order else bytes(_NAME_BYTES)
        return len(self).to_bytes(_COUNT_BYTES) + last

    def covers(self, tally: bytes) -> bool:
        last = self._versions.get(tally[_COUNT_BYTES:], 0)
        return bisect_left(self._in_order, (last + 1, b"")) >= int.from_bytes(tally[:_COUNT_BYTES])


class Receipts:
    """The receipts in one map of orders. Slight ones are for mutings."""

    def __init__(self) -> None:
        self._orders, self._slight = _Series(RECEIPT), _Series(_SLIGHT_RECEIPT)

    def take(self, entries: Mapping[str, Order]) -> None:
        """Notes the receipts among these orders. One of version 0 has been given up."""
        for key, entry in entries.items():
            if key.startswith(RECEIPT) and entry.version:
                series = self._slight if key.startswith(_SLIGHT_RECEIPT) else self._orders
                series.take(key, entry.version)

    def new(self) -> dict[str, Order]:
        """The receipt for a write that is made now, outside the ledger."""
        return self._orders.new()

    def mark_for(self, summary: bytes) -> bytes:
        """The mark that this map gets if it is saved as it is now."""
        if not summary:
            return b""
        tallies = self._orders.tally() + (self._slight.tally() if self._slight else b"")
        return summary[:_CHECKSUM_AT] + _ZEROS + summary[_CHECKSUM_AT:] + tallies

    def cover(self, mark: bytes) -> bool:
        """Whether the mark tells of its receipts, and this map has all but the slight ones."""
        return len(mark) >= _LAST_AT and self._orders.covers(mark[_COUNT_AT:_SLIGHT_AT])

    def prove_lost(self, mark: bytes, own: bytes) -> bool:
        """Whether this map lacks orders of `mark`, though its `own` mark is at least as high.

        A loss in an earlier age has been told of already.
        """
        is_open = len(mark) >= _LAST_AT and mark <= own and next_age(mark) == next_age(own)
        return is_open and not self.cover(mark)

    def alarm_for(self, mark: bytes, own: bytes) -> bytes:
        """The mark that tells every hub what this map has lost of `mark`, or empty if nothing."""
        if self.prove_lost(mark, own):
            return next_age(mark).to_bytes(_ERA_BYTES)
        is_open = mark <= own and era_of(mark) == era_of(own)
        if is_open and not self._slight.covers(mark[_SLIGHT_AT:]):
            return (era_of(mark) + 1).to_bytes(_ERA_BYTES)
        return b""
