"""Replaces an epoch of an older release's rule with one of whole votes. No node is asked again.

That is sound, since both rules calibrate alike: a vote is a fixed function of one node's reply, and
silence is zero. Its members go on sending support, which is read as levels. The ramp is chosen
afresh and the rank pays for it, as in any calibration.

An older release's epoch whose cases are in doubt is replaced in the same way: see mending.py.
"""

import asyncio
import logging
import random
import time

from msgspec.structs import replace

from concordance.epoch.record import FORMAT_VERSION, WHOLE_VOTES, Calibration, EpochRecord
from concordance.epoch.rule import questions_for_table
from concordance.errors import ConcordanceError
from concordance.hub.calibration.mending import mended
from concordance.hub.calibration.zero_cutoff import may_have_zero_cutoff
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.doubts import doubt_about
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.muting.ramps import costliest
from concordance.hub.muting.terms import Mutes
from concordance.hub.muting.tuning import tuned
from concordance.hub.refusal import HubRefusal
from concordance.merge.ramps import NO_CAP

log = logging.getLogger(__name__)

_MOST_JITTER_S = 0.5  # so that the replicas seldom propose at once
_RETRY_S = 2.0


def with_whole_votes(old: EpochRecord, calibration: Calibration, now_s: float) -> EpochRecord:
    """A draft with the same members, settings, scores and mutings.

    It keeps the old cap and rank if an operator gave that, or the cases can't afford a choice.
    """
    same = replace(old, format_version=FORMAT_VERSION, rule=WHOLE_VOTES, strict=False, spare=0)
    same = replace(same, number=0, parent=old.number, power=1)
    outline = replace(same, muted=(), released=(), cap=NO_CAP, risk_parts=1)
    mutes, questions = Mutes.of(old), questions_for_table(old, calibration)
    if old.cap_is_fixed or not mutes.applied_to(costliest(outline, questions), questions).rank:
        return same
    was_down = {mute.name for mute in old.muted if mute.cause == "down"}
    down = [seat for seat, member in enumerate(old.members) if member.name in was_down]
    draft = mutes.applied_to(tuned(outline, calibration, down, old, now_s)[0], questions)
    return same if draft.rank < old.rank and may_have_zero_cutoff(draft, calibration) else draft


async def leave_old_rule(epochs: Epochs) -> None:
    """Whenever the active epoch has an older rule or is in doubt, until cancelled."""
    hopeless = 0  # the number of an epoch that only an operator can replace

    def is_due() -> bool:
        current = epochs.current()
        if current is None or not epochs.voting:
            return False
        # A new calibration would hide which removed cases a restore has brought back.
        may_mend = not epochs.is_restored(current.record) and current.record.number != hopeless
        return current.record.rule != WHOLE_VOTES or bool(current.doubt and may_mend)

    async def change(newest: Epoch | None) -> Epoch:
        nonlocal hopeless
        if newest is None:
            raise HubRefusal("epoch_not_ready", "no replica within reach has an epoch")
        if newest.record.rule != WHOLE_VOTES:
            draft = await epochs.tables.study(with_whole_votes, *newest, time.time())
            return Epoch(draft, newest.calibration)
        if not await asyncio.to_thread(doubt_about, *newest):
            return newest
        try:
            draft, calibration = await asyncio.to_thread(mended, *newest)
        except HubRefusal:
            hopeless = newest.record.number
            raise
        digest = await epochs.tables.digest(calibration)
        return Epoch(replace(draft, calibration_digest=digest), calibration)

    while True:
        await epochs.changes.until(is_due)
        await asyncio.sleep(random.uniform(0, _MOST_JITTER_S))
        try:
            outcome = await epochs.propose(change)
            log.info("epoch %d replaces one of an older release", outcome.record.number)
        except (ConcordanceError, EOFError, OSError) as error:  # the last two from the child
            log.warning("cannot yet replace the epoch of an older release: %s", error)
        await asyncio.sleep(_RETRY_S)
