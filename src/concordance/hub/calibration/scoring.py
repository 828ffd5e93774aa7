"""Has the nodes score the calibration's cases, each at its own pace and with the live deadline.

A case that a node fails, or is late for, at every try is recorded as silence. So is every case of
a node that can't repeat its scores.
"""

import asyncio
import itertools
import logging
import math
import random
import time
from collections.abc import Callable, Collection, Container, Iterator, Sequence
from dataclasses import replace

import numpy as np

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.hub.calibration.pace import Pace, awaited, period_for_s
from concordance.hub.calibration.rehearsal import needed_ms
from concordance.hub.calibration.repeatability import (
    ask_again,
    explain_noises,
    explain_unrepeatable,
)
from concordance.hub.nodes.errands import Errands, most_at_once, size_of
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import NodeState, Outcome, Panel
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import in_turns
from concordance.merge.levels import SILENT, checked_levels
from concordance.wire.api import Progress

log = logging.getLogger(__name__)

_GIVE_UP_AFTER_S = 9.0  # with too few nodes. They may all be late at first, or stall together.
_GIVE_WAY_S = 2.0
_LOWEST_UNASKED_PER_S = 12.0  # or a liar could keep the hubs' own scoring for itself
_TURN_S = 0.01  # in each, some of the nodes get their next cases
_LONGEST_TURN_S = 0.1
_WORTH_A_NOTE_S = 5.0
_REPEATS_IN_A_PERIOD = 8
_CASES_AT_ONCE = 256
_WARMING_PAUSES_S = (0.25, 0.5, 1, 2, 4)
_LEFT_BEHIND = "left behind"  # a fingerprint that no node has, so that it is asked no more


class _Clock:
    """Seconds since the start, less the hub's own pauses, which are no node's fault."""

    def __init__(self) -> None:
        self._passed_s, self._looked_s = 0.0, time.monotonic()

    def now_s(self) -> float:
        before_s, self._looked_s = self._looked_s, time.monotonic()
        self._passed_s += min(self._looked_s - before_s, _LONGEST_TURN_S)
        return self._passed_s


class _Sheet:
    """The scores of one run: every answer's level, and the sampled cases' whole replies."""

    def __init__(
        self, panel: Panel, cases: Sequence[CalibrationQuestion], sampled: Container[int] | None
    ) -> None:
        self._cases, seats = cases, len(panel.names)
        choices = [panel.choices(each.candidates) for each in cases]
        answers = [each.answer for each in cases]
        self._terms = np.stack([choices, [*map(panel.most_named, choices)], answers], 1, dtype="i4")
        self._levels = np.full((len(cases), seats), SILENT, np.uint8)
        whole = (at for at in range(len(cases)) if sampled is None or at in sampled)
        self._replies: dict[int, list[bytes | None]] = {at: [None] * seats for at in whole}

    def enter(self, seat: int, cases: Sequence[int], sent: Sequence[bytes | None]) -> list[int]:
        """Takes one node's responses to cases that it has yet to score. Says which are invalid."""
        rows = np.asarray(cases)
        levels = checked_levels(tuple(sent), self._terms[rows].tobytes())
        self._levels[rows, seat] = np.frombuffer(levels, np.uint8)
        for at in itertools.compress(range(len(sent)), map(self._replies.__contains__, cases)):
            if levels[at] != SILENT:
                self._replies[cases[at]][seat] = sent[at]
        return [at for at, each in enumerate(levels) if each == SILENT] if SILENT in levels else []

    def scored(self) -> Iterator[ScoredQuestion]:
        for at, asked in enumerate(self._cases):
            replies = tuple(self._replies.get(at, ()))
            yield ScoredQuestion(asked, replies, b"" if replies else bytes(self._levels[at]))


class Scoring:
    """Drives each node's `Pace`. It owns the sockets and the clock."""

    def __init__(
        self,
        links: NodeLinks,
        fanout: Fanout,
        panel: Panel,
        highest_per_s: float,
        progress: Progress,
        abandoned: Callable[[], bool],
        floor_per_s: float = 0,
    ) -> None:
        self._links = links
        self._fanout = fanout
        self._panel = panel
        self._progress = progress
        self._abandoned = abandoned
        self._highest_per_s = highest_per_s
        self._floor_per_s = floor_per_s
        self._period_s = period_for_s(len(panel.names))
        self._unrepeatable: list[str] = []
        self._repeats: list[Outcome] = []
        self.capacity_per_s = 0.0  # of all but the budget
        self.noises: dict[str, int] = {}  # in levels, for the nodes that have any
        self._slowness: list[str] = []

    def leave_behind(self, names: Collection[str]) -> None:
        """Stops asking these nodes."""
        pairs = zip(self._panel.names, self._panel.fingerprints, strict=True)
        fingerprints = [_LEFT_BEHIND if name in names else each for name, each in pairs]
        self._panel = replace(self._panel, fingerprints=fingerprints)

    async def warm_up(self, asked: CalibrationQuestion, names: Collection[str]) -> None:
        """Asks one question, alone, until these nodes are no longer at work on it.

        A new scorer's first call may be slow. Many at once would outlast the whole calibration.
        """
        for pause_s in _WARMING_PAUSES_S if names else ():
            closed = asyncio.Future[Outcome]()
            self._fanout.ask(
                self._panel, asked.as_read, [*asked.candidates], None, closed.set_result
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
        are_few: bool = False,
    ) -> list[ScoredQuestion]:
        """The questions in their given order, though they are asked in a random one.

        If some indices are `sampled`, only those keep their whole replies.
        With `gives_way`, it pauses whenever the hub has refused a live question for load.
        If the nodes `are_few`, none can set the pace for the others, so there is a lowest rate.
        """
        if not questions:
            return []
        panel, order = self._panel, random.sample(range(len(questions)), len(questions))
        widest = most_at_once(await in_turns(map(size_of, questions), _CASES_AT_ONCE))
        terms = panel.deadline_s, self._highest_per_s, self._period_s, widest
        paces, sheet = [Pace(order, *terms) for _ in panel.names], _Sheet(panel, questions, sampled)
        took_s = await self._ask(questions, paces, sheet, gives_way, are_few)
        by_name = dict(zip(panel.names, paces, strict=True))
        slow = [n for n, each in by_name.items() if each.is_at_work(took_s) and not each.is_through]
        self.leave_behind(slow)
        longest_s, name = max((e.took_s, name) for name, e in by_name.items() if e.is_through)
        rate_per_s = by_name[name].rate_per_s(took_s)
        if longest_s > _WORTH_A_NOTE_S and 2 * rate_per_s < self._highest_per_s:
            self._slowness = [
                f"the slowest node, {name}, scored {rate_per_s:.0f} cases a second; more live "
                "questions than that may make it late"
            ]
        self.capacity_per_s = sorted([each.rate_per_s(took_s) for each in paces])[panel.may_lack]
        scored = await in_turns(sheet.scored(), _CASES_AT_ONCE)
        rate_per_s = min(rate_per_s, _REPEATS_IN_A_PERIOD / self._period_s)
        repeats = await ask_again(self._fanout, self._panel, scored, rate_per_s, self._check_caller)
        self._unrepeatable = [self._panel.names[seat] for seat in repeats.unrepeatable]
        self.noises = {self._panel.names[seat]: each for seat, each in repeats.noises.items()}
        self._repeats = repeats.outcomes
        return await in_turns(repeats.applied(scored, panel.seats_of(slow)), _CASES_AT_ONCE)

    async def rehearse(self, cases: Sequence[CalibrationQuestion]) -> int | None:
        """After `run`: the deadline that live questions need."""
        return await needed_ms(self._fanout, self._panel, cases, self._repeats, self._check_caller)

    @property
    def left_behind(self) -> list[str]:
        """The nodes that were too slow to wait for. None of their replies is kept."""
        pairs = zip(self._panel.names, self._panel.fingerprints, strict=True)
        return [name for name, each in pairs if each == _LEFT_BEHIND]

    def down_seats(self, shares: Sequence[float]) -> list[int]:
        """The nodes with `answered_shares` under a half. More than the budget is a failure."""
        down = [seat for seat, share in enumerate(shares) if share < 0.5]
        if len(down) > self._panel.may_lack:
            cause = f". {explain_unrepeatable(self._unrepeatable)}" if self._unrepeatable else ""
            raise too_many_down([self._panel.names[seat] for seat in down], self._panel, cause)
        return down

    @property
    def notes(self) -> list[str]:
        """Sentences for the operator on nodes that did not repeat themselves or were slow."""
        notes = [explain_unrepeatable(self._unrepeatable)] if self._unrepeatable else []
        notes += [explain_noises(self.noises)] if self.noises else []
        return notes + self._slowness

    async def _ask(
        self,
        cases: Sequence[CalibrationQuestion],
        paces: list[Pace],
        sheet: _Sheet,
        gives_way: bool,
        are_few: bool,
    ) -> float:
        """Fills the sheet, and returns how long that took."""
        panel, clock, admission = self._panel, _Clock(), self._fanout.admission
        lowest_per_s = (gives_way or are_few) * min(_LOWEST_UNASKED_PER_S, self._highest_per_s / 2)
        turns, shed, had_enough_s = math.ceil(self._period_s / _TURN_S), admission.shed, 0.0

        def take(seat: int, first: int, sent: Sequence[bytes | None]) -> None:
            pace, now_s = paces[seat], clock.now_s()
            for numbers in pace.take(first, first + len(sent), now_s):
                start, stop = numbers.start, numbers.stop
                bad = sheet.enter(seat, pace.cases[start:stop], sent[start - first : stop - first])
                for at in bad:
                    pace.missed(start + at)
                if len(bad) < len(numbers):
                    pace.scored_s = now_s

        with Errands(self._links, panel, take) as errands:
            while True:
                for turn in range(turns):
                    now_s = clock.now_s()
                    for seat in range(turn, len(paces), turns):
                        (pace := paces[seat]).expire(now_s)
                        if errands.can_send(seat) and (due := pace.to_send(now_s)):
                            errands.send(
                                seat,
                                due.start,
                                [cases[at] for at in pace.cases[due.start : due.stop]],
                            )
                    await asyncio.sleep(self._period_s / turns)
                if gives_way and admission.shed > shed:
                    await asyncio.sleep(_GIVE_WAY_S)
                    shed = admission.shed
                self._progress.done = sorted([each.tried for each in paces])[panel.may_lack]
                self._check_caller()
                busy = set(awaited(paces, panel.may_lack, self._floor_per_s, lowest_per_s, now_s))
                lacking = [at for at, e in enumerate(paces) if not e.is_through and at not in busy]
                if len(lacking) <= panel.may_lack:
                    had_enough_s = now_s
                    if not busy:
                        return now_s
                elif now_s > had_enough_s + _GIVE_UP_AFTER_S:
                    raise too_many_down([panel.names[seat] for seat in lacking], panel)

    def _check_caller(self) -> None:
        require_caller(self._abandoned)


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
    names = [name for name in names if name not in panel.suspended]
    # A panel of a few members has its budget lowered, so that it fails if all of them are down.
    budget = f", and the budget is {panel.budget}" if len(names) < panel.size else ""
    return HubRefusal(
        "too_many_missing",
        f"calibration failed: {len(names)} of {panel.size} nodes are down, late or failing"
        f"{budget}: {', '.join(names)}{cause}",
        missing=names,
    )
