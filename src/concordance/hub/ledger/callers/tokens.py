"""Bearer tokens: stored only as hashes, each with a role, a rate limit and perhaps an end."""

import hashlib
import secrets
import time
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache
from typing import Final

import msgspec

from concordance.hub.config import TokenEntry
from concordance.hub.ledger.callers.sign_on import SignOn
from concordance.hub.ledger.gate import read
from concordance.hub.ledger.removed_cases import LONE_STAMP, RemovedCases
from concordance.hub.ledger.standing import StandingOrders, Values, key_of
from concordance.hub.refusal import HubRefusal, UnknownToken
from concordance.wire.api import Need, TokenInfo, TokenRequest, account_of
from concordance.wire.authority_word import AuthorityKey
from concordance.wire.bucket import Bucket

_AUTHORITY: Final = "authority"
_SMALLEST_BURST = 1
_MOST_BUCKETS = 100_000  # the one that has been idle for longest is forgotten
_HOW_TO_SEND = "send a valid token as `Authorization: Bearer TOKEN`"
_LASTING, _EXPIRING = key_of("token", ""), key_of("expiring-token", "")
_READING = key_of("reading-token", "")
_LIMITED = key_of("limited-token", "")  # to some services. A hub of 0.6.0 knows no such token.
TOKEN_KINDS = _LASTING, _EXPIRING, _READING, _LIMITED


def new_token() -> str:
    """The text of a new token: 192 random bits, in hexadecimal."""
    return secrets.token_hex(24)


def hash_token(token: str) -> str:
    """A token is 192 random bits, so a fast hash is as safe as a slow one."""
    return hashlib.sha256(token.encode()).hexdigest()


@dataclass(slots=True)
class _Token:
    """A token that is not revoked."""

    entry: TokenEntry
    expires_s: int | None = None  # Unix time
    shared_rate_per_s: float | None = None  # of a clinician's issuer

    @property
    def has_expired(self) -> bool:
        return self.expires_s is not None and time.time() >= self.expires_s

    def rates(self) -> Iterator[tuple[str, float]]:
        """The limits that its requests count against, and whose they are."""
        yield f"the token {self.entry.name}", self.entry.rate_per_s
        if self.shared_rate_per_s:  # second, so that one clinician's excess costs the rest nothing
            yield f"the issuer {account_of(self.entry.name)}", self.shared_rate_per_s


class Tokens:
    """The configured tokens, as amended by the standing orders that this replica holds now."""

    def __init__(
        self,
        configured: tuple[TokenEntry, ...],
        orders: StandingOrders,
        removed: RemovedCases | None = None,
        authority: AuthorityKey | None = None,
    ) -> None:
        """With `removed`, the nodes keep word of each revocation, which outlasts a restore."""
        self._orders = orders
        self._removed = removed
        self._authority = authority
        self._signed: dict[str, _Token] = {}  # by hash, those of the authority's that were shown
        self._endings_seen = 0
        self._ended: dict[str, str] = {}  # by name, the hash of one that only an ending revokes
        self._orders_read = 0  # a place in `orders.log`
        self._by_key: dict[str, list[_Token]] = defaultdict(list)
        self._by_hash: dict[str, _Token] = {}
        self._withdrawn: dict[str, str] = {}  # names by hash, since this process began
        self._bucket = lru_cache(_MOST_BUCKETS)(_new_bucket)
        self.sign_on = SignOn(orders)
        for entry in configured:
            self._add(_LASTING + entry.name, _Token(entry))
        self._follow_orders()

    def check(self, authorization: str, role: Need, counting: str = "requests") -> TokenEntry:
        """The caller, whose rate this request counts against. Each `counting` has that rate."""
        token = self._valid(_hash_in(authorization))
        entry = token.entry
        if role != entry.role:
            require(entry, role)
        for spender, rate_per_s in token.rates():
            self._spend(spender, rate_per_s, counting)
        return entry

    def charge(self, caller: TokenEntry, requests: int = 1) -> None:
        """Counts a request as so many more. Any debt is paid before the next request."""
        for spender, rate_per_s in self._valid(caller.sha256).rates():
            bucket = self._bucket(f"requests of {spender}", rate_per_s)
            if not bucket.take(time.monotonic(), requests):
                bucket.add(-requests)

    def peek(self, authorization: str) -> TokenEntry | None:
        """Whose token it seems to be, by the orders at hand. That lets nobody in."""
        try:
            return self._valid(_hash_in(authorization)).entry
        except HubRefusal:
            return None

    async def learn(self, authorization: str) -> bool:
        """Verifies or refuses a token from one of the issuers. False if it is from none."""
        text = _bearer(authorization)
        return await self.sign_on.verify(text, hash_token(text))

    def take_signed(self, authorization: str) -> bool:
        """Whether the authority signed the token. If so, `check` knows it from now on."""
        if not (self._authority and _AUTHORITY + "." in authorization):
            return False
        if (sha256 := _hash_in(authorization)) not in self._signed:
            if not (ends_s := self._authority.text_of(_AUTHORITY, _bearer(authorization))):
                return False
            self._signed[sha256] = _Token(TokenEntry(_AUTHORITY, "admin", sha256), int(ends_s))
        return True

    def is_authority(self, caller: TokenEntry) -> bool:
        """Whether `take_signed` took this caller's token."""
        return caller.sha256 in self._signed

    def check_again(self, caller: TokenEntry) -> None:
        """For a request during which this replica may have learned of a revocation."""
        self._valid(caller.sha256)

    def holds(self, entry: TokenEntry) -> bool:
        """Whether the current orders have a token with this hash."""
        self._follow_orders()
        return entry.sha256 in self._by_hash

    def has_known(self, name: str) -> bool:
        """Whether this replica has a token with this name, or has revoked one."""
        return bool(self._named(name) or self._withdrawing(name))

    def is_reissued(self, name: str) -> bool:
        """Whether this name has a token now, and had another before."""
        return name in self._orders.of("revoked-token").values() and self.is_issued(name)

    def is_issued(self, name: str) -> bool:
        """Whether this name's token came by an order, and not from settings or a sign-on."""
        orders = (self._orders.entries.get(kind + name) for kind in TOKEN_KINDS)
        return any(each and each.value for each in orders)

    def listed(self) -> list[TokenInfo]:
        """Every token that is not revoked, by name and without its text."""
        self._follow_orders()
        tokens = sorted(self._by_hash.values(), key=lambda token: token.entry.name)
        return [_info(token.entry, token.expires_s) for token in tokens]

    def issuing(self, entry: TokenEntry, expires_s: int | None) -> Values:
        """The orders that issue a token. The name of one that has expired may be used again."""
        if any(not token.has_expired for token in self._named(entry.name)):
            raise HubRefusal("conflict", f"a token named {entry.name} exists; revoke it first")
        key = (_LASTING if expires_s is None else _EXPIRING) + entry.name
        key = _READING + entry.name if entry.role == "read" else key
        key = _LIMITED + entry.name if entry.services else key
        stored = entry if key.startswith(_LASTING) else (entry, expires_s)
        value = msgspec.json.encode(stored).decode()
        return {**self._ending(entry.name), key: value}

    def revoking(self, name: str) -> Values:
        """The orders that revoke a token. Revoking it again is no error."""
        named = self._named(name)
        if not self._withdrawing(name):
            raise HubRefusal("not_found", "no token has that name")
        if any(map(_is_lasting_admin, named)) and not any(
            _is_lasting_admin(token) and token.entry.name != name
            for token in self._by_hash.values()
        ):
            detail = "this is the last admin token that never expires; issue another first"
            raise HubRefusal("conflict", detail)
        values = dict(self._ending(name))
        if self._removed:
            for token in named:
                values |= dict.fromkeys(self._removed.keys_of_ending(token.entry.sha256))
        return values

    def end(self, name: str) -> None:
        """Ends the tokens that have this name here, and so none that is issued later."""
        assert self._removed
        self._removed.end([token.entry.sha256 for token in self._named(name)], LONE_STAMP)

    def leaving(self, name: str) -> Values:
        """Word that a lasting admin token is about to be revoked. Other tokens need none."""
        admins = filter(_is_lasting_admin, self._named(name))
        return {key_of("leaving", token.entry.sha256): name for token in admins}

    def are_all_admins_leaving(self) -> bool:
        """Whether the revocations that are under way would leave no lasting admin token."""
        self._follow_orders()
        admins = filter(_is_lasting_admin, self._by_hash.values())
        return all(self._orders.of("leaving").get(token.entry.sha256) for token in admins)

    def _valid(self, sha256: str) -> _Token:
        self._follow_orders()
        if (token := self._by_hash.get(sha256) or self._signed.get(sha256)) is None:
            if name := self._withdrawn.get(sha256) or self._orders.of("revoked-token").get(sha256):
                raise HubRefusal("unauthorized", f"the token {name} is revoked")
            if (held := self.sign_on.holder(sha256)) is None:
                raise UnknownToken("unauthorized", _HOW_TO_SEND)
            token = _Token(held.entry, held.expires_s, held.provider.issuer.rate_per_s)
        if token.has_expired:
            raise HubRefusal("unauthorized", f"the token {token.entry.name} has expired")
        return token

    def _spend(self, spender: str, rate_per_s: float, counting: str) -> None:
        bucket, now_s = self._bucket(f"{counting} of {spender}", rate_per_s), time.monotonic()
        if not bucket.take(now_s):
            detail = f"{spender} is limited to {rate_per_s:g} {counting} a second"
            raise HubRefusal("rate_limited", detail, retry_after_s=bucket.wait_s(now_s))

    def _named(self, name: str) -> list[_Token]:
        self._follow_orders()
        return [each for kind in TOKEN_KINDS for each in self._by_key.get(kind + name, ())]

    def _withdrawing(self, name: str) -> Values:
        keys = (kind + name for kind in TOKEN_KINDS)
        return {key: None for key in keys if key in self._by_key or key in self._orders.entries}

    def _ending(self, name: str) -> Values:
        """Every kind, since a write that this replica lacks may have issued another."""
        return {**{kind + name: None for kind in TOKEN_KINDS}, **self._remembering(name)}

    def _remembering(self, name: str) -> Values:
        """Keeps the hashes that a withdrawal erases, so that a later use is logged by name."""
        hashes = [*(token.entry.sha256 for token in self._named(name)), self._ended.get(name)]
        return {key_of("revoked-token", each): name for each in hashes if each}

    def _follow_orders(self) -> None:
        log = self._orders.log
        if self._orders_read == len(log):
            return
        for key in log[self._orders_read :]:
            if key.startswith(TOKEN_KINDS):
                for token in self._by_key.pop(key, ()):
                    self._by_hash.pop(token.entry.sha256, None)
                    self._withdrawn[token.entry.sha256] = token.entry.name
                if held := read(key, self._orders.value_of(key)):
                    self._add(key, _Token(held) if key.startswith(_LASTING) else _Token(*held))
                    self._drop_ended(key)
        self._orders_read = len(log)
        if self._removed and self._endings_seen != len(self._removed.endings):
            self._endings_seen = len(self._removed.endings)
            for key in self._by_key:
                self._drop_ended(key)

    def _drop_ended(self, key: str) -> None:
        for token in list(self._by_key[key]):
            if self._removed and self._removed.has_ended(sha256 := token.entry.sha256):
                self._by_key[key].remove(token)
                self._by_hash.pop(sha256, None)
                self._withdrawn[sha256] = token.entry.name
                self._ended[token.entry.name] = sha256

    def _add(self, key: str, token: _Token) -> None:
        self._by_key[key].append(token)
        self._by_hash[token.entry.sha256] = token


def draw_token(request: TokenRequest) -> tuple[TokenEntry, TokenInfo]:
    """A new token as hubs store it, and as its owner is told it."""
    text = new_token()
    terms = request.rate_per_s, request.services or msgspec.UNSET
    entry = TokenEntry(request.name, request.role, hash_token(text), *terms)
    expires_s = request.expires_in_s and round(time.time()) + request.expires_in_s
    return entry, _info(entry, expires_s, text)


def require(caller: TokenEntry, role: Need) -> None:
    """Refuses with `forbidden` unless the caller's token will do for this role."""
    if role not in ("any", caller.role) and caller.role != "admin":
        detail = f"this needs the {role} role, and {caller.name} has the role {caller.role}"
        refusal = HubRefusal("forbidden", detail)
        refusal.needed_role = role
        raise refusal


def require_service(caller: TokenEntry, service: str) -> None:
    """Refuses with `forbidden` if the caller's token is limited to other services."""
    if not caller.may_use(service):
        refusal = HubRefusal("forbidden", f"{caller.name} may not use the service {service}")
        refusal.needed_role = "ask"
        raise refusal


def require_admin(caller: TokenEntry) -> None:
    """For what only an operator may ask of an endpoint that others can call."""
    require(caller, "admin")


@lru_cache(256)
def _hash_in(authorization: str) -> str:
    return hash_token(_bearer(authorization))


def _bearer(authorization: str) -> str:
    scheme, _, text = authorization.partition(" ")
    if scheme.lower() != "bearer" or not text:
        raise HubRefusal("unauthorized", _HOW_TO_SEND)
    return text.strip()


def _new_bucket(spender: str, rate_per_s: float) -> Bucket:
    """`spender` is only the cache's key."""
    return Bucket(rate_per_s, max(rate_per_s, _SMALLEST_BURST))


def _is_lasting_admin(token: _Token) -> bool:
    return token.entry.role == "admin" and token.expires_s is None


def _info(entry: TokenEntry, expires_s: int | None, text: str | None = None) -> TokenInfo:
    return TokenInfo(
        entry.name, entry.role, entry.rate_per_s, text, expires_s, services=entry.services or None
    )
