"""The operator's folder: the certificate authority, and a ledger of what it has signed.

authority/consortium.toml            the public facts
authority/authority.crt, .key
authority/addresses.json             the last statement of hubs, which each hub's kit has too
authority/issued/NAME/SERIAL.crt     every certificate, so that it can be renewed or revoked
authority/revoked/NAME/SERIAL.crt    its key is never signed again
kits/NAME/                           what is sent to a hub's or a hospital's host
invitations/NAME.invitation          what is sent to a hospital that joins by itself
"""

import fcntl
import os
import secrets
import time
from collections.abc import Callable, Container, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec, rsa
from cryptography.hazmat.primitives.asymmetric.types import PublicKeyTypes
from msgspec import Struct, json

from concordance.client.profile import check_url
from concordance.durable import make_folder, sync_path
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.provision.plan import check_name
from concordance.provision.storage import read_certificate, read_key, write_file, write_settings
from concordance.wire import authority_word, certificates, tickets
from concordance.wire.addresses import FILE_NAME, AddressBook, Addresses, Place, sign_addresses
from concordance.wire.consortium import Consortium, SigningKey
from concordance.wire.tls import TlsFiles

KIT_FILES = TlsFiles(Path("authority.crt"), Path("tls.crt"), Path("tls.key"))
_MIN_RSA_BITS = 2048
_MOST_LEAD_S = 60  # of an invitation's start, in case an earlier one's clock was wrong

Tell = Callable[[Addresses], object]  # has the replicas save a statement, or raises
Keys = tuple[tuple[SigningKey, ...], tuple[SigningKey, ...]]  # the present ones, and the former
_TOKEN_S = 4 * 3_600  # enough for a slow calibration


class _Facts(Struct, forbid_unknown_fields=True):
    format: Literal[1]
    consortium: Consortium


class Authority:
    """Owns the operator's folder: the signing key, the ledger of certificates and the kits."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._folder = directory / "authority"
        if not self.is_in(directory):
            raise ConcordanceError(f"{directory} is not a folder that `consortium init` made")
        self.certificate_path = self._folder / "authority.crt"
        self._read_hubs()

    def _read_hubs(self) -> None:
        self.consortium = read_settings(self._folder / "consortium.toml", _Facts).consortium
        self.book = AddressBook(self.consortium, self.certificate_path, self._folder)

    @staticmethod
    def is_in(directory: Path) -> bool:
        """Whether this is an operator's folder, which this user may read."""
        return os.access(directory / "authority" / "consortium.toml", os.R_OK)

    @classmethod
    def create(cls, directory: Path, consortium: Consortium) -> "Authority":
        """Makes a new key and certificate in the folder. It never overwrites an authority."""
        folder = directory / "authority"
        make_folder(directory)
        folder.mkdir(mode=0o700)  # never over another authority
        sync_path(directory)
        key = certificates.new_key()
        certificate = certificates.new_authority(consortium.id, key)
        write_file(folder / "authority.key", certificates.key_pem(key), private=True)
        write_file(folder / "authority.crt", certificates.pem(certificate))
        write_settings(folder / "consortium.toml", _Facts(1, consortium))
        return cls(directory)

    def kit(self, name: str) -> Path:
        """The folder for this hub's or node's kit. Refuses a name that is not valid."""
        return self.directory / "kits" / check_name(name)

    def role(self, name: str) -> str:
        """`hub` if there is a hub of this name, and otherwise `node`."""
        return "hub" if name in self.book.hubs else "node"

    def issue(self, name: str, key: PublicKeyTypes, days: int) -> x509.Certificate:
        """Sign a key, enter the certificate in the ledger, and put it in the kit."""
        if not isinstance(key, ec.EllipticCurvePublicKey | rsa.RSAPublicKey):
            raise ConcordanceError(f"the key of {name} must be ECDSA or RSA")
        if isinstance(key, rsa.RSAPublicKey) and key.key_size < _MIN_RSA_BITS:
            raise ConcordanceError(f"the RSA key of {name} has under {_MIN_RSA_BITS} bits")
        if any(revoked.public_key() == key for revoked in self.revoked("*")):
            raise ConcordanceError(f"this key was revoked; {name} must make a new one")
        authority = read_certificate(self.certificate_path)
        urls = [hub.url for hub in self.book.hubs.values() if hub.name == name]
        for url in urls:
            check_url(url)
        certificate = certificates.new_certificate(
            authority,
            self._read_key(),
            name=name,
            role=self.role(name),
            key=key,
            hosts=[host for url in urls if (host := urlsplit(url).hostname)],
            days=days,
            start_s=self._first_start_s(name, key),
        )
        kit = self.kit(name)
        write_file(self._entry("issued", name, certificate), certificates.pem(certificate))
        # A running node dials again for each file that changes, and is missing meanwhile.
        kept, authority_pem = kit / KIT_FILES.authority, certificates.pem(authority)
        if not kept.exists() or kept.read_bytes() != authority_pem:
            write_file(kept, authority_pem)
        write_file(kit / KIT_FILES.certificate, certificates.pem(certificate))
        return certificate

    def invite(self, name: str, key: certificates.Key, days: int) -> x509.Certificate:
        """Sign a hospital's first ticket, and enter it in the ledger so that it can be revoked."""
        # Hubs tell which of two invitations is the later by its start, in whole seconds.
        starts_s = [int(each.not_valid_before_utc.timestamp()) + 1 for each in self.issued(name)]
        start_s = int(time.time() - certificates.BACKDATING.total_seconds())
        ticket = certificates.new_certificate(
            read_certificate(self.certificate_path),
            self._read_key(),
            name=name,
            role=tickets.ROLE,
            key=key.public_key(),
            hosts=(),
            days=days,
            start_s=min(max([start_s, *starts_s]), start_s + _MOST_LEAD_S),
        )
        write_file(self._entry("issued", name, ticket), certificates.pem(ticket))
        return ticket

    def renew(self, name: str, days: int) -> x509.Certificate:
        """Sign the newest key again, so that only a public file has to travel."""
        issued = self.issued(check_name(name))
        if not issued:
            raise ConcordanceError(f"{name} has no certificate to renew, or it was revoked")
        if certificates.name_and_role(issued[-1])[1] == tickets.ROLE:
            raise ConcordanceError(
                f"{name} was invited, and renews by itself; if it can't, invite it with --again"
            )
        if certificates.name_and_role(issued[-1])[1] != self.role(name):
            raise ConcordanceError(f"{name} is no longer one of the hubs")
        return self.issue(name, issued[-1].public_key(), days)

    @contextmanager
    def changing_hubs(self) -> Iterator[None]:
        """Refuses a second change meanwhile: each signs the whole list, undoing the other."""
        descriptor = os.open(self._folder, os.O_RDONLY)
        try:
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise ConcordanceError(
                    f"another command is changing the hubs in {self.directory}, so nothing was "
                    "changed; run this again when it has ended"
                ) from None
            self._read_hubs()
            yield
        finally:
            os.close(descriptor)

    def readdress(
        self, places: Iterable[Place], tell: Tell | None = None, keys: Keys | None = None
    ) -> Addresses:
        """Sign a new statement of the hubs' addresses, and record it once `tell` has returned.

        So a change that was refused is no part of the next one. Without `keys`, they stay.
        """
        # The clock keeps numbers rising after a restore of both the hubs and this folder.
        number = max(self.book.number + 1, int(time.time() * 1e6))
        last = self.book.statement
        keys = keys or ((last.replicas, last.former) if last else ((), ()))
        addresses = sign_addresses(self.consortium, number, places, self._read_key(), *keys)
        if tell:
            tell(addresses)
        return self.record(addresses)

    def record(self, addresses: Addresses) -> Addresses:
        """Takes a statement that the hubs have. It goes into the kit of each hub that it keeps."""
        write_file(self._folder / FILE_NAME, json.encode(addresses))
        self.book = AddressBook(self.consortium, self.certificate_path, self._folder)
        self.consortium = self.book.consortium
        write_settings(self._folder / "consortium.toml", _Facts(1, self.consortium))
        for kit in filter(Path.is_dir, map(self.kit, self.book.hubs)):
            write_file(kit / FILE_NAME, json.encode(addresses))
        return addresses

    def admin_token(self) -> str:
        """One that hubs honour before they know that their orders are current."""
        return self._signed("authority", str(int(time.time()) + _TOKEN_S))

    def clearance(self) -> str:
        """A new word to every node that it is to forget its pin."""
        return self._signed("clearance", secrets.token_hex(8))

    def revoke(self, name: str) -> list[x509.Certificate]:
        """Enter every certificate of a hospital as revoked, and return all that ever were."""
        if self.role(check_name(name)) == "hub":
            raise ConcordanceError(f"{name} is a hub, not a hospital")
        if not self.issued(name) and not self.revoked(name):
            raise ConcordanceError(f"{self.directory} has signed no certificate for {name}")
        for certificate in self.issued(name):
            write_file(self._entry("revoked", name, certificate), certificates.pem(certificate))
            self._entry("issued", name, certificate).unlink()
        return self.revoked(name)

    def revoked_beyond(self, serials: Container[str]) -> list[x509.Certificate]:
        """Hospitals' live certificates that are revoked here, but not among these serials."""
        return [
            each
            for each in self.revoked("*")
            if certificates.name_and_role(each)[1] != "hub"
            and f"{each.serial_number:x}" not in serials
            and _may_live(each)
        ]

    def issued(self, name: str) -> list[x509.Certificate]:
        """Those not revoked, oldest first. `name` may be `*`."""
        return self._ledger("issued", name)

    def revoked(self, name: str) -> list[x509.Certificate]:
        """The certificates of this name that the ledger holds as revoked."""
        return self._ledger("revoked", name)

    def _first_start_s(self, name: str, key: PublicKeyTypes) -> int | None:
        """A node's renewal keeps its start, so a revocation by name from any folder covers it.

        A hub's starts afresh, since browsers refuse a certificate with a long life.
        """
        issued = self.issued(name)
        if self.role(name) == "node" and issued and issued[-1].public_key() == key:
            latest_s = time.time() - certificates.BACKDATING.total_seconds()  # if a clock was wrong
            return int(min(issued[-1].not_valid_before_utc.timestamp(), latest_s))
        return None

    def _ledger(self, part: str, name: str) -> list[x509.Certificate]:
        paths = sorted(self._folder.glob(f"{part}/{name}/*.crt"), key=lambda p: p.stat().st_mtime)
        return sorted(map(read_certificate, paths), key=lambda each: each.not_valid_before_utc)

    def _entry(self, part: str, name: str, certificate: x509.Certificate) -> Path:
        return self._folder / part / name / f"{certificate.serial_number:x}.crt"

    def _signed(self, purpose: authority_word.Purpose, text: str) -> str:
        return authority_word.sign(purpose, text, self.consortium.id, self._read_key())

    def _read_key(self) -> certificates.Key:
        path = self._folder / "authority.key"
        key = read_key(path)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise ConcordanceError(f"{path} is not the key that `consortium init` made")
        return key


def _may_live(certificate: x509.Certificate) -> bool:
    """One that has expired may live on in its renewals."""
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    return (
        end.timestamp() > time.time()
        or tickets.is_renewable(start.timestamp(), end.timestamp())
        or certificates.name_and_role(certificate)[1] == tickets.ROLE
    )
