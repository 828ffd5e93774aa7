"""Sends questions to the nodes.

Questions that arrive together leave together: one encoding, one write a node and one timer.
"""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable

import msgspec

from concordance.hub.nodes.batching import Batching
from concordance.hub.nodes.flights import Flight, Flights
from concordance.hub.nodes.inflight import Stay
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.roll_call import RollCall, places_for_overdue
from concordance.hub.nodes.tally import Panel, Tally
from concordance.hub.nodes.waits import Wait
from concordance.wire.api import MAX_REQUEST_BYTES
from concordance.wire.channel import WITH_NODE
from concordance.wire.messages import Question, Questions

_MAX_BATCH_BYTES = 512 << 10
# With one more question of the largest size, still less than a link may leave unread.
_MAX_WAITING_BYTES = WITH_NODE.backlog_limit_bytes - 2 * MAX_REQUEST_BYTES

_encode = msgspec.msgpack.Encoder().encode


class Fanout:
    """Holds each question until its batch is due, then writes the batch to the panel's nodes."""

    def __init__(self, links: NodeLinks, flights: Flights) -> None:
        self._links = links
        self._flights = flights
        self._loop = asyncio.get_running_loop()
        self._ids = itertools.count(1)
        self._unsent: dict[Panel, list[Flight]] = {}
        self._unsent_bytes = 0
        self._send_is_due = False
        self._batching = Batching()
        self.room = flights.waits.room

    @property
    def congested(self) -> bool:
        """Whether more questions could make honest nodes look as if they had stopped reading."""
        return self._flights.waiting_bytes >= _MAX_WAITING_BYTES

    def ask(
        self,
        panel: Panel,
        question: str,
        candidates: list[str],
        stay: Stay | None = None,
        on_closed: Callable[[Tally], None] | None = None,
        numbers: bytes | None = None,
    ) -> asyncio.Future[Tally]:
        """Gives the tally once it is settled. `on_closed` gets it once muted nodes are in too.

        `numbers` are the candidates' in the panel's numbering, if they are already known.
        """
        number = next(self._ids)
        encoded = msgspec.Raw(_encode(Question(number, question, candidates)))
        if numbers is None and panel.numbering:
            numbers = panel.numbering.pack(candidates)
        numbered = msgspec.Raw(_encode(Question(number, question, numbers))) if numbers else None
        tally, result = Tally(panel, len(candidates)), self._loop.create_future()
        flight = Flight(number, encoded, numbered, tally, result, stay, on_closed)
        self._flights.add(flight)
        wait_s = self._batching.wait_s(time.monotonic(), len(panel.names))
        if not self._send_is_due:
            self._send_is_due = True
            self._loop.call_later(wait_s, self._send_when_due)
        self._unsent.setdefault(panel, []).append(flight)
        self._unsent_bytes += len(encoded)
        if self._unsent_bytes >= _MAX_BATCH_BYTES:
            self._send_all()
        return flight.result

    def _send_when_due(self) -> None:
        self._send_is_due = False
        self._send_all()

    def _send_all(self) -> None:
        unsent, self._unsent, self._unsent_bytes = self._unsent, {}, 0
        for panel, batch in unsent.items():
            self._send(panel, batch)

    def _send(self, panel: Panel, batch: list[Flight]) -> None:
        present, waits = self._links.present(panel), self._flights.waits
        channels = {
            name: link.channel
            for name, link in present.items()
            if link.sends_receipts and name not in panel.muted
        }
        unasked = panel.seats.keys() - present.keys() - panel.muted
        quarantined = panel.seats.keys() & self._links.quarantined
        places = places_for_overdue(panel.budget, panel.spare, len(quarantined & unasked))
        in_doubt = self._flights.doubts.since_s.keys() - self._links.without_plugin
        roll, now_s = RollCall(places, channels, unasked - quarantined, in_doubt), time.monotonic()
        for flight in batch:
            flight.sent_s = now_s
            flight.tally.ask(present, roll, quarantined)
        if batch[0].tally.settled:  # too few are there, so spare them the work
            for flight in batch:
                self._flights.close(flight)
            return
        as_texts = as_numbers = msgspec.Raw(_encode([flight.encoded for flight in batch]))
        if panel.numbering:
            as_numbers = msgspec.Raw(_encode([each.numbered or each.encoded for each in batch]))
        support_bytes = sum(flight.tally.largest_reply_bytes for flight in batch)
        number, messages = next(waits.numbers), len(batch) + 1

        def write(names: Iterable[str]) -> None:
            sent_ms = int(time.monotonic() * 1000)
            for name in names:
                link, questions = present[name], as_texts
                if panel.numbering and link.takes_numbers:
                    link.explain(panel.numbering)
                    questions = as_numbers
                fingerprint = panel.fingerprints[panel.seats[name]]
                terms = sent_ms, panel.deadline_ms, questions, panel.catalogue_digest
                receipt = number if name in channels else 0
                link.channel.allow(messages, support_bytes)
                link.channel.send_now(Questions(panel.epoch, fingerprint, *terms, receipt))

        def has_left(name: str) -> bool:
            link, fingerprint = present[name], panel.fingerprints[panel.seats[name]]
            return link.pinned != panel.epoch or fingerprint not in link.fingerprints

        tallies = {flight.id: flight.tally for flight in batch}
        admitted_before = waits.room.admitted - (len(batch) if panel.epoch > 0 else 0)
        wait = Wait(number, panel, roll, channels, tallies, write, has_left, admitted_before)
        for flight in batch:
            flight.wait = wait
        waits.start(wait, present)
