"""Keeps a busy token's questions from the few nodes that can't keep up. It knows no clock.

Admission leaves the slowest nodes out, since liars could pose as them. Under a flood they would
then fail everyone's questions alike. So the token that causes it goes without them. They are
missing from its answers, which liars could be anyway, and so they have time for the other tokens.

That begins before a node's queue would hold answers up. A batch that turns out to need a relieved
node asks it after all.
"""

from collections import deque
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np

from concordance.hub.nodes.outcome import Panel
from concordance.wire.messages import Capacity

_BEHIND_SHARE = 0.5  # of the time before the deadline. Hubs admit 0.4, and a node gives up at 0.7.
_HOLDUP_SHARE = 0.4  # of the leeway. The rest is for what other hubs have sent since a report.
_SLOWER = 0.95  # than the pace of admission, by more than the noise in timing
_RECENT, _BUSY = 40, 5  # a token is busy with so many of the last questions that a node could score


class Report(NamedTuple):
    """A node's latest account of its scorer."""

    capacity: Capacity
    sent_s: float  # of the batch that it was asked for with
    admitted_before: int

    def queueing_s(self, now_s: float) -> float:
        """How long one more question would wait for its call to begin."""
        ahead = self.capacity.held + 2 - self.capacity.at_once  # the report's own, and this one
        return max(ahead / self.capacity.rate_per_s - (now_s - self.sent_s), 0)

    @property
    def call_s(self) -> float:
        """How long a call usually takes."""
        return self.capacity.call_us / 1e6


def leeway(usual: Any, deadline: float) -> Any:
    """How much longer than usual a node may take without holding a question up. Takes arrays.

    A far node takes twice as long as a usual one, and twice that again to resend a packet.
    """
    return deadline / 8 + np.clip(3 * usual, 0, deadline / 3)


class Relief:
    """Follows who asks, and which nodes are slower than the pace."""

    def __init__(self) -> None:
        self._recent: deque[tuple[str, float]] = deque(maxlen=_RECENT)
        self._slower: dict[str, Report] = {}
        self._pace_per_s = 0.0
        self._longest_wait_s = 0.0

    def follow(
        self, reports: Mapping[str, Report], pace_per_s: float, panel: Panel, now_s: float
    ) -> None:
        """`pace_per_s` is the rate at which questions are admitted, or 0 if there is none."""
        most_per_s, self._pace_per_s = _SLOWER * pace_per_s, pace_per_s
        self._slower = {n: r for n, r in reports.items() if r.capacity.rate_per_s < most_per_s}
        if self._slower:
            waits_s = sorted(each.queueing_s(now_s) + each.call_s for each in reports.values())
            usual_s = waits_s[-panel.tolerated - 1]
            self._longest_wait_s = usual_s + _HOLDUP_SHARE * leeway(usual_s, panel.deadline_s)
            if not panel.has_useful_bound:  # then a skipped node can fill the set
                self._longest_wait_s = panel.deadline_s

    def nodes_for(self, token: str, now_s: float, deadline_s: float) -> tuple[str, ...]:
        """Notes a question of this token. Gives the nodes that it should skip, the worst first."""
        self._recent.append((token, now_s))
        room = {
            name: self._longest_queueing_s(report, deadline_s) - report.queueing_s(now_s)
            for name, report in self._slower.items()
            if now_s - report.sent_s < deadline_s  # by then, all that it held has expired
        }
        if not (behind := sorted((name for name in room if room[name] < 0), key=room.__getitem__)):
            return ()
        since_s = now_s - _RECENT / self._pace_per_s
        is_busy = sum(each == token and at_s >= since_s for each, at_s in self._recent) >= _BUSY
        return tuple(behind) if is_busy else ()

    def _longest_queueing_s(self, report: Report, deadline_s: float) -> float:
        in_time_s = _BEHIND_SHARE * (deadline_s - report.call_s)
        return max(min(in_time_s, self._longest_wait_s - report.call_s), 0)
