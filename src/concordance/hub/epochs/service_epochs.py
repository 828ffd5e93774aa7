"""The epochs as one service sees them, which is just as if it were the only one."""

from collections.abc import Callable
from functools import partial

from concordance.epoch.record import EpochRecord
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.lifecycle import Change, Epochs, ProposalOutcome
from concordance.hub.epochs.prepared import PreparedEpoch


class ServiceEpochs:
    """Each name means what it does in `Epochs`. The service need not exist yet."""

    def __init__(self, epochs: Epochs, service: str) -> None:
        self.whole, self.service, self.tables = epochs, service, epochs.tables
        self.current = partial(epochs.current, service=service)
        self.answering = partial(epochs.answering, service=service)
        self.wait_for = partial(epochs.wait_for, service=service)
        self.load = partial(epochs.load, service=service)
        # These take a record, which names its service, or else concern the whole epoch.
        self.history, self.first_to_use = epochs.history, epochs.first_to_use
        self.is_superseded, self.is_restored = epochs.is_superseded, epochs.is_restored
        self.may_have_followed = epochs.may_have_followed
        self.require_majority = epochs.require_majority
        self.is_replica = epochs.is_replica

    @property
    def active(self) -> PreparedEpoch | None:
        """The service in the active epoch, if that has it."""
        return self.whole.served.get(self.service)

    async def newest(self) -> Epoch | None:
        """The service in the highest epoch that was written, if that has it."""
        newest = await self.whole.newest()
        return newest.get(self.service) if newest else None

    async def others(self) -> list[EpochRecord]:
        """The other services' records in that epoch."""
        newest = await self.whole.newest()
        return [each for each in newest.records if each.service != self.service] if newest else []

    async def propose(
        self, change: Change, on_written: Callable[[], None] = lambda: None
    ) -> ProposalOutcome:
        """The other services stay as they are."""
        return await self.whole.propose(change, on_written, self.service)
