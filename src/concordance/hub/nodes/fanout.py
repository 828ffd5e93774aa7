"""Gathers questions into batches, and drives each one: it owns the sockets and the clock.

Questions that arrive together leave together: one encoding, one write a node and one timer.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import msgspec

from concordance.hub.nodes.admission import Admission
from concordance.hub.nodes.batch import (
    NOTHING,
    Batch,
    Event,
    Lost,
    Moment,
    Overdue,
    Receipted,
    Responded,
    Step,
)
from concordance.hub.nodes.batching import Batching
from concordance.hub.nodes.doubts import Doubts
from concordance.hub.nodes.inflight import Stay
from concordance.hub.nodes.links import Link, NodeLinks
from concordance.hub.nodes.outcome import Outcome, Panel
from concordance.hub.nodes.receipt_timers import ReceiptTimers
from concordance.hub.nodes.standstills import Standstills
from concordance.wire.messages import Decline, Probe, Question, Questions, Receipt, Reply

_MAX_BATCH_BYTES = 512 << 10
_LAST_READ_S = 0.001  # when a timer passes, the loop gets this long to read what has arrived

_encode = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Asking:
    """One question, and who waits for it."""

    encoded: msgspec.Raw
    candidates: int
    settled: asyncio.Future[Outcome]
    stay: Stay | None
    on_closed: Callable[[Outcome], None] | None
    is_proven: bool


@dataclass(slots=True, eq=False)
class _Flight:
    """A batch that is out, with what it takes to write it and to hand back its outcomes."""

    batch: Batch
    links: Mapping[str, Link]
    questions: Mapping[int, _Asking] = field(default_factory=dict)  # none in a probe
    admitted_before: int = 0
    timer: asyncio.Handle | None = None


class Fanout:
    """The only way from a hub to its nodes' scorers."""

    def __init__(self, links: NodeLinks, doubts: Doubts) -> None:
        self.admission = Admission()
        self._links = links
        self._doubts = doubts
        self._loop = asyncio.get_running_loop()
        self._timers = ReceiptTimers()
        self._standstills = Standstills(self._loop, time.monotonic)
        self._batching = Batching()
        self._ids, self._numbers = itertools.count(1), itertools.count(1)
        self._unsent: dict[tuple[Panel, tuple[str, ...]], dict[int, _Asking]] = {}
        self._unsent_bytes = 0
        self._send_is_due = False
        self._by_number: dict[int, _Flight] = {}  # oldest first
        self._by_question: dict[int, _Flight] = {}
        links.on_messages, links.on_lost = self._take, self._lose
        links.on_return = doubts.excuse_again

    def ask(
        self,
        panel: Panel,
        question: str,
        candidates: list[str],
        stay: Stay | None = None,
        on_closed: Callable[[Outcome], None] | None = None,
        *,
        is_proven: bool = False,
    ) -> asyncio.Future[Outcome]:
        """Gives the outcome once it is settled. `on_closed` gets it once muted nodes are in too.

        With `is_proven`, the replies need not prove that the epoch is current.
        """
        numbers = panel.numbering.pack(candidates) if panel.numbering else None
        id, settled = next(self._ids), self._loop.create_future()
        encoded = msgspec.Raw(_encode(Question(id, question, numbers or candidates)))
        asking = _Asking(encoded, panel.choices(candidates), settled, stay, on_closed, is_proven)
        behind: tuple[str, ...] = ()
        if stay and stay.token and panel.spare:  # with no spare places, a node gets no whole vote
            behind = self.admission.relief.nodes_for(stay.token, time.monotonic(), panel.deadline_s)
        self._unsent.setdefault((panel, behind), {})[id] = asking
        self._unsent_bytes += len(encoded)
        wait_s = self._batching.wait_s(time.monotonic(), len(panel.names))
        if not self._send_is_due:
            self._send_is_due = True
            self._loop.call_later(wait_s, self._send_when_due)
        if self._unsent_bytes >= _MAX_BATCH_BYTES:
            self._send_all()
        return settled

    def _send_when_due(self) -> None:
        self._send_is_due = False
        self._send_all()

    def _send_all(self) -> None:
        unsent, self._unsent, self._unsent_bytes = self._unsent, {}, 0
        for (panel, behind), questions in unsent.items():
            links = self._links.present(panel)
            being_checked = self._links.being_checked(panel, links)
            if panel.epoch > 0:
                self.admission.keep_reports_of(links.keys() - panel.muted)
                self._doubts.came_back(links.keys() - self._timers.overdue.keys())
            sizes = {id: each.candidates for id, each in questions.items()}
            in_doubt = self._doubts.since_s.keys() - self._links.without_plugin
            most = max(len(links) - panel.quorum - panel.spare, 0)  # others may yet stall
            if relieved := frozenset([name for name in behind if name in links][:most]):
                links = {name: link for name, link in links.items() if name not in relieved}
            proven = [id for id, each in questions.items() if each.is_proven]
            long_away = self._doubts.long_away(time.monotonic())
            terms = self._timers, links, in_doubt, self._links.distrusted, proven, long_away
            admitted_before = self.admission.admitted - (len(questions) if panel.epoch > 0 else 0)
            excused = self._doubts.excused(being_checked, panel.deadline_ms, time.monotonic())
            left_out = relieved, being_checked, excused
            batch = Batch(next(self._numbers), panel, sizes, *terms, *left_out)
            self._start(_Flight(batch, links, questions, admitted_before))

    def _start(self, flight: _Flight) -> None:
        self._by_number[flight.batch.number] = flight
        self._by_question.update(dict.fromkeys(flight.questions, flight))
        if flight.questions and flight.batch.panel.epoch > 0:
            self._standstills.note_batch(flight.batch.panel.deadline_s)
            flight.batch.is_in_burst = time.monotonic() < self._standstills.burst_ends_s
        self._handle(flight, Moment.DUE, time.monotonic())
        if not flight.batch.is_over:
            self._timers.ask(flight.links.keys() - flight.batch.panel.muted, flight.batch.number)

    def _take(self, name: str, messages: Iterable[Any]) -> None:
        now_s, flight_of = time.monotonic(), self._by_question.get
        for kind, alike in itertools.groupby(messages, type):
            if kind is Receipt:
                for receipt in alike:
                    self._take_receipt(name, receipt, now_s)
            elif kind is Reply or kind is Decline:
                for flight, responses in itertools.groupby(alike, lambda each: flight_of(each.id)):
                    if flight:
                        self._handle(flight, Responded(name, responses), now_s)

    def _take_receipt(self, name: str, receipt: Receipt, now_s: float) -> None:
        flight = self._by_number.get(receipt.number)
        sent_s = flight.batch.sent_s if flight else -math.inf
        self._timers.receive(name, receipt.number, sent_s, now_s)
        if flight is None or receipt.intake == "expired" or name not in flight.links:
            return
        self.admission.note_round_trip(name, now_s - flight.batch.due_s)
        if flight.questions:
            self.admission.note_capacity(name, receipt.capacity, sent_s, flight.admitted_before)
        # A scorer that hangs, is down or is busy may be so because of earlier questions.
        has_left = receipt.intake == "declined" and flight.links[name].has_left(flight.batch.panel)
        is_busy = receipt.is_busy or receipt.intake == "busy"
        self._handle(flight, Receipted(name, has_left, is_busy), now_s)

    def _lose(self, name: str) -> None:
        if name not in self._timers.overdue:
            self._doubts.came_back([name])
        self._timers.forget(name)
        self.admission.forget(name)
        for flight in list(self._by_number.values()):
            self._handle(flight, Lost(name), time.monotonic())

    def _handle(self, flight: _Flight, event: Event, now_s: float) -> None:
        if (step := flight.batch.handle(event, now_s)) is not NOTHING:
            self._hand_back(flight, step, now_s)
            self._carry_out(flight, step, now_s)
        if flight.batch.is_over:
            self._by_number.pop(flight.batch.number, None)
            if flight.timer:
                flight.timer.cancel()

    def _hand_back(self, flight: _Flight, step: Step, now_s: float) -> None:
        batch, questions = flight.batch, flight.questions
        for id, release in step.released:
            if (stay := questions[id].stay) and stay.token:
                self.admission.release(stay, release, batch.panel, batch.due_s, now_s)
            elif stay:
                stay.limit.leave(stay, release.ending, batch.due_s, now_s, batch.panel.deadline_s)
        for id, outcome in step.settled:
            if stay := questions[id].stay:
                self.admission.settle(stay)
            self._doubts.observe(outcome, batch.due_s, now_s)
            if not questions[id].settled.cancelled():
                questions[id].settled.set_result(outcome)
        for id, outcome in step.closed:
            del self._by_question[id]
            if stay := questions[id].stay:  # a refusal is settled before it is released
                self.admission.settle(stay)
            if on_closed := questions[id].on_closed:
                on_closed(outcome)

    def _carry_out(self, flight: _Flight, step: Step, now_s: float) -> None:
        number, panel = flight.batch.number, flight.batch.panel
        for name in step.overdue:
            self._timers.miss(name, number)
            newest_first = reversed(self._by_number.values())
            for later in list(itertools.takewhile(lambda each: each is not flight, newest_first)):
                self._handle(later, Overdue(name), now_s)
        if probed := [n for n in step.probe if self._timers.take_probe(n, now_s, panel.deadline_s)]:
            probe = Batch(next(self._numbers), panel, {}, self._timers, probed)
            self._start(_Flight(probe, {name: flight.links[name] for name in probed}))
        if step.send is not None:
            self._write(flight, step.send)
            # A loop may hold writes until the end of its turn.
            flight.timer = self._loop.call_soon(self._note_sent, flight)
        if step.wake_at_s is not None:
            left_s = max(step.wake_at_s - time.monotonic(), 0)
            flight.timer = self._loop.call_later(left_s, self._wake, flight, step.wake_at_s)

    def _note_sent(self, flight: _Flight) -> None:
        self._handle(flight, Moment.SENT, time.monotonic())

    def _wake(self, flight: _Flight, due_s: float) -> None:
        now_s = max(time.monotonic(), due_s)  # the loop's timers are rounded to a millisecond
        flight.timer = self._loop.call_later(_LAST_READ_S, self._handle, flight, Moment.WOKE, now_s)

    def _write(self, flight: _Flight, names: Iterable[str]) -> None:
        number, panel, asked = flight.batch.number, flight.batch.panel, flight.questions.values()
        questions = msgspec.Raw(_encode([each.encoded for each in asked]))
        terms = int(time.monotonic() * 1000), panel.deadline_ms, questions, panel.catalogue_digest
        support_bytes = sum(panel.largest_reply_bytes(each.candidates) for each in asked)
        for name in names:
            link, fingerprint = flight.links[name], panel.fingerprints[panel.seats[name]]
            if panel.numbering and asked:
                link.explain(panel.numbering)
            receipt = 0 if name in panel.muted else number
            link.channel.allow(len(asked) + bool(receipt), support_bytes, panel.deadline_s)
            link.channel.send_now(
                Questions(panel.epoch, fingerprint, *terms, receipt) if asked else Probe(number)
            )
