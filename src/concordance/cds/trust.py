"""Checks the token with which an EHR signs each call, as CDS Hooks describes it.

Keys come only from the URL that the operator gave. A token's own `jku` is never followed.
"""

import asyncio
import time

from concordance.cds.used_tokens import UsedTokens
from concordance.errors import ConcordanceError
from concordance.hub.ledger.callers.provider import Provider
from concordance.hub.ledger.callers.sign_on import MALFORMED, SKEW_S, verified
from concordance.wire.api import Issuer

_LONGEST_LIFE_S = 3_600  # each token is remembered until it ends


class Untrusted(ConcordanceError):
    """The call is not from the EHR, or is a copy of an earlier one."""


class Ehr:
    """The one EHR that may call. The issuer's `audience` is this service's URL, as it calls it."""

    def __init__(self, issuer: Issuer, used: UsedTokens) -> None:
        self.provider = Provider("the EHR", issuer)
        self._used = used

    async def check(self, token: str, path: str) -> None:
        """Raises `Untrusted`, `CannotRemember`, or `HubRefusal` if no keys can be fetched."""
        audience = self.provider.issuer.audience.rstrip("/") + path
        try:
            _, claims = await verified(token, self.provider, [audience], ["exp", "iat", "jti"])
            issued_s, ends_s = int(claims["iat"]), int(claims["exp"]) + SKEW_S
        except MALFORMED as error:
            raise Untrusted(f"this is no valid token of the EHR: {error!s:.200}") from None
        now_s = time.time()
        if not now_s <= ends_s <= now_s + _LONGEST_LIFE_S + 2 * SKEW_S:
            raise Untrusted("a token may last for an hour at most")
        terms = self.provider.issuer.url, claims["jti"], issued_s, ends_s
        if objection := await asyncio.to_thread(self._used.objection_to, *terms):
            raise Untrusted(objection)
