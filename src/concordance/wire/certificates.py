"""Keys, signing requests and certificates, with no files involved."""

import ipaddress
from collections.abc import Iterable
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.types import (
    CertificateIssuerPublicKeyTypes,
    CertificatePublicKeyTypes,
    PrivateKeyTypes,
    PublicKeyTypes,
)
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from concordance.wire.tls import KEY_NUMBER_BYTES, Identity, key_number

DEFAULT_DAYS = 365
_AUTHORITY_DAYS = 20 * 365
BACKDATING = timedelta(hours=1)  # a peer whose clock is behind accepts a fresh certificate
_PURPOSES = {
    "hub": [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH],
    "node": [ExtendedKeyUsageOID.CLIENT_AUTH],  # so that a hospital cannot pose as a hub's HTTPS
    "ticket": [ExtendedKeyUsageOID.CLIENT_AUTH],
}

Key = ec.EllipticCurvePrivateKey


def new_key() -> Key:
    """P-256, as browsers do not accept Ed25519 certificates."""
    return ec.generate_private_key(ec.SECP256R1())


def key_pem(key: PrivateKeyTypes) -> bytes:
    """The private key as unencrypted PKCS #8, in PEM."""
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def pem(signed: x509.Certificate | x509.CertificateSigningRequest) -> bytes:
    """The certificate or request in PEM."""
    return signed.public_bytes(serialization.Encoding.PEM)


def key_digest(key: PublicKeyTypes) -> str:
    """Short enough to compare over the telephone."""
    return key_number(key).to_bytes(KEY_NUMBER_BYTES).hex("-", 2)


def name_and_role(signed: x509.Certificate | x509.CertificateSigningRequest) -> tuple[str, str]:
    """The subject's common name and organisational unit. One that is missing is empty.

    The first of each counts, as on a link.
    """
    subject = {part.oid: str(part.value) for part in reversed(list(signed.subject))}
    return subject.get(NameOID.COMMON_NAME, ""), subject.get(NameOID.ORGANIZATIONAL_UNIT_NAME, "")


def new_request(name: str, key: Key) -> x509.CertificateSigningRequest:
    """A node's request to have this key signed under this name."""
    builder = x509.CertificateSigningRequestBuilder().subject_name(_subject(name, "node"))
    return builder.sign(key, hashes.SHA256())


def requested(request_pem: bytes) -> tuple[str, CertificatePublicKeyTypes]:
    """The name and key in a stranger's signing request. ValueError ends a sentence about it."""
    try:
        request = x509.load_pem_x509_csr(request_pem)
        name, key = name_and_role(request)[0], request.public_key()
        is_signed = request.is_signature_valid
    except Exception:  # fields are parsed as they are read, and fail with errors of many types
        raise ValueError("is not a signing request in PEM form") from None
    if not is_signed:
        raise ValueError("was not signed by the key that it holds")
    return name, key


def new_authority(consortium_id: str, key: Key) -> x509.Certificate:
    """A self-signed certificate that can sign for hubs and nodes, but no other authority."""
    subject = _subject(f"Concordance {consortium_id}", "authority")
    return (
        _builder(subject, key.public_key(), _AUTHORITY_DAYS, signs_certificates=True)
        .issuer_name(subject)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .sign(key, hashes.SHA256())
    )


def new_certificate(
    authority: x509.Certificate,
    authority_key: Key,
    *,
    name: str,
    role: str,
    key: CertificateIssuerPublicKeyTypes,
    hosts: Iterable[str],
    days: int,
    start_s: int | None = None,
) -> x509.Certificate:
    """Signs a hub's or node's key, for its role's purposes and for these hosts."""
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(authority_key.public_key())
    builder = (
        _builder(_subject(name, role), key, days, signs_certificates=False, start_s=start_s)
        .issuer_name(authority.subject)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(_PURPOSES[role]), critical=False)
        .add_extension(issuer, critical=False)
    )
    if names := [_host_name(host) for host in hosts]:
        builder = builder.add_extension(x509.SubjectAlternativeName(names), critical=False)
    return builder.sign(authority_key, hashes.SHA256())


def new_anchor(replica: str, key: Ed25519PublicKey) -> x509.Certificate:
    """Lets TLS trust a replica's key to sign for nodes. Its own signature is never read."""
    unit = x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, "node")
    permitted = [x509.DirectoryName(x509.Name([unit]))]
    return (
        _builder(_subject(replica, "replica"), key, _AUTHORITY_DAYS, True, start_s=0)
        .issuer_name(_subject(replica, "configuration"))
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(x509.NameConstraints(permitted, None), critical=True)
        .sign(new_key(), hashes.SHA256())
    )


def new_descendant(
    ticket: Identity,
    replica: str,
    replica_key: Ed25519PrivateKey,
    *,
    role: str,
    key: ec.EllipticCurvePublicKey,
    days: int,
) -> x509.Certificate:
    """Signs a key for a ticket's holder, with the first ticket's serial number and start."""
    invitation = x509.NameAttribute(
        NameOID.SERIAL_NUMBER, f"{ticket.invitation or ticket.serial:x}"
    )
    subject = x509.Name([*_subject(ticket.name, role), invitation])
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(replica_key.public_key())
    return (
        _builder(subject, key, days, False, start_s=ticket.valid_from_s)
        .issuer_name(_subject(replica, "replica"))
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.ExtendedKeyUsage(_PURPOSES[role]), critical=False)
        .add_extension(issuer, critical=False)
        .sign(replica_key, None)
    )


def _builder(
    subject: x509.Name,
    key: CertificateIssuerPublicKeyTypes,
    days: int,
    signs_certificates: bool,
    start_s: int | None = None,
) -> x509.CertificateBuilder:
    """Strict verification, the default since Python 3.13, wants key usage and key identifiers."""
    now = datetime.now(UTC)
    start = now - BACKDATING if start_s is None else datetime.fromtimestamp(start_s, UTC)
    usage = x509.KeyUsage(
        digital_signature=not signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=signs_certificates,
        crl_sign=signs_certificates,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key)
        .serial_number(x509.random_serial_number())
        .not_valid_before(start)
        .not_valid_after(now + timedelta(days=days))
        .add_extension(usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _subject(name: str, role: str) -> x509.Name:
    return x509.Name(
        [
            x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role),
            x509.NameAttribute(NameOID.COMMON_NAME, name),
        ]
    )


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host.encode("idna").decode())
