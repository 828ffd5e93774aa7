"""Whether this hub would answer a sound question now, and if not, why.

`/health/ready`, referrals and `Status` all ask here, and the operator's tools read `Status`. Load
is no obstacle, since it turns away only some questions.

Only questions show that linked nodes are late or failing, but a caller's may be at fault. So those
raise a doubt, and while it lasts the hub asks questions shaped like stored cases, and goes by them.
"""

import asyncio
import random
import time

from concordance.epoch.fence import proves_current
from concordance.epoch.record import ScoredQuestion
from concordance.hub.answering.answerer import UNPROVEN, Answerer
from concordance.hub.audit.record import Audit
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.ledger.currency import Currency
from concordance.hub.nodes.failing import IN_A_ROW
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import to_next_tick_s

_EVERY_S, _LONGEST_REST_S = 0.25, 4.0
_IDLE_S = 2.0  # with no caller's question for this long, none will settle a doubt about one node


def _question_like(case: ScoredQuestion, panel: Panel) -> str:
    """As long, but of candidates' names: a node may keep a live question's text, or cache it."""
    names = panel.catalogue.texts if panel.catalogue else case.asked.candidates
    drawn = random.choices(names, k=len(case.asked.question))
    return f"{' '.join(drawn)[: max(len(drawn) - 7, len(drawn[0]))]} {random.randrange(10**6)}"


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
        self._trying, self._tried_s = asyncio.Lock(), 0.0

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
        """Puts each doubt to the test, ever less often while it lasts, until cancelled."""
        failing, drift = self._answerer.failing, self._epochs.tables.drift
        rest_s = asked_s = 0.0
        while True:
            await asyncio.sleep(to_next_tick_s(_EVERY_S))
            if not (epoch := self._epochs.answering()) or self._links.pins.is_behind:
                continue
            panel, now_s = epoch.panel, time.monotonic()
            present, must_ask = self._links.present(panel), self._is_in_doubt(panel)
            if not must_ask:
                self._is_borne_out = False
                is_idle = failing.last_s <= max(asked_s, now_s - _IDLE_S)
                must_ask = is_idle and bool(self._failing(panel) or drift.silent & present.keys())
            if not must_ask or len(present) < panel.quorum:
                rest_s = 0
            elif now_s >= asked_s + rest_s:
                self._is_borne_out = await self._bears_out(panel, drift.sound_case(epoch.record))
                asked_s, rest_s = time.monotonic(), min(rest_s + _EVERY_S, _LONGEST_REST_S)

    async def try_plug_ins(self) -> None:
        """Finds those that fail now. Replays can't, since a cache may answer them."""
        wanted_s, failing = time.monotonic(), self._answerer.failing
        async with self._trying:
            if self._tried_s > wanted_s or not (epoch := self._epochs.answering()):
                return  # those who waited together share a try
            self._tried_s = time.monotonic()
            links = [each for each in self._links.present(epoch.panel).values() if each.runs_plugin]
            for _ in range(IN_A_ROW):
                if links and not self._links.pins.is_behind:
                    case = self._epochs.tables.drift.sound_case(epoch.record)
                    self._is_borne_out = await self._bears_out(epoch.panel, case)
                    links = [*filter(failing.is_undecided, links)]

    async def _bears_out(self, panel: Panel, case: ScoredQuestion | None) -> bool:
        """Busy nodes neither prove an outage nor end one."""
        if case is None:
            return False
        asked = _question_like(case, panel), list(case.asked.candidates)
        is_proven = await self._answerer.finds_too_many_missing(panel, *asked)
        return is_proven or (self._is_borne_out and self._is_in_doubt(panel))

    def _failing(self, panel: Panel) -> int:
        links, now_s = self._links.present(panel).values(), time.monotonic()
        return sum(bool(self._answerer.failing.questions(e, panel.epoch, now_s)) for e in links)

    def _is_in_doubt(self, panel: Panel) -> bool:
        sound = len(self._links.present(panel)) - self._failing(panel)
        return sound < panel.quorum or self._answerer.failing.keeps_refusing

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
