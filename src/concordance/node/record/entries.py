"""What the record's frames hold: each is a MessagePack list of `Entry`."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from concordance.wire.messages import CALIBRATION, Question

DECLINED = False
Sent = bytes | bool | None  # a reply, `DECLINED`, or None if the time ran out
EventKind = Literal["started", "stopped", "paused", "resumed", "gap"]
# Its id on the link, its text or else the length of that, its candidates as they came, the reply.
Row = tuple[int, str | int, list[str] | bytes, Sent]


class Batch(Struct, gc=False):
    """Questions that came together, in memory. The node fills in `sent` as it replies."""

    time_s: float
    hub: str
    epoch: int  # as in `Questions`
    reach: int  # likewise
    names: list[str]  # the catalogue's texts, or else the link's numbered candidates
    questions: list[Question]
    sent: list[Sent]
    size_bytes: int
    expires_s: float  # on the monotonic clock


class _Entry(Struct, array_like=True, gc=False):
    pass


class Names(_Entry, tag=0):
    """The texts that later entries of this file mean by the number, until it is given again."""

    number: int
    texts: list[str]


class Asked(_Entry, tag=1):
    """A `Batch`, as it is stored."""

    time_s: float
    hub: str
    epoch: int
    reach: int
    names: int
    rows: list[Row]


class Named(_Entry, tag=2):
    """A hub's word on who asked some earlier questions."""

    time_s: float
    hub: str
    ids: dict[str, list[int]]


class Event(_Entry, tag=3):
    """Something that happened to the node. A gap counts the questions that the record lacks."""

    time_s: float
    kind: EventKind
    count: int = 0


Entry = Names | Asked | Named | Event


def stored(batch: Batch, names: int, keeps_text: bool) -> Asked:
    """A labelled case's text is never kept, since the operator may have to erase it."""
    keeps_text &= batch.epoch > CALIBRATION
    pairs: Iterable[tuple[Question, Sent]] = zip(batch.questions, batch.sent, strict=True)
    rows: list[Row] = [
        (each.id, each.text if keeps_text else len(each.text), each.candidates, sent)
        for each, sent in pairs
    ]
    return Asked(batch.time_s, batch.hub, batch.epoch, batch.reach, names, rows)
