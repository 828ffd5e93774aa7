"""The ledger's entries, of which a replica keeps only those that may not be saved yet.

A saved entry leaves nothing but its values, so the ledger is always compact. It is two items among
those that replicas exchange, and is stored, copied, backed up and restored with them.

    ledger/head      The highest entry, with its ancestors back to one that is saved: the *base*.
    ledger/promise   The highest number that has been reserved.

Any map with a head must have the values of that head's base, and of all before it. So a replica
takes another's head only together with everything else that the other holds.
"""

import hashlib
from collections.abc import Mapping

import msgspec

from concordance.epoch.state import Entry
from concordance.wire.messages import MAX_HUB_FRAME_BYTES, Order

HEAD = "ledger/head"
PROMISE = "ledger/promise"
CLAIM = "claim/"  # before a key, it shuts out earlier writes of that key, and gives it no value
RECEIPT = "receipt/"
_DIGEST_BYTES = 16
_MOST_HEAD_BYTES = MAX_HUB_FRAME_BYTES - (384 << 10)  # the rest is for its page and report

Values = Mapping[str, str | None]  # by key. None withdraws the value.


class Record(msgspec.Struct, frozen=True, array_like=True):
    """An entry, and what it writes."""

    entry: Entry
    writes: dict[str, Values]  # by request


class Head(msgspec.Struct, frozen=True, array_like=True):
    """The end of a chain. Each record is the child of the one before it."""

    base: Entry = Entry()
    unsaved: tuple[Record, ...] = ()

    @classmethod
    def read(cls, text: str | None) -> "Head":
        """From the value of its item. A map with none has an empty ledger."""
        return msgspec.json.decode(text, type=cls) if text else cls()

    @property
    def highest(self) -> Entry:
        """The last entry, saved or not."""
        return self.unsaved[-1].entry if self.unsaved else self.base

    @property
    def item(self) -> Order:
        """It beats that of a lower entry, and that of the same one before it was saved."""
        version = version_of(self.highest) + (not self.unsaved)
        return Order(version, msgspec.json.encode(self).decode())

    def child(self, number: int, writes: dict[str, Values]) -> "Head":
        """With one more entry, whose digest covers its parent's."""
        text = msgspec.json.encode((number, self.highest, writes), order="deterministic")
        entry = Entry(number, hashlib.sha256(text).digest()[:_DIGEST_BYTES])
        return Head(self.base, (*self.unsaved, Record(entry, writes)))

    def within_a_frame(self) -> "Head":
        """Without the entries that no other replica can be sent, and so none has voted for."""
        head = self
        while len(msgspec.json.encode(head)) > _MOST_HEAD_BYTES:
            head = Head(head.base, head.unsaved[:-1])
        return head

    def writes(self) -> dict[str, Order]:
        """What the map gets if the highest entry is saved."""
        return {
            key: Order(version_of(record.entry), value)
            for record in self.unsaved
            for values in record.writes.values()
            for key, value in values.items()
        }


def receipt_of(request: str, *, is_slight: bool = False) -> str:
    """The key by which a request's copies know that it is saved. A muting's is *slight*."""
    name = hashlib.sha256(request.encode()).hexdigest()[:_DIGEST_BYTES]
    return f"{RECEIPT}{'slight/' if is_slight else ''}{name}"


def version_of(entry: Entry) -> int:
    """That of the entry's values. The odd one above it is for a restriction that can't wait."""
    return 2 * entry.number
