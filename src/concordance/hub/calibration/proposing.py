"""A calibration's last step: its draft becomes an epoch, unless that would undo another change."""

import asyncio
import logging
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager

from concordance.hub.calibration.fitting import Fit, Fitting
from concordance.hub.calibration.planning import Plan, Planner, without_replies
from concordance.hub.calibration.scoring import require_caller
from concordance.hub.cases import confirmed_cases, removals
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import refuse_to_undo
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationReport

log = logging.getLogger(__name__)


class Proposer:
    """Saves a calibration but for a trial, and reports on it."""

    def __init__(self, epochs: Epochs, links: NodeLinks, planner: Planner) -> None:
        self._epochs, self._links, self._planner = epochs, links, planner

    async def propose(
        self, plan: Plan, scored: Epoch, fitting: Fitting, abandoned: Callable[[], bool]
    ) -> CalibrationReport:
        """Raises `Outdated` if another epoch has changed what the plan took from its parent."""
        fits: list[Fit] = []

        async def change(newest: Epoch | None) -> Epoch:
            await self._planner.require_current(plan, newest)
            if not (plan.request.trial or plan.seen is newest):
                await asyncio.to_thread(refuse_to_undo, plan.seen, plan.first, newest, scored)
            fit = await fitting.after(newest.record if newest else None)
            if not fits:  # an earlier draft may have been written, and must be seen through
                require_caller(abandoned)
            fits.append(fit)
            return Epoch(fit.draft, scored.calibration)

        if plan.request.trial:
            await change(await self._epochs.newest())
            return await fitting.report(fits[-1])
        async with self._noting_removals(plan) as on_written:
            outcome = await self._epochs.propose(change, on_written)
        report = await fitting.report(fits[-1])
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
            names = await self._epochs.tables.compute(removals.names_to_note, stored, ids)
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
