"""Gives a calibration its guide, and has any new one frozen before a node is shown a case."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager

from concordance.epoch.guide import Guide
from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.hub.calibration.scoring import Scoring, answered_shares
from concordance.hub.cases.identity import every_case, with_ids
from concordance.hub.cases.plan import CalibrationPlan
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.guide.lesson import Lesson
from concordance.hub.guide.lifts import Replies
from concordance.hub.guide.planning import Cases, Prospect, planned, taught
from concordance.hub.guide.shown import NEVER, ShownCases
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import in_turns
from concordance.wire.api import CalibrationRequest

log = logging.getLogger(__name__)

ENDED = "the last one has lost a teaching case"

_WORDS_AT_ONCE = 512
# After so long, a guide that is off goes without its rarer words. Liars can slow the pace, so it
# still gets one for every two cases.
_UNASKED_S = 20.0
_SAID_NOTHING = "the nodes' scorers said nothing of single words"
_MAY_BE_KNOWN = (
    "nodes have seen other cases or questions, so hubs can't tell whether they know these patients "
    "in other words. If no question, calibration, trial or evaluation had any of them, say so with "
    "--new-guide --force. Otherwise use --no-guide"
)

Taught = Prospect | str  # or else why there is no guide


class Teaching:
    """For one calibration. If that asks for a new guide, it refuses to go on without one."""

    def __init__(
        self,
        epochs: Epochs,
        shown: ShownCases,
        outline: EpochRecord,
        plan: CalibrationPlan,
        stored: Calibration | None,
        request: CalibrationRequest,
    ) -> None:
        self._tables, self._shown = epochs.tables, shown
        self._outline, self._plan, self._stored = outline, plan, stored
        self._is_wanted, self._is_renewed = outline.guide != "off", request.new_guide
        self._is_vouched_for = request.new_guide and request.force

    @asynccontextmanager
    async def frozen(
        self, practice: Scoring, cold: Collection[str]
    ) -> AsyncIterator[asyncio.Task[Taught]]:
        """Inside it the cases may be sent. The guide is fitted meanwhile, and is ready after it."""
        cases = await self._cases()
        stored = self._stored.guide if self._stored and not self._is_renewed else None
        if stored and not await asyncio.to_thread(self._has_fair_teachers, stored):
            stored = None
        terms = stored, self._shown.unsaved, self._is_wanted, self._shown.seed
        step = await self._tables.compute(planned, cases, *terms)
        is_first = cases.first_ms is None and not self._shown.may_have_gaps
        is_required = self._is_renewed
        if isinstance(step, Lesson) and not (is_first or self._is_vouched_for):
            step, is_required = _MAY_BE_KNOWN, self._is_wanted  # a refusal leaves them unspent
        if isinstance(step, str) and is_required:
            raise HubRefusal("invalid_request", f"no guide can be taught: {step}")
        if isinstance(step, str) and stored:
            step = f"{ENDED}, and {step}"
        replies: list[Replies] = []
        if isinstance(step, Lesson):
            try:
                step, replies = await self._practise(step, practice, cold)
            except HubRefusal as refusal:
                if self._is_wanted or refusal.problem.code != "too_many_missing":
                    raise
                step = _SAID_NOTHING
        frozen_ms = self._shown.next_ms()
        await self._shown.note((each.question for each in self._plan.everything), frozen_ms)
        finishing = asyncio.create_task(self._finish(cases, step, replies, frozen_ms))
        del replies
        try:
            yield finishing
        except asyncio.CancelledError:
            finishing.cancel()
            raise
        finally:
            await asyncio.wait([finishing])  # a failed calibration must leave its guide too

    def _has_fair_teachers(self, guide: Guide) -> bool:
        """Not if new patients have taken most teachers' ids, only because they read alike."""
        stored, teachers = self._stored or Calibration(()), set(guide.teachers)
        intakes = {each.id: each.intake for each in every_case(stored) if each.id in teachers}
        others = sum(intakes.get(each.id, each.intake) != each.intake for each in self._plan.cutoff)
        return 2 * others <= len(teachers) and not stored.is_older

    async def _cases(self) -> Cases:
        """Stored cases have been shown, even if the record was lost or they were reworded since."""
        plan, outline, stored = self._plan, self._outline, self._stored
        held = every_case(await asyncio.to_thread(with_ids, stored)) if stored else []
        earlier = {each.id: each.question for each in held}
        await self._shown.note(earlier.values())
        every = plan.everything
        times_ms = await self._shown.first_shown_ms(each.question for each in every)
        reworded = [at for at, e in enumerate(every) if earlier.get(e.id, e.question) != e.question]
        before_ms = await self._shown.first_shown_ms(earlier[every[at].id] for at in reworded)
        for at, time_ms in zip(reworded, before_ms, strict=True):
            times_ms[at] = min(times_ms[at], time_ms)
        for at in range(outline.confirmed.cases if outline.confirmed else 0):  # once asked live
            times_ms[at] = min(times_ms[at], outline.confirmed.since_ms if outline.confirmed else 0)
        shown_ms = {each.id: ms for each, ms in zip(every, times_ms, strict=True) if ms != NEVER}
        unscored = plan.with_replies([ScoredQuestion(each, ()) for each in every])
        cases = Cases(outline, unscored, shown_ms, first_ms=self._shown.first_ms)
        if not (stored and stored.guide):
            return cases
        return cases._replace(stored=frozenset(earlier), stored_ms=stored.guide.frozen_ms)

    async def _practise(
        self, lesson: Lesson, practice: Scoring, cold: Collection[str]
    ) -> tuple[Lesson, list[Replies]]:
        questions, scored = lesson.practice(), list[ScoredQuestion]()
        log.info("asking about %d single words, for a guide", len(questions))
        await practice.warm_up(questions[0], cold)
        until_s = time.monotonic() + _UNASKED_S
        while (some := questions[len(scored) :][:_WORDS_AT_ONCE]) and (
            self._is_wanted
            or 2 * len(scored) < len(self._plan.cutoff)
            or time.monotonic() < until_s
        ):
            scored += await practice.run(some)
        practice.down_seats(answered_shares(scored))  # it refuses if too many were down
        by_node = zip(*(each.replies for each in scored), strict=True)
        return lesson.first(len(scored)), await in_turns(map(Replies.of, by_node), 1)

    async def _finish(
        self, cases: Cases, step: Guide | Lesson | str, replies: list[Replies], frozen_ms: int
    ) -> Taught:
        if isinstance(step, Lesson):
            guide = await self._tables.compute(taught, cases, step, replies, frozen_ms)
            self._shown.hold(guide)
            step = guide or _SAID_NOTHING
            cases = await self._cases()  # another hub may have shown some during the lesson
        return (
            step if isinstance(step, str) else await self._tables.compute(Prospect.of, cases, step)
        )
