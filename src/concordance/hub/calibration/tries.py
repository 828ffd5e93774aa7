"""Numbers the calibrations that nobody watches, so that each has a share of the risk of its own.

Dropping a try is a choice, which liars can steer. One with unluckily high cutoffs has small sets,
and so is the likeliest to stay. So a try takes its number from the ledger before any node scores,
and keeps it whether it is then saved, held back, reverted or lost in a crash.
"""

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.hub.refusal import HubRefusal

_SWITCH = "calibration-tries"


class Tries:
    """One count for the consortium. It only rises."""

    def __init__(self, orders: StandingOrders, giving: Giving) -> None:
        self._orders, self._giving = orders, giving

    def afresh(self, outline: EpochRecord, previous: EpochRecord | None) -> EpochRecord:
        """An operator's own calibration, from which later tries are counted."""
        return replace(outline, tries_before=self._count(previous))

    async def after(self, outline: EpochRecord, previous: EpochRecord, changes: int) -> EpochRecord:
        """Takes so many numbers, on a majority of disks, or refuses."""
        while True:
            attempt = Attempt.new(await self._giving.plain_revision())
            count, before = self._count(previous) + changes, previous.tries_before
            try:
                value = f"{count} {attempt.request}"  # or two hubs' equal writes would both stand
                await self._giving.note({key_of("switch", _SWITCH): value}, attempt)
            except HubRefusal as refusal:
                if refusal.problem.code == "conflict" and self._count(previous) > count - changes:
                    continue  # another hub took them
                raise
            return replace(outline, tries_before=before, rescored=count - before)

    def _count(self, previous: EpochRecord | None) -> int:
        """A record may be ahead of a ledger that was restored."""
        saved = int((self._orders.of("switch").get(_SWITCH) or "0").split()[0])
        return max(saved, previous.tries_before + previous.rescored if previous else 0)
