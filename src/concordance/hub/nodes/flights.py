"""The questions that are out with the nodes, from their sending until each is closed."""

import asyncio
import time
from collections.abc import Callable
from dataclasses import dataclass

import msgspec

from concordance.hub.nodes.doubts import Doubts
from concordance.hub.nodes.inflight import Stay
from concordance.hub.nodes.tally import Tally
from concordance.hub.nodes.waits import Wait, Waits
from concordance.wire.messages import Decline, FromNode, Receipt, Reply


@dataclass(slots=True)
class Flight:
    """One question on its way, and who waits for its tally."""

    id: int
    encoded: msgspec.Raw
    numbered: msgspec.Raw | None  # the same, if the panel has numbers for all its candidates
    tally: Tally
    result: asyncio.Future[Tally]
    stay: Stay | None  # until the question is nearly done
    on_closed: Callable[[Tally], None] | None
    sent_s: float = 0.0
    wait: Wait | None = None  # once it is sent


class Flights:
    """Feeds the nodes' replies to the tallies, and closes each at its deadline at the latest."""

    def __init__(self, doubts: Doubts) -> None:
        self._by_id: dict[int, Flight] = {}
        self.waiting_bytes = 0  # of the questions that count against a limit
        self.doubts = doubts
        self.waits = Waits(self._look_again)

    def add(self, flight: Flight) -> None:
        """Starts to follow a question."""
        self._by_id[flight.id] = flight
        if flight.stay is not None:
            self.waiting_bytes += len(flight.encoded)

    def take_replies(self, name: str, batch: list[FromNode]) -> None:
        """Hands a node's replies to their tallies, and its receipts to their waits."""
        now_s, flight_of = time.monotonic(), self._by_id.get
        sent_s, wait_ms = now_s, 0.0  # worked out once for each batch
        for message in batch:
            if type(message) is Reply:
                support, confirmed = message.support, message.confirmed
            elif type(message) is Decline:
                support, confirmed = None, False
            else:
                if type(message) is Receipt:
                    self.waits.take_receipt(name, message, now_s)
                continue
            if (flight := flight_of(message.id)) is None:
                continue
            if flight.sent_s != sent_s:
                sent_s, wait_ms = flight.sent_s, (now_s - flight.sent_s) * 1000
            if flight.tally.take(name, support, confirmed, wait_ms):
                self._advance(flight, now_s)

    def close(self, flight: Flight) -> None:
        """Stops taking replies to a question, frees its place and tells its observer."""
        del self._by_id[flight.id]
        if flight.wait is not None:
            self.waits.drop(flight.wait, flight.id)
        self._end_stay(flight, now_s := time.monotonic())
        self._settle(flight, now_s)
        if flight.on_closed is not None:
            flight.on_closed(flight.tally)

    def _advance(self, flight: Flight, now_s: float) -> None:
        tally = flight.tally
        if tally.is_nearly_done:
            self._end_stay(flight, now_s)
        if not tally.pending or tally.expired:
            self.close(flight)
        elif not flight.result.done() and tally.settled:
            self._settle(flight, now_s)

    def _end_stay(self, flight: Flight, now_s: float) -> None:
        if (stay := flight.stay) is None:
            return
        flight.stay, tally = None, flight.tally
        self.waiting_bytes -= len(flight.encoded)
        times_s = flight.sent_s, now_s, tally.panel.deadline_ms / 1000
        if tally.is_nearly_done:
            stay.limit.leave(stay, *times_s)
        elif tally.expired:
            stay.limit.expire(stay, *times_s)
        else:
            stay.limit.abandon(stay)

    def _look_again(self, question: int) -> None:
        self._advance(self._by_id[question], time.monotonic())

    def _settle(self, flight: Flight, now_s: float) -> None:
        if not flight.result.done():
            flight.tally.freeze((now_s - flight.sent_s) * 1000)
            self.doubts.observe(flight.tally, flight.sent_s, now_s)
            flight.result.set_result(flight.tally)
