"""How fast one node is asked the cases, and which nodes are waited for. It knows no clock.

Each node has a *window*: the most cases that it may owe. A reply that came without queueing widens
it. A late one narrows it, and so does a whole window of replies that queued. A node therefore goes
as fast as it can while live questions still get through, whatever the others do.

A case that got no valid reply in time is asked again after the rest. So a stall, a lost link or a
poor window costs time, and no score.
"""

import math
from array import array
from collections import deque
from collections.abc import Sequence

_FIRST_WINDOW, _WIDEST = 8, 1_024
_FIRST_PER_S, _FARTHEST_S = 100, 0.4  # until its first response
_NARROWING = 0.7
_SHORTEST_RUN = 16  # of queued replies. Fewer in a row may be chance.
_QUEUEING_SHARE = 1 / 8  # of the deadline
_TRIES = 4
_REPLIES_PER_S = 150_000  # from all nodes, which leaves a hub's loop time for live questions
_SHORTEST_PERIOD_S, _PERIOD_FOR_A_NODE_S = 0.02, 0.0004
_PATIENCE_S = 15.0  # with a slow node
_STALL_S = 3.0  # past the deadline, for a node that has responded before


def usual_highest_per_s(questions: int, nodes: int) -> float:
    """Only a large calibration hurries, since live questions share the nodes."""
    return min(max(questions / 2.5, questions - 1_500, 500), 2_500, _REPLIES_PER_S / max(nodes, 1))


def usual_floor_per_s(questions: int) -> float:
    """It takes 45 s for them all, but asks no more of a node than live questions do."""
    return min(questions / 45, 300)


def period_for_s(nodes: int) -> float:
    """Between two sends to a node. Each costs the hub a write and a read, whatever it holds."""
    return max(_SHORTEST_PERIOD_S, _PERIOD_FOR_A_NODE_S * nodes)


class Pace:
    """One node's way through the cases. Each try at one has a *number*, from 0."""

    def __init__(
        self,
        order: Sequence[int],
        deadline_s: float,
        highest_per_s: float,
        period_s: float,
        widest: int,
    ) -> None:
        """Times are seconds since the start. `order` has each case's index, once."""
        self.cases = array("I", order)  # by number. Further tries join the end.
        self.total = len(order)
        self.tried = 0  # the cases whose first try has ended
        self.scored_s = self._responded_s = -math.inf  # of its last valid reply, and of any
        self.took_s = math.inf  # until it had tried every case
        self._deadline_s = deadline_s
        self._highest_per_s = highest_per_s
        self._period_s = period_s
        self._patience_s = _STALL_S + deadline_s + 1 / highest_per_s
        self._queueing_s = min(_QUEUEING_SHARE * deadline_s + period_s, deadline_s / 2)
        self._misses = bytearray(len(order))  # by case
        self._is_owed = bytearray()  # by number
        self._owed = 0
        self._sends: deque[tuple[range, float]] = deque()  # those within their deadline
        self._due_s = -period_s  # for the next, at the highest rate
        self._window = float(_FIRST_WINDOW)
        self._widest = min(1 + highest_per_s * (deadline_s + period_s), widest, _WIDEST)
        self._least_wait_s = math.inf
        self._queued_in_a_row = 0
        self._was_late = False

    @property
    def is_through(self) -> bool:
        """Whether every case has had a try."""
        return self.tried == self.total

    def is_at_work(self, now_s: float) -> bool:
        """Whether it has cases left, and either responds or has yet to show that it doesn't."""
        has_cases = bool(self._owed) or len(self._is_owed) < len(self.cases)
        is_untested = 1 in self._is_owed[:_FIRST_WINDOW]
        alive_s = self.scored_s if self.is_through else self._responded_s
        return has_cases and (is_untested or now_s < alive_s + self._patience_s)

    def rate_per_s(self, now_s: float) -> float:
        """Its mean so far."""
        return self.tried / max(min(now_s, self.took_s), self._period_s)

    def to_send(self, now_s: float) -> range:
        """The numbers to send now. They are then owed."""
        if self._sends and not self.tried:  # it may be far away
            waited_s = min(now_s - self._sends[0][1], _FARTHEST_S)
            self._window = _FIRST_WINDOW + _FIRST_PER_S * waited_s
        self._due_s = max(self._due_s, now_s - 2 * self._period_s)
        due, first = math.ceil((now_s - self._due_s) * self._highest_per_s), len(self._is_owed)
        count = min(due, int(min(self._window, self._widest)) - self._owed, len(self.cases) - first)
        if numbers := range(first, first + count):
            self._due_s += count / self._highest_per_s
            self._is_owed += b"\1" * count
            self._owed += count
            self._sends.append((numbers, now_s))
        return numbers

    def expire(self, now_s: float) -> None:
        """Ends the tries that have run out their deadline."""
        while self._sends and self._sends[0][1] + self._deadline_s < now_s:
            numbers = self._sends.popleft()[0]
            while (number := self._is_owed.find(1, numbers.start, numbers.stop)) >= 0:
                self._end(range(number, number + 1), now_s)
                self.missed(number)
                self._window, self._was_late = max(self._window - 1, 1), True

    def take(self, first: int, stop: int, now_s: float) -> list[range]:
        """Responses have come for these numbers. Gives those that were owed."""
        self.expire(now_s)
        taken = []
        for numbers, sent_s in self._sends:
            start, end = max(first, numbers.start), min(stop, numbers.stop)
            while start < end and (start := self._is_owed.find(1, start, end)) >= 0:
                gap = self._is_owed.find(0, start, end)
                taken.append(range(start, start := end if gap < 0 else gap))
                self._adapt(len(taken[-1]), now_s - sent_s)
                self._end(taken[-1], now_s)
                self._responded_s = now_s
        while self._sends and self._is_owed.find(1, (e := self._sends[0][0]).start, e.stop) < 0:
            self._sends.popleft()
        return taken

    def missed(self, number: int) -> None:
        """This try has ended with no valid reply."""
        self._misses[case := self.cases[number]] += 1
        if self._misses[case] < _TRIES:
            self.cases.append(case)

    def _end(self, numbers: range, now_s: float) -> None:
        self._is_owed[numbers.start : numbers.stop] = bytes(len(numbers))
        self._owed -= len(numbers)
        self.tried += len(range(numbers.start, min(numbers.stop, self.total)))
        if self.is_through:
            self.took_s = min(self.took_s, now_s)

    def _adapt(self, responses: int, wait_s: float) -> None:
        self._least_wait_s = min(self._least_wait_s, wait_s)
        if wait_s > self._least_wait_s + self._queueing_s:
            self._queued_in_a_row += responses
            if self._queued_in_a_row >= max(self._window, _SHORTEST_RUN):
                self._window, self._queued_in_a_row = max(_NARROWING * self._window, 1), 0
            return
        self._queued_in_a_row = 0
        # Doubling in each round trip would keep making a node late that is near the deadline.
        step = self._queueing_s / max(wait_s, self._queueing_s) if self._was_late else 1
        self._window = min(self._window + step * responses, self._widest)


def awaited(
    paces: Sequence[Pace], budget: int, floor_per_s: float, lowest_per_s: float, now_s: float
) -> list[int]:
    """The seats that are at work and worth waiting for.

    A liar can feign a slow node. So after a while, one is left behind if it is under the floor and
    not half as fast as all but the budget are. Any number are, under the lowest rate.
    """
    rates = [each.rate_per_s(now_s) for each in paces]
    least_per_s = max(min(floor_per_s, sorted(rates)[budget] / 2), lowest_per_s)
    return [
        seat
        for seat, each in enumerate(paces)
        if each.is_at_work(now_s) and (now_s < _PATIENCE_S or each.tried / now_s >= least_per_s)
    ]
