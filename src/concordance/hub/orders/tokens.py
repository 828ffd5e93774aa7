"""Bearer tokens: stored only as hashes, each with a role and a rate limit."""

import hashlib
import secrets
import time

import msgspec

from concordance.hub.config import TokenEntry
from concordance.hub.orders.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Role, TokenInfo, TokenRequest
from concordance.wire.bucket import Bucket

_SMALLEST_BURST = 1


def new_token() -> str:
    return secrets.token_hex(24)


def hash_token(token: str) -> str:
    """A token is 192 random bits, so a fast hash is as safe as a slow one."""
    return hashlib.sha256(token.encode()).hexdigest()


class Tokens:
    """The configured tokens, as amended by the operator's standing orders."""

    def __init__(self, configured: tuple[TokenEntry, ...], orders: StandingOrders) -> None:
        self._configured = configured
        self._orders = orders
        self._buckets: dict[TokenEntry, Bucket] = {}
        orders.listeners.append(self._reload)
        self._reload()

    def check(self, authorization: str, role: Role) -> TokenEntry:
        scheme, _, token = authorization.partition(" ")
        entry = self._by_hash.get(hash_token(token.strip())) if scheme.lower() == "bearer" else None
        if entry is None:
            raise HubRefusal("unauthorized", "send a valid token as `Authorization: Bearer TOKEN`")
        if role == "admin":
            require_admin(entry)
        if not self._buckets[entry].take(time.monotonic()):
            limit = f"{entry.rate_per_s:g} requests a second"
            raise HubRefusal("rate_limited", f"the token {entry.name} is limited to {limit}")
        return entry

    def listed(self) -> list[TokenInfo]:
        entries = sorted(self._by_hash.values(), key=lambda entry: entry.name)
        return [TokenInfo(entry.name, entry.role, entry.rate_per_s) for entry in entries]

    async def issue(self, request: TokenRequest) -> TokenInfo:
        if any(info.name == request.name for info in self.listed()):
            raise HubRefusal("conflict", f"a token named {request.name} exists; revoke it first")
        token = new_token()
        entry = TokenEntry(request.name, request.role, hash_token(token), request.rate_per_s)
        await self._orders.give("token", entry.name, msgspec.json.encode(entry).decode())
        return TokenInfo(entry.name, entry.role, entry.rate_per_s, token)

    async def revoke(self, name: str) -> None:
        listed = self.listed()
        if all(info.name != name for info in listed):
            raise HubRefusal("not_found", "no token has that name")
        if all(info.name == name or info.role != "admin" for info in listed):
            raise HubRefusal("conflict", "this is the last admin token; issue another first")
        await self._orders.give("token", name, None)

    def _reload(self) -> None:
        ordered = self._orders.of("token")
        entries = [entry for entry in self._configured if entry.name not in ordered]
        entries += [msgspec.json.decode(text, type=TokenEntry) for text in ordered.values() if text]
        self._by_hash = {entry.sha256: entry for entry in entries}
        self._buckets = {
            entry: self._buckets.get(entry)
            or Bucket(entry.rate_per_s, max(entry.rate_per_s, _SMALLEST_BURST))
            for entry in entries
        }


def require_admin(caller: TokenEntry) -> None:
    if caller.role != "admin":
        raise HubRefusal("forbidden", "this needs an admin token")
