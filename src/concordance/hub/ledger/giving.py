"""Gives standing orders. A grant waits for the ledger, and a restriction acts first.

Each method returns once currency.py has had the order acknowledged, or else says why not.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

from concordance.hub.config import TokenEntry
from concordance.hub.ledger.callers.tokens import TOKEN_KINDS, Tokens
from concordance.hub.ledger.chain import CLAIM, receipt_of, version_of
from concordance.hub.ledger.core import Command
from concordance.hub.ledger.currency import Currency
from concordance.hub.ledger.gate import require_storable
from concordance.hub.ledger.holds import granting, is_witnessed
from concordance.hub.ledger.keeper import SHORT_WAIT_S, Attempt
from concordance.hub.ledger.standing import PRUNINGS, StandingOrders, Values, service_pruned_by
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import UNCHANGED
from concordance.wire.messages import HIGHEST_VERSION, Order

_NO_ORDER = Order(0, None)
_ALONE = "this hub only answers, and reaches no replica"
_UNDECIDED = "the order is not saved, but may still take effect"
_UNWITNESSED = "too few nodes had heard of its revision, so an unsaved restriction may outlast it"
_IN_FORCE = "the order is in force on the hubs in reach, and a lost disk could undo it"

# The orders to give, worked out from those that the hub holds. It raises to give none.
OrdersChange = Callable[[], Values]


class Giving:
    """Carries out the orders of callers who have been let in."""

    def __init__(self, orders: StandingOrders, tokens: Tokens, currency: Currency) -> None:
        self._orders = orders
        self._tokens = tokens
        self._currency = currency
        self._keeper, self._exchange = currency.keeper, currency.exchange

    async def revision(self) -> int:
        """For any write to name. It is witnessed if enough nodes are in reach: see holds.py."""
        plain = await self.plain_revision()
        version = await self._keeper.tick()
        remark = await self._currency.save(len(self._orders.log), UNCHANGED)
        return plain if remark else version - 1

    async def plain_revision(self) -> int:
        """It covers every order that is saved, which is all that a restriction needs."""
        await self._currency.prepare()
        return await self._keeper.revision()

    async def own_revision(self) -> int:
        """For a restriction that can't wait for a majority. It covers all that this hub holds."""
        ledger = self._keeper.ledger
        highest = max(version_of(ledger.follow().highest), ledger.highest_version, 1)
        return highest + highest % 2  # an odd one would pass for witnessed

    def placed(self, attempt: Attempt) -> Attempt:
        """For taking away trust that was once given back, which needs a revision."""
        if attempt.revision:
            return attempt
        detail = "this would undo a lift or a new grant, so it must name a `revision`"
        way = "POST /v1/order-revisions?for=emergency gives one at once"
        raise HubRefusal("conflict", f"{detail} ({way}); {UNCHANGED}")

    async def give(self, change: OrdersChange, caller: TokenEntry, attempt: Attempt) -> str | None:
        """Gives orders through the ledger. Returns a remark if they are not acknowledged."""
        await self._currency.prepare()
        await self._keeper.check_revision(attempt)
        self._tokens.check_again(caller)
        attempt.require_caller()
        values = change()
        # A pruning stays out of the chain, or a backup of another history could prune this one.
        prunings = {key: int(at or 0) for key, at in values.items() if key.startswith(PRUNINGS)}
        chained = {} if prunings else granting(values, attempt.revision)
        command = attempt.command(chained, receipt_of(attempt.request))
        version = await self._keeper.commit(command, _UNDECIDED)
        for key, first_kept in prunings.items():
            self._store_pruning(key, first_kept, attempt, version)
        remark = await self._currency.save(len(self._orders.log), _UNDECIDED)
        is_exposed = chained and attempt.revision and not is_witnessed(attempt.revision)
        return remark or (_UNWITNESSED if is_exposed else None)

    async def give_own(self, change: OrdersChange) -> None:
        """Saves any orders that follow from all those saved so far. They end no restriction."""
        attempt = Attempt.new(await self.plain_revision())
        if values := change():
            command = attempt.command(values, receipt_of(attempt.request))
            try:
                await self._keeper.commit(command, _UNDECIDED)
            except HubRefusal:
                change()  # which may now see what came first, and so refuse in better words
                raise
            await self._currency.save(len(self._orders.log), _UNDECIDED)

    async def restrict(self, values: Values, attempt: Attempt) -> str | None:
        """As `give`, for orders that only take trust away. They act at once, saved or not."""
        require_storable(values)
        attempt.require_caller()
        self._refuse_if_late(values, attempt)
        ledger = self._keeper.ledger
        command = ledger.restrict(_restriction(values, attempt))
        await self._currency.wait_for_disk(len(self._orders.log))
        await self._currency.prepare(_IN_FORCE)
        await self._keeper.check_revision(attempt, _IN_FORCE)
        await self._keeper.settle(_IN_FORCE)
        attempt.require_caller(_IN_FORCE)
        command = command._replace(expects=attempt.revision or ledger.highest_version)
        try:
            await self._keeper.commit(command, _IN_FORCE, _IN_FORCE)
        except HubRefusal as refusal:
            if refusal.problem.code == "conflict":
                self._keeper.ledger.release(command)
            raise
        return await self._currency.save(len(self._orders.log), _IN_FORCE)

    async def revoke_token(self, name: str, attempt: Attempt) -> str | None:
        """As `restrict`. With a majority, two revocations at once can't end every admin token."""
        tokens = self._tokens
        if not tokens.has_known(name):
            await self.look_for(*(kind + name for kind in TOKEN_KINDS))
        values = tokens.revoking(name)
        # Each says that it is leaving and then looks, so at least one of the two sees the other.
        if (leaving := tokens.leaving(name)) and self._exchange.reaches_majority:
            with suppress(HubRefusal, TimeoutError):  # a stolen token must end all the same
                async with asyncio.timeout(SHORT_WAIT_S):
                    revision = await self.plain_revision()
                    self._refuse_if_late(values, attempt)
                    await self.note(leaving, Attempt.new(revision))
            if tokens.are_all_admins_leaving():
                await self.note(dict.fromkeys(leaving), Attempt.new(await self.plain_revision()))
                detail = "every other admin token that never expires is being revoked too"
                raise HubRefusal("conflict", f"{detail}; issue another first")
        return await self.restrict(values, attempt)

    async def revoke_token_alone(self, name: str, attempt: Attempt) -> NoReturn:
        """At an answering-only hub that reaches no replica. It tells them when they are back."""
        if not self._tokens.has_known(name):
            raise HubRefusal("not_saved", f"{_ALONE}, and knows no such token; {UNCHANGED}")
        attempt.require_caller()
        self._refuse_if_late(self._tokens.revoking(name), attempt)
        self._tokens.end(name)
        await self._currency.wait_for_disk(len(self._orders.log))
        raise HubRefusal("not_saved", f"{_ALONE}; the order is in force at this hub alone")

    async def look_for(self, *keys: str) -> None:
        """Before a removal says that there is no such order, which this hub may only have missed.

        If there is none, no earlier write can make one afterwards, even from a backup.
        """
        await self._keeper.read_majority()
        attempt = Attempt.new(await self.plain_revision())
        if self._orders.entries.keys().isdisjoint(keys):
            claim = attempt.command({CLAIM + key: None for key in keys})
            await self._keeper.commit(claim, UNCHANGED)

    async def note(self, values: Values, attempt: Attempt) -> None:
        """Saves a request's place in the ledger, or refuses it. No hub acts on these values."""
        await self._currency.prepare()
        await self._keeper.check_revision(attempt)
        attempt.require_caller()
        receipt = receipt_of(attempt.request, is_slight=True)
        await self._keeper.commit(attempt.command(values, receipt), UNCHANGED)
        place = len(self._orders.log)
        await self._keeper.require(lambda: self._exchange.saved_revision >= place, UNCHANGED)

    def _store_pruning(self, key: str, first_kept: int, attempt: Attempt, version: int) -> None:
        """Each has a key of its own, so that none replaces another. Readers take the highest."""
        own, entries = f"{key}/{attempt.request}", self._orders.entries
        if own not in entries:  # a late copy would count later calibrations
            before = self._orders.prunings.get(service_pruned_by(key), 0)
            values = dict.fromkeys((own, key), str(max(first_kept, before)))
            self._store(values, max(version, entries.get(key, _NO_ORDER).version + 1))

    def _store(self, values: Values, version: int) -> None:
        self._orders.merge({key: Order(version, value) for key, value in values.items()})

    def _refuse_if_late(self, values: Values, attempt: Attempt) -> None:
        self._keeper.refuse_if_overtaken(_restriction(values, attempt))


def _restriction(values: Values, attempt: Attempt) -> Command:
    """With no revision, it ends whatever its hub knows of."""
    return Command(
        attempt.request, values, attempt.revision or HIGHEST_VERSION, receipt_of(attempt.request)
    )
