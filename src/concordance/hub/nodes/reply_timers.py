"""How long each node usually takes to reply, and which nodes are overdue. It knows no clock.

A node's timer follows its own replies, so a distant hospital is not passed over, and a liar can
lengthen no timer but its own. One that is far slower than the rest counts as stalled.
"""

import math
from collections import defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from statistics import median
from typing import NamedTuple

from concordance.hub.nodes.outcome import Panel

_SAMPLES = 64
_REFRESH_S = 0.1
_TIMES_THE_JITTER = 9  # from the median to the upper quartile. Lost packets delay a tenth or more.
_TIMES_THE_OTHERS = 3
_RESENDING_SHARE = 0.3  # of the longest round trip
# A plug-in that is at work may overrun its timer on so many batches, and then on few.
_MOST_EXCUSES = 200
_EXCUSES_PER_BATCH = 0.001
# As shares of the deadline: the least allowance over a node's best time, the time of a node that
# has an excuse, and the most extra for an estimate.
_LEAST_ALLOWANCE_SHARE = 1 / 40
_ALWAYS_ALLOWED_SHARE = 1 / 3
_MOST_GRACE_SHARE = 1 / 8
_RUNNING_SHARE = 1 / 16  # after its last report


def least_allowance_s(deadline_s: float) -> float:
    """No timer is shorter."""
    return _LEAST_ALLOWANCE_SHARE * deadline_s


def always_allowed_s(deadline_s: float) -> float:
    """The least time of a plug-in at work."""
    return _ALWAYS_ALLOWED_SHARE * deadline_s


def with_grace_s(time_s: float, deadline_s: float) -> float:
    """A time that is only an estimate, and up to as long again."""
    return time_s + min(time_s, _MOST_GRACE_SHARE * deadline_s)


class Timer(NamedTuple):
    """One node's times, from the sending of a question."""

    best_s: float
    allowed_s: float


@dataclass(slots=True)
class _History:
    times_s: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLES))
    sampled_s: float = -math.inf

    def timer(self, least_s: float) -> Timer:
        times_s = sorted(self.times_s)
        best_s, usual_s, slow_s = (times_s[len(times_s) * each // 4] for each in (0, 2, 3))
        return Timer(
            best_s, max(best_s + least_s, usual_s + _TIMES_THE_JITTER * (slow_s - usual_s))
        )


class ReplyTimers:
    """The recent replies of every link to live questions."""

    def __init__(self) -> None:
        self._histories: defaultdict[str, _History] = defaultdict(_History)
        self._timers: Mapping[str, Timer] = {}
        self._untimed = Timer(0, math.inf)  # for a new link
        self._refresh_s = -math.inf
        self._reported_s: dict[str, float] = {}
        self._excused: defaultdict[str, float] = defaultdict(float)  # it outlasts a link
        self.resending_s = 0.0  # by then, many replies that a lost packet held up have come
        self.stalled: set[str] = set()  # each was very late, and has met no timer since
        self.overdue: set[str] = set()  # each was passed over, and has met no timer since

    def refresh(self, panel: Panel, now_s: float) -> None:
        """Call it before a batch is sent."""
        if now_s < self._refresh_s:
            return
        least_s = least_allowance_s(panel.deadline_s)
        own = {name: history.timer(least_s) for name, history in self._histories.items()}
        self._refresh_s = now_s + _REFRESH_S if len(own) >= panel.nearly_all else now_s
        # The longest that the tolerated bad nodes can't have raised.
        others_s = max(sorted(e.allowed_s for e in own.values())[: panel.nearly_all], default=0)
        most_s = _MOST_GRACE_SHARE * panel.deadline_s + _TIMES_THE_OTHERS * others_s
        self._timers = {n: Timer(min(a, most_s), min(b, most_s)) for n, (a, b) in own.items()}
        self._untimed = Timer(0, most_s)
        awaited = (each for name, each in self._timers.items() if name not in self.overdue)
        furthest_s = max((each.best_s for each in awaited), default=0)
        more_s = _RESENDING_SHARE * furthest_s
        self.resending_s = furthest_s + more_s if more_s > least_s else 0

    def usual_waits_s(self) -> dict[str, float]:
        """The median of each node's recent waits."""
        return {name: median(each.times_s) for name, each in self._histories.items()}

    def of(self, name: str) -> Timer:
        """The node's timer, as of the last refresh."""
        return self._timers.get(name, self._untimed)

    def receive(self, name: str, sent_s: float, now_s: float) -> None:
        """The node has responded to a question that was sent at `sent_s`."""
        history = self._histories[name]
        # A stall delays every question that is sent during it, and must count only once.
        if sent_s > history.sampled_s:
            history.times_s.append(now_s - sent_s)
            history.sampled_s = now_s

    def note_report(self, name: str, now_s: float) -> None:
        """A plug-in's node has reported its load."""
        self._reported_s[name] = now_s
        self._excused[name] = max(self._excused[name] - _EXCUSES_PER_BATCH, 0)

    def has_excuses(self, name: str) -> bool:
        """Whether its reports still earn it more time. A liar's would hold up every answer."""
        return self._excused[name] < _MOST_EXCUSES

    def excuse(self, name: str) -> None:
        """A batch has waited past the node's timer, because of its reports."""
        self._excused[name] += 1

    def running_until_s(self, name: str, deadline_s: float) -> float:
        """A node that keeps reporting has not stalled, however slow its scorer is."""
        return self._reported_s.get(name, -math.inf) + _RUNNING_SHARE * deadline_s

    def forget(self, name: str) -> None:
        """The node's link has closed."""
        self._histories.pop(name, None)
        self._reported_s.pop(name, None)
        self.overdue.discard(name)
        self.stalled.discard(name)
