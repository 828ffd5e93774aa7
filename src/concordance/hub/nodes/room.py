"""How many more questions the nodes' scorers can take, by their own account. It knows no clock.

A slow scorer is swamped before its first late reply shows it, so waits alone are too slow a signal.
Each receipt says how many questions the node holds, from all hubs, and how fast it scores them.
"""

from collections.abc import Iterable
from typing import NamedTuple

from concordance.hub.nodes.tally import Panel
from concordance.wire.bucket import Bucket
from concordance.wire.messages import Capacity

_QUEUEING_SHARE = 0.4  # of the time that a call of the scorer leaves before the deadline


class _Report(NamedTuple):
    capacity: Capacity
    sent_s: float  # of the batch whose receipt carried it
    admitted_before: int

    def room_when_idle(self, deadline_s: float) -> float:
        return self.capacity.finishes_by(deadline_s, _QUEUEING_SHARE)

    def held_at(self, now_s: float, admitted: int) -> float:
        done = (now_s - self.sent_s) * self.capacity.rate_per_s
        return max(self.capacity.held + admitted - self.admitted_before - done, 0)


class Room:
    """A token bucket that each round of receipts sets right."""

    def __init__(self) -> None:
        self._reports: dict[str, _Report] = {}
        self._bucket: Bucket | None = None
        self._is_stale = False
        self.admitted = 0

    def report(
        self, name: str, capacity: Capacity | None, sent_s: float, admitted_before: int
    ) -> None:
        """Keeps a node's latest account of its scorer. None withdraws it."""
        if capacity is None:
            self.forget(name)
        else:
            self._reports[name] = _Report(capacity, sent_s, admitted_before)
            self._is_stale = True

    def forget(self, name: str) -> None:
        """Drops a node's account, so that it no longer limits the room."""
        if self._reports.pop(name, None):
            self._is_stale = True

    def is_full(self, now_s: float) -> bool:
        """Whether one more question would be too many. With too few reports, it never is."""
        return self._bucket is not None and self._bucket.wait_s(now_s) > 0

    def speaks_for(self, panel: Panel) -> bool:
        """Whether nearly all the nodes report. The built-in scorer doesn't."""
        return len(self._reports) >= panel.nearly_all

    def refresh(self, now_s: float, panel: Panel) -> None:
        """Takes in the reports that have come since the last call."""
        if self._is_stale:
            self._bucket, self._is_stale = self._estimate(now_s, panel), False

    def take(self, now_s: float) -> None:
        """Counts one more question, as a debt if there was no room for it."""
        self.admitted += 1
        if self._bucket and not self._bucket.take(now_s):
            self._bucket.add(-1)

    def _estimate(self, now_s: float, panel: Panel) -> Bucket | None:
        """The tolerated nodes are left out of each figure, so liars can't shut the door."""
        if len(self._reports) <= panel.tolerated:
            return None

        def least(values: Iterable[float]) -> float:
            return sorted(values)[panel.tolerated]

        reports, deadline_s = self._reports.values(), panel.deadline_ms / 1000
        return Bucket(
            least(each.capacity.rate_per_s for each in reports),
            least(each.room_when_idle(deadline_s) for each in reports),
            least(
                each.room_when_idle(deadline_s) - each.held_at(now_s, self.admitted)
                for each in reports
            ),
        )
