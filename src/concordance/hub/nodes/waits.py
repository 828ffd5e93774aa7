"""Times the wait for each batch of questions: its receipts, its stalled nodes and its deadline.

`roll_call.py` and `tally.py` decide what follows from each event. This file only keeps the clock.
"""

import asyncio
import itertools
import math
import time
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from concordance.hub.nodes.receipt_timers import LEAST_ALLOWANCE_SHARE, ReceiptTimers
from concordance.hub.nodes.roll_call import RollCall
from concordance.hub.nodes.room import Room
from concordance.hub.nodes.tally import Panel, Tally
from concordance.wire.channel import Channel
from concordance.wire.messages import Probe, Receipt

# When a timer passes, the loop gets this long to read what has already arrived.
_LAST_READ_S = 0.001
_STALL_SHARE = 0.25  # of the deadline: a timer this late shows that the hub itself stood still
_MOST_RESTARTS = 2
_MOST_GRACE_SHARE = 1 / 8  # of the deadline


@dataclass(slots=True, eq=False)
class Wait:
    """One batch that is out with the nodes, or one probe."""

    number: int  # that its receipts carry
    panel: Panel
    roll: RollCall
    channels: Mapping[str, Channel]  # of the nodes that were asked for a receipt
    tallies: dict[int, Tally] = field(default_factory=dict)  # the unclosed ones, by question
    write: Callable[[Iterable[str]], None] | None = None  # sends the batch to these nodes
    has_left: Callable[[str], bool] = lambda name: False  # for another epoch or scorer
    admitted_before: int = 0
    sent_s: float = 0.0
    timers_s: Mapping[str, float] = field(default_factory=dict)
    restarts: int = 0
    grace_ends_s: float = math.inf  # until then, no node that took the batch is given up on
    wake: asyncio.Handle | None = None


class Waits:
    """Every wait, oldest first. `changed` is told each question whose tally may have settled."""

    def __init__(self, changed: Callable[[int], None]) -> None:
        self._changed = changed
        self._loop = asyncio.get_running_loop()
        self._by_number: dict[int, Wait] = {}
        self._timers = ReceiptTimers()
        self._next_probe_s: dict[str, float] = {}  # by node, however many questions it holds
        self.numbers = itertools.count(1)
        self.room = Room()

    def start(self, wait: Wait, names: Iterable[str] = ()) -> None:
        """Writes the batch to these nodes, and starts its timers."""
        self._send(wait, names)
        self._by_number[wait.number] = wait
        self._timers.ask(wait.channels, wait.number)
        if wait.panel.spare:
            terms = wait.panel.deadline_ms / 1000, wait.panel.tolerated
            wait.timers_s = self._timers.timers_s(time.monotonic(), *terms)
            for name in self._timers.overdue:
                wait.roll.mark_overdue(name)

    def take_receipt(self, name: str, receipt: Receipt, now_s: float) -> None:
        """Times a node's receipt, and enters it in its batch's roll call."""
        wait = self._by_number.get(receipt.number)
        self._timers.receive(name, receipt.number, wait.sent_s if wait else -math.inf, now_s)
        if wait is None or receipt.intake == "expired" or not wait.roll.lacks_receipt(name):
            return
        # A scorer that hangs, is down or is busy may be so because of earlier questions.
        if receipt.intake == "declined" and wait.has_left(name):
            wait.roll.mark_gone(name)
        else:
            wait.roll.take_receipt(name, is_busy=receipt.is_busy or receipt.intake == "busy")
        if wait.write:
            self.room.report(name, receipt.capacity, wait.sent_s, wait.admitted_before)
        if wait.roll.closed:
            self._tell(wait)

    def drop(self, wait: Wait, question: int) -> None:
        """The question is closed."""
        del wait.tallies[question]
        if not wait.tallies:
            self._end(wait)

    def forget(self, name: str) -> None:
        """The node's link has closed."""
        self._timers.forget(name)
        self.room.forget(name)

    def _end(self, wait: Wait) -> None:
        self._by_number.pop(wait.number, None)
        if wait.wake:
            wait.wake.cancel()

    def _tell(self, wait: Wait) -> None:
        for question in list(wait.tallies):
            self._changed(question)

    def _send(self, wait: Wait, names: Iterable[str]) -> None:
        """A node's time begins once this turn of the loop is over, and every write has left.

        All that comes before counts as the hub's own delay, even a stall between two writes.
        """

        def begin() -> None:
            queued_s, wait.sent_s = wait.sent_s, time.monotonic()
            self._look_at(wait, wait.sent_s + _interval_s(wait), wait.sent_s - queued_s)

        wait.sent_s = time.monotonic()
        if wait.write:
            wait.write(names)
        wait.wake = self._loop.call_soon(begin)

    def _look_at(self, wait: Wait, due_s: float, held_up_s: float = 0) -> None:
        def read_first() -> None:
            now_s = max(time.monotonic(), due_s)  # the loop's timers are rounded to a millisecond
            late_s = held_up_s + now_s - due_s
            wait.wake = self._loop.call_later(_LAST_READ_S, self._look, wait, now_s, late_s)

        wait.wake = self._loop.call_later(max(due_s - time.monotonic(), 0), read_first)

    def _look(self, wait: Wait, now_s: float, late_s: float) -> None:
        deadline_s = wait.panel.deadline_ms / 1000
        unsettled = [tally for tally in wait.tallies.values() if not tally.settled]
        if late_s > _STALL_SHARE * deadline_s and unsettled and wait.restarts < _MOST_RESTARTS:
            self._restart(wait, unsettled)
            return
        end_s = wait.sent_s + deadline_s
        if now_s >= end_s:
            wait.roll.pass_deadline()
            for tally in wait.tallies.values():
                tally.expire()
            self._tell(wait)
            self._end(wait)
            return
        next_s = min(end_s, self._mark_overdue(wait, now_s))
        if wait.panel.spare and unsettled:
            self._stop_waiting_for_stalled(wait, unsettled, now_s)
            next_s = min(next_s, now_s + _interval_s(wait))
        self._look_at(wait, next_s)
        self._tell(wait)

    def _restart(self, wait: Wait, unsettled: list[Tally]) -> None:
        """The hub stood still, so the batch may have left too late. No node is to pay for that."""
        silent = set().union(*(tally.pending for tally in unsettled))
        wait.restarts += 1
        self._send(
            wait, [n for n in silent if n not in wait.channels or wait.roll.lacks_receipt(n)]
        )

    def _mark_overdue(self, wait: Wait, now_s: float) -> float:
        """Returns when the next of the batch's timers runs out."""
        next_s = math.inf
        for name in wait.roll.lacking():
            due_s = wait.sent_s + wait.timers_s.get(name, math.inf)
            if wait.channels[name].close_reason is not None:
                wait.roll.mark_gone(name)
            elif due_s > now_s:
                next_s = min(next_s, due_s)
            elif self._timers.overdue.get(name, 0) < wait.number:
                self._timers.miss(name, wait.number)
                self._mark_from(wait.number, name)
            else:
                wait.roll.mark_overdue(name)
        return next_s

    def _mark_from(self, number: int, name: str) -> None:
        """Links deliver in order, so a node that is late with one receipt is late with the next."""
        newest_first = reversed(self._by_number.values())
        for wait in list(itertools.takewhile(lambda each: each.number >= number, newest_first)):
            wait.roll.mark_overdue(name)
            if wait.roll.closed:
                self._tell(wait)

    def _stop_waiting_for_stalled(self, wait: Wait, unsettled: list[Tally], now_s: float) -> None:
        """A stall shows as a missed later receipt, so a probe asks for one if none is owed."""
        nearly_done = [tally for tally in unsettled if tally.is_nearly_done]
        if nearly_done:  # a batch that was slow everywhere may keep the last nodes a little longer
            most_s = _MOST_GRACE_SHARE * wait.panel.deadline_ms / 1000
            wait.grace_ends_s = min(wait.grace_ends_s, now_s + min(now_s - wait.sent_s, most_s))
        probed = {}
        for name in set().union(*(tally.awaited for tally in nearly_done)) & wait.channels.keys():
            channel = wait.channels[name]
            is_hopeless = channel.close_reason is not None or name in wait.panel.unawaited
            if is_hopeless or self._has_stalled(name, wait, now_s):
                for tally in nearly_done:
                    tally.stop_waiting_for(name)
            elif now_s >= self._next_probe_s.get(name, 0) and not self._timers.owes_receipt(name):
                self._next_probe_s[name] = now_s + _interval_s(wait)
                probed[name] = channel
        if probed:
            number = next(self.numbers)
            for channel in probed.values():
                channel.allow(1, 0)
                channel.send_now(Probe(number))
            self.start(Wait(number, wait.panel, RollCall(0, probed, ()), probed))

    def _has_stalled(self, name: str, wait: Wait, now_s: float) -> bool:
        """A lost packet holds up later receipts too, and giving up on it would swell the set."""
        resent_s = wait.sent_s + wait.timers_s.get(name, 0) + self._timers.resend_s(name)
        is_overdue = self._timers.overdue.get(name, 0) > wait.number
        return is_overdue and now_s >= max(resent_s, wait.grace_ends_s)


def _interval_s(wait: Wait) -> float:
    return LEAST_ALLOWANCE_SHARE * wait.panel.deadline_ms / 1000
