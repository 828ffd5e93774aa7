"""One hospital's OpenID Connect provider: its public keys, fetched in the background.

Only the issuer's order decides where the hub connects. A token can at most bring a fetch forward.
"""

import asyncio
import logging
import ssl
import time
from contextlib import suppress
from typing import Annotated, TypeVar
from urllib.parse import urlsplit

import aiohttp
import jwt
import msgspec
from cryptography.exceptions import UnsupportedAlgorithm

from concordance.hub.waiting import Changes
from concordance.wire.api import Issuer, SecureUrl

log = logging.getLogger(__name__)

Document = TypeVar("Document")

# A key serves the one that it names. An RSA key that names none serves any of its kind.
_RSA_ALGORITHMS = ("RS256", "RS384", "RS512", "PS256", "PS384", "PS512")
ALGORITHMS = (*_RSA_ALGORITHMS, "ES256", "ES384", "EdDSA")
_REFRESH_S = 300.0  # so a key that the provider withdraws stops working within this time
_PAUSE_S = 2.0  # between fetches, however many tokens name unknown keys
_WAIT_S = 3.0  # of a request, for a fetch
_FETCH_S = 10.0
_RETRY_S = 30.0
_KEEP_S = 900.0  # with no fetch, since a provider that is out of reach may have withdrawn a key
_MAX_DOCUMENT_BYTES = 256 << 10


class Endpoints(msgspec.Struct):
    """The part of a discovery document that the hub and the page use."""

    issuer: str
    jwks_uri: str
    authorization_endpoint: SecureUrl
    token_endpoint: SecureUrl


class Key(msgspec.Struct, frozen=True, omit_defaults=True):
    """A JSON Web Key's public members. A shared secret or a private part is never read."""

    kty: str
    kid: str = ""
    use: str = "sig"
    alg: str = ""
    crv: str = ""
    n: str = ""
    e: str = ""
    x: str = ""
    y: str = ""


class _KeySet(msgspec.Struct):
    keys: Annotated[list[msgspec.Raw], msgspec.Meta(max_length=100)]


class Provider:
    """Holds the last keys that one issuer published."""

    def __init__(self, name: str, issuer: Issuer) -> None:
        self.name, self.issuer = name, issuer
        self.keys: dict[Key, jwt.PyJWK] = {}
        self.endpoints: Endpoints | None = None
        self.problem: str | None = "its keys have not been fetched yet"
        self._fetched_s = self._tried_s = self._wanted_s = 0.0  # the first two: when that began
        self._changes = Changes()

    async def run(self) -> None:
        """Fetches the keys now and then, and sooner when they are wanted, until cancelled."""
        while True:
            await self.fetch()
            await asyncio.sleep(_PAUSE_S)
            rest_s = min(_RETRY_S, _REFRESH_S) if self.problem else _REFRESH_S
            await self._changes.until(lambda: self._wanted_s > self._tried_s, rest_s)

    async def refreshed(self) -> bool:
        """Whether a fetch that began after this call has succeeded within a few seconds."""
        self._wanted_s = now_s = time.monotonic()
        self._changes.notify()
        await self._changes.until(lambda: self._tried_s >= now_s, _WAIT_S)
        return self._fetched_s >= now_s

    async def fetch(self) -> None:
        """Replaces the keys, or sets `problem`."""
        began_s = time.monotonic()
        try:
            async with asyncio.timeout(_FETCH_S), aiohttp.ClientSession() as session:
                self.keys = await self._read_keys(session)
        except Exception as error:  # any that ended the renewals would keep withdrawn keys alive
            problem = f"its keys can't be fetched: {str(error) or 'it is too slow'!a:.300}"
            if problem != self.problem:
                log.warning("the issuer %s: %s", self.name, problem)
            self.problem = problem
            if began_s - self._fetched_s > _KEEP_S:
                self.keys = {}
        else:
            self.problem, self._fetched_s = None, began_s
        self._tried_s = began_s
        self._changes.notify()

    async def _read_keys(self, session: aiohttp.ClientSession) -> dict[Key, jwt.PyJWK]:
        url, keys_url = self.issuer.url, self.issuer.keys_url
        if self.issuer.page_client_id or not keys_url:
            discovery = f"{url.removesuffix('/')}/.well-known/openid-configuration"
            found = await self._get(session, discovery, Endpoints)
            if found.issuer != url:
                raise ValueError(f"the provider gives its own URL as {found.issuer}")
            if not keys_url and urlsplit(found.jwks_uri)[:2] != urlsplit(url)[:2]:
                raise ValueError(f"give --keys-url if you trust another host: {found.jwks_uri}")
            self.endpoints, keys_url = found, keys_url or found.jwks_uri
        keys = {}
        for entry in (await self._get(session, keys_url, _KeySet)).keys:
            # RFC 7517, section 5: an entry that can't be used is skipped, and spoils no other.
            with suppress(jwt.PyJWTError, UnsupportedAlgorithm, ValueError, TypeError, LookupError):
                key = msgspec.json.decode(entry, type=Key)
                if key.use == "sig" and key.kty != "oct" and key.alg in ("", *ALGORITHMS):
                    is_open = key.kty == "RSA" and not key.alg
                    for algorithm in _RSA_ALGORITHMS if is_open else [key.alg]:
                        named = msgspec.structs.replace(key, alg=algorithm)
                        keys[named] = jwt.PyJWK(msgspec.to_builtins(named))
        return keys

    async def _get(
        self, session: aiohttp.ClientSession, url: str, kind: type[Document]
    ) -> Document:
        authority, body = self.issuer.authority, b""
        tls = ssl.create_default_context(cadata=authority) if authority else True
        async with session.get(url, ssl=tls, allow_redirects=False) as response:
            if response.status != 200:
                raise ValueError(f"{url} replied with status {response.status}")
            async for piece in response.content.iter_any():
                if len(body := body + piece) > _MAX_DOCUMENT_BYTES:
                    raise ValueError(f"{url} is over {_MAX_DOCUMENT_BYTES:,} bytes")
        return msgspec.json.decode(body, type=kind)
