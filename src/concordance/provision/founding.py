"""Founding a consortium: its authority, a kit for each hub, and the first two tokens."""

import secrets
import shutil
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.client.profile import Profile
from concordance.errors import ConcordanceError
from concordance.hub.config import AuditConfig, HubConfig, TokenEntry
from concordance.hub.keys import public_half
from concordance.hub.ledger.callers.tokens import hash_token, new_token
from concordance.provision.authority import KIT_FILES, Authority
from concordance.provision.plan import HubPlan
from concordance.provision.storage import write_file, write_settings
from concordance.wire import certificates
from concordance.wire.api import Role
from concordance.wire.consortium import Consortium, HubEntry

PROFILE = "client.toml"
HUB_CONFIG = "hub.toml"
SECRET = Path("secret")
DATA = Path("data")
AUDIT = DATA / "audit"
MAX_HUBS = 9
SIGNING_KEY = Path("signing.key")
_KEEP_REPLIES_DAYS = 7


def found(
    directory: Path, hubs: Sequence[HubPlan], days: int = certificates.DEFAULT_DAYS
) -> Authority:
    """Writes the authority, the hubs' kits and the operator's profile into a new folder."""
    _check(directory, hubs)
    try:
        return _found(directory, hubs, days)
    except FileExistsError:  # another run's, which must stay
        raise
    except BaseException:  # none of these was there before, and they would block the next try
        for name in ("authority", "kits"):
            shutil.rmtree(directory / name, ignore_errors=True)
        with suppress(OSError):
            (directory / PROFILE).unlink()
        raise


def _found(directory: Path, hubs: Sequence[HubPlan], days: int) -> Authority:
    signing_keys = {hub.name: Ed25519PrivateKey.generate() for hub in hubs}
    entries = tuple(_entry(hub, signing_keys[hub.name]) for hub in hubs)
    authority = Authority.create(directory, Consortium(secrets.token_hex(16), entries))
    tokens = _write_profile(authority)
    secret = secrets.token_hex(32).encode()
    for hub in hubs:
        kit = authority.kit(hub.name)
        write_hub_keys(authority, hub.name, secret, days)
        write_file(kit / SIGNING_KEY, certificates.key_pem(signing_keys[hub.name]), private=True)
        write_settings(kit / HUB_CONFIG, _config(hub, authority.consortium, tokens))
    return authority


def write_hub_keys(authority: Authority, name: str, secret: bytes, days: int) -> None:
    """Puts a new key, its certificate and the hubs' secret in a hub's kit."""
    write_tls_key(authority, name, days)
    write_file(authority.kit(name) / SECRET, secret, private=True)


def write_tls_key(authority: Authority, name: str, days: int) -> None:
    """Puts a new key and its certificate in a hub's kit."""
    kit, key = authority.kit(name), certificates.new_key()
    authority.issue(name, key.public_key(), days)
    write_file(kit / KIT_FILES.key, certificates.key_pem(key), private=True)


def _check(directory: Path, hubs: Sequence[HubPlan]) -> None:
    if not 1 <= len(hubs) <= MAX_HUBS:
        raise ConcordanceError(f"a consortium has 1 to {MAX_HUBS} hubs, not {len(hubs)}")
    for field in ("name", "link_address", "url"):
        if len({getattr(hub, field) for hub in hubs}) < len(hubs):
            raise ConcordanceError(f"two hubs have the same {field}")
    for name in ("authority", "kits", PROFILE):
        if (directory / name).exists():
            raise ConcordanceError(f"{directory / name} already exists; name a new folder")


def _entry(hub: HubPlan, key: Ed25519PrivateKey) -> HubEntry:
    return HubEntry(hub.name, hub.link_address, hub.url, public_half(key))


def _write_profile(authority: Authority) -> tuple[TokenEntry, ...]:
    """The profile is the only place that holds the tokens' text. Hubs get their hashes."""
    tokens: dict[Role, str] = {"ask": new_token(), "admin": new_token()}
    urls = [hub.url for hub in authority.consortium.hubs]
    uses_tls = any(url.startswith("https:") for url in urls)
    ca_file = authority.certificate_path.resolve() if uses_tls else None
    profile = Profile(urls, tokens["ask"], tokens["admin"], ca_file)
    write_settings(authority.directory / PROFILE, profile, private=True)
    return tuple(TokenEntry(role, role, hash_token(token)) for role, token in tokens.items())


def _config(hub: HubPlan, consortium: Consortium, tokens: tuple[TokenEntry, ...]) -> HubConfig:
    return HubConfig(
        name=hub.name,
        data_dir=DATA,
        link_listen=hub.link_listen,
        http_listen=hub.http_listen,
        signing_key=SIGNING_KEY,
        secret=SECRET,
        tls=KIT_FILES,
        consortium=consortium,
        tokens=tokens,
        audit=AuditConfig(AUDIT, keep_replies_days=_KEEP_REPLIES_DAYS),
    )
