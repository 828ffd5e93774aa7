"""Joins replication to the nodes: builds tables, announces activations and switches epochs."""

import asyncio
import logging
import time
from contextlib import suppress

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import rule_for
from concordance.errors import ConcordanceError
from concordance.hub.config import HubConfig
from concordance.hub.consensus.contract import Superseded, UnknownEpoch
from concordance.hub.consensus.driver import Replication, Saved
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.keys import read_signing_key
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.merge.rule import Rule
from concordance.wire.activation import Activation

log = logging.getLogger(__name__)

_SWITCH_WAIT_S = 0.5
_NO_TABLE_WAIT_S = 0.03


class Epochs:
    """The host that `Replication` runs on."""

    def __init__(
        self, config: HubConfig, links: NodeLinks, peers: Peers, drift: DriftCheck
    ) -> None:
        self._links = links
        self._drift = drift
        self._prepared: dict[EpochRecord, PreparedEpoch] = {}
        self._spare_rule: dict[tuple[object, ...], Rule] = {}  # the last one built
        self._building = asyncio.Lock()
        self._switched = asyncio.Event()
        self._latest: tuple[EpochRecord, Calibration] | None = None  # the last to be prepared
        self.active: PreparedEpoch | None = None
        self.send, self.is_connected = peers.send, peers.is_connected
        self.replication = Replication(
            config.name, config.consortium, read_signing_key(config), config.data_dir, self
        )
        peers.on_linked = self.replication.connected
        peers.on_consensus = self.replication.received

    async def run(self) -> None:
        """Run replication, and pass on each activation that a node shows, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.replication.run())
            while True:
                if self._links.shown is not None:
                    self.replication.hint(self._links.shown)
                await self._links.changes.next()

    @property
    def newest_known(self) -> int:
        """The number of the highest activation that this hub or its nodes have seen."""
        announced, shown = self.replication.announcement[0], self._links.shown
        return max(announced.number if announced else 0, shown.number if shown else 0)

    def current(self, at_least: int = 0) -> PreparedEpoch | None:
        """The active epoch, unless it is known to be outdated."""
        active = self.active
        if active is not None and active.record.number >= max(at_least, self.newest_known):
            return active
        return None

    async def wait_for(self, at_least: int = 0) -> PreparedEpoch:
        """The current epoch, after a short wait if this hub is still switching to it."""
        replication = self.replication
        if replication.voting and not (self.newest_known or replication.newest or at_least):
            raise HubRefusal("not_calibrated", "no epoch exists yet; run `concordance calibrate`")
        # Without a table the wait would be seconds, and the caller does better at another hub.
        has_table = any(epoch is not self.active for epoch in self._prepared.values())
        with suppress(TimeoutError):
            async with asyncio.timeout(_SWITCH_WAIT_S if has_table else _NO_TABLE_WAIT_S):
                while not (current := self.current(at_least)):
                    await self._switched.wait()
                return current
        wanted = max(at_least, self.newest_known)
        detail = f"this hub cannot serve epoch {wanted} yet" if wanted else "this hub has no epoch"
        problem = replication.problem
        raise HubRefusal("epoch_not_ready", f"{detail}: {problem}" if problem else detail)

    async def load(self, number: int) -> tuple[EpochRecord, Calibration]:
        """Any epoch: past, present or being prepared."""
        if self.active is not None and self.active.record.number == number:
            return self.active.record, self.active.calibration
        if self._latest is not None and self._latest[0].number == number > self.newest_known:
            return self._latest
        try:
            return await self.replication.load(number)
        except UnknownEpoch as error:
            raise HubRefusal("not_found", str(error)) from error

    async def save(self, draft: EpochRecord, calibration: Calibration, *, derived: bool) -> Saved:
        try:
            return await self.replication.save(draft, calibration, derived=derived)
        except Superseded as error:
            raise HubRefusal("conflict", str(error)) from error
        except ConcordanceError as error:
            raise HubRefusal("not_saved", str(error)) from error

    async def rule(self, record: EpochRecord, calibration: Calibration) -> Rule:
        """The record's rule. One table is built at a time, and none that is in memory."""
        key = _rule_key(record)
        async with self._building:
            for epoch in self._prepared.values():
                if _rule_key(epoch.record) == key:
                    return epoch.rule
            if key not in self._spare_rule:
                self._spare_rule.clear()
                started_s = time.monotonic()
                self._spare_rule[key] = await asyncio.to_thread(rule_for, record, calibration)
                log.info("built a cutoff table in %.1f s", time.monotonic() - started_s)
            return self._spare_rule[key]

    async def prepare(self, record: EpochRecord, calibration: Calibration) -> None:
        self._latest = record, calibration
        # Nodes are checked before the switch, so that none is missing because of it.
        rule, _ = await asyncio.gather(
            self.rule(record, calibration), self._drift.include(record, calibration)
        )
        self._prepared[record] = PreparedEpoch(record, calibration, rule)
        self._forget()

    def changed(self) -> None:
        active = self.replication.active
        if active is not None and (self.active is None or self.active.record != active[0]):
            self.active = self._prepared[active[0]]
            self._forget()
            muted = ", ".join(self.active.summary.muted) or "none"
            log.info("serving epoch %d; muted: %s", active[0].number, muted)
        self._announce()
        self._switched.set()
        self._switched = asyncio.Event()

    def pinned(self, number: int) -> set[str]:
        return self._links.pinned(number)

    def shown(self) -> Activation | None:
        return self._links.shown

    def _forget(self) -> None:
        """Drop every table that can no longer become active."""
        wanted = self.replication.tables_wanted
        self._prepared = {
            record: epoch
            for record, epoch in self._prepared.items()
            if epoch is self.active or record.number in wanted
        }
        # An epoch still being prepared may share its check with one that was just dropped.
        self._drift.keep_only([*self._prepared, *(self._latest[:1] if self._latest else ())])

    def _announce(self) -> None:
        activation, vouches = self.replication.announcement
        active, fingerprints = self.active, {}
        if activation and active and active.summary.digest == activation.digest.hex():
            fingerprints = {member.name: member.fingerprint for member in active.record.members}
        self._links.announce(activation, vouches, fingerprints)


def _rule_key(record: EpochRecord) -> tuple[object, ...]:
    muted = frozenset(mute.name for mute in record.muted)
    return record.calibration_digest, record.budget, record.rank, record.power, record.strict, muted
