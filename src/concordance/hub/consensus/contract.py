"""What replication needs from the hub that it runs in, and the errors that it raises."""

from typing import Protocol

from concordance.epoch.record import Calibration, EpochRecord
from concordance.errors import ConcordanceError
from concordance.wire.activation import Activation

Epoch = tuple[EpochRecord, Calibration]


class Host(Protocol):
    def send(self, peer: str, payload: bytes) -> None:
        """Send at most 256 KiB. It may be lost."""

    def is_connected(self, peer: str) -> bool: ...

    async def prepare(self, record: EpochRecord, calibration: Calibration) -> None:
        """Build the epoch's table."""

    def changed(self) -> None:
        """`announcement`, `active` or `voting` has changed."""

    def pinned(self, number: int) -> set[str]:
        """The linked nodes that have pinned at least this number."""

    def shown(self) -> Activation | None:
        """The highest verified activation that any node has shown."""


class NoMajority(ConcordanceError):
    """Too few replicas voted."""


class Superseded(ConcordanceError):
    """A derived epoch's parent is no longer the newest."""


class UnknownEpoch(ConcordanceError):
    """No replica within reach has the epoch."""
