"""Where the hubs are now, after any moves.

The authority signs each move, so that no token, hub or node can send anyone to another address.
Every process keeps the newest on its disk, where it overrides the configuration's addresses.
"""

import logging
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from msgspec.structs import replace

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError
from concordance.wire.consortium import Address, Consortium, HubEntry

log = logging.getLogger(__name__)

FILE_NAME = "addresses.json"
_PURPOSE = "concordance addresses 1"
_SCHEME = ec.ECDSA(hashes.SHA256())


class BadAddresses(ConcordanceError):
    """They are damaged, or this consortium's authority did not sign them."""


class Place(msgspec.Struct, frozen=True):
    """One hub's two public addresses."""

    name: str
    link_address: Address
    url: str


class Addresses(msgspec.Struct, frozen=True):
    """Every hub's addresses. Of two such statements, the one with the higher number stands."""

    format: Literal[1]
    number: Annotated[int, msgspec.Meta(ge=1, le=1 << 62)]
    hubs: tuple[Place, ...]
    signature: bytes


def sign_addresses(
    consortium: Consortium, number: int, key: ec.EllipticCurvePrivateKey
) -> Addresses:
    """State that the hubs are where `consortium` says. `key` is the authority's."""
    hubs = tuple(Place(hub.name, hub.link_address, hub.url) for hub in consortium.hubs)
    return Addresses(1, number, hubs, key.sign(_statement(consortium, number, hubs), _SCHEME))


class AddressBook:
    """The configured hubs, at the addresses of the newest move that this process has heard of."""

    def __init__(self, consortium: Consortium, authority: Path, folder: Path) -> None:
        self._consortium = consortium
        self._authority = authority
        self._path = folder / FILE_NAME
        self.number = 0
        self.hubs: dict[str, HubEntry] = {hub.name: hub for hub in consortium.hubs}
        try:
            self._adopt(self.verified(self._path.read_bytes()))
        except FileNotFoundError:
            pass
        except (BadAddresses, OSError) as error:
            log.warning("%s is ignored until a hub sends it again: %s", self._path, error)

    def verified(self, encoded: bytes | str) -> Addresses:
        """Decode a statement, or raise `BadAddresses`."""
        try:
            addresses = msgspec.json.decode(encoded, type=Addresses)
            key = x509.load_pem_x509_certificate(self._authority.read_bytes()).public_key()
            if not isinstance(key, ec.EllipticCurvePublicKey):
                raise InvalidSignature
            statement = _statement(self._consortium, addresses.number, addresses.hubs)
            key.verify(addresses.signature, statement, _SCHEME)
        except (msgspec.DecodeError, ValueError, OSError) as error:
            raise BadAddresses(f"the addresses can't be checked: {error}") from error
        except InvalidSignature:
            raise BadAddresses("this consortium's authority did not sign the addresses") from None
        return addresses

    def take(self, encoded: bytes | str) -> None:
        """Follow and store a statement, if it is genuine and newer. Failures are only logged."""
        try:
            addresses = self.verified(encoded)
            if addresses.number > self.number:
                self._adopt(addresses)
                make_folder(self._path.parent)
                write_durably(self._path, msgspec.json.encode(addresses))
        except (BadAddresses, OSError) as error:
            log.warning("a hub's move was not stored: %s", error)

    def _adopt(self, addresses: Addresses) -> None:
        self.number = addresses.number
        for place in addresses.hubs:
            if (known := self.hubs.get(place.name)) is not None:
                if known.link_address != place.link_address:
                    log.info("%s has moved to %s", place.name, place.link_address)
                self.hubs[place.name] = replace(
                    known, link_address=place.link_address, url=place.url
                )


def _statement(consortium: Consortium, number: int, hubs: tuple[Place, ...]) -> bytes:
    return msgspec.msgpack.encode((_PURPOSE, consortium.id, number, hubs))
