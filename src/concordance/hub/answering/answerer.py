"""Turns a request into a set or a refusal."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial

from msgspec import Raw, msgpack

from concordance.hub.answering.bridging import Crossing, list_of, rule_for
from concordance.hub.answering.candidates import (
    Choices,
    Suggestions,
    UnknownCondition,
    served_from,
)
from concordance.hub.answering.deciding import Concluded, Concluding, Examined, Examining, answer_in
from concordance.hub.answering.helpers import Helpers
from concordance.hub.answering.ids import new_answer_id
from concordance.hub.answering.proof import NotProven
from concordance.hub.answering.question import Question
from concordance.hub.answering.set_sizes import SetSizes
from concordance.hub.audit.record import Audit
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.failing import Failing
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.fence_check import FenceCheck
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Asked, NodeState, Outcome, Panel
from concordance.hub.refusal import HubRefusal
from concordance.merge.votes import Replies, gather, support_of
from concordance.wire.api import (
    Advice,
    Answer,
    AuditEntry,
    BridgedInput,
    Trace,
    account_of,
)

UNPROVEN = "too few nodes have heard from a majority of hubs to prove this epoch current"
_MAX_ATTEMPTS = 3
_BYTES_A_REQUEST = 4 << 10  # of a summary, so that a token's rate also bounds what it has stored
_NO_SET = Concluded(b"", 0, [], Raw(msgpack.encode([])), 0, None, [])

Observer = Callable[[PreparedEpoch, Asked, Outcome], None]


class Answerer:
    """Admits a question, asks the nodes in the current epoch, and applies the rule."""

    def __init__(
        self,
        name: str,
        epochs: Epochs,
        links: NodeLinks,
        fanout: Fanout,
        audit: Audit | None,
        observers: Sequence[Observer] = (),
        helpers: Helpers | None = None,
    ) -> None:
        self._name = name
        self._new_future = asyncio.get_running_loop().create_future
        self._epochs = epochs
        self._helpers = helpers or Helpers()
        self._links = links
        self._fanout = fanout
        self._fence = FenceCheck(links)
        self._audit = audit
        if audit is not None:  # so that the summaries needn't wait for another turn of the loop
            fanout.after_settled = audit.disks.dispatch
        self.admission = fanout.admission
        self.usual_waits_s = fanout.usual_waits_s
        self._suggestions = Suggestions()
        self._observers = observers  # each is told of every question that was answered
        self.unanswered: Counter[str] = Counter()  # by node: questions without a valid reply
        self.failing = Failing(links.by_name)
        self.set_sizes = defaultdict[str, SetSizes](SetSizes)  # by service

    def new_id(self, service: str) -> str:
        """For a question that is refused now."""
        return new_answer_id(self._name, "", service)

    async def answer(self, question: Question) -> Answer:
        """As `answer_in_json`, for the hub's own use."""
        return answer_in(await self.answer_in_json(question))

    async def answer_in_json(self, question: Question) -> bytes:
        """Asks the nodes and applies the rule, or raises `HubRefusal`.

        The question is asked again if the orders changed while it was out, or if nodes declined it
        as its epoch ended. The next is a bridge, so liars gain nothing by that.
        If it then has a `lack_of_proof`, the answer may leave the hub only as leads.
        """
        request, service = question.request, question.service
        account = account_of(question.caller)
        if request.question.isspace():
            raise HubRefusal("invalid_request", "the question is blank")
        for attempt in range(_MAX_ATTEMPTS):
            epoch = await self._epoch(request.min_epoch or 0, service)
            examined = await self._take(question, epoch)
            choices, text = examined.choices, examined.reworded
            if needs_proof := self._fence.is_needed(epoch.panel):
                is_proven = await self._fence.passes(epoch.panel)
                if self._epochs.current(0, service) is not epoch:
                    continue
                if not is_proven:
                    raise HubRefusal("epoch_not_ready", UNPROVEN, epoch=epoch.panel.epoch)
            load = epoch.panel, text, choices.unnumbered
            must_go = attempt > 0 or question.is_rehearsal
            stay = self.admission.enter(account, time.monotonic(), *load, again=must_go)
            closed, bans = self._new_future(), self._links.bans
            given = request.question, choices.asked, request.candidates
            crossing = Crossing(epoch, self._fanout, stay, *given) if epoch.earlier else None
            outcome = await self._fanout.ask(
                epoch.panel,
                text,
                choices.asked,
                stay,
                closed.set_result,
                is_proven=needs_proof,
                read=examined.read,
            )
            question.closed = closed
            if outcome.answerable:
                self.admission.note_answered(choices.unnumbered)
            has_ended = self._epochs.current(0, service) is not epoch
            if has_ended and (not outcome.answerable or NodeState.FAILED in outcome.states):
                continue
            bridged = await crossing.inputs(outcome) if crossing and outcome.answerable else []
            await self._links.wait_for_orders()  # the replies may have shown newer ones
            if bans == self._links.bans:
                kept = None
                try:
                    concluded = await self._decide(question, epoch, examined, outcome, bridged)
                    kept = concluded.own
                    return concluded.as_json(question.answer_id)
                finally:
                    asked = Asked(account, text, choices.asked, kept, choices.cohort)
                    closed.add_done_callback(partial(self._observe, question, epoch, asked))
        raise HubRefusal("epoch_not_ready", "the epoch or the orders kept changing meanwhile")

    async def _epoch(self, at_least: int, service: str) -> PreparedEpoch:
        epoch = self._epochs.answering(at_least, service)
        epoch = epoch or await self._epochs.wait_to_answer(at_least, service)
        await self._links.wait_for_orders()
        await self._links.wait_for_returning(epoch.panel)
        return epoch

    async def _take(self, question: Question, epoch: PreparedEpoch) -> Examined:
        """Checks the question against this epoch. No node sees one that is refused here."""
        request = question.request
        if self._audit is not None:
            self._audit.check()
        job = Examining(request.question, request.candidates, question.is_rehearsal)
        try:
            examined = await self._helpers.do(epoch, job, question.is_small)
        except UnknownCondition as unknown:
            raise await self._suggestions.refusal(unknown) from None
        question.epoch, question.lack_of_proof = epoch, examined.lack_of_proof
        question.is_unusual = examined.is_unusual
        if question.lack_of_proof and not request.accept_unproven:
            self._record(question, epoch, examined.choices)
            raise NotProven(question.lack_of_proof, epoch.record.number, question.answer_id)
        return examined

    def _record(
        self,
        question: Question,
        epoch: PreparedEpoch,
        choices: Choices,
        concluded: Concluded = _NO_SET,
        outcome: Outcome | None = None,
        bridged: Sequence[BridgedInput] = (),
    ) -> None:
        """Gives the question its id. Whoever asked must await `Audit.written` straight after."""
        time_ms = time.time_ns() // 1_000_000
        answer_id = new_answer_id(self._name, question.token_hash, question.service, time_ms)
        question.answer_id = answer_id
        if self._audit is not None and not question.is_rehearsal:
            served = []
            if outcome and choices.asked and question.request.candidates:
                served = served_from(choices, concluded.kept)
                question.surcharge = len(msgpack.encode(served)) // _BYTES_A_REQUEST
            self._audit.add(
                AuditEntry(
                    answer_id,
                    time_ms,
                    question.caller,
                    epoch.record.number,
                    epoch.summary.digest,
                    self._audit.hash_question(question.request.question),
                    choices.asked,
                    list(outcome.counted) if outcome else [],
                    concluded.kept,
                    None if choices.asked or choices.named is None else sorted(choices.named),
                    concluded.not_excluded_count,
                    advice=concluded.advice,
                    unproven=question.lack_of_proof is not None,
                    bridged=list(bridged),
                    cohort=choices.cohort,
                    question_id=outcome.id if outcome else 0,
                    unweighed=[each.text for each in choices.unweighed] if outcome else [],
                ),
                concluded.not_excluded.copy(),  # or it would keep a helper's whole report
                epoch.calibration.catalogue,
                served,
            )

    def _observe(
        self,
        question: Question,
        epoch: PreparedEpoch,
        asked: Asked,
        closed: asyncio.Future[Outcome],
    ) -> None:
        self.failing.observe(outcome := closed.result(), time.monotonic())
        if question.is_rehearsal:
            return
        for name in outcome.without_reply():
            self.unanswered[name] += 1
        for observer in self._observers if outcome.answerable else ():
            observer(epoch, asked, outcome)

    async def _decide(
        self,
        question: Question,
        epoch: PreparedEpoch,
        examined: Examined,
        outcome: Outcome,
        bridged: Sequence[BridgedInput],
    ) -> Concluded:
        if not outcome.answerable:
            raise _refusal(outcome, self._links)
        request, choices = question.request, examined.choices
        wanted = request.brief, request.details, question.service
        job = Concluding(examined, outcome.counted, bridged, *wanted)
        if request.trace:
            concluded = job.do(epoch, partial(_trace, epoch, choices, outcome, bridged))
        else:
            concluded = await self._helpers.do(epoch, job, question.is_small)
        if not question.is_rehearsal:
            self.set_sizes[question.service].add(len(concluded.own), outcome.candidates)
        question.listed = concluded.listed
        self._record(question, epoch, choices, concluded, outcome, bridged)
        return concluded


def _refusal(outcome: Outcome, links: NodeLinks) -> HubRefusal:
    panel = outcome.panel
    if outcome.has_quorum:
        return HubRefusal("epoch_not_ready", UNPROVEN, epoch=panel.epoch)
    missing = outcome.without_reply()
    # A refusal can come early. Nodes that still had time to reply are then not the cause.
    pending = outcome.named(NodeState.PENDING)
    certain = [name for name in missing if name not in pending]
    missing = certain if len(certain) > panel.budget else missing
    if len(set(missing) - outcome.named(NodeState.BUSY, NodeState.RELIEVED)) <= panel.budget:
        return HubRefusal("overloaded", "the nodes have more questions than they can score in time")
    detail = f"{len(missing)} of {panel.size} nodes are missing; the budget is {panel.budget}"
    detail += f". {links.advice_on(missing, panel.budget)}"
    return HubRefusal("too_many_missing", detail, epoch=panel.epoch, missing=missing)


def _trace(
    epoch: PreparedEpoch,
    choices: Choices,
    outcome: Outcome,
    bridged: Sequence[BridgedInput],
    advice: Advice | None,
) -> Trace:
    trace = _trace_of(epoch.panel, choices, outcome.counted, advice)
    trace.cohort, trace.unweighed = choices.cohort, [each.text for each in choices.unweighed]
    for name in outcome.named(NodeState.QUARANTINED):
        trace.statuses[name] = "quarantined"
    for name, wait_ms in zip(epoch.panel.names, outcome.waits_ms, strict=True):
        if name in trace.levels and wait_ms is not None:
            trace.waits_ms[name] = round(wait_ms, 2)
    for given in bridged:
        earlier = rule_for(epoch, given)
        replies = earlier.replies(outcome.counted, given.replies)
        its = Choices(list_of(earlier, given, choices.asked))
        trace.bridged[given.epoch] = _trace_of(earlier.epoch.panel, its, replies, given.advice)
        trace.bridged[given.epoch].cohort = given.cohort
    return trace


def _trace_of(panel: Panel, choices: Choices, replies: Replies, advice: Advice | None) -> Trace:
    candidates = choices.asked
    places, levels = gather(replies, range(len(candidates)))
    if (catalogue := panel.catalogue) is not None:
        candidates = [catalogue.texts[place] for place in places.tolist()]
    rows = zip(levels.tolist(), support_of(levels).tolist(), strict=True)
    trace = Trace(candidates, {}, {}, dict.fromkeys(panel.names, "absent"))
    if advice:
        trace.advised = [(catalogue.texts if catalogue else candidates)[at] for at in advice.kept]
    for name, reply, row in zip(panel.names, replies, rows, strict=True):
        if reply is not None:
            trace.statuses[name] = "replied"
            trace.levels[name], trace.support[name] = row
    return trace
