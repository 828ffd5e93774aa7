"""Checks that need no network: keys, certificates and the disk."""

import shutil
import ssl
import stat
import tempfile
import time
from collections.abc import Iterable
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from concordance.hub.config import HubConfig
from concordance.hub.keys import read_secret, read_signing_key
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, StandingOrders
from concordance.node import pausing, snapshots, troubles
from concordance.provision.doctor.results import Verdicts
from concordance.provision.storage import read_certificate, read_key
from concordance.wire.certificates import name_and_role
from concordance.wire.tls import EXPIRY_WARNING_DAYS, NO_PASSWORD, TlsFiles

_DELETING_S = 10.0  # that a snapshot's folder may go unchanged while it is deleted
_LOW_DISK_BYTES = 1 << 30


def identity(
    files: TlsFiles, name: str, role: str, signers: Iterable[x509.Certificate] = ()
) -> Verdicts:
    """Checks that the certificate has this name and role, fits the key and is the authority's."""
    certificate, authority = read_certificate(files.certificate), read_certificate(files.authority)
    holder, held_role = name_and_role(certificate)
    if (holder, held_role) != (name, role):
        yield "problem", f"{files.certificate} is for {held_role} {holder!r}, not {role} {name}"
    elif read_key(files.key).public_key() != certificate.public_key():
        yield "problem", f"{files.key} is not the key of {files.certificate}"
    elif not any(_signed_by(certificate, each) for each in (authority, *signers)):
        yield "problem", f"{files.certificate} was not signed by {files.authority}"
    else:
        yield "ok", f"{role} {name}, with its key, signed by the authority"


def validity(path: Path) -> Verdicts:
    """Checks that the certificate is valid now, and warns if it expires soon."""
    certificate, now = read_certificate(path), datetime.now(UTC)
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if now < start:
        yield "problem", f"{path} starts at {start:%Y-%m-%d %H:%M} UTC: is this clock behind?"
    elif now > end:
        yield "problem", f"{path} expired on {end:%Y-%m-%d}; it must be renewed"
    elif now > end - timedelta(days=EXPIRY_WARNING_DAYS):
        yield "warning", f"{path} expires on {end:%Y-%m-%d}; have it renewed"
    else:
        yield "ok", f"{path.name} is valid until {end:%Y-%m-%d}"


def permissions(path: Path) -> Verdicts:
    """Checks that only its owner can use a secret file."""
    mode = stat.S_IMODE(path.stat().st_mode)
    if mode & stat.S_IRWXO:
        yield "problem", f"{path} is open to every user (mode {mode:o}); run chmod 600 on it"
    elif mode & stat.S_IRWXG:
        yield "warning", f"{path} is open to its group (mode {mode:o})"
    else:
        yield "ok", f"{path.name} is private"


def hub_keys(config: HubConfig) -> Verdicts:
    """Checks the hub's signing key and secret, as its start would."""
    if (secret := read_secret(config)) != secret.strip():
        advice = "hubs link only if theirs are the same to the last byte"
        yield "warning", f"{config.secret} begins or ends with a space or a line break; {advice}"
    if read_signing_key(config):
        yield "ok", "the signing key is the one that nodes expect"
    else:
        yield "ok", "this hub only answers, so it has no signing key"


def https_certificate(certificate: Path, key: Path) -> Verdicts:
    """Checks that the certificate loads with its key, and is valid now."""
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(certificate, key, NO_PASSWORD)
    except OSError as error:
        yield "problem", f"{certificate} does not load with {key}: {error}"
    else:
        yield from validity(certificate)


def disk(folder: Path) -> Verdicts:
    """The folder need not exist yet, if it can be made."""
    existing = next(path for path in (folder, *folder.parents) if path.exists())
    try:
        tempfile.TemporaryFile(dir=existing).close()
    except OSError as error:
        yield "problem", f"can't write in {existing}: {error.strerror}"
        return
    free = shutil.disk_usage(existing).free
    yield "ok" if free > _LOW_DISK_BYTES else "warning", f"{free / 2**30:,.1f} GiB free in {folder}"


def stored_orders(data_dir: Path) -> Verdicts:
    """Reads the standing orders and the confirmed diagnoses, as the hub's start would."""
    for folder in data_dir, data_dir / CONFIRMATIONS_FOLDER:
        StandingOrders(folder)
    yield "ok", "any standing orders and confirmed diagnoses can be read"


def node_state(data_dir: Path) -> Verdicts:
    """Reports whatever keeps the node from counting, and notes that should be gone."""
    if pausing.has_pause(data_dir):
        yield "problem", "this node is paused; run `concordance node resume` to end that"
    for trouble in troubles.read(data_dir):
        yield "problem", trouble
    for path in snapshots.half_deleted(data_dir):
        with suppress(FileNotFoundError):
            if time.time() - path.stat().st_ctime > _DELETING_S:
                yield "problem", f"{path} holds old notes, and could not be deleted; delete it"
            else:
                yield "warning", f"{path} holds old notes, and is not deleted yet"


def _signed_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True
