"""How fast a calibration asks, so that it never makes a healthy node late. It knows no clock.

The rate climbs with each question that closes. A node that can't keep up shows it by a run of
replies that all waited in its queue, and how fast they came is its capacity. The rate then drops
below that. A node that stalls and catches up replies in a burst, which shows no lack of capacity,
and a silent one shows nothing. Liars can feign a queue, but only down to the lowest rate.

A stall among late replies can still look like a queue. So the rate climbs slowly only while that
node's replies keep queueing. It has *fallen behind* if questions that were sent after its first
queue show one too. Only then is the caution long, and only then may it be left behind.

A pace with a `floor_per_s` is patient only at first. After that, a node that would take it below
the floor is left behind, if the budget has room for every node that is about as slow.
"""

import math
from collections import deque
from collections.abc import Sequence
from typing import NamedTuple

_LOWEST_PER_S = 25.0
_FIRST_PER_S = 100.0
# Added for each closed question. The rate doubles in half a second up to `_BRISK_PER_S`. Then it
# takes a second, since news of a queue may come a deadline late, and ten while a node queues.
_FIRST_RISE_PER_S = 1.5
_BRISK_PER_S = 300.0
_BRISK_RISE_PER_S = 0.7
_LATER_RISE_PER_S = 0.07
# For so long after its last queued reply, the node that lowered the rate keeps the rise slow.
_FIRST_CAUTION_S = 1.0
_CAUTION_S = 8.0  # once it has fallen behind. A slow node has a queue again within about 6 s.
_QUEUEING_SHARE = 0.25  # of the deadline
_RUN = 12
_RUN_S = 0.08  # of sending. Replies come a batch at a time, so a run must span several batches.
_SHARE_OF_CAPACITY = 0.8
_PATIENCE_S = 15.0
_USUAL_OVER = 500  # replies


def usual_highest_per_s(questions: int) -> float:
    """Only a large calibration hurries. In a short one, a node's stall would cost it too much."""
    return min(max(questions / 5, 500), 2_500)


def usual_floor_per_s(questions: int) -> float:
    """It takes 45 s for them all, but asks no more of a node than live questions do."""
    return min(questions / 45, _BRISK_PER_S)


class _Reply(NamedTuple):
    sent_s: float
    came_s: float


class Pace:
    """The rate, from the waits of the questions that have closed."""

    def __init__(
        self,
        nodes: int,
        deadline_ms: int,
        highest_per_s: float,
        floor_per_s: float = 0,
        budget: int = 0,
    ) -> None:
        self._floor_per_s = min(floor_per_s, highest_per_s)
        self._budget = budget
        self._started_s = math.inf
        self._sustained_per_s: dict[int, float] = {}  # by seat, for those that fell behind
        self.left_behind: list[int] = []
        self._highest_per_s = highest_per_s
        self._deadline_s = deadline_ms / 1000
        self._first_queue_known_s: dict[int, float] = {}  # by seat
        self._cautious_until_s = 0.0
        self._queueing_ms = _QUEUEING_SHARE * deadline_ms
        self._least_waits_ms = [math.inf] * nodes
        self._usual_queued_ms = [0.0] * nodes
        self._queued = [deque[_Reply]() for _ in range(nodes)]
        self.rate_per_s = min(_FIRST_PER_S, highest_per_s)
        self.slowest_seat: int | None = None  # the node that holds the rate down

    def observe(self, sent_s: float, waits_ms: Sequence[float | None]) -> None:
        """Take a closed question's waits, by seat. None is a node that gave no response."""
        self.rate_per_s = min(self.rate_per_s + self._rise_per_s(), self._highest_per_s)
        self._started_s = min(self._started_s, sent_s)
        if (slowest := self.slowest_seat) is not None and self._queued[slowest]:
            caution_s = _CAUTION_S if slowest in self._sustained_per_s else _FIRST_CAUTION_S
            self._cautious_until_s = sent_s + caution_s
        elif sent_s > self._cautious_until_s:
            self.slowest_seat = None
        for seat, wait_ms in enumerate(waits_ms):
            if wait_ms is None or seat in self.left_behind:
                continue
            if (sustained_per_s := self._capacity_shown(seat, sent_s, wait_ms)) is None:
                continue
            known_s = self._first_queue_known_s.setdefault(seat, sent_s + self._deadline_s)
            if self._queued[seat][0].sent_s > known_s:
                self._sustained_per_s[seat] = sustained_per_s
                if sent_s > self._started_s + _PATIENCE_S and self._can_leave(seat, waits_ms):
                    self.left_behind.append(seat)
                    self.slowest_seat = None
                    continue
            if sustained_per_s < self.rate_per_s:
                self.rate_per_s, self.slowest_seat = sustained_per_s, seat

    def _capacity_shown(self, seat: int, sent_s: float, wait_ms: float) -> float | None:
        """The rate that the node can sustain, if this reply ends a run that all queued."""
        self._least_waits_ms[seat] = min(self._least_waits_ms[seat], wait_ms)
        run, reply = self._queued[seat], _Reply(sent_s, sent_s + wait_ms / 1000)
        queued_ms = wait_ms - self._least_waits_ms[seat]
        self._usual_queued_ms[seat] += (queued_ms - self._usual_queued_ms[seat]) / _USUAL_OVER
        if queued_ms <= self._queueing_ms:
            run.clear()
            return None
        run.append(reply)
        while len(run) > _RUN and sent_s - run[1].sent_s >= _RUN_S:
            run.popleft()
        is_long = len(run) >= _RUN and sent_s - run[0].sent_s >= _RUN_S
        if not is_long or (took_s := run[-1].came_s - run[0].came_s) <= 0:
            return None
        return max(_SHARE_OF_CAPACITY * (len(run) - 1) / took_s, _LOWEST_PER_S)

    def _can_leave(self, seat: int, waits_ms: Sequence[float | None]) -> bool:
        missing = {at for at, each in enumerate(waits_ms) if each is None} | {*self.left_behind}
        room = max(self._budget - len(missing), 0)
        usual_ms = (each for at, each in enumerate(self._usual_queued_ms) if at not in missing)
        if sum(2 * each > self._usual_queued_ms[seat] for each in usual_ms) > room:
            return False  # the queue is one that many share, such as that of the hub's own line
        rates = sorted(rate for at, rate in self._sustained_per_s.items() if at not in missing)
        kept_per_s = rates[room] if len(rates) > room else math.inf
        return self._sustained_per_s[seat] < min(self._floor_per_s, kept_per_s / 2)

    def _rise_per_s(self) -> float:
        if self.slowest_seat is not None:
            return _LATER_RISE_PER_S
        is_first = self.rate_per_s < _BRISK_PER_S and not self._first_queue_known_s
        return _FIRST_RISE_PER_S if is_first else _BRISK_RISE_PER_S
