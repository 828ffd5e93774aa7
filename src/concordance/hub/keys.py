"""Reading a replica's signing key and shared secret, at its start and in `doctor`."""

import hmac

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from concordance.errors import ConcordanceError
from concordance.hub.config import HubConfig
from concordance.wire.addresses import AddressBook

_SHORTEST_SECRET_BYTES = 16
_NEWEST_KIT = "copy signing.key and addresses.json from the operator's kit for this hub"


def public_half(key: Ed25519PrivateKey | None) -> str:
    """As `[consortium]` lists it."""
    return key.public_key().public_bytes_raw().hex() if key else ""


def read_signing_key(
    config: HubConfig, book: AddressBook | None = None
) -> Ed25519PrivateKey | None:
    """A replica's key. Refuses one that is not listed under its name, or has ended."""
    if (path := config.signing_key) is None:
        return None
    try:
        key = load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError) as error:
        raise ConcordanceError(f"{path} is not an unencrypted PEM key") from error
    book = book or AddressBook(config.consortium, config.tls.authority, config.data_dir)
    keys = *config.consortium.keys, *book.consortium.keys, *book.former
    listed = {each.key: each.is_ended for each in keys if each.name == config.name}
    if not config.is_replica:
        raise ConcordanceError(f"[consortium] lists no hub named {config.name}")
    if isinstance(key, Ed25519PrivateKey) and public_half(key) in listed:
        if listed[public_half(key)]:
            raise ConcordanceError(f"the authority has ended the key in {path}; {_NEWEST_KIT}")
        return key
    raise ConcordanceError(
        f"{path} is not the signing key that [consortium] lists for {config.name}; {_NEWEST_KIT}"
    )


def read_secret(config: HubConfig) -> bytes:
    """The secret that all hubs share. Refuses one that is too short."""
    secret = config.secret.read_bytes()
    if len(secret) < _SHORTEST_SECRET_BYTES:
        raise ConcordanceError(f"{config.secret} needs {_SHORTEST_SECRET_BYTES} bytes or more")
    return secret


def digest_of_secret(secret: bytes) -> bytes:
    """By which two hubs find out whether they have the same."""
    return hmac.digest(secret, b"same secret", "sha256")[:8]
