"""Tickets, by which a hospital gets its certificates from the replicas.

A *ticket* is an invitation, or a node's own certificate. Its holder dials a replica with the
protocol `APPLYING`, and sends one signing request for a new key. The reply has a node's certificate
for that key, which is the next ticket. The ledger lets each ticket be spent on only one key.

The authority signs the first ticket. All that descends from it carries its serial number and its
start, so revoking the first revokes them all.

Replicas sign with the keys that the configuration already lists, and the authority's key stays with
the operator. Only hubs trust those signatures, and only for nodes.
"""

from collections.abc import Iterable, Iterator
from typing import Annotated

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from concordance.errors import ConcordanceError
from concordance.wire import certificates
from concordance.wire.channel import Terms
from concordance.wire.consortium import Consortium, SigningKey
from concordance.wire.messages import Heartbeat, Message

ROLE = "ticket"  # an invitation's
DAYS = 365
SPENDABLE_DAYS = 150  # a ticket's last. So no node can fill the ledger with renewals.
_FRAME_BYTES = 8 << 10


class Application(Message, tag=1):
    """To a replica: a signing request, in PEM. Only its key counts."""

    request: bytes


class Verdict(Message, tag=2):
    """The reply: a refusal, or else a certificate in PEM."""

    refusal: str = ""
    certificate: bytes = b""
    is_member: bool = False  # of the next calibration


class MarkShown(Message, tag=95):
    """To a replica, on such a link since the node may not be running: see node/witnesses.py."""

    mark: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]


class MarksKept(Message, tag=96):
    """The reply, once that mark is on the replica's disk: all that it knows of the node's."""

    marks: tuple[int, ...]


def _terms(kind: object) -> Terms:
    return Terms(msgspec.msgpack.Decoder(kind), _FRAME_BYTES, _FRAME_BYTES, _FRAME_BYTES)


WITH_APPLICANT = _terms(list[Heartbeat | Application | MarkShown])
WITH_SIGNER = _terms(list[Heartbeat | Verdict | MarksKept])


def is_renewable(start_s: float, end_s: float) -> bool:
    """For one that was signed by hand. With a shorter life, it ends when the operator meant."""
    return end_s - start_s >= DAYS * 86_400


def signers(
    consortium: Consortium, former: Iterable[SigningKey] = ()
) -> Iterator[x509.Certificate]:
    """The replicas, in the form in which TLS can trust them for nodes.

    An ended key is among them. Hubs take only those of its certificates that they already knew.
    """
    for hub in (*consortium.keys, *former):
        try:
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(hub.key))
        except ValueError:
            raise ConcordanceError(f"[consortium] has a bad signing key for {hub.name}") from None
        yield certificates.new_anchor(hub.name, key)
