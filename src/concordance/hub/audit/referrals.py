"""Finds out through the nodes whether another hub could put an answer on two disks.

A hub that is cut off from the others can't ask them. But each hub tells its nodes whether it is
paired and could answer, and each node tells every hub which of those it still hears.

A hub believes more than A members. So A liars can't make it send callers to a hub that is not
there. Nor can they hide one: two hubs that can both answer share K - 3A honest members, which is
more than A for a budget under a quarter.
"""

import asyncio
from collections import Counter
from collections.abc import Callable

from concordance.hub.audit.two_disks import TwoDisks
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import Link, NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.addresses import AddressBook

_EVERY_S = 0.1


class Referrals:
    """Both halves, for the hub of this name."""

    def __init__(
        self, name: str, disks: TwoDisks, epochs: Epochs, links: NodeLinks, addresses: AddressBook
    ) -> None:
        self._name, self._disks, self._epochs, self._links = name, disks, epochs, links
        self._addresses = addresses
        disks.elsewhere, disks.hears_nodes = self.elsewhere, self.hears_nodes

    def elsewhere(self) -> str | None:
        """The URL of another hub that is paired, if the nodes tell of one."""
        hubs, epoch = self._addresses.hubs, self._epochs.active
        if epoch is None or len(hubs) == 1:
            return None
        told = Counter(hub for link in self._heard(epoch.panel) for hub in set(link.paired_hubs))
        for hub, nodes in told.most_common():
            if nodes > epoch.record.budget and hub != self._name and hub in hubs:
                return hubs[hub].url.rstrip("/")
        return None

    def hears_nodes(self) -> bool:
        """Whether so many members are heard that they would tell of any paired hub."""
        if (epoch := self._epochs.active) is None or len(self._addresses.hubs) == 1:
            return True
        # A new link has no fingerprints until its node has also said which hubs it hears.
        told = sum(bool(link.fingerprints) for link in self._heard(epoch.panel))
        return told >= epoch.panel.quorum

    async def run(self, obstacle: Callable[[], str | None]) -> None:
        """Tells the nodes whether this hub is paired and has no `obstacle`, until cancelled."""
        while True:
            self._links.say_paired(self._disks.is_paired and not obstacle())
            await asyncio.sleep(to_next_tick_s(_EVERY_S))

    def _heard(self, panel: Panel) -> list[Link]:
        members = panel.seats.keys() - self._links.quarantined
        links = (link for name, link in self._links.by_name.items() if name in members)
        return [link for link in links if link.channel.responsive]
