"""Finds cases from before release 0.6.0 that it stored as its own, and has them prove nothing.

That release kept no sign of where its cases came from, so only the kept calibrations before it can
tell. Hubs may hold different parts of those, so the finding is saved as an epoch.
"""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from concordance.epoch.codec import format_of
from concordance.epoch.record import OF_0_7_0
from concordance.hub.consensus.archive import Epoch
from concordance.hub.consensus.blobs import RETRY_S
from concordance.hub.epochs.lifecycle import Epochs, Superseded, successor_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import DEFAULT_SERVICE

log = logging.getLogger(__name__)

_OF_0_6_0 = 3  # the format of its calibrations


async def disown_older_cases(epochs: Epochs) -> None:
    """Looks once at each calibration that comes into use, until cancelled."""
    seen: set[bytes] = set()

    def unseen() -> Epoch | None:
        epoch = epochs.current(service=DEFAULT_SERVICE)  # the only one that an old release had
        if epoch is None or epoch.record.calibration_digest in seen:
            return None
        may_save = not epochs.older_hubs(OF_0_7_0) and epochs.voting
        return Epoch(epoch.record, epoch.calibration) if may_save else None

    while True:
        await epochs.changes.until(unseen)
        if not (epoch := unseen()):
            continue
        if not await _has_older_cases(epochs, epoch):
            seen.add(epoch.record.calibration_digest)
            continue
        try:
            with suppress(Superseded):  # as a rule, by another replica's finding
                await _disown(epochs, epoch)
        except HubRefusal as refusal:
            log.warning("the stored cases still count as proof: %s", refusal)
        await asyncio.sleep(RETRY_S)


async def _has_older_cases(epochs: Epochs, epoch: Epoch) -> bool:
    if epoch.calibration.is_older or format_of(epoch.calibration) != _OF_0_6_0:
        return False
    numbers = {e.calibration_digest: e.number async for e in epochs.history(epoch.record)}
    for number in sorted(numbers.values()):
        try:
            earlier = await epochs.load(number)
        except HubRefusal:  # it was pruned
            continue
        if not earlier.calibration.is_older:
            break
        pairs = zip(_wordings(earlier), _wordings(epoch), strict=True)
        if any(2 * len(then & now) > len(then) for then, now in pairs):
            return True
    return False


def _wordings(epoch: Epoch) -> Iterable[set[str]]:
    """Of the files' cases, and of the extra ones. Other files share only their stock phrases."""
    record, stored = epoch
    pools = stored.cutoff[record.confirmed.cases if record.confirmed else 0 :], stored.extra
    return ({each.asked.question for each in pool} for pool in pools)


async def _disown(epochs: Epochs, epoch: Epoch) -> None:
    record, stored = epoch
    unscored = tuple(each._replace(is_drawn=each.is_held) for each in stored.history.unscored)
    marked = replace(stored, history=replace(stored.history, unscored=unscored), is_older=True)
    digest = await epochs.tables.digest(marked)
    draft = replace(record, format_version=OF_0_7_0, calibration_digest=digest)
    log.warning("epoch %d has cases from before 0.6.0, which prove no coverage", record.number)
    await epochs.propose(successor_of(record.number, Epoch(draft, marked)))
