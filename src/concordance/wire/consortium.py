"""The public facts about a consortium, which every hub's and node's configuration repeats."""

from typing import Annotated

from msgspec import Meta, Struct

from concordance.wire.api import Name

Address = Annotated[str, Meta(pattern=r"^.+:[0-9]{1,5}$")]


class HubEntry(Struct, frozen=True, forbid_unknown_fields=True):
    """One hub's public facts: its name, its addresses and the key of its activations."""

    name: Name
    link_address: Address  # where nodes and other replicas dial it
    url: str  # where clients ask it
    signing_key: str  # the raw Ed25519 public key, in hexadecimal. Only a replica has one.


class Consortium(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[consortium]` table: an id that activations name, and every replica."""

    id: str
    hubs: Annotated[tuple[HubEntry, ...], Meta(min_length=1)]

    def has_replica(self, name: str) -> bool:
        """Whether a hub of this name takes part in majorities."""
        return any(hub.name == name for hub in self.hubs)


def split_address(address: str) -> tuple[str, int]:
    """Split `host:port` or `[v6 address]:port`."""
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)
