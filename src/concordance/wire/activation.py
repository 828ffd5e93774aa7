"""A hub's signed statement that an epoch is saved, and that older ones must no longer be served."""

from collections.abc import Iterable, Sequence

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.wire.consortium import Consortium, SigningKey, is_signed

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


def verify(
    activation: Activation, consortium: Consortium, former: Sequence[SigningKey] = ()
) -> bool:
    """Whether one of this consortium's hubs signed it. Safe on anything that a node sends."""
    keys = (each for each in (*consortium.keys, *former) if not each.is_ended)
    return activation.consortium == consortium.id and _is_signed(activation, keys)


def is_of_ended_key(activation: Activation | None, former: Sequence[SigningKey]) -> bool:
    """Whether it counts only if a replica signs it again. Whoever shows it may not know that."""
    return activation is not None and _is_signed(activation, (e for e in former if e.is_ended))


def _is_signed(activation: Activation, keys: Iterable[SigningKey]) -> bool:
    if not 0 < activation.number < 2**63:
        return False
    fields = activation.consortium, activation.number, activation.digest, activation.signer
    own = (each for each in keys if each.name == activation.signer)
    return is_signed(_statement(*fields), activation.signature, own)


def _statement(consortium_id: str, number: int, digest: bytes, signer: str) -> bytes:
    return msgspec.msgpack.encode((_PURPOSE, consortium_id, number, digest, signer))
