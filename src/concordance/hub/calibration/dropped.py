"""Counts the tries that were held back or reverted, so that the next one's rank pays for them.

Dropping a try by its sets is a choice, which liars can steer. A try with unluckily high cutoffs has
small sets, and so is the likeliest to stay. Each try therefore takes a share of the risk that no
earlier one had. A dropped try leaves no epoch to count it, so the count is a standing order.
"""

from collections.abc import Sequence
from typing import NamedTuple

from concordance.epoch.record import EpochRecord
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import StandingOrders, key_of


class Dropped(NamedTuple):
    """What has been tried since one calibration."""

    rescored: int = 0  # the highest count of changed rows that any try has had
    nights: int = 0  # the unattended tries that scored every member


class DroppedTries:
    """The counts for each calibration. They only rise."""

    def __init__(self, orders: StandingOrders, giving: Giving) -> None:
        self._orders, self._giving = orders, giving
        self._own: dict[str, Dropped] = {}  # as this hub has tried to save them

    def since(self, record: EpochRecord) -> Dropped:
        """For the record's calibration."""
        name = _name_for(record)
        saved = Dropped(*map(int, (self._orders.of("switch").get(name) or "").split()))
        return Dropped(*map(max, saved, self._own.get(name, saved), Dropped(record.rescored)))

    async def note(self, record: EpochRecord, dropped: Dropped) -> None:
        """Raises the counts to at least these, on a majority of disks, or refuses."""
        name = _name_for(record)
        self._own[name] = Dropped(*map(max, dropped, self.since(record)))
        attempt = Attempt.new(await self._giving.plain_revision())
        value = " ".join(map(str, self.since(record)))
        await self._giving.note({key_of("switch", name): value}, attempt)

    async def note_undone(self, record: EpochRecord, later: Sequence[EpochRecord]) -> None:
        """Before going back to the record: counts all that these epochs were, or had dropped."""
        # A muting carries its parent's try over.
        tries = {(e.calibration_digest, e.members): e for e in (record, *later)}.values()
        counts = list(map(self.since, tries))
        nights = sum(each.nights for each in counts) + sum(bool(e.accepted) for e in [*tries][1:])
        if (dropped := Dropped(max(each.rescored for each in counts), nights)) != self.since(
            record
        ):
            await self.note(record, dropped)


def _name_for(record: EpochRecord) -> str:
    return f"dropped-since-{record.calibration_digest[:8].hex()}"
