"""Whether this hub would answer one service's sound question now, and if not, why.

`/health/ready` and `Status` both ask here, and the operator's tools and alerts read
`Status`. Load is no obstacle, since it turns away only some questions.

Some obstacles show in the hub's state. The rest show only when a question fails: linked nodes are
late or failing, or the hub itself raises. But a caller's question may be at fault. So any failure
makes the hub *rehearse*: it asks questions shaped like stored cases, by the path that callers'
take. It is unready while the last of those failed, or two of the last ten. A rehearsal stops short
of the audit record, so from there on it goes by callers' questions.
"""

import asyncio
import random
import time
from collections import deque

from concordance.epoch.fence import proves_current
from concordance.epoch.record import ScoredQuestion
from concordance.hub.answering.answerer import UNPROVEN, Answerer
from concordance.hub.answering.question import Question
from concordance.hub.audit.record import Audit
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.faults import contained
from concordance.hub.ledger.currency import Currency
from concordance.hub.nodes.callers import SPOT_CHECK
from concordance.hub.nodes.failing import IN_A_ROW
from concordance.hub.nodes.links import Link, NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.api import DEFAULT_SERVICE, AskRequest, Problem

_EVERY_S, _LONGEST_REST_S = 0.25, 4.0
_IDLE_S = 2.0  # with no caller's question for this long, none will settle a doubt about one node
_JUDGED = 10  # rehearsals. So many follow a failure, as nodes may be late only part of the time.
_UNRECORDED_S = 60.0  # a balancer sends an unready hub no question that could clear it
_CAUSES = {
    "too_many_missing": "too many nodes are missing, late or failing",
    "internal_error": "questions fail inside this hub; its log says why",
}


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
        service: str = DEFAULT_SERVICE,
    ) -> None:
        self._currency, self._epochs, self._audit = currency, epochs, audit
        self._links, self._answerer, self._service = links, answerer, service
        self._unrecorded, self._unrecorded_s = 0, 0.0  # questions in a row, and the last one's time
        # How the latest rehearsals in this epoch failed, with None for each that was answered.
        self._rehearsals = deque[Problem | None](maxlen=_JUDGED)
        self._epoch_rehearsed = 0
        self._owed = 0  # rehearsals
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
        if failures := self._failures():
            code = failures[-1].code
            raise HubRefusal(code, _CAUSES[code])
        if self._unrecorded >= IN_A_ROW and time.monotonic() < self._unrecorded_s + _UNRECORDED_S:
            raise HubRefusal("internal_error", _CAUSES["internal_error"])
        if not proves_current(sum(link.confirmed for link in links), panel.budget):
            shown = self._links.pins.latest(link.channel.peer.name for link in links)
            if not self._links.pins.stand_in(shown, panel.size, panel.budget):
                raise HubRefusal("epoch_not_ready", UNPROVEN)

    def note_failure(self) -> None:
        """A question has failed, though nothing in the hub's state foretold that."""
        self._owed = _JUDGED

    def note_end(self, *, has_failed: bool) -> None:
        """Of a question that got as far as the audit record, after its last step."""
        self._unrecorded = self._unrecorded + 1 if has_failed else 0
        self._unrecorded_s = time.monotonic()

    def failure_of(self, link: Link, epoch: int) -> tuple[int, str] | None:
        """If a linked node counts as missing: how many questions it has just failed, and why."""
        if count := self._answerer.failing.questions(link, epoch, time.monotonic(), self._service):
            return count, f"it gave no scores for its last {count:,} questions; check its scorer"
        if count := sum(link.channel.peer.name in (e.missing or ()) for e in self._failures()):
            return count, "it gave no scores in time, and questions were refused for that"
        return None

    async def run(self) -> None:
        """Rehearses while anything is in doubt, ever less often while it fails, until cancelled."""
        failing, drift = self._answerer.failing, self._epochs.tables.drift
        rest_s = asked_s = 0.0
        refusals = 0
        while True:
            await asyncio.sleep(to_next_tick_s(_EVERY_S))
            if not (epoch := self._answering()) or self._links.pins.is_behind:
                continue
            if refusals != failing.refusals[self._service]:
                refusals, self._owed = failing.refusals[self._service], _JUDGED
            present, now_s = self._links.present(epoch.panel), time.monotonic()
            is_idle = failing.last_s <= max(asked_s, now_s - _IDLE_S)
            terms = epoch.record.number, now_s, self._service
            has_suspects = is_idle and (
                drift.silent & present.keys()
                or any(failing.questions(each, *terms) for each in present.values())
            )
            if not (self._owed or has_suspects) or len(present) < epoch.panel.quorum:
                rest_s = 0
            elif now_s >= asked_s + rest_s:
                self._owed = max(self._owed - 1, 0)
                is_brisk = await self._rehearse(epoch) and self._owed
                asked_s = time.monotonic()
                rest_s = 0 if is_brisk else min(rest_s + _EVERY_S, _LONGEST_REST_S)

    async def try_plug_ins(self) -> None:
        """Finds those that fail now. Replays can't, since a cache may answer them."""
        wanted_s, failing = time.monotonic(), self._answerer.failing
        async with self._trying:
            if self._tried_s > wanted_s or not (epoch := self._answering()):
                return  # those who waited together share a try
            self._tried_s = time.monotonic()
            links = [each for each in self._links.present(epoch.panel).values() if each.runs_plugin]
            for _ in range(IN_A_ROW):
                if links and not self._links.pins.is_behind:
                    await self._rehearse(epoch)
                    links = [e for e in links if failing.is_undecided(e, self._service)]

    async def _rehearse(self, epoch: PreparedEpoch) -> bool:
        """Whether it was answered. Other refusals, as for busy nodes, prove and end no outage."""
        case = self._epochs.tables.drift.sound_case(epoch.record)
        if case is None:
            self._rehearsals.clear()
            return False
        text, listed = _question_like(case, epoch.panel), case.asked.candidates
        request = AskRequest(text, [*listed] if listed else None, accept_unproven=True)
        question = Question(request, SPOT_CHECK, service=epoch.record.service, is_rehearsal=True)
        failure: Problem | None = HubRefusal("internal_error", "").problem
        with contained("answering a question"):
            try:
                await self._answerer.answer(question)
                failure = None
            except HubRefusal as refusal:
                failure = refusal.problem
        if failure is None or failure.code in _CAUSES:
            if self._epoch_rehearsed != epoch.record.number:  # until now, the old ones stood
                self._epoch_rehearsed = epoch.record.number
                self._rehearsals.clear()
            self._rehearsals.append(failure)
        if self._failures():
            self._owed = _JUDGED if failure else max(self._owed, 1)
        if question.closed:  # so that each node's part in it is known
            await asyncio.shield(question.closed)
        return failure is None

    def _failures(self) -> list[Problem]:
        """Those of the latest rehearsals, if they make the hub unready."""
        failures = [each for each in self._rehearsals if each]
        return failures if failures and (self._rehearsals[-1] or failures[1:]) else []

    def _answering(self) -> PreparedEpoch | None:
        return self._epochs.answering(0, self._service)

    def _epoch(self) -> PreparedEpoch:
        epochs = self._epochs
        if epoch := self._answering():
            return epoch
        if (epoch := epochs.current(0, self._service)) and (
            objection := epochs.objection_to(epoch)
        ):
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
