"""One batch of questions, from its sending until each is closed. It knows no sockets or clocks.

    step = batch.handle(event, now_s)

`fanout.py` gives it the events, and does what each step says. A node with no reply gets a whole
vote, so nothing here bears on coverage. The wait only trades time against the size of the set.

**A run** is a stretch of questions that every node has treated alike, so it has one `NodeState` for
each node. A batch begins as one run, and as a rule ends so. A response to part of a run cuts it.

It passes three points, each once, and often the last two together:

    released  All but the tolerated nodes have replied, or it is closed. Its wait shows the load.
    settled   The hub waits no longer, and the replies that count are frozen.
    closed    Every node has responded, or has had until the deadline. Later replies are ignored.

To settle, it needs enough replies to answer at all, and asks relieved nodes too if those are slow
to come. It then *passes over* the other unmuted nodes once each is late (`reply_timers.py`), if the
size bound allows for so many, or if the set can do without them (`patience.py`). Jitter and lost
packets are allowed for only as long as the replies that are likely to come are worth.

**The hub's own delay** is no node's fault. Timers begin once every write has left, and learn from
when replies came, however long the loop then took to see them. If a sending or a wake-up comes very
late, the batch goes again to those that are pending, with fresh timers.
"""

import math
from bisect import bisect_right
from collections.abc import Collection, Iterable, Mapping, Sequence
from copy import copy
from enum import Enum, auto
from itertools import chain, groupby, product
from operator import attrgetter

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
from concordance.merge.levels import fits
from concordance.wire.messages import Capacity, Decline, Replies
from concordance.wire.pump import Blocks

_STANDSTILL_SHARE = 1 / 4  # of the deadline: a wake-up this late shows that the hub stood still
_MOST_RESTARTS = 2
_FORGIVEN_SHARE = 1 / 8  # of the deadline: a node that replies by then gets its timer back
_RECALL_SHARE = 0.5  # of the deadline. A hub admits no more than the others can score by then.
_PENDING, _REPLIED = NodeState.PENDING, NodeState.REPLIED  # quicker to look up


class Moment(Enum):
    """The events that come from the hub itself."""

    DUE = auto()  # always the first
    SENT = auto()  # the writes that a step asked for have all left
    WOKE = auto()  # the time that a step asked for has come
    GAVE_UP = auto()  # another batch has passed over some nodes


class Responded(Struct):
    """A node's replies to questions in a row, or a decline. Only its first to each counts."""

    name: str
    response: Replies | Decline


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
    """How a question came to be released, and the wait for each valid reply by then."""

    ending: Ending
    waits_ms: Sequence[float | None]


class Step(Struct, frozen=True):
    """What follows from one event. Questions are named by their ids."""

    released: Sequence[tuple[int, Release]] = ()
    settled: Sequence[tuple[int, Outcome]] = ()
    closed: Sequence[tuple[int, Outcome]] = ()
    send: Collection[str] | None = None  # write the batch to these nodes, and then say `SENT`
    wake_at_s: float | None = None  # in place of any wake-up that an earlier step asked for


NOTHING = Step()


class _Run:
    """What the nodes have said so far to the questions from `start` until `stop`."""

    def __init__(self, stop: int, states: Sequence[NodeState]) -> None:
        self.start, self.stop = 0, stop
        self.states = list(states)
        self.waits_ms: list[float | None] = [None] * len(states)
        self.came_s: dict[int, float] = {}  # those responses, without the loop's own delay
        self.pending = set(self.seats(_PENDING))  # like the counts, it follows from `states`
        self.replied = self.confirmed = 0
        self.is_released = self.is_settled = False
        self.usual_delay_s: float | None = None  # over each node's best time, once it is needed
        self.awaited = -1  # a seat that was not yet late, at the last look
        self.worth_s, self.priced_s = 0.0, math.nan  # of the likely replies, as of that wake-up
        self.weighed: int | None = None  # how many were late when they were last worth a wait

    def cut(self, at: int) -> "_Run":
        """Ends here, and gives the rest."""
        rest = copy(self)
        rest.states, rest.waits_ms, rest.pending = self.states[:], self.waits_ms[:], {*self.pending}
        rest.came_s, self.stop, rest.start = dict(self.came_s), at, at
        return rest

    def seats(self, state: NodeState) -> list[int]:
        return [seat for seat, each in enumerate(self.states) if each is state]


class Batch:
    """`questions` has the number of candidates, by ids in a row. `states` has each seat's first.

    With `is_proven`, the nodes have already shown that the epoch is current.
    """

    def __init__(
        self,
        panel: Panel,
        questions: Mapping[int, int],
        states: Sequence[NodeState],
        timers: ReplyTimers,
        *,
        is_proven: bool = False,
    ) -> None:
        self.panel = panel
        self.due_s = self.sent_s = 0.0  # of the first sending, and of the last
        self._timers = timers
        self._first_id, self._choices = min(questions), list(questions.values())
        self._most_named = list(map(panel.most_named, self._choices))
        self._replies: list[bytes | None] = [None] * (len(questions) * len(states))  # by question
        self._outcomes: dict[int, Outcome] = {}  # by id, as they were settled
        self._runs = [_Run(len(questions), states)]  # the open ones, in order
        self._runs[0].confirmed = len(states) if is_proven else 0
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
        return not self._runs

    def replies_to(self, id: int) -> tuple[bytes | None, ...]:
        """The valid replies so far to one question, by seat."""
        return self._replies_to(id - self._first_id)

    def handle(self, event: Event, now_s: float) -> Step:
        """Takes one event, in the order of their coming."""
        match event:
            case Responded():
                return self.take(event.name, event.response, now_s)
            case AtWork():
                self._take_report(event.name, event.capacity, now_s)
                return NOTHING
            case Dropped():
                seat, stop = self.panel.seats.get(event.name, -1), len(self._choices)
                return self._review(self._drop(seat, event.state, 0, stop, now_s), now_s)
            case Moment.DUE:
                return self._begin(now_s)
            case Moment.SENT:
                interval_s = least_allowance_s(self.panel.deadline_s)
                self._on_time_s, self.sent_s = self.sent_s + interval_s, now_s
                self._wake_at_s = now_s + interval_s
                return Step(wake_at_s=self._wake_at_s)
            case Moment.WOKE:
                return self._wake(now_s)
            case Moment.GAVE_UP:
                return self._review(self._runs, now_s)

    def _begin(self, now_s: float) -> Step:
        self.due_s = self.sent_s = now_s
        first = self._runs[0]
        if self._settles_at_s(first, now_s) <= now_s:  # too few are there, so spare them the work
            return self._review(self._runs, now_s, closes=True)
        if self.panel.epoch > 0:
            self._timers.refresh(self.panel, now_s)
        names = [self.panel.names[seat] for seat in sorted(first.pending)]
        return Step(send=self._timers.farthest_first(names))

    def _take_report(self, name: str, capacity: Capacity | None, now_s: float) -> None:
        deadline_s = self.panel.deadline_s
        self._timers.note_report(name, now_s)
        needs_s = (
            with_grace_s(capacity.time_for_s(len(self._choices)), deadline_s) if capacity else 0
        )
        self._needs_s[name] = max(needs_s, always_allowed_s(deadline_s))

    def take(self, name: str, response: Replies | Decline, now_s: float) -> Step:
        """Takes `Responded`, which comes from every node for every batch."""
        panel, start = self.panel, response.id - self._first_id
        if (seat := panel.seats.get(name)) is None:
            return NOTHING
        if isinstance(response, Decline):
            state = NodeState.BUSY if response.reason == "busy" else NodeState.FAILED
            return self._review(self._drop(seat, state, start, start + 1, now_s), now_s)
        supports, choices, most = response.supports, self._choices, self._most_named
        if start or len(supports) != len(choices):
            asked = slice(start, start + len(supports))
            supports, choices, most = supports[: len(choices) - start], choices[asked], most[asked]
        whole = Blocks(response.id, response.confirmed, [seat], [supports], [now_s])
        if all(map(fits, supports, choices, most)):
            return self.take_valid(whole, now_s)
        changed, first = [], start
        for is_valid, alike in groupby(map(fits, supports, choices, most)):
            stop = start + len([*alike])
            if is_valid:
                some, id = supports[start - first : stop - first], self._first_id + start
                changed += self._count(whole._replace(first_id=id, supports=[some]), now_s)
            else:
                changed += self._drop(seat, NodeState.FAILED, start, stop, now_s)
            start = stop
        return self._review(changed, now_s)

    def take_valid(self, blocks: Blocks, now_s: float) -> Step:
        """Like `take`, for the replies of one or more nodes that have been found valid."""
        changed = self._count(blocks, now_s)
        return self._review(changed, now_s) if changed else NOTHING

    def _count(self, blocks: Blocks, now_s: float) -> list[_Run]:
        """Returns the runs that may have passed a point."""
        start, count = blocks.first_id - self._first_id, len(blocks.supports[0])
        panel, changed, timers = self.panel, [], self._timers
        names, replies, wait_ms = panel.names, self._replies, (now_s - self.due_s) * 1000
        width, is_whole = len(names), count == len(self._choices)
        for run in self._runs if is_whole else self._runs_of(start, start + count):
            pending, states, waits_ms, heard = run.pending, run.states, run.waits_ms, {}
            first, stop, is_part = run.start * width, run.stop * width, run.stop - run.start < count
            for seat, block, came_s in zip(*blocks[2:], strict=True):
                if seat in pending:
                    pending.remove(seat)
                    own = block[run.start - start : run.stop - start] if is_part else block
                    replies[first + seat : stop : width] = own
                    states[seat], waits_ms[seat] = _REPLIED, wait_ms
                    run.came_s[seat] = heard[names[seat]] = came_s
            if not heard:
                continue
            run.replied += len(heard)
            run.confirmed += len(heard) * blocks.is_confirmed
            if panel.epoch > 0:
                timers.receive(heard, self.sent_s)
                if timers.overdue or timers.stalled:
                    for name in (timers.overdue | timers.stalled).intersection(heard):
                        self._forgive(name, run, heard[name])
            may_settle = run.awaited not in pending and run.replied >= panel.quorum
            if may_settle or 0 <= run.replied - panel.nearly_all < len(heard) or not pending:
                changed.append(run)
        return changed

    def _forgive(self, name: str, run: _Run, now_s: float) -> None:
        is_prompt = now_s <= self.sent_s + _FORGIVEN_SHARE * self.panel.deadline_s
        if is_prompt or now_s <= self._due_s(name, run, now_s):
            self._timers.overdue.discard(name)
            self._timers.stalled.discard(name)

    def _runs_of(self, start: int, stop: int) -> list[_Run]:
        return self._runs[self._cut(start) : self._cut(stop)]

    def _cut(self, at: int) -> int:
        """Lets no run span this point. Returns how many come before it."""
        place = bisect_right(self._runs, at, key=attrgetter("stop"))
        if place == len(self._runs) or self._runs[place].start >= at:
            return place
        self._runs.insert(place + 1, self._runs[place].cut(at))
        return place + 1

    def _drop(self, seat: int, state: NodeState, start: int, stop: int, now_s: float) -> list[_Run]:
        changed = [run for run in self._runs_of(start, stop) if seat in run.pending]
        for run in changed:
            run.states[seat] = state
            run.pending.remove(seat)
            if state is not NodeState.LOST:
                run.waits_ms[seat], run.came_s[seat] = (now_s - self.due_s) * 1000, now_s
        return changed

    def _wake(self, now_s: float) -> Step:
        panel, runs = self.panel, self._runs
        unsettled = [run for run in runs if not run.is_settled]
        stood_still = now_s - self._on_time_s > _STANDSTILL_SHARE * panel.deadline_s
        if stood_still and unsettled and self._restarts < _MOST_RESTARTS:
            self._restarts, self.sent_s, self._wake_at_s = self._restarts + 1, now_s, -math.inf
            silent = {seat for run in unsettled for seat in run.pending}
            return Step(send=[panel.names[seat] for seat in silent])
        if needed := self._recall(unsettled, now_s):
            return Step(send=needed)
        self._woke_s = now_s
        long_s = self.sent_s + _STANDSTILL_SHARE * panel.deadline_s
        if not stood_still and now_s >= long_s:
            self._note_stalled()
        if now_s >= (deadline_s := self.sent_s + panel.deadline_s):
            self._expired = True
            return self._review(runs, now_s, closes=True)
        # Looking now and then shows a standstill that ends before the deadline.
        look_s = now_s + _STANDSTILL_SHARE * panel.deadline_s if now_s >= long_s else long_s
        look_s = look_s if unsettled else math.inf
        self._on_time_s = self._wake_at_s = min(deadline_s, look_s)
        return replace(self._review(runs, now_s), wake_at_s=self._wake_at_s)

    def _note_stalled(self) -> None:
        timers = self._timers
        for run in filter(self._is_answerable, self._runs if self.panel.epoch > 0 else ()):
            silent = {self.panel.names[seat] for seat in run.pending}
            timers.stalled |= silent & timers.overdue if run.is_settled else silent

    def _recall(self, unsettled: Sequence[_Run], now_s: float) -> list[str]:
        """The relieved nodes, if they must be asked after all. Else liars could get a refusal."""
        short = [run for run in unsettled if not self._is_answerable(run)]
        if not short or now_s < self.sent_s + _RECALL_SHARE * self.panel.deadline_s:
            return []
        seats = short[0].seats(NodeState.RELIEVED)
        for run, seat in product(unsettled, seats):
            run.states[seat] = _PENDING
            run.pending.add(seat)
            self.sent_s, self._wake_at_s = now_s, -math.inf
        return [self.panel.names[seat] for seat in seats]

    def _review(self, runs: Iterable[_Run], now_s: float, *, closes: bool = False) -> Step:
        """Moves each of these runs past every point that it has reached."""
        released: list[tuple[int, Release]] = []
        settled, closed, wake_at_s, runs = [], [], None, list(runs)
        for run in runs:
            if not run.is_settled:
                stop, at_s = run.stop, self._settles_at_s(run, now_s)
                if run.stop < stop:  # its first question was weighed alone
                    runs += self._runs_of(run.stop, stop)
                if at_s <= now_s:
                    settled += self._settle(run, now_s)
                elif at_s < self._wake_at_s:
                    wake_at_s = self._on_time_s = self._wake_at_s = at_s
            is_closed = run.is_settled and (closes or not run.pending)
            if not run.is_released and (is_closed or run.replied >= self.panel.nearly_all):
                released += self._release(run)
            if is_closed:
                closed += self._close(run)
        if released or settled or closed or wake_at_s is not None:
            return Step(released, settled, closed, wake_at_s=wake_at_s)
        return NOTHING

    def _is_answerable(self, run: _Run) -> bool:
        return enough(run.replied, run.confirmed, self.panel.size, self.panel.budget)

    def _settles_at_s(self, run: _Run, now_s: float) -> float:
        """When the hub will stop waiting, if nothing more comes."""
        panel = self.panel
        if self._expired:
            return now_s
        if panel.epoch <= 0:  # calibration and replays want every reply that comes in time
            return math.inf if run.pending else now_s
        if not self._is_answerable(run):
            may_reply = len(run.pending) + run.states.count(NodeState.RELIEVED)
            return math.inf if may_reply and run.replied + may_reply >= panel.quorum else now_s
        late, timers = {seat: panel.names[seat] for seat in run.pending - self._muted}, self._timers
        fresh = [seat for seat, name in late.items() if name not in timers.overdue]
        if fresh and self._woke_s < self.sent_s:  # no timer ends before the first wake-up
            run.awaited = max(fresh)
            return math.inf
        if run.priced_s != self._woke_s:  # not at each reply, since the next may wait to be read
            likely = timers.likely_replies(late.values(), self.sent_s, now_s)
            run.priced_s, run.worth_s = self._woke_s, panel.worth_s(likely)
        # Each reply that comes leaves less to wait for, so it looks again soon.
        look_s = max(now_s, self.sent_s + timers.usual_s) + least_allowance_s(panel.deadline_s)
        look_s = look_s if now_s < self.sent_s + timers.most_s else math.inf
        at_s, run.awaited = now_s, -1
        for seat in chain(fresh, late.keys() - fresh):
            if (own_s := self._late_at_s(late[seat], run, now_s)) > at_s:
                at_s, run.awaited = own_s, seat
                if at_s >= look_s:
                    return look_s
        if at_s > now_s:
            return at_s
        return now_s if self._can_do_without(late, run) else math.inf

    def _can_do_without(self, late: Collection[int], run: _Run) -> bool:
        panel = self.panel
        if late:  # a node that fails a question may be a liar, which the bound allows for already
            gone = {*run.seats(NodeState.AWAY), *run.seats(NodeState.LOST)} - self._muted
            late = late if len(late) + len(gone) > panel.dispensable else ()
        if run.weighed is None:
            if not late:
                return True
            stalled = self._timers.stalled
            if sum(panel.names[seat] not in stalled for seat in late) > panel.dispensable:
                return False  # many that have just become late share a delay, which will soon end
        if panel.patience is None or run.weighed == len(late):
            return False
        at, stop = panel.patience.weighs(run.start, run.stop)
        self._cut(stop)
        run.weighed = len(late)
        replies, count = self._replies_to(at), stop - run.start
        return panel.patience.goes_on(replies, self._choices[at], late, count)

    def _late_at_s(self, name: str, run: _Run, now_s: float) -> float:
        """Only a wake-up ends a timer, since the reply may be waiting to be read."""
        timers, excused_s = self._timers, self._excused_until_s(name)
        resent_s = timers.resent_by_s(name, self.sent_s, run.worth_s)
        if name in timers.overdue and excused_s <= self.sent_s:
            return max(resent_s, now_s)
        due_s = max(self._due_s(name, run, now_s, run.worth_s), resent_s)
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
        until_s = max(running_s, self.sent_s + self._needs_s.get(name, 0))
        return min(until_s, self.sent_s + self._timers.most_excused_s)

    def _due_s(self, name: str, run: _Run, now_s: float, worth_s: float = math.inf) -> float:
        """When the node's time ends. Once that has come, a delay at the others may extend it."""
        panel, timers = self.panel, self._timers
        best_s, allowed_s = timers.of(name, worth_s)
        due_s = self.sent_s + (allowed_s if panel.dispensable else panel.deadline_s)
        if due_s > now_s:
            return due_s
        if run.usual_delay_s is None:
            if run.replied < panel.quorum:
                return math.inf  # it is not among the last
            asked_s = timers.as_if_asked_s(panel.names, run.came_s)
            run.usual_delay_s = sorted(asked_s)[panel.nearly_all - 1] - self.due_s
        delay_s = max(run.usual_delay_s - (self.sent_s - self.due_s), 0)
        return max(due_s, self.sent_s + best_s + with_grace_s(delay_s, panel.deadline_s))

    def _replies_to(self, at: int) -> tuple[bytes | None, ...]:
        seats = len(self.panel.names)
        return tuple(self._replies[at * seats : (at + 1) * seats])

    def _ids(self, run: _Run) -> range:
        return range(self._first_id + run.start, self._first_id + run.stop)

    def _release(self, run: _Run) -> list[tuple[int, Release]]:
        run.is_released = True
        lapse: Ending = "expired" if self._expired else "abandoned"
        heard = zip(run.states, run.waits_ms, strict=True)
        release = Release(
            "replied" if run.replied >= self.panel.nearly_all else lapse,
            [wait_ms if state is _REPLIED else None for state, wait_ms in heard],
        )
        return [(id, release) for id in self._ids(run)]

    def _settle(self, run: _Run, now_s: float) -> list[tuple[int, Outcome]]:
        run.is_settled, settled = True, []
        is_answerable, took_ms = self._is_answerable(run), (now_s - self.due_s) * 1000
        seen = tuple(run.waits_ms), tuple(run.states), self._expired
        for at, id in enumerate(self._ids(run), run.start):
            replies = self._replies_to(at)
            outcome = Outcome(
                self.panel, self._choices[at], replies, is_answerable, took_ms, replies, *seen, id
            )
            settled.append((id, outcome))
        self._outcomes.update(settled)
        if is_answerable and self.panel.epoch > 0 and (late := run.pending - self._muted):
            self._timers.overdue.update(self.panel.names[seat] for seat in late)
            if patience := self.panel.patience:
                spare = run.replied - self.panel.quorum
                patience.measure(outcome.counted, outcome.candidates, spare, now_s)
        return settled

    def _close(self, run: _Run) -> list[tuple[int, Outcome]]:
        self._runs.remove(run)
        closed, waits_ms, states = [], tuple(run.waits_ms), tuple(run.states)
        for at, id in enumerate(self._ids(run), run.start):
            if (outcome := self._outcomes.pop(id)).states != states:
                replies = self._replies_to(at)
                outcome = replace(outcome, replies=replies, waits_ms=waits_ms, states=states)
            closed.append((id, outcome))
        return closed
