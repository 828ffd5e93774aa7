"""Takes over a record whose proposer left it unable to take effect, and gives it a new number."""

import asyncio
import logging
from collections.abc import Mapping

from msgspec.structs import replace

from concordance.epoch.protocol import Replica
from concordance.epoch.state import Entry, entry_of
from concordance.errors import ConcordanceError
from concordance.hub.consensus import waiting
from concordance.hub.consensus.contract import Epoch, Host
from concordance.hub.consensus.proposer import Proposer
from concordance.hub.consensus.waiting import Signal

log = logging.getLogger(__name__)


class Finisher:
    def __init__(
        self,
        replica: Replica,
        proposer: Proposer,
        loaded: Mapping[Entry, Epoch],
        host: Host,
        signal: Signal,
    ) -> None:
        """`loaded` is the driver's own mapping, which goes on changing."""
        self._replica = replica
        self._proposer = proposer
        self._loaded = loaded
        self._host = host
        self._signal = signal

    async def run(self) -> None:
        """Propose a stranded record again, once nobody else seems to be at work."""
        while True:
            await self._signal.until(self._is_stranded)
            state = self._replica.state
            await asyncio.sleep(self._proposer.jitter(waiting.TAKEOVER_S))
            if self._replica.state == state and self._is_stranded():
                record, calibration = self._loaded[state.written]
                log.warning("epoch %d cannot take effect; giving it a new number", record.number)
                draft = replace(record, parent=record.number)
                try:
                    await self._proposer.propose(draft, calibration, derived=True)
                except ConcordanceError as error:
                    log.warning("could not finish epoch %d: %s", record.number, error)

    def _is_stranded(self) -> bool:
        """Whether the newest record can only take effect under a new number."""
        state, shown = self._replica.state, entry_of(self._host.shown())
        written = state.written
        outbid = self._replica.saved < written and state.promise.number > written.number
        # Only after a majority of disks were lost. Nodes take no second digest for a number.
        repeated = shown.number == written.number and shown != written
        return (outbid or repeated) and written in self._loaded and not self._proposer.busy.locked()
