"""The questions that are out with the nodes, from their sending until each is closed."""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass

import msgspec

from concordance.hub.nodes.inflight import InflightLimit
from concordance.hub.nodes.tally import Tally
from concordance.wire.messages import Decline, FromNode, Reply

log = logging.getLogger(__name__)

# When a deadline passes, the loop gets this long to read what has already arrived.
_LAST_READ_S = 0.001
_STALL_SHARE = 0.25  # of the deadline


@dataclass(slots=True)
class Flight:
    """One question on its way, and who waits for its tally."""

    id: int
    encoded: msgspec.Raw
    tally: Tally
    result: asyncio.Future[Tally]
    limit: InflightLimit | None  # until the question has its quorum
    on_closed: Callable[[Tally], None] | None
    sent_s: float = 0.0


class Flights:
    """Feeds the nodes' replies to the tallies, and closes each at its deadline at the latest."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._by_id: dict[int, Flight] = {}
        self.waiting_bytes = 0  # of the questions that count against a limit

    def add(self, flight: Flight) -> None:
        self._by_id[flight.id] = flight
        if flight.limit is not None:
            flight.limit.enter()
            self.waiting_bytes += len(flight.encoded)

    def start_deadline(self, batch: Sequence[Flight]) -> None:
        """Call it once the batch has been written to every link."""
        first = batch[0]
        sending_s = time.monotonic() - first.sent_s
        left_s = max(first.tally.panel.deadline_ms / 1000 - sending_s, 0)
        self._loop.call_later(left_s, self._pass_deadline, [each.id for each in batch], sending_s)

    def take_replies(self, name: str, batch: list[FromNode]) -> None:
        now_s = time.monotonic()
        for message in batch:
            if type(message) is Reply:
                support, confirmed = message.support, message.confirmed
            elif type(message) is Decline:
                support, confirmed = None, False
            else:
                continue
            flight = self._by_id.get(message.id)
            if flight is not None and flight.tally.take(
                name, support, confirmed, (now_s - flight.sent_s) * 1000
            ):
                self._advance(flight, now_s)

    def close(self, flight: Flight) -> None:
        del self._by_id[flight.id]
        if flight.limit is not None:
            flight.limit.abandon()
            self.waiting_bytes -= len(flight.encoded)
        if not flight.result.done():
            flight.result.set_result(flight.tally)
        if flight.on_closed is not None:
            try:
                flight.on_closed(flight.tally)
            except Exception:  # it would strand the rest of the batch, or cut an honest node's link
                log.exception("an observer of closed questions failed")

    def _advance(self, flight: Flight, now_s: float) -> None:
        tally = flight.tally
        if flight.limit is not None and tally.has_quorum:
            flight.limit.leave(flight.sent_s, now_s, tally.panel.deadline_ms / 1000)
            flight.limit = None
            self.waiting_bytes -= len(flight.encoded)
        if not tally.pending:
            self.close(flight)
        elif not flight.result.done() and tally.settled:
            flight.result.set_result(tally)

    def _pass_deadline(self, ids: list[int], sending_s: float) -> None:
        if any(number in self._by_id for number in ids):
            self._loop.call_later(_LAST_READ_S, self._expire, ids, sending_s)

    def _expire(self, ids: list[int], sending_s: float) -> None:
        now_s = time.monotonic()
        for number in ids:
            if flight := self._by_id.get(number):
                deadline_s = flight.tally.panel.deadline_ms / 1000
                overdue_s = now_s - flight.sent_s - deadline_s
                flight.tally.expire(max(sending_s, overdue_s) > _STALL_SHARE * deadline_s)
                self.close(flight)
