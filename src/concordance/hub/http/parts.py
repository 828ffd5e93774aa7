"""What the HTTP endpoints are given of the rest of the hub."""

from dataclasses import dataclass

from concordance.hub.answering.answerer import Answerer
from concordance.hub.answering.helpers import Helpers
from concordance.hub.answering.readiness import Readiness
from concordance.hub.audit.catching_up import CatchingUp
from concordance.hub.audit.record import Audit
from concordance.hub.cases.spot_checks import SpotChecks
from concordance.hub.config import HubConfig
from concordance.hub.consensus.peers import Peers
from concordance.hub.consensus.viewing import Viewing
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.guide.shown import ShownCases
from concordance.hub.http.tls import HttpsCertificate
from concordance.hub.ledger.callers.access import Access
from concordance.hub.ledger.callers.tokens import Tokens
from concordance.hub.ledger.confirmations import ConfirmationStore
from concordance.hub.ledger.currency import Currency
from concordance.hub.ledger.following import Following
from concordance.hub.ledger.giving import Giving
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.members.suspending import Suspending
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal
from concordance.hub.services import Services
from concordance.wire.addresses import AddressBook
from concordance.wire.tls import Credentials


@dataclass(frozen=True)
class Parts:
    """The parts of a hub that its HTTP endpoints call."""

    config: HubConfig
    credentials: Credentials
    addresses: AddressBook
    following: Following
    https_certificate: HttpsCertificate
    orders: StandingOrders
    tokens: Tokens
    access: Access
    currency: Currency
    giving: Giving
    peers: Peers
    viewing: Viewing
    signing_key: str  # the public half, in hexadecimal
    links: NodeLinks
    epochs: Epochs
    audit: Audit | None
    confirmations: ConfirmationStore
    catching_up: CatchingUp
    answerer: Answerer
    helpers: Helpers
    spot_checks: SpotChecks | None
    shown: ShownCases
    services: Services
    suspending: Suspending

    def required_audit(self) -> Audit:
        """The audit record, or a refusal if this hub keeps none."""
        if self.audit is None:
            raise HubRefusal("not_found", "this hub keeps no audit record; configure [audit]")
        return self.audit

    @property
    def readiness(self) -> Readiness:
        """The first service's, so that trouble in another takes no hub from a load balancer."""
        return self.services[self.services.names[0]].readiness
