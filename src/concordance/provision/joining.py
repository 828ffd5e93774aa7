"""How a hospital joins: it makes a key and a request, and the operator signs the request."""

from pathlib import Path

from cryptography import x509

from concordance.errors import ConcordanceError
from concordance.node.config import NodeConfig
from concordance.provision.authority import KIT_FILES, Authority
from concordance.provision.plan import check_name
from concordance.provision.storage import write_file, write_settings
from concordance.wire import certificates

NODE_CONFIG = "node.toml"


def make_request(directory: Path, name: str) -> Path:
    """At the hospital: write a key, which stays there, and return the request to send."""
    request, key_path = directory / f"{check_name(name)}.csr", directory / KIT_FILES.key
    if key_path.exists():
        raise ConcordanceError(f"{key_path} already exists; name another folder for a new key")
    key = certificates.new_key()
    write_file(key_path, certificates.key_pem(key), private=True)
    write_file(request, certificates.pem(certificates.new_request(name, key)))
    return request


def sign_request(
    authority: Authority,
    path: Path,
    days: int = certificates.DEFAULT_DAYS,
    *,
    # Lets a known hospital replace a lost or stolen key; the gain was not measured. Off because one
    # hospital could otherwise take another's seat. Turn it on once you have checked that the
    # hospital did send the request. See journal/provisioning.md.
    new_key: bool = False,
) -> x509.Certificate:
    """At the operator: write the hospital's kit. Only the name and key come from the request."""
    try:
        name, key = certificates.requested(path.read_bytes())
    except ValueError as error:
        raise ConcordanceError(f"{path} {error}") from None
    name = check_name(name)
    if authority.role(name) == "hub":
        raise ConcordanceError(f"{path} asks for {name}, which is a hub's name")
    # Otherwise one hospital could take over another's seat by asking for its name.
    known = authority.issued(name) or authority.revoked(name)
    if known and known[-1].public_key() != key and not new_key:
        raise ConcordanceError(
            f"{name} is known by another key; if that hospital did send this, add --new-key"
        )
    certificate = authority.issue(name, key, days)
    config_path = authority.kit(name) / NODE_CONFIG
    if not config_path.exists():
        config = NodeConfig(
            name=name, data_dir=Path("data"), tls=KIT_FILES, consortium=authority.consortium
        )
        write_settings(config_path, config)
    return certificate
