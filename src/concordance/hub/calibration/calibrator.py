"""One calibration from start to end: score, choose, build, report and save."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.lengths import questions_for_rank
from concordance.epoch.record import (
    Calibration,
    EpochRecord,
    ScoredQuestion,
)
from concordance.hub.calibration.guiding import notes_on_guide, weigh, with_guide
from concordance.hub.calibration.latecomers import Awaited, Latecomers
from concordance.hub.calibration.pace import usual_floor_per_s, usual_highest_per_s
from concordance.hub.calibration.panel import (
    FITTING,
    catalogue_prepared,
    differs_from,
    given_up_on,
    hear_witnesses,
    indexed_by,
    members_of,
    panel_of,
    with_new_scorers,
)
from concordance.hub.calibration.report import (
    estimated_size,
    mean_size,
    nodes_of,
    outlook_of,
    report_on,
)
from concordance.hub.calibration.scoring import Scoring, answered_shares, require_caller
from concordance.hub.calibration.serving import still_serves
from concordance.hub.calibration.teaching import Taught, Teaching
from concordance.hub.calibration.zero_cutoff import explain_zero_cutoff, may_have_zero_cutoff
from concordance.hub.cases import confirmed_cases, removals
from concordance.hub.cases.plan import CalibrationPlan, questions_for
from concordance.hub.config import HubConfig
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.guide.shown import ShownCases
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.keeper import clock_us
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.muting.ramps import fewest_to_choose
from concordance.hub.muting.tuning import tuned
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.errors import RuleError
from concordance.merge.limits import (
    check_size,
    default_budget,
    table_entries,
)
from concordance.merge.ramps import NO_CAP, capped
from concordance.merge.rank import rank
from concordance.wire.api import (
    CalibrationReport,
    CalibrationRequest,
    GuideReport,
    NodeCalibration,
    Progress,
)

log = logging.getLogger(__name__)

_MAX_STARTS = 5
_TOO_SLOW = "it was too slow for the calibration"

ReadRequest = Callable[[], CalibrationRequest]  # slow, so only the child process calls it


class _Plan(NamedTuple):
    """All that is fixed before any score is seen."""

    request: CalibrationRequest  # its settings
    read: ReadRequest
    first: Epoch | None  # the newest when the request came
    parent: Epoch | None  # gives what the request leaves out
    questions: CalibrationPlan
    panel: Panel
    outline: EpochRecord
    heeded: frozenset[int]  # the stamps of the removals that are known, its own included
    stamp: int  # its own, if it removes any case
    awaited: Awaited | None = None  # if it is only to take back latecomers


class _Outdated(Exception):
    """Another hub has changed what a plan took from its parent, or a removal has come to light."""


class Calibrator:
    """Runs one calibration at a time."""

    def __init__(
        self,
        config: HubConfig,
        orders: StandingOrders,
        epochs: Epochs,
        links: NodeLinks,
        fanout: Fanout,
        confirmations: ConfirmationStore,
        shown: ShownCases,
    ) -> None:
        self._shown = shown
        self._config = config
        self._confirmations = confirmations
        self._orders = orders
        self._epochs = epochs
        self._tables = epochs.tables
        self._links = links
        self._fanout = fanout
        self.progress: Progress | None = None  # of a calibration that somebody asked for
        self.latecomers = Latecomers(
            epochs, links, lambda: self.progress is not None, self._take_back
        )

    async def calibrate(
        self, request: CalibrationRequest, read: ReadRequest, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        """It stops if it is `abandoned` before the epoch is written.

        It starts again if another hub changes what it carries over, so that nothing is undone.
        """
        if self.progress is not None:
            raise HubRefusal("conflict", "this hub is already running a calibration")
        self.progress = Progress(0, 0)
        if request.confirmed:  # the period is closed, so that later answers change no plan
            request.confirmed.until_ms = min(request.confirmed.until_ms, int(time.time() * 1000))
        try:
            first = newest = await self._epochs.newest()
            if not request.trial:
                self._epochs.require_majority()
            for _ in range(_MAX_STARTS):
                try:
                    plan = await self._plan(request, read, first, newest)
                    return await self._calibrate(plan, self.progress, abandoned)
                except _Outdated:
                    log.info("the cases or settings have changed meanwhile; starting again")
                    newest = await self._epochs.newest()
            raise HubRefusal("not_saved", "other calibrations kept coming first; try again")
        except RuleError as error:
            raise HubRefusal("calibration_failed", str(error)) from error
        finally:
            self.progress = None

    @asynccontextmanager
    async def _noting_removals(self, plan: _Plan) -> AsyncIterator[Callable[[], None]]:
        """Gives what to do once its epoch is written. That may take effect without this hub."""
        names: set[str] = set()
        if (ids := plan.request.remove) and plan.parent:
            stored = _without_replies(confirmed_cases.from_files(plan.parent))
            names = await self._tables.compute(removals.names_to_note, stored, ids)
        is_written = False

        def on_written() -> None:
            nonlocal is_written
            is_written = True
            self._links.pins.removed_cases.note(names, plan.stamp)

        try:
            yield on_written
        except HubRefusal as refusal:
            if is_written:
                refusal.problem.cause = "undecided"
            raise

    async def _cases_from_files(self, epoch: Epoch, request: CalibrationRequest) -> Calibration:
        stored = _without_replies(confirmed_cases.from_files(epoch))
        removed = self._links.pins.removed_cases
        made_in = await self._epochs.first_to_use(epoch.record)
        return removals.less_removed(stored, made_in, removed, request.remove)

    async def _take_back(self, awaited: Awaited, abandoned: Callable[[], bool]) -> None:
        """Calibrates again on the same cases, unless that would do an operator's work."""
        request, newest = awaited.request, await self._epochs.newest()
        if newest is None or newest.record.calibration_digest != awaited.record.calibration_digest:
            return
        self._epochs.require_majority()
        plan = await self._plan(request, partial(replace, request), newest, newest)
        if plan.panel.names == [each.name for each in newest.record.members]:
            with suppress(_Outdated):
                await self._calibrate(plan._replace(awaited=awaited), Progress(0, 0), abandoned)

    async def _plan(
        self,
        request: CalibrationRequest,
        read: ReadRequest,
        first: Epoch | None,
        newest: Epoch | None,
    ) -> _Plan:
        previous = newest.record if newest else None
        removed = self._links.pins.removed_cases
        heeded = frozenset(removed.stamps).union(
            newest.calibration.unasked.heeded if newest else ()
        )
        if stamp := removed.new_stamp(clock_us()) if request.remove else 0:
            heeded |= {stamp}
        asked = asked_at_first = newest and await self._cases_from_files(newest, request)
        if first is not newest:
            asked_at_first = first and await self._cases_from_files(first, request)
        checked = previous is not None and previous.cases_are_checked
        alpha = self._config.alpha
        if previous and (request.add or request.questions is None):
            alpha = min(alpha, previous.alpha)  # or one hub's setting could lower the coverage
        questions = await self._tables.compute(
            _questions_in, read, asked, alpha, asked_at_first, checked
        )
        panel = self._panel(request, previous, questions)
        if period := confirmed_cases.period_for(request, previous, first.record if first else None):
            indexed = indexed_by(self._links, panel)  # now, while the panel's nodes are linked
            await self._confirmations.read_majority()
            sampled = self._confirmations.sample.between(period.since_ms, period.until_ms)
            newest_cases = request.confirmed.newest if request.confirmed else None
            terms = newest_cases, indexed, fewest_to_choose(alpha)
            questions, period = await self._tables.compute(
                confirmed_cases.joined, questions, period, sampled, *terms
            )
            check_size(len(panel.names), panel.budget, len(questions.everything))
        cap = _fixed_cap(request, first.record if first else None, previous)
        outline = self._outline(request, previous, questions, panel, cap, alpha)
        outline = confirmed_cases.paid_for(outline, questions, period)
        return _Plan(request, read, first, newest, questions, panel, outline, heeded, stamp)

    async def _require_current(self, plan: _Plan, newest: Epoch | None) -> None:
        """Raises `_Outdated` unless the request would have given the same plan from `newest`."""
        previous = plan.parent and plan.parent.record
        if newest is None or newest.record == previous:
            return
        now = await self._plan(plan.request, plan.read, plan.first, newest)
        has_other_members = not previous or previous.members != newest.record.members
        if (
            now.questions != plan.questions
            or replace(now.outline, members=plan.outline.members) != plan.outline
            or (has_other_members and differs_from(now.panel, plan.outline))
        ):
            raise _Outdated

    async def _calibrate(
        self, plan: _Plan, progress: Progress, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        request, _, _, parent, questions, panel, outline, heeded, _, awaited = plan
        await hear_witnesses(self._links, panel)
        if not self._links.pins.removed_cases.stamps <= heeded:
            raise _Outdated
        self._links.require_marks(questions.unasked.marks)
        previous, stored = parent or (None, None)
        if (
            request.if_changed
            and previous
            and stored
            and not self._epochs.may_have_followed(previous)
            and (outline.rule, outline.confirmed) == (previous.rule, previous.confirmed)
            and (request.cap is None or capped(request.cap) == previous.ramp)
            and (outline.guide == "off") == (previous.guide == "off")
            and not request.new_guide
            and questions.are_those_of(removals.heeding(stored, ()))
            and not differs_from(panel, previous)
            and await still_serves(
                previous, stored.catalogue, questions.cutoff, self._links, self._fanout
            )
        ):
            return CalibrationReport(outcome="unchanged", epoch=previous.number)

        progress.done, progress.total = 0, len(questions.everything)
        log.info("calibrating on %d questions", progress.total)
        highest_per_s = request.rate_per_s or usual_highest_per_s(progress.total)
        floor_per_s = 0 if awaited else usual_floor_per_s(progress.total)
        scoring, practice = (
            Scoring(self._fanout, panel, highest_per_s, each, abandoned, floor_per_s)
            for each in (progress, Progress(0, 0))
        )
        teaching = Teaching(
            self._tables, self._shown, outline, questions, stored, request.new_guide
        )
        given_up = panel.names if awaited else given_up_on(previous)
        async with catalogue_prepared(self._links, panel, abandoned, given_up) as fitting:
            scoring.leave_behind(fitting)
            practice.leave_behind(fitting)
            new = with_new_scorers(panel, parent)
            sampled = cases_to_sample(len(questions.cutoff), len(panel.names))
            async with teaching.frozen(practice, new) as finishing:
                for asked in questions.everything[:1]:
                    await scoring.warm_up(asked, new)
                replies = await scoring.run(
                    questions.everything, sampled, gives_way=awaited is not None
                )
            calibration = questions.dated(int(time.time() * 1000)).with_replies(replies)
            calibration = removals.heeding(calibration, heeded)
            calibration = self._links.marks.kept_in(calibration)
            if not isinstance(taught := finishing.result(), str):
                calibration = replace(calibration, guide=taught.guide)
            log.info("scored the questions; choosing the ramp and building the table")
            digest = await self._tables.digest(calibration)
            scored = Epoch(replace(outline, calibration_digest=digest), calibration)
            shares = await self._tables.study(_answered_shares, *scored)
            if any(questions.silent):  # such a node is not down
                shares = await asyncio.to_thread(answered_shares, replies[: len(questions.cutoff)])
            down, present = scoring.down_seats(shares), self._links.present(panel)
            # A new scorer has nothing cached, and may fall behind before the pace can tell.
            behind = {panel.names[seat] for seat in down if shares[seat]}.intersection(new, present)
            slow = [*scoring.left_behind, *sorted(behind)]
            late = {name: FITTING if name in fitting else _TOO_SLOW for name in slow}
            if awaited and previous:
                was_down = {each.name for each in previous.muted if each.cause == "down"}
                by_hand = {each.name for each in previous.muted if each.cause == "operator"}
                if not {panel.names[seat] for seat in down} - by_hand < was_down:
                    raise HubRefusal("calibration_failed", "no fewer nodes were down than before")
            report = await self._conclude(plan, scored, taught, down, late, abandoned)
        if report.epoch is not None:
            self._shown.hold(None)
            names = [name for name in late if not awaited or name in awaited.names]
            saved = replace(scored.record, number=report.epoch)
            again = CalibrationRequest(force=request.force, rate_per_s=request.rate_per_s)
            self.latecomers.expect(Awaited(saved, names, again) if names else None)
        report.notes += [
            f"{name} is muted for now, as {why}. This hub will calibrate again by itself for it"
            for name, why in late.items()
            if report.epoch is not None
        ]
        report.repeats, report.lacking = questions.repeats, questions.lacking
        report.notes += questions.notes + scoring.notes
        if fewest := questions.unasked.fewest_words:
            report.notes.append(
                f"Questions of under {fewest} words are refused, since cases that were cut from "
                "notes can't stand for them. That lasts until a file of others replaces the cases"
            )
        return report

    def _panel(
        self, request: CalibrationRequest, previous: EpochRecord | None, questions: CalibrationPlan
    ) -> Panel:
        names = self._orders.roster(self._config.members)
        if not names:
            raise HubRefusal(
                "calibration_failed", "there are no members; run `concordance member add`"
            )
        budgets = request.budget, previous and previous.budget, self._config.budget
        budget = next((b for b in budgets if isinstance(b, int)), default_budget(len(names)))
        check_size(len(names), budget, len(questions.cutoff) + len(questions.extra))
        deadline_ms = request.deadline_ms or (previous or self._config).deadline_ms
        return panel_of(self._links, names, budget, deadline_ms, questions.catalogue)

    def _outline(
        self,
        request: CalibrationRequest,
        previous: EpochRecord | None,
        questions: CalibrationPlan,
        panel: Panel,
        cap: float | None,
        alpha: float,
    ) -> EpochRecord:
        """All of the record that is fixed before any score is seen."""
        bands = questions.bands
        was_guided = request.guide is None and previous is not None and previous.guide != "off"
        if request.new_guide and request.guide is False:
            raise HubRefusal("invalid_request", "ask for a new guide or for none, but not both")
        return EpochRecord(
            number=0,
            parent=0,
            members=members_of(panel),
            budget=panel.budget,
            alpha=alpha,
            rank=rank(questions_for_rank(bands) if bands else len(questions.cutoff), alpha),
            deadline_ms=panel.deadline_ms,
            muted=(),
            calibration_digest=b"",
            bands=bands,
            cap=cap or NO_CAP,
            cap_is_fixed=cap is not None,
            guide="unused" if request.guide or request.new_guide or was_guided else "off",
        )

    async def _conclude(
        self,
        plan: _Plan,
        scored: Epoch,
        taught: Taught,
        down: list[int],
        late: dict[str, str],
        abandoned: Callable[[], bool],
    ) -> CalibrationReport:
        """Choose the ramp and the muted nodes, save but for a trial, and report."""
        request, calibration = plan.request, scored.calibration
        drafts: list[tuple[EpochRecord, list[str], list[NodeCalibration], GuideReport | None]] = []
        study = self._tables.study

        async def change(newest: Epoch | None) -> Epoch:
            """Operators' mutings carry over from `newest`, so all that follows depends on it."""
            await self._require_current(plan, newest)
            previous = newest.record if newest else None
            draft, notes = await study(tuned, *scored, down, previous, time.time())
            muted = (
                replace(each, detail=late.get(each.name, each.detail))
                if each.cause == "down"
                else each
                for each in draft.muted
            )
            draft = replace(draft, muted=tuple(muted))
            weighed = None
            if draft.guide != "off":
                draft, weighed = await with_guide(self._tables, draft, calibration, taught)
            size: float | None
            if draft.guide == "off" and await study(_can_be_saved_unbuilt, draft, calibration):
                size = await study(estimated_size, draft, calibration)
            else:
                rule = await self._tables.rule(draft, calibration)
                if rule.smallest_cutoff == 0 and not rule.guided:
                    notes.append(await study(explain_zero_cutoff, draft, calibration))
                    if not (request.force or request.trial):
                        detail = f"{notes[-1]}. --force saves it anyway"
                        raise HubRefusal("calibration_failed", detail)
                size = await mean_size(calibration, rule)
            nodes = await study(nodes_of, draft, calibration)
            if not drafts:  # an earlier draft may have been written, and must be seen through
                require_caller(abandoned)
            drafts.append((draft, notes, nodes, weighed))
            return Epoch(replace(draft, usual_size=size or 0), calibration)

        outcome = None
        if request.trial:
            await change(await self._epochs.newest())
        else:
            async with self._noting_removals(plan) as on_written:
                outcome = await self._epochs.propose(change, on_written)
        draft, notes, nodes, weighed = drafts[-1]
        rule = await self._tables.rule(draft, calibration)
        report = report_on(draft, calibration, rule, await mean_size(calibration, rule))
        report.nodes = nodes
        report.notes[:0] = notes
        report.guide = weighed or await weigh(draft, calibration, rule, taught)
        report.notes += notes_on_guide(draft, report.guide, taught)
        if outcome is None and not rule.guided:
            size = report.expected_set_size
            report.outlook = await study(outlook_of, draft, calibration, size)
        elif outcome is not None:
            report.epoch = outcome.record.number
            report.outcome = "acknowledged" if outcome.acknowledged else "saved"
            log.info("epoch %d is %s", report.epoch, report.outcome)
        return report


def _questions_in(
    read: ReadRequest,
    stored: Calibration | None,
    alpha: float,
    first: Calibration | None,
    checked: bool,
) -> CalibrationPlan:
    return questions_for(read(), stored, alpha, first, stored_was_checked=checked)


def _answered_shares(_: EpochRecord, calibration: Calibration) -> list[float]:
    return answered_shares(calibration.cutoff)


def _without_replies(calibration: Calibration) -> Calibration:
    """All that a plan reads of it, which is quick to pickle."""
    parts = {
        part: tuple([ScoredQuestion(each.asked, ()) for each in getattr(calibration, part)])
        for part in ("cutoff", "set_aside", "extra")
    }
    return replace(calibration, **parts)


def _can_be_saved_unbuilt(draft: EpochRecord, calibration: Calibration) -> bool:
    """If so, every replica builds at the same time, and none waits for the proposer's build.

    Without a table, sets may be several times the estimate, which would set off their alert.
    """
    unmuted = len(draft.members) - len(draft.muted)
    return (
        unmuted > draft.budget
        and table_entries(unmuted, draft.budget) is not None
        and not may_have_zero_cutoff(draft, calibration)
    )


def _fixed_cap(
    request: CalibrationRequest, first: EpochRecord | None, previous: EpochRecord | None
) -> float | None:
    """A cap that the operator gave stays until a later request replaces the questions."""
    at_first, now = (each.cap if each and each.cap_is_fixed else None for each in (first, previous))
    keeps_questions = request.questions is None or request.add
    return request.cap or (now if keeps_questions or now != at_first else None)
