"""Proves an epoch on confirmed cases, with no operator, once enough of the sample is confirmed.

It does so again when another window would give clearly smaller sets, and for a guide that waits for
secret cases. Each try takes a share of the risk, so one that fails is repeated only for a clearly
better window, or after a long pause.
"""

import asyncio
import logging
import time

from concordance.errors import ConcordanceError
from concordance.hub.calibration.calibrator import Calibrator
from concordance.hub.calibration.panel import indexed_by, may_calibrate_alone
from concordance.hub.calibration.planning import frozen_ms_of, usable_since_ms
from concordance.hub.calibration.worsening import HeldBack
from concordance.hub.cases.confirmed_cases import is_window
from concordance.hub.cases.windows import SIZES, best_windows, is_case
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.nodes.links import NodeLinks

log = logging.getLogger(__name__)

_POLL_S = 15.0
_CLEARLY_TIMES = 1.5
_PAUSES_S = 60, 600, 3_600, 6 * 3_600, 24 * 3_600  # after each failure in a row


class Promoter:
    """Every hub follows the sample, for its status. The first of the linked replicas acts."""

    def __init__(
        self,
        epochs: ServiceEpochs,
        links: NodeLinks,
        peers: Peers,
        confirmations: ConfirmationStore,
        calibrator: Calibrator,
    ) -> None:
        self._epochs, self._links, self._peers = epochs, links, peers
        self._confirmations, self._calibrator = confirmations, calibrator
        self._counts = 0, 0, 0  # of the sampled questions: all, those in time, and their cases
        self._failures, self._failed_worth, self._rests_until_s = 0, 0.0, 0.0
        self._why_failed, self._reached_worth = "", 0.0
        self._waiting_ms = 0  # when the guide that waits for cases was frozen

    @property
    def alert(self) -> str | None:
        """While no question is proven: why, and what would end that."""
        if not ((epoch := self._epochs.active) and (why := epoch.summary.unproven)):
            return None
        if not epoch.calibration.catalogue:
            return f"{why}. Confirmed diagnoses count only after `calibrate --catalogue`"
        sampled, in_time, confirmed = self._counts
        alert = f"{why}. Of {sampled:,} sampled questions, "
        if in_time < sampled:
            alert += f"{sampled - in_time:,} are too old, since hospitals may have indexed those "
            alert += "patients (see --lag-days) or the catalogue has changed, and "
        alert += f"{confirmed:,} are confirmed. Hubs need nearly all of {SIZES[0]} in a row"
        return alert + (f". Their last try failed: {self._why_failed}" if self._failures else "")

    async def run(self) -> None:
        """Until cancelled."""
        while True:
            await asyncio.sleep(_POLL_S)
            epoch = self._epochs.active
            if epoch and (waiting_ms := _waiting_since_ms(epoch)) != self._waiting_ms:
                self._waiting_ms = waiting_ms
                if waiting_ms:  # another guide has had no try
                    self._failures, self._rests_until_s, self._reached_worth = 0, 0.0, 0.0
            if epoch and (
                epoch.summary.unproven or is_window(epoch.record.confirmed) or self._waiting_ms
            ):
                worth = await self._best_worth(epoch)
                if self._is_due(epoch, worth):
                    await self._try(worth)

    async def _best_worth(self, epoch: PreparedEpoch) -> float:
        if not epoch.calibration.catalogue:
            return 0
        record = epoch.record
        sampled = await self._confirmations.every_draw(record.service)
        indexed = indexed_by(self._links, epoch.panel, dict(epoch.calibration.history.changed_ms))
        since_ms = usable_since_ms(indexed, epoch.calibration)
        since_ms = max(since_ms, frozen_ms_of(Epoch(record, epoch.calibration), promotes=True))
        in_time = [each for each in sampled if each.time_at_nodes_ms >= since_ms]
        self._counts = len(sampled), len(in_time), sum(map(is_case, in_time))
        terms = sampled, since_ms, record.alpha, record.rescored + 1
        return next((each.worth for each in await asyncio.to_thread(best_windows, *terms)), 0)

    def _is_due(self, epoch: PreparedEpoch, worth: float) -> bool:
        record, peers = epoch.record, self._peers
        needed = self._failed_worth if time.monotonic() < self._rests_until_s else 0
        if not epoch.summary.unproven:
            needed = max(needed, self._reached_worth, _worth_in_use(epoch))
        return (
            worth > _CLEARLY_TIMES * needed
            and epoch is self._epochs.answering()
            and may_calibrate_alone(self._epochs, self._links, record)
            and not (self._calibrator.is_busy or self._epochs.whole.older_hubs())
            and self._epochs.whole.voting
            and peers.reach_majority
            and all(peers.own_name < peer for peer in peers.linked())
        )

    async def _try(self, worth: float) -> None:
        log.info("calibrating on confirmed cases alone")
        self._failures += 1  # until it has worked, whatever ends it
        pause_s = _PAUSES_S[min(self._failures, len(_PAUSES_S)) - 1]
        self._failed_worth, self._rests_until_s = worth, time.monotonic() + pause_s
        try:
            await self._calibrator.promote()
        except (ConcordanceError, EOFError, OSError) as error:  # the last two from the child
            log.warning("could not calibrate on confirmed cases: %s", error)
            self._why_failed = str(error)
            if isinstance(error, HeldBack):  # the scores would be the same
                self._rests_until_s = time.monotonic() + _PAUSES_S[-1]
        else:
            self._failures, self._rests_until_s, self._reached_worth = 0, 0.0, worth


def _waiting_since_ms(epoch: PreparedEpoch) -> int:
    successor = epoch.calibration.successor
    return successor.frozen_ms if successor and epoch.record.guide != "off" else 0


def _worth_in_use(epoch: PreparedEpoch) -> float:
    """That of the window which a new one would replace. A guide that waits has none."""
    if _waiting_since_ms(epoch):
        return 0
    if guided := epoch.rule.guided:
        return guided.rank / max(guided.secret, 1)
    return epoch.record.rank / len(epoch.calibration.cutoff)
