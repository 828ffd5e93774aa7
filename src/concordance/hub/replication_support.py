"""What the parts of replication share: the hub's side of it, its waits, errors and messages."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Annotated, Protocol

import msgspec

from concordance.epoch.protocol import Ask, Reply
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.state import Entry
from concordance.epoch.store import BLOB_NAME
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


@dataclass(frozen=True)
class Waits:
    """These bound how long things take. No promise depends on any of them."""

    resend_s: float = 0.5
    piece_s: float = 2.0  # for the next piece of a blob, before asking again
    majority_s: float = 10.0  # for a majority that is out of reach, or does not vote
    save_s: float = 120.0  # for a reachable majority to copy a calibration
    own_table_s: float = 300.0
    other_tables_s: float = 15.0
    pins_s: float = 10.0
    takeover_s: float = 3.0  # for another hub's proposal to move, before finishing it here
    scrub_s: float = 3600.0  # between checks of every stored blob


class NoMajority(ConcordanceError):
    """Too few replicas voted."""


class Superseded(ConcordanceError):
    """A derived epoch's parent is no longer the newest."""


class UnknownEpoch(ConcordanceError):
    """No replica within reach has the epoch."""


BlobName = Annotated[str, msgspec.Meta(pattern=rf"\A{BLOB_NAME.pattern}\Z")]
Size = Annotated[int, msgspec.Meta(ge=0)]


class Gossip(msgspec.Struct, tag="gossip"):
    message: Ask | Reply
    holds: tuple[Entry, ...]  # the epochs that `message` names and that the sender can supply
    prepared: int  # the sender's highest epoch with a table


class Pull(msgspec.Struct, tag="pull"):
    name: BlobName
    offset: Size


class Piece(msgspec.Struct, tag="piece"):
    name: BlobName
    offset: Size
    total: Size  # 0: the sender has no sound copy
    data: bytes


class Signal:
    """Wakes every waiter when anything in replication may have changed."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify(self) -> None:
        self._event.set()
        self._event = asyncio.Event()

    async def until(
        self, condition: Callable[[], object], timeout_s: float | None = None, poll_s: float = 1.0
    ) -> bool:
        """Wait for `condition`. `poll_s` is for the parts of it that nobody notifies about."""
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    with suppress(TimeoutError):
                        async with asyncio.timeout(poll_s):
                            await self._event.wait()
        return bool(condition())
