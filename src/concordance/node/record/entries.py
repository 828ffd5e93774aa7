"""What the record's frames hold: each is a MessagePack list of `Entry`."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from concordance.wire.messages import SentLine

DECLINED = False
Sent = bytes | bool | None  # a reply, `DECLINED`, or None if the time ran out
EventKind = Literal["started", "stopped", "paused", "resumed", "gap"]


class _Entry(Struct, array_like=True, gc=False):
    pass


class Names(_Entry, tag=0, eq=False):
    """The texts that later entries of this file mean by the number, until it is given again."""

    number: int
    texts: list[str]


class Asked(_Entry, tag=1):
    """Questions that came together. The node fills in `sent` as it replies."""

    time_s: float
    hub: str
    epoch: int  # as in `Questions`
    reach: int  # likewise
    names: int  # the catalogue's texts, or else the link's numbered candidates
    ids: Sequence[int]
    texts: Sequence[str | int]  # or only their lengths
    candidates: Sequence[list[str] | bytes]  # as they came
    sent: list[Sent]
    callers: Sequence[bytes] = ()  # sealed: see wire/sealed_names.py
    hub_s: int = 0  # the hub's own time, if there are texts and it is not near `time_s`

    def only(self, places: Sequence[int]) -> "Asked":
        """The same batch, with just these of its questions."""
        fields = (e for e in ("ids", "texts", "candidates", "sent", "callers") if getattr(self, e))
        return replace(self, **{e: [getattr(self, e)[at] for at in places] for e in fields})


class Named(_Entry, tag=2):
    """A hub's word on who asked some earlier questions."""

    time_s: float
    hub: str
    ids: dict[str, list[int]]
    keys: Sequence[bytes] = ()  # that open sealed names


class Event(_Entry, tag=3):
    """Something that happened to the node. A gap counts the questions that the record lacks."""

    time_s: float
    kind: EventKind
    count: int = 0


class Refilled(_Entry, tag=4):
    """A hub's word for a line that was lost: see refilling.py."""

    time_s: float
    line: SentLine


class Gave(_Entry, tag=5):
    """A table of counts that began to leave."""

    time_s: float
    hub: str
    snapshot: str
    digest: bytes  # SHA-256
    size_bytes: int


Entry = Names | Asked | Named | Event | Refilled | Gave
