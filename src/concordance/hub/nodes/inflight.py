"""Limits how much may be out with the nodes at once, so that load never makes honest nodes late.

The signal is the time that a question takes to get nearly all its replies, above the least such
time seen lately. The least time stands for distance and scoring, and the rest for queueing, in
the hub or in the nodes. As many bad nodes as the epoch tolerates cannot raise it. They can lower
the least time, and so can one cached question, so the caller may say what else is no queue.

The limit is in *places*. An ordinary question takes one, and a costly question takes more.
"""

import math
from dataclasses import dataclass
from typing import Literal

_MEMORY_S = 10.0
_SHRINK = 0.7
_SLOW_STREAK = 16  # places. Fewer slow questions in a row may be chance.

# Behind a long enough queue, every question expires. One that is abandoned early, without a quorum,
# shows missing nodes and says nothing about load.
Ending = Literal["replied", "expired", "abandoned"]


@dataclass(slots=True, eq=False)
class Stay:
    """One question's places. End it once, with the limit's `leave`."""

    places: int
    token: str = ""
    holder: str = ""  # whose share it counts against: see `holder_of`
    weight: int = 0  # in that share


class InflightLimit:
    """A count of the places that are taken, and a limit that shrinks when questions queue."""

    def __init__(self, *, smallest: int, first: int, largest: int, queueing_share: float) -> None:
        """`queueing_share` is the part of the deadline that queueing may take."""
        self._smallest = smallest
        self._largest = largest
        self._queueing_share = queueing_share
        self._limit = float(first)
        self.inside = 0
        self._least_s = self._earlier_least_s = math.inf
        self._forget_at_s = 0.0
        self._shrunk_s = -math.inf
        # The places and the start of each run of slow questions. There is one for each order of
        # size, since cheap questions can be prompt while costly ones queue.
        self._streaks: dict[int, tuple[int, float]] = {}
        self._prompt_s: dict[int, float] = {}  # when the last prompt one of each order entered

    @property
    def full(self) -> bool:
        """Whether as many places are taken as the limit allows."""
        return self.inside >= self._limit

    def enter(self, places: int = 1, token: str = "") -> Stay:
        """Takes places, even past the limit."""
        self.inside += places
        return Stay(places, token)

    def leave(
        self,
        stay: Stay,
        ending: Ending,
        entered_s: float,
        now_s: float,
        deadline_s: float,
        most_queueing_s: float = math.inf,
    ) -> None:
        """Frees the places. A prompt question raises the limit, and a queue lowers it."""
        allowed_s = self._queueing_share * deadline_s
        if ending == "replied" and (
            min(self._queueing_s(now_s - entered_s, now_s), most_queueing_s) <= allowed_s
        ):
            self._streaks.pop(order := stay.places.bit_length(), None)
            self._prompt_s[order] = entered_s
            # Slowly near the limit. Far below it the load has gone, and bursts need room.
            step = 0.05 if 2 * self.inside >= self._limit else 1.0
            self._limit = min(self._largest, self._limit + step * stay.places)
        elif ending != "abandoned" and self._is_standing_queue(stay.places, entered_s, allowed_s):
            self._shrink(stay.places, now_s)
        self.inside -= stay.places

    def _queueing_s(self, took_s: float, now_s: float) -> float:
        # Under overload no question is quick, and forgetting would take the queue for distance.
        if now_s >= max(self._forget_at_s, self._shrunk_s + _MEMORY_S):
            self._earlier_least_s, self._least_s = self._least_s, took_s
            self._forget_at_s = now_s + _MEMORY_S
        self._least_s = min(self._least_s, took_s)
        return took_s - min(self._least_s, self._earlier_least_s)

    def _is_standing_queue(self, places: int, entered_s: float, allowed_s: float) -> bool:
        """One stall delays the questions of one moment. A queue also delays those after them."""
        order = places.bit_length()
        if entered_s < self._prompt_s.get(order, -math.inf):  # overtaken, so it was slow by itself
            return False
        earlier, since_s = self._streaks.get(order, (0, entered_s))
        self._streaks[order] = earlier + places, since_s
        return (
            earlier + places >= _SLOW_STREAK
            and entered_s - since_s >= allowed_s / 4
            and entered_s >= self._shrunk_s  # earlier questions can't show the last cut's effect
        )

    def _shrink(self, places: int, now_s: float) -> None:
        # Far below one question's places, a limit would hold back only cheaper questions.
        smallest = max(self._smallest, places / 2)
        if self._limit > smallest:
            self._limit = max(smallest, _SHRINK * min(self._limit, self.inside))
            self._shrunk_s = now_s
        elif self._limit <= self._smallest:  # slow with no queue, so the nodes are further away now
            self._least_s = self._earlier_least_s = math.inf
            self._shrunk_s = now_s
