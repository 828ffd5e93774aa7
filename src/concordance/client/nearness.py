"""Keeps questions to the hubs that answer soonest, while those have room.

A hub's *least* recent wait stands for its distance from the caller and from the nodes, since load
hardly moves it. Each reply also says how busy the hub's loop is. Between a third and three fifths
busy, a hub has room for ever fewer questions, and farther hubs take their turns with the others.
"""

import math
import time
from collections import deque
from collections.abc import Hashable, Iterable
from dataclasses import dataclass, field

_KEPT, _FEWEST = 16, 3  # waits
_TIMES_THE_NEAREST, _MARGIN_S = 1.15, 0.02
_ROOM_FOR_ALL, _ROOM_FOR_NONE = 0.35, 0.6
_GOLDEN = (math.sqrt(5) - 1) / 2  # whose multiples spread evenly, however few they are
_TIMED_AGAIN_S, _QUESTIONS_BETWEEN = 5.0, 200  # both must pass before a far hub is asked again


@dataclass(slots=True)
class _Record:
    waits_s: deque[float] = field(default_factory=lambda: deque(maxlen=_KEPT))
    least_s: float = 0.0  # until it has been timed
    busy: float = 1.0
    asked: tuple[float, int] = 0.0, 0  # when it last was, and at which question


class Nearness:
    """Follows the hubs' answers."""

    def __init__(self, hubs: Iterable[Hashable]) -> None:
        self._records = {hub: _Record() for hub in hubs}
        self._questions = 0

    def too_far(self, sound: Iterable[Hashable]) -> set[Hashable]:
        """Call once for each question. The hubs that are far beyond a `sound` one with room."""
        self._questions += 1
        most = _ROOM_FOR_ALL + (_ROOM_FOR_NONE - _ROOM_FOR_ALL) * (self._questions * _GOLDEN % 1)
        records = map(self._records.__getitem__, sound)
        nearest_s = min(
            (e.least_s for e in records if e.least_s and e.busy < most), default=math.inf
        )
        limit_s = _TIMES_THE_NEAREST * nearest_s + _MARGIN_S
        return {
            hub for hub, e in self._records.items() if e.least_s > limit_s and not self._is_stale(e)
        }

    def note_asked(self, hub: Hashable) -> None:
        """A question has gone to this hub first."""
        self._records[hub].asked = time.monotonic(), self._questions

    def note_answer(self, hub: Hashable, wait_s: float, busy: float | None) -> None:
        """That hub has answered it. One that doesn't say how busy it is has no room."""
        record = self._records[hub]
        record.waits_s.append(wait_s)
        record.least_s = min(record.waits_s) if len(record.waits_s) >= _FEWEST else 0
        record.busy = 1 if busy is None else busy

    def _is_stale(self, record: _Record) -> bool:
        asked_s, question = record.asked
        is_long_ago = time.monotonic() > asked_s + _TIMED_AGAIN_S
        return is_long_ago and self._questions > question + _QUESTIONS_BETWEEN
