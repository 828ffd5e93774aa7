"""Turns a request into a set or a refusal."""

import asyncio
import random
import time
from array import array
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial

from concordance.epoch.rule import Responses
from concordance.hub.answering.admission import Admission
from concordance.hub.answering.audit import Audit
from concordance.hub.answering.candidates import (
    Choices,
    Suggestions,
    UnknownCondition,
    choices_in,
    describe_kept,
    describe_not_excluded,
)
from concordance.hub.answering.reading import ReadRequest, RequestReader
from concordance.hub.answering.set_sizes import SetSizes
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.tally import Asked, Served, Tally
from concordance.hub.refusal import HubRefusal, overloaded, refuse_identifiers
from concordance.merge.sparse import gather
from concordance.wire.api import Answer, AskRequest, AuditEntry, Trace

_ASKED = "the question or its list"
_MAX_ATTEMPTS = 3
_MAX_IN_PROGRESS = 20_000

Observer = Callable[[PreparedEpoch, Asked, Served], None]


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
        self._epochs = epochs
        self._links = links
        self._fanout = fanout
        self._audit = audit
        self.admission = Admission(fanout)
        self._in_progress = 0
        self._suggestions = Suggestions()
        self._reader: RequestReader | None = None
        self._observers = observers  # each is told of every question that was answered
        self.unanswered: Counter[str] = Counter()  # by node: questions without a valid reply
        self.set_sizes = SetSizes()

    @property
    def reader(self) -> RequestReader | None:
        """The reader for the active epoch, if there is one."""
        active = self._epochs.active
        return self._reader_for(active) if active else None

    async def answer(
        self, request: AskRequest, caller: str, reading: ReadRequest | None = None
    ) -> Answer:
        """Asks the nodes and applies the rule, or raises `HubRefusal`.

        The question is asked again if the epoch or the orders changed while it was out. A
        `reading` of the request spares the hub from making its own.
        """
        if request.question.isspace():
            raise HubRefusal("invalid_request", "the question is blank")
        if self._in_progress >= _MAX_IN_PROGRESS:
            raise overloaded()
        self._in_progress += 1
        try:
            for attempt in range(1, _MAX_ATTEMPTS + 1):
                epoch = await self._epoch(request.min_epoch or 0)
                if reading is None or reading.calibration != epoch.record.calibration_digest:
                    reading = self._reader_for(epoch).read(request)
                choices = choices_in(epoch, request.candidates, is_numbered=bool(reading.numbers))
                refuse_identifiers(_ASKED, request.question, choices.asked)
                unnumbered = [] if reading.numbers else choices.asked
                stay = self.admission.enter(
                    caller, epoch.panel, request.question, unnumbered, again=attempt > 1
                )
                closed, bans = asyncio.Future[Tally](), self._links.bans
                tally = await self._fanout.ask(
                    epoch.panel,
                    request.question,
                    choices.asked,
                    stay,
                    closed.set_result,
                    reading.numbers,
                )
                if tally.answerable:
                    self.admission.note_answered(unnumbered)
                await self._links.wait_for_orders()  # the replies may have shown newer ones
                if bans == self._links.bans and not self._was_caught_by_switch(epoch, tally):
                    asked = Asked(caller, request.question, choices.asked)
                    closed.add_done_callback(partial(self._observe, epoch, asked))
                    return self._decide(epoch, request, reading, caller, choices, tally)
            raise HubRefusal("epoch_not_ready", "the epoch or the orders kept changing meanwhile")
        except UnknownCondition as unknown:  # the refusal below would repeat the name
            refuse_identifiers(_ASKED, request.question, [unknown.name])
            raise await self._suggestions.refusal(unknown) from None
        finally:
            self._in_progress -= 1

    def _reader_for(self, epoch: PreparedEpoch) -> RequestReader:
        calibration = epoch.record.calibration_digest
        if self._reader is None or self._reader.calibration != calibration:
            hashing = self._audit.hash_question if self._audit else None
            self._reader = RequestReader(
                calibration, epoch.panel.numbering, epoch.vocabulary, hashing
            )
        return self._reader

    async def _epoch(self, at_least: int) -> PreparedEpoch:
        epoch = self._epochs.current(at_least) or await self._epochs.wait_for(at_least)
        await self._links.wait_for_orders()
        await self._links.wait_for_returning(epoch.panel)
        return epoch

    def _observe(self, epoch: PreparedEpoch, asked: Asked, closed: asyncio.Future[Tally]) -> None:
        tally = closed.result()
        if not tally.answerable:
            self.unanswered.update(tally.without_reply())
            return
        served = tally.served()
        if None in (replies := served.with_muted.replies):
            pairs = zip(epoch.panel.names, replies, strict=True)
            self.unanswered.update(name for name, reply in pairs if reply is None)
        for observer in self._observers:
            observer(epoch, asked, served)

    def _was_caught_by_switch(self, epoch: PreparedEpoch, tally: Tally) -> bool:
        """Nodes that have pinned a newer epoch decline. That must not spend the budget."""
        if self._epochs.current() is epoch:
            return False
        if not tally.answerable:
            return True
        return len(epoch.missing(tally.responses.replies)) > epoch.panel.spare

    def _decide(
        self,
        epoch: PreparedEpoch,
        request: AskRequest,
        reading: ReadRequest,
        caller: str,
        choices: Choices,
        tally: Tally,
    ) -> Answer:
        if not tally.answerable:
            raise _refusal(tally)
        responses = tally.responses
        decision = epoch.rule.decision(responses, tally.candidates)
        self.set_sizes.add(len(decision.kept), tally.candidates)
        not_excluded = epoch.rule.not_excluded(responses, decision.kept)
        time_ms = time.time_ns() // 1_000_000
        answer_id = f"{self._name}-{time_ms:x}-{random.getrandbits(40):010x}"
        if self._audit is not None:
            self._audit.add(
                AuditEntry(
                    answer_id,
                    time_ms,
                    caller,
                    epoch.record.number,
                    epoch.summary.digest,
                    reading.question_hash,
                    choices.asked,
                    list(responses.replies),
                    [index for index, _ in decision.kept],
                    None if choices.asked or choices.named is None else sorted(choices.named),
                    len(not_excluded),
                    list(responses.unfinished),
                    list(responses.quarantined),
                ),
                [index for index, _ in not_excluded],
                epoch.calibration.catalogue,
            )
        return Answer(
            answer_id,
            epoch.record.number,
            round(1 - epoch.record.alpha, 12),
            decision.exact,
            describe_kept(epoch, choices, decision),
            epoch.missing(responses.replies) if None in responses.replies else [],
            epoch.summary.muted,
            _trace(choices, tally, responses) if request.trace else None,
            describe_not_excluded(epoch, choices, not_excluded),
            [epoch.panel.names[seat] for seat in responses.unfinished],
            decision.liars_tolerated,
            reading.is_unusual,
        )


def _refusal(tally: Tally) -> HubRefusal:
    panel = tally.panel
    if tally.has_quorum:
        detail = "too few nodes have heard from a majority of hubs to prove this epoch current"
        return HubRefusal("epoch_not_ready", detail, epoch=panel.epoch)
    missing = tally.without_reply()
    # A refusal can come early. Nodes that still had time to reply are then not the cause.
    certain = [name for name in missing if name not in tally.pending]
    missing = certain if len(certain) > panel.budget else missing
    if len(set(missing) - tally.roll.busy) <= panel.budget:
        return HubRefusal("overloaded", "the nodes have more questions than they can score in time")
    detail = f"{len(missing)} of {len(panel.names)} nodes are missing; the budget is {panel.budget}"
    return HubRefusal("too_many_missing", detail, epoch=panel.epoch, missing=missing)


def _trace(choices: Choices, tally: Tally, responses: Responses) -> Trace:
    candidates, replies = choices.asked, responses.replies
    if (catalogue := tally.panel.catalogue) is not None:
        places, replies = gather(replies, [])
        candidates = [catalogue.texts[place] for place in places]
    names = tally.panel.names
    trace = Trace(candidates, {}, {}, dict.fromkeys(names, "absent"))
    trace.statuses |= {names[seat]: "unfinished" for seat in responses.unfinished}
    trace.statuses |= {names[seat]: "quarantined" for seat in responses.quarantined}
    for name, reply, wait_ms in zip(names, replies, tally.waits_ms, strict=True):
        if reply is not None and wait_ms is not None:
            trace.statuses[name] = "replied"
            trace.support[name] = array("H", reply).tolist()
            trace.waits_ms[name] = round(wait_ms, 2)
    return trace
