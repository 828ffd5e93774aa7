"""Numbers the calibrations that nobody watches, so that each has a share of the risk of its own.

Dropping a try is a choice, which liars can steer. One with unluckily high cutoffs has small sets,
and so is the likeliest to stay. So a try takes its number from the ledger before any node scores,
and keeps it whether it is then saved, held back, reverted or lost in a crash.

Few cases pay for few tries, and one node could ask for them all. So the second half is kept for
nodes that have had few.
"""

from collections import Counter
from collections.abc import Collection

from msgspec.structs import replace

from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import rank_in
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.hub.muting.ramps import costliest
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import DEFAULT_SERVICE

_SWITCH = "calibration-tries"


class Tries:
    """One count for a service. It only rises."""

    def __init__(self, orders: StandingOrders, giving: Giving, service: str) -> None:
        self._orders, self._giving = orders, giving
        self._switch = _SWITCH if service == DEFAULT_SERVICE else f"{_SWITCH}/{service}"

    def afresh(self, outline: EpochRecord, previous: EpochRecord | None) -> EpochRecord:
        """An operator's own calibration, from which later tries are counted."""
        return replace(outline, tries_before=self._count(previous))

    def spent(self, outline: EpochRecord, previous: EpochRecord, cases: int) -> set[str]:
        """The members that have had their share. A budget of them leave a quarter of the tries."""

        def can_pay(tries: int) -> bool:
            return rank_in(replace(costliest(outline, cases), rescored=tries), cases) > 0

        if can_pay(2 * (self._count(previous) - previous.tries_before + 1)):
            return set()
        shares, taken = 4 * max(outline.budget, 1), self._taken(previous)
        seated = taken.keys() & {each.name for each in previous.members}  # others have no row
        return {name for name in seated if not can_pay(shares * (taken[name] + 1))}

    async def after(
        self, outline: EpochRecord, previous: EpochRecord, changes: int, names: Collection[str]
    ) -> EpochRecord:
        """Takes so many numbers, on a majority of disks, or refuses. One is for each name."""
        while True:
            attempt = Attempt.new(await self._giving.plain_revision())
            count, before = self._count(previous) + changes, previous.tries_before
            taken = self._taken(previous) + Counter(names)
            value = f"{count} {attempt.request}"  # or two hubs' equal writes would both stand
            value += "".join(f" {before}/{name}/{own}" for name, own in taken.items())
            try:
                await self._giving.note({key_of("switch", self._switch): value}, attempt)
            except HubRefusal as refusal:
                if refusal.problem.code == "conflict" and self._count(previous) > count - changes:
                    continue  # another hub took them
                raise
            return replace(outline, tries_before=before, rescored=count - before)

    def _taken(self, previous: EpochRecord) -> Counter[str]:
        """By member, since an operator last calibrated."""
        words = (self._orders.of("switch").get(self._switch) or "").split()[2:]
        entries, start = (each.split("/") for each in words), str(previous.tries_before)
        return Counter({name: int(own) for since, name, own in entries if since == start})

    def _count(self, previous: EpochRecord | None) -> int:
        """A record may be ahead of a ledger that was restored."""
        saved = int((self._orders.of("switch").get(self._switch) or "0").split()[0])
        return max(saved, previous.tries_before + previous.rescored if previous else 0)
