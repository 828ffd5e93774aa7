"""A calibration's last step: its draft becomes an epoch, unless that would undo another change."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable, Sequence
from contextlib import AbstractContextManager, asynccontextmanager, nullcontext

from concordance.hub.calibration.fitting import Fit, Fitting
from concordance.hub.calibration.planning import Plan, Planner, without_replies
from concordance.hub.calibration.scores import Scores
from concordance.hub.calibration.scoring import require_caller
from concordance.hub.cases import confirmed_cases, removals
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import refuse_to_undo
from concordance.hub.epochs.lifecycle import of_services
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal, explained_by
from concordance.wire.api import CalibrationReport

log = logging.getLogger(__name__)


class Draft:
    """One service's scores, which it fits again for each newest epoch that the proposal meets."""

    def __init__(
        self,
        planner: Planner,
        plan: Plan,
        scores: Scores,
        fitting: Fitting,
        abandoned: Callable[[], bool],
    ) -> None:
        self.plan, self.scores, self.service = plan, scores, plan.outline.service
        self._planner, self._fitting, self._abandoned = planner, fitting, abandoned
        self._fit: Fit | None = None

    async def change(self, newest: Epoch | None) -> Epoch:
        """Raises `Outdated` if another epoch has changed what the plan took from its parent."""
        plan, scored = self.plan, self.scores.epoch
        await self._planner.require_current(plan, newest)
        if not (plan.request.trial or plan.seen is newest):
            await asyncio.to_thread(refuse_to_undo, plan.seen, plan.first, newest, scored)
        with in_service(self.service) if plan.following else nullcontext():
            fit = await self._fitting.after(newest.record if newest else None)
        if not self._fit:  # an earlier draft may have been written, and must be seen through
            require_caller(self._abandoned)
        self._fit = fit
        return Epoch(fit.draft, scored.calibration)

    async def report(self) -> CalibrationReport:
        """On its last fit."""
        assert self._fit
        return await self._fitting.report(self._fit)


def in_service(name: str) -> AbstractContextManager[None]:
    """Has a refusal say that it concerns a service which follows the one that was asked for."""
    return explained_by(f"the service {name} must be scored again too, and can't be: ")


class Proposer:
    """Saves a calibration but for a trial, and reports on it."""

    def __init__(self, epochs: ServiceEpochs, links: NodeLinks) -> None:
        self._epochs, self._links = epochs, links

    async def propose(self, draft: Draft, followers: Sequence[Draft] = ()) -> CalibrationReport:
        """Saves all of them in one epoch, or raises `Outdated` or `Misfit`."""
        if draft.plan.request.trial:
            await draft.change(await self._epochs.newest())
            return await draft.report()
        change = of_services({each.service: each.change for each in (draft, *followers)})
        is_by_hubs = draft.plan.returning or draft.plan.promotes  # which keep the earlier members
        afresh = [] if is_by_hubs else [each.service for each in (draft, *followers)]
        async with self._noting_removals(draft.plan) as on_written:
            outcomes = await self._epochs.whole.propose_all(change, on_written, afresh)
        outcome = outcomes[draft.service]
        report = await draft.report()
        for each in followers:
            size = (await each.report()).expected_set_size or 0
            report.notes.append(f"The service {each.service} followed, with sets of {size:.1f}")
        report.epoch = outcome.record.number
        report.outcome = "acknowledged" if outcome.acknowledged else "saved"
        log.info("epoch %d is %s", report.epoch, report.outcome)
        return report

    @asynccontextmanager
    async def _noting_removals(self, plan: Plan) -> AsyncIterator[Callable[[], None]]:
        """Gives what to do once its epoch is written. That may take effect without this hub."""
        names: set[str] = set()
        if (ids := plan.request.remove) and plan.parent:
            stored = without_replies(confirmed_cases.from_files(plan.parent))
            names = await self._epochs.tables.compute(
                removals.names_to_note, stored, ids, self._epochs.service
            )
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
