"""An epoch's life, from draft to acknowledged.

Theory of operation
-------------------
An epoch is everything that decides a set: members, settings, who is muted, and a calibration. It
never changes. To change anything, a hub proposes a new one, which goes through these stages:

    draft         `change` has made it from the newest record. It has no number.
    written       A majority reserved a number for this hub, and the newest record is still the one
                  that `change` saw. The numbered record is on this disk.
    saved         It is on a majority of disks (P3).
    prepared      This hub has built its table, and checked the nodes against its calibration.
    stored        A hub that has prepared it has signed its activation.
    settled       The activation is on a majority of disks. Hubs announce it, and nodes pin it.
    fenced        If the members or the budget changed, enough of the earlier members have pinned
                  it that they can serve no older epoch (P4), or every hub has given its word in
                  their place: see epoch/roll_call.py. Its own members have then pinned the
                  standing orders, which hub/ledger/currency.py sees to.
    active        It is prepared, settled and fenced, so this hub answers in it.
    acknowledged  K - A of its members have pinned it, so no hub can answer in an older one.

`propose` is the only way to make an epoch. It takes a draft as far as saved, and then only watches.
If another record comes first, it calls `change` again on that one, so no change is ever lost.

Every replica runs the later stages, whoever proposed. So a proposer may die at any step, and the
others finish. If its number was outbid meanwhile, they propose the same record again.

An epoch that changes the rule is a bridge, which also serves the earlier sets: see epoch/bridge.py.
When a hold is over, any replica proposes the same epoch without that earlier rule.

An epoch holds every service, and all of them go through the stages together: see epoch/services.py.
Code that concerns one service sees the epochs through service_epochs.py.

A stored epoch of an older rule goes through every stage too, but no hub answers in it.
"""

import asyncio
import logging
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable, Mapping
from contextlib import AbstractAsyncContextManager, nullcontext
from functools import partial
from itertools import combinations
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch import fence
from concordance.epoch.bridge import MOST_BRIDGED, within_limit
from concordance.epoch.codec import stored_together
from concordance.epoch.record import FORMAT_VERSION, OF_0_7_0, EpochRecord, Membership
from concordance.epoch.services import fits_beside
from concordance.epoch.state import Entry, entry_of, named_in
from concordance.epoch.store import DiskError
from concordance.errors import ConcordanceError
from concordance.hub.consensus.archive import RESTORE_JUMP, Epoch, WholeEpoch
from concordance.hub.consensus.blobs import RETRY_S
from concordance.hub.consensus.replication import UNDECIDED, Replication
from concordance.hub.epochs.bridges import Bridges
from concordance.hub.epochs.prepared import PreparedEpoch, share_links
from concordance.hub.epochs.tables import Tables
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.wire.activation import Activation
from concordance.wire.api import DEFAULT_SERVICE, MAX_SERVICES, UNCHANGED

log = logging.getLogger(__name__)

# These bound how long things take. No promise depends on any of them.
_MAX_ATTEMPTS = 20
_FIRST_BACKOFF_S = 0.05
_MAX_BACKOFF_S = 2.0
_OWN_TABLE_S = 300.0
_OTHER_TABLES_S = 15.0
_ANSWERING_TABLES_S = 1.0  # after the replicas', since callers can do without such a hub
# Those two waits are at least so many of this hub's own builds. It may have built a draft's table
# before the others heard of it, and they must first copy and read the calibration.
_OTHER_BUILDS = 5
_ANSWERING_BUILDS = 2
_PINS_S = 10.0
_TAKEOVER_S = 3.0  # for another hub's proposal to move, before finishing it here
_ENDING_S = 2.0  # for each linked replica with a lower name to end a bridge
_SWITCH_WAIT_S = 0.5
_PRUNE_WAIT_S = 5.0
_NO_TABLE_WAIT_S = 0.03
_LINKS_S = 1.5

_UNCONFIRMED = (
    "since it started, this hub has heard neither from a majority of voting replicas nor from all "
    "but the budget of confirmed nodes"
)

# Maps the newest epoch, or None before the first, to a draft. It may be called more than once.
# It returns the epoch that it was given to change nothing, and raises to give up.
Change = Callable[[Epoch | None], Awaitable[Epoch]]
WholeChange = Callable[[WholeEpoch | None], Awaitable[WholeEpoch]]  # likewise, of every service


class ProposalOutcome(NamedTuple):
    """The saved epoch in which a change holds."""

    record: EpochRecord
    acknowledged: bool
    is_new: bool  # False: the change already held


class Superseded(HubRefusal):
    """A change that suits only one epoch met a newer one."""

    def __init__(self, number: int) -> None:
        super().__init__("conflict", f"epoch {number} is no longer the newest")


def successor_of(number: int, draft: Epoch) -> Change:
    """The change that gives `draft` if its service is as in epoch `number`, or else gives up."""

    async def change(newest: Epoch | None) -> Epoch:
        if newest is None or not newest.record.last_change <= number <= newest.record.number:
            raise Superseded(number)
        return draft

    return change


def whole_successor_of(number: int, draft: WholeEpoch) -> WholeChange:
    """The change that gives `draft` if epoch `number` is the newest, or else gives up."""

    async def change(newest: WholeEpoch | None) -> WholeEpoch:
        if newest is None or newest.record.number != number:
            raise Superseded(number)
        return draft

    return change


def of_services(changes: Mapping[str, Change]) -> WholeChange:
    """Makes each change to its service, in this order, and leaves the others as they are."""

    async def change(newest: WholeEpoch | None) -> WholeEpoch:
        before: Mapping[str, Epoch] = newest or {}
        drafts = {name: await each(before.get(name)) for name, each in changes.items()}
        if newest and all(draft is before.get(name) for name, draft in drafts.items()):
            return newest
        return WholeEpoch([*before.values(), *drafts.values()])

    return change


def no_such_service(name: str, services: Iterable[str]) -> HubRefusal:
    """The refusal of a request for a service that the epoch lacks."""
    known = ", ".join(services) or "none"
    if name == DEFAULT_SERVICE:
        detail = f"the default service is not calibrated; name one of the others: {known}"
        return HubRefusal("not_calibrated", detail)
    return HubRefusal("not_found", f"no service is named {name}; the epoch has {known}")


class Misfit(HubRefusal):
    """A draft's services differ in their members, scorers or budget."""

    def __init__(self) -> None:
        super().__init__("conflict", "another change of the members or their scorers came first")


class Epochs:
    """The epochs that this hub serves or is about to, and the only writer of new ones."""

    def __init__(
        self, replication: Replication, links: NodeLinks, tables: Tables, bridge_s: float = 0
    ) -> None:
        self.served: Mapping[str, PreparedEpoch] = {}  # the active epoch's services, by name
        self.active: PreparedEpoch | None = None  # the first of those, for what they all share
        self.has_read_orders = False  # from a majority, for the record that is `awaiting_orders`
        # Has any orders that are made inside it saved and pinned. hub/ledger/currency.py sets it.
        self.saving_orders: Callable[[], AbstractAsyncContextManager[None]] = nullcontext
        self.tables = tables
        self._replication = replication
        self._archive = replication.archive
        self.changes = replication.changes
        self._links = links
        replication.is_attested = links.attest
        self._roll_call = replication.roll_call
        self._is_proven = False  # no roll call can have ended the active epoch without this hub
        self._loaded: dict[Entry, WholeEpoch] = {}  # only those that may yet become active
        self._prepared: dict[Entry, dict[str, PreparedEpoch]] = {}  # those that have their tables
        self._bridges = Bridges(
            bridge_s, links, self._read_service, tables.caught_in, self._archive.first_ever_to_use
        )
        self._announced: object = None
        self._timed: EpochRecord | None = None  # the last whose holds have begun
        self._answerable: dict[str, EpochRecord] = {}  # by service, the last that was found so
        self._saving, self._loading = asyncio.Lock(), asyncio.Lock()

    async def run(self) -> None:
        """Take part in the protocol, and move every epoch through its stages, until cancelled."""
        async with self._replication.open_disk(), asyncio.TaskGroup() as tasks:
            for duty in (
                self._replication.run,
                self._vote,
                self._prepare,
                self._activate,
                self._follow_pins,
                self._take_over,
                self._end_bridges,
                self._repair,
            ):
                tasks.create_task(duty())

    # Reading.

    @property
    def is_replica(self) -> bool:
        """If not, this hub only answers, and proposes nothing."""
        return self._replication.is_replica

    @property
    def place(self) -> int:
        """How many linked replicas come first, for a change that only one need propose."""
        return self._replication.place

    @property
    def voting(self) -> bool:
        """Whether this replica takes part in saving epochs."""
        return self._replication.voting and not self._replication.disk_error

    @property
    def problem(self) -> str | None:
        """Why this hub does not vote or lags behind, in plain words."""
        unfenced = "too few of the previous members have pinned the newest epoch"
        number = self._replication.settled.number
        if self.awaiting_orders and not self.has_read_orders:
            unfenced = "a change of members waits for a majority of hub replicas to vote"
        elif self.awaiting_orders:
            unfenced = "too few of the new members have pinned the standing orders"
        elif self._roll_call.called == number:
            hubs = ", ".join(self._roll_call.awaited(number))
            unfenced += f", so it needs the word of every hub; bring back or replace {hubs}"
        epoch = self._loaded.get(self._replication.settled)
        unconfirmed = _UNCONFIRMED if epoch and not self.settled_record else None
        return self._replication.problem or (unfenced if self._unfenced() else unconfirmed)

    def older_hubs(self, version: int = FORMAT_VERSION) -> list[str]:
        """The linked hubs that can't read that format of record."""
        return self._replication.older_hubs(version)

    def require_format(self, version: int = FORMAT_VERSION) -> None:
        """Refuses while a linked hub could not serve an epoch of that format."""
        if older := self.older_hubs(version):
            detail = f"{', '.join(older)} could not read the new epoch; upgrade every hub first"
            raise HubRefusal("not_saved", detail)

    @property
    def newest_known(self) -> int:
        """The number of the highest activation that this hub or its nodes have seen."""
        settled, shown = self._replication.state.settled, self._links.shown
        return max(settled.number if settled else 0, shown.number if shown else 0)

    @property
    def settled_record(self) -> EpochRecord | None:
        """The record whose members are the fence now. Its table may not be built yet."""
        epoch = self._loaded.get(self._replication.settled)
        return epoch.record if epoch and self._may_serve(epoch.record) else None

    @property
    def awaiting_orders(self) -> EpochRecord | None:
        """The settled record, if its earlier members can serve no more, and it is not fenced."""
        if not (earlier := self._unfenced()):
            return None
        record = self._loaded[self._replication.settled].record
        pinned = self._links.pinned(record.number)
        is_closed = all(fence.closed(members, pinned) for members in earlier)
        if is_closed or not (awaited := self._roll_call.awaited(record.number)):
            return record
        stored = self._links.stored(record.number)
        is_closed = all(fence.closed_on_disks(members, stored) for members in earlier)
        return record if is_closed and not self._replication.reaches_any(awaited) else None

    @property
    def is_confirmed(self) -> bool:
        """Whether this hub knows every epoch that was settled before it started."""
        return self._roll_call.is_confirmed

    @property
    def change_known_to_all(self) -> int:
        """The number of an epoch that is not fenced and that every replica has settled, or 0."""
        number = self._replication.settled.number
        return number if self._unfenced() and self._roll_call.settled_everywhere == number else 0

    @property
    def newest_stored(self) -> int | None:
        """The highest saved epoch that this disk holds. After a restore it may not be served."""
        entry = self._archive.newest_up_to(self._replication.saved)
        return entry.number if entry else None

    async def record_before_loss(self) -> EpochRecord | None:
        """If the settled epoch was lost with the disks, the newest record that is left."""
        if not self._replication.settled_is_lost:
            return None
        entry = self._archive.newest_up_to(self._replication.settled)
        return await self._archive.record(entry) if entry else None

    def current(self, at_least: int = 0, service: str = "") -> PreparedEpoch | None:
        """The active epoch, unless it is known to be outdated, or this hub has yet to find out.

        Here and below, no `service` stands for the first.
        """
        active = self.active if self._is_proven else None
        if active is not None and active.record.number >= max(at_least, self.newest_known):
            return self.served.get(service) if service else active
        return None

    def answering(self, at_least: int = 0, service: str = "") -> PreparedEpoch | None:
        """The current epoch, unless it has a rule by which sets differ (P5)."""
        current = self.current(at_least, service)
        if current and current.record is not self._answerable.get(service):
            if self.objection_to(current):
                return None
            self._answerable[service] = current.record
        return current

    async def wait_to_answer(self, at_least: int = 0, service: str = "") -> PreparedEpoch:
        """`wait_for`, but it refuses an epoch that has another rule."""
        current = await self.wait_for(at_least, service)
        if objection := self.objection_to(current):
            raise HubRefusal("epoch_not_ready", objection)
        return current

    def objection_to(self, epoch: PreparedEpoch) -> str | None:
        """Why this hub doesn't answer in an older release's epoch, and what comes next."""
        if (record := epoch.record).is_answerable:
            return None
        step = "run `concordance calibrate FILE` on the original files"
        return f"epoch {record.number} has the rule or the scores of a release before 0.5.0; {step}"

    async def wait_for(self, at_least: int = 0, service: str = "") -> PreparedEpoch:
        """The current epoch, after a short wait if this hub is still switching to it."""
        has_epoch = self.newest_known or self._replication.saved.number or at_least
        if self._replication.is_informed and not has_epoch:
            raise HubRefusal("not_calibrated", "no epoch exists yet; run `concordance calibrate`")
        # Without a table the wait would be seconds, and the caller does better at another hub.
        has_table = any(epoch is not self.served for epoch in self._prepared.values())
        wait_s = _SWITCH_WAIT_S if has_table else _NO_TABLE_WAIT_S
        await self.changes.until(lambda: self.current(at_least), wait_s)
        if current := self.current(at_least, service):
            return current
        if self.current(at_least):
            raise no_such_service(service, self.served)
        wanted = max(at_least, self.newest_known)
        detail = f"this hub cannot serve epoch {wanted} yet" if wanted else "this hub has no epoch"
        raise HubRefusal("epoch_not_ready", f"{detail}: {self.problem}" if self.problem else detail)

    async def newest(self) -> WholeEpoch | None:
        """The highest epoch that was written, saved or not. If that is lost, the one before."""
        if not self._loaded:
            async with self._loading:  # or each duty of a starting hub would read its own copy
                pass
        for entry in self._archive.back_from(self._replication.state.written):
            if epoch := await self._read(entry):
                return epoch
        return None

    def is_superseded(self, record: EpochRecord) -> bool:
        """Whether a later epoch is written, unless that is known to leave its service alone."""
        written = self._replication.state.written
        if (later := self._loaded.get(written)) and record.service in later:
            return later[record.service].record.last_change > record.number
        return written.number > record.number

    def may_have_followed(self, record: EpochRecord) -> bool:
        """Whether a later epoch may have existed, even if no replica has it now."""
        return self._replication.state.promise.number > record.number

    def is_restored(self, record: EpochRecord) -> bool:
        """Whether a backup was restored since this epoch."""
        return self._replication.state.promise.number > record.number + RESTORE_JUMP

    async def load(self, number: int, service: str = DEFAULT_SERVICE) -> Epoch:
        """A service in any saved epoch, copied from another replica if this disk lacks it."""

        def found() -> list[Entry]:
            return [entry for entry in self._archive.entries() if entry.number == number]

        for epoch in self._in_memory():
            if (epoch.record.number, epoch.record.service) == (number, service):
                return epoch
        if number <= self._replication.saved.number:
            await self._replication.history_arrives(found)
            if await self._archive.was_passed_over(number, self._replication.saved):
                raise HubRefusal("not_found", f"no epoch {number} was ever saved")
            for entry in found():
                if stored := await self._read_service(entry, service):
                    return stored
            if await self.lacks(number, service):
                raise HubRefusal("not_found", f"epoch {number} has no service named {service}")
        if number < self._archive.prunings.get(service, 0):
            detail = f"the calibration of epoch {number} was pruned"
            raise HubRefusal("not_found", detail, cause="pruned")
        raise HubRefusal("not_found", f"no replica within reach has epoch {number}")

    async def lacks(self, number: int, service: str) -> bool:
        """Whether this disk has that epoch, and the service is not in it."""
        entries = [entry for entry in self._archive.entries() if entry.number == number]
        found = [await self._archive.records(entry) for entry in entries]
        return any(found) and all(service not in records for records in found)

    async def has(self, number: int, service: str) -> bool:
        """Whether this disk has that epoch, and the service is in it."""
        entries = [entry for entry in self._archive.entries() if entry.number == number]
        return any([service in await self._archive.records(entry) for entry in entries])

    async def first_to_use(self, record: EpochRecord) -> int:
        """The number of the first epoch with this one's calibration."""
        return await self._archive.first_to_use(record)

    async def history(self, record: EpochRecord) -> AsyncIterator[EpochRecord]:
        """The record, and then those that it descends from. Any that were lost are left out."""
        yield record
        async for earlier in self._archive.ancestors(record):
            yield earlier

    # Draft, written and saved.

    def require_majority(self) -> None:
        """Fail before long work on a draft that could not be saved."""
        self._replication.require_majority()

    async def propose(
        self,
        change: Change,
        on_written: Callable[[], None] = lambda: None,
        service: str = DEFAULT_SERVICE,
    ) -> ProposalOutcome:
        """`propose_all`, for a change to one service."""
        return (await self.propose_all(of_services({service: change}), on_written))[service]

    async def propose_all(
        self,
        change: WholeChange,
        on_written: Callable[[], None] = lambda: None,
        afresh: Collection[str] = (),
    ) -> dict[str, ProposalOutcome]:
        """Save `change` of the newest epoch, and wait for it to be acknowledged.

        From `on_written` on, it may take effect even if this fails. Orders that it makes reach the
        nodes before the record is offered, so that no crash leaves the epoch without them.

        `afresh` has the services that an operator has just calibrated, on today's members and
        cases. If a later epoch was lost, only a draft that has no others may follow.
        """
        try:
            epoch, is_new = await self._save(change, on_written, afresh)
        except DiskError as error:
            raise HubRefusal("not_saved", str(error)) from error
        acknowledged = await self._acknowledgement(epoch.record)
        return {e.service: ProposalOutcome(e, acknowledged, is_new) for e in epoch.records}

    async def _save(
        self,
        change: WholeChange,
        on_written: Callable[[], None] = lambda: None,
        afresh: Collection[str] = (),
    ) -> tuple[WholeEpoch, bool]:
        own: WholeEpoch | None = None  # the last attempt, if it was written and then outbid
        numbers: list[int] = []  # of all such attempts
        outcome, has_room = "nothing was saved", True
        for attempt in range(_MAX_ATTEMPTS):
            written, known = self._replication.state.written, self._replication.settled.number
            newest = await self.newest()
            repeats_own = own and newest and newest.records == own.records
            if own and repeats_own:
                draft = WholeEpoch(Epoch(*each) for each in own.values())
            elif own and newest and await self._has_calibration_from(numbers, newest):
                draft = newest  # another hub has built on an attempt
            else:
                draft = await change(newest)
            if newest and draft.keys() - afresh:
                await self._refuse_to_revive(newest.record, known)
            if draft is newest:
                if await self._replication.wait_until_saved(written):
                    return draft, False
            else:
                parents = {name: await self._last_of(name, newest) for name in draft}
                records = await self._with_bridges(parents, _checked(draft))
                if any(len(each.bridged) > MOST_BRIDGED for each in records) and has_room:
                    has_room = await self._bridge_ends_after(written)
                    continue
                # With no room even then, none of the later ones has been acknowledged.
                draft = draft.with_records(
                    within_limit(each, last.record) if (last := parents[each.service]) else each
                    for each in records
                )
                async with self._saving:
                    if written != self._replication.state.written:
                        continue
                    if attempted := await self._write(draft, written, newest, outcome, on_written):
                        entry, own = attempted
                        numbers.append(entry.number)
                        outcome = UNDECIDED.format(entry.number)  # any replica may finish it
                        if await self._replication.wait_until_saved(entry):
                            return own, True
            backoff_s = min(_FIRST_BACKOFF_S * 2**attempt, _MAX_BACKOFF_S)
            await asyncio.sleep(self._replication.jitter(backoff_s))
        raise HubRefusal("not_saved", f"other epochs came first {_MAX_ATTEMPTS} times; {outcome}")

    async def _has_calibration_from(self, numbers: list[int], epoch: WholeEpoch) -> bool:
        return any([await self.first_to_use(each) in numbers for each in epoch.records])

    async def _last_of(self, service: str, newest: WholeEpoch | None) -> Epoch | None:
        """The service in the newest epoch. If it has only just been removed, its last one."""
        if not newest or service in newest:
            return newest.get(service) if newest else None
        now_s, replication = asyncio.get_running_loop().time(), self._replication
        is_over = self._bridges.removals.is_over(service, newest.record.number, now_s)
        if is_over or replication.settled_is_lost:
            return None
        for entry in self._archive.back_from(replication.state.written):
            if service in await self._archive.records(entry):
                if last := await self._read_service(entry, service):
                    return last
                detail = f"the service {service} may have been removed only just now, and its last"
                raise HubRefusal("not_saved", f"{detail} cases are gone; try again in a minute")
        return None

    async def _with_bridges(
        self, parents: Mapping[str, Epoch | None], draft: WholeEpoch
    ) -> list[EpochRecord]:
        """The draft's records, each with what it must bridge, and when it last changed."""
        records = []
        for name, each in draft.items():
            parent = parents[name]
            bridged = None if self.older_hubs(OF_0_7_0) else parent
            record = await self._bridges.from_parent(bridged, each)
            changed_in = each.record.last_change if each is parent else 0
            records.append(replace(record, changed_in=changed_in))
        return records

    async def _bridge_ends_after(self, written: Entry) -> bool:
        wait_s = self._bridges.hold_s + _PINS_S
        return await self.changes.until(lambda: self._replication.state.written != written, wait_s)

    async def _end_bridges(self) -> None:
        """Propose the settled epoch again, whenever it could bridge fewer."""
        replication = self._replication

        def due() -> WholeEpoch | None:
            epoch = self._loaded.get(settled := replication.settled)
            is_newest = epoch and replication.state.written == settled
            is_due = epoch and is_newest and any(map(self._bridges.has_one_to_end, epoch.records))
            return epoch if is_due and self.voting else None  # last, since it looks at the disk

        while True:
            await self.changes.until(due)
            await asyncio.sleep(_ENDING_S * replication.place)
            if epoch := due():
                ending = self._bridges.has_one_to_end
                draft = WholeEpoch(Epoch(*e) if ending(e.record) else e for e in epoch.values())
                try:
                    await self._save(whole_successor_of(epoch.record.number, draft))
                except Superseded:
                    continue
                except ConcordanceError as error:
                    log.warning("epoch %d stays a bridge for now: %s", epoch.record.number, error)
                    await asyncio.sleep(RETRY_S)

    async def follows_a_loss(self) -> bool:
        """Whether the next epoch must calibrate every service again."""
        known = self._replication.settled.number
        try:
            if newest := await self.newest():
                await self._refuse_to_revive(newest.record, known)
        except HubRefusal:
            return True
        return False

    async def _refuse_to_revive(self, newest: EpochRecord, known: int) -> None:
        """Only new calibrations may follow a lost epoch. After a restore, only nodes can tell."""

        def has_heard_members() -> bool:
            heard = self._links.pinned(1).intersection(each.name for each in newest.members)
            return fence.proves_current(len(heard), newest.budget)

        if self.is_restored(newest):
            if not await self.changes.until(has_heard_members, _LINKS_S):
                detail = "too few nodes have shown whether the restore lost an epoch"
                raise HubRefusal("epoch_not_ready", f"{detail}; wait for them, or calibrate")
            known = max(known, entry_of(self._links.shown).number)
        if newest.number < known:
            detail = f"no replica within reach has epoch {known}; calibrate again"
            raise HubRefusal("epoch_not_ready", detail)

    async def _write(
        self,
        draft: WholeEpoch,
        parent: Entry,
        seen: WholeEpoch | None,
        outcome: str,
        on_written: Callable[[], None],
    ) -> tuple[Entry, WholeEpoch] | None:
        """One try under one number. None if another hub's number or record came first."""
        needed = max(each.format_needed for each in draft.records)
        self.require_format(max(needed, OF_0_7_0 if len(draft) > 1 else 0))
        number = await self._replication.reserve(outcome)
        if not number or self._replication.state.written != parent:
            return None
        if (newest := await self.newest()) and newest.records != (seen and seen.records):
            return None  # it seemed lost, and the majority has just supplied it
        numbered = [await self._number(each, number, parent) for each in draft.records]
        epoch = draft.with_records(stored_together(numbered).values())
        entry = await self._store(epoch)
        async with self.saving_orders():
            on_written()
        if not self._replication.offer(entry):
            return None
        self._loaded[entry] = epoch
        return entry, epoch

    async def _store(self, epoch: WholeEpoch) -> Entry:
        return await self._archive.write(epoch.record, *(e.calibration for e in epoch.values()))

    async def _number(self, draft: EpochRecord, number: int, parent: Entry) -> EpochRecord:
        """Give a draft its number, and the earlier memberships that must pin it."""
        record = replace(draft, number=number, parent=parent.number, earlier=())
        for entry in self._archive.back_from(parent):
            if previous := await self._archive.record(entry):
                fenced = self._replication.state.fenced
                return replace(record, earlier=fence.inherited(record, previous, fenced))
            log.error("epoch %d is lost, so its members can't be made to pin this", entry.number)
        return record

    async def _take_over(self) -> None:
        """Propose a stranded record again, once nobody else seems to be at work."""
        while True:
            await self.changes.until(self._is_stranded)
            state = self._replication.state
            await asyncio.sleep(self._replication.jitter(_TAKEOVER_S))
            if self._replication.state == state and self._is_stranded():
                epoch, number = self._loaded[state.written], state.written.number
                draft = epoch.with_records(replace(each, number=0) for each in epoch.records)
                log.warning("epoch %d cannot take effect; giving it a new number", number)
                try:
                    await self._save(whole_successor_of(number, draft))
                except ConcordanceError as error:
                    log.warning("could not finish epoch %d: %s", number, error)

    def _is_stranded(self) -> bool:
        """Whether the newest record can only take effect under a new number."""
        state, shown = self._replication.state, entry_of(self._links.shown)
        written = state.written
        outbid = self._replication.saved < written and state.promise.number > written.number
        # Only after a majority of disks were lost. Nodes take no second digest for a number.
        repeated = shown.number == written.number and shown != written
        can_finish = self.is_replica and written in self._loaded and not self._saving.locked()
        return (outbid or repeated) and can_finish

    # Prepared.

    async def _prepare(self) -> None:
        """Build the tables of the settled epoch and the next."""
        failed: set[tuple[Entry, bool]] = set()  # tried again later, or as soon as it is on disk

        def pending() -> list[Entry]:
            wanted = {self._replication.settled, self._replication.state.written} - {Entry()}
            unprepared = wanted - self._prepared.keys()
            return sorted(e for e in unprepared if (e, self._archive.holds(e)) not in failed)

        while True:
            if not await self.changes.until(pending, RETRY_S if failed else None):
                failed.clear()
                continue
            with self.tables.sparing_files():
                while entries := pending():
                    try:
                        await self._prepare_one(entry := entries[0])
                    except Exception as error:  # a bad epoch must not stop the last being served
                        log.error("cannot prepare epoch %d: %r", entry.number, error)
                    if entry not in self._prepared:
                        failed.add((entry, self._archive.holds(entry)))

    async def _prepare_one(self, entry: Entry) -> None:
        async with self._loading:
            if (epoch := await self._read(entry)) is None:
                return
            self._loaded[entry] = epoch
        self.changes.notify()
        prepared = {
            name: await self.tables.prepare(*each, *await self._bridges.load(each.record))
            for name, each in epoch.items()
        }
        if len(prepared) > 1:
            share_links(prepared.values())
        if entry in self._loaded:
            self._prepared[entry] = prepared
            self._replication.report_table(entry.number)
        self._switch()
        self._end_other_checks()

    # Stored and settled.

    async def _activate(self) -> None:
        """Sign a saved epoch's activation. Waiting for the others' tables spares them a pause."""
        replication = self._replication

        def is_due() -> bool:
            saved = replication.saved
            return saved in self._prepared and saved > entry_of(replication.state.stored)

        def need_not_wait(*, answering: bool) -> bool:
            return not is_due() or replication.peers_have_table(answering=answering)

        while True:
            await self.changes.until(is_due)
            wait_s = max(_OTHER_TABLES_S, _OTHER_BUILDS * self.tables.build_s)
            await self.changes.until(lambda: need_not_wait(answering=False), wait_s)
            wait_s = max(_ANSWERING_TABLES_S, _ANSWERING_BUILDS * self.tables.build_s)
            await self.changes.until(lambda: need_not_wait(answering=True), wait_s)
            if is_due():
                replication.activate()

    async def _vote(self) -> None:
        async for _ in self._replication.rounds():
            self._switch()

    # Fenced, active and acknowledged.

    def note_fenced(self, record: EpochRecord) -> None:
        """Lets every hub serve a record that was `awaiting_orders`, and whose members have them."""
        self._replication.note_fenced(record.number)
        self._switch()

    async def _follow_pins(self) -> None:
        """Learn from the nodes of an activation that this hub missed, and pass their news on."""
        while True:
            if self._links.shown is not None:
                self._replication.hint(self._links.shown)
            self._switch()
            await self._links.changes.next()

    def _unfenced(self) -> tuple[Membership, ...]:
        """The earlier memberships that keep the settled epoch from being served."""
        epoch = self._loaded.get(self._replication.settled)
        return fence.still_open(epoch.record, self._replication.state.fenced) if epoch else ()

    def _may_serve(self, settled: EpochRecord) -> bool:
        if self._unfenced():
            return False
        if self.is_confirmed:
            return True
        members, confirmed = fence.membership(settled), self._links.confirmed(settled.number)
        if self._replication.has_heard_majority:  # so it knows of any word that every hub gave
            confirmed |= self._links.standing_in(members)
        return self._roll_call.may_serve(members, confirmed)

    def _switch(self) -> None:
        """Serve the settled epoch if it is ready, drop older ones, and tell the nodes."""
        replication, settled = self._replication, self._replication.settled
        if earlier := self._unfenced():
            pinned = self._links.pinned(settled.number) | replication.written_off
            self._roll_call.call(settled.number, earlier, pinned)
        ready = self._prepared.get(settled)
        if ready is not None and ready is not self.served and not earlier:
            assert not self.active or settled.number >= self.active.record.number  # P4
            self.served, self.active = ready, next(iter(ready.values()))
            muted = {mute.name: None for each in ready.values() for mute in each.record.muted}
            log.info("serving epoch %d; muted: %s", settled.number, ", ".join(muted) or "none")
        if not earlier and (epoch := self._loaded.get(settled)):
            self._time_holds(epoch)
        self._is_proven = ready is not None and self._may_serve(self._loaded[settled].record)
        for entry in self._loaded.keys() - {replication.saved, *named_in(replication.state)}:
            del self._loaded[entry]
            self._prepared.pop(entry, None)
        self._announce(*replication.announcement, is_active=ready is self.served)
        self.changes.notify()

    def _time_holds(self, epoch: WholeEpoch) -> None:
        """Once the epoch is acknowledged, which needs noting only once."""
        record = epoch.record
        if self._timed is record or not fence.closed(
            fence.membership(record), self._links.pinned(record.number)
        ):
            return
        self._timed, now_s = record, asyncio.get_running_loop().time()
        self._bridges.removals.note_acknowledged(record, epoch.keys(), now_s)
        for each in epoch.records:
            if each.bridged:
                self._bridges.holds[each.service].note_acknowledged(each, now_s)

    def _announce(self, activation: Activation | None, vouches: bool, *, is_active: bool) -> None:
        if self._announced != (activation, vouches, is_active):
            self._announced = activation, vouches, is_active
            records = [each.record for each in self.served.values() if is_active]
            in_use, self._links.kept_fingerprints = self._bridges.scorers_to_keep(records)
            muted = (each for record in records for each in record.muted)
            self._links.mutings = {each.name: each.cause for each in muted if each.cause != "down"}
            self._links.announce(activation, vouches, in_use)
            self._end_other_checks()

    def _end_other_checks(self) -> None:
        self._bridges.keep_only(records := [epoch.record for epoch in self._in_memory()])
        self.tables.keep_only(records, *self._bridges.earlier.values())

    async def _acknowledgement(self, record: EpochRecord) -> bool:
        replication = self._replication

        def is_acknowledged() -> bool:
            served = self.active is not None and self.active.record.number >= record.number
            durable = not record.earlier or replication.fence_is_durable
            pinned = fence.closed(fence.membership(record), self._links.pinned(record.number))
            return served and durable and pinned

        settled = await replication.wait(
            lambda: replication.settled.number >= record.number, _OWN_TABLE_S + _OTHER_TABLES_S
        )
        return settled and await self.changes.until(is_acknowledged, _PINS_S)

    # The disk.

    async def _read(self, entry: Entry) -> WholeEpoch | None:
        return self._loaded.get(entry) or await self._archive.load_whole(entry, self._known())

    async def _read_service(self, entry: Entry, service: str) -> Epoch | None:
        """Another service's calibration in that epoch may be pruned."""
        if entry in self._loaded:
            return self._loaded[entry].get(service)
        record = (await self._archive.records(entry)).get(service)
        return await self._archive.load(record, self._known()) if record else None

    def _known(self) -> list[Epoch]:
        return [*self._in_memory(), *self._bridges.earlier.values()]

    def _in_memory(self) -> list[Epoch]:
        active = [Epoch(each.record, each.calibration) for each in self.served.values()]
        return [*active, *(each for epoch in self._loaded.values() for each in epoch.values())]

    async def services_ever(self) -> list[str]:
        """Those that have been removed too."""
        return await self._archive.services() or [DEFAULT_SERVICE]

    async def first_to_keep(self, calibrations: int, service: str = DEFAULT_SERVICE) -> int:
        """The epoch before which to prune, so as to keep a service's last few calibrations.

        It first waits for the end of any bridge that needs an earlier one.
        """
        await self.changes.until(self.current, _PRUNE_WAIT_S)  # a muting may be taking effect
        while True:
            if not (self._replication.voting and (whole := self.current())):
                raise HubRefusal("epoch_not_ready", "only a hub that votes and serves can prune")
            if not (epoch := self.served.get(service)):
                return whole.record.number  # it was removed, so all of them go
            record, written = epoch.record, self._replication.state.written
            first = await self._archive.oldest_of_last(calibrations, record)
            if all(each.number >= first for each in record.bridged):
                return first
            if not await self._bridge_ends_after(written):
                raise HubRefusal(
                    "not_saved", f"epoch {record.number} is still a bridge; {UNCHANGED}"
                )
            await self.changes.until(partial(self.current, record.number + 1), _PINS_S)

    async def _repair(self) -> None:
        """Rewrite from memory any current epoch whose files were damaged."""

        def damaged() -> list[WholeEpoch]:
            return [epoch for e, epoch in self._loaded.items() if not self._archive.holds(e)]

        while True:
            await self.changes.until(damaged)
            try:
                for epoch in damaged():
                    await self._store(epoch)
            except DiskError as error:
                log.error("cannot repair this replica's epochs: %s", error)
                await asyncio.sleep(RETRY_S)


def _checked(draft: WholeEpoch) -> WholeEpoch:
    if len(draft) > MAX_SERVICES:
        raise HubRefusal("conflict", f"other hubs have meanwhile added {MAX_SERVICES} services")
    if not all(fits_beside(*pair) for pair in combinations(draft.records, 2)):
        raise Misfit
    return draft
