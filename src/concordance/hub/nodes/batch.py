"""One batch of questions, from its sending until each is closed. It knows no sockets or clocks.

    step = batch.handle(event, now_s)

`fanout.py` gives it the events, and does what each step says. Each node has one `NodeState` for
each question. A node with no reply gets a whole vote, so nothing here bears on coverage. The wait
only trades time against the size of the set.

**A question** passes three points, each once, and often the last two together:

    released  All but the tolerated nodes have replied, or it is closed. Its wait shows the load.
    settled   The hub waits no longer, and the replies that count are frozen.
    closed    Every node has responded, or has had until the deadline. Later replies are ignored.

To settle, it needs enough replies to answer at all, and asks relieved nodes too if those are slow
to come. It then *passes over* the other unmuted nodes once each is late (`reply_timers.py`), if the
size bound allows for so many, or if the set can do without them (`patience.py`).

**The hub's own delay** is no node's fault. Timers begin once every write has left. If that or a
wake-up comes very late, the batch goes again to those that are pending, with fresh timers.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from enum import Enum, auto
from itertools import product

from msgspec import Struct
from msgspec.structs import replace

from concordance.epoch.fence import enough
from concordance.hub.nodes.inflight import Ending
from concordance.hub.nodes.outcome import NodeState, Outcome, Panel
from concordance.hub.nodes.reply_timers import (
    ReplyTimers,
    always_allowed_s,
    least_allowance_s,
    with_grace_s,
)
from concordance.wire.messages import Capacity, Decline, Reply

_STANDSTILL_SHARE = 1 / 4  # of the deadline: a wake-up this late shows that the hub stood still
_MOST_RESTARTS = 2
_RECALL_SHARE = 0.5  # of the deadline. A hub admits no more than the others can score by then.
_PENDING, _REPLIED = NodeState.PENDING, NodeState.REPLIED  # quicker to look up


class Moment(Enum):
    """The events that come from the hub itself."""

    DUE = auto()  # always the first
    SENT = auto()  # the writes that a step asked for have all left
    WOKE = auto()  # the time that a step asked for has come


class Responded(Struct):
    """A node's replies to some of the questions. Only its first to each counts."""

    name: str
    responses: Iterable[Reply | Decline]


class AtWork(Struct):
    """A plug-in's node has taken the batch, and may say how busy its scorer is."""

    name: str
    capacity: Capacity | None


class Dropped(Struct):
    """A node will score no more of these questions: it is `BUSY` or `LOST`."""

    name: str
    state: NodeState


Event = Moment | Responded | AtWork | Dropped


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
    wake_at_s: float | None = None  # in place of any wake-up that an earlier step asked for


NOTHING = Step()


class _Tally:
    """What the nodes have said to one question so far. The counts follow from `states`."""

    def __init__(self, number: int, candidates: int, states: Sequence[NodeState]) -> None:
        self.id = number
        self.candidates = candidates
        self.states = list(states)
        self.replies: list[bytes | None] = [None] * len(states)
        self.waits_ms: list[float | None] = [None] * len(states)
        self.pending, self.replied, self.confirmed = self.states.count(_PENDING), 0, 0
        self.is_released = False
        self.weighed: int | None = None  # how many were late when they were last worth a wait
        self.outcome: Outcome | None = None  # once it is settled

    def seats(self, state: NodeState) -> list[int]:
        return [seat for seat, each in enumerate(self.states) if each is state]


class Batch:
    """`questions` has the number of candidates, by id. `states` has each seat's at the start.

    For those in `proven`, the nodes have already shown that the epoch is current.
    """

    def __init__(
        self,
        panel: Panel,
        questions: Mapping[int, int],
        states: Sequence[NodeState],
        timers: ReplyTimers,
        proven: Iterable[int] = (),
    ) -> None:
        self.panel = panel
        self.due_s = self.sent_s = 0.0  # of the first sending, and of the last
        self._timers = timers
        self._tallies = {id: _Tally(id, size, states) for id, size in questions.items()}
        for id in proven:
            self._tallies[id].confirmed = len(panel.names)
        self._muted = frozenset(panel.seats_of(panel.muted))
        self._excused: set[str] = set()
        self._needs_s: dict[str, float] = {}  # by node, as its load report says
        self._expired = False
        self._restarts = 0
        self._woke_s = -math.inf  # all that had come by then has been read
        self._wake_at_s = -math.inf  # none is asked for while writes are leaving
        self._on_time_s = 0.0  # when the next wake-up would come, but for the hub's own delays

    @property
    def is_over(self) -> bool:
        """Whether no event can matter any more."""
        return not self._tallies

    def handle(self, event: Event, now_s: float) -> Step:
        """Takes one event, in the order of their coming."""
        match event:
            case Responded():
                changed = self._count(event.name, event.responses, now_s)
            case AtWork():
                self._take_report(event.name, event.capacity, now_s)
                return NOTHING
            case Dropped():
                changed = self._drop(event.name, event.state, now_s)
            case Moment.DUE:
                return self._begin(now_s)
            case Moment.SENT:
                interval_s = least_allowance_s(self.panel.deadline_s)
                self._on_time_s, self.sent_s = self.sent_s + interval_s, now_s
                self._wake_at_s = now_s + interval_s
                return Step(wake_at_s=self._wake_at_s)
            case Moment.WOKE:
                return self._wake(now_s)
        return self._review(changed, now_s) if changed else NOTHING

    def _begin(self, now_s: float) -> Step:
        self.due_s = self.sent_s = now_s
        first = next(iter(self._tallies.values()))
        if self._settles_at_s(first, now_s) <= now_s:  # too few are there, so spare them the work
            return self._review(self._tallies.values(), now_s, closes=True)
        if self.panel.epoch > 0:
            self._timers.refresh(self.panel, now_s)
        return Step(send=[self.panel.names[seat] for seat in first.seats(_PENDING)])

    def _take_report(self, name: str, capacity: Capacity | None, now_s: float) -> None:
        deadline_s = self.panel.deadline_s
        self._timers.note_report(name, now_s)
        needs_s = (
            with_grace_s(capacity.time_for_s(len(self._tallies)), deadline_s) if capacity else 0
        )
        self._needs_s[name] = max(needs_s, always_allowed_s(deadline_s))

    def _count(self, name: str, responses: Iterable[Reply | Decline], now_s: float) -> list[_Tally]:
        """Returns the tallies that may have passed a point. This runs for every reply."""
        panel, changed, latest = self.panel, [], None
        if (seat := panel.seats.get(name)) is None:
            return []
        wait_ms = (now_s - self.due_s) * 1000
        for response in responses:
            tally = self._tallies.get(response.id)
            if tally is None or tally.states[seat] is not _PENDING:
                continue
            tally.pending -= 1
            tally.waits_ms[seat] = wait_ms
            if (
                type(response) is Reply
                and (reply := panel.read(seat, response.support, tally.candidates)) is not None
            ):
                tally.states[seat], tally.replies[seat] = _REPLIED, reply
                tally.replied += 1
                tally.confirmed += response.confirmed
                latest = tally
                if tally.pending and panel.nearly_all != tally.replied < panel.quorum:
                    continue
            else:
                tally.states[seat] = NodeState.FAILED
            changed.append(tally)
        if latest and panel.epoch > 0:
            self._timers.receive(name, self.sent_s, now_s)
            if name in self._timers.overdue and now_s <= self._due_s(name, latest, now_s):
                self._timers.overdue.remove(name)
        return changed

    def _drop(self, name: str, state: NodeState, now_s: float) -> list[_Tally]:
        if (seat := self.panel.seats.get(name)) is None:
            return []
        changed = [tally for tally in self._tallies.values() if tally.states[seat] is _PENDING]
        for tally in changed:
            tally.states[seat] = state
            tally.pending -= 1
            if state is NodeState.BUSY:
                tally.waits_ms[seat] = (now_s - self.due_s) * 1000
        return changed

    def _wake(self, now_s: float) -> Step:
        panel, tallies = self.panel, self._tallies.values()
        unsettled = [tally for tally in tallies if tally.outcome is None]
        stood_still = now_s - self._on_time_s > _STANDSTILL_SHARE * panel.deadline_s
        if stood_still and unsettled and self._restarts < _MOST_RESTARTS:
            self._restarts, self.sent_s, self._wake_at_s = self._restarts + 1, now_s, -math.inf
            silent = {seat for tally in unsettled for seat in tally.seats(_PENDING)}
            return Step(send=[panel.names[seat] for seat in silent])
        if needed := self._recall(unsettled, now_s):
            return Step(send=needed)
        self._woke_s = now_s
        if now_s >= (deadline_s := self.sent_s + panel.deadline_s):
            self._expired = True
            return self._review(tallies, now_s, closes=True)
        # Looking now and then shows a standstill that ends before the deadline.
        look_s = now_s + _STANDSTILL_SHARE * panel.deadline_s if unsettled else math.inf
        self._on_time_s = self._wake_at_s = min(deadline_s, look_s)
        return replace(self._review(tallies, now_s), wake_at_s=self._wake_at_s)

    def _recall(self, unsettled: Sequence[_Tally], now_s: float) -> list[str]:
        """The relieved nodes, if they must be asked after all. Else liars could get a refusal."""
        short = [tally for tally in unsettled if not self._is_answerable(tally)]
        if not short or now_s < self.sent_s + _RECALL_SHARE * self.panel.deadline_s:
            return []
        seats = short[0].seats(NodeState.RELIEVED)
        for tally, seat in product(unsettled, seats):
            tally.states[seat] = _PENDING
            tally.pending += 1
            self.sent_s, self._wake_at_s = now_s, -math.inf
        return [self.panel.names[seat] for seat in seats]

    def _review(self, tallies: Iterable[_Tally], now_s: float, *, closes: bool = False) -> Step:
        """Moves each of these questions past every point that it has reached."""
        released: list[tuple[int, Release]] = []
        settled, closed, wake_at_s = [], [], None
        for tally in list(tallies):
            is_nearly_done = tally.replied >= self.panel.nearly_all
            outcome = earlier = tally.outcome
            if earlier is None and (at_s := self._settles_at_s(tally, now_s)) <= now_s:
                outcome = tally.outcome = self._freeze(tally, now_s)
                settled.append((tally.id, outcome))
                if outcome.answerable and self.panel.epoch > 0:
                    self._timers.overdue |= outcome.named(_PENDING) - self.panel.muted
            elif earlier is None and at_s < self._wake_at_s:
                wake_at_s = self._on_time_s = self._wake_at_s = at_s
            is_closed = outcome is not None and (closes or not tally.pending)
            if not tally.is_released and (is_nearly_done or is_closed):
                tally.is_released = True
                lapse: Ending = "expired" if self._expired else "abandoned"
                ending = "replied" if is_nearly_done else lapse
                released.append((tally.id, Release(ending, tally.replies[:], tally.waits_ms[:])))
            if outcome is not None and is_closed:
                del self._tallies[tally.id]
                closed.append((tally.id, _updated(earlier, tally) if earlier else outcome))
        return Step(released, settled, closed, wake_at_s=wake_at_s)

    def _is_answerable(self, tally: _Tally) -> bool:
        return enough(tally.replied, tally.confirmed, len(tally.replies), self.panel.budget)

    def _settles_at_s(self, tally: _Tally, now_s: float) -> float:
        """When the hub will stop waiting, if nothing more comes."""
        panel = self.panel
        if self._expired:
            return now_s
        if panel.epoch <= 0:  # calibration and replays want every reply that comes in time
            return math.inf if tally.pending else now_s
        if not self._is_answerable(tally):
            may_reply = tally.pending + tally.states.count(NodeState.RELIEVED)
            return math.inf if may_reply and tally.replied + may_reply >= panel.quorum else now_s
        late = [seat for seat in tally.seats(_PENDING) if seat not in self._muted]
        at_s = max((self._late_at_s(panel.names[s], tally, now_s) for s in late), default=now_s)
        return at_s if at_s > now_s or self._can_do_without(late, tally) else math.inf

    def _can_do_without(self, late: Sequence[int], tally: _Tally) -> bool:
        panel = self.panel
        if tally.weighed is None:
            if not late:
                return True
            # A node that fails a question may be a liar, which the bound allows for already.
            gone = {*tally.seats(NodeState.AWAY), *tally.seats(NodeState.LOST)} - self._muted
            if len(late) + len(gone) <= panel.dispensable:
                return True
        if panel.patience is None or tally.weighed == len(late):
            return False
        tally.weighed, choices = len(late), tally.candidates
        return panel.patience.goes_on(tally.replies, choices, late)

    def _late_at_s(self, name: str, tally: _Tally, now_s: float) -> float:
        """Only a wake-up ends a timer, since the reply may be waiting to be read."""
        timers, excused_s = self._timers, self._excused_until_s(name)
        if name in timers.overdue and excused_s <= self.sent_s:
            return now_s
        due_s = self._due_s(name, tally, now_s)
        if due_s <= self._woke_s < excused_s:
            due_s = excused_s
            if name not in self._excused:
                self._excused.add(name)
                timers.excuse(name)
        if due_s > self._woke_s:
            return max(due_s, math.nextafter(now_s, math.inf))
        return now_s

    def _excused_until_s(self, name: str) -> float:
        """A plug-in's report on any batch counts, since a busy node reads its batches late."""
        if name not in self._excused and not self._timers.has_excuses(name):
            return -math.inf
        running_s = self._timers.running_until_s(name, self.panel.deadline_s)
        return max(running_s, self.sent_s + self._needs_s.get(name, 0))

    def _due_s(self, name: str, tally: _Tally, now_s: float) -> float:
        """When the node's time ends. Once that has come, a delay at the others may extend it."""
        panel, timers = self.panel, self._timers
        best_s, allowed_s = timers.of(name)
        due_s = self.sent_s + (allowed_s if panel.dispensable else panel.deadline_s)
        if due_s > now_s:
            return due_s
        heard = zip(panel.names, tally.waits_ms, strict=True)
        delays_s = sorted(ms / 1000 - timers.of(n).best_s for n, ms in heard if ms is not None)
        if len(delays_s) < panel.quorum:
            return math.inf  # it is not among the last
        delay_s = max(delays_s[panel.nearly_all - 1] - (self.sent_s - self.due_s), 0)
        return max(due_s, self.sent_s + best_s + with_grace_s(delay_s, panel.deadline_s))

    def _freeze(self, tally: _Tally, now_s: float) -> Outcome:
        replies = tuple(tally.replies)
        return Outcome(
            self.panel,
            tally.candidates,
            counted=replies,
            answerable=self._is_answerable(tally),
            answer_ms=(now_s - self.due_s) * 1000,
            replies=replies,
            waits_ms=tuple(tally.waits_ms),
            states=tuple(tally.states),
            expired=self._expired,
        )


def _updated(outcome: Outcome, tally: _Tally) -> Outcome:
    replies, waits_ms = tuple(tally.replies), tuple(tally.waits_ms)
    return replace(outcome, replies=replies, waits_ms=waits_ms, states=tuple(tally.states))
