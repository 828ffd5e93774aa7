"""A calibration's third step: the ramp, the muted nodes and the guide are chosen from its scores.

The rank pays for every choice that is made here, so liars may steer them at no cost in coverage.
"""

import time
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in
from concordance.hub.calibration.guiding import (
    floor_for,
    is_worth_using,
    note_on_floor,
    notes_on_guide,
    paying_for_choice,
    sizes_of,
    weigh,
)
from concordance.hub.calibration.panel import is_barred, only_mends
from concordance.hub.calibration.planning import Plan
from concordance.hub.calibration.report import (
    estimated_size,
    mean_size,
    nodes_of,
    outlook_of,
    report_on,
)
from concordance.hub.calibration.scores import Scores
from concordance.hub.calibration.worsening import HeldBack, Past
from concordance.hub.calibration.zero_cutoff import explain_zero_cutoff, may_have_zero_cutoff
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.guide.planning import Prospect
from concordance.hub.muting.ramps import costliest
from concordance.hub.muting.terms import only_operators
from concordance.hub.muting.tuning import tuned, with_running_terms
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.merge.limits import table_entries
from concordance.wire.api import CalibrationReport, GuideReport, NodeCalibration

_NO_MORE_TRIES = (
    "these cases are too few to pay for another change that nobody watches, so nothing was saved; "
    "run `concordance calibrate`, and add cases so that hubs can go on by themselves"
)


class Fit(NamedTuple):
    """A draft that may be proposed."""

    draft: EpochRecord
    notes: list[str]
    nodes: list[NodeCalibration]
    weighed: GuideReport | None


class Fitting:
    """For one calibration. It fits again for each newest epoch that the proposal meets."""

    def __init__(
        self, epochs: ServiceEpochs, links: NodeLinks, plan: Plan, past: Past, scores: Scores
    ) -> None:
        """Refuses if the cases can't pay for this try."""
        record, cases = scores.epoch.record, questions_for_table(*scores.epoch)
        if record.rescored and not rank_in(costliest(record, cases), cases):
            raise HeldBack("calibration_failed", _NO_MORE_TRIES)
        self._epochs, self._tables, self._links = epochs, epochs.tables, links
        self._plan, self._past, self._scores = plan, past, scores
        self._calibration = scores.epoch.calibration
        self._chosen: dict[float, EpochRecord] = {}  # by floor, so that a ramp is chosen once

    async def after(self, previous: EpochRecord | None) -> Fit:
        """Operators' mutings carry over from `previous`. It refuses a draft that must not serve."""
        plan, past, scores, calibration = self._plan, self._past, self._scores, self._calibration
        if previous is None and (others := await self._epochs.others()):
            previous = only_operators(others[0])  # their mutings hold in every service
        draft, notes = await self._tuned(0.0, previous)
        nodes = await self._tables.study(nodes_of, draft, calibration)
        draft = await past.steadied(self._epochs, Epoch(past.noted_in(draft, nodes), calibration))
        notes += past.notes(draft, partial(is_barred, self._links))
        weighed = None
        if draft.guide != "off" and scores.guides.proven:
            draft, weighed = await self._with_guide(draft, scores.guides.proven, previous)
        if draft.guide != "off" and plan.promotes and past.limit:
            await self._require_smaller(draft)
        size = await self._usual_size(draft, notes, weighed)
        mends = previous is not None and only_mends(self._links, previous, draft)
        if refusal := await past.objection(
            self._epochs, Epoch(draft, calibration), nodes, mends=mends, silenced=plan.silenced
        ):
            raise refusal
        return Fit(replace(draft, usual_size=size or 0), notes, nodes, weighed)

    async def _tuned(
        self, floor: float, previous: EpochRecord | None
    ) -> tuple[EpochRecord, list[str]]:
        """The outline with a ramp and mutings for its table, which may be only a floor."""
        scores, calibration = self._scores, self._calibration
        terms = scores.down, previous, time.time(), self._chosen.get(floor)
        outline = replace(scores.epoch.record, floor=floor)
        draft, notes = await self._tables.study(tuned, outline, calibration, *terms)
        self._chosen[floor] = draft
        muted = (
            replace(e, detail=scores.late.get(e.name, e.detail)) if e.cause == "down" else e
            for e in draft.muted
        )
        draft = replace(draft, muted=tuple(muted))
        if previous and (self._plan.returning or not scores.is_whole):
            draft = with_running_terms(draft, calibration, previous)
        return draft, notes

    async def _with_guide(
        self, draft: EpochRecord, proven: Prospect, previous: EpochRecord | None
    ) -> tuple[EpochRecord, GuideReport | None]:
        """The draft uses its guide if sets are then clearly smaller, and the bound no larger."""
        calibration, rule_of = self._calibration, self._tables.rule
        if not (ordinary := paying_for_choice(draft, calibration)).rank:
            return draft, None
        rule = await rule_of(ordinary, calibration)
        found, bound = await weigh(ordinary, calibration, rule, proven), rule.size_bound
        del rule  # or two tables would be held at once
        spent = proven.for_ceilings  # on cover that the other rule doesn't give
        if not is_worth_using(found, found.size - spent, found.size - spent):
            return ordinary, found
        guided = ordinary
        if not draft.waives_floor:
            guided, _ = await self._tuned(floor_for(draft.alpha), previous)
            guided = replace(
                guided, accepted=draft.accepted, excused=draft.excused, kept=draft.kept
            )
            guided = paying_for_choice(guided, calibration)
        guided = replace(guided, guide="used")
        rule = await rule_of(guided, calibration)
        found.stalled, found.attacked = sizes = await sizes_of(guided, calibration, rule)
        is_smaller = is_worth_using(found, *(each - spent for each in sizes))
        found.is_used = is_smaller and rule.size_bound <= bound
        return guided if found.is_used else ordinary, found

    async def _require_smaller(self, draft: EpochRecord) -> None:
        """The proven epoch serves until later cases give smaller sets."""
        bound = (await self._tables.rule(draft, self._calibration)).size_bound
        if bound >= self._past.bound:
            sizes = f"{bound:.1f} under attack, and today's {self._past.bound:.1f}"
            detail = (
                f"the guide's confirmed cases so far give sets of {sizes}, so hubs wait for more"
            )
            raise HeldBack("calibration_failed", detail)

    async def _usual_size(
        self, draft: EpochRecord, notes: list[str], weighed: GuideReport | None
    ) -> float | None:
        """A cutoff of zero is refused, or else added to `notes`."""
        plan, study, calibration = self._plan, self._tables.study, self._calibration
        if draft.guide == "off" and await study(_can_be_saved_unbuilt, draft, calibration):
            return await study(estimated_size, draft, calibration)
        rule = await self._tables.rule(draft, calibration)
        if rule.smallest_cutoff == 0 and not rule.guided:
            notes.append(await study(explain_zero_cutoff, draft, calibration))
            if not (plan.request.force or plan.request.trial or plan.returning):
                kind = HeldBack if plan.is_unattended else HubRefusal
                on_floor = note_on_floor(draft, weighed, len(calibration.catalogue or ()))
                parts = notes[-1], "--force saves it anyway", on_floor
                raise kind("calibration_failed", ". ".join(filter(None, parts)))
        return await mean_size(calibration, rule)

    async def report(self, fit: Fit) -> CalibrationReport:
        """As after a trial."""
        draft, calibration, guides = fit.draft, self._calibration, self._scores.guides
        rule = await self._tables.rule(draft, calibration)
        report = report_on(draft, calibration, rule, await mean_size(calibration, rule))
        report.nodes = fit.nodes
        report.notes[:0] = fit.notes
        if why := why_unproven(draft, calibration):
            report.notes.insert(0, f"Hubs give only leads, and refuse with `not_proven`: {why}")
        report.guide = fit.weighed
        if guides.proven and not fit.weighed:
            report.guide = await weigh(draft, calibration, rule, guides.proven)
        report.notes += notes_on_guide(draft, report.guide, guides)
        if self._plan.request.trial and not rule.guided:
            size = report.expected_set_size
            report.outlook = await self._tables.study(outlook_of, draft, calibration, size)
        return report


def _can_be_saved_unbuilt(draft: EpochRecord, calibration: Calibration) -> bool:
    """If so, every replica builds at the same time, and none waits for the proposer's build.

    Without a table, sets may be several times the estimate, which would set off their alert.
    """
    unmuted = len(draft.members) - len(draft.left_out)
    return (
        len(draft.cohorts) <= 1
        and draft.has_table
        and unmuted > draft.budget
        and table_entries(unmuted, draft.budget) is not None
        and not may_have_zero_cutoff(draft, calibration)
    )
