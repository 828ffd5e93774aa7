"""Sends questions to the nodes and feeds their replies to the tallies.

Questions that arrive together leave together: one encoding, one write a node and one timer.
"""

import asyncio
import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from concordance.hub.links import Link, NodeLinks
from concordance.hub.tally import Panel, Tally
from concordance.hub.window import Window
from concordance.wire.bucket import Bucket
from concordance.wire.messages import Decline, Question, Questions, Reply

_MAX_BATCH_BYTES = 256 << 10
# A send costs the hub and the nodes far more than a question in it does. So past this many sends
# a second, questions wait a moment for company.
_PROMPT_SENDS_PER_S = 150
_GATHER_S = 0.004
# When a deadline passes, the loop gets this long to read what has already arrived.
_LAST_READ_S = 0.002

_encode = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Flight:
    id: int
    encoded: msgspec.Raw
    tally: Tally
    result: asyncio.Future[Tally]
    window: Window | None  # until the question has its quorum
    on_closed: Callable[[Tally], None] | None
    asked_s: float
    sent_s: float = 0.0


class Fanout:
    def __init__(self, links: NodeLinks) -> None:
        self._links = links
        self._loop = asyncio.get_running_loop()
        self._ids = itertools.count(1)
        self._unsent: dict[Panel, list[_Flight]] = {}
        self._unsent_bytes = 0
        self._send_is_due = False
        self._sends = Bucket(_PROMPT_SENDS_PER_S, burst=20)
        self._flights: dict[int, _Flight] = {}
        links.on_replies = self._take_replies

    def ask(
        self,
        panel: Panel,
        question: str,
        candidates: list[str],
        window: Window | None = None,
        on_closed: Callable[[Tally], None] | None = None,
    ) -> asyncio.Future[Tally]:
        """Gives the tally once it is settled. `on_closed` gets it once muted nodes are in too."""
        number = next(self._ids)
        encoded = msgspec.Raw(_encode(Question(number, question, candidates)))
        tally = Tally(panel, len(candidates))
        result = self._loop.create_future()
        if window is not None:
            window.enter()
        if not self._send_is_due:
            self._send_is_due = True
            if self._sends.take(time.monotonic()):
                self._loop.call_soon(self._send_when_due)
            else:
                self._loop.call_later(_GATHER_S, self._send_when_due)
        self._unsent.setdefault(panel, []).append(
            _Flight(number, encoded, tally, result, window, on_closed, time.monotonic())
        )
        self._unsent_bytes += len(encoded)
        if self._unsent_bytes >= _MAX_BATCH_BYTES:
            self._send_all()
        return result

    def present(self, panel: Panel) -> dict[str, Link]:
        """The nodes that a question would go to now. The rest are missing from the start."""
        links = self._links
        return {
            name: links.by_name[name]
            for name, fingerprint in zip(panel.names, panel.fingerprints, strict=True)
            if links.absence(name, fingerprint, panel.replay_key) is None
        }

    def _send_when_due(self) -> None:
        self._send_is_due = False
        self._send_all()

    def _send_all(self) -> None:
        unsent, self._unsent, self._unsent_bytes = self._unsent, {}, 0
        for panel, flights in unsent.items():
            self._send(panel, flights)

    def _send(self, panel: Panel, flights: list[_Flight]) -> None:
        present = self.present(panel)
        now_s = time.monotonic()
        for flight in flights:
            flight.sent_s = now_s
            flight.tally.ask(present)
            self._flights[flight.id] = flight
        ids = [flight.id for flight in flights]
        if flights[0].tally.settled:  # too few are there, so spare them the work
            self._close_all(ids)
            return
        questions = msgspec.Raw(_encode([flight.encoded for flight in flights]))
        support_bytes = 2 * sum(flight.tally.candidates for flight in flights)
        sent_ms = int(now_s * 1000)
        for name, link in present.items():
            fingerprint = panel.fingerprints[panel.seats[name]]
            link.channel.allow(len(flights), support_bytes)
            link.channel.send_now(
                Questions(panel.epoch, fingerprint, sent_ms, panel.deadline_ms, questions)
            )
        self._loop.call_later(panel.deadline_ms / 1000, self._pass_deadline, ids)

    def _take_replies(self, name: str, batch: list[Any]) -> None:
        now_s = time.monotonic()
        for message in batch:
            if type(message) is Reply:
                support, confirmed = message.support, message.confirmed
            elif type(message) is Decline:
                support, confirmed = None, False
            else:
                continue
            flight = self._flights.get(message.id)
            if flight is not None and flight.tally.take(
                name, support, confirmed, (now_s - flight.sent_s) * 1000
            ):
                self._advance(flight, now_s)

    def _advance(self, flight: _Flight, now_s: float) -> None:
        tally = flight.tally
        if flight.window is not None and tally.has_quorum:
            flight.window.leave(flight.asked_s, now_s, tally.panel.deadline_ms / 1000)
            flight.window = None
        if not tally.pending:
            self._close(flight)
        elif not flight.result.done() and tally.settled:
            flight.result.set_result(tally)

    def _pass_deadline(self, ids: list[int]) -> None:
        if any(number in self._flights for number in ids):
            self._loop.call_later(_LAST_READ_S, self._close_all, ids)

    def _close_all(self, ids: list[int]) -> None:
        for number in ids:
            if flight := self._flights.get(number):
                self._close(flight)

    def _close(self, flight: _Flight) -> None:
        del self._flights[flight.id]
        if flight.window is not None:
            flight.window.abandon()
        if not flight.result.done():
            flight.result.set_result(flight.tally)
        if flight.on_closed is not None:
            flight.on_closed(flight.tally)
