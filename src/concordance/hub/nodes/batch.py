"""One batch of questions, from its sending until each is closed. It knows no sockets or clocks.

    step = batch.handle(event, now_s)

`fanout.py` gives it the events, and does what each step says. A batch with no questions is a probe.

**The roll.** A node sends a receipt before it reads a batch, so the lack of one says nothing about
the questions. Such a node is *absent*: it is left out of every group, and the rule has `spare`
places to make up for it. The danger is in the timing. If an overdue node were let back in whenever
its scores beat the answer, liars could hurry or delay each answer, and so choose between two honest
groups. So a node that misses its timer is *marked*, and its receipt unmarks it only while more
nodes are marked than there are spare places, earliest receipt first. Let S be the honest nodes that
miss their timers, which liars can't influence. Then, once the roll is closed:

    either all of S is absent, or at least `spare` nodes are.

Either way the rule's groups may leave out every liar and all of S. If S is larger than `spare`, the
same holds for the `spare` of them whose receipts are last. That one group's set is in every answer.

An earlier question may be what has silenced a node, and the next is often on the same topic. So a
node that is *in doubt* is never marked. It is not awaited past its timer either, and is unfinished.

An attacker who sees a question first may cut off the nodes that know its answer. So if more nodes
have only just gone than there are spare places, the rule is told that those are unfinished. That
keeps every group above, since a whole vote is at least what a node adds to any cutoff. With a
useful size bound the spare places are filled first, or one liar that went with three stalled nodes
would get whole votes for all four.

**A question** passes three points, each once, and often the last two together:

    released  All but the tolerated nodes have replied, or it is closed. Its wait shows the load.
    settled   The hub waits no longer, and the responses are frozen.
    closed    Muted and unawaited nodes have had their time. Later replies are ignored.

To settle, it waits for every unmuted node that took it, never for the first K - A: eight liars and
eight honest nodes not waited for would make sixteen. It waits for muted, absent and stalled nodes
only while the replies in hand are too few to answer at all. A node has *stalled* if it took this
batch and then missed a later receipt, so a probe asks for one if no batch does.

**The hub's own delay** is no node's fault. Timers begin once every write has left. If that or a
wake-up comes very late, the batch goes again to those that have not taken it, with fresh timers.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping, Sequence, Set
from enum import Enum, auto

from msgspec import Struct
from msgspec.structs import replace

from concordance.epoch.fence import enough
from concordance.epoch.rule import Responses
from concordance.hub.nodes.inflight import Ending
from concordance.hub.nodes.outcome import Outcome, Panel
from concordance.hub.nodes.receipt_timers import ReceiptTimers, least_allowance_s
from concordance.hub.nodes.standstills import STANDSTILL_SHARE
from concordance.wire.messages import Decline, Reply

_MOST_GRACE_SHARE = 1 / 8  # of the deadline
_MOST_RESTARTS = 2


class Moment(Enum):
    """The events that come from the hub itself."""

    DUE = auto()  # always the first
    SENT = auto()  # the writes that a step asked for have all left
    WOKE = auto()  # the time that a step asked for has come


class Responded(Struct):
    """A node's replies to some of the questions. Only its first to each counts."""

    name: str
    responses: Iterable[Reply | Decline]


class Receipted(Struct):
    """A node's receipt."""

    name: str
    has_left: bool = False  # for another epoch or scorer
    is_busy: bool = False


class Overdue(Struct):
    """A node has missed an earlier batch's timer. Links keep order, so it is late here too."""

    name: str


class Lost(Struct):
    """A node's link has closed."""

    name: str


Event = Moment | Responded | Receipted | Overdue | Lost


class Release(Struct, frozen=True):
    """How a question came to be released, and what each seat had sent by then, and when."""

    ending: Ending
    replies: Sequence[bytes | None]
    waits_ms: Sequence[float | None]


class Step(Struct, frozen=True):
    """What follows from one event. Questions are named by their ids."""

    released: Sequence[tuple[int, Release]] = ()
    settled: Sequence[tuple[int, Outcome]] = ()
    closed: Sequence[tuple[int, Outcome]] = ()
    send: Collection[str] | None = None  # write the batch to these nodes, and then say `SENT`
    probe: Collection[str] = ()
    overdue: Collection[str] = ()  # later batches are to be told of these nodes
    wake_at_s: float | None = None


NOTHING = Step()


class Roll:
    """The receipts for one batch, from the unmuted nodes that are not quarantined."""

    def __init__(
        self, places: int, awaited: Iterable[str], unreachable: Set[str], in_doubt: Set[str]
    ) -> None:
        self._places = places
        self._in_doubt = in_doubt
        self._unmarked = set(awaited)  # with no receipt yet, and time left to send one
        self.unreceipted = self._unmarked.copy()  # those, and the overdue
        self._overdue: set[str] = set()  # marked, and may yet send a receipt
        self._returned: deque[str] = deque()  # marked, and have sent one since
        self.absent = set(unreachable - in_doubt)  # the marked; final once the roll is closed
        self.given_up: set[str] = set()  # in doubt, and would otherwise have been marked
        self.closed = not self._unmarked

    def take_receipt(self, name: str) -> None:
        """Counts a receipt. A late one unmarks its node only if the spare places run out."""
        if name in self._overdue:
            self._overdue.remove(name)
            self._returned.append(name)
        self._unmarked.discard(name)
        self.unreceipted.discard(name)
        self._update()

    def mark_overdue(self, name: str) -> None:
        """The node has missed its timer, for this batch or for an earlier one."""
        if name in self._unmarked:
            self._unmarked.remove(name)
            if name not in self._in_doubt:
                self._overdue.add(name)
            self._mark(name)

    def mark_gone(self, name: str) -> None:
        """No receipt will come."""
        if name in self.unreceipted:
            self._unmarked.discard(name)
            self._overdue.discard(name)
            self.unreceipted.remove(name)
            self._mark(name)

    def _mark(self, name: str) -> None:
        (self.given_up if name in self._in_doubt else self.absent).add(name)
        self._update()

    def _update(self) -> None:
        while self._returned and len(self.absent) > self._places:
            self.absent.remove(self._returned.popleft())
        self.closed = not self._unmarked and (len(self.absent) <= self._places or not self._overdue)


class _Tally:
    """What the nodes have said to one question so far."""

    def __init__(self, number: int, candidates: int, panel: Panel, asked: set[str]) -> None:
        self.id = number
        self.candidates = candidates
        self.replies: list[bytes | None] = [None] * len(panel.names)
        self.waits_ms: list[float | None] = [None] * len(panel.names)
        self.pending = asked.copy()
        self.excused = panel.muted  # and those that took the question and then stalled
        self.replied = self.confirmed = 0
        self.is_released = False
        self.outcome: Outcome | None = None  # once it is settled


class Batch:
    """`questions` has the number of candidates, by id. `timers` is only read.

    For those in `proven`, the nodes have already shown that the epoch is current. The nodes that
    are `long_away` went too early to have been picked for these questions. The `relieved`
    are not asked, and count as busy and unfinished. Those `being_checked` are left out by the
    hub's own choice, so they never use the budget. Of those, the `excused` are not reported
    as having gone together or as holding up the answer, which would be held against them.
    """

    def __init__(
        self,
        number: int,
        panel: Panel,
        questions: Mapping[int, int],
        timers: ReceiptTimers,
        asked: Iterable[str],
        in_doubt: Set[str] = frozenset(),
        quarantined: Set[str] = frozenset(),
        proven: Iterable[int] = (),
        long_away: Set[str] = frozenset(),
        relieved: frozenset[str] = frozenset(),
        being_checked: frozenset[str] = frozenset(),
        excused: frozenset[str] = frozenset(),
    ) -> None:
        self.number = number  # that its receipts carry
        self.panel = panel
        self.due_s = self.sent_s = 0.0  # of the first sending, and of the last
        self._timers = timers
        self._timers_s: Mapping[str, float] = {}
        self._asked = set(asked)
        self._long_away, self._being_checked, self._excused = long_away, being_checked, excused
        self._relieved = self._busy = relieved
        self._quarantined = panel.seats.keys() & quarantined
        unasked = panel.seats.keys() - self._asked - panel.muted if questions else set()
        places = _places_for_overdue(panel, len(unasked & quarantined))
        unreachable = unasked - quarantined - relieved
        self._roll = Roll(places, self._asked - panel.muted, unreachable, in_doubt)
        self._tallies = {id: _Tally(id, size, panel, self._asked) for id, size in questions.items()}
        for id in proven:
            self._tallies[id].confirmed = len(panel.names)
        self._lost: set[str] = set()
        self._expired = False
        self._restarts = 0
        self.is_in_burst = False  # of the hub's own making, which makes honest nodes miss receipts
        self._on_time_s = 0.0  # when the next wake-up would come, but for the hub's own delays
        self._grace_ends_s = math.inf  # until then, no node that took the batch is given up on

    @property
    def is_over(self) -> bool:
        """Whether no event can matter any more."""
        return not self._tallies and not self._roll.unreceipted

    def handle(self, event: Event, now_s: float) -> Step:
        """Takes one event, in the order of their coming."""
        roll, was_closed = self._roll, self._roll.closed
        changed: Iterable[_Tally] = ()
        match event:
            case Responded():
                changed = self._count(event.name, event.responses, now_s)
            case Receipted() if event.has_left:
                roll.mark_gone(event.name)
            case Receipted() if event.name in roll.unreceipted:
                roll.take_receipt(event.name)
                if event.is_busy:
                    self._busy |= {event.name}
            case Overdue():
                roll.mark_overdue(event.name)
            case Lost():
                roll.mark_gone(event.name)
                self._lost.add(event.name)
            case Moment.DUE:
                return self._begin(now_s)
            case Moment.SENT:
                interval_s = least_allowance_s(self.panel.deadline_s)
                self._on_time_s, self.sent_s = self.sent_s + interval_s, now_s
                return Step(wake_at_s=now_s + interval_s)
            case Moment.WOKE:
                return self._wake(now_s)
        if roll.closed and not was_closed:
            changed = self._tallies.values()
        return self._review(changed, now_s) if changed else NOTHING

    def _begin(self, now_s: float) -> Step:
        panel = self.panel
        self.due_s = self.sent_s = now_s
        if self._tallies and self._is_settled(next(iter(self._tallies.values()))):
            # Too few nodes are there, so spare them the work.
            step = self._review(self._tallies.values(), now_s, closes=True)
            self._roll.unreceipted.clear()
            return step
        if panel.spare:
            self._timers_s = self._timers.timers_s(now_s, panel.deadline_s, panel.tolerated)
            for name in self._timers.overdue:
                self._roll.mark_overdue(name)
        return Step(send=self._asked)

    def _count(self, name: str, responses: Iterable[Reply | Decline], now_s: float) -> list[_Tally]:
        """Returns the tallies that may have passed a point. This runs for every reply."""
        panel, roll, changed = self.panel, self._roll, []
        if name not in self._asked:
            return []
        if name in roll.unreceipted and not roll.closed:
            roll.mark_gone(name)  # it skipped its receipt, which no honest node does
        seat, wait_ms = panel.seats[name], (now_s - self.due_s) * 1000
        passed_over = len(roll.absent) + len(roll.given_up)
        for response in responses:
            tally = self._tallies.get(response.id)
            if tally is None or name not in (pending := tally.pending):
                continue
            pending.remove(name)
            tally.waits_ms[seat] = wait_ms
            if type(response) is Reply and panel.is_valid(response.support, tally.candidates):
                tally.replies[seat] = response.support
                tally.replied += 1
                tally.confirmed += response.confirmed
                is_awaiting = len(pending) > passed_over + len(tally.excused)
                if is_awaiting and tally.replied != panel.nearly_all:
                    continue
            changed.append(tally)
        return changed

    def _wake(self, now_s: float) -> Step:
        panel, roll, tallies = self.panel, self._roll, self._tallies.values()
        unsettled = [tally for tally in tallies if tally.outcome is None]
        stood_still = now_s - self._on_time_s > STANDSTILL_SHARE * panel.deadline_s
        if stood_still and unsettled and self._restarts < _MOST_RESTARTS:
            self._restarts, self.sent_s = self._restarts + 1, now_s
            silent = set().union(*(tally.pending for tally in unsettled))
            return Step(send=silent & (roll.unreceipted | panel.muted))
        wake_at_s = self.sent_s + panel.deadline_s
        if now_s >= wake_at_s:
            self._expired = True
            for name in list(roll.unreceipted):
                roll.mark_gone(name)
            return self._review(tallies, now_s, closes=True)
        overdue, probe = [], []
        for name in roll.unreceipted:
            if (due_s := self.sent_s + self._timers_s.get(name, math.inf)) > now_s:
                wake_at_s = min(wake_at_s, due_s)
            else:
                roll.mark_overdue(name)
                if self._timers.overdue.get(name, 0) < self.number:
                    overdue.append(name)
        if panel.spare and unsettled:
            probe = self._excuse_stalled(unsettled, now_s)
            wake_at_s = min(wake_at_s, now_s + least_allowance_s(panel.deadline_s))
        self._on_time_s = wake_at_s
        step = self._review(tallies, now_s)
        return replace(step, probe=probe, overdue=overdue, wake_at_s=wake_at_s)

    def _excuse_stalled(self, unsettled: list[_Tally], now_s: float) -> list[str]:
        """Stops waiting for the last nodes if they have stalled. Returns those that may yet."""
        panel, timers, running = self.panel, self._timers, []
        nearly_done = [tally for tally in unsettled if tally.replied >= panel.nearly_all]
        if nearly_done:  # a batch that was slow everywhere may keep the last nodes a little longer
            grace_s = min(now_s - self.sent_s, _MOST_GRACE_SHARE * panel.deadline_s)
            self._grace_ends_s = min(self._grace_ends_s, now_s + grace_s)
        for name in set().union(*map(self._awaited, nearly_done)):
            # A lost packet holds up later receipts too, and giving up on it would swell the set.
            resent_s = self.sent_s + self._timers_s.get(name, 0) + timers.resend_s(name)
            has_had_time = now_s >= max(resent_s, self._grace_ends_s) and not self.is_in_burst
            has_stalled = has_had_time and timers.overdue.get(name, 0) > self.number
            if has_stalled or name in self._lost or name in panel.unawaited:
                for tally in nearly_done:
                    tally.excused |= {name}
            else:
                running.append(name)
        return running

    def _review(self, tallies: Iterable[_Tally], now_s: float, *, closes: bool = False) -> Step:
        """Moves each of these questions past every point that it has reached."""
        released: list[tuple[int, Release]] = []
        settled, closed = [], []
        watched = self.panel.muted | self.panel.unawaited
        for tally in list(tallies):
            outcome = earlier = tally.outcome
            if earlier is None and self._is_settled(tally):
                outcome = tally.outcome = self._freeze(tally, now_s)
                settled.append((tally.id, outcome))
            is_closed = outcome is not None and (
                closes
                or not tally.pending
                or (outcome.answerable and tally.pending.isdisjoint(watched))
            )
            is_nearly_done = tally.replied >= self.panel.nearly_all
            if not tally.is_released and (is_nearly_done or is_closed):
                tally.is_released = True
                lapse: Ending = "expired" if self._expired else "abandoned"
                ending = "replied" if is_nearly_done else lapse
                released.append((tally.id, Release(ending, tally.replies[:], tally.waits_ms[:])))
            if outcome is not None and is_closed:
                del self._tallies[tally.id]
                closed.append((tally.id, _updated(earlier, tally) if earlier else outcome))
        return Step(released, settled, closed)

    def _awaited(self, tally: _Tally) -> set[str]:
        return tally.pending - tally.excused - self._roll.absent - self._roll.given_up

    def _is_answerable(self, tally: _Tally) -> bool:
        return enough(tally.replied, tally.confirmed, len(tally.replies), self.panel.budget)

    def _is_settled(self, tally: _Tally) -> bool:
        if not tally.pending or self._expired:
            return True
        if self.panel.epoch <= 0:
            return False  # calibration and replays want every reply that comes in time
        if tally.replied + len(tally.pending) < self.panel.quorum:
            return True
        if not self._roll.closed or self._awaited(tally) or not self._is_answerable(tally):
            return False
        # An absent node's reply is let in only once nobody else could make up the quorum.
        on_time = tally.replied - len(self._late_seats(tally))
        return on_time >= self.panel.quorum or tally.pending <= self._roll.absent

    def _late_seats(self, tally: _Tally) -> list[int]:
        seats = self.panel.seats_of(self._roll.absent)
        return [seat for seat in seats if tally.replies[seat] is not None]

    def _freeze(self, tally: _Tally, now_s: float) -> Outcome:
        panel, roll, replies = self.panel, self._roll, tuple(tally.replies)
        responses, just_gone = Responses(replies), roll.absent - self._long_away
        went_together = frozenset(just_gone if len(just_gone) > panel.spare > 0 else ())
        if len(roll.absent) > panel.spare > 0:
            went_together |= self._being_checked & roll.absent
        if tally.replied < len(replies) or roll.absent:
            used = list(replies)
            for seat in self._late_seats(tally)[: max(tally.replied - panel.quorum, 0)]:
                used[seat] = None
            silent = {name for name, each in zip(panel.names, replies, strict=True) if each is None}
            unfinished = silent - roll.absent - panel.muted - self._quarantined
            gone = sorted(name for name in went_together if used[panel.seats[name]] is None)
            free = max(panel.spare - len(roll.absent - went_together), 0)
            unfinished.update(gone[free:] if panel.has_useful_bound else gone)
            quarantined = panel.seats_of(self._quarantined)
            responses = Responses(tuple(used), panel.seats_of(unfinished), quarantined)
        return Outcome(
            panel,
            tally.candidates,
            responses,
            answerable=self._is_answerable(tally),
            answer_ms=(now_s - self.due_s) * 1000,
            replies=replies,
            waits_ms=tuple(tally.waits_ms),
            pending=frozenset(tally.pending),
            absent=frozenset(roll.absent),
            unreceipted=frozenset(roll.unreceipted),
            busy=self._busy,
            expired=self._expired,
            went_together=went_together - self._excused,
            relieved=self._relieved,
            excused=self._excused,
        )


def _updated(outcome: Outcome, tally: _Tally) -> Outcome:
    replies, waits_ms = tuple(tally.replies), tuple(tally.waits_ms)
    return replace(outcome, replies=replies, waits_ms=waits_ms, pending=frozenset(tally.pending))


def _places_for_overdue(panel: Panel, quarantined: int) -> int:
    """How many nodes the roll may pass over.

    An absent node's reply is let in if nothing else makes up the quorum, and it then loses its
    spare place. That is harmless only if it stands in for a liar that took the question. So the
    nodes passed over must fit in the budget beside the quarantined ones and `spare` that fail.
    """
    if not quarantined:
        return panel.spare
    return max(min(panel.spare, panel.budget - panel.spare - quarantined), 0)
