"""Asks the calibration questions through the live path, with the live deadline and no retry.

A late or failed reply is recorded as none. So if the best-informed nodes are the slow ones, the
cutoffs show it. So is every reply of a node that can't repeat its scores.
"""

import asyncio
import logging
import random
import time
from collections import deque
from collections.abc import Callable, Collection, Container, Sequence
from dataclasses import replace
from functools import partial

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.hub.calibration.pace import Pace
from concordance.hub.calibration.repeatability import (
    explain_unrepeatable,
    unrepeatable_seats,
    without_replies_of,
)
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.inflight import InflightLimit
from concordance.hub.nodes.outcome import NodeState, Outcome, Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.levels import SILENT
from concordance.wire.api import Progress

log = logging.getLogger(__name__)

# Of questions in a row that a live hub would have refused. A count would not do, since all that
# are in flight reach their deadline together.
_GIVE_UP_AFTER_S = 9.0
# Nodes may all be late at first, or stall together. Asking on at full pace would waste the cases.
_WAIT_FOR_LATE_AFTER = 4
_WAIT_FOR_LATE_S = 0.25
_GIVE_WAY_S = 2.0
_BURST, _NODES_FOR_A_BURST = 8, 64  # so many questions go together, for each so many nodes
_MAX_CATCH_UP_S = 0.01
_WARMING_PAUSES_S = (0.25, 0.5, 1, 2, 4)
_LEFT_BEHIND = "left behind"  # a fingerprint that no node has, so that it is asked no more


class Scoring:
    """One pass over the questions, at a pace that the nodes can keep."""

    def __init__(
        self,
        fanout: Fanout,
        panel: Panel,
        highest_per_s: float,
        progress: Progress,
        abandoned: Callable[[], bool],
        floor_per_s: float = 0,
    ) -> None:
        self._fanout = fanout
        self._panel = panel
        self._progress = progress
        self._abandoned = abandoned
        self._limit = InflightLimit(smallest=2, first=4, largest=512, queueing_share=0.1)
        self._pace = Pace(
            len(panel.names), panel.deadline_ms, highest_per_s, floor_per_s, panel.budget
        )
        self._refused_in_a_row = 0
        self._refused_since_s = 0.0
        self._last_missing: list[str] = []
        self._unrepeatable: list[str] = []
        self._reported_seats: set[int] = set()
        # By seat: the time spent on questions that it answered, less that spent on the others.
        self._answering_s = [0.0] * len(panel.names)

    def leave_behind(self, names: Collection[str]) -> None:
        """Stops asking these nodes, and any that the pace has left behind."""
        self._pace.left_behind += self._panel.seats_of(names)
        left, before = self._pace.left_behind, self._panel.fingerprints
        if len(left) > before.count(_LEFT_BEHIND):
            now = [_LEFT_BEHIND if seat in left else each for seat, each in enumerate(before)]
            self._panel = replace(self._panel, fingerprints=now)

    async def warm_up(self, asked: CalibrationQuestion, names: Collection[str]) -> None:
        """Asks one question, alone, until these nodes are no longer at work on it.

        A new scorer's first call may be slow. Many at once would outlast the whole calibration.
        """
        for pause_s in _WARMING_PAUSES_S if names else ():
            closed = asyncio.Future[Outcome]()
            self._fanout.ask(
                self._panel, asked.question, [*asked.candidates], None, closed.set_result
            )
            outcome = await asyncio.shield(closed)
            at_work = outcome.named(NodeState.PENDING, NodeState.BUSY)
            if at_work.isdisjoint(names):
                return
            await asyncio.sleep(pause_s)
            self._check_caller()

    async def run(
        self,
        questions: Sequence[CalibrationQuestion],
        sampled: Container[int] | None = None,
        *,
        gives_way: bool = False,
    ) -> list[ScoredQuestion]:
        """The questions in their given order, though they are asked in a random one.

        If some indices are `sampled`, only those keep their whole replies.
        With `gives_way`, it pauses whenever the hub has refused a live question for load.
        """
        replies: dict[int, ScoredQuestion] = {}
        waiting: deque[tuple[int, asyncio.Future[Outcome]]] = deque()

        async def take_oldest() -> None:
            """Only replies are kept, or the garbage collector would walk every outcome."""
            index, outcome = waiting.popleft()
            whole = ScoredQuestion(questions[index], (await outcome).replies)
            replies[index] = whole if sampled is None or index in sampled else whole.trimmed()

        admission = self._fanout.admission
        due_s, shed = time.monotonic(), admission.shed
        unasked = random.sample(range(len(questions)), len(questions))
        while unasked:
            await self._limit.room.until(lambda: not self._limit.full)
            await asyncio.sleep(due_s - time.monotonic())
            if gives_way and admission.shed > shed:
                await asyncio.sleep(_GIVE_WAY_S)
                shed = admission.shed
            self._check_progress()
            gap_s, burst = 1 / self._pace.rate_per_s, min(self._burst(len(replies)), len(unasked))
            due_s = max(due_s, time.monotonic() - _MAX_CATCH_UP_S) + burst * gap_s
            if self._refused_in_a_row >= _WAIT_FOR_LATE_AFTER:
                due_s += _WAIT_FOR_LATE_S
            count = partial(self._count, time.monotonic(), gap_s)
            for stay in [self._limit.enter(), *[None] * (burst - 1)]:  # a burst takes one place
                asked = questions[index := unasked.pop()]
                asking = self._panel, asked.question, list(asked.candidates), stay, count
                waiting.append((index, self._fanout.ask(*asking)))
            while waiting and waiting[0][1].done():
                await take_oldest()
        while waiting:
            await take_oldest()
        scored = [replies[index] for index in range(len(questions))]
        seats = await unrepeatable_seats(
            self._fanout, self._panel, scored, self._pace.rate_per_s, self._check_caller
        )
        self._unrepeatable = [self._panel.names[seat] for seat in seats]
        return without_replies_of([*seats, *self._pace.left_behind], scored)

    @property
    def left_behind(self) -> list[str]:
        """The nodes that were too slow to wait for. None of their replies is kept."""
        return [self._panel.names[seat] for seat in self._pace.left_behind]

    def down_seats(self, shares: Sequence[float]) -> list[int]:
        """The nodes with `answered_shares` under a half. More than the budget is a failure.

        The pace keeps rising, so one stall near the end can cover most of the questions. A node
        that answered for most of the time is therefore not down.
        """
        down = [
            seat
            for seat, share in enumerate(shares)
            if share < 0.5 and (self._answering_s[seat] <= 0 or not share)
        ]
        if len(down) > self._panel.budget:
            cause = f". {explain_unrepeatable(self._unrepeatable)}" if self._unrepeatable else ""
            raise too_many_down([self._panel.names[seat] for seat in down], self._panel, cause)
        return down

    @property
    def notes(self) -> list[str]:
        """Sentences for the operator on nodes that did not repeat themselves or fell behind."""
        notes = [explain_unrepeatable(self._unrepeatable)] if self._unrepeatable else []
        if (seat := self._pace.slowest_seat) is not None:
            notes.append(
                f"the calibration slowed to {self._pace.rate_per_s:.0f} questions a second, since "
                f"{self._panel.names[seat]} fell behind; more live questions than that may make it "
                "late"
            )
        return notes

    def _burst(self, scored: int) -> int:
        """How many to ask at once. A send costs the hub a write to each node, whatever it holds."""
        if self._refused_in_a_row:
            return 1
        in_time = int(self._pace.rate_per_s * self._panel.deadline_s / 2)
        most = _BURST * (len(self._panel.names) // _NODES_FOR_A_BURST)
        return max(min(most, in_time, scored // _BURST), 1)

    def _count(self, sent_s: float, gap_s: float, outcome: Outcome) -> None:
        self._pace.observe(sent_s, outcome.waits_ms)
        self.leave_behind(())
        for seat, reply in enumerate(outcome.replies):
            self._answering_s[seat] += -gap_s if reply is None else gap_s
        self._progress.done += 1
        if (slowest := self._pace.slowest_seat) is not None and slowest not in self._reported_seats:
            self._reported_seats.add(slowest)
            log.warning("slowing the calibration, since %s fell behind", self._panel.names[slowest])
        if outcome.has_quorum:
            self._refused_in_a_row = 0
        else:
            if not self._refused_in_a_row:
                self._refused_since_s = time.monotonic()
            self._refused_in_a_row += 1
            self._last_missing = outcome.without_reply()

    def _check_caller(self) -> None:
        require_caller(self._abandoned)

    def _check_progress(self) -> None:
        self._check_caller()
        is_long = time.monotonic() > self._refused_since_s + _GIVE_UP_AFTER_S
        if self._refused_in_a_row >= _WAIT_FOR_LATE_AFTER and is_long:
            raise too_many_down(self._last_missing, self._panel)


def require_caller(abandoned: Callable[[], bool]) -> None:
    """Stops a calibration that nobody wants any more."""
    if abandoned():
        raise HubRefusal("calibration_failed", "the caller left, so nothing was saved")


def answered_shares(scored: Sequence[ScoredQuestion]) -> list[float]:
    """For each node, the share of these questions that it answered in time."""
    levels = b"".join([each.answer_levels for each in scored])
    nodes = len(levels) // max(len(scored), 1)
    return [1 - levels[seat::nodes].count(SILENT) / len(scored) for seat in range(nodes)]


def too_many_down(names: list[str], panel: Panel, cause: str = "") -> HubRefusal:
    """The refusal of a calibration that lacks more nodes than the budget."""
    return HubRefusal(
        "too_many_missing",
        f"calibration failed: {len(names)} of {len(panel.names)} nodes are down, late or failing, "
        f"and the budget is {panel.budget}: {', '.join(names)}{cause}",
        missing=names,
    )
