"""The public facts about a consortium, which every hub's and node's configuration repeats."""

from collections.abc import Iterable
from contextlib import suppress
from typing import Annotated

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from msgspec import Meta, Struct

from concordance.wire.api import Name

Address = Annotated[str, Meta(pattern=r"^.+:[0-9]{1,5}$")]


class HubEntry(Struct, frozen=True, forbid_unknown_fields=True):
    """One hub's public facts: its name, its addresses and the key of its activations."""

    name: Name
    link_address: Address  # where nodes and other replicas dial it
    url: str  # where clients ask it
    signing_key: str  # the raw Ed25519 public key, in hexadecimal. Only a replica has one.


class SigningKey(Struct, frozen=True):
    """A replica's present or former key, in a statement of addresses.py."""

    name: str
    key: Annotated[str, Meta(pattern="^[0-9a-f]{64}$")]
    is_ended: bool = False  # so it may be a thief's, and its signature shows nothing


class Consortium(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[consortium]` table: an id that activations name, and every replica."""

    id: str
    hubs: Annotated[tuple[HubEntry, ...], Meta(min_length=1)]

    def has_replica(self, name: str) -> bool:
        """Whether a hub of this name takes part in majorities."""
        return any(hub.name == name for hub in self.hubs)

    @property
    def keys(self) -> tuple[SigningKey, ...]:
        """The replicas' signing keys."""
        return tuple(SigningKey(hub.name, hub.signing_key) for hub in self.hubs)


def is_signed(statement: bytes, signature: bytes, keys: Iterable[SigningKey]) -> bool:
    """Whether one of these keys made the signature."""
    for each in keys:
        with suppress(InvalidSignature):
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(each.key)).verify(signature, statement)
            return True
    return False


def split_address(address: str) -> tuple[str, int]:
    """Split `host:port` or `[v6 address]:port`."""
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)
