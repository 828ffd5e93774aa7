"""Tells a node that is down from one that only this hub can't reach.

A muting holds at every hub, so one hub's broken link must not cause it. Nor must the hubs' own
first replays, which take a slow plug-in a while. A liar could drag those out, so they excuse a node
for a bounded time, and once in an hour.
"""

import asyncio
import time
from collections import Counter

from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import CHECKING, NodeLinks
from concordance.hub.nodes.outcome import Panel

_EVERY_S = 0.5
_MOST_FOR_REPLAYS_S = 120.0
_REPLAYS_EVERY_S = 3_600.0


class Outages:
    """Each replica tells the others which members it can't ask."""

    def __init__(self, epochs: Epochs, links: NodeLinks, peers: Peers) -> None:
        self._epochs, self._links, self._peers = epochs, links, peers
        self._replays_began_s: dict[str, float] = {}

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
        absent = panel.seats.keys() - self._links.present(panel)
        return tuple(name for name in absent if not self._is_in_first_replays(name, panel))

    def _is_in_first_replays(self, name: str, panel: Panel) -> bool:
        terms = panel.fingerprints[panel.seats[name]], panel.replay_key, panel.catalogue_digest
        if self._links.absence(name, *terms) not in CHECKING:
            return False
        now_s = time.monotonic()
        if now_s - self._replays_began_s.setdefault(name, now_s) > _REPLAYS_EVERY_S:
            self._replays_began_s[name] = now_s
        return now_s - self._replays_began_s[name] < _MOST_FOR_REPLAYS_S
