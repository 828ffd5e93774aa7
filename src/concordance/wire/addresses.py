"""Where the hubs are now, after any moves, and which of them are replicas.

The authority signs each change, so that no token, hub or node can send anyone to another address.
A statement overrides the configured addresses of the replicas that it names. Once the replicas or
their keys have changed, it also lists those, in place of the configured ones. Any other hub that it
names is an answering-only hub.

Of two statements the higher stands, whoever shows it, so copies can't disagree. Every process keeps
the newest in its `data_dir`, and in its kit if it can write there. It shows that to each hub that
it links with. Backups have it among the orders.
"""

import asyncio
import logging
import os
import threading
from collections.abc import Iterable
from functools import cached_property
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError
from concordance.wire.authority_word import AuthorityKey
from concordance.wire.consortium import Address, Consortium, HubEntry, SigningKey

log = logging.getLogger(__name__)

FILE_NAME = "addresses.json"
_PURPOSE = "concordance addresses 1"
_SCHEME = ec.ECDSA(hashes.SHA256())
_NOWHERE = HubEntry("", "removed.invalid:1", "https://removed.invalid", "")


class BadAddresses(ConcordanceError):
    """They are damaged, or this consortium's authority did not sign them."""


class Place(msgspec.Struct, frozen=True):
    """One hub's two public addresses."""

    name: str
    link_address: Address
    url: str


class Addresses(msgspec.Struct, frozen=True, omit_defaults=True):
    """All that differs from the configuration. Of two, the one with the higher number stands."""

    format: Literal[1, 2]  # 2 if it has `replicas`
    number: Annotated[int, msgspec.Meta(ge=1, le=1 << 62)]
    hubs: tuple[Place, ...]
    signature: bytes
    # Only in a request, and neither signed nor stored: a hub that is past this number refuses it.
    replaces: int | None = None
    # Likewise: a hub that is added with a new kit, and the Unix time before which none of its
    # certificates starts.
    added: tuple[str, Annotated[int, msgspec.Meta(ge=0, le=1 << 40)]] | None = None
    replicas: tuple[SigningKey, ...] = ()
    former: tuple[SigningKey, ...] = ()  # what they signed may still be in use


def sign_addresses(
    consortium: Consortium,
    number: int,
    places: Iterable[Place],
    key: ec.EllipticCurvePrivateKey,
    replicas: tuple[SigningKey, ...] = (),
    former: tuple[SigningKey, ...] = (),
) -> Addresses:
    """State that these hubs are at these addresses. `key` is the authority's."""
    draft = Addresses(
        2 if replicas else 1, number, tuple(places), b"", None, None, replicas, former
    )
    return replace(draft, signature=key.sign(_statement(consortium, draft), _SCHEME))


class AddressBook:
    """Every hub, as of the newest statement that this process has heard of."""

    def __init__(self, consortium: Consortium, authority: Path, folder: Path) -> None:
        self._consortium = consortium
        self._authority = authority
        self._path, self._in_kit = folder / FILE_NAME, authority.with_name(FILE_NAME)
        self._storing = threading.Lock()
        self.statement: Addresses | None = None
        self.consortium = consortium  # with the present replicas
        self.former: tuple[SigningKey, ...] = ()
        self.changed = asyncio.Event()  # for its one reader to clear
        self.hubs: dict[str, HubEntry] = {hub.name: hub for hub in consortium.hubs}
        self._stored = {path: self._read(path) for path in (self._path, self._in_kit)}
        if found := list(filter(None, self._stored.values())):
            self._adopt(max(found, key=lambda each: each.number))

    @property
    def can_write_kit(self) -> bool:
        """If not, a lost `data_dir` leaves only what the kit said when it was copied. It blocks."""
        return os.access(self._in_kit.parent, os.W_OK)

    def is_kit_bare(self) -> bool:
        """Whether only the operator can give the kit a statement, and has not. It blocks."""
        return not (self.can_write_kit or os.access(self._in_kit, os.R_OK))

    @cached_property
    def authority(self) -> AuthorityKey:
        """For whatever else it signs."""
        return AuthorityKey(self._consortium.id, self._authority)

    @property
    def number(self) -> int:
        """The number of the newest statement, or 0."""
        return self.statement.number if self.statement else 0

    @property
    def encoded(self) -> str:
        """The newest statement as `follow` takes it, or nothing."""
        return msgspec.json.encode(self.statement).decode() if self.statement else ""

    @property
    def answering(self) -> list[str]:
        """The names of the answering-only hubs."""
        return sorted(self.hubs.keys() - {hub.name for hub in self.consortium.hubs})

    def verified(self, encoded: bytes | str) -> Addresses:
        """Decode a statement, or raise `BadAddresses`."""
        try:
            addresses, key = msgspec.json.decode(encoded, type=Addresses), self.authority.key
            if not isinstance(key, ec.EllipticCurvePublicKey):
                raise InvalidSignature
            key.verify(addresses.signature, _statement(self._consortium, addresses), _SCHEME)
        except (msgspec.DecodeError, ValueError, OSError) as error:
            raise BadAddresses(f"the addresses can't be checked: {error}") from error
        except InvalidSignature:
            raise BadAddresses("this consortium's authority did not sign the addresses") from None
        return addresses

    def take(self, encoded: bytes | str) -> None:
        """Follow and store a statement, if it is genuine and newer. Failures are only logged."""
        if self.follow(encoded):
            self.store()

    def follow(self, encoded: bytes | str) -> bool:
        """The half of `take` that writes nothing. Returns whether there is something to store."""
        if encoded in ("", self.encoded):
            return False
        try:
            addresses = self.verified(encoded)
        except BadAddresses as error:
            log.warning("the hubs' addresses were not stored: %s", error)
            return False
        if is_newer := addresses.number > self.number:
            self._adopt(addresses)
        return is_newer

    def store(self) -> None:
        """The other half. It blocks, and may run in a thread."""
        with self._storing:
            for path in (self._path, self._in_kit) if self.can_write_kit else (self._path,):
                try:
                    if (statement := self.statement) != self._stored[path]:
                        make_folder(path.parent)
                        write_durably(path, msgspec.json.encode(statement))
                        self._stored[path] = statement
                except OSError as error:
                    log.warning("the hubs' addresses were not stored: %s", error)

    def delete(self) -> None:
        """For a statement that leads to no hub any more."""
        for path in self._stored:
            path.unlink(missing_ok=True)

    def _read(self, path: Path) -> Addresses | None:
        try:
            return self.verified(path.read_bytes())
        except FileNotFoundError:
            pass
        except (BadAddresses, OSError) as error:
            log.warning("%s is ignored until a hub sends it again: %s", path, error)
        return None

    def _adopt(self, addresses: Addresses) -> None:
        self.statement, self.former = addresses, addresses.former
        keys = {each.name: each.key for each in addresses.replicas or self.consortium.keys}
        for name in self.hubs.keys() - keys.keys() - {place.name for place in addresses.hubs}:
            log.info("%s is no longer a hub", name)
            del self.hubs[name]
        for place in addresses.hubs:
            known = self.hubs.get(place.name)
            if known and known.link_address != place.link_address:
                log.info("%s has moved to %s", place.name, place.link_address)
            self.hubs[place.name] = HubEntry(place.name, place.link_address, place.url, "")
        for name, key in keys.items():
            # A configuration that is newer than the statement lacks those that were removed since.
            self.hubs[name] = replace(self.hubs.get(name, _NOWHERE), name=name, signing_key=key)
        self.consortium = replace(self.consortium, hubs=tuple(map(self.hubs.__getitem__, keys)))
        self.changed.set()


def _statement(consortium: Consortium, addresses: Addresses) -> bytes:
    keys = (addresses.replicas, addresses.former) if addresses.replicas or addresses.former else ()
    return msgspec.msgpack.encode(
        (_PURPOSE, consortium.id, addresses.number, addresses.hubs, *keys)
    )
