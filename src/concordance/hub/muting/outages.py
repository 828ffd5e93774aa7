"""Tells a node that is down from one that only this hub can't reach.

A muting holds at every hub, so one hub's broken link must not cause it.
"""

import asyncio
from collections import Counter

from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel

_EVERY_S = 0.5


class Outages:
    """Each replica tells the others which members it can't ask."""

    def __init__(self, epochs: Epochs, links: NodeLinks, peers: Peers) -> None:
        self._epochs, self._links, self._peers = epochs, links, peers

    def away(self, panel: Panel) -> list[int]:
        """The seats that a majority of the replicas can't ask."""
        peers, told = self._peers, Counter(self._unreached(panel))
        for peer in peers.linked():
            told.update(set(peers.unreached.get(peer, ())))
        return panel.seats_of(name for name in panel.names if told[name] >= peers.majority)

    async def run(self) -> None:
        """Keeps the other replicas told, until cancelled."""
        while True:
            if self._peers.is_replica and (epoch := self._epochs.active):
                self._peers.tell_unreached(self._unreached(epoch.panel))
            await asyncio.sleep(_EVERY_S)

    def _unreached(self, panel: Panel) -> tuple[str, ...]:
        return tuple(panel.seats.keys() - self._links.present(panel))
