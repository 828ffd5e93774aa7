"""Whether this hub would answer a sound question now, and if not, why.

`/health/ready`, referrals and `Status` all ask here, and the operator's tools read `Status`. Load
is no obstacle, since it turns away only some questions.

Only questions show that linked nodes are late or failing, but a caller's may be at fault. So those
raise a doubt, and while it lasts the hub asks questions of its own, and goes by them.
"""

import asyncio
import time

from concordance.epoch.fence import proves_current
from concordance.hub.answering.answerer import UNPROVEN, Answerer
from concordance.hub.audit.record import Audit
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.ledger.currency import Currency
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import to_next_tick_s

_EVERY_S = 0.25


class Readiness:
    """Reads the state that a question meets on its way, in the same order."""

    def __init__(
        self,
        currency: Currency,
        epochs: Epochs,
        audit: Audit | None,
        links: NodeLinks,
        answerer: Answerer,
    ) -> None:
        self._currency, self._epochs, self._audit = currency, epochs, audit
        self._links, self._answerer = links, answerer
        self._is_borne_out = False  # the doubt, by the hub's own last question

    def check(self) -> None:
        """Raises the refusal that a question would get. It names no node."""
        if not self._currency.is_current() or self._links.pins.is_behind:
            raise HubRefusal("epoch_not_ready", "this hub may lack standing orders; see its alerts")
        panel = self._epoch().panel
        if self._audit:
            self._audit.check()
        links = self._links.present(panel).values()
        if len(links) < panel.quorum:
            raise HubRefusal("too_many_missing", "too many nodes are missing")
        if self._is_borne_out and self._is_in_doubt(panel):
            raise HubRefusal("too_many_missing", "too many nodes are missing, late or failing")
        if not proves_current(sum(link.confirmed for link in links), panel.budget):
            raise HubRefusal("epoch_not_ready", UNPROVEN)

    async def run(self) -> None:
        """Puts each doubt to the test, until cancelled."""
        while True:
            epoch = self._epochs.answering()
            if epoch and not self._links.pins.is_behind and self._is_in_doubt(epoch.panel):
                self._is_borne_out = await self._answerer.finds_too_many_missing(epoch)
            else:
                self._is_borne_out = False
            await asyncio.sleep(to_next_tick_s(_EVERY_S))

    def _is_in_doubt(self, panel: Panel) -> bool:
        links, now_s = self._links.present(panel).values(), time.monotonic()
        sound = sum(not self._answerer.failing.questions(e, panel.epoch, now_s) for e in links)
        return sound < panel.quorum <= len(links)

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
