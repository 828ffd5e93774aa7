"""Suspends the members that stay dark, and lets them return. epoch/suspension.py has the policy.

A member is *dark* while a majority of the replicas can't ask it and this one hears nothing from it.
Each replica times that by itself, from its own start. Every hub builds the next epoch's tables
while the time runs, since that takes seconds at a national size.
"""

import asyncio
import logging
import time
from collections.abc import Collection

from concordance.epoch import suspension
from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import questions_for_table
from concordance.hub.consensus.archive import WholeEpoch
from concordance.hub.epochs.lifecycle import Epochs, Superseded, whole_successor_of
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.muting.outages import Outages
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import to_next_tick_s

log = logging.getLogger(__name__)

SUSPEND_AFTER = "suspend-after-s"  # a switch

_EVERY_S = 0.5
_BACK_S = 10.0  # that the first to return waits for others
_DEFER_S = 3.0  # to each linked replica with a lower name
_LEAST_AHEAD_S, _BUILDS_AHEAD = 60.0, 5
_AFTER_FAILURE_S = 2.0


class Suspending:
    """One hub's part. Only a replica proposes."""

    def __init__(
        self,
        epochs: Epochs,
        links: NodeLinks,
        outages: Outages,
        orders: StandingOrders,
    ) -> None:
        self._epochs, self._links = epochs, links
        self.outages, self._orders = outages, orders
        self._dark_since_s: dict[str, float] = {}
        self._back_since_s: dict[str, float] = {}
        self._last: tuple[object, WholeEpoch, str | None] | None = (
            None  # a draft, and any objection
        )
        self._costly: tuple[object, bool] = None, False  # a suspension, and whether it is
        self._due_since_s: float | None = None
        self.problem: str | None = None  # why a change that is due is not made

    @property
    def after_s(self) -> int | None:
        """For how long a member may be dark, or None if hubs suspend nobody.

        With a time, answers outlast the loss of a region. It is off by default, since membership
        is otherwise fixed, and sets are larger meanwhile. Set one if no operator is always on call.
        See journal/suspension.md.
        """
        return int(self._orders.of("switch").get(SUSPEND_AFTER) or 0) or None

    async def run(self) -> None:
        """Until cancelled."""
        while True:
            await asyncio.sleep(to_next_tick_s(_EVERY_S))
            active = self._epochs.active
            is_idle = active and not (self.after_s or active.record.suspended)
            newest = None if is_idle else await self._epochs.newest()
            self._watch(newest.record if newest else None)
            try:
                self.problem = await self._review(newest) if newest else None
            except Superseded:
                continue
            except HubRefusal as refusal:
                self.problem = f"cannot change who is suspended: {refusal}"
                log.warning("%s", self.problem)
                await asyncio.sleep(_AFTER_FAILURE_S)
            if not self._last:
                self._epochs.tables.forget_ahead(self)

    def _watch(self, record: EpochRecord | None) -> None:
        now_s, linked = time.monotonic(), self._links.by_name
        away, served = self.outages.agreed(record) if record else (), self._epochs.served.values()
        dark = (e for e in away if e not in linked or not linked[e].channel.responsive)
        back = (
            name
            for name in (record.suspended if record else ())
            if served and name not in away
            if not any(self._links.absence_from(each.panel, name) for each in served)
        )
        self._dark_since_s = {name: self._dark_since_s.get(name, now_s) for name in dark}
        self._back_since_s = {name: self._back_since_s.get(name, now_s) for name in back}
        if record is None:
            self._last = None

    async def _review(self, newest: WholeEpoch) -> str | None:
        """Makes any change that is due, or prepares for one. Returns what stands in its way."""
        record, now_s, after_s = newest.record, time.monotonic(), self.after_s or 0
        back = self._back_since_s
        due = after_s and suspension.next_due(record, self._dark_since_s, back, now_s - after_s)
        is_bridge = any(each.bridged for each in newest.records)
        if due and now_s >= due.since_s + suspension.GATHER_S:
            is_urgent = suspension.stops(record, self._dark_since_s)
            names = due.names.union(record.suspended).difference(back)
            draft, objection = self._draft(newest, names, ends_outage=due.ends_outage)
            left_s = due.since_s + after_s - now_s
            ahead_s = max(_LEAST_AHEAD_S, _BUILDS_AHEAD * self._epochs.tables.build_s * len(newest))
            if not objection and left_s <= 0 and (is_urgent or not is_bridge):
                return await self._propose(newest, draft)
            if not objection and left_s <= ahead_s:
                self._due_since_s = None
                await self._epochs.tables.build_ahead(self, draft.values())
                return None
        else:
            self._last, objection = None, None
        is_time = back and now_s >= min(back.values()) + _BACK_S
        staying = frozenset(record.suspended).difference(back if is_time else ())
        if not is_bridge and self._does_only_harm(newest, staying):
            return await self._propose(newest, _with(newest, ()))
        if not is_bridge and is_time:
            return await self._propose(newest, _with(newest, staying))
        self._due_since_s = None
        return objection

    def _does_only_harm(self, newest: WholeEpoch, names: frozenset[str]) -> bool:
        """Whether suspending these costs a cohort its proof, though the budget has room."""
        record, served = newest.record, self._epochs.served.values()
        if not (names and served) or len(names) > record.budget:
            return False
        if self._costly[0] != (key := (record.number, names)):
            drafts = _with(newest, ()).records, _with(newest, names).records
            self._costly = key, bool(suspension.objection(*drafts, ends_outage=False))
        if not self._costly[1]:
            return False
        absent = {
            name
            for e in served
            for name in e.panel.names
            if self._links.absence_from(e.panel, name)
        }
        return len(names | absent | self.outages.agreed(record)) <= record.budget

    def _draft(
        self, newest: WholeEpoch, names: frozenset[str], *, ends_outage: bool
    ) -> tuple[WholeEpoch, str | None]:
        key = newest.record.number, names, ends_outage
        if not self._last or self._last[0] != key:
            draft = _with(newest, names)
            why = suspension.objection(newest.records, draft.records, ends_outage=ends_outage)
            self._last = key, draft, why and f"{len(names)} members can't be suspended, as {why}"
        return self._last[1:]

    async def _propose(self, newest: WholeEpoch, draft: WholeEpoch) -> str | None:
        now_s = time.monotonic()
        self._due_since_s = self._due_since_s or now_s
        is_current = self._links.pins.may_ask and not self._links.pins.is_behind  # as to orders
        may_propose = is_current and self._epochs.is_replica
        if not may_propose or now_s < self._due_since_s + _DEFER_S * self._epochs.place:
            return None
        self._epochs.require_majority()
        before, after = set(newest.record.suspended), set(draft.record.suspended)
        for verb, names in ("suspending", after - before), ("letting back", before - after):
            if names:
                log.warning("%s %s", verb, ", ".join(sorted(names)))
        await self._epochs.propose_all(whole_successor_of(newest.record.number, draft))
        self._due_since_s = None
        return None


def _with(newest: WholeEpoch, names: Collection[str]) -> WholeEpoch:
    return newest.with_records(
        suspension.with_suspended(each.record, names, questions_for_table(*each))
        for each in newest.values()
    )
