"""Reading a replica's signing key and shared secret, at its start and in `doctor`."""

import hmac

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from concordance.errors import ConcordanceError
from concordance.hub.config import HubConfig

_SHORTEST_SECRET_BYTES = 16


def read_signing_key(config: HubConfig) -> Ed25519PrivateKey | None:
    """A replica's key. Refuses one that `[consortium]` doesn't list under its name."""
    if (path := config.signing_key) is None:
        return None
    try:
        key = load_pem_private_key(path.read_bytes(), password=None)
    except (ValueError, TypeError) as error:
        raise ConcordanceError(f"{path} is not an unencrypted PEM key") from error
    listed = {hub.name: hub.signing_key for hub in config.consortium.hubs}.get(config.name)
    if listed is None:
        raise ConcordanceError(f"[consortium] lists no hub named {config.name}")
    if isinstance(key, Ed25519PrivateKey) and key.public_key().public_bytes_raw().hex() == listed:
        return key
    raise ConcordanceError(
        f"{path} is not the signing key that [consortium] lists for {config.name}"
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
