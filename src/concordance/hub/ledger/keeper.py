"""Runs the ledger of core.py on a hub's links, disk and clock.

Replicas have no leader. One that has commands waits a little for another's number, and then outbids
it. Each entry takes all the commands that wait, so a busy hub needs few numbers. After its own
entry, a replica lets one that was waiting go first.
"""

import asyncio
import random
import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import NamedTuple

import msgspec

from concordance.epoch.protocol import VoteReply, VoteRequest
from concordance.epoch.quorum import Awaited, Quorum
from concordance.hub.consensus.peers import MAJORITY_S, NoMajority, Peers
from concordance.hub.ledger.chain import Values
from concordance.hub.ledger.core import NO_REVISION, Command, Ledger
from concordance.hub.ledger.exchange import OrderExchange
from concordance.hub.ledger.gate import require_storable
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import Changes
from concordance.wire.api import UNCHANGED
from concordance.wire.channel import Channel
from concordance.wire.messages import LedgerVotes

# These bound how long things take. No promise depends on any of them.
SHORT_WAIT_S = 1.5  # a little longer than it takes to notice that a link has gone quiet
_RESEND_S = 0.25
_PATIENCE_S, _MOST_PATIENCE_S = 0.05, 1.0  # for another's number. It doubles with each outbidding.
_QUIET_S = 0.03  # for another replica to take its turn, or to recover while the state stands still

_OVERTAKEN = "a later write came first, and it stands"
_REPLACED = "a later write came first, or has already replaced this one, and it stands"
NEEDS_REVISION = f"this would replace an earlier write, so it must name a `revision`; {UNCHANGED}"

_Message = VoteRequest | VoteReply
_decode = msgspec.msgpack.Decoder(_Message).decode


class Attempt(NamedTuple):
    """One copy of a request to write."""

    request: str  # the same in every copy
    revision: int | None = None  # if its caller named one
    has_left: Callable[[], bool] = lambda: False  # whether its caller has stopped waiting

    @classmethod
    def new(cls, revision: int | None = None) -> "Attempt":
        """For a write that has no other copy."""
        return cls(secrets.token_hex(16), revision)

    def command(self, values: Values, receipt: str = "") -> Command:
        """With no revision, it may write only what was never written, or is already so."""
        expects = NO_REVISION if self.revision is None else self.revision
        return Command(self.request, values, expects, receipt)

    def require_caller(self, outcome: str = UNCHANGED) -> None:
        """Refuses if nobody would learn of the outcome."""
        if self.has_left():
            raise HubRefusal("not_saved", f"the caller has gone; {outcome}")


class Keeper:
    """Keeps one map's ledger. An answering-only hub has no part in it, and only copies the map."""

    def __init__(
        self,
        held: StandingOrders,
        exchange: OrderExchange,
        peers: Peers,
        orders: StandingOrders | None = None,
    ) -> None:
        """`orders` is the map that has the incarnation, if that is not `held`."""
        replicas = [peers.own_name, *peers.names]
        self.ledger = Ledger(peers.own_name, replicas, secrets.token_hex(8), held)
        self._name = exchange.kind.__name__
        self._held = held
        self._orders = orders or held
        self._exchange = exchange
        self._peers = peers
        self._random = random.Random(self.ledger.replica.run)
        self._inbox: dict[tuple[str, type], _Message] = {}  # each replica's last, of each kind
        self._unanswered: dict[str, VoteRequest] = {}
        self._outbox: list[tuple[str, _Message]] = []
        self._outbox_needs = 0  # a place in the map's log, which the disk must reach first
        self._asked: tuple[VoteRequest | None, list[Channel | None]] = None, []
        self._ask_at_s = self._quiet_until_s = 0.0
        self._outbid_at_s: float | None = None
        self._patience_s = _PATIENCE_S
        self._wanted_after = 0  # a number of its own, during which another replica asked for votes
        if peers.is_replica:
            self.ledger.step()

    @property
    def unheard(self) -> list[str]:
        """The replicas that this one must hear from before it votes."""
        if not self._peers.is_replica:
            return []
        return sorted(self.ledger.replica.unheard)

    @property
    def has_copied(self) -> bool:
        """Whether this disk has all that the other members held once they were in the view."""
        is_stored = self._held.on_disk.revision >= self.ledger.must_store
        return not self.ledger.replica.uncopied and is_stored and self._exchange.has_copied

    @property
    def could_join(self) -> bool:
        """Whether a view would not have to wait long for this replica."""
        return not (self._exchange.ahead() or self._exchange.disk_error)

    @property
    def is_recovered(self) -> bool:
        """Whether it has got back all that the other replicas hold."""
        return self._exchange.has_matched and not self.unheard

    @property
    def awaited(self) -> Awaited:
        """The members that hold up a step which a majority has voted for."""
        return self.ledger.replica.awaited | self._exchange.awaited

    def enter(self, quorum: Quorum) -> None:
        """Goes by this quorum from now on."""
        self.ledger.replica.enter(quorum)
        self._exchange.quorum = quorum
        self._asked = None, []
        self._held.changes.notify()

    async def run(self) -> None:
        """Votes and proposes, until cancelled."""
        if not self._peers.is_replica:
            return
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._receive())
            while True:
                await self._held.changes.next(self._turn())

    async def read_majority(self, outcome: str = UNCHANGED) -> None:
        """Waits until this hub holds every saved value. `outcome` ends the refusal's message."""
        number = self._exchange.start_round()
        if not await self.wait(lambda: self._exchange.is_answered(number)):
            raise NoMajority(self._peers, outcome)

    async def revision(self, outcome: str = UNCHANGED) -> int:
        """One that no saved value or known hold is above. Call `read_majority` first."""
        ledger, holds = self.ledger, set(self._held.holds.open)
        while True:
            ledger.step()
            needed = max(ledger.highest_version, 1)
            await self.settle(outcome)
            if ledger.revision < needed:  # at first, or after a restriction or a restore
                await self.tick(outcome)
            elif holds.isdisjoint(self._held.holds.open):
                return ledger.revision
            elif not await self._decide(ledger.saving_holds(Attempt.new().request)):
                raise self._failure(outcome)

    async def tick(self, outcome: str = UNCHANGED) -> int:
        """Saves a new entry, and returns its version."""
        return await self.commit(self.ledger.ticking(Attempt.new().request), outcome, outcome)

    def settling(self) -> Callable[[], bool]:
        """A test of whether every entry that this hub holds now has been saved or overtaken."""
        highest = self.ledger.follow().highest
        return lambda: self.ledger.follow().base >= highest

    async def settle(self, outcome: str = UNCHANGED) -> None:
        """Waits for that. An entry's writer may have saved it, or failed, and then died."""
        await self.require(self.settling(), outcome)

    def refuse_if_overtaken(self, command: Command) -> None:
        """By what this hub knows now."""
        if self.ledger.is_overtaken(command):
            is_blind = command.expects == NO_REVISION and not self.ledger.saved_as(command)
            raise HubRefusal("conflict", NEEDS_REVISION if is_blind else _OVERTAKEN)

    async def commit(self, command: Command, undecided: str, unchanged: str = UNCHANGED) -> int:
        """Returns the command's version once it is saved. Call `read_majority` first.

        A failure ends with `undecided` if the command may still take effect, or else `unchanged`.
        """
        require_storable(command.values)
        ledger = self.ledger
        ledger.step()
        self.refuse_if_overtaken(command)
        with self._waiting(command):
            await self.wait(lambda: ledger.saved_as(command) or ledger.is_refused(command))
            if ledger.is_refused(command):
                if command.request in ledger.offered and not command.receipt:
                    raise HubRefusal("conflict", _REPLACED)  # its entry may have been saved
                self.refuse_if_overtaken(command)
            if not ledger.saved_as(command):
                raise self._failure(undecided if ledger.is_undecided(command) else unchanged)
        return ledger.saved_as(command)

    async def check_revision(self, attempt: Attempt, outcome: str = UNCHANGED) -> None:
        """A revision from the future would let a write past those that are yet to come."""
        named = attempt.revision or 0
        if named > self.ledger.revision and named > await self.revision(outcome):
            raise HubRefusal("conflict", f"no hub has given this revision; {outcome}")

    async def wait(self, condition: Callable[[], object], changes: Changes | None = None) -> bool:
        """Waits for what needs other hubs, but not for long if a majority is out of reach."""
        until, exchange = (changes or self._held.changes).until, self._exchange
        with self._peers.waiting_for_votes():
            return await until(condition, SHORT_WAIT_S) or (
                exchange.reaches_majority
                and not exchange.disk_error
                and await until(condition, MAJORITY_S)
            )

    async def require(self, condition: Callable[[], object], outcome: str) -> None:
        """As `wait`, but it refuses in the end."""
        if not await self.wait(condition):
            raise self._failure(outcome)

    async def _decide(self, command: Command) -> bool:
        ledger = self.ledger
        with self._waiting(command):
            return await self.wait(lambda: ledger.saved_as(command) or ledger.is_refused(command))

    def _failure(self, outcome: str) -> HubRefusal:
        if error := self._exchange.disk_error:
            return HubRefusal("not_saved", f"this hub cannot write ({error}); {outcome}")
        return NoMajority(self._peers, outcome)

    @contextmanager
    def _waiting(self, command: Command) -> Iterator[None]:
        ledger = self.ledger
        ledger.waiting.append(command)
        self._held.changes.notify()
        try:
            yield
        finally:
            ledger.waiting.remove(command)
            if all(each.request != command.request for each in ledger.waiting):
                ledger.offered.pop(command.request, None)

    async def _receive(self) -> None:
        while True:
            name, votes = await self._peers.ledger_messages[self._name].get()
            message = _decode(votes.payload)
            self._inbox[name, type(message)] = message
            replica = self.ledger.replica
            if isinstance(message, VoteRequest) and replica.state.promise.holder == replica.run:
                self._wanted_after = replica.state.promise.number
            if not (votes.is_voting or self._peers.away()):
                self._quiet_until_s = asyncio.get_running_loop().time() + _QUIET_S
            self._held.changes.notify()

    def _turn(self) -> float | None:
        """Does all that can be done now. Returns how long it may then sleep."""
        ledger, now_s = self.ledger, asyncio.get_running_loop().time()
        before = ledger.replica.voting, ledger.saved
        ledger.step()
        for (name, kind), message in list(self._inbox.items()):
            if ledger.receive(name, message):
                del self._inbox[name, kind]
                if isinstance(message, VoteRequest):
                    self._unanswered[name] = message
        reserve_at_s = self._reserve_if_due(now_s)
        while self._send() and self._fill_outbox(now_s):
            reserve_at_s = self._reserve_if_due(now_s)
        if before != (ledger.replica.voting, ledger.saved):
            self._held.changes.notify()
        if not (self._is_joining or ledger.has_work):
            self._patience_s = _PATIENCE_S
            return None
        return min(reserve_at_s - now_s, _RESEND_S)

    @property
    def _is_joining(self) -> bool:
        return not self.ledger.replica.voting or bool(self.ledger.replica.uncopied)

    def _reserve_if_due(self, now_s: float) -> float:
        """Returns when to look again."""
        if not self.ledger.needs_number:
            if not self.ledger.has_work:
                self._outbid_at_s = None
            return now_s + _RESEND_S
        if self._wanted_after == self.ledger.replica.state.promise.number > 0:
            self._wanted_after, self._quiet_until_s = 0, now_s + _QUIET_S
        due_s = self._quiet_until_s
        if self.ledger.is_contended:
            if self._outbid_at_s is None:
                self._outbid_at_s = now_s + self._patience_s * self._random.uniform(1, 2)
            due_s = max(due_s, self._outbid_at_s)
        if now_s < due_s:
            return due_s
        longer_s = min(2 * self._patience_s, _MOST_PATIENCE_S)
        self._patience_s = longer_s if self.ledger.is_contended else _PATIENCE_S
        self._outbid_at_s = None
        self.ledger.reserve(self._orders.incarnation)
        return now_s + _RESEND_S

    def _fill_outbox(self, now_s: float) -> bool:
        ledger, peers = self.ledger, self._peers
        asking = ledger.ask(), [peers.channels.get(name) for name in peers.names]
        is_own = ledger.waiting or self._is_joining
        if not (ledger.has_work or self._is_joining):
            self._ask_at_s = now_s + _RESEND_S
        elif not is_own and asking[0] != self._asked[0]:  # its proposer will most likely finish it
            self._asked, self._ask_at_s = asking, now_s + _RESEND_S
        elif asking != self._asked or now_s >= self._ask_at_s:
            self._asked, self._ask_at_s = asking, now_s + _RESEND_S
            self._outbox += [(name, asking[0]) for name in peers.names]
            self._unanswered[peers.own_name] = asking[0]
        self._outbox += [(name, ledger.reply(ask)) for name, ask in self._unanswered.items()]
        self._unanswered, self._outbox_needs = {}, ledger.must_store
        return bool(self._outbox)

    def _send(self) -> bool:
        """Fsync first, then send. False while the outbox waits for the disk."""
        if self._held.on_disk.revision < self._outbox_needs and self._outbox:
            return False
        outbox, self._outbox = self._outbox, []
        for name, message in outbox:
            if name == self._peers.own_name:
                self.ledger.receive(name, message)
            else:
                payload, is_voting = msgspec.msgpack.encode(message), self.ledger.replica.voting
                self._peers.send_votes(name, LedgerVotes(self._name, payload, is_voting))
        return True
