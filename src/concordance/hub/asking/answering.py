"""Turns a request into a set or a refusal."""

import asyncio
import random
import time
from array import array
from collections import Counter
from collections.abc import Callable, Set
from functools import partial
from typing import cast

from concordance.hub.asking.fanout import Fanout
from concordance.hub.asking.tally import Panel, Tally
from concordance.hub.asking.window import Window
from concordance.hub.audit.record import Audit
from concordance.hub.epochs import Epochs
from concordance.hub.links.nodes import NodeLinks
from concordance.hub.refusal import Refusal
from concordance.hub.served import ServedEpoch
from concordance.wire.api import Answer, AskRequest, Candidate, Trace

_MAX_ATTEMPTS = 3
_MAX_IN_PROGRESS = 20_000
_REGATHER_S = 0.7  # a little longer than a node waits between attempts to dial

Observer = Callable[[ServedEpoch, str, list[str], Tally], None]


class Answering:
    def __init__(
        self, name: str, epochs: Epochs, links: NodeLinks, fanout: Fanout, audit: Audit | None
    ) -> None:
        self._name = name
        self._epochs = epochs
        self._links = links
        self._fanout = fanout
        self._audit = audit
        self._door = Window(smallest=8, first=1_024, largest=4_096, queueing_share=0.3)
        self._in_progress = 0
        self._late_when_calm: Set[str] = frozenset()
        self.observers: list[Observer] = []  # each gets every live question's closed tally

    def admit(self) -> None:
        """Shed load before spending anything on it."""
        if self._door.full or self._fanout.congested or self._in_progress >= _MAX_IN_PROGRESS:
            raise Refusal("overloaded", "this hub has as many questions as it can answer in time")

    async def answer(self, request: AskRequest, caller: str) -> Answer:
        if request.question.isspace():
            raise Refusal("invalid_request", "the question is blank")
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
                    epoch.panel, request.question, candidates, self._door, observe
                )
                if not (objection := self._objection(epoch, tally)):
                    return self._decide(epoch, request, caller, candidates, ids, tally)
                if (attempts := attempts + 1) == _MAX_ATTEMPTS:
                    raise objection
        finally:
            self._in_progress -= 1

    async def _epoch(self, at_least: int) -> ServedEpoch:
        epoch = self._epochs.current(at_least) or await self._epochs.wait_for(at_least)
        if self._links.fewest < epoch.panel.quorum:
            await self._regather(epoch.panel)
        return epoch

    async def _regather(self, panel: Panel) -> None:
        """After this hub has lost its nodes, let the last of them dial in before asking.

        Otherwise the first answers would spend the whole budget on honest nodes. Up to A nodes
        can't cause this wait, since it needs fewer than K - A links.
        """
        if len(self._links.by_name) < panel.quorum:
            return
        until_s = self._links.last_opened_s + _REGATHER_S
        while time.monotonic() < until_s and len(self._fanout.present(panel)) < len(panel.names):
            await asyncio.sleep(0.02)
        self._links.fewest = len(self._links.by_name)

    def _observe(
        self, epoch: ServedEpoch, question: str, candidates: list[str], tally: Tally
    ) -> None:
        for observer in self.observers:
            observer(epoch, question, candidates, tally)

    def _objection(self, epoch: ServedEpoch, tally: Tally) -> Refusal | None:
        """The hub's own doing must not spend the budget on honest nodes.

        Returns a reason to ask again, and raises where asking again would add to an overload.
        """
        if self._epochs.current() is not epoch and (tally.has_gaps or not tally.answerable):
            return Refusal("epoch_not_ready", "the epoch kept changing while this was asked")
        newly_late = not tally.late <= self._late_when_calm
        if newly_late and tally.hub_stalled:
            return Refusal("overloaded", "this hub kept stalling while the nodes were asked")
        if not self._door.is_strained(time.monotonic()):
            self._late_when_calm = tally.late
        # With a quick quorum the node is a straggler, and the queue is not to blame.
        elif newly_late and tally.quorum_ms > tally.panel.deadline_ms / 2:
            raise Refusal("overloaded", "the load made nodes miss the deadline")
        return None

    def _decide(
        self,
        epoch: ServedEpoch,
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
        raise Refusal("invalid_request", f"duplicate candidates: {text!r} is listed twice")
    if any(map(str.isspace, texts)):
        raise Refusal("invalid_request", "a candidate is blank")
    return texts, ids


def _candidates_in(epoch: ServedEpoch, texts: list[str]) -> list[str]:
    if not texts:
        if not epoch.summary.default_candidates:
            raise Refusal("invalid_request", "no candidates, and this epoch has no default list")
        return epoch.summary.default_candidates
    if len(texts) > epoch.summary.longest_list:
        raise Refusal(
            "invalid_request",
            f"too many candidates: {len(texts)}, but the guarantee holds only up to the longest "
            f"calibration list, which had {epoch.summary.longest_list}",
        )
    return texts


def _refusal(tally: Tally) -> Refusal:
    panel = tally.panel
    if tally.has_quorum:
        detail = "too few nodes have heard from a majority of hubs to prove this epoch current"
        return Refusal("epoch_not_ready", detail, epoch=panel.epoch)
    missing = tally.without_reply()
    # A refusal can come early. Nodes that still had time to reply are then not the cause.
    certain = [name for name in missing if name not in tally.pending]
    missing = certain if len(certain) > panel.budget else missing
    detail = f"{len(missing)} of {len(panel.names)} nodes are missing; the budget is {panel.budget}"
    return Refusal("too_many_missing", detail, epoch=panel.epoch, missing=missing)


def _trace(candidates: list[str], tally: Tally) -> Trace:
    trace = Trace(candidates, {}, {})
    for name, reply, wait_ms in zip(tally.panel.names, tally.replies, tally.waits_ms, strict=True):
        if reply is not None and wait_ms is not None:
            trace.support[name] = array("H", reply).tolist()
            trace.waits_ms[name] = round(wait_ms, 2)
    return trace
