"""A replica signs hospitals' new keys in return for tickets: see wire/tickets.py."""

import asyncio
import logging
import time
from collections import defaultdict
from contextlib import suppress
from typing import Any

from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from concordance.hub.config import HubConfig
from concordance.hub.faults import contained
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.standing import StandingOrders, Values, key_of
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.wire import certificates, tickets
from concordance.wire.bucket import Bucket
from concordance.wire.channel import Channel
from concordance.wire.frames import Violation
from concordance.wire.messages import Order
from concordance.wire.tickets import Application, Verdict
from concordance.wire.tls import Identity, key_number

log = logging.getLogger(__name__)

_APPLICATIONS, _APPLICATIONS_PER_S = 10, 0.1
_DIALLED_AGAIN = "has dialled again"


class Enrolling:
    """The handler of every link that applies for a certificate.

    A ticket is known by its key, since a lost reply has it signed again.
    """

    terms = tickets.WITH_APPLICANT

    def __init__(
        self,
        config: HubConfig,
        key: Ed25519PrivateKey,
        orders: StandingOrders,
        giving: Giving,
        links: NodeLinks,
    ) -> None:
        self._config = config
        self._key = key
        self._orders = orders
        self._giving = giving
        self._links = links
        self._newest: dict[str, Identity] = {}  # that each node has shown
        self._channels: dict[int | None, Channel] = {}  # by ticket
        self._awaiting: set[Channel] = set()  # a verdict
        self._allowances = defaultdict[int | None, Bucket](
            lambda: Bucket(_APPLICATIONS_PER_S, _APPLICATIONS)
        )
        self._applications: asyncio.Queue[tuple[Channel, Application]] = asyncio.Queue()

    def note_shown(self, node: Identity) -> None:
        """A certificate shows that its ticket is spent, even if every hub's disk has lost that.

        A renewal also shows that its node has stored it, so the earlier certificates of its line
        can end. They all have its start. That too needs nothing from a disk.
        """
        self._newest[node.name] = max(self._newest.get(node.name, node), node, key=_newness)
        if node.invitation:  # a replica signed it
            ending = Order(node.expires_s, f"{node.key:x}/{node.expires_s}")
            self._orders.merge({key_of("outlived", f"{node.name}/{node.valid_from_s}"): ending})

    def opened(self, channel: Channel) -> None:
        """Drops any earlier link of the same ticket, once that has had its verdict."""
        if (earlier := self._channels.get(channel.peer.key)) and earlier not in self._awaiting:
            earlier.close(_DIALLED_AGAIN)
        self._channels[channel.peer.key] = channel

    def received(self, channel: Channel, batch: list[Any]) -> None:
        """Queues an application, unless its ticket has made too many."""
        self._links.check_revocation(channel.peer)  # again: the link may be older than that
        for message in batch:
            if isinstance(message, tickets.MarkShown) and channel.peer.role == "node":
                self._links.marks.witness(channel.peer.name, message.mark, channel.send)
            if not isinstance(message, Application):
                continue
            if self._allowances[channel.peer.key].take(time.monotonic()):
                self._awaiting.add(channel)
                self._applications.put_nowait((channel, message))
            else:
                channel.send(Verdict("it was tried too often; wait a minute"))

    def closed(self, channel: Channel) -> None:
        """Its application is still decided."""
        if self._channels.get(channel.peer.key) is channel:
            del self._channels[channel.peer.key]

    async def run(self) -> None:
        """Answers applications, until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._answer(*await self._applications.get()))

    async def _answer(self, channel: Channel, application: Application) -> None:
        ticket, verdict = channel.peer, Verdict("the hub failed; its log says why")
        with contained("signing a certificate"):
            try:
                verdict = await self._decide(ticket, _key_in(application, ticket.name))
            except (HubRefusal, Violation) as refusal:
                log.warning("%s gets no certificate: %s", ticket.name, refusal)
                verdict = Verdict(str(refusal))
        channel.send(verdict)
        self._awaiting.discard(channel)
        if self._channels.get(ticket.key) is not channel:
            channel.flush()
            channel.close(_DIALLED_AGAIN)

    async def _decide(self, ticket: Identity, key: ec.EllipticCurvePublicKey) -> Verdict:
        digest = certificates.key_digest(key)
        await self._giving.give_own(lambda: self._spending(ticket, digest, key_number(key)))
        log.info("%s has a certificate for the key %s", ticket.name, digest)
        certificate = certificates.new_descendant(
            ticket, self._config.name, self._key, role="node", key=key, days=tickets.DAYS
        )
        return Verdict("", certificates.pem(certificate), self._is_member(ticket.name))

    def _spending(self, ticket: Identity, digest: str, key: int) -> Values:
        name, spent = ticket.name, f"{ticket.key:x}"
        self._links.check_revocation(ticket)
        values = self._superseding(ticket)
        is_renewal = ticket.role != tickets.ROLE
        if is_renewal and not self._is_member(name):
            raise HubRefusal("forbidden", f"{name} is not a member")
        if spent_on := self._orders.of("spent-ticket").get(spent):
            if spent_on != digest:
                raise HubRefusal("conflict", "it was already used for another key")
            return {}
        shown = self._newest.get(name, ticket)
        is_passed = _newness(shown) > _newness(ticket) and shown.key not in (ticket.key, key)
        if stored := self._orders.of("outlived").get(f"{name}/{ticket.valid_from_s}"):
            newest, _, expires_s = stored.partition("/")
            is_passed |= ticket.expires_s < int(expires_s) and newest not in (spent, f"{key:x}")
        if is_passed:
            raise HubRefusal("conflict", f"{name} has already shown a newer certificate")
        if is_renewal and ticket.expires_s > time.time() + tickets.SPENDABLE_DAYS * 86_400:
            raise HubRefusal("conflict", "it is too early to renew")
        is_by_hand = is_renewal and ticket.invitation is None
        if is_by_hand and not tickets.is_renewable(ticket.valid_from_s, ticket.expires_s):
            raise HubRefusal("forbidden", "it was signed for under a year; ask the operator")
        values[key_of("spent-ticket", spent)] = digest
        line = f"{ticket.invitation or ticket.serial}/{ticket.valid_from_s}"
        values[key_of("signed-key", f"{name}/{key:x}")] = line  # so it outlasts this signing key
        if not is_renewal and name not in self._orders.of("member"):  # so it undoes no removal
            values[key_of("member", name)] = "an invitation"
        return values

    def _superseding(self, ticket: Identity) -> dict[str, str | None]:
        """Using an invitation ends all earlier ones for that seat, and their renewals."""
        if ticket.valid_from_s < int(self._orders.of("joined").get(ticket.name) or 0):
            raise HubRefusal("conflict", f"a later invitation for {ticket.name} has been used")
        return {key_of("joined", ticket.name): str(ticket.valid_from_s)}

    def _is_member(self, name: str) -> bool:
        return name in self._orders.roster(self._config.members)


def _newness(certificate: Identity) -> tuple[int, int]:
    return certificate.valid_from_s, certificate.expires_s


def _key_in(application: Application, name: str) -> ec.EllipticCurvePublicKey:
    """Another hospital's request would have that one's key revoked with this one's."""
    with suppress(ValueError):
        holder, key = certificates.requested(application.request)
        if (
            holder == name
            and isinstance(key, ec.EllipticCurvePublicKey)
            and isinstance(key.curve, ec.SECP256R1)
        ):
            return key
    raise HubRefusal("invalid_request", f"that is no signing request of {name} for a P-256 key")
