"""Lets callers in, once this hub's orders are known to be current."""

import asyncio

from concordance.hub.config import TokenEntry
from concordance.hub.ledger.callers.tokens import Tokens
from concordance.hub.ledger.currency import Currency
from concordance.hub.ledger.keeper import SHORT_WAIT_S
from concordance.hub.refusal import HubRefusal, UnknownToken
from concordance.wire.api import Need

# These bound how long things take. No promise depends on either.
_CATCH_UP_S = 0.5
_GATHER_S = 0.02  # unknown tokens share one round, so that a flood of them starts few

_OPERATORS = "read", "admin"
_MAY_BE_NEW = "this hub does not know the token, and reaches no majority to learn whether it is new"


class Access:
    """Only a majority can show that a token is false, since nodes know of no unacknowledged one."""

    def __init__(self, tokens: Tokens, currency: Currency) -> None:
        self._tokens = tokens
        self._currency = currency
        self._next_round: asyncio.Task[bool] | None = None  # for unknown tokens, and not yet begun

    async def authorize(
        self,
        authorization: str,
        role: Need,
        *,
        writes: bool,
        counting: str = "requests",
        confirms: bool = True,
    ) -> TokenEntry:
        """The caller of a request, or a refusal. `writes` only chooses the refusal's code.

        If it `confirms`, the hub first shows that it has missed no order and no epoch.
        """
        if self._tokens.take_signed(authorization):
            if role in _OPERATORS:  # it needs no order to get in, but may read some
                await self._currency.confirm()
            return self._tokens.check(authorization, role, counting)
        code = "not_saved" if writes and role == "admin" else "epoch_not_ready"
        is_own_view = role == "any" and not confirms
        if not (self._currency.is_current() or (is_own_view and self._currency.may_show_status())):
            wait_s = SHORT_WAIT_S if role in _OPERATORS else _CATCH_UP_S
            if not await self._currency.changes.until(self._currency.is_current, wait_s):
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
        if confirms:
            await self.require_current(caller, code, is_urgent=role in _OPERATORS)
        return caller

    async def require_current(
        self, caller: TokenEntry, code: str = "epoch_not_ready", *, is_urgent: bool = False
    ) -> None:
        """Refuses unless this hub may speak for the consortium, and the token still stands."""
        if not await self._currency.confirm(is_urgent=is_urgent):
            raise self._doubt(code)
        self._tokens.check_again(caller)

    async def _gathered_round(self) -> bool:
        await asyncio.sleep(_GATHER_S)
        self._next_round = None
        return await self._currency.hears_majority(_CATCH_UP_S)

    def _doubt(self, code: str) -> HubRefusal:
        cause = self._currency.problem or "it reaches neither a majority of hubs nor enough nodes"
        detail = f"this hub trusts no token until it knows that its orders are current ({cause})"
        return HubRefusal(code, detail)
