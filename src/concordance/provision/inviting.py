"""Joining by invitation: the operator writes one file, and the hospital spends it."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from msgspec import Struct
from msgspec.structs import replace

from concordance.durable import make_folder
from concordance.errors import ConcordanceError
from concordance.files.settings import read_settings
from concordance.node import renewing
from concordance.node.config import IDENTITY, NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.provision.authority import KIT_FILES, Authority
from concordance.provision.joining import NODE_CONFIG
from concordance.provision.plan import check_name
from concordance.provision.storage import rewrite_settings, write_file, write_settings
from concordance.wire import certificates
from concordance.wire.addresses import AddressBook
from concordance.wire.consortium import Consortium
from concordance.wire.tickets import Verdict
from concordance.wire.tls import TlsFiles


class Invitation(Struct, forbid_unknown_fields=True):
    """All that a hospital needs to join. Until it is spent, it is a secret."""

    format: Literal[1]
    authority: str  # in PEM. No hub that lacks its signature is told anything.
    ticket: str  # and its key
    consortium: Consortium


def invite(
    authority: Authority,
    names: Sequence[str],
    days: int,
    *,
    # Lets a known hospital replace its key or a lapsed invitation; the gain was not measured. Off
    # because a slip would give one hospital another's seat. See journal/invitations.md.
    again: bool = False,
) -> list[Path]:
    """At the operator: writes an invitation for each name, or for none. No hub need be running."""
    for name, times in Counter(name.lower() for name in names).items():
        if times > 1:
            raise ConcordanceError(f"{name} is listed {times} times")
    for name in map(check_name, names):
        known = authority.issued(name) + authority.revoked(name)
        if authority.role(name) == "hub" or (name, "hub") in map(certificates.name_and_role, known):
            raise ConcordanceError(f"{name} is a hub's name")
        if known and not again:
            raise ConcordanceError(f"{name} is already known; to invite it anew, add --again")
    paths = [authority.directory / "invitations" / f"{name}.invitation" for name in names]
    pinned = authority.certificate_path.read_text()
    for name, path in zip(names, paths, strict=True):
        key = certificates.new_key()
        ticket = certificates.pem(authority.invite(name, key, days)) + certificates.key_pem(key)
        invitation = Invitation(1, pinned, ticket.decode(), authority.consortium)
        write_settings(path, invitation, private=True)
    return paths


def join(directory: Path, path: Path, proxy: str | None = None) -> tuple[str, Verdict]:
    """At the hospital: makes a key, has it signed, and writes the kit. Returns the node's name.

    A node that is already in the folder keeps its settings and data.
    """
    invitation, name = _read_invitation(path)
    old, config = _settings(directory, name, invitation, proxy)
    make_folder(config.tls.key.parent, 0o700)
    ticket = config.tls.key.with_name("invitation.pem")
    write_file(ticket, invitation.ticket.encode(), private=True)
    try:
        config, verdict = _spend(TlsFiles(config.tls.authority, ticket, ticket), config, invitation)
    except ConcordanceError as error:
        raise ConcordanceError(f"no hub accepted {path}. {error}") from None
    finally:
        ticket.unlink()
    _save(directory / NODE_CONFIG, old, config)
    return name, verdict


def prepare(directory: Path, path: Path, proxy: str | None = None) -> NodeConfig:
    """The settings that `join` would write. It reaches no hub, and the invitation stays unspent.

    A new node's are saved now, since its notes may need some changed before it joins.
    """
    invitation, name = _read_invitation(path)
    old, config = _settings(directory, name, invitation, proxy)
    if old is None:
        _save(directory / NODE_CONFIG, old, config)
    return config


def _settings(
    directory: Path, name: str, invitation: Invitation, proxy: str | None
) -> tuple[NodeConfig | None, NodeConfig]:
    """Any that the folder has, and those that it will have."""
    config_path, identity = directory / NODE_CONFIG, directory.resolve() / IDENTITY
    old = read_settings(config_path, NodeConfig) if config_path.exists() else None
    if old and (old.name, old.consortium.id) != (name, invitation.consortium.id):
        raise ConcordanceError(f"{config_path} is another node's; name another folder")
    if proxy and not proxy.startswith("http://"):
        raise ConcordanceError("--proxy must look like http://HOST:PORT")
    config = old or _first_config(directory.resolve(), name, invitation)
    try:
        tls = replace(config.tls, certificate=identity, key=identity)
        config = replace(config, tls=tls, proxy=proxy or config.proxy)
    except ValueError as error:
        raise ConcordanceError(str(error)) from None
    if old and (kept := ExclusionsFile.of(old).path) != ExclusionsFile.of(config).path:
        raise ConcordanceError(f"first set `exclusions` in {config_path} to {kept}")
    return old, config


def _save(config_path: Path, old: NodeConfig | None, config: NodeConfig) -> None:
    if old is None:
        write_settings(config_path, config, private=config.has_password)
    elif config != old:
        if config.has_password and config.proxy != old.proxy:
            config_path.chmod(0o600)
        rewrite_settings(config_path, config)


def _spend(
    ticket: TlsFiles, config: NodeConfig, invitation: Invitation
) -> tuple[NodeConfig, Verdict]:
    """Tries the node's own addresses first. If only the invitation's work, it takes those."""
    book = AddressBook(config.consortium, config.tls.authority, config.data_dir)
    try:
        return config, asyncio.run(renewing.spend(ticket, [config.tls.key], config, book))
    except ConcordanceError:
        if all(book.hubs.get(hub.name) == hub for hub in invitation.consortium.hubs):
            raise
    config = replace(config, consortium=invitation.consortium)
    book.consortium, book.hubs = config.consortium, {e.name: e for e in config.consortium.hubs}
    verdict = asyncio.run(renewing.spend(ticket, [config.tls.key], config, book))
    book.delete()  # hubs send the newest
    return config, verdict


def _first_config(directory: Path, name: str, invitation: Invitation) -> NodeConfig:
    tls = replace(KIT_FILES, authority=directory / KIT_FILES.authority)
    if tls.authority.exists() and tls.authority.read_text() != invitation.authority:
        raise ConcordanceError(f"{tls.authority} is another consortium's; name another folder")
    write_file(tls.authority, invitation.authority.encode())
    return NodeConfig(
        name=name, data_dir=directory / "data", tls=tls, consortium=invitation.consortium
    )


def _read_invitation(path: Path) -> tuple[Invitation, str]:
    try:
        invitation = read_settings(path, Invitation)
        ticket = x509.load_pem_x509_certificate(invitation.ticket.encode())
        load_pem_private_key(invitation.ticket.encode(), None)
        ticket.verify_directly_issued_by(
            x509.load_pem_x509_certificate(invitation.authority.encode())
        )
    except (ConcordanceError, ValueError, TypeError, InvalidSignature):
        raise ConcordanceError(f"{path} is not an invitation, or was changed on its way") from None
    if (end := ticket.not_valid_after_utc) < datetime.now(UTC):
        raise ConcordanceError(f"{path} expired on {end:%Y-%m-%d}; ask the operator for another")
    return invitation, certificates.name_and_role(ticket)[0]
