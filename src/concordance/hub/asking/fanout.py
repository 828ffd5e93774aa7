"""Sends questions to the nodes and feeds their replies to the tallies.

Questions that arrive together leave together: one encoding, one write a node and one timer.
"""

import asyncio
import itertools
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import msgspec

from concordance.hub.asking.gathering import Gathering
from concordance.hub.asking.tally import Panel, Tally
from concordance.hub.asking.window import Window
from concordance.hub.links.nodes import Link, NodeLinks
from concordance.wire.api import MAX_REQUEST_BYTES
from concordance.wire.channel import WITH_NODE
from concordance.wire.messages import Decline, Question, Questions, Reply

log = logging.getLogger(__name__)

_MAX_BATCH_BYTES = 256 << 10
# With one more question of the largest size, still less than a link may leave unread.
_MAX_WAITING_BYTES = WITH_NODE.backlog_limit_bytes - 2 * MAX_REQUEST_BYTES
# When a deadline passes, the loop gets this long to read what has already arrived.
_LAST_READ_S = 0.001
_STALL_SHARE = 0.25  # of the deadline

_encode = msgspec.msgpack.Encoder().encode


@dataclass(slots=True)
class _Flight:
    id: int
    encoded: msgspec.Raw
    tally: Tally
    result: asyncio.Future[Tally]
    window: Window | None  # until the question has its quorum
    on_closed: Callable[[Tally], None] | None
    sent_s: float = 0.0


class Fanout:
    def __init__(self, links: NodeLinks) -> None:
        self._links = links
        self._loop = asyncio.get_running_loop()
        self._ids = itertools.count(1)
        self._unsent: dict[Panel, list[_Flight]] = {}
        self._unsent_bytes = 0
        self._send_is_due = False
        self._gathering = Gathering()
        self._flights: dict[int, _Flight] = {}
        self._waiting_bytes = 0  # of the questions that are in a window
        links.on_replies = self._take_replies

    @property
    def congested(self) -> bool:
        """Whether more questions could make honest nodes look as if they had stopped reading."""
        return self._waiting_bytes >= _MAX_WAITING_BYTES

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
            self._waiting_bytes += len(encoded)
        gather_s = self._gathering.wait_s(time.monotonic())
        if not self._send_is_due:
            self._send_is_due = True
            self._loop.call_later(gather_s, self._send_when_due)
        self._unsent.setdefault(panel, []).append(
            _Flight(number, encoded, tally, result, window, on_closed)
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
        if flights[0].tally.settled:  # too few are there, so spare them the work
            for flight in flights:
                self._close(flight)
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
        ids = [flight.id for flight in flights]
        deadline_s, sending_s = panel.deadline_ms / 1000, time.monotonic() - now_s
        self._loop.call_later(max(deadline_s - sending_s, 0), self._pass_deadline, ids, sending_s)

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
            flight.window.leave(flight.sent_s, now_s, tally.panel.deadline_ms / 1000)
            flight.window = None
            self._waiting_bytes -= len(flight.encoded)
        if not tally.pending:
            self._close(flight)
        elif not flight.result.done() and tally.settled:
            flight.result.set_result(tally)

    def _pass_deadline(self, ids: list[int], sending_s: float) -> None:
        if any(number in self._flights for number in ids):
            self._loop.call_later(_LAST_READ_S, self._expire, ids, sending_s)

    def _expire(self, ids: list[int], sending_s: float) -> None:
        now_s = time.monotonic()
        for number in ids:
            if flight := self._flights.get(number):
                tally, deadline_s = flight.tally, flight.tally.panel.deadline_ms / 1000
                overdue_s = now_s - flight.sent_s - deadline_s
                tally.expired = True
                tally.hub_stalled = max(sending_s, overdue_s) > _STALL_SHARE * deadline_s
                self._close(flight)

    def _close(self, flight: _Flight) -> None:
        del self._flights[flight.id]
        if flight.window is not None:
            flight.window.abandon()
            self._waiting_bytes -= len(flight.encoded)
        if not flight.result.done():
            flight.result.set_result(flight.tally)
        if flight.on_closed is not None:
            try:
                flight.on_closed(flight.tally)
            except Exception:  # it would strand the rest of the batch, or cut an honest node's link
                log.exception("an observer of closed questions failed")
