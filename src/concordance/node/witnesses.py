"""Compares a node's exclusions with what the replicas know of them, for commands that index.

A node that is restored whole is, byte for byte, what it once was. So only the hubs can tell it of a
later list. A command that changes the exclusions shows every replica the change's mark, and the
list is *saved* once a majority have that on disk. Each command first asks for their marks, and any
majority has those of every saved list. The replicas get only marks, which are times, and no ids.

So a node draws and indexes nothing without a majority, unless its operator says to. Even then a
snapshot serves only after a calibration, whose hub first shows the node every saved mark.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from concordance.errors import ConcordanceError
from concordance.node import snapshots
from concordance.node.config import NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.renewing import Newest
from concordance.wire import tickets
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import Channel
from concordance.wire.consortium import HubEntry
from concordance.wire.dialling import dial
from concordance.wire.tls import APPLYING, Credentials

_PATIENCE_S = 5.0


@contextmanager
def witnessed(
    config: NodeConfig, tell: Callable[[str], None], *, needs_majority: bool
) -> Iterator[None]:
    """Has the block refuse a file of exclusions that lacks a saved list, and saves any change."""
    book = AddressBook(config.consortium, config.tls.authority, config.data_dir)
    kept, count = ExclusionsFile.of(config), len(book.consortium.hubs)
    majority = count // 2 + 1

    def compare(mark: int) -> int:
        replies = asyncio.run(_ask_replicas(config, book, mark))
        kept.hear({each for marks in replies for each in marks})
        return len(replies)

    with snapshots.locked(config.data_dir):
        replied = compare(before := kept.mark_to_show())
    if needs_majority and replied < majority:
        raise ConcordanceError(
            f"only {replied} of {count} replicas replied, so nothing shows "
            "that this node has lost no exclusions, and nothing was done. Try again when the hubs "
            "are up. If you know that the node was not restored, pass --offline"
        )
    yield
    if has_changed := (mark := kept.mark_to_show()) != before:
        replied = compare(mark)
    if replied < majority:
        reached = f"{replied} of {count} replicas replied"
        tell(
            f"The exclusions are NOT SAVED yet, as {reached}. They will be once the node runs and "
            "links to the hubs. If you restore it before that, give it these lists again."
            if has_changed and kept.found().ids
            else f"Only {reached}, so the exclusions will be checked when the node next links."
        )
    elif has_changed and kept.found().ids:
        tell("The exclusions are saved: the hubs would notice if a restore lost them.")


async def _ask_replicas(config: NodeConfig, book: AddressBook, mark: int) -> list[tuple[int, ...]]:
    """The marks of each that replied."""
    credentials = Credentials(Newest(config).files())
    credentials.client.set_alpn_protocols([APPLYING])  # so a running node keeps its link

    async def ask(hub: HubEntry) -> tuple[int, ...] | None:
        showing = _Showing(mark)
        with suppress(OSError):
            async with asyncio.timeout(_PATIENCE_S):
                channel = await dial(hub, credentials, showing, config.proxy)
                try:
                    await channel.ended.wait()
                finally:
                    channel.close("is no longer awaited")
        return showing.kept

    replicas = map(config.routed, book.consortium.hubs)
    return [each for each in await asyncio.gather(*map(ask, replicas)) if each is not None]


class _Showing:
    """The handler of one link, which it ends once it has the reply."""

    terms = tickets.WITH_SIGNER

    def __init__(self, mark: int) -> None:
        self._mark = mark
        self.kept: tuple[int, ...] | None = None

    def opened(self, channel: Channel) -> None:
        channel.send(tickets.MarkShown(self._mark))

    def received(self, channel: Channel, batch: list[Any]) -> None:
        for message in batch:
            if isinstance(message, tickets.MarksKept):
                self.kept = message.marks
                channel.close("has replied")

    def closed(self, channel: Channel) -> None:
        """`ask` waits for that."""
