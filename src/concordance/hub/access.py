"""Giving standing orders, and trusting nobody until this hub's orders are known to be current.

The invariant
-------------
Once an order is *acknowledged*, no hub acts without it on a question or an admin request that
starts later. That holds whatever the clocks say, with up to A lying nodes, and while only a
minority of replicas have lost writes and not yet recovered. An order goes through these stages:

    given          A majority has agreed on its entry in the ledger: hub/ledger/core.py.
    saved          A map that includes it is on a majority of disks, and so is that map's mark.
    acknowledged   After that, K - A members echoed a probe, which carried the mark. 2A + 1 of them
                   were confirmed in this hub's epoch, so no other members had taken over yet.

A hub *confirms* its orders in either of two ways, and each shows that it holds every acknowledged
one.

1. A majority of voters answer a new round. One of them had the order on disk, or has recovered it
   since, and has sent all that it holds.
2. 2A + 1 confirmed members echo a new probe in this hub's epoch, and none shows a higher mark than
   the hub's. At most A of them missed the order's probe and at most A lie, so an honest one pinned
   its mark. If that node has restarted since, a majority of voters have vouched to it, and one of
   those had the mark. Saved maps form a chain, so a hub with as high a mark has the order.

New members take over in three steps. The earlier ones pin the new epoch, and so can acknowledge no
more orders. A hub then reads a majority, and has K - A new members echo its mark. Only then is the
epoch fenced, so that its members count in the second way.

Without a majority, the hub reads the earlier members instead: K - A of them, confirmed and in the
new epoch, show no higher mark than its own. An honest one of those was among the 2A + 1 who echoed
an acknowledged order's mark in the old epoch. It did that first, so it has the mark now.

A hub confirms once before it trusts anyone, and again for each admin request. A question needs no
round of its own: its answer takes 2A + 1 confirmed replies, and each node shows its mark first.

An answering-only hub gives no orders, and confirms in the same two ways.

Nodes can't show that a hub has an order which is saved but not acknowledged. So a hub calls a token
unknown only after the first way.

An order that only takes trust away is put in force before any of this, and spreads over every link
that is up. Without a majority it is not saved, and the operator is told so.

If nodes show a mark that a majority of voters lack, disks were lost. No new order hides that: see
hub/orders/marks.py. A replica saves the loss as an order in a new era, whose mark stops every hub
that lacks it. No hub answers until a calibration.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from concordance.epoch import fence
from concordance.epoch.record import EpochRecord
from concordance.hub.config import TokenEntry
from concordance.hub.consensus.archive import PRUNED_BEFORE
from concordance.hub.consensus.orders import OrderExchange
from concordance.hub.consensus.peers import MAJORITY_S, NoMajority, Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.ledger.core import Command
from concordance.hub.ledger.keeper import SHORT_WAIT_S, Attempt, Keeper
from concordance.hub.orders.holds import granting
from concordance.hub.orders.marks import is_of_older_hub
from concordance.hub.orders.pins import OrderPins
from concordance.hub.orders.standing import StandingOrders, Values, key_of
from concordance.hub.orders.tokens import Tokens
from concordance.hub.refusal import HubRefusal, UnknownToken
from concordance.hub.waiting import Changes
from concordance.wire.api import UNCHANGED, Role
from concordance.wire.messages import HIGHEST_VERSION, Order

log = logging.getLogger(__name__)

# These bound how long things take. No promise depends on any of them.
_CATCH_UP_S = 0.5
_PEERS_FIRST_S = 0.05  # for the other replicas to confirm, before the nodes are asked too
_WITNESS_S = 0.5  # a client waits only 1 s for a restriction's revision
_GATHER_S = 0.02  # unknown tokens share one round, so that a flood of them starts few

_PRUNING = key_of("switch", PRUNED_BEFORE)
_NO_ORDER = Order(0, None)

_LOST = (
    "nodes have seen standing orders that no replica holds, so a revocation or a quarantine may "
    "be lost; check `token list` and `status`, give such orders again, and then calibrate"
)
_SLIGHTLY_LOST = (
    "nodes have seen a muting or an unfinished write that no replica holds; calibrate, and check "
    "who is muted"
)
_SLIGHT_LOSS_ACCEPTED = "a muting or its lifting may have been lost: check `status`"
_LOSS_ACCEPTED = "some standing orders were lost: check `token list` and `status`"
_MEMBERS_LACK_ORDERS = "the members have not pinned the standing orders"
_NOT_PINNED = "too few nodes have heard of it, so a hub that is cut off may not know"
_UNDECIDED = "the order is not saved, but may still take effect"
_IN_FORCE = "the order is in force on the hubs in reach, and a lost disk could undo it"
_NOT_ON_DISK = "in force, but not on this hub's disk"
_MAY_BE_NEW = "this hub does not know the token, and reaches no majority to learn whether it is new"

# The orders to give, worked out from those that the hub holds. It raises to give none.
OrdersChange = Callable[[], Values]


class Access:
    """Lets callers in, and carries out their orders."""

    def __init__(
        self,
        orders: StandingOrders,
        tokens: Tokens,
        pins: OrderPins,
        exchange: OrderExchange,
        peers: Peers,
        epochs: Epochs,
    ) -> None:
        self.keeper = Keeper(orders, exchange, peers)
        self._orders = orders
        self._tokens = tokens
        self._pins = pins
        self._exchange = exchange
        self._peers = peers
        self._epochs = epochs
        self._changes = Changes()
        self._next_round: asyncio.Task[bool] | None = None  # for unknown tokens, and not yet begun

    @property
    def voting(self) -> bool:
        """Whether this replica has recovered its orders from all the others."""
        return self._exchange.is_recovered and not self.keeper.unheard

    @property
    def can_write(self) -> bool:
        """False while this hub's disk refuses the orders."""
        return self._exchange.disk_error is None

    @property
    def problem(self) -> str | None:
        """What is amiss with this replica's orders, in plain words."""
        if self._orders.has_loss:
            return _SLIGHTLY_LOST if self._orders.is_loss_slight else _LOST
        if self._exchange.disk_error:
            return str(self._exchange.disk_error)
        if self._pins.is_behind:
            return "nodes have seen standing orders that this hub has yet to copy"
        if self._peers.is_replica and not self.voting:
            unheard = self.keeper.unheard or self._exchange.unmatched()
            return f"recovering: waiting to hear from {', '.join(unheard)}"
        return None

    def voters(self) -> list[str]:
        """The other replicas that are linked, and vote on orders."""
        return self._exchange.voters()

    async def run(self) -> None:
        """Exchanges orders with the other replicas, and keeps them confirmed, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._exchange.run())
            tasks.create_task(self.keeper.run())
            tasks.create_task(self._follow(self._orders.changes))
            tasks.create_task(self._follow(self._epochs.changes))
            tasks.create_task(self._brief_new_members())
            await self._stay_current()

    async def authorize(
        self, authorization: str, role: Role, *, writes: bool, counting: str = "requests"
    ) -> TokenEntry:
        """The caller of a request, or a refusal. `writes` only chooses the refusal's code."""
        code = "not_saved" if writes and role == "admin" else "epoch_not_ready"
        if not self._is_current():
            wait_s = SHORT_WAIT_S if role == "admin" else _CATCH_UP_S
            if not await self._changes.until(self._is_current, wait_s):
                raise self._doubt(code)
        try:
            caller = self._tokens.check(authorization, role, counting)
        except UnknownToken:
            if not await self._tokens.learn(authorization):
                self._next_round = self._next_round or asyncio.create_task(self._gathered_round())
                if not await asyncio.shield(self._next_round):
                    raise HubRefusal(code, _MAY_BE_NEW) from None
                await self._tokens.learn(authorization)  # its issuer may be new too
            caller = self._tokens.check(authorization, role, counting)
        if role == "admin":
            if not await self._confirm():
                raise self._doubt(code)
            self._tokens.check_again(caller)
        return caller

    async def revision(self, outcome: str = UNCHANGED) -> int:
        """For a write to name. It covers every order that is saved."""
        number = self._exchange.start_round()
        await self._prepare(outcome)
        has_all = partial(self._exchange.is_answered, number, by_all=True)
        has_every_hold = await self._changes.until(has_all, _PEERS_FIRST_S)
        revision = await self.keeper.revision(outcome)
        if not has_every_hold:  # so it tries for a witnessed one: see hub/orders/holds.py
            with suppress(HubRefusal, TimeoutError):
                async with asyncio.timeout(_WITNESS_S):
                    version = await self.keeper.commit(Attempt.new().command({}), outcome)
                    if not await self._save(len(self._orders.log), outcome):
                        return version - 1
        return revision

    async def give(self, change: OrdersChange, caller: TokenEntry, attempt: Attempt) -> str | None:
        """Gives orders through the ledger. Returns a remark if they are not acknowledged."""
        await self._prepare()
        await self.keeper.check_revision(attempt)
        self._tokens.check_again(caller)
        attempt.require_caller()
        values = self._with_receipt(granting(change(), attempt.revision))
        # A pruning stays out of the chain, or a backup of another history would prune this one.
        command = attempt.command(values, is_private=_PRUNING in values)
        version = await self.keeper.commit(command, _UNDECIDED)
        if command.is_private and self._orders.entries.get(_PRUNING, _NO_ORDER).version < version:
            self._store(values, version)  # once, since a late copy would count later calibrations
        return await self._save(len(self._orders.log), _UNDECIDED)

    async def restrict(self, values: Values, attempt: Attempt) -> str | None:
        """As `give`, for orders that only take trust away. They act at once, saved or not."""
        attempt.require_caller()
        self._refuse_if_late(values, attempt)
        changes = len(self._orders.log)
        values = self.keeper.ledger.restrict(_restriction(values, attempt)).values
        if changes < len(self._orders.log):
            self._orders.leave_receipt()
        await self._wait_for_disk(len(self._orders.log))
        await self._prepare(_IN_FORCE)
        values = self._with_receipt(values)
        if self._peers.without_ledger:  # so it goes above all that such a hub has reserved
            self._store(values, self.keeper.ledger.highest_version + 2 * len(self._peers.names) + 2)
        else:
            await self.keeper.check_revision(attempt, _IN_FORCE)
            await self.keeper.settle(_IN_FORCE)
            revision = attempt.revision or self.keeper.ledger.highest_version
            attempt.require_caller(_IN_FORCE)
            command = Command(attempt.request, values, revision)
            try:
                await self.keeper.commit(command, _IN_FORCE, _IN_FORCE)
            except HubRefusal as refusal:
                if refusal.problem.code == "conflict":
                    self.keeper.ledger.release(command)
                raise
        return await self._save(len(self._orders.log), _IN_FORCE)

    async def revoke_token(self, name: str, attempt: Attempt) -> str | None:
        """As `restrict`. With a majority, two revocations at once can't end every admin token."""
        tokens = self._tokens
        if not tokens.has_known(name):
            await self.look_for(key_of("token", name), key_of("expiring-token", name))
        values = tokens.revoking(name)
        # Each says that it is leaving and then looks, so at least one of the two sees the other.
        if (leaving := tokens.leaving(name)) and self._exchange.reaches_majority:
            with suppress(HubRefusal, TimeoutError):  # a stolen token must end all the same
                async with asyncio.timeout(SHORT_WAIT_S):
                    revision = await self.revision()
                    self._refuse_if_late(values, attempt)
                    await self.note(leaving, Attempt.new(revision))
            if tokens.are_all_admins_leaving():
                await self.note(dict.fromkeys(leaving), Attempt.new(await self.revision()))
                detail = "every other admin token that never expires is being revoked too"
                raise HubRefusal("conflict", f"{detail}; issue another first")
        return await self.restrict(values, attempt)

    async def look_for(self, *keys: str) -> None:
        """Before a removal says that there is no such order, which this hub may only have missed.

        If there is none, no earlier write that failed or stalled can make one afterwards.
        """
        await self.read_majority()
        if not self._peers.without_ledger:
            attempt = Attempt.new(await self.revision())
            if self._orders.entries.keys().isdisjoint(keys):
                claim = attempt.command(dict.fromkeys(keys), is_private=True)
                await self.keeper.commit(claim, UNCHANGED)

    async def note(self, values: Values, attempt: Attempt) -> None:
        """Saves a request's place in the ledger, or refuses it. No hub acts on these values."""
        await self._prepare()
        await self.keeper.check_revision(attempt)
        attempt.require_caller()
        values = self._with_receipt(values, is_slight=True)
        await self.keeper.commit(attempt.command(values), UNCHANGED)
        place = len(self._orders.log)
        await self.keeper.require(lambda: self._exchange.saved_revision >= place, UNCHANGED)

    async def read_majority(self, outcome: str = UNCHANGED) -> None:
        """Waits until this hub holds every saved order. `outcome` ends the refusal's message."""
        await self.keeper.read_majority(outcome)

    async def read_majority_to_disk(self) -> None:
        """Waits until this hub's disk holds every saved order."""
        await self.read_majority()
        await self._wait_for_disk(len(self._orders.log))

    async def silent_among(self, hubs: list[str], wait_s: float) -> list[str]:
        """Waits for these hubs to echo a new round. Returns those that did not."""
        silent = partial(self._exchange.unheard, hubs, self._exchange.start_round())
        await self._changes.until(lambda: not silent(), wait_s)
        return silent()

    async def after_calibration(self, *, accepts_loss: bool) -> list[str]:
        """Ends a loss of orders, and has members pin that. Returns notes for the report."""
        notes = []
        if self._orders.is_loss_slight:
            notes.append(_SLIGHT_LOSS_ACCEPTED)
            self._orders.accept_loss()
        elif self._orders.has_loss:
            notes.append(_LOSS_ACCEPTED if accepts_loss else _LOST)
            if accepts_loss:
                self._orders.accept_loss()
        self._receipt_older_orders()
        try:
            if await self._save(len(self._orders.log), _MEMBERS_LACK_ORDERS):
                notes.append(_MEMBERS_LACK_ORDERS)
        except HubRefusal as refusal:
            notes.append(str(refusal))
        return notes

    async def _prepare(self, outcome: str = UNCHANGED) -> None:
        """Reads a majority, and waits until any loss that nodes have shown is noted."""
        await self.read_majority(outcome)
        if not await self._wait(self._is_current):
            raise NoMajority(self._peers, outcome)
        self._receipt_older_orders()

    def _with_receipt(self, values: Values, *, is_slight: bool = False) -> Values:
        return {**values, **dict.fromkeys(self._orders.receipts.new(is_slight=is_slight))}

    def _store(self, values: Values, version: int) -> None:
        self._orders.merge({key: Order(version, value) for key, value in values.items()})

    def _refuse_if_late(self, values: Values, attempt: Attempt) -> None:
        self.keeper.refuse_if_overtaken(_restriction(values, attempt))

    def _receipt_older_orders(self) -> None:
        """Hubs before 0.4.0 left no receipts. One receipt stands for all their orders."""
        if is_of_older_hub(self._orders.mark):
            self._orders.leave_receipt()

    def _is_current(self) -> bool:
        """Whether this hub has confirmed its orders, and has seen no sign of newer ones since."""
        return self._pins.may_ask and not self._pins.shown

    async def _stay_current(self) -> None:
        while True:
            await self._changes.until(lambda: not self._is_current())
            await self._catch_up(self._pins.shown)
            self._pins.allow_asking()

    async def _brief_new_members(self) -> None:
        while True:
            await self._changes.until(lambda: self._epochs.awaiting_orders)
            if record := self._epochs.awaiting_orders:
                await self._brief(record)

    async def _brief(self, record: EpochRecord) -> None:
        """Fences the epoch once its members have pinned every order that the earlier ones did."""

        async def happens(condition: Callable[[], bool]) -> bool:
            await self._changes.until(lambda: not is_awaited() or condition())
            return is_awaited()

        def is_awaited() -> bool:
            return self._epochs.awaiting_orders is record

        number, self._epochs.has_read_orders = self._exchange.start_round(), False
        has_read = partial(self._exchange.is_answered, number)
        await self._changes.until(lambda: not is_awaited() or has_read(), SHORT_WAIT_S)
        asked = self._pins.probe if has_read() else self._pins.start_probe()
        if await happens(lambda: has_read() or self._earlier_members_confirm(record, asked)):
            self._epochs.has_read_orders = True
            probe = self._pins.start_probe()
            if await happens(lambda: self._members_echo(record, probe)):
                self._epochs.note_fenced(record)

    def _earlier_members_confirm(self, record: EpochRecord, probe: int) -> bool:
        """Whether they show that they acknowledged no order above this hub's mark."""

        def witnesses(names: tuple[str, ...]) -> int:
            echoes = self._pins.echoes(probe, names)
            return sum(pin.confirmed and pin.epoch >= record.number for pin in echoes)

        return not self._pins.is_behind and all(
            witnesses(each.names) >= len(each.names) - each.budget for each in record.earlier
        )

    async def _catch_up(self, shown: bytes) -> None:
        """Wait until this hub confirms its orders, or finds that no replica has those `shown`."""
        number, probe = self._exchange.start_round(), self._pins.start_probe()

        def has_all_that_replicas_have() -> bool:
            is_saved = self._exchange.saved_revision == len(self._orders.log)
            return self._exchange.is_answered(number) and is_saved

        await self._changes.until(
            lambda: (
                (self._exchange.is_answered(number) and shown <= self._orders.mark)
                or self._nodes_confirm(probe)
                or has_all_that_replicas_have()
            )
        )
        if self._pins.shown >= shown > self._orders.mark:
            self._orders.note_loss(shown)
            log.error(self.problem)

    async def _confirm(self) -> bool:
        number = self._exchange.start_round()
        if await self._changes.until(lambda: self._exchange.is_answered(number), _PEERS_FIRST_S):
            return True
        probe = self._pins.start_probe()
        return await self._wait(
            lambda: self._exchange.is_answered(number) or self._nodes_confirm(probe)
        )

    def _nodes_confirm(self, probe: int) -> bool:
        if (record := self._epochs.settled_record) is None or self._pins.is_behind:
            return False
        return self._is_in_force(record, probe)

    def _is_in_force(self, record: EpochRecord, probe: int) -> bool:
        """Whether the echoes show that no later epoch was fenced when the probe left."""
        echoes = self._pins.echoes(probe, (member.name for member in record.members))
        confirmed = sum(pin.confirmed and pin.epoch == record.number for pin in echoes)
        return fence.proves_current(confirmed, record.budget)

    async def _gathered_round(self) -> bool:
        await asyncio.sleep(_GATHER_S)
        self._next_round, number = None, self._exchange.start_round()
        return await self._changes.until(lambda: self._exchange.is_answered(number), _CATCH_UP_S)

    async def _wait_for_disk(self, revision: int) -> None:
        def is_written() -> bool:
            return self._orders.on_disk.revision >= revision

        await self._changes.until(lambda: is_written() or self._exchange.disk_error, MAJORITY_S)
        if not is_written():
            cause = self._exchange.disk_error or "it is too slow"
            raise HubRefusal("not_saved", f"{_NOT_ON_DISK}: {cause}")

    async def _save(self, revision: int, outcome: str) -> str | None:
        exchange = self._exchange
        await self._wait_for_disk(revision)
        is_saved = await self._wait(lambda: exchange.saved_revision >= revision)
        mark = self._orders.mark
        if not (is_saved and await self._wait(lambda: exchange.is_mark_saved(mark))):
            raise NoMajority(self._peers, outcome)
        probe = self._pins.start_probe()
        # The last replica is awaited only so that a new token works there at once.
        await self._changes.until(
            lambda: self._is_pinned(probe) and exchange.linked_peers_hold(mark), SHORT_WAIT_S
        )
        if self._is_pinned(probe):
            return None
        # A lost epoch's members are unknown, and the invariant does not outlast such a loss.
        record = await self._epochs.record_before_loss()
        return None if record and self._members_echo(record, probe) else _NOT_PINNED

    def _is_pinned(self, probe: int) -> bool:
        if (record := self._epochs.settled_record) is None:
            return not self._epochs.newest_known  # before the first epoch, nodes confirm nothing
        return self._members_echo(record, probe) and self._is_in_force(record, probe)

    def _members_echo(self, record: EpochRecord, probe: int) -> bool:
        echoes = self._pins.echoes(probe, (member.name for member in record.members))
        return len(echoes) >= len(record.members) - record.budget

    async def _wait(self, condition: Callable[[], object]) -> bool:
        return await self.keeper.wait(condition, self._changes)

    async def _follow(self, changes: Changes) -> None:
        while True:
            if self._exchange.is_recovered and not self._pins.may_vouch:
                self._pins.allow_vouching()
            self._changes.notify()
            await changes.next()

    def _doubt(self, code: str) -> HubRefusal:
        cause = self.problem or "it reaches neither a majority of hubs nor enough nodes"
        detail = f"this hub trusts no token until it knows that its orders are current ({cause})"
        return HubRefusal(code, detail)


def _restriction(values: Values, attempt: Attempt) -> Command:
    """With no revision, it ends whatever its hub knows of."""
    return Command(attempt.request, values, attempt.revision or HIGHEST_VERSION)
