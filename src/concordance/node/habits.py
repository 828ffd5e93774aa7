"""Repeats natively what the node has just done with a batch, for others that are just like it.

A node wakes for a question or two with cold caches, so its Python costs several times what its
scorer does: journal/habits.md. But from batch to batch, only the questions and the times change.

So once Python has admitted a live batch, scored it and recorded it, it leaves a *habit*: that
batch's bytes, its record's and its reply's, each with holes for what changes. Native code on the
event loop then serves any frame that matches, byte for byte. It decides nothing. A frame goes to
Python if it differs or came late, if the link has anything else under way, or if any step fails.

Habits end with the terms that they rest on, before any pin changes, and anyway in half a second.
So Python still hears from each busy link, and looks at the clocks.
"""

from __future__ import annotations

import asyncio
import time
from array import array
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from concordance.node import _habits
from concordance.node.record.entries import Asked
from concordance.node.record.files import Appending
from concordance.wire.channel import Channel
from concordance.wire.messages import Questions, Replies
from concordance.wire.stream import SSL_MODULE

_LASTS_S = 0.5
_MOST_KINDS = 16  # on one link
_HOLE = b"\0" + b"\xc1" * 40  # no text or digest holds it, and no neighbour can begin it

_encode = msgspec.msgpack.Encoder().encode


class Habits:
    """Those of all a node's links."""

    def __init__(self) -> None:
        self._by_channel: dict[Channel, dict[object, _habits.Habit]] = {}  # then by kind of batch
        self._counts = memoryview(array("d", [0, 0]))

    @property
    def scored(self) -> int:
        """The questions that habits have served."""
        return int(self._counts[0])

    @property
    def scoring_s(self) -> float:
        """The time that the scorer took over those."""
        return self._counts[1]

    def learn(
        self,
        channel: Channel,
        batch: Questions,
        entry: Asked,
        is_confirmed: bool,
        most_lag_ms: float,
        score: Callable[[list[bytes]], list[bytes]],
        appending: Appending,
    ) -> None:
        """Call it when the whole batch has just been scored, recorded and sent."""
        if channel not in self._by_channel:
            if (bare := channel.bare()) is None:
                return
            line = _habits.line(SSL_MODULE, self._by_channel.setdefault(channel, {}), *bare)
            asyncio.get_running_loop().add_reader(bare.socket, _habits.serve, line)
        if len(habits := self._by_channel[channel]) >= _MOST_KINDS:
            habits.clear()
        kind = _parts(batch, "sent_ms", "questions", "sent_s")
        noted = _parts(entry, "time_s", "ids", "texts", "candidates", "sent", "callers")
        sent = _parts(Replies(0, is_confirmed, []), "id", "supports")
        times = time.monotonic(), time.time(), _LASTS_S, most_lag_ms
        habits[kind] = _habits.habit(kind, noted, sent, *times, score, self._counts, appending)

    def forget(self) -> None:
        """Every link's next batch goes to Python."""
        for channel, habits in list(self._by_channel.items()):
            habits.clear()
            if channel.close_reason is not None:
                del self._by_channel[channel]


def _parts(message: msgspec.Struct, *changing: str) -> tuple[bytes, ...]:
    """Its encoding in a list of one, cut at these fields, which must be given in their order."""
    holes = dict.fromkeys(changing, msgspec.Raw(_HOLE))
    return tuple(_encode([replace(message, **holes)]).split(_HOLE))
