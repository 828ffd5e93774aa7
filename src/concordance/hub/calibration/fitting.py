"""A calibration's third step: the ramp, the muted nodes and the guide are chosen from its scores.

The rank pays for every choice that is made here, so liars may steer them at no cost in coverage.
"""

import time
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table, rank_in
from concordance.hub.calibration.guiding import notes_on_guide, weigh, with_guide
from concordance.hub.calibration.panel import only_mends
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
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.unproven import why_unproven
from concordance.hub.muting.ramps import costliest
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
        self, epochs: Epochs, links: NodeLinks, plan: Plan, past: Past, scores: Scores
    ) -> None:
        """Refuses if the cases can't pay for this try."""
        record, cases = scores.epoch.record, questions_for_table(*scores.epoch)
        if record.rescored and not rank_in(costliest(record, cases), cases):
            raise HeldBack("calibration_failed", _NO_MORE_TRIES)
        self._epochs, self._tables, self._links = epochs, epochs.tables, links
        self._plan, self._past, self._scores = plan, past, scores
        self._calibration = scores.epoch.calibration
        self._chosen: list[EpochRecord] = []  # the last choice of ramp, so that it is made once

    async def after(self, previous: EpochRecord | None) -> Fit:
        """Operators' mutings carry over from `previous`. It refuses a draft that must not serve."""
        plan, past, scores, calibration = self._plan, self._past, self._scores, self._calibration
        study, terms = self._tables.study, (scores.down, previous, time.time())
        draft, notes = await study(tuned, *scores.epoch, *terms, *self._chosen)
        self._chosen = [draft]
        muted = (
            replace(e, detail=scores.late.get(e.name, e.detail)) if e.cause == "down" else e
            for e in draft.muted
        )
        draft = replace(draft, muted=tuple(muted))
        if previous and (plan.returning or not scores.is_whole):
            draft = with_running_terms(draft, calibration, previous)
        nodes = await study(nodes_of, draft, calibration)
        draft = await past.steadied(self._epochs, Epoch(past.noted_in(draft, nodes), calibration))
        notes += past.notes(draft)
        weighed = None
        if draft.guide != "off":
            draft, weighed = await with_guide(self._tables, draft, calibration, scores.taught)
        size = await self._usual_size(draft, notes)
        mends = previous is not None and only_mends(self._links, previous, draft)
        if refusal := await past.objection(
            self._epochs, Epoch(draft, calibration), nodes, mends=mends, silenced=plan.silenced
        ):
            raise refusal
        return Fit(replace(draft, usual_size=size or 0), notes, nodes, weighed)

    async def _usual_size(self, draft: EpochRecord, notes: list[str]) -> float | None:
        """A cutoff of zero is refused, or else added to `notes`."""
        plan, study, calibration = self._plan, self._tables.study, self._calibration
        if draft.guide == "off" and await study(_can_be_saved_unbuilt, draft, calibration):
            return await study(estimated_size, draft, calibration)
        rule = await self._tables.rule(draft, calibration)
        if rule.smallest_cutoff == 0 and not rule.guided:
            notes.append(await study(explain_zero_cutoff, draft, calibration))
            if not (plan.request.force or plan.request.trial or plan.returning):
                kind = HeldBack if plan.is_unattended else HubRefusal
                raise kind("calibration_failed", f"{notes[-1]}. --force saves it anyway")
        return await mean_size(calibration, rule)

    async def report(self, fit: Fit) -> CalibrationReport:
        """As after a trial."""
        draft, calibration, taught = fit.draft, self._calibration, self._scores.taught
        rule = await self._tables.rule(draft, calibration)
        report = report_on(draft, calibration, rule, await mean_size(calibration, rule))
        report.nodes = fit.nodes
        report.notes[:0] = fit.notes
        if why := why_unproven(draft, calibration):
            report.notes.insert(0, f"Hubs give only leads, and refuse with `not_proven`: {why}")
        report.guide = fit.weighed or await weigh(draft, calibration, rule, taught)
        report.notes += notes_on_guide(draft, report.guide, taught)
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
        and unmuted > draft.budget
        and table_entries(unmuted, draft.budget) is not None
        and not may_have_zero_cutoff(draft, calibration)
    )
