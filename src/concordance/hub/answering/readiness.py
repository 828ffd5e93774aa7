"""Whether this hub would answer a sound question now, and if not, why.

`/health/ready`, referrals and `Status` all ask here, and the operator's tools read `Status`. Load
is no obstacle, since it turns away only some questions.
"""

import time

from concordance.epoch.fence import proves_current
from concordance.hub.audit.record import Audit
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.ledger.currency import Currency
from concordance.hub.nodes.failing import BRIEFLY_S, Failing
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.refusal import HubRefusal

UNPROVEN = "too few nodes have heard from a majority of hubs to prove this epoch current"


class Readiness:
    """Reads the state that a question meets on its way, in the same order."""

    def __init__(
        self,
        currency: Currency,
        epochs: Epochs,
        audit: Audit | None,
        links: NodeLinks,
        failing: Failing,
    ) -> None:
        self._currency, self._epochs, self._audit = currency, epochs, audit
        self._links, self._failing = links, failing

    def check(self) -> None:
        """Raises the refusal that a question would get. It names no node."""
        if not self._currency.is_current() or self._links.pins.is_behind:
            raise HubRefusal("epoch_not_ready", "this hub may lack standing orders; see its alerts")
        panel = self._epoch().panel
        if self._audit:
            self._audit.check()
        links, now_s = list(self._links.present(panel).values()), time.monotonic()
        if len(links) < panel.quorum:
            raise HubRefusal("too_many_missing", "too many nodes are missing")
        # A balancer sends an unready hub none of the questions that would show a recovery.
        links = [e for e in links if not self._failing.questions(e, panel.epoch, now_s, BRIEFLY_S)]
        if len(links) < panel.quorum:
            raise HubRefusal("too_many_missing", "too many nodes are missing, late or failing")
        if not proves_current(sum(link.confirmed for link in links), panel.budget):
            raise HubRefusal("epoch_not_ready", UNPROVEN)

    def _epoch(self) -> PreparedEpoch:
        epochs = self._epochs
        if epoch := epochs.answering():
            return epoch
        if (epoch := epochs.current()) and (objection := epochs.objection_to(epoch)):
            raise HubRefusal("epoch_not_ready", objection)
        cause = "it is loading one" if epochs.newest_known else "no epoch exists yet"
        raise HubRefusal("epoch_not_ready", f"this hub serves no epoch ({epochs.problem or cause})")

    def obstacle(self) -> str | None:
        """That refusal's words, or None."""
        try:
            self.check()
        except HubRefusal as refusal:
            return str(refusal)
        return None
