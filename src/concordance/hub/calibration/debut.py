"""Whether nodes have ever been shown a labelled case. Only before that is a file's guide secret.

The hubs' record of shown cases goes with their disks, so its being empty proves nothing. Nodes keep
the highest epoch and the standing orders. So until there is an epoch, an order marks that.
If the nodes show that orders were lost, a new incarnation begins, and that counts as the mark too.
"""

from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.keeper import Attempt
from concordance.hub.ledger.standing import CASES_SHOWN, StandingOrders


class Debut:
    """One for the consortium, whatever its services."""

    def __init__(self, epochs: ServiceEpochs, orders: StandingOrders, giving: Giving) -> None:
        self._epochs, self._orders, self._giving = epochs.whole, orders, giving

    async def is_past(self) -> bool:
        """By every order that is saved. It refuses if this hub can't show that it has those."""
        await self._giving.plain_revision()
        return self._is_marked

    async def note(self) -> None:
        """Call it before any case is sent."""
        if not self._is_marked:
            attempt = Attempt.new(await self._giving.plain_revision())
            await self._giving.note({CASES_SHOWN: "yes"}, attempt)
            await self._giving.revision()  # which waits for the nodes' copies

    @property
    def _is_marked(self) -> bool:
        orders = self._orders
        return bool(
            self._epochs.newest_known or orders.incarnation or CASES_SHOWN in orders.entries
        )
