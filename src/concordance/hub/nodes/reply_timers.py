"""How long each node usually takes to reply, and which nodes are overdue. It knows no clock.

A node's timer follows its own replies, so it allows for distance and jitter, and a liar can
lengthen no timer but its own. One that is far slower than the rest counts as stalled.

A node is likely to reply while its timer runs. After that it may yet, for as long as a lost packet
would hold up its link. Either wait ends sooner if the likely replies together are worth less.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from concordance.hub.nodes.outcome import Panel

_SAMPLES = 64
_REFRESH_S = 0.1
_TIMES_THE_JITTER = 9  # from the median to the upper quartile. Lost packets delay a tenth or more.
_RESENDING_TRIPS = 2  # for which a lost packet may hold up its link
_CHANCE_IF_RESENT = 1 / 3  # that such a reply comes soon enough to matter
_FEW_REPLIES = 4  # a node that is slow, or has an excuse, is given no longer than so many are worth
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


class ReplyTimers:
    """The recent replies of every link to live questions."""

    def __init__(self) -> None:
        # A row for each node, in one block, since scattered floats cost a cache miss each.
        self._rows: dict[str, int] = {}
        self._times_s = np.empty((0, _SAMPLES))
        self._counts: list[int] = []
        self._sampled_s: list[float] = []
        self._timers: dict[str, tuple[float, float]] = {}
        self._distances: dict[str, int] = {}  # the least times ever, in steps, so that order lasts
        self._order: tuple[list[str], dict[str, int], list[str]] = [], {}, []  # the last one
        self._untimed = Timer(0, math.inf)  # for a new link
        self._refresh_s = -math.inf
        self._reported_s: dict[str, float] = {}
        self._excused: defaultdict[str, float] = defaultdict(float)  # it outlasts a link
        self._heard_s: dict[str, float] = {}
        self._least_s, self._few_s = 0.0, math.inf
        # The longest median that the tolerated bad nodes can't have raised, and the longest timer.
        self.usual_s, self.most_s = 0.0, math.inf
        self.stalled: set[str] = set()  # each was very late, and has met no timer since
        self.overdue: set[str] = set()  # each was passed over, and has met no timer since

    def refresh(self, panel: Panel, now_s: float) -> None:
        """Call it before a batch is sent."""
        if now_s < self._refresh_s:
            return
        least_s = self._least_s = least_allowance_s(panel.deadline_s)
        names, (best_s, usual_s, slow_s) = self._quartiles()
        self._refresh_s = now_s + _REFRESH_S if len(names) >= panel.nearly_all else now_s
        allowed_s = np.maximum(best_s + least_s, usual_s + _TIMES_THE_JITTER * (slow_s - usual_s))
        self.usual_s = max(sorted(usual_s.tolist())[: panel.nearly_all], default=0)
        others_s, self._few_s = self.usual_s + least_s, panel.worth_s(_FEW_REPLIES)
        more_s = _MOST_GRACE_SHARE * panel.deadline_s + min(2 * others_s, self._few_s)
        most_s = self.most_s = others_s + more_s
        own = zip(*np.minimum([best_s, allowed_s], most_s).tolist(), strict=True)
        self._timers, self._untimed = dict(zip(names, own, strict=True)), Timer(0, most_s)
        steps = zip(names, (best_s // least_s).clip(0).astype(int).tolist(), strict=True)
        self._distances = {name: min(now, self._distances.get(name, now)) for name, now in steps}

    def farthest_first(self, names: list[str]) -> list[str]:
        """The order in which to write, so that far replies travel while the rest is written."""
        if self._order[:2] != (names, distances := self._distances):
            self._order = names, dict(distances), sorted(names, key=lambda n: -distances.get(n, 0))
        return self._order[2]

    def usual_waits_s(self) -> dict[str, float]:
        """The median of each node's recent waits."""
        names, (_, usual_s, _) = self._quartiles()
        return dict(zip(names, usual_s.tolist(), strict=True))

    def _quartiles(self) -> tuple[list[str], NDArray[np.float64]]:
        """The nodes that have any times. Then their least, their medians and upper quartiles."""
        counts = np.array(self._counts, np.intp).clip(0, _SAMPLES)
        rows = counts.nonzero()[0]
        places = counts[rows] * [[0], [2], [3]] // 4
        return [*compress(self._rows, self._counts)], np.sort(self._times_s)[rows, places]

    def of(self, name: str, worth_s: float = math.inf) -> Timer:
        """The node's timer as of the last refresh, for a wait that is worth so much."""
        best_s, allowed_s = self._timers.get(name, self._untimed)
        until_s = self._worth_until_s(best_s, worth_s)
        return Timer(min(best_s, until_s), min(allowed_s, until_s))

    def resent_by_s(self, name: str, sent_s: float, worth_s: float) -> float:
        """Until when a reply that a lost packet has held up may come, and is worth waiting for."""
        best_s = self._timers.get(name, self._untimed)[0]
        until_s = self._held_until_s(name, best_s, sent_s)
        if until_s <= sent_s:
            return sent_s
        return min(until_s, sent_s + self._worth_until_s(best_s, worth_s), sent_s + self.most_s)

    def _held_until_s(self, name: str, best_s: float, sent_s: float) -> float:
        from_s = self._heard_s.get(name, -math.inf) if name in self.overdue else sent_s + best_s
        return from_s + _RESENDING_TRIPS * best_s if best_s < self.most_s else sent_s

    def _worth_until_s(self, best_s: float, worth_s: float) -> float:
        own_s = max(max(best_s, self.usual_s) + worth_s, best_s + self._least_s)
        return min(own_s, self.usual_s + max(worth_s, self._few_s, self._least_s))

    def likely_replies(self, names: Iterable[str], sent_s: float, now_s: float) -> float:
        """About how many of these pending nodes a further wait would bring in."""
        likely, waited_s = 0.0, now_s - sent_s
        for name in names:
            best_s, allowed_s = self._timers.get(name, self._untimed)
            if waited_s <= allowed_s and name not in self.overdue:
                likely += 1
            elif now_s <= self._held_until_s(name, best_s, sent_s):
                likely += _CHANCE_IF_RESENT
        return likely

    def as_if_asked_s(self, names: Sequence[str], came_s: Mapping[int, float]) -> list[float]:
        """When each of these seats' responses came, less its node's best time."""
        timer, untimed = self._timers.get, self._untimed
        return [at_s - timer(names[seat], untimed)[0] for seat, at_s in came_s.items()]

    def receive(self, came_s: Mapping[str, float], sent_s: float) -> None:
        """These nodes have responded, at these times, to a question that was sent at `sent_s`."""
        rows, counts, sampled_s = self._rows, self._counts, self._sampled_s
        self._heard_s.update(came_s)
        for name, at_s in came_s.items():
            if (row := rows.get(name)) is None:
                row = rows[name] = len(rows)
                self._times_s = np.vstack([self._times_s, np.full(_SAMPLES, math.inf)])
                counts.append(0)
                sampled_s.append(-math.inf)
            # A stall delays every question that is sent during it, and must count only once.
            if sent_s > sampled_s[row]:
                self._times_s[row, counts[row] % _SAMPLES] = at_s - sent_s
                counts[row] += 1
                sampled_s[row] = at_s

    def note_report(self, name: str, now_s: float) -> None:
        """A plug-in's node has reported its load."""
        self._reported_s[name] = now_s
        self._excused[name] = max(self._excused[name] - _EXCUSES_PER_BATCH, 0)

    def has_excuses(self, name: str) -> bool:
        """Whether its reports still earn it more time. A liar's would hold up every answer."""
        return self._excused[name] < _MOST_EXCUSES

    @property
    def most_excused_s(self) -> float:
        """From the sending. Among many nodes, one is nearly always behind and still reporting."""
        return self.usual_s + self._few_s

    def excuse(self, name: str) -> None:
        """A batch has waited past the node's timer, because of its reports."""
        self._excused[name] += 1

    def running_until_s(self, name: str, deadline_s: float) -> float:
        """A node that keeps reporting has not stalled, however slow its scorer is."""
        return self._reported_s.get(name, -math.inf) + _RUNNING_SHARE * deadline_s

    def forget(self, name: str) -> None:
        """The node's link has closed."""
        if (row := self._rows.get(name)) is not None:
            self._times_s[row], self._counts[row] = math.inf, 0
        self._reported_s.pop(name, None)
        self._distances.pop(name, None)
        self.overdue.discard(name)
        self.stalled.discard(name)
