"""Gives a calibration its guide, and has any new one frozen before a node is shown a case."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress

from concordance.epoch.guide import Guide
from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.hub.calibration.scoring import Scoring, answered_shares
from concordance.hub.cases.identity import every_case, with_ids
from concordance.hub.cases.plan import CalibrationPlan
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.guide.lesson import Lesson
from concordance.hub.guide.lifts import Replies
from concordance.hub.guide.planning import Cases, Prospect, planned, taught
from concordance.hub.guide.retold import retold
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
_RESTORED = (
    "a backup was restored, so hubs can't tell which cases the nodes have seen. If no calibration, "
    "trial or evaluation has used these, say so with --new-guide --force. Otherwise --add them, "
    "or use --no-guide"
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
        self._epochs, self._tables, self._shown = epochs, epochs.tables, shown
        self._outline, self._plan, self._stored = outline, plan, stored
        self._is_wanted, self._is_renewed = outline.guide != "off", request.new_guide
        self._is_vouched_for = request.new_guide and request.force
        self._is_routine = (
            bool(outline.rescored) and request.questions is None and not request.guide
        )

    @asynccontextmanager
    async def frozen(
        self, practice: Scoring, cold: Collection[str]
    ) -> AsyncIterator[asyncio.Task[Taught]]:
        """Inside it the cases may be sent. The guide is fitted meanwhile, and is ready after it."""
        await self._note_other_showings()
        cases = await self._cases()
        stored = self._stored.guide if self._stored and not self._is_renewed else None
        if stored and not await asyncio.to_thread(self._has_fair_teachers, stored):
            stored = None
        terms = stored, self._shown.unsaved, self._is_wanted, self._shown.seed
        step = await self._tables.compute(planned, cases, *terms)
        is_doubted = self._shown.may_have_gaps and not self._is_vouched_for
        is_required = self._is_renewed
        if isinstance(step, Lesson) and is_doubted:  # a refusal leaves the cases unspent
            step, is_required = _RESTORED, self._is_wanted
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
        finishing = asyncio.create_task(self._finish(cases, step, replies, frozen_ms))
        del replies
        try:
            await self._shown.note((each.question for each in self._plan.everything), frozen_ms)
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

    async def _note_other_showings(self) -> None:
        """Nodes may know a case as an ordinary question, or as a stored case in other words."""
        texts = [each.question for each in self._plan.everything]
        held = [each.question for each in every_case(self._stored)] if self._stored else []
        if self._is_wanted and not self._is_routine:
            await self._shown.note_any_asked(texts)
            if replaced := await self._earlier_texts() - set(held):
                await self._note_stored_retellings(held, replaced)
                held += sorted(replaced)
        times_ms = await self._shown.first_shown_ms(texts)
        if held and (new := [e for e, ms in zip(texts, times_ms, strict=True) if ms == NEVER]):
            found = await self._tables.compute(retold, new, held)
            await self._shown.note_earlier(dict.fromkeys(found, 0))  # no guide may count them

    async def _earlier_texts(self) -> set[str]:
        """Those of every calibration that hubs still have."""
        texts: set[str] = set()
        if newest := await self._epochs.newest():
            history = self._epochs.history(newest.record)
            for number in {e.calibration_digest: e.number async for e in history}.values():
                with suppress(HubRefusal):  # it was pruned or lost
                    _, calibration = await self._epochs.load(number)
                    texts.update(each.question for each in every_case(calibration))
        return texts

    async def _note_stored_retellings(self, held: list[str], replaced: set[str]) -> None:
        """Cases that came while the guide was off were compared only with those stored then."""
        found = await self._tables.compute(retold, held, [*held, *sorted(replaced)])
        found = {text: first for text, first in found.items() if first in replaced}
        times_ms = await self._shown.first_shown_ms(found.values())
        await self._shown.note_earlier(dict(zip(found, times_ms, strict=True)))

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
        if not (stored and stored.guide):
            return Cases(outline, unscored, shown_ms)
        return Cases(outline, unscored, shown_ms, frozenset(earlier), stored.guide.frozen_ms)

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
