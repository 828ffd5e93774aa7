"""A hospital spends a ticket on a new key and its certificate: see wire/tickets.py.

    identity/node.pem          The certificate and its key, in one file so that they change together
    identity/next-DIGEST.key   The key on which a ticket is spent. It stays until the next one is.

Both the kit and `data_dir` have that folder, and either copy will do. A kit may be read-only or be
handed out afresh at each start, and a `data_dir` may be lost.

The new key is on disk before any hub hears of it. So after a crash or a lost reply, the ticket is
spent on the same key again, which any replica allows.
"""

import asyncio
import logging
import os
import random
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError
from concordance.node.config import IDENTITY, NodeConfig
from concordance.wire import certificates, tickets
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import Channel
from concordance.wire.consortium import HubEntry
from concordance.wire.dialling import dial, ending_of
from concordance.wire.tickets import Application, Verdict
from concordance.wire.tls import APPLYING, EXPIRY_WARNING_DAYS, Credentials, TlsFiles, stamp_of

log = logging.getLogger(__name__)

_PATIENCE_S = 15.0  # with one replica
_LOOK_EVERY_S = 3_600.0
# A node that renews dials its hubs again, so those that joined together must not renew together.
_DUE_DAYS, _SPREAD_DAYS = 90, 30


class Newest:
    """Finds the node's newest certificate, which may be a renewal or the configured one."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        renewals = (TlsFiles(config.tls.authority, each, each) for each in _places(config))
        self._choices = config.tls, *renewals
        self._stamps: list[object] = []
        self._files = config.tls

    def files(self) -> TlsFiles:
        """It reads them again once a day, or if one has changed."""
        stamps = [time.time() // 86_400, *(_stamp(each.certificate) for each in self._choices)]
        if stamps != self._stamps:
            self._stamps = stamps
            self._files = max(self._files, *self._choices, key=self._newness)
        return self._files

    def _newness(self, files: TlsFiles) -> tuple[float, ...]:
        """A renewal keeps its start, so a key that the operator has signed since comes first.

        The old key, signed again by hand, comes first only once the node has failed to renew.
        """
        with suppress(OSError, ValueError, TypeError):
            certificate = x509.load_pem_x509_certificate(pem := files.certificate.read_bytes())
            if files.key == files.certificate:
                load_pem_private_key(pem, None)
            if certificates.name_and_role(certificate)[0] == self._config.name:
                start_s, end_s = _life_of(certificate)
                is_fresh = end_s > time.time() + EXPIRY_WARNING_DAYS * 86_400
                return start_s, is_fresh and not _is_by_hand(certificate), end_s
        return ()


async def keep_renewed(config: NodeConfig, book: AddressBook) -> None:
    """Renews when that is due, until cancelled."""
    while True:
        try:
            ticket = Newest(config).files().certificate.read_bytes()
            if _is_due(x509.load_pem_x509_certificate(ticket)):
                await renew(config, book)
                log.info("renewed the certificate, with a new key")
        except (ConcordanceError, OSError, ValueError) as error:
            log.warning("the certificate is not renewed: %s", error)
        await asyncio.sleep(_LOOK_EVERY_S * random.uniform(0.5, 1.5))


async def renew(config: NodeConfig, book: AddressBook) -> None:
    """Spends the newest certificate."""
    await spend(Newest(config).files(), _places(config), config, book)


async def spend(
    ticket: TlsFiles, places: Sequence[Path], config: NodeConfig, book: AddressBook
) -> Verdict:
    """Stores a new certificate and key in those places, or says why every replica refused."""
    credentials = Credentials(ticket)
    credentials.client.set_alpn_protocols([APPLYING])
    spent = x509.load_pem_x509_certificate(credentials.certificate_pem).public_key()
    pending = [each.with_name(f"next-{certificates.key_digest(spent)}.key") for each in places]
    key = await asyncio.to_thread(_kept_key, pending)
    application = Application(certificates.pem(certificates.new_request(config.name, key)))
    replicas = (config.routed(book.hubs[hub.name]) for hub in book.consortium.hubs)
    verdict = await _apply(replicas, credentials, application, config.proxy)
    await asyncio.to_thread(_store, places, verdict.certificate + certificates.key_pem(key))
    for each in pending:
        with suppress(OSError):
            for earlier in set(each.parent.glob("next-*.key")) - {each}:
                earlier.unlink()
    return verdict


def _places(config: NodeConfig) -> list[Path]:
    return [config.kit / IDENTITY, config.data_dir / IDENTITY]


def _stamp(path: Path) -> object:
    with suppress(OSError):
        return stamp_of(path)
    return None


def _life_of(ticket: x509.Certificate) -> tuple[float, float]:
    return ticket.not_valid_before_utc.timestamp(), ticket.not_valid_after_utc.timestamp()


def _is_by_hand(ticket: x509.Certificate) -> bool:
    return not ticket.subject.get_attributes_for_oid(x509.NameOID.SERIAL_NUMBER)


def _is_due(ticket: x509.Certificate) -> bool:
    start_s, end_s = _life_of(ticket)
    if _is_by_hand(ticket) and not tickets.is_renewable(start_s, end_s):
        return False
    early_s = _DUE_DAYS * 86_400 + ticket.serial_number % (_SPREAD_DAYS * 86_400)
    return time.time() > end_s - early_s


def _kept_key(paths: Sequence[Path]) -> certificates.Key:
    for path in filter(os.path.exists, paths):
        if isinstance(kept := load_pem_private_key(path.read_bytes(), None), certificates.Key):
            return kept
        raise ConcordanceError(f"{path} is not a key that this node made")
    key = certificates.new_key()
    _store(paths, certificates.key_pem(key))
    return key


def _store(paths: Sequence[Path], content: bytes) -> None:
    """Raises only if none of them can be written."""
    errors = []
    for path in paths:
        try:
            make_folder(path.parent, 0o700)
            write_durably(path, content, private=True)
        except OSError as error:
            errors.append(error)
    if len(errors) == len(paths):
        raise errors[-1]


async def _apply(
    hubs: Iterable[HubEntry], credentials: Credentials, application: Application, proxy: str | None
) -> Verdict:
    causes: dict[str, list[str]] = {}
    for hub in hubs:
        applicant = _Applicant(application)
        try:
            async with asyncio.timeout(_PATIENCE_S):
                channel = await dial(hub, credentials, applicant, proxy)
                try:
                    await channel.ended.wait()
                finally:
                    channel.close("is no longer awaited")
            verdict = applicant.verdict or Verdict(ending_of(channel))
        except OSError as error:
            verdict = Verdict(f"{hub.link_address} cannot be reached: {str(error) or 'timed out'}")
        if not verdict.refusal:
            return verdict
        causes.setdefault(verdict.refusal, []).append(hub.name)
    raise ConcordanceError("; ".join(f"{', '.join(by)}: {cause}" for cause, by in causes.items()))


class _Applicant:
    """The handler of one link, which it ends once it has the verdict."""

    terms = tickets.WITH_SIGNER

    def __init__(self, application: Application) -> None:
        self._application = application
        self.verdict: Verdict | None = None

    def opened(self, channel: Channel) -> None:
        channel.send(self._application)

    def received(self, channel: Channel, batch: list[Any]) -> None:
        for message in batch:
            if isinstance(message, Verdict):
                self.verdict = message
                channel.close("has replied")

    def closed(self, channel: Channel) -> None:
        """`_apply` waits for that."""
