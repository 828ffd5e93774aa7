"""Has the nodes keep word of erasures, so that no restore undoes one for good.

Each is an ending among the nodes' pages: see removed_cases.py. Every change sends each node a page,
and any caller can erase, so erasures are noted together and only up to a limit. The hub that took
one may stop first. So every replica also notes those that still have no ending a round after it has
seen them.
"""

import asyncio
import logging

from concordance.hub.ledger.removed_cases import RemovedCases, clock_us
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
        self._seen: set[str] = set()  # erasures in the map, since the last round
        self._read = 0  # a place in the map's log
        self._by_ending: dict[str, str] = {}  # each confirmation's key, by its ending's first
        self._checked = 0, 0
        confirmations.on_expiry = self._forget

    def _forget(self, key: str) -> None:
        self._by_ending.pop(self._removed.keys_of_ending(key)[0], None)

    def note(self, key: str) -> None:
        """Call before this key is erased, whether or not it has a confirmation."""
        self._unnoted.add(key)

    def has_ended(self, key: str) -> bool:
        """Whether it was erased, even if a restore has brought back a map that never had it."""
        return self._removed.has_ended(key)

    async def run(self) -> None:
        """Works both ways, until cancelled."""
        clock, due_s = asyncio.get_running_loop().time, 0.0
        while True:
            if (self._unnoted or self._seen) and clock() >= due_s:
                self._note_round()
                due_s = clock() + _NOTE_EVERY_S
            await self.carry_out()
            await asyncio.sleep(_LOOK_EVERY_S)

    def _note_round(self) -> None:
        removed, due, self._unnoted, self._seen = self._removed, self._unnoted, self._seen, set()
        keys = [key for key in due if not removed.has_ended(key)]
        room = max(_MOST_ENDINGS - len(removed.endings) // 2, 0)
        removed.end(sorted(keys)[:room], clock_us())
        if keys[room:]:
            log.warning("nodes keep no more erasures, so repeat these after any restore")

    async def carry_out(self) -> None:
        """Erases each confirmation that has an ending, and that of each such sampled answer."""
        held, removed = self._confirmations, self._removed
        while self._read < len(held.log):
            keys = held.log[self._read : self._read + _HASHES_AT_ONCE]
            self._read += len(keys)
            for kind, _, answer_id in (each.partition("/") for each in keys):
                if kind not in ("confirmed", "sampled"):
                    continue
                ending = removed.keys_of_ending(key := _CONFIRMED + answer_id)[0]
                if key not in held.entries or held.entries[key].value:
                    self._by_ending[ending] = key
                    continue
                self._by_ending.pop(ending, None)
                if " " not in key and ending not in removed.endings:  # see early_erasures.py
                    self._seen.add(key)
            await asyncio.sleep(0)
        if self._checked != (now := (len(removed.endings), self._read)):
            self._checked = now
            found = map(self._by_ending.__getitem__, removed.endings & self._by_ending.keys())
            held.merge(
                {key: Order(HIGHEST_VERSION, None) for key in filter(removed.has_ended, found)}
            )
