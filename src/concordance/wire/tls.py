"""Mutual TLS. The certificate is the identity: its common name is the name, its unit the role."""

import hashlib
import logging
import ssl
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import PublicKeyTypes
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from msgspec import Struct

from concordance.errors import ConcordanceError

log = logging.getLogger(__name__)

# Given none at all, OpenSSL asks the terminal for an encrypted key's, and the loop stands still.
NO_PASSWORD = "-"
KEY_NUMBER_BYTES = 16
EXPIRY_WARNING_DAYS = 30
APPLYING = "concordance-apply"  # the protocol (ALPN) of a link that asks for a certificate


class TlsFiles(Struct, frozen=True, forbid_unknown_fields=True):
    """The `[tls]` table: the authority to trust, and this process's certificate and key."""

    authority: Path
    certificate: Path
    key: Path


@dataclass(frozen=True)
class Identity:
    """Who a peer is, according to its certificate."""

    name: str
    role: str  # "hub" or "node"
    serial: int
    expires_s: int
    key: int | None = None  # see `key_number`
    valid_from_s: int = 0
    invitation: int | None = None  # the serial number of the one that it descends from
    is_applying: bool = False  # the link is not for questions: see tickets.py
    # If a replica signed it: what was signed, and the signature.
    by_replica: tuple[bytes, bytes] | None = field(default=None, repr=False)


def key_number(key: PublicKeyTypes) -> int:
    """The start of a public key's hash. A revocation may name it in place of a serial number."""
    encoded = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return int.from_bytes(hashlib.sha256(encoded).digest()[:KEY_NUMBER_BYTES])


def identify(certificate: dict[str, Any], link: ssl.SSLObject | None = None) -> Identity:
    """Read a verified peer certificate, as `ssl` gives it. Only its link has the key."""
    encoded = link and link.getpeercert(True)
    # The first of each kind counts, since only the first unit is bound by a replica's constraints.
    subject = dict(pair for part in reversed(certificate["subject"]) for pair in part)
    issuer = dict(pair for part in reversed(certificate.get("issuer", ())) for pair in part)
    parsed = x509.load_der_x509_certificate(encoded) if encoded else None
    is_by_replica = issuer.get("organizationalUnitName") != "authority"
    return Identity(
        name=subject.get("commonName", ""),
        role=subject.get("organizationalUnitName", ""),
        serial=int(certificate["serialNumber"], 16),
        expires_s=int(ssl.cert_time_to_seconds(certificate["notAfter"])),
        valid_from_s=int(ssl.cert_time_to_seconds(certificate["notBefore"])),
        key=key_number(parsed.public_key()) if parsed else None,
        invitation=int(subject["serialNumber"], 16) if "serialNumber" in subject else None,
        is_applying=link is not None and link.selected_alpn_protocol() == APPLYING,
        by_replica=(parsed.tbs_certificate_bytes, parsed.signature)
        if parsed and is_by_replica
        else None,
    )


def stamp_of(*paths: Path) -> list[tuple[int, int]]:
    """Changes when any of the files does."""
    return [(each.st_ino, each.st_mtime_ns) for each in map(Path.stat, paths)]


@dataclass(frozen=True)
class Introduction:
    """What a process does with statements of addresses.py as a link opens, before all else."""

    show: Callable[[], str] = str  # to a hub
    hear: Callable[[str], None] = lambda statement: None  # it may raise `Violation`


class Credentials:
    """One process's TLS contexts, which follow its files so that a renewal needs no restart."""

    def __init__(self, files: TlsFiles, signers: Iterable[x509.Certificate] = ()) -> None:
        """Those who dial this process may also be vouched for by `signers`."""
        self.trust(signers)
        self.introduction = Introduction()
        self._files = files
        self._problem: str | None = None
        try:
            self._load()
        except OSError as error:
            raise ConcordanceError(
                f"cannot load {files.certificate} with {files.key} and {files.authority}: {error}"
            ) from error

    def trust(self, signers: Iterable[x509.Certificate]) -> None:
        """Takes these in place of the earlier signers, at the next `refresh`."""
        self._signers = b"".join(each.public_bytes(Encoding.DER) for each in signers)
        self._stamp: object = None

    def refresh(self, files: TlsFiles | None = None) -> bool:
        """Take up changed or other files, and say whether there were any."""
        self._files = files or self._files
        try:
            if self._read_stamp() == self._stamp:
                return False
            self._load()
        except OSError as error:
            # A certificate may be copied in a moment before its key.
            if str(error) != self._problem:
                log.warning("keeping the old certificate, as the new one does not load: %s", error)
            self._problem = str(error)
            return False
        log.info("loaded a new certificate")
        return True

    def _load(self) -> None:
        stamp = self._read_stamp()
        certificate_pem = self._files.certificate.read_bytes()
        self.server, self.client = (
            self._context(ssl.PROTOCOL_TLS_SERVER),
            self._context(ssl.PROTOCOL_TLS_CLIENT),
        )
        self.server.set_alpn_protocols([APPLYING])
        self.server.num_tickets = 0  # a resumed session would skip the certificate check
        self.certificate_pem = certificate_pem  # the one in use, which the file may no longer be
        self._stamp, self._problem = stamp, None

    def _read_stamp(self) -> object:
        files = self._files
        return files, stamp_of(files.authority, files.certificate, files.key)

    def _context(self, side: "ssl._SSLMethod") -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.check_hostname = False  # a link checks the name and role instead, not the address
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_verify_locations(self._files.authority)
        if self._signers and side == ssl.PROTOCOL_TLS_SERVER:
            context.load_verify_locations(cadata=self._signers)
            context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.load_cert_chain(self._files.certificate, self._files.key, NO_PASSWORD)
        return context
