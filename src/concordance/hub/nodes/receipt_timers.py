"""How long each node has to send a receipt, and which nodes are overdue. It knows no clock.

A node's timer follows its own link, so a distant hospital is not passed over, and a liar can
lengthen no timer but its own. One link that is far slower than the rest counts as stalled.
"""

import math
from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

_SAMPLES = 64
_REFRESH_S = 0.1
_TIMES_THE_JITTER = 3
# As shares of the deadline: the least allowance over a link's best time, and a timer that any link
# may have whatever the others' are.
_LEAST_ALLOWANCE_SHARE = 1 / 40
_ALWAYS_ALLOWED_SHARE = 1 / 3
_TIMES_THE_OTHERS = 2
_ROUND_TRIPS_TO_RESEND = 2  # TCP takes a little over one


def least_allowance_s(deadline_s: float) -> float:
    """No timer is shorter. It is also how often a batch looks for stalled nodes."""
    return _LEAST_ALLOWANCE_SHARE * deadline_s


@dataclass(slots=True)
class _History:
    times_s: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLES))
    sampled_s: float = -math.inf
    received: int = 0  # the number of its last receipt
    next_probe_s: float = -math.inf

    def timer_s(self, least_s: float) -> float:
        times_s = sorted(self.times_s)
        jitter_s = times_s[len(times_s) * 9 // 10] - times_s[0]
        return times_s[0] + max(least_s, _TIMES_THE_JITTER * jitter_s)


class ReceiptTimers:
    """The recent receipts of every link. Receipts are numbered in the order they are asked for."""

    def __init__(self) -> None:
        self._histories: defaultdict[str, _History] = defaultdict(_History)
        self._last_asked: dict[str, int] = {}
        self._timers_s: Mapping[str, float] = {}
        self._refresh_s = -math.inf
        self.overdue: dict[str, int] = {}  # by node: the highest number whose timer it has missed

    def timers_s(self, now_s: float, deadline_s: float, tolerated: int) -> Mapping[str, float]:
        """The timers for a batch sent now. They never change after, and a new link has none."""
        if now_s >= self._refresh_s:
            self._refresh_s = now_s + _REFRESH_S
            own_s = {
                name: history.timer_s(least_allowance_s(deadline_s))
                for name, history in self._histories.items()
                if history.times_s
            }
            # The longest timer that `tolerated` bad nodes can't have raised.
            others_s = max(sorted(own_s.values())[: -tolerated or None], default=math.inf)
            most_s = max(_ALWAYS_ALLOWED_SHARE * deadline_s, _TIMES_THE_OTHERS * others_s)
            self._timers_s = {name: min(timer_s, most_s) for name, timer_s in own_s.items()}
        return self._timers_s

    def resend_s(self, name: str) -> float:
        """How much later than its timer a lost packet can make the node."""
        return _ROUND_TRIPS_TO_RESEND * min(self._histories[name].times_s, default=0)

    def ask(self, names: Iterable[str], number: int) -> None:
        """Notes that these nodes were sent the batch or probe with this number."""
        self._last_asked.update(dict.fromkeys(names, number))

    def take_probe(self, name: str, now_s: float, deadline_s: float) -> bool:
        """Whether to probe the node: not if it owes a receipt, or was probed a moment ago."""
        history = self._histories[name]
        if now_s < history.next_probe_s or self._owes_receipt(name):
            return False
        history.next_probe_s = now_s + least_allowance_s(deadline_s)
        return True

    def miss(self, name: str, number: int) -> None:
        """Marks the node as overdue for the batch with this number."""
        self.overdue[name] = max(number, self.overdue.get(name, 0))

    def receive(self, name: str, number: int, sent_s: float, now_s: float) -> None:
        """`sent_s` is when the receipt was asked for, or minus infinity if that is forgotten."""
        history = self._histories[name]
        history.received = number
        # A stall delays every receipt that is asked for during it, and must count only once.
        if sent_s > history.sampled_s:
            history.times_s.append(now_s - sent_s)
            history.sampled_s = now_s
        if name in self.overdue:
            in_time = now_s - sent_s <= self._timers_s.get(name, math.inf)
            if in_time or not self._owes_receipt(name):
                del self.overdue[name]

    def forget(self, name: str) -> None:
        """The node's link has closed."""
        for by_name in (self._histories, self._last_asked, self.overdue):
            by_name.pop(name, None)

    def _owes_receipt(self, name: str) -> bool:
        return self._histories[name].received < self._last_asked.get(name, 0)
