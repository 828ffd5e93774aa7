"""One calibration from start to end: score, choose, build, report and save."""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Collection, Container
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from functools import partial

from msgspec.structs import replace

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import (
    Calibration,
    EpochRecord,
)
from concordance.epoch.rule import questions_for_table, rank_in
from concordance.hub.calibration import rehearsal, worsening
from concordance.hub.calibration.going_back import go_back
from concordance.hub.calibration.guiding import notes_on_guide, weigh, with_guide
from concordance.hub.calibration.pace import usual_floor_per_s, usual_highest_per_s
from concordance.hub.calibration.panel import (
    FITTING,
    catalogue_prepared,
    differs_from,
    given_up_on,
    hear_witnesses,
    only_mends,
    part_of,
    with_new_scorers,
    without_a_row,
)
from concordance.hub.calibration.planning import (
    Outdated,
    Plan,
    Planner,
    ReadRequest,
    without_replies,
)
from concordance.hub.calibration.report import (
    estimated_size,
    mean_size,
    nodes_of,
    outlook_of,
    report_on,
)
from concordance.hub.calibration.rows import Rows
from concordance.hub.calibration.scoring import (
    Scoring,
    answered_shares,
    require_caller,
    too_many_down,
)
from concordance.hub.calibration.serving import drifted, still_serves
from concordance.hub.calibration.teaching import Taught, Teaching
from concordance.hub.calibration.tries import Tries
from concordance.hub.calibration.zero_cutoff import explain_zero_cutoff, may_have_zero_cutoff
from concordance.hub.cases import confirmed_cases, removals
from concordance.hub.config import HubConfig
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import epoch_seen, refuse_to_undo
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.epochs.watch_names import watched_as
from concordance.hub.epochs.word_limit import word_limit
from concordance.hub.guide.shown import ShownCases
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.muting.ramps import costliest
from concordance.hub.muting.tuning import tuned, with_running_terms
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import in_turns
from concordance.merge.errors import RuleError
from concordance.merge.limits import (
    table_entries,
)
from concordance.wire.api import (
    CalibrationReport,
    CalibrationRequest,
    GuideReport,
    NodeCalibration,
    Progress,
)

log = logging.getLogger(__name__)

_MAX_STARTS = 5
_CASES_AT_ONCE = 64
_FOR_AN_OPERATOR = "calibration_failed", "invalid_request"  # a plan's refusals that time won't end
_TOO_SLOW = "it was too slow for the calibration"
_SHARE_IS_SPENT = (
    "{} changed or failed too often, and these cases are too few to pay for another change there "
    "that nobody watches; run `concordance calibrate`, and add cases"
)
_NO_MORE_TRIES = (
    "these cases are too few to pay for another change that nobody watches, so nothing was saved; "
    "run `concordance calibrate`, and add cases so that hubs can go on by themselves"
)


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
        giving: Giving,
    ) -> None:
        self._tries = Tries(orders, giving)
        self._shown = shown
        self._planner = Planner(config, orders, epochs, links, confirmations)
        self._epochs = epochs
        self._tables = epochs.tables
        self._links = links
        self._fanout = fanout
        self.progress: Progress | None = None  # of a calibration that somebody asked for
        self._held_back: tuple[bytes, str] | None = None  # the calibration that stayed, and why
        self._rate_per_s: float | None = None  # as the last request gave it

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
        if self.progress is not None:
            raise HubRefusal("conflict", "this hub is already running a calibration")
        self.progress, self._rate_per_s = Progress(0, 0), request.rate_per_s
        if request.confirmed:  # the period is closed, so that later answers change no plan
            request.confirmed.until_ms = min(request.confirmed.until_ms, int(time.time() * 1000))
        try:
            if request.back_to is not None:
                parts = self._epochs, self._links, self._planner.roster
                return await go_back(*parts, request, abandoned, seen)
            first = newest = await self._epochs.newest()
            known = await epoch_seen(self._epochs, seen, first)
            if not request.trial:
                self._epochs.require_majority()
            for _ in range(_MAX_STARTS):
                try:
                    plan = await self._planner.plan(request, read, first, newest)
                    return await self._calibrate(
                        plan._replace(seen=known), self.progress, abandoned
                    )
                except Outdated:
                    log.info("the cases or settings have changed meanwhile; starting again")
                    newest = await self._epochs.newest()
            raise HubRefusal("not_saved", "other calibrations kept coming first; try again")
        except RuleError as error:
            raise HubRefusal("calibration_failed", str(error)) from error
        finally:
            self.progress = None

    @asynccontextmanager
    async def _noting_removals(self, plan: Plan) -> AsyncIterator[Callable[[], None]]:
        """Gives what to do once its epoch is written. That may take effect without this hub."""
        names: set[str] = set()
        if (ids := plan.request.remove) and plan.parent:
            stored = without_replies(confirmed_cases.from_files(plan.parent))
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

    async def take_back(self, names: frozenset[str]) -> None:
        """Scores these members on the stored cases. Every other member and scorer stays."""
        if (newest := await self._epochs.newest()) is None:
            return

        def is_overtaken() -> bool:
            now = self._epochs.active.record if self._epochs.active else newest.record
            is_other = now.calibration_digest != newest.record.calibration_digest
            return self.progress is not None or (is_other and now.number > newest.record.number)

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
            await self._calibrate(plan, Progress(0, 0), is_overtaken)

    async def _calibrate(
        self, plan: Plan, progress: Progress, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        request, _, _, parent, questions, panel, outline, heeded, _, returning, _ = plan
        await hear_witnesses(self._links, panel)
        if not self._links.pins.removed_cases.stamps <= heeded:
            raise Outdated
        self._links.require_marks(questions.unasked.marks)
        previous, stored = parent or (None, None)
        if (
            (request.if_changed or returning)
            and previous
            and stored
            and (returning or not self._epochs.may_have_followed(previous))
            and plan.keeps_settings
            and (outline.rule, outline.confirmed) == (previous.rule, previous.confirmed)
            and questions.are_those_of(removals.heeding(stored, ()))
            and not stored.is_older
        ):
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
                spent = self._tries.spent(outline, previous, questions_for_table(previous, stored))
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

    def _hold_back(self, record: EpochRecord, spent: Collection[str]) -> worsening.HeldBack:
        why = _SHARE_IS_SPENT.format(", ".join(sorted(spent)))
        self._held_back = record.calibration_digest, why
        return worsening.HeldBack("calibration_failed", why)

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
            self._epochs.require_newest_format()
        request, _, _, parent, questions, panel, outline, heeded, _, returning, _ = plan
        previous, stored = parent or (None, None)
        passed_over = None
        if rows and parent and plan.is_unattended:
            spent = self._tries.spent(outline, parent.record, questions_for_table(*parent))
            if names := sorted(spent.intersection(rows.names)):
                rows, passed_over = rows.keeping(names), _SHARE_IS_SPENT.format(", ".join(names))
                if not rows.changes:
                    raise self._hold_back(parent.record, names)
                returning = returning.difference(names)
        if rows:
            panel = part_of(panel, rows.names)
            outline = replace(outline, members=rows.members)
        if previous and plan.is_unattended:
            # A night also stands for the turns that it overtakes, which liars may have put off.
            changes = rows.changes if rows else 1 + len(without_a_row(self._links, previous))
            outline = await self._tries.after(
                outline, previous, changes, rows.names if rows else charged
            )
        else:
            outline = self._tries.afresh(outline, previous)
        with self._tables.claimed():
            past = await worsening.Past.of(self._epochs, parent, plan.is_unattended)
        progress.done, progress.total = 0, len(questions.everything)
        highest_per_s = request.rate_per_s or usual_highest_per_s(progress.total, len(panel.names))
        floor_per_s = usual_floor_per_s(progress.total)
        scoring, practice = (
            Scoring(self._links, self._fanout, panel, highest_per_s, each, abandoned, floor_per_s)
            for each in (progress, Progress(0, 0))
        )
        teaching = Teaching(self._epochs, self._shown, outline, questions, stored, request)
        given_up = panel.names if returning else given_up_on(previous)
        prepared = catalogue_prepared(self._links, panel, abandoned, given_up)
        async with prepared as fitting, AsyncExitStack() as rest:
            scoring.leave_behind(fitting)
            practice.leave_behind(fitting)
            new, drift = with_new_scorers(panel, parent), self._tables.drift
            caught = {n: drift.caught.get(n, ()) for n in (rows.names if rows else panel.names)}
            processes = drift.processes(panel.names)
            kept = rows.stored(questions.everything) if rows else []
            sampled: Container[int] = cases_to_sample(len(questions.cutoff), len(outline.members))
            sampled = rows.sampled(kept) if rows else sampled
            async with teaching.frozen(practice, new) as finishing:
                log.info("calibrating on %d questions", progress.total)
                unscored = [] if rows and not rows.names else questions.everything
                for asked in unscored[:1]:
                    await scoring.warm_up(asked, new)
                replies = await scoring.run(
                    unscored, sampled, gives_way=bool(returning), are_few=bool(rows)
                )
                log.info("scored the questions; choosing the ramp and building the table")
                rest.enter_context(self._tables.claimed())  # until now, floods could be muted
            whole = await in_turns(rows.joined(kept, replies), _CASES_AT_ONCE) if rows else replies
            calibration = questions.dated(int(time.time() * 1000)).with_replies(whole)
            calibration = removals.heeding(calibration, heeded)
            if stored and not plan.brings_other_cases:
                calibration = await asyncio.to_thread(watched_as, stored, calibration)
            calibration = self._links.marks.kept_in(calibration)
            noises = (rows.noises if rows else []) + 2 * [*scoring.noises.items()]
            calibration = replace(calibration, noises=tuple(sorted(noises)))
            if not isinstance(taught := finishing.result(), str):
                calibration = replace(calibration, guide=taught.guide)
            digest = await self._tables.digest(calibration)
            scored = Epoch(replace(outline, calibration_digest=digest), calibration)
            drift.rescored(caught, *scored)
            drift.scored_by(processes, *scored)
            shares = await asyncio.to_thread(answered_shares, replies[: len(questions.cutoff)])
            down, present = scoring.down_seats(shares), self._links.present(panel)
            # A new scorer has nothing cached, and may fall behind before the pace can tell.
            behind = {panel.names[seat] for seat in down if shares[seat]}.intersection(new, present)
            slow = [*scoring.left_behind, *sorted(behind)]
            late = {name: FITTING if name in fitting else _TOO_SLOW for name in slow}
            absent = {panel.names[seat] for seat in down}.union(rows.still_down if rows else ())
            if returning and returning <= absent:
                raise HubRefusal("calibration_failed", "they answered under half of the cases")
            if len(absent) > outline.budget:
                raise too_many_down(sorted(absent), plan.panel)
            needed_ms = None if rows else await scoring.rehearse(questions.cutoff)
            too_short = rehearsal.objection(needed_ms, panel.deadline_ms)
            if too_short and not (request.force or request.trial or returning):
                raise HubRefusal("calibration_failed", f"{too_short}. --force saves it anyway")
            down = plan.panel.seats_of(absent)
            findings = scored, taught, down, late
            try:
                report = await self._conclude(plan, past, *findings, abandoned, is_whole=not rows)
            except worsening.HeldBack as refusal:
                if previous:
                    self._held_back = previous.calibration_digest, str(refusal)
                raise
        has_new_cases = request.questions is not None or request.remove or request.new_guide
        if report.epoch is not None and has_new_cases:  # a trial's guide outlasts a nightly run
            self._shown.hold(None)
        if rows:
            report.notes.append(rows.note)
        if count := outline.rescored:
            report.notes.append(f"The rank pays for the unattended changes so far ({count})")
        report.notes += [
            f"{name} is muted for now, as {why}. This hub will calibrate again by itself for it"
            for name, why in late.items()
            if report.epoch is not None and any(e.name == name and e.muted for e in report.nodes)
        ]
        report.repeats, report.lacking = questions.repeats, questions.lacking
        report.notes += filter(None, [*questions.notes, *scoring.notes, too_short, passed_over])
        report.deadline_ms, report.needed_ms = panel.deadline_ms, needed_ms
        report.capacity_per_s = None if rows else round(scoring.capacity_per_s, 2)
        return report

    async def _conclude(
        self,
        plan: Plan,
        past: worsening.Past,
        scored: Epoch,
        taught: Taught,
        down: list[int],
        late: dict[str, str],
        abandoned: Callable[[], bool],
        *,
        is_whole: bool,
    ) -> CalibrationReport:
        """Choose the ramp and the muted nodes, save but for a trial, and report."""
        request, calibration = plan.request, scored.calibration
        drafts: list[tuple[EpochRecord, list[str], list[NodeCalibration], GuideReport | None]] = []
        chosen: list[EpochRecord] = []
        study, cases = self._tables.study, questions_for_table(*scored)
        if scored.record.rescored and not rank_in(costliest(scored.record, cases), cases):
            raise worsening.HeldBack("calibration_failed", _NO_MORE_TRIES)

        async def change(newest: Epoch | None) -> Epoch:
            """Operators' mutings carry over from `newest`, so all that follows depends on it."""
            await self._planner.require_current(plan, newest)
            if not (request.trial or plan.seen is newest):
                await asyncio.to_thread(refuse_to_undo, plan.seen, plan.first, newest, scored)
            previous = newest.record if newest else None
            draft, notes = await study(tuned, *scored, down, previous, time.time(), *chosen[-1:])
            chosen.append(draft)
            muted = (
                replace(each, detail=late.get(each.name, each.detail))
                if each.cause == "down"
                else each
                for each in draft.muted
            )
            draft = replace(draft, muted=tuple(muted))
            if previous and (plan.returning or not is_whole):
                draft = with_running_terms(draft, calibration, previous)
            nodes = await study(nodes_of, draft, calibration)
            draft = past.noted_in(draft, nodes)
            draft = await past.steadied(self._epochs, Epoch(draft, calibration))
            notes += past.notes(draft)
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
                    if not (request.force or request.trial or plan.returning):
                        detail = f"{notes[-1]}. --force saves it anyway"
                        kind = worsening.HeldBack if plan.is_unattended else HubRefusal
                        raise kind("calibration_failed", detail)
                size = await mean_size(calibration, rule)
            mends = previous is not None and only_mends(self._links, previous, draft)
            proposed = Epoch(draft, calibration)
            if refusal := await past.objection(
                self._epochs, proposed, nodes, mends=mends, silenced=plan.silenced
            ):
                raise refusal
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
        if why := why_unproven(draft, calibration):
            report.notes.insert(0, f"Hubs give only leads, and refuse with `not_proven`: {why}")
        elif fewest := word_limit(draft, calibration):
            report.notes.append(
                f"Questions of under {fewest} words are refused, since these cases can't stand "
                "for them. That lasts until a file with shorter ones replaces the cases"
            )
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


def _can_be_saved_unbuilt(draft: EpochRecord, calibration: Calibration) -> bool:
    """If so, every replica builds at the same time, and none waits for the proposer's build.

    Without a table, sets may be several times the estimate, which would set off their alert.
    """
    unmuted = len(draft.members) - len(draft.left_out)
    return (
        unmuted > draft.budget
        and table_entries(unmuted, draft.budget) is not None
        and not may_have_zero_cutoff(draft, calibration)
    )
