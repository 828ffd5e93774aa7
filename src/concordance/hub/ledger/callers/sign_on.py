"""Clinicians' tokens, signed by the issuers that the standing orders name.

A token's signature is verified once, and its hash is then remembered. Every request checks what
can change afterwards: the issuer's order, the key, the token's end, and any bar on the clinician.
"""

import asyncio
from collections import OrderedDict
from contextlib import suppress
from typing import Any, NamedTuple

import jwt
import msgspec
from msgspec.structs import replace

from concordance.hub.config import TokenEntry
from concordance.hub.ledger.callers.provider import Key, Provider
from concordance.hub.ledger.gate import read
from concordance.hub.ledger.standing import StandingOrders, Values, key_of
from concordance.hub.refusal import HubRefusal, UnknownToken
from concordance.wire.api import Issuer, IssuerInfo, is_person

_REMEMBERED = 100_000  # tokens. One that is forgotten is verified again.
SKEW_S = 60  # by which a provider's clock may be ahead. A token's end gets no such grace.
MALFORMED = (jwt.PyJWTError, TypeError, ValueError, OverflowError, RecursionError)


class Clinician(NamedTuple):
    """The holder of a token whose signature has been verified."""

    entry: TokenEntry  # named ISSUER/PERSON
    expires_s: int
    provider: Provider
    key: Key


class _Unverified(msgspec.Struct):
    """What chooses a token's key. The rest of a stranger's JSON is skipped, and never built."""

    iss: str | None = None
    kid: str | None = None
    alg: str | None = None


class SignOn:
    """The issuers and bars in this replica's orders, and the tokens verified under them."""

    def __init__(self, orders: StandingOrders) -> None:
        self._orders = orders
        self._orders_read = 0  # a place in `orders.log`
        self._providers: dict[str, tuple[Provider, asyncio.Task[None]]] = {}
        self._verified: OrderedDict[str, Clinician] = OrderedDict()  # by the token's hash

    async def run(self) -> None:
        """Keeps each issuer's keys fresh, from when its order arrives, until cancelled."""
        try:
            while True:
                self._follow_orders()
                await self._orders.changes.next()
        finally:
            for _, task in self._providers.values():
                task.cancel()

    def providers(self) -> list[Provider]:
        """One for each issuer, by name."""
        self._follow_orders()
        return [self._providers[name][0] for name in sorted(self._providers)]

    def listed(self) -> list[IssuerInfo]:
        """Each issuer, with its barred clinicians and this hub's trouble in reaching it."""
        bars = sorted(name for name, by in self._orders.of("bar").items() if by)
        return [
            IssuerInfo(
                each.name,
                each.issuer,
                [b for b in bars if b.startswith(f"{each.name}/")],
                each.problem,
            )
            for each in self.providers()
        ]

    def adding(self, name: str, issuer: Issuer) -> Values:
        """The order that adds or changes an issuer. A second name would get round its bars."""
        for each in self.providers():
            if each.issuer.url == issuer.url and each.name != name:
                raise HubRefusal("conflict", f"the issuer {each.name} has this URL already")
        return {key_of("issuer", name): msgspec.json.encode(issuer).decode()}

    def barring(self, caller: str, operator: str | None) -> Values:
        """The order that bars ISSUER/PERSON or, with no operator, lifts that."""
        return {key_of("bar", _folded(caller)): operator}

    def holder(self, sha256: str) -> Clinician | None:
        """None unless the token was verified under an order and a key that both still stand."""
        self._follow_orders()
        if (found := self._verified.get(sha256)) is None or found.key not in found.provider.keys:
            return None
        self._verified.move_to_end(sha256)
        if self._orders.of("bar").get(_folded(found.entry.name)):
            raise HubRefusal("unauthorized", f"{found.entry.name} is barred")
        return found

    async def verify(self, token: str, sha256: str) -> bool:
        """Remembers the token or refuses it. False if it is from no issuer that this hub knows."""
        if not (providers := self.providers()):
            return False
        try:
            _, payload, _ = token.split(".")
            url = _peek(payload).iss
        except MALFORMED:
            return False
        provider = next((each for each in providers if each.issuer.url == url), None)
        if provider is None:
            return False
        try:
            issuer = provider.issuer
            audiences = [issuer.audience, issuer.page_client_id or issuer.audience]
            key, claims = await verified(token, provider, audiences, ["exp"])
            name = f"{provider.name}/{_person(claims, issuer)}"
            entry = TokenEntry(name, "ask", sha256, issuer.clinician_rate_per_s)
            self._verified[sha256] = Clinician(entry, int(claims["exp"]), provider, key)
        except MALFORMED as error:
            detail = f"this is no valid token of the issuer {provider.name}: {error!s:.200}"
            raise UnknownToken("unauthorized", detail) from None
        if len(self._verified) > _REMEMBERED:
            self._verified.popitem(last=False)
        return True

    def _follow_orders(self) -> None:
        log = self._orders.log
        for key in log[self._orders_read :]:
            kind, _, name = key.partition("/")
            if kind == "issuer":
                if name in self._providers:
                    provider, task = self._providers.pop(name)
                    task.cancel()
                    provider.keys = {}
                if issuer := read(key, self._orders.value_of(key)):
                    provider = Provider(name, issuer)
                    self._providers[name] = provider, asyncio.create_task(provider.run())
        self._orders_read = len(log)


async def verified(
    token: str, provider: Provider, audiences: list[str], required: list[str]
) -> tuple[Key, dict[str, Any]]:
    """The key that signed the token, and its claims. A bad token raises one of `MALFORMED`."""
    terms = token, _peek(token.partition(".")[0]), provider, audiences, required
    signed, tried = _decode(*terms), set(provider.keys)
    if signed is None and not await provider.refreshed():
        detail = f"this hub can't learn the keys of the issuer {provider.name} just now"
        raise HubRefusal("provider_unavailable", detail)
    if signed is None and provider.keys.keys() != tried:
        signed = _decode(*terms)
    if signed is None:
        raise ValueError("none of its keys signed it")
    return signed


def _peek(part: str) -> _Unverified:
    return msgspec.json.decode(jwt.utils.base64url_decode(part), type=_Unverified)


def _decode(
    token: str, header: _Unverified, provider: Provider, audiences: list[str], required: list[str]
) -> tuple[Key, dict[str, Any]] | None:
    """The key that signed the token, and its claims. None if the hub holds no such key."""
    issuer = provider.issuer
    # Keys may share a name (RFC 7517, section 4.5), and each serves only its own algorithm.
    named = {
        key: public
        for key, public in provider.keys.items()
        if header.kid in (key.kid, None) and header.alg == public.algorithm_name
    }
    if header.kid is None and len(named) > 1:  # a token need name its key only if there are several
        # One that serves just this algorithm goes before those that serve any.
        named = {k: e for k, e in named.items() if replace(k, alg="RS256") not in provider.keys}
        if len(named) > 1:
            return None
    for key, public in named.items():
        with suppress(jwt.InvalidSignatureError):  # it may be by a new key, under the old name
            return key, jwt.decode(
                token,
                public,
                [public.algorithm_name],
                {"require": required, "enforce_minimum_key_length": True},
                audience=audiences,
                issuer=issuer.url,
                leeway=SKEW_S,
            )
    return None


def _person(claims: dict[str, Any], issuer: Issuer) -> str:
    for claim, wanted in issuer.required.items():
        if wanted not in _values_of(claim, _claim(claims, claim)):
            raise ValueError(f"its claim `{claim}` lacks `{wanted}`")
    if not isinstance(person := _claim(claims, issuer.name_claim), str) or not is_person(person):
        raise ValueError(f"its claim `{issuer.name_claim}` is not 1 to 255 printable characters")
    return person


def _claim(claims: dict[str, Any], path: str) -> object:
    """A dot leads into an object, unless it is part of a claim's name, as in a URL."""
    if path in claims:
        return claims[path]
    for name, inner in claims.items():
        if isinstance(inner, dict) and path.startswith(f"{name}."):
            return _claim(inner, path.removeprefix(f"{name}."))
    return None


def _values_of(claim: str, held: object) -> list[object]:
    """Only scopes are words in one string: "former doctors" is no group of doctors."""
    if claim in ("scope", "scp") and isinstance(held, str):
        return [held, *held.split(" ")]
    values = held if isinstance(held, list) else [held]
    return [str(each).lower() if isinstance(each, bool | int) else each for each in values]


def _folded(caller: str) -> str:
    """A bar ignores the case of a person's name, as directories do."""
    issuer, _, person = caller.partition("/")
    return f"{issuer}/{person.casefold()}"
