"""Gathers questions into batches, and drives each one: it owns the sockets and the clock.

Questions that arrive together leave together: one encoding, one write a node and one timer.
"""

import asyncio
import itertools
import secrets
import time
from array import array
from collections import defaultdict
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import compress
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import msgspec
from msgspec.structs import replace

from concordance.hub.nodes.admission import Admission
from concordance.hub.nodes.batch import (
    NOTHING,
    AtWork,
    Batch,
    Dropped,
    Event,
    Moment,
    Step,
)
from concordance.hub.nodes.batching import Batching
from concordance.hub.nodes.callers import CallerNames
from concordance.hub.nodes.inflight import Stay
from concordance.hub.nodes.links import Link, NodeLinks
from concordance.hub.nodes.outcome import NodeState, Outcome, Panel
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.hub.nodes.routes import Route, route_to
from concordance.reading.questions import Read
from concordance.wire.messages import (
    CALIBRATION,
    Decline,
    LoadReport,
    Question,
    Questions,
    Replies,
    Reply,
)
from concordance.wire.pump import Blocks, Owed, Pump
from concordance.wire.sealed_names import SEAL_BYTES

_MAX_BATCH_BYTES = 1 << 20
_IDLE_S = 2.0
_MOST_BYTES_EACH, _BESIDE_A_QUESTION = 4, 8  # of a character, and in characters

_RESPONSES = Replies, Decline, LoadReport
_encode = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Asking:
    """One question, and who waits for it."""

    question: Question  # it gets its id when its batch leaves
    candidates: int
    settled: asyncio.Future[Outcome]
    stay: Stay | None
    on_closed: Callable[[Outcome], None] | None
    caller: tuple[str, int] | None = None  # if it is live: the account, and its share's number


@dataclass(slots=True, eq=False)
class _Flight:
    """A batch that is out, with what it takes to write it and to hand back its outcomes."""

    number: int  # that its load reports carry
    batch: Batch
    links: Mapping[str, Link]
    questions: Mapping[int, _Asking]
    stop_id: int
    admitted_before: int
    timer: asyncio.Handle | None = None
    moment: int = 0  # counts those that it has asked for. Only the last is of use.


class Aside(NamedTuple):
    """A question that is out, and a look at the valid replies so far, by node."""

    settled: asyncio.Future[Outcome]
    replies: Callable[[], dict[str, bytes]]
    question: Question


class Fanout:
    """The only way from a hub to its nodes' scorers."""

    def __init__(self, links: NodeLinks, pump: Pump) -> None:
        self.admission = Admission()
        self.after_settled: Callable[[], object] = tuple  # once the askers have their outcomes
        self._links, self._pump = links, pump
        self._loop = asyncio.get_running_loop()
        # By service, or a quick one's timers would have a slow one pass over sound nodes.
        self._timers = defaultdict[str, ReplyTimers](ReplyTimers)
        self._batching = Batching()
        self._callers = CallerNames(links, self._loop)
        # Nodes' records tell questions apart by hub and id, so no two runs may use the same ones.
        self._ids, self._numbers = itertools.count(1 + secrets.randbits(48)), itertools.count(1)
        self._live_s = float("-inf")
        self._unsent: dict[tuple[Panel, tuple[str, ...], bool], list[_Asking]] = {}
        self._unsent_bytes = 0
        self._send_is_due = False
        self._routes = WeakKeyDictionary[Panel, Route]()
        self._by_number: dict[int, _Flight] = {}
        self._by_question: dict[int, _Flight] = {}
        links.on_messages, links.on_lost = self._take, self._lose
        pump.on_blocks = self._take_blocks

    def ask(
        self,
        panel: Panel,
        question: str,
        candidates: list[str],
        stay: Stay | None = None,
        on_closed: Callable[[Outcome], None] | None = None,
        *,
        is_proven: bool = False,
        read: Read | None = None,
    ) -> asyncio.Future[Outcome]:
        """Gives the outcome once it is settled. `on_closed` gets it once the others are in too.

        With `is_proven`, the replies need not prove that the epoch is current.
        """
        return self._queue(
            panel, question, candidates, stay, on_closed, is_proven=is_proven, read=read
        ).settled

    def _queue(
        self,
        panel: Panel,
        question: str,
        candidates: list[str],
        stay: Stay | None = None,
        on_closed: Callable[[Outcome], None] | None = None,
        *,
        is_proven: bool = False,
        read: Read | None = None,
        beside: Stay | None = None,
    ) -> _Asking:
        numbers = panel.numbering.pack(candidates) if panel.numbering else None
        (text, findings), settled = panel.worded(question, read), self._loop.create_future()
        asked = Question(0, text, numbers or candidates, findings=findings)
        asking = _Asking(asked, panel.choices(candidates), settled, stay, on_closed)
        behind: tuple[str, ...] = ()
        if stay:
            asked.share = self._callers.share_of(stay.holder, panel.deadline_s)
            asking.caller = stay.token, asked.share
        elif beside:
            asking.caller = beside.token, self._callers.hold(beside.holder, panel.deadline_s)
        if stay and panel.slack:  # with none, the budget has no room for it
            behind = self.admission.relief.nodes_for(
                stay.holder, time.monotonic(), panel.deadline_s
            )
        self._unsent.setdefault((panel, behind, is_proven), []).append(asking)
        listed = len(numbers) if numbers else sum(map(len, candidates)) + len(candidates)
        self._unsent_bytes += _MOST_BYTES_EACH * (len(text) + listed + _BESIDE_A_QUESTION)
        self._unsent_bytes += len(findings) + (SEAL_BYTES if asking.caller else 0)
        wait_s = self._batching.wait_s(time.monotonic())
        if not self._send_is_due:
            self._send_is_due = True
            if wait_s:  # a turn's timers come first, but answers that are ready should
                self._loop.call_later(wait_s, self._loop.call_soon, self._send_when_due)
            else:
                self._loop.call_soon(self._send_when_due)
        if self._unsent_bytes >= _MAX_BATCH_BYTES:
            self._send_all()
        return asking

    def ask_aside(self, panel: Panel, question: str, candidates: list[str], stay: Stay) -> Aside:
        """For a question whose asker may not wait until it is settled. `stay` only names it."""
        asking = self._queue(panel, question, candidates, beside=stay)

        def replies() -> dict[str, bytes]:
            id = asking.question.id
            so_far: Sequence[bytes | None] = ()
            if asking.settled.done():
                so_far = asking.settled.result().replies
            elif flight := self._by_question.get(id):
                so_far = flight.batch.replies_to(id)
            return {n: e for n, e in zip(panel.names, so_far, strict=False) if e is not None}

        return Aside(asking.settled, replies, asking.question)

    def is_idle(self) -> bool:
        """Whether no live question has lately been sent to enough nodes for an answer."""
        return time.monotonic() - self._live_s > _IDLE_S

    def usual_waits_s(self, service: str) -> dict[str, float]:
        """How long each linked node has lately taken over the service's live questions."""
        return self._timers[service].usual_waits_s()

    def _send_when_due(self) -> None:
        self._send_is_due = False
        self._send_all()

    def _send_all(self) -> None:
        unsent, self._unsent, self._unsent_bytes = self._unsent, {}, 0
        for (panel, behind, is_proven), asked in unsent.items():
            for each in asked:
                each.question.id = id = next(self._ids)
                if each.caller:
                    each.question.caller = self._callers.sealed(each.caller[0], id, each.caller[1])
            questions = {each.question.id: each for each in asked}
            links = self._links.present(panel)
            if panel.epoch >= CALIBRATION:  # a replay goes to one node
                self._batching.note_sent(time.monotonic(), len(links))
            if panel.epoch > 0:
                if len(links) >= panel.quorum:
                    self._live_s = time.monotonic()
                self.admission.keep_reports_of(links, panel.muted)
                self._callers.tell_if_due()
            states = [NodeState.PENDING] * len(panel.names)
            for name in panel.seats.keys() - links.keys() if len(links) < len(states) else ():
                is_barred = name in self._links.quarantined
                states[panel.seats[name]] = NodeState.QUARANTINED if is_barred else NodeState.AWAY
            most = max(len(links) - panel.quorum - panel.slack, 0)  # others may yet stall
            for name in [name for name in behind if name in links][:most]:
                states[panel.seats[name]] = NodeState.RELIEVED
            sizes = {id: each.candidates for id, each in questions.items()}
            batch = Batch(panel, sizes, states, self._timers[panel.service], is_proven=is_proven)
            admitted_before = self.admission.admitted - (len(questions) if panel.epoch > 0 else 0)
            number, stop_id = next(self._numbers), asked[-1].question.id + 1
            flight = _Flight(number, batch, links, questions, stop_id, admitted_before)
            self._by_number[flight.number] = flight
            self._by_question.update(dict.fromkeys(questions, flight))
            self._handle(flight, Moment.DUE, time.monotonic())
            if panel.epoch > 0:
                self._loop.call_soon(self._time_turn, batch.due_s, len(links))

    def _time_turn(self, since_s: float, nodes: int) -> None:
        self._batching.note_turn(time.monotonic() - since_s, nodes)

    def _take(self, name: str, messages: list[Any]) -> None:
        now_s, is_one_block = time.monotonic(), len(messages) == 1 and type(messages[0]) is Replies
        for each in messages if is_one_block else self._joined(messages):
            if type(each) is LoadReport:
                self._take_report(name, each, now_s)
            elif flight := self._by_question.get(each.id):
                self.admission.note_round_trip([name], now_s - flight.batch.due_s)
                if (step := flight.batch.take(name, each, now_s)) is not NOTHING:
                    self._follow(flight, step, now_s)

    def _take_blocks(self, blocks: Blocks) -> None:
        if (flight := self._by_question.get(blocks.first_id)) is None:
            return
        batch, now_s, names = flight.batch, time.monotonic(), flight.batch.panel.names
        if unheeded := self._links.unheeded() | self._held_back(names, blocks):
            counts = [names[seat] not in unheeded for seat in blocks.seats]
            lists: list[Any] = [[*compress(each, counts)] for each in blocks[2:]]
            blocks = Blocks(blocks.first_id, blocks.is_confirmed, *lists)
        self.admission.note_round_trip([names[seat] for seat in blocks.seats], now_s - batch.due_s)
        if blocks.seats and (step := batch.take_valid(blocks, now_s)) is not NOTHING:
            self._follow(flight, step, now_s)

    def _held_back(self, names: Sequence[str], blocks: Blocks) -> set[str]:
        """Puts each block behind any messages of its node that wait. Gives those nodes."""
        if not self._links.board.holding:
            return set()
        linked = self._links.by_name
        holding = self._links.board.holding.keys()
        held = set()
        for seat, supports in zip(blocks.seats, blocks.supports, strict=True):
            if (link := linked.get(names[seat])) and link.channel in holding:
                held.add(names[seat])
                link.channel.hold([Replies(blocks.first_id, blocks.is_confirmed, [*supports])])
        return held

    def _joined(self, messages: list[Any]) -> list[Any]:
        """The responses, with single replies in blocks that are as long as their batch allows."""
        joined: list[Any] = []
        block, stop_id = None, 0
        for each in messages:
            if type(each) is not Reply:
                joined += [each] * (type(each) in _RESPONSES)
                block = None
            elif block and block.id + len(block.supports) == each.id < stop_id:
                block.supports.append(each.support)
                block.confirmed &= each.confirmed
            elif flight := self._by_question.get(each.id):
                block, stop_id = Replies(each.id, each.confirmed, [each.support]), flight.stop_id
                joined.append(block)
        return joined

    def _take_report(self, name: str, report: LoadReport, now_s: float) -> None:
        flight = self._by_number.get(report.number)
        if flight is None or report.intake == "expired" or name not in flight.links:
            return
        batch = flight.batch
        self.admission.note_round_trip([name], now_s - batch.due_s)
        self.admission.note_capacity(name, report.capacity, batch.sent_s, flight.admitted_before)
        if report.is_busy:
            self._handle(flight, Dropped(name, NodeState.BUSY), now_s)
        else:
            self._handle(flight, AtWork(name, report.capacity), now_s)

    def _lose(self, name: str) -> None:
        for timers in self._timers.values():
            timers.forget(name)
        self.admission.forget(name)
        for flight in list(self._by_number.values()):
            self._handle(flight, Dropped(name, NodeState.LOST), time.monotonic())

    def _handle(self, flight: _Flight, event: Event, now_s: float) -> None:
        if (step := flight.batch.handle(event, now_s)) is not NOTHING:
            self._follow(flight, step, now_s)

    def _follow(self, flight: _Flight, step: Step, now_s: float) -> None:
        self._hand_back(flight, step, now_s)
        self._carry_out(flight, step)
        if flight.batch.is_over:
            self._by_number.pop(flight.number, None)
            for id in flight.questions:
                self._by_question.pop(id, None)

    def _hand_back(self, flight: _Flight, step: Step, now_s: float) -> None:
        batch, questions = flight.batch, flight.questions
        if step.released and batch.panel.epoch > 0 and step.released[0][1].ending == "replied":
            self._batching.note_wait(now_s - batch.due_s, batch.panel.deadline_s)
        for id, release in step.released:
            if stay := questions[id].stay:
                self.admission.release(stay, release, batch.panel, batch.due_s, now_s)
        for id, outcome in step.settled:
            if stay := questions[id].stay:
                self.admission.settle(stay)
            if caller := questions[id].caller:
                self._callers.note(caller[0], id, caller[1])
            if not questions[id].settled.cancelled():
                questions[id].settled.set_result(outcome)
        if step.settled:
            self._loop.call_soon(self.after_settled)
        for id, outcome in step.closed:
            if stay := questions[id].stay:  # a refusal is settled before it is released
                self.admission.settle(stay)
            if on_closed := questions[id].on_closed:
                on_closed(outcome)

    def _carry_out(self, flight: _Flight, step: Step) -> None:
        if step.send is None and step.wake_at_s is None and not flight.batch.is_over:
            return
        flight.moment += 1
        if flight.timer:
            flight.timer.cancel()
        if step.send is not None:
            self._write(flight, step.send)
        elif step.wake_at_s is not None and not flight.batch.is_over:
            left_s = max(step.wake_at_s - time.monotonic(), 0)
            flight.timer = self._loop.call_later(left_s, self._wake, flight, step.wake_at_s)

    def _note_sent(self, flight: _Flight, moment: int, sent_s: float) -> None:
        if moment == flight.moment:
            self._handle(flight, Moment.SENT, sent_s)

    def _wake(self, flight: _Flight, due_s: float) -> None:
        now_s = max(time.monotonic(), due_s)  # the loop's timers are rounded to a millisecond
        self._pump.when_read(partial(self._note_woke, flight, flight.moment, now_s))

    def _note_woke(self, flight: _Flight, moment: int, now_s: float) -> None:
        if moment != flight.moment:
            return
        timers = self._timers[flight.batch.panel.service]
        overdue = len(timers.overdue)
        self._handle(flight, Moment.WOKE, now_s)
        if len(timers.overdue) > overdue:
            for later in [each for each in self._by_number.values() if each.number > flight.number]:
                self._handle(later, Moment.GAVE_UP, time.monotonic())

    def _write(self, flight: _Flight, names: Collection[str]) -> None:
        panel, asked, links = flight.batch.panel, flight.questions.values(), flight.links
        questions = msgspec.Raw(_encode([each.question for each in asked]))
        terms = int(time.monotonic() * 1000), panel.deadline_ms, questions, panel.catalogue_digest
        plain = Questions(panel.epoch, "", *terms, 0, panel.reach, True, False, int(time.time()))
        batches = plain, replace(plain, report=flight.number)  # like `allowed`, by `has_report`
        support_bytes = sum(panel.largest_reply_bytes(each.candidates) for each in asked)
        allowed = [(len(asked) + more, support_bytes, panel.deadline_s) for more in (0, 1)]
        route = self._routes.get(panel)
        if route is None or route.links is not links or route.names != names:
            route = self._routes[panel] = route_to(panel, links, names, self._pump)
        if numbering := panel.numbering:
            for name in names:
                links[name].explain(numbering)
        for link, scorer, has_report in route.on_the_loop:
            link.channel.send_now(replace(batches[has_report], fingerprint=scorer))
            link.channel.allow(*allowed[has_report])
        limits = [(each.candidates, panel.most_named(each.candidates)) for each in asked]
        owed = partial(Owed, min(flight.questions), array("I", itertools.chain(*limits)))
        for batch, addressees, allowance in zip(batches, route.pumped, allowed, strict=True):
            if addressees:
                self._links.board.flush()  # what was queued for them comes first
                self._pump.ask(batch, addressees, owed(*allowance))
        self._pump.when_sent(partial(self._note_sent, flight, flight.moment))
