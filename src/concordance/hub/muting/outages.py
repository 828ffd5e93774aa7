"""Tells a node that is down from one that only this hub can't reach.

A muting holds at every hub, so one hub's broken link must not cause it. Nor must the hubs' own
first replays, which take a slow plug-in a while. A liar could drag those out, so they excuse a node
for a bounded time, and once in an hour.
"""

import asyncio
import time
from collections import Counter

from concordance.epoch.record import EpochRecord
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.nodes.links import UNCHECKED, NodeLinks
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
        """The seats that a majority of the replicas can't ask, less the suspended ones."""
        away = self._agreed(self._unreached(panel)) & panel.seats.keys()
        return panel.seats_of(away - panel.suspended)

    def agreed(self, record: EpochRecord) -> set[str]:
        """The same by name, with the suspended ones. A hub that is no replica guesses."""
        own = self._unreached_now(record)
        return self._agreed(own) if self._peers.is_replica else set(own)

    async def run(self) -> None:
        """Keeps the other replicas told, until cancelled."""
        while True:
            await asyncio.sleep(_EVERY_S)
            epoch = self._peers.is_replica and (self._epochs.active or await self._epochs.newest())
            if epoch:
                self._peers.tell_unreached(self._unreached_now(epoch.record))

    def _agreed(self, own: tuple[str, ...]) -> set[str]:
        peers, told = self._peers, Counter(own)
        for peer in peers.linked():
            told.update(set(peers.unreached.get(peer, ())))
        return {name for name, count in told.items() if count >= peers.majority}

    def _unreached_now(self, record: EpochRecord) -> tuple[str, ...]:
        """A hub that starts while a change of members is stuck has no active epoch."""
        if active := self._epochs.active:
            return self._unreached(active.panel)
        return tuple(e.name for e in record.members if e.name not in self._links.by_name)

    def _unreached(self, panel: Panel) -> tuple[str, ...]:
        absent = sorted(panel.seats.keys() - self._links.present(panel))
        reasons = ((name, self._links.absence_from(panel, name)) for name in absent)
        return tuple(name for name, why in reasons if why and not self._is_excused(name, why))

    def _is_excused(self, name: str, absence: str) -> bool:
        if absence != UNCHECKED:
            return False
        now_s = time.monotonic()
        if now_s - self._replays_began_s.setdefault(name, now_s) > _REPLAYS_EVERY_S:
            self._replays_began_s[name] = now_s
        return now_s - self._replays_began_s[name] < _MOST_FOR_REPLAYS_S
