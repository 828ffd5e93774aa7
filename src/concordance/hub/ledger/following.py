"""Keeps a hub in step with the authority's newest statement, from whomever that comes.

The orders bring each one to a hub that is up to date. One on an old or empty disk may know none of
the present replicas, so every peer shows its own in its hello, and even an unknown hub is heard.

A replica recovers by hearing from the others. If it may have done so among the wrong ones, nothing
that it has concluded can be kept. It then starts afresh with the statement.
"""

import asyncio
import dataclasses
import logging
import os
import sys
from collections.abc import Callable
from typing import Any

from concordance.hub import disk
from concordance.hub.ledger.addresses import ordered_addresses
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import BETWEEN_HUBS, Channel
from concordance.wire.frames import Violation

log = logging.getLogger(__name__)

_HANDED_ON = "CONCORDANCE_STATEMENT"  # to the next run, since the disk may not have taken it


def handed_on() -> str:
    """The statement for which this process started afresh, if it did."""
    return os.environ.get(_HANDED_ON, "")


class Following:
    """The only way by which a running hub's parts learn of a statement."""

    def __init__(
        self,
        orders: StandingOrders,
        book: AddressBook,
        admit: Callable[[list[str]], None],
        follow: Callable[[], None] = lambda: None,
        must_restart: Callable[[bool], bool] = lambda is_from_peer: False,
    ) -> None:
        """`admit` is told of the answering-only hubs. `follow` is called for each statement."""
        self._orders, self._book = orders, book
        self._admit, self._follow, self._must_restart = admit, follow, must_restart
        self._followed = book.number
        self._is_restarting = False
        follow()

    def take(self, statement: str, *, is_from_peer: bool = False) -> None:
        """Acts on it at once, if it is genuine and newer."""
        self._book.follow(statement)
        if self._followed != self._book.number and not self._is_restarting:
            self._followed = self._book.number
            self._is_restarting = self._must_restart(is_from_peer)
            if self._is_restarting:
                log.warning("starting afresh, since the replicas or their keys have changed")
            else:
                self._follow()
            self._orders.changes.notify()

    def hear(self, statement: str) -> None:
        """For a peer's hello."""
        self.take(statement, is_from_peer=True)
        if self._is_restarting:
            raise Violation("must dial again, since this hub is starting afresh")

    async def run(self) -> None:
        """Takes the orders' statement, and stores the newest, until cancelled."""
        orders, book, taken, stored = self._orders, self._book, "", 0
        async with asyncio.TaskGroup() as writes:  # which hold up no later order
            while True:
                if (ordered := ordered_addresses(orders)) != taken or stored != book.number:
                    self.take(taken := ordered)
                if self._is_restarting:
                    await disk.write(book.store)
                    os.environ[_HANDED_ON] = book.encoded
                    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
                if stored != book.number:
                    stored = book.number
                    writes.create_task(disk.write(book.store))
                self._admit([e for e in book.answering if not orders.of("removed-hub").get(e)])
                await orders.changes.next()


class Strangers:
    """The handler for a hub that this one doesn't list. Only its hello is read."""

    terms = dataclasses.replace(BETWEEN_HUBS, says_hello=False)

    def __init__(self) -> None:
        self._logged: set[str] = set()

    def opened(self, channel: Channel) -> None:
        """If its statement lists it, its next link is taken."""
        reason = "is neither a node nor a hub that links to this one"
        if channel.peer.name not in self._logged:
            self._logged.add(channel.peer.name)
            log.warning("%s %s", channel.peer.name, reason)
        raise Violation(reason)

    def received(self, channel: Channel, batch: list[Any]) -> None:
        """No link stays open for so long."""

    def closed(self, channel: Channel) -> None:
        """Nothing was kept."""
