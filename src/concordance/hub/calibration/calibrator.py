"""One calibration from start to end, in four steps.

1. planning.py chooses the cases, the members and the settings, before any score is seen.
2. scores.py has the nodes score the cases. Which of them need to is decided here.
3. fitting.py chooses the ramp, the muted nodes and the guide.
4. proposing.py saves the epoch.

It is one service's. If it changes the members, their scorers or the budget, each other service
*follows*: it takes the same steps on its stored cases, and all are saved in one epoch.
"""

import logging
import time
from collections.abc import AsyncIterator, Callable, Collection, Mapping
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from concordance.epoch.record import (
    EpochRecord,
)
from concordance.epoch.rule import questions_for_table
from concordance.epoch.services import fits_beside
from concordance.hub.calibration.debut import Debut
from concordance.hub.calibration.fitting import Fitting
from concordance.hub.calibration.going_back import go_back
from concordance.hub.calibration.panel import (
    differs_from,
    hear_witnesses,
    without_a_row,
)
from concordance.hub.calibration.planning import (
    Outdated,
    Plan,
    Planner,
    ReadRequest,
)
from concordance.hub.calibration.proposing import Draft, Proposer, in_service
from concordance.hub.calibration.rows import Rows
from concordance.hub.calibration.scores import Scope, Scorer, Scores
from concordance.hub.calibration.serving import drifted, still_serves
from concordance.hub.calibration.tries import Tries
from concordance.hub.calibration.worsening import HeldBack, Past
from concordance.hub.cases import removals
from concordance.hub.config import HubConfig
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import epoch_seen, refuse_if_removed_since
from concordance.hub.epochs.lifecycle import Misfit
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.guide.pulling import Puller
from concordance.hub.guide.shown import ShownCases
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.merge.errors import RuleError
from concordance.wire.api import (
    CalibrationReport,
    CalibrationRequest,
    Progress,
)

log = logging.getLogger(__name__)

_MAX_STARTS = 5
_FOR_AN_OPERATOR = "calibration_failed", "invalid_request"  # a plan's refusals that time won't end
_SHARE_IS_SPENT = (
    "{} changed or failed too often, and these cases are too few to pay for another change there "
    "that nobody watches; run `concordance calibrate`, and add cases"
)


class Calibrator:
    """One service's. A hub runs one calibration at a time, for all of its services."""

    def __init__(
        self,
        config: HubConfig,
        orders: StandingOrders,
        epochs: ServiceEpochs,
        links: NodeLinks,
        fanout: Fanout,
        confirmations: ConfirmationStore,
        shown: ShownCases,
        puller: Puller,
        giving: Giving,
        every: Mapping[str, "Calibrator"],
    ) -> None:
        """`every` gives any service's calibrator, this one too."""
        self._every = every
        self._tries = Tries(orders, giving, epochs.service)
        self._shown = shown
        self._planner = Planner(config, orders, epochs, links, confirmations)
        self._epochs = epochs
        self._scorer = Scorer(epochs, links, fanout, shown, puller, Debut(epochs, orders, giving))
        self._proposer = Proposer(epochs, links)
        self._links = links
        self._fanout = fanout
        self.progress: Progress | None = None  # of a calibration that somebody asked for
        self._held_back: tuple[bytes, str] | None = None  # the calibration that stayed, and why
        self._rate_per_s: float | None = None  # as the last request gave it

    @property
    def is_busy(self) -> bool:
        """Whether this hub runs a calibration that somebody asked for, of any service."""
        return any(each.progress is not None for each in self._every.values())

    @property
    def held_back(self) -> str | None:
        """Why this hub did not replace the calibration in use, if it has tried unattended."""
        (digest, why), active = self._held_back or (None, None), self._epochs.active
        return why if active and active.record.calibration_digest == digest else None

    async def calibrate(
        self,
        request: CalibrationRequest,
        read: ReadRequest,
        abandoned: Callable[[], bool],
        seen: int | None = None,
    ) -> CalibrationReport:
        """It stops if it is `abandoned` before the epoch is written.

        It starts again if another hub changes what it carries over, so that nothing is undone.
        It is refused if it would itself undo a change that came after the epoch `seen`.
        """
        if self.is_busy:
            raise HubRefusal("conflict", "this hub is already running a calibration")
        self.progress, self._rate_per_s = Progress(0, 0), request.rate_per_s
        if request.confirmed:  # the period is closed, so that later answers change no plan
            request.confirmed.until_ms = min(request.confirmed.until_ms, int(time.time() * 1000))
        try:
            if request.back_to is not None:
                parts = self._epochs, self._links, self._planner.roster
                return await go_back(*parts, request, abandoned, seen)
            first = newest = await self._epochs.newest()
            await refuse_if_removed_since(self._epochs, seen, first)
            known = await epoch_seen(self._epochs, seen, first)
            if not request.trial:
                self._epochs.require_majority()
            for start in range(_MAX_STARTS):
                try:
                    plan = await self._planner.plan(request, read, first, newest)
                    plan = plan._replace(seen=known, is_restart=start > 0)
                    return await self._calibrate(plan, self.progress, abandoned)
                except Outdated:
                    log.info("the cases or settings have changed meanwhile; starting again")
                    newest = await self._epochs.newest()
                    await refuse_if_removed_since(
                        self._epochs, first and first.record.number, newest
                    )
            raise HubRefusal("not_saved", "other calibrations kept coming first; try again")
        except RuleError as error:
            raise HubRefusal("calibration_failed", str(error)) from error
        finally:
            self.progress = None

    async def take_back(self, names: frozenset[str]) -> None:
        """Scores these members on the stored cases. Every other member and scorer stays."""
        if (newest := await self._epochs.newest()) is None:
            return
        self._epochs.require_majority()
        request = CalibrationRequest(rate_per_s=self._rate_per_s)
        try:
            read = partial(replace, request)
            plan = await self._planner.plan(request, read, newest, newest, names)
        except (HubRefusal, RuleError) as error:
            if not isinstance(error, HubRefusal) or error.problem.code in _FOR_AN_OPERATOR:
                why = f"{', '.join(sorted(names))} can't be scored on the stored cases: {error}"
                self._held_back = newest.record.calibration_digest, why
            raise
        with suppress(Outdated):
            await self._calibrate(plan, Progress(0, 0), partial(self._is_overtaken, newest.record))

    async def promote(self) -> None:
        """Calibrates on the best window of confirmed cases. Every member and scorer stays."""
        if (newest := await self._epochs.newest()) is None:
            return
        self._epochs.require_majority()
        request = CalibrationRequest(rate_per_s=self._rate_per_s, if_changed=True)
        read = partial(replace, request)
        plan = await self._planner.plan(request, read, newest, newest, promotes=True)
        try:
            await self._calibrate(plan, Progress(0, 0), partial(self._is_overtaken, newest.record))
        except Outdated:
            raise HubRefusal("conflict", "another change came first") from None

    def _is_overtaken(self, parent: EpochRecord) -> bool:
        """The hubs' own calibrations give way to any other."""
        now = self._epochs.active.record if self._epochs.active else parent
        is_other = now.calibration_digest != parent.calibration_digest
        return self.is_busy or (is_other and now.number > parent.number)

    async def _calibrate(
        self, plan: Plan, progress: Progress, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        parent, returning = plan.parent, plan.returning
        questions, panel, outline = plan.questions, plan.panel, plan.outline
        await self._clear(plan)
        previous, stored = parent or (None, None)
        if previous and stored and self._may_keep_rows(plan):
            wanted = [
                replace(each, fingerprint="") if returning and each.name not in returning else each
                for each in outline.members
            ]
            rows = Rows(Epoch(previous, stored), wanted)
            if returning and not rows.names:
                raise Outdated  # another epoch has taken them back
            if returning and rows.is_possible:
                return await self._score(plan, rows, progress, abandoned)
            is_same = not differs_from(panel, previous)
            checks = previous, stored.catalogue, questions.cutoff, self._links, self._fanout
            if (is_same or rows.is_worthwhile) and await still_serves(*checks):
                changed = drifted(previous, self._links)
                spent = await self._spent(outline)
                if changed - spent:
                    return await self._score(plan, None, progress, abandoned, changed)
                if is_same and changed:
                    raise self._hold_back(previous, changed)
                if is_same:
                    self._held_back = None
                    return CalibrationReport(outcome="unchanged", epoch=previous.number)
                try:
                    return await self._score(plan, rows, progress, abandoned)
                except HubRefusal as refusal:  # among all the members, a few may be down
                    if refusal.problem.code != "too_many_missing":
                        raise
        return await self._score(plan, None, progress, abandoned)

    async def _clear(self, plan: Plan) -> None:
        """Returns once its cases may be sent to the nodes."""
        await hear_witnesses(self._links, plan.panel)
        if not self._links.pins.removed_cases.stamps <= plan.heeded:
            raise Outdated
        self._links.require_marks(plan.questions.history.marks)

    def _may_keep_rows(self, plan: Plan) -> bool:
        """Whether its parent's scores would do for the members that have not changed."""
        if not (plan.parent and (plan.request.if_changed or plan.returning)):
            return False
        (previous, stored), outline = plan.parent, plan.outline
        return (
            (bool(plan.returning) or not self._epochs.may_have_followed(previous))
            and plan.keeps_settings
            and (outline.rule, outline.confirmed) == (previous.rule, previous.confirmed)
            and (len(outline.cohorts) == 1 or outline.cohorts == previous.cohorts)
            and plan.questions.are_those_of(removals.heeding(stored, ()))
            and not stored.is_older
        )

    async def _spent(self, outline: EpochRecord) -> set[str]:
        """The members that have had their share of tries in any service, since all would follow."""
        spent, newest = set[str](), await self._epochs.whole.newest()
        for name, (record, calibration) in newest.items() if newest else ():
            own = outline if name == outline.service else record
            cases = questions_for_table(record, calibration)
            spent |= self._every[name]._tries.spent(own, record, cases)
        return spent

    def _hold_back(self, record: EpochRecord, spent: Collection[str]) -> HeldBack:
        why = _SHARE_IS_SPENT.format(", ".join(sorted(spent)))
        self._held_back = record.calibration_digest, why
        return HeldBack("calibration_failed", why)

    async def _score(
        self,
        plan: Plan,
        rows: Rows | None,
        progress: Progress,
        abandoned: Callable[[], bool],
        charged: Collection[str] = (),
    ) -> CalibrationReport:
        """Has every member score the cases, or only those of `rows`, and concludes.

        The try counts against those of `rows`, or else the `charged`, whose drift has caused it.
        """
        if not plan.request.trial:
            self._epochs.whole.require_format()
        scope, passed_over = await self._scope(plan, rows, charged)
        async with AsyncExitStack() as stack:
            try:
                draft = await stack.enter_async_context(
                    self._draft(plan, scope, progress, abandoned)
                )
                followers, report = dict[str, Draft](), None
                names = await self._followers(plan, scope.outline)
                while report is None:
                    for name in names:
                        following = self._every[name]._follow(plan, scope, progress, abandoned)
                        with in_service(name):
                            followers[name] = await stack.enter_async_context(following)
                    try:
                        report = await self._proposer.propose(draft, [*followers.values()])
                    except Misfit:  # as when a liar is taken back, which every service follows
                        names = await self._followers(plan, scope.outline)
                        names = [e for e in names if plan.is_restart and e not in followers]
                        if not names:
                            raise Outdated from None
            except HeldBack as refusal:
                if plan.parent:
                    self._held_back = plan.parent.record.calibration_digest, str(refusal)
                raise
        request = plan.request
        has_new_cases = request.questions is not None or request.remove or request.new_guide
        if report.epoch is not None and has_new_cases:  # a trial's guide outlasts a nightly run
            self._shown.hold(plan.outline.service, None)
        _complete(report, plan, scope, draft.scores)
        report.notes += [_SHARE_IS_SPENT.format(", ".join(passed_over))] if passed_over else []
        return report

    @asynccontextmanager
    async def _draft(
        self, plan: Plan, scope: Scope, progress: Progress, abandoned: Callable[[], bool]
    ) -> AsyncIterator[Draft]:
        with self._epochs.tables.claimed():
            # Leads are no measure for sets, which the first proof may well make larger.
            is_first_proof = plan.questions.is_proven and plan.parent and why_unproven(*plan.parent)
            past = await Past.of(
                self._epochs, plan.parent, plan.is_unattended and not is_first_proof
            )
        if plan.promotes:
            past = past._replace(accepted=None)  # later nights are measured against this one
        async with self._scorer.scored(plan, scope, progress, abandoned) as scores:
            fitting = Fitting(self._epochs, self._links, plan, past, scores)
            yield Draft(self._planner, plan, scores, fitting, abandoned)

    async def _followers(self, plan: Plan, outline: EpochRecord) -> list[str]:
        """The services that can't stay as they are beside this outline."""
        others = [] if plan.request.trial else await self._epochs.others()
        are_all = bool(others) and await self._epochs.whole.follows_a_loss()
        return [each.service for each in others if are_all or not fits_beside(outline, each)]

    @asynccontextmanager
    async def _follow(
        self, leader: Plan, led: Scope, progress: Progress, abandoned: Callable[[], bool]
    ) -> AsyncIterator[Draft]:
        """Scores the stored cases on another service's members. It is watched if that one is."""
        if (newest := await self._epochs.newest()) is None:
            raise Outdated
        given = leader.request
        request = CalibrationRequest(
            rate_per_s=given.rate_per_s, force=given.force, if_changed=leader.is_unattended
        )
        read = partial(replace, request)
        plan = await self._planner.plan(
            request, read, newest, newest, led.returning, following=led.outline
        )
        plan = plan._replace(is_restart=leader.is_restart)
        await self._clear(plan)
        rows = None
        if self._may_keep_rows(plan):
            before = newest.record.members
            wanted = [
                replace(e, fingerprint="") if e in before else e for e in plan.outline.members
            ]
            rows = Rows(newest, wanted)
            is_enough = fits_beside(replace(plan.outline, members=rows.members), led.outline)
            rows = rows if rows.changes and rows.is_possible and is_enough else None
        scope, _ = await self._scope(plan, rows, led.rows.names if led.rows else ())
        async with self._draft(plan, scope, progress, abandoned) as draft:
            yield draft

    async def _scope(
        self, plan: Plan, rows: Rows | None, charged: Collection[str]
    ) -> tuple[Scope, list[str]]:
        """Takes any try's number. Also gives the members that have had their share of tries."""
        outline, parent, passed_over = plan.outline, plan.parent, []
        if rows and parent and plan.is_unattended:
            spent = set() if plan.following else await self._spent(outline)
            if passed_over := sorted(spent.intersection(rows.names)):
                rows = rows.keeping(passed_over)
                if not rows.changes:
                    raise self._hold_back(parent.record, passed_over)
        if rows:
            outline = replace(outline, members=rows.members)
        if parent and plan.is_unattended and not plan.questions.is_proven:  # so it takes no risk
            outline = replace(outline, tries_before=parent.record.tries_before)
        elif parent and plan.is_unattended:
            # A night also stands for the turns that it overtakes, which liars may have put off.
            changes = rows.changes if rows else 1 + len(without_a_row(self._links, parent.record))
            names = rows.names if rows else charged
            outline = await self._tries.after(outline, parent.record, changes, names)
        else:
            outline = self._tries.afresh(outline, parent.record if parent else None)
        return Scope(outline, rows, plan.returning.difference(passed_over)), passed_over


def _complete(report: CalibrationReport, plan: Plan, scope: Scope, scores: Scores) -> None:
    """With what the steps before the fit have found."""
    if scope.rows:
        report.notes.append(scope.rows.note)
    if count := scope.outline.rescored:
        report.notes.append(f"The rank pays for the unattended changes so far ({count})")
    report.notes += [
        f"{name} is muted for now, as {why}. This hub will calibrate again by itself for it"
        for name, why in scores.late.items()
        if report.epoch is not None and any(e.name == name and e.muted for e in report.nodes)
    ]
    report.notes += [*plan.questions.notes, *scores.notes]
    report.repeats, report.lacking = plan.questions.repeats, plan.questions.lacking
    report.deadline_ms, report.needed_ms = plan.panel.deadline_ms, scores.needed_ms
    report.capacity_per_s = scores.capacity_per_s
