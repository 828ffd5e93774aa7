"""A hub's signed statement that an epoch is saved, and that older ones must no longer be served."""

import msgspec
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey

from concordance.wire.consortium import Consortium

_PURPOSE = "concordance activation 1"


class Activation(msgspec.Struct, frozen=True):
    """An epoch's number and digest, signed by one hub of the consortium."""

    consortium: str
    number: int
    digest: bytes
    signer: str
    signature: bytes


def sign(
    consortium_id: str, number: int, digest: bytes, signer: str, key: Ed25519PrivateKey
) -> Activation:
    """The activation of this epoch, signed with the hub's key."""
    signature = key.sign(_statement(consortium_id, number, digest, signer))
    return Activation(consortium_id, number, digest, signer, signature)


def verify(activation: Activation, consortium: Consortium) -> bool:
    """Whether one of this consortium's hubs signed it. Safe on anything that a node sends."""
    hub = next((hub for hub in consortium.hubs if hub.name == activation.signer), None)
    if hub is None or activation.consortium != consortium.id or not 0 < activation.number < 2**63:
        return False
    statement = _statement(consortium.id, activation.number, activation.digest, hub.name)
    key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(hub.signing_key))
    try:
        key.verify(activation.signature, statement)
    except InvalidSignature:
        return False
    return True


def _statement(consortium_id: str, number: int, digest: bytes, signer: str) -> bytes:
    return msgspec.msgpack.encode((_PURPOSE, consortium_id, number, digest, signer))
