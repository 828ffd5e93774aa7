"""Turns a request into a set or a refusal."""

import random
import time
from array import array
from collections import Counter
from collections.abc import Callable, Sequence, Set
from functools import partial
from typing import cast

from concordance.hub.answering.audit import Audit
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.inflight import InflightLimit
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.tally import Tally
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Answer, AskRequest, Candidate, Trace

_MAX_ATTEMPTS = 3
_MAX_IN_PROGRESS = 20_000

Observer = Callable[[PreparedEpoch, str, list[str], Tally], None]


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
        texts, ids = _read_candidates(request.candidates or [])
        self._in_progress += 1
        try:
            attempts = 0
            while True:
                epoch = await self._epoch(request.min_epoch or 0)
                candidates = _candidates_in(epoch, texts)
                self.admit()
                observe = partial(self._observe, epoch, request.question, candidates)
                tally = await self._fanout.ask(
                    epoch.panel, request.question, candidates, self._limit, observe
                )
                if not (objection := self._objection(epoch, tally)):
                    return self._decide(epoch, request, caller, candidates, ids, tally)
                if (attempts := attempts + 1) == _MAX_ATTEMPTS:
                    raise objection
        finally:
            self._in_progress -= 1

    async def _epoch(self, at_least: int) -> PreparedEpoch:
        epoch = self._epochs.current(at_least) or await self._epochs.wait_for(at_least)
        await self._links.wait_for_returning(epoch.panel)
        return epoch

    def _observe(
        self, epoch: PreparedEpoch, question: str, candidates: list[str], tally: Tally
    ) -> None:
        if tally.has_gaps:
            self.unanswered.update(tally.without_reply())
        for observer in self._observers:
            observer(epoch, question, candidates, tally)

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
        self,
        epoch: PreparedEpoch,
        request: AskRequest,
        caller: str,
        candidates: list[str],
        ids: dict[str, str | None],
        tally: Tally,
    ) -> Answer:
        if not tally.answerable:
            raise _refusal(tally)
        kept = epoch.rule.decide(tally.replies, len(candidates))
        answers = epoch.describe(kept, candidates)
        for each in answers:
            each.id = ids.get(each.text)
        time_ms = time.time_ns() // 1_000_000
        answer_id = f"{self._name}-{time_ms:x}-{random.getrandbits(40):010x}"
        if self._audit is not None:
            self._audit.add(
                answer_id, time_ms, caller, epoch, request.question, candidates, tally.replies, kept
            )
        return Answer(
            answer_id,
            epoch.record.number,
            round(1 - epoch.record.alpha, 12),
            epoch.rule.exact,
            answers,
            epoch.missing(tally.replies) if tally.has_gaps else [],
            epoch.summary.muted,
            _trace(candidates, tally) if request.trace else None,
        )


def _read_candidates(given: list[str | Candidate]) -> tuple[list[str], dict[str, str | None]]:
    """The candidates' texts, sorted, and the ids that any of them carry.

    Sorted, so that nodes learn nothing from the order, and ties come out by text.
    """
    ids = {}
    if Candidate in map(type, given):
        ids = {each.text: each.id for each in given if isinstance(each, Candidate)}
        given = [each.text if isinstance(each, Candidate) else each for each in given]
    texts = sorted(cast(list[str], given))
    if len(set(texts)) < len(texts):
        [(text, _)] = Counter(texts).most_common(1)
        raise HubRefusal("invalid_request", f"duplicate candidates: {text!r} is listed twice")
    if any(map(str.isspace, texts)):
        raise HubRefusal("invalid_request", "a candidate is blank")
    return texts, ids


def _candidates_in(epoch: PreparedEpoch, texts: list[str]) -> list[str]:
    if not texts:
        if not epoch.summary.default_candidates:
            raise HubRefusal("invalid_request", "no candidates, and this epoch has no default list")
        return epoch.summary.default_candidates
    if len(texts) > epoch.summary.longest_list:
        raise HubRefusal(
            "invalid_request",
            f"too many candidates: {len(texts)}, but the guarantee holds only up to the longest "
            f"calibration list, which had {epoch.summary.longest_list}",
        )
    return texts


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


def _trace(candidates: list[str], tally: Tally) -> Trace:
    trace = Trace(candidates, {}, {})
    for name, reply, wait_ms in zip(tally.panel.names, tally.replies, tally.waits_ms, strict=True):
        if reply is not None and wait_ms is not None:
            trace.support[name] = array("H", reply).tolist()
            trace.waits_ms[name] = round(wait_ms, 2)
    return trace
