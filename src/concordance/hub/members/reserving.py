"""Gives a service a reserve while its restarted members would otherwise stop it for long.

epoch/reserve.py says why that is sound. The reserve makes sets larger, so it is only for an outage,
and only for one that the members' checks don't end quickly. Its table is built meanwhile.
"""

import asyncio
import logging
import time

from concordance.epoch.reserve import reserve_for, with_reserve
from concordance.epoch.rule import questions_for_table
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.lifecycle import Superseded, successor_of
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.nodes.links import PROVING, NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import to_next_tick_s

log = logging.getLogger(__name__)

_EVERY_S = 0.25
_DEFER_S = 0.5  # to each linked replica with a lower name
_BUILD_AFTER_S, _BEGIN_AFTER_S, _END_AFTER_S = 3.0, 5.0, 3.0


class Reserving:
    """One hub's part for one service. Only a replica proposes, and any of them ends a reserve."""

    def __init__(self, epochs: ServiceEpochs, links: NodeLinks, *, may_begin: bool) -> None:
        self._epochs, self._links, self._may_begin = epochs, links, may_begin

    async def run(self) -> None:
        """Until cancelled."""
        was_needed, since_s = False, time.monotonic()
        try:
            while True:
                await asyncio.sleep(to_next_tick_s(_EVERY_S))
                if (epoch := self._epochs.answering()) is None:
                    continue
                is_needed, would_answer = self._outlook(epoch)
                if is_needed != was_needed:
                    was_needed, since_s = is_needed, time.monotonic()
                lasted_s, record = time.monotonic() - since_s, epoch.record
                if not (is_wanted := self._may_begin and is_needed and not record.reserve):
                    self._epochs.tables.forget_ahead(self)
                if record.reserve and not is_needed and lasted_s >= _END_AFTER_S:
                    await self._propose(epoch, _draft(epoch, 0))
                elif is_wanted and lasted_s >= _BUILD_AFTER_S:
                    if not (draft := _draft(epoch, reserve_for(record.alpha))).record.rank:
                        continue
                    await self._epochs.tables.build_ahead(self, [draft])
                    if would_answer and lasted_s >= _BEGIN_AFTER_S and self._outlook(epoch)[0]:
                        await self._propose(epoch, draft)
        finally:
            self._epochs.tables.forget_ahead(self)

    def _outlook(self, epoch: PreparedEpoch) -> tuple[bool, bool]:
        """Whether only a reserve can bring answers soon, and whether it would bring them now."""
        record, panel = epoch.record, epoch.panel
        if not (sampling := self._epochs.tables.drift.sampling(record) - panel.suspended):
            return False, False
        absences = [self._links.absence_from(panel, name) for name in record.serving]
        lacking = panel.quorum - absences.count(None)
        return 0 < lacking <= len(sampling), lacking <= absences.count(PROVING)

    async def _propose(self, epoch: PreparedEpoch, draft: Epoch) -> None:
        await asyncio.sleep(_DEFER_S * self._epochs.whole.place)
        if not self._epochs.is_replica or self._epochs.is_superseded(epoch.record):
            return
        try:
            self._epochs.require_majority()
            await self._epochs.propose(successor_of(epoch.record.number, draft))
        except Superseded:
            return
        except HubRefusal as refusal:
            log.warning("cannot change the reserve for restarted members: %s", refusal)
            await asyncio.sleep(_BEGIN_AFTER_S)
            return
        log.warning("restarted members %s", "count early" if draft.record.reserve else "are proven")


def _draft(epoch: PreparedEpoch, reserve: float) -> Epoch:
    questions = questions_for_table(epoch.record, epoch.calibration)
    return Epoch(with_reserve(epoch.record, reserve, questions), epoch.calibration)
