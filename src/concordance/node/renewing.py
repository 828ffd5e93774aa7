"""A hospital spends a ticket on a new key and its certificate: see wire/tickets.py.

    node.pem            The certificate and its key, in one file so that they change together
    ticket.pem          The next ticket, with the same key
    next-SERIAL.key     The key on which that ticket is spent. It stays until the next one is.

The new key is on disk before any hub hears of it. So after a crash or a lost reply, the ticket is
spent on the same key again, which any replica allows.
"""

import asyncio
import logging
import random
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.node.config import IDENTITY, NodeConfig
from concordance.wire import certificates, tickets
from concordance.wire.addresses import AddressBook
from concordance.wire.channel import Channel
from concordance.wire.consortium import HubEntry
from concordance.wire.dialling import dial
from concordance.wire.tickets import Application, Verdict
from concordance.wire.tls import Credentials, TlsFiles

log = logging.getLogger(__name__)

TICKET = "ticket.pem"
_PATIENCE_S = 15.0  # with one replica
_LOOK_EVERY_S = 3_600.0
# A node that renews dials its hubs again, so those that joined together must not renew together.
_DUE_DAYS, _SPREAD_DAYS = 90, 30


async def keep_renewed(config: NodeConfig, book: AddressBook) -> None:
    """Renews when that is due, until cancelled. A node that was not invited is renewed by hand."""
    ticket = config.tls.key.with_name(TICKET)
    while config.tls.key.match(IDENTITY):
        try:
            if _is_due(x509.load_pem_x509_certificate(ticket.read_bytes())):
                await spend(ticket, config, book)
                log.info("renewed the certificate, with a new key")
        except (ConcordanceError, OSError, ValueError) as error:
            log.warning("the certificate is not renewed: %s", error)
        await asyncio.sleep(_LOOK_EVERY_S * random.uniform(0.5, 1.5))


async def spend(ticket: Path, config: NodeConfig, book: AddressBook) -> Verdict:
    """Replaces the node's certificate, key and ticket, or says why every replica failed to."""
    credentials = Credentials(TlsFiles(config.tls.authority, ticket, ticket))
    serial = x509.load_pem_x509_certificate(credentials.certificate_pem).serial_number
    pending = config.tls.key.with_name(f"next-{serial:x}.key")
    key = await asyncio.to_thread(_kept_key, pending)
    application = Application(certificates.pem(certificates.new_request(config.name, key)))
    replicas = (config.routed(book.hubs[hub.name]) for hub in config.consortium.hubs)
    verdict = await _apply(replicas, credentials, application, config.proxy)
    for path, signed in (
        (config.tls.key, verdict.certificate),
        (config.tls.key.with_name(TICKET), verdict.ticket),
    ):
        await asyncio.to_thread(
            write_durably, path, signed + certificates.key_pem(key), private=True
        )
    for earlier in set(pending.parent.glob("next-*.key")) - {pending}:
        earlier.unlink()
    return verdict


def _is_due(ticket: x509.Certificate) -> bool:
    early_s = _DUE_DAYS * 86_400 + ticket.serial_number % (_SPREAD_DAYS * 86_400)
    return time.time() > ticket.not_valid_after_utc.timestamp() - early_s


def _kept_key(path: Path) -> certificates.Key:
    if not path.exists():
        write_durably(path, certificates.key_pem(certificates.new_key()), private=True)
    if not isinstance(key := load_pem_private_key(path.read_bytes(), None), certificates.Key):
        raise ConcordanceError(f"{path} is not a key that this node made")
    return key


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
            verdict = applicant.verdict or Verdict(str(channel.close_reason))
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
