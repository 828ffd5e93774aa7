"""Turns a request into a set or a refusal."""

import random
import time
from array import array
from collections import Counter
from collections.abc import Callable, Sequence, Set
from functools import partial

from concordance.hub.answering.audit import Audit
from concordance.hub.answering.candidates import (
    Choices,
    Suggestions,
    UnknownCondition,
    choices_in,
    describe_kept,
    describe_not_excluded,
)
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.inflight import InflightLimit
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.tally import Tally
from concordance.hub.refusal import HubRefusal
from concordance.merge.sparse import gather
from concordance.wire.api import Answer, AskRequest, AuditEntry, Trace

_MAX_ATTEMPTS = 3
_MAX_IN_PROGRESS = 20_000

Observer = Callable[[PreparedEpoch, str, Tally], None]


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
        self._limit = InflightLimit(smallest=8, first=1_024, largest=4_096, queueing_share=0.3)
        self._in_progress = 0
        self._suggestions = Suggestions()
        self._late_when_calm: Set[str] = frozenset()
        self._observers = observers  # each gets every live question's closed tally
        self.unanswered: Counter[str] = Counter()  # by node: questions without a valid reply

    def admit(self) -> None:
        """Shed load before spending anything on it."""
        if self._limit.full or self._fanout.congested or self._in_progress >= _MAX_IN_PROGRESS:
            raise HubRefusal(
                "overloaded", "this hub has as many questions as it can answer in time"
            )

    async def answer(self, request: AskRequest, caller: str) -> Answer:
        if request.question.isspace():
            raise HubRefusal("invalid_request", "the question is blank")
        self._in_progress += 1
        try:
            attempts = 0
            objection: HubRefusal | None
            while True:
                epoch = await self._epoch(request.min_epoch or 0)
                choices = choices_in(epoch, request.candidates)
                self.admit()
                observe, bans = partial(self._observe, epoch, request.question), self._links.bans
                tally = await self._fanout.ask(
                    epoch.panel, request.question, choices.asked, self._limit, observe
                )
                await self._links.wait_for_orders()  # the replies may have shown newer ones
                if bans != self._links.bans:
                    objection = HubRefusal("epoch_not_ready", "nodes kept being cut off meanwhile")
                elif not (objection := self._objection(epoch, tally)):
                    return self._decide(epoch, request, caller, choices, tally)
                if (attempts := attempts + 1) == _MAX_ATTEMPTS:
                    raise objection
        except UnknownCondition as unknown:
            raise await self._suggestions.refusal(unknown) from None
        finally:
            self._in_progress -= 1

    async def _epoch(self, at_least: int) -> PreparedEpoch:
        epoch = self._epochs.current(at_least) or await self._epochs.wait_for(at_least)
        await self._links.wait_for_orders()
        await self._links.wait_for_returning(epoch.panel)
        return epoch

    def _observe(self, epoch: PreparedEpoch, question: str, tally: Tally) -> None:
        if tally.has_gaps:
            self.unanswered.update(tally.without_reply())
        for observer in self._observers:
            observer(epoch, question, tally)

    def _objection(self, epoch: PreparedEpoch, tally: Tally) -> HubRefusal | None:
        """The hub's own doing must not spend the budget on honest nodes.

        Returns a reason to ask again, and raises where asking again would add to an overload.
        """
        if self._epochs.current() is not epoch and (tally.has_gaps or not tally.answerable):
            return HubRefusal("epoch_not_ready", "the epoch kept changing while this was asked")
        newly_late = not tally.late <= self._late_when_calm
        if newly_late and tally.hub_stalled:
            return HubRefusal("overloaded", "this hub kept stalling while the nodes were asked")
        if not self._limit.is_strained(time.monotonic()):
            self._late_when_calm = tally.late
        # With a quick quorum the node is a straggler, and the queue is not to blame.
        elif newly_late and tally.quorum_ms > tally.panel.deadline_ms / 2:
            raise HubRefusal("overloaded", "the load made nodes miss the deadline")
        return None

    def _decide(
        self, epoch: PreparedEpoch, request: AskRequest, caller: str, choices: Choices, tally: Tally
    ) -> Answer:
        if not tally.answerable:
            raise _refusal(tally)
        kept = epoch.rule.decide(tally.replies, tally.candidates)
        not_excluded = epoch.rule.not_excluded(tally.replies, kept)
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
                    self._audit.hash_question(request.question),
                    choices.asked,
                    tally.replies.copy(),  # a muted node's may still come in
                    [index for index, _ in kept],
                    None if choices.asked or choices.named is None else sorted(choices.named),
                    len(not_excluded),
                )
            )
        return Answer(
            answer_id,
            epoch.record.number,
            round(1 - epoch.record.alpha, 12),
            epoch.rule.is_exact(tally.candidates),
            describe_kept(epoch, choices, kept),
            epoch.missing(tally.replies) if tally.has_gaps else [],
            epoch.summary.muted,
            _trace(choices, tally) if request.trace else None,
            describe_not_excluded(epoch, choices, not_excluded),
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
    detail = f"{len(missing)} of {len(panel.names)} nodes are missing; the budget is {panel.budget}"
    return HubRefusal("too_many_missing", detail, epoch=panel.epoch, missing=missing)


def _trace(choices: Choices, tally: Tally) -> Trace:
    candidates, replies = choices.asked, tally.replies
    if (catalogue := tally.panel.catalogue) is not None:
        places, replies = gather(replies, [])
        candidates = [catalogue.texts[place] for place in places]
    trace = Trace(candidates, {}, {})
    for name, reply, wait_ms in zip(tally.panel.names, replies, tally.waits_ms, strict=True):
        if reply is not None and wait_ms is not None:
            trace.support[name] = array("H", reply).tolist()
            trace.waits_ms[name] = round(wait_ms, 2)
    return trace
