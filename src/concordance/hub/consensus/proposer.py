"""Gets a draft epoch a number and onto a majority of disks, or says in one line why not."""

import asyncio
import logging
import random
from collections.abc import Callable

from msgspec.structs import replace

from concordance.epoch import fence
from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.state import Entry
from concordance.hub.consensus import waiting
from concordance.hub.consensus.archive import Archive
from concordance.hub.consensus.contract import Host, NoMajority, Superseded
from concordance.hub.consensus.voter import Voter
from concordance.hub.consensus.waiting import Signal

_MAX_ATTEMPTS = 10
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0

log = logging.getLogger(__name__)


class Proposer:
    def __init__(self, voter: Voter, archive: Archive, host: Host, signal: Signal) -> None:
        self.busy = asyncio.Lock()
        self._voter = voter
        self._replica = voter.replica
        self._archive = archive
        self._host = host
        self._signal = signal
        self._random = random.Random(self._replica.run)

    def linked_peers(self) -> list[str]:
        return [peer for peer in self._voter.prepared if self._host.is_connected(peer)]

    def jitter(self, wait_s: float) -> float:
        return wait_s * self._random.uniform(1, 2)

    async def propose(
        self, draft: EpochRecord, calibration: Calibration, derived: bool
    ) -> EpochRecord:
        """Save the draft. A derived one is saved only as the direct successor of its parent."""
        parents = {draft.parent} if derived else None
        async with self.busy:
            for attempt in range(_MAX_ATTEMPTS):
                if record := await self._attempt(draft, calibration, parents):
                    return record
                backoff_s = min(_FIRST_BACKOFF_S * 2**attempt, _MAX_BACKOFF_S)
                await asyncio.sleep(self.jitter(backoff_s))
        raise NoMajority(f"other hubs outbid this epoch {_MAX_ATTEMPTS} times; try again")

    async def wait(self, condition: Callable[[], object], timeout_s: float) -> bool:
        """Wait for what needs a majority, but not for long if the disk or the links rule it out."""
        deadline_s = asyncio.get_running_loop().time() + timeout_s
        while not await self._signal.until(
            lambda: condition() or self._voter.disk_error, min(timeout_s, waiting.MAJORITY_S)
        ):
            reachable = 1 + len(self.linked_peers())
            late = asyncio.get_running_loop().time() >= deadline_s
            if late or 2 * reachable <= 1 + len(self._voter.prepared):
                break
        return bool(condition())

    async def _attempt(
        self, draft: EpochRecord, calibration: Calibration, parents: set[int] | None
    ) -> EpochRecord | None:
        """One try under one number. None if another hub outbid it."""
        replica = self._replica
        if shown := self._host.shown():
            replica.hint(shown)
        self._check_parent(draft, parents)
        replica.reserve()
        self._signal.notify()
        if not await self.wait(
            lambda: replica.reserved or not replica.reserving, waiting.MAJORITY_S
        ):
            raise self._failure("nothing was saved")
        self._check_parent(draft, parents)
        if not (number := replica.reserved):
            return None
        record = await self._number(draft, number, replica.state.written)
        entry = await self._archive.write(record, calibration)
        if replica.reserved != number:
            return None
        replica.write(entry)
        self._signal.notify()
        if parents is not None:
            parents.add(number)  # if it is outbid, the next try may follow this one
        if not await self.wait(
            lambda: replica.saved >= entry or replica.state.promise.number > number,
            waiting.SAVE_S,
        ):
            raise self._failure(f"epoch {number} is not saved, but may still take effect")
        return record if replica.saved == entry else None

    def _check_parent(self, draft: EpochRecord, parents: set[int] | None) -> None:
        newest = self._replica.state.written.number
        if parents is not None and newest not in parents:
            raise Superseded(f"epoch {draft.parent} is no longer the newest: {newest} is")

    async def _number(self, draft: EpochRecord, number: int, parent: Entry) -> EpochRecord:
        record = replace(draft, number=number, parent=parent.number, earlier=())
        if not parent.number:
            return record
        older = [entry for entry in self._archive.entries() if entry < parent]
        for entry in (parent, *reversed(older)):
            if previous := await self._archive.record(entry, self.linked_peers()):
                earlier = fence.inherited(record, previous, self._replica.state.fenced)
                return replace(record, earlier=earlier)
            log.error("epoch %d is lost, so its members can't be made to pin this", entry.number)
        return record

    def _failure(self, outcome: str) -> Exception:
        if self._voter.disk_error:
            return type(self._voter.disk_error)(f"{self._voter.disk_error}; {outcome}")
        linked = self.linked_peers()
        if away := [peer for peer in self._voter.prepared if peer not in linked]:
            cause = f"cannot reach {', '.join(away)}, and a restarted replica votes only after "
            cause += "hearing from all the others"
        else:
            cause = "the others are linked, but are recovering, paused or cannot write"
        return NoMajority(f"no majority of hub replicas voted ({cause}); {outcome}")
