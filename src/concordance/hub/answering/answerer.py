"""Turns a request into a set or a refusal."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from functools import partial

from concordance.hub.answering.bridging import Crossing, list_of, rule_for, widened
from concordance.hub.answering.brief import Listing
from concordance.hub.answering.candidates import (
    Choices,
    Suggestions,
    UnknownCondition,
    choices_in,
    describe_kept,
    describe_not_excluded,
)
from concordance.hub.answering.details import with_details
from concordance.hub.answering.ids import new_answer_id
from concordance.hub.answering.long_lists import as_kept, within_proof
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
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.merge.votes import Replies, gather, support_of
from concordance.wire.api import (
    Advice,
    Answer,
    AuditEntry,
    BridgedInput,
    Trace,
    account_of,
    time_of_answer,
)

_ASKED = "the question or its list"
UNPROVEN = "too few nodes have heard from a majority of hubs to prove this epoch current"
_MAX_ATTEMPTS = 3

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
    ) -> None:
        self._name = name
        self._new_future = asyncio.get_running_loop().create_future
        self._epochs = epochs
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
        """Asks the nodes and applies the rule, or raises `HubRefusal`.

        The question is asked again if the orders changed while it was out, or if nodes declined it
        as its epoch ended. The next is a bridge, so liars gain nothing by that.
        If it then has a `lack_of_proof`, the answer may leave the hub only as leads.
        """
        request, service = question.request, question.service
        text, account = request.question, account_of(question.caller)
        if text.isspace():
            raise HubRefusal("invalid_request", "the question is blank")
        for attempt in range(_MAX_ATTEMPTS):
            epoch = await self._epoch(request.min_epoch or 0, service)
            choices = await self._take(question, epoch)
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
            question.read = read = epoch.panel.reading_of(text)  # only now, so shedding is cheap
            lists = choices.asked, request.candidates
            crossing = Crossing(epoch, self._fanout, text, *lists) if epoch.earlier else None
            outcome = await self._fanout.ask(
                epoch.panel,
                text,
                choices.asked,
                stay,
                closed.set_result,
                is_proven=needs_proof,
                read=read,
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
                    answer, kept = self._decide(question, epoch, choices, outcome, bridged)
                    return answer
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

    async def _take(self, question: Question, epoch: PreparedEpoch) -> Choices:
        """Checks the question against this epoch. No node sees one that is refused here."""
        request, text = question.request, question.request.question
        if self._audit is not None:
            self._audit.check()
        try:
            choices = choices_in(epoch, request.candidates)
        except UnknownCondition as unknown:  # the refusal below would repeat the name
            refuse_identifiers(_ASKED, text, [unknown.name])
            raise await self._suggestions.refusal(unknown) from None
        if not question.is_rehearsal:  # which is made of names that the nodes have
            refuse_identifiers(_ASKED, text, choices.unnumbered)
        choices, question.lack_of_proof = within_proof(epoch, text, request.candidates, choices)
        question.epoch = epoch
        if cohort := epoch.rule.place_for(text, choices.asked):
            choices = choices._replace(cohort=cohort)
        if question.lack_of_proof and not request.accept_unproven:
            self._record(question, epoch, choices)
            raise NotProven(question.lack_of_proof, epoch.record.number, question.answer_id)
        return choices

    def _record(
        self,
        question: Question,
        epoch: PreparedEpoch,
        choices: Choices,
        replies: Sequence[bytes | None] = (),
        kept: Sequence[tuple[int, int]] = (),
        not_excluded: Sequence[tuple[int, bool]] = (),
        advice: Advice | None = None,
        bridged: Sequence[BridgedInput] = (),
        id: int = 0,
    ) -> None:
        """Gives the question its id. Whoever asked must await `Audit.written` straight after."""
        text = question.request.question
        answer_id = new_answer_id(self._name, question.token_hash, question.service)
        question.answer_id = answer_id
        question.is_unusual = epoch.vocabulary is not None and epoch.vocabulary.is_unusual(text)
        if self._audit is not None and not question.is_rehearsal:
            self._audit.add(
                AuditEntry(
                    answer_id,
                    time_of_answer(answer_id),
                    question.caller,
                    epoch.record.number,
                    epoch.summary.digest,
                    self._audit.hash_question(text),
                    choices.asked,
                    list(replies),
                    [index for index, _ in kept],
                    None if choices.asked or choices.named is None else sorted(choices.named),
                    len(not_excluded),
                    advice=advice,
                    unproven=question.lack_of_proof is not None,
                    bridged=list(bridged),
                    cohort=choices.cohort,
                    question_id=id,
                    unweighed=[each.text for each in choices.unweighed] if replies else [],
                ),
                [index for index, _ in not_excluded],
                epoch.calibration.catalogue,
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

    def _decide(
        self,
        question: Question,
        epoch: PreparedEpoch,
        choices: Choices,
        outcome: Outcome,
        bridged: Sequence[BridgedInput],
    ) -> tuple[Answer, Sequence[tuple[int, int]]]:
        """Gives the answer, and the set of the epoch's own rule."""
        if not outcome.answerable:
            raise _refusal(outcome, self._links)
        request, replies, rule = question.request, outcome.counted, epoch.rule.at(choices.cohort)
        findings = question.read.findings if epoch.panel.readers else None
        advice = rule.advice(request.question, choices.asked, findings)
        decision = rule.decision(replies, outcome.candidates, advice)
        if not question.is_rehearsal:
            self.set_sizes[question.service].add(len(decision.kept), outcome.candidates)
        not_excluded = rule.not_excluded(replies, decision.kept, advice)
        own = decision, not_excluded
        if bridged:
            decision, not_excluded = widened(epoch, own, replies, choices.asked, bridged)
        served = decision.kept, not_excluded
        self._record(question, epoch, choices, replies, *served, advice, bridged, outcome.id)
        listing = Listing(decision, not_excluded)
        if request.brief and choices.is_whole_catalogue and epoch.calibration.catalogue:
            listing = listing.in_brief(epoch.calibration.catalogue)
        answer = Answer(
            question.answer_id,
            epoch.record.number,
            round(1 - epoch.record.alpha, 12),
            decision.exact,
            describe_kept(epoch, choices, listing.decision),
            epoch.missing(replies) if None in replies else [],
            epoch.summary.muted,
            _trace(epoch, choices, outcome, advice, bridged) if request.trace else None,
            describe_not_excluded(epoch, choices, listing.not_excluded),
            epoch.record.budget,
            question.is_unusual,
            whole_strata=listing.whole_strata,
            whole_catalogue=listing.whole_catalogue,
            guided=advice is not None,
            reading=[*question.read.findings],
            unread=[*question.read.unread],
            bridged=bool(bridged),
            suspended=epoch.summary.suspended,
            service=question.service,
        )
        if request.details:
            answer = with_details(answer, epoch, choices, decision, replies)
        if choices.unweighed:
            answer.answers += as_kept(choices.unweighed, are_shortlisted=request.details)
            answer.exact = False
        return answer, own[0].kept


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
    advice: Advice | None,
    bridged: Sequence[BridgedInput],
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
