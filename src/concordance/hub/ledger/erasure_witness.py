"""Has the nodes keep word of erased diagnoses, so that no restore brings one back for good.

Each is an ending among the nodes' pages: see removed_cases.py. Every change sends each node a page,
and any caller can erase, so erasures are noted together and only up to a limit.
"""

import asyncio
import logging

from concordance.hub.ledger.keeper import clock_us
from concordance.hub.ledger.removed_cases import RemovedCases
from concordance.hub.ledger.standing import StandingOrders, key_of
from concordance.wire.messages import HIGHEST_VERSION, Order

log = logging.getLogger(__name__)

_MOST_ENDINGS = 10_000
_NOTE_EVERY_S, _LOOK_EVERY_S = 5.0, 0.2
_HASHES_AT_ONCE = 200
_CONFIRMED = key_of("confirmed", "")


class ErasureWitness:
    """Passes erasures from the map of confirmations to the nodes' pages, and back."""

    def __init__(self, confirmations: StandingOrders, removed: RemovedCases) -> None:
        self._confirmations = confirmations
        self._removed = removed
        self._unnoted: set[str] = set()
        self._read = 0  # a place in the map's log
        self._by_ending: dict[str, str] = {}  # each confirmation's key, by its ending's first
        self._checked = 0, 0

    def note(self, key: str) -> None:
        """Call before the confirmation under this key is erased."""
        if (held := self._confirmations.entries.get(key)) and held.value:
            self._unnoted.add(key)

    async def run(self) -> None:
        """Works both ways, until cancelled."""
        clock, due_s = asyncio.get_running_loop().time, 0.0
        while True:
            if self._unnoted and clock() >= due_s:
                keys, self._unnoted, due_s = self._unnoted, set(), clock() + _NOTE_EVERY_S
                if len(self._removed.endings) < 2 * _MOST_ENDINGS:
                    self._removed.end(keys, clock_us())
                else:
                    log.warning("nodes keep no more erasures, so repeat these after any restore")
            await self.carry_out()
            await asyncio.sleep(_LOOK_EVERY_S)

    async def carry_out(self) -> None:
        """Erases each confirmation that has an ending."""
        held, removed = self._confirmations, self._removed
        while removed.endings and self._read < len(held.log):
            keys = held.log[self._read : self._read + _HASHES_AT_ONCE]
            self._read += len(keys)
            for key in (each for each in keys if each.startswith(_CONFIRMED)):
                if held.entries[key].value:
                    self._by_ending[removed.keys_of_ending(key)[0]] = key
                else:
                    self._by_ending.pop(removed.keys_of_ending(key)[0], None)
            await asyncio.sleep(0)
        if self._checked != (now := (len(removed.endings), self._read)):
            self._checked = now
            found = map(self._by_ending.__getitem__, removed.endings & self._by_ending.keys())
            held.merge(
                {key: Order(HIGHEST_VERSION, None) for key in filter(removed.has_ended, found)}
            )
