"""Marks: short names for saved maps of orders, by which nodes tell a hub what it lacks.

Compared as bytes, marks put the saved maps in order. That alone would hide a loss of disks, since
new orders soon raise a hub's mark above the lost one. So every order leaves a *receipt* in the map,
with a random name and a version above all the receipts before it. Nothing replaces a receipt, and
a mark says how many its map has, and which is the last. Any later map must have that one, and as
many that are no later. If it does not, orders were lost, however many have been given since.

A mark is an era, a weight, and then one of these:

    zeros, a checksum, the receipts   As this version makes it.
    a checksum                        As older hubs do. It is the higher of one map's two marks, so
                                      that such a hub never seems to lack a map that it holds.

A loss begins a later era, whose marks are above the lost ones. If no receipt was lost, but only
ballots or mutings, that is the next era. Otherwise it is the first of the next *age*. An age alone
is an *alarm*: a mark that stops every hub until a replica has saved the loss.
"""

import secrets
from bisect import bisect_left, insort
from collections.abc import Mapping

from concordance.wire.messages import Order

RECEIPT = "receipt/"
_ERA_BYTES = 8
_ERAS_IN_AGE = 1 << 20
_WEIGHT_BYTES = 16
CHECKSUM_BYTES = 16
_ZEROS = bytes(8)
_COUNT_BYTES = 8
_CHECKSUM_AT = _ERA_BYTES + _WEIGHT_BYTES
_SUMMARY_BYTES = _CHECKSUM_AT + CHECKSUM_BYTES
_COUNT_AT = _SUMMARY_BYTES + len(_ZEROS)
_LAST_AT = _COUNT_AT + _COUNT_BYTES


def summary_of(era: int, weight: int, checksum: int) -> bytes:
    """Names a whole map, in the form that hubs of every version compare."""
    start = era.to_bytes(_ERA_BYTES) + weight.to_bytes(_WEIGHT_BYTES)
    return start + checksum.to_bytes(CHECKSUM_BYTES)


def era_of(mark: bytes) -> int:
    """It rises only when a loss is saved or accepted."""
    return int.from_bytes(mark[:_ERA_BYTES])


def next_age(mark: bytes) -> int:
    """The first era of the age after this mark's."""
    return (era_of(mark) // _ERAS_IN_AGE + 1) * _ERAS_IN_AGE


def alarm_for(lost: bytes) -> bytes:
    """The mark that tells every hub of this one's loss."""
    return next_age(lost).to_bytes(_ERA_BYTES)


def is_of_older_hub(mark: bytes) -> bool:
    """Whether the mark says nothing of receipts."""
    return len(mark) == _SUMMARY_BYTES


class Receipts:
    """The receipts in one map of orders."""

    def __init__(self) -> None:
        self._versions: dict[bytes, int] = {}
        self._in_order: list[tuple[int, bytes]] = []

    def take(self, entries: Mapping[str, Order]) -> None:
        """Notes the receipts among these orders. One of version 0 has been given up."""
        for key, entry in entries.items():
            if key.startswith(RECEIPT) and entry.version:
                name = key.removeprefix(RECEIPT).encode()
                if name not in self._versions:
                    self._versions[name] = entry.version
                    insort(self._in_order, (entry.version, name))

    def new(self) -> dict[str, Order]:
        """The receipt for a write that is made now."""
        last = self._in_order[-1][0] if self._in_order else 0
        return {RECEIPT + secrets.token_hex(8): Order(last + 1, None)}

    def mark_for(self, summary: bytes) -> bytes:
        """The mark that this map gets if it is saved as it is now."""
        if not summary:
            return b""
        count = len(self._in_order).to_bytes(_COUNT_BYTES)
        last = self._in_order[-1][1] if self._in_order else b""
        return summary[:_CHECKSUM_AT] + _ZEROS + summary[_CHECKSUM_AT:] + count + last

    def cover(self, mark: bytes) -> bool:
        """Whether the mark tells of its receipts, and this map has them all."""
        no_later = bisect_left(self._in_order, (self._versions.get(mark[_LAST_AT:], 0) + 1, b""))
        return len(mark) >= _LAST_AT and no_later >= int.from_bytes(mark[_COUNT_AT:_LAST_AT])

    def prove_lost(self, mark: bytes, own: bytes) -> bool:
        """Whether this map lacks orders of `mark`, though its `own` mark is at least as high.

        A loss in an earlier age has been told of already.
        """
        is_open = len(mark) >= _LAST_AT and mark <= own and next_age(mark) == next_age(own)
        return is_open and not self.cover(mark)
