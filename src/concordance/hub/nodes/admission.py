"""Decides which questions go to the nodes, and shares the nodes' time between tokens.

Load is shed here, and never after a node has seen the question. A later refusal would let liars
choose, by timing, which questions are answered.

There is one account of the work that is out, and three signs that the nodes are full. While none
shows, every question goes. Then only those of tokens under an equal share do.

The first is a limit on *places*, of which a question takes more the longer it keeps a node busy. It
follows the waits of all but the tolerated nodes, so liars can't move it.

That alone would feed the slowest honest nodes more than they can score. So a question *lags* from
when the others have replied until it is settled, and its places then count several times over,
against a fixed limit. Liars can make every question lag, so none lags for long.

A slow scorer is swamped before its first late reply. So the last sign, the *room*, counts
questions by what each load report says that its node holds and can score.
"""

import math
from collections import Counter, OrderedDict
from collections.abc import Container, Sequence

from concordance.hub.nodes.batch import Release
from concordance.hub.nodes.callers import holder_of
from concordance.hub.nodes.inflight import InflightLimit, Stay
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.relief import Relief, Report
from concordance.hub.refusal import overloaded
from concordance.wire.api import MAX_REQUEST_BYTES
from concordance.wire.bucket import Bucket
from concordance.wire.channel import WITH_NODE
from concordance.wire.familiar import Familiar
from concordance.wire.messages import Capacity

_MOST_PLACES = 4_096
_QUEUEING_SHARE = 0.3  # of the deadline. Work that would take this long fills every place.
_ROOM_SHARE = 0.4  # of the time that a call of the scorer leaves before the deadline
_FADING = 0.98
_LAG_WEIGHT = 3  # each of three hubs feeds the same nodes
_LONGEST_LAG_SHARE = 0.5  # of the deadline
_BYTES_IN_A_PLACE = 512
# Whatever the shares allow, honest nodes must not look as if they had stopped reading.
_PLACES_IN_A_LINK = (WITH_NODE.backlog_limit_bytes - 2 * MAX_REQUEST_BYTES) // _BYTES_IN_A_PLACE
# What the built-in scorer spends at worst, by benchmarks/costly_text.py. The limit follows the
# real waits, so these need only be roughly right.
_ORDINARY_S = 0.5e-3  # what the first place pays for
_CHARACTER_S = 1e-6
_FURTHER_BYTE_S = 3e-6  # of a character in UTF-8. In Chinese, each character is a word.
_LONGEST_READING_S = 25e-3
_NEW_CANDIDATE_S = 1e-3
_MOST_DISCOUNT = 32  # for a plug-in, whose costs are unknown, if it scores many questions at once


class Shares:
    """How much of one limit each token holds."""

    def __init__(self) -> None:
        self.total = 0
        self._held: dict[str, Counter[int]] = {}  # by token, and then by order of size
        self._capacity = 0  # the least total since the limit last had room
        self._costliest = 0.0  # of the latest questions. It fades with each that enters.

    def allows(self, token: str, amount: int, *, is_full: bool, may_be_cheap: bool = True) -> bool:
        """A token within its share goes past a full limit, and the others then wait for longer.

        Until the total is twice the capacity, so does a token's only question, however costly.
        So does one that is cheaper than those which fill its share, since callers share tokens.
        """
        if not (is_full and self.total):
            self._capacity = self.total + amount
            return True
        self._capacity, held = min(self._capacity, self.total), self._held.get(token, Counter())
        # Any token may have one question out, so the others may hold a part of the costliest.
        is_slight = 2 * (held.total() + amount) <= self._costliest
        if may_be_cheap and is_slight and self.total < 2 * self._costliest:
            return True
        share = self._capacity / (len(self._held) + (not held))
        if held.total() + amount <= share:
            return True
        no_larger = sum(each for order, each in held.items() if order <= amount.bit_length())
        is_cheap = may_be_cheap and no_larger + amount <= share / 2
        return (is_cheap or not held) and self.total < 2 * self._capacity

    def add(self, token: str, amount: int) -> None:
        """A negative amount gives it back."""
        self.total += amount
        if amount > 0:
            self._costliest = max(amount, _FADING * self._costliest)
        held = self._held.get(token) or self._held.setdefault(token, Counter())
        held[amount.bit_length()] += amount
        if not held.total():
            del self._held[token]


class Admission:
    """One hub's door. It knows no clock."""

    def __init__(self) -> None:
        self._limit = InflightLimit(
            smallest=8, first=_MOST_PLACES, largest=_MOST_PLACES, queueing_share=_QUEUEING_SHARE
        )
        self._shares = Shares()
        self._least_weight = 1  # of a question, so that a slow scorer's deadline takes every place
        self._discount = 1.0  # a plug-in doubles it by scoring a limit's worth promptly
        self._halved_s = -math.inf
        self._familiar = Familiar()
        self._lagging: OrderedDict[Stay, float] = OrderedDict()  # with when each stops counting
        self._lagging_places = 0
        self._round_trips_s: dict[str, float] = {}  # the best on each node's link
        self._reports: dict[str, Report] = {}
        self._room: Bucket | None = None  # with too few reports, there is no end to it
        self._room_is_stale = False
        self.relief = Relief()
        self.admitted = 0
        self.shed = 0

    def check(
        self, token: str, now_s: float, places: int = 1, *, may_be_cheap: bool = True
    ) -> None:
        """Raises `overloaded` unless this token may ask now."""
        is_full = self._lags_too_much(now_s) or self._limit.full
        is_full |= self._room is not None and self._room.wait_s(now_s) > 0
        out = self._limit.inside + self._lagging_places
        if out >= _PLACES_IN_A_LINK or not self._shares.allows(
            token, max(places, self._least_weight), is_full=is_full, may_be_cheap=may_be_cheap
        ):
            self.shed += 1
            raise overloaded()

    def enter(
        self,
        token: str,
        now_s: float,
        panel: Panel,
        question: str,
        unnumbered: Sequence[str] = (),
        *,
        again: bool = False,
    ) -> Stay:
        """Lets a question in, or raises `overloaded`. One that is asked `again` always goes."""
        places = self._places_for(panel, question, unnumbered)
        holder = holder_of(token, panel.service)
        if not again:
            if self._room_is_stale:
                self._room, self._room_is_stale = self._estimate_room(panel, now_s), False
            self.check(holder, now_s, places)
            self.admitted += 1
            if self._room and not self._room.take(now_s):
                self._room.add(-1)  # a debt, which is paid before there is room again
        stay = self._limit.enter(places, token)
        stay.holder, stay.weight = holder, max(places, self._least_weight)
        self._shares.add(holder, stay.weight)
        return stay

    def release(
        self, stay: Stay, release: Release, panel: Panel, entered_s: float, now_s: float
    ) -> None:
        """Learns from the question's wait. It then lags until `settle`."""
        queueing_s = self._queueing_s(release, panel, now_s - entered_s)
        allowed_s = _QUEUEING_SHARE * panel.deadline_s
        self._limit.leave(stay, release.ending, entered_s, now_s, panel.deadline_s, queueing_s)
        if stay.places > 1 and release.ending == "replied" and queueing_s <= allowed_s:
            self._discount = min(self._discount * (1 + stay.places / _MOST_PLACES), _MOST_DISCOUNT)
        elif stay.places > 1 and entered_s >= self._halved_s:  # or it was out before the last cut
            self._discount, self._halved_s = max(self._discount / 2, 1), now_s
        self._lagging[stay] = now_s + _LONGEST_LAG_SHARE * panel.deadline_s
        self._lagging_places += stay.places

    def settle(self, stay: Stay) -> None:
        """If the question lagged, its token gets its share back."""
        if self._lagging.pop(stay, None) is not None:
            self._lagging_places -= stay.places
            self._shares.add(stay.holder, -stay.weight)

    def note_round_trip(self, names: Sequence[str], took_s: float) -> None:
        """These nodes' responses came this long after they were asked for."""
        for name in names:
            if took_s < self._round_trips_s.get(name, math.inf):
                self._round_trips_s[name] = took_s

    def forget(self, name: str) -> None:
        """The node's link has closed."""
        self._round_trips_s.pop(name, None)
        self.note_capacity(name, None)

    def keep_reports_of(self, asked: Container[str], muted: Container[str]) -> None:
        """Only unmuted nodes that are asked send any. Another's would grow ever more wrong."""
        for name in [each for each in self._reports if each in muted or each not in asked]:
            self.note_capacity(name, None)

    def note_capacity(
        self, name: str, capacity: Capacity | None, sent_s: float = 0, admitted_before: int = 0
    ) -> None:
        """Keeps a node's latest account of its scorer. None withdraws it."""
        if capacity is not None:
            self._reports[name] = Report(capacity, sent_s, admitted_before)
        elif self._reports.pop(name, None) is None:
            return
        self._room_is_stale = True

    def note_answered(self, unnumbered: Sequence[str]) -> None:
        """The nodes have now prepared these candidates."""
        self._familiar.note(unnumbered)

    def _lags_too_much(self, now_s: float) -> bool:
        while self._lagging and self._lagging[oldest := next(iter(self._lagging))] <= now_s:
            self.settle(oldest)
        return self._limit.inside + _LAG_WEIGHT * self._lagging_places >= _MOST_PLACES

    def _queueing_s(self, release: Release, panel: Panel, took_s: float) -> float:
        """How long the question has queued at more than the tolerated nodes, at most.

        Each node is set against its own distance and scorer, so none can make another look late.
        """
        if took_s <= _QUEUEING_SHARE * panel.deadline_s:
            return took_s
        queued_s = []
        for name, wait_ms in zip(panel.names, release.waits_ms, strict=True):
            wait_s = took_s if wait_ms is None else wait_ms / 1000
            call_s = report.call_s if (report := self._reports.get(name)) else 0
            queued_s.append(wait_s - self._round_trips_s.get(name, 0) - call_s)
        return max(sorted(queued_s)[: panel.nearly_all], default=took_s)

    def _places_for(self, panel: Panel, question: str, unnumbered: Sequence[str]) -> int:
        size = len(question.encode())
        for_bytes = (size + len("".join(unnumbered).encode())) // _BYTES_IN_A_PLACE
        new = sum(
            text not in self._familiar and not (panel.numbering and panel.numbering.pack([text]))
            for text in unnumbered
        )
        reading_s = len(question) * _CHARACTER_S + (size - len(question)) * _FURTHER_BYTE_S
        work_s = min(reading_s, _LONGEST_READING_S) + new * _NEW_CANDIDATE_S - _ORDINARY_S
        place_s = _QUEUEING_SHARE * panel.deadline_s / _MOST_PLACES
        if work_s > 0 and len(self._reports) >= panel.nearly_all:  # the built-in scorer sends none
            at_once = sorted(each.capacity.at_once for each in self._reports.values())
            self._discount = min(self._discount, at_once[-panel.nearly_all])
            work_s /= self._discount
        return 1 + min(max(int(work_s / place_s), for_bytes), _MOST_PLACES)

    def _estimate_room(self, panel: Panel, now_s: float) -> Bucket | None:
        """The budget's worth of nodes is left out of each figure, so liars can't shut the door.

        An answer needs all the others, so they set the pace. But with liars' help, one honest node
        that is far slower than the rest would then set it. The slack leaves those out as well.
        """
        if len(self._reports) <= panel.tolerated:
            self.relief.follow({}, 0, panel, now_s)
            self._least_weight = 1
            return None
        rates_per_s, when_idle, left = [], [], []
        for capacity, sent_s, admitted_before in self._reports.values():
            done = (now_s - sent_s) * capacity.rate_per_s
            held = max(capacity.held + self.admitted - admitted_before - done, 0)
            rates_per_s.append(capacity.rate_per_s)
            when_idle.append(capacity.finishes_by(panel.deadline_s, _ROOM_SHARE))
            left.append(when_idle[-1] - held)
        usual_per_s = sorted(rates_per_s)[panel.tolerated]
        far_slower = sum(2 * rate_per_s < usual_per_s for rate_per_s in rates_per_s)
        left_out = panel.budget + min(far_slower, panel.slack)
        pace_per_s = sorted(rates_per_s)[left_out]
        self.relief.follow(self._reports, pace_per_s, panel, now_s)
        self._least_weight = math.ceil(_MOST_PLACES / max(pace_per_s * panel.deadline_s, 1))
        return Bucket(*(sorted(each)[left_out] for each in (rates_per_s, when_idle, left)))
