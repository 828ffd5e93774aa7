"""Checks that need no network: keys, certificates, the disk and the scorer."""

import multiprocessing
import shutil
import ssl
import stat
import tempfile
import time
from datetime import UTC, datetime, timedelta
from multiprocessing.pool import ThreadPool
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from concordance.hub.config import HubConfig
from concordance.hub.keys import read_secret, read_signing_key
from concordance.node import snapshots
from concordance.node.config import DEFAULT_MIN_PATIENTS, NodeConfig
from concordance.node.scorer import open_configured
from concordance.provision.certificates import name_and_role
from concordance.provision.doctor.results import Verdicts
from concordance.provision.storage import read_certificate, read_key
from concordance.wire.tls import EXPIRY_WARNING_DAYS, NO_PASSWORD, TlsFiles

_LOW_DISK_BYTES = 1 << 30
_SCORER_LIMIT_S = 60.0  # the longest deadline
_PROBE = ("fever and a cough for three days", ["influenza", "pneumonia"])


def identity(files: TlsFiles, name: str, role: str) -> Verdicts:
    certificate, authority = read_certificate(files.certificate), read_certificate(files.authority)
    holder, held_role = name_and_role(certificate)
    if (holder, held_role) != (name, role):
        yield "problem", f"{files.certificate} is for {held_role} {holder!r}, not {role} {name}"
    elif read_key(files.key).public_key() != certificate.public_key():
        yield "problem", f"{files.key} is not the key of {files.certificate}"
    elif not _signed_by(certificate, authority):
        yield "problem", f"{files.certificate} was not signed by {files.authority}"
    else:
        yield "ok", f"{role} {name}, with its key, signed by the authority"


def validity(path: Path) -> Verdicts:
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
    mode = stat.S_IMODE(path.stat().st_mode)
    if mode & stat.S_IRWXO:
        yield "problem", f"{path} is open to every user (mode {mode:o}); run chmod 600 on it"
    elif mode & stat.S_IRWXG:
        yield "warning", f"{path} is open to its group (mode {mode:o})"
    else:
        yield "ok", f"{path.name} is private"


def hub_keys(config: HubConfig) -> Verdicts:
    read_signing_key(config)
    read_secret(config)
    yield "ok", "the signing key is the one that nodes expect"


def https_certificate(certificate: Path, key: Path) -> Verdicts:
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


def privacy_floor(config: NodeConfig) -> Verdicts:
    floor = config.scorer.options.get("min_patients", config.min_patients)
    if isinstance(floor, int) and floor < DEFAULT_MIN_PATIENTS:
        yield "warning", f"min_patients is {floor}: scores could reveal one patient's diagnosis"
    else:
        yield "ok", f"min_patients is {floor}"


def scorer(config: NodeConfig) -> Verdicts:
    found = snapshots.listed(config.data_dir)
    if config.corpus and not config.corpus.exists():
        yield "problem", f"the corpus {config.corpus} does not exist"
    elif config.corpus and not found:
        yield "warning", f"not tried: {config.corpus} is indexed when the node first starts"
    else:
        for older in found[:-1]:  # the node opens them all, and won't start if one is damaged
            open_configured(config, older)
        yield from _try_scorer(config, found[-1] if found else None)


def _try_scorer(config: NodeConfig, snapshot: Path | None) -> Verdicts:
    opened = open_configured(config, snapshot)
    started_s = time.monotonic()
    try:
        with ThreadPool(1) as thread:  # a daemon, so a scorer that hangs can be left behind
            weights = thread.apply_async(opened.scorer.score, _PROBE).get(_SCORER_LIMIT_S)
        opened.support(weights, len(_PROBE[1]))
    except multiprocessing.TimeoutError:
        yield "problem", f"{config.scorer.factory} gave no scores within {_SCORER_LIMIT_S:g} s"
    except Exception as error:  # a plug-in may raise anything
        yield "problem", f"{config.scorer.factory} failed on a trial question: {error!r}"
    else:
        yield "ok", f"scored a trial question in {1000 * (time.monotonic() - started_s):,.0f} ms"


def _signed_by(certificate: x509.Certificate, authority: x509.Certificate) -> bool:
    try:
        certificate.verify_directly_issued_by(authority)
    except (ValueError, TypeError, InvalidSignature):
        return False
    return True
