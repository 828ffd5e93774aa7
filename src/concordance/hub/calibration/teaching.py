"""Gives a calibration its guides, and has any new one frozen before a node is shown a case."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from concordance.epoch.guide import Guide
from concordance.epoch.record import Calibration, ScoredQuestion
from concordance.hub.calibration.debut import Debut
from concordance.hub.calibration.planning import Plan
from concordance.hub.calibration.scoring import require_caller
from concordance.hub.cases.identity import every_case, with_ids
from concordance.hub.epochs.tables import Tables
from concordance.hub.guide.planning import Cases, Guides, Lesson, Terms, planned
from concordance.hub.guide.pulling import Puller
from concordance.hub.guide.retold import retold
from concordance.hub.guide.shown import NEVER, ShownCases
from concordance.hub.guide.spool import taught_from
from concordance.hub.refusal import HubRefusal

log = logging.getLogger(__name__)

_NO_COUNTS = "no hospital gives counts, or their tables hold nothing"
_NOTHING_SHOWN = "no node was shown a case"
_UNSPENT = (
    "No node was shown a case. Mend that and try again, or leave out --guide, after which these "
    "cases can prove no guide"
)
_MAY_BE_KNOWN = (
    "nodes have seen other cases or questions, so hubs can't tell whether they know these patients "
    "in other words. If no question, calibration, trial or evaluation had any of them, say so with "
    "--new-guide --force. Otherwise calibrate on them with neither option, and then run "
    "`calibrate --new-guide`, whose guide waits for confirmed questions"
)


class Teaching:
    """For one calibration. If that asks for a new or first guide, it refuses to do without."""

    def __init__(
        self, tables: Tables, shown: ShownCases, puller: Puller, debut: Debut, plan: Plan
    ) -> None:
        self._debut = debut
        self._tables, self._shown, self._puller, self._plan = tables, shown, puller, plan
        self._stored = plan.parent.calibration if plan.parent else Calibration(())
        self._is_vouched_for = plan.request.new_guide and plan.request.force
        self._frozen_ms = 0  # when it froze a guide of its own

    async def frozen(self, abandoned: Callable[[], bool]) -> tuple[list[Guide], str]:
        """The guides, oldest first, or why there is none. After it, the cases may be sent."""
        plan, shown = self._plan, self._shown
        if shown.first_ms is None:
            await shown.agree(_NOTHING_SHOWN)  # another hub may have shown some
            shown.note_any_loss(were_any_shown=await self._debut.is_past())
        cases, is_first = await self._cases(), shown.first_ms is None
        guides = await asyncio.to_thread(cases.kept_of, self._stored)
        step: Guide | Lesson | str = "a calibration that nobody watches teaches none"
        if plan.request.new_guide or not (guides or plan.is_unattended):
            step = await self._step(cases)
        if isinstance(step, Lesson):
            has_secrets = step.has_secrets
            step = await self._taught(cases, step, partial(require_caller, abandoned))
            require_caller(abandoned)  # or it would spend the secrecy that their next try needs
            if isinstance(step, Guide) and has_secrets:
                shown.hold(plan.outline.service, step)
        if isinstance(step, str) and plan.request.new_guide:
            raise HubRefusal("invalid_request", f"no guide can be taught: {step}")
        if isinstance(step, str) and plan.request.guide and is_first:
            raise HubRefusal("invalid_request", f"no guide can be taught: {step}. {_UNSPENT}")
        time_ms = step.frozen_ms if is_first and isinstance(step, Guide) else self._frozen_ms
        await shown.note((each.question for each in plan.questions.everything), time_ms)
        if not cases.stored.issuperset(each.id for each in plan.questions.everything):
            await shown.agree(_NOTHING_SHOWN)
            await self._debut.note()
        if isinstance(step, str):
            return guides, step
        serving = self._stored.guide and not self._is_vouched_for and self._stored.guide.frozen_ms
        proven = [each for each in guides if each.frozen_ms == serving]
        return [*proven, step], ""

    async def weighed(self, guides: list[Guide], why_none: str) -> Guides:
        """It reads no reply, so it may run while the nodes score the cases."""
        if not guides:
            return Guides(why_none=why_none)
        cases = await self._cases()  # another hub may have shown some during the lesson
        return await self._tables.compute(Guides.among, cases, guides)

    async def _step(self, cases: Cases) -> Guide | Lesson | str:
        request, shown = self._plan.request, self._shown
        is_wanted = self._plan.outline.guide != "off"
        is_first, unsaved = cases.first_ms is None, shown.unsaved(self._plan.outline.service)
        if not (is_wanted or is_first or unsaved):
            return "it is off"
        terms = Terms(is_wanted, is_first, self._is_vouched_for, shown.seed)
        step = await self._tables.compute(planned, cases, unsaved, terms)
        if not isinstance(step, Lesson):
            return step
        if step.has_secrets and not (is_first or self._is_vouched_for):
            if request.guide or request.new_guide:  # a refusal leaves them unspent
                raise HubRefusal("invalid_request", f"no guide can be taught: {_MAY_BE_KNOWN}")
            step = Lesson(cases.cutoff, has_secrets=False)
        if not (is_wanted or step.has_secrets):
            return "it is off"
        return step if self._puller.givers(self._plan.panel) else _NO_COUNTS

    async def _taught(
        self, cases: Cases, lesson: Lesson, check_caller: Callable[[], None]
    ) -> Guide | str:
        log.info("asking for tables of counts, for a guide")
        async with self._puller.tables(self._plan.panel, check_caller) as files:
            guide = await self._tables.compute(taught_from, cases, lesson, files)
        if guide is None:
            return _NO_COUNTS
        if lesson.has_secrets or cases.first_ms is None:
            # Its time must be after all that was shown meanwhile, by any hub's clock.
            await self._shown.agree(_NOTHING_SHOWN)
        self._frozen_ms = self._shown.next_ms()
        log.info("froze a guide of %d bytes", len(guide.model))
        return replace(guide, frozen_ms=self._frozen_ms)

    async def _cases(self) -> Cases:
        """Stored cases have been shown, even if the record was lost or they were reworded since."""
        plan, outline, stored = self._plan.questions, self._plan.outline, self._stored
        held = every_case(await asyncio.to_thread(with_ids, stored))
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
        if self._is_vouched_for and not self._frozen_ms:
            new = [each for each in every if each.id not in shown_ms]
            told = [*earlier.values(), *(each.reworded for each in held if each.reworded)]
            shown_ms |= dict.fromkeys(await self._tables.compute(retold, new, told), 0)
        unscored = plan.with_replies([ScoredQuestion(each, ()) for each in every])
        stored_ms = [each.frozen_ms for each in (stored.guide, stored.successor) if each]
        return Cases(
            outline, unscored, shown_ms, frozenset(earlier), stored_ms, self._shown.first_ms
        )
