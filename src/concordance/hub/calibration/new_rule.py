"""Replaces an older release's epoch whose cases are in doubt: see mending.py."""

import asyncio
import logging
import random

from msgspec.structs import replace

from concordance.epoch.record import FORMAT_VERSION, WHOLE_VOTES
from concordance.errors import ConcordanceError
from concordance.hub.calibration.mending import mended
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.doubts import doubt_about
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.refusal import HubRefusal

log = logging.getLogger(__name__)

_MOST_JITTER_S = 0.5  # so that the replicas seldom propose at once
_RETRY_S = 2.0


async def leave_old_rule(epochs: Epochs) -> None:
    """Whenever the active epoch has an older rule or is in doubt, until cancelled."""
    hopeless = 0  # the number of an epoch that only an operator can replace

    def is_due() -> bool:
        current = epochs.current()
        if current is None or not epochs.voting:
            return False
        # A new calibration would hide which removed cases a restore has brought back.
        may_mend = not epochs.is_restored(current.record) and current.record.number != hopeless
        return current.record.rule == WHOLE_VOTES and bool(current.doubt and may_mend)

    async def change(newest: Epoch | None) -> Epoch:
        nonlocal hopeless
        if newest is None:
            raise HubRefusal("epoch_not_ready", "no replica within reach has an epoch")
        if not await asyncio.to_thread(doubt_about, *newest):
            return newest
        try:
            draft, calibration = await asyncio.to_thread(mended, *newest)
        except HubRefusal:
            hopeless = newest.record.number
            raise
        digest = await epochs.tables.digest(calibration)
        return Epoch(
            replace(draft, format_version=FORMAT_VERSION, calibration_digest=digest), calibration
        )

    while True:
        await epochs.changes.until(is_due)
        await asyncio.sleep(random.uniform(0, _MOST_JITTER_S))
        try:
            outcome = await epochs.propose(change)
            log.info("epoch %d replaces one of an older release", outcome.record.number)
        except (ConcordanceError, EOFError, OSError) as error:  # the last two from the child
            log.warning("cannot yet replace the epoch of an older release: %s", error)
        await asyncio.sleep(_RETRY_S)
