"""Runs the muting policy in a hub.

Each change is an epoch derived from the active one, and saved through the majority like any other.
"""

import asyncio
import logging
import random
import time
from contextlib import aclosing
from typing import NamedTuple

from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.lifecycle import Superseded, successor_of
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.muting.evidence import Observation, Question, Sampler
from concordance.hub.muting.outages import Outages
from concordance.hub.muting.policy import REVIEW_EVERY_S, Basis, Policy
from concordance.hub.muting.proposal import Proposal
from concordance.hub.nodes.outcome import Asked, NodeState, Outcome
from concordance.hub.refusal import HubRefusal
from concordance.hub.worker import Worker

log = logging.getLogger(__name__)

AUTOMATIC_MUTING = "automatic-muting"
_AFTER_FAILURE_S = 10.0
_MOST_REPLIES, _FEWEST_SAMPLED = 8_192, 32  # in one review, whose cost goes by the replies
_WORK_AT_ONCE, _WORK_OF_A_DECISION = 12, 4  # in observations whose sets are known
_PAUSE_S = 0.002  # between those. A question takes ten turns of the loop, and would meet ten lots.
_NICENESS = 10  # a tenth of the usual share, since a hub that is short of time must first reply


class _Closed(NamedTuple):
    epoch: int
    asked: Asked
    served: Outcome


class Muting:
    """Samples answered questions, has a child process review them, and saves what it finds."""

    def __init__(
        self, epochs: ServiceEpochs, outages: Outages, orders: StandingOrders, on_by_default: bool
    ) -> None:
        self._epochs = epochs
        self._outages = outages
        self._orders = orders
        self._default = "on" if on_by_default else "off"
        self._sampler = Sampler[_Closed](random.Random())
        self._worker = Worker(_NICENESS)
        self._lineage: object = None  # of the policy that the worker holds
        self.problem: str | None = None  # why the last change that the policy wanted isn't made

    @property
    def automatic(self) -> bool:
        """Whether hubs may mute by themselves: the standing order, or else the configuration."""
        return self._orders.of("switch").get(AUTOMATIC_MUTING, self._default) == "on"

    def observe(self, epoch: PreparedEpoch, asked: Asked, served: Outcome) -> None:
        """The hot path: it only keeps a reference, and only for a sample."""
        self._sampler.offer(asked.caller, _Closed(epoch.record.number, asked, served))

    async def run(self) -> None:
        """Review the traffic, until cancelled."""
        self._lineage = None  # a new worker holds no policy
        async with aclosing(self._worker):
            await self._keep_reviewing()

    async def _keep_reviewing(self) -> None:
        while True:
            # Jitter keeps the hubs from all proposing the same change at once.
            await asyncio.sleep(REVIEW_EVERY_S * random.uniform(0.9, 1.1))
            try:
                await self._review()
                self.problem = None
            except HubRefusal as refusal:
                if refusal.problem.code != "conflict":  # there, another hub acted first
                    log.warning("cannot change who is muted: %s", refusal)
                    self.problem = f"cannot change who is muted: {refusal}"
                    await asyncio.sleep(_AFTER_FAILURE_S)

    async def _review(self) -> None:
        closed = self._sampler.take()
        # A guide's sets are hardly larger for any flood.
        if not self.automatic or (self._epochs.active and self._epochs.active.rule.guided):
            self._lineage = None
        # A hub that is switching epochs holds its peace: its draft would be out of date.
        elif self._epochs.is_replica and (epoch := self._epochs.answering()):
            proposal = await self._consult(epoch, closed)
            if proposal:
                await self._carry_out(proposal, epoch)

    async def _carry_out(self, proposal: Proposal, epoch: PreparedEpoch) -> None:
        if took_table := await asyncio.to_thread(proposal.may_pay, epoch.rule):
            rule = await self._trial(proposal.draft, epoch)
            if await asyncio.to_thread(proposal.is_borne_out, epoch.rule, rule):
                if self.automatic:
                    log.warning("%s", proposal.reason)
                    draft = Epoch(proposal.draft, epoch.calibration)
                    await self._epochs.propose(successor_of(epoch.record.number, draft))
                return
            log.info("not %s, since the sets or their bound would be too large", proposal.reason)
        await self._worker.ask(Policy.withdraw, took_table, time.time())

    async def _trial(self, draft: EpochRecord, epoch: PreparedEpoch) -> EpochRule:
        """It starts again after giving way, since that calibration may save nothing."""
        while not self._epochs.is_superseded(epoch.record):
            if rule := await self._epochs.tables.trial(draft, epoch.calibration):
                return rule
            await asyncio.sleep(REVIEW_EVERY_S)
        raise Superseded(epoch.record.number)

    async def _consult(self, epoch: PreparedEpoch, closed: list[_Closed]) -> Proposal | None:
        record, lineage = epoch.record, _lineage(epoch.record)
        if self._lineage != lineage:
            basis = await self._epochs.tables.study(Basis.of, record, epoch.calibration)
            await self._worker.hold(Policy, record, basis)
            self._lineage = lineage
        batch: list[Observation] = []  # not by `in_turns`, whose collections take a busy hub 2 ms
        most, work = max(_MOST_REPLIES // len(record.members), _FEWEST_SAMPLED), 0
        for each in (each for each in closed[:most] if each.epoch == record.number):
            seen, kept = _observation(each), _known_set(each)
            batch.append(
                seen.decided_by(epoch.rule) if kept is None else seen._replace(served=kept)
            )
            work += _WORK_OF_A_DECISION if kept is None else 1
            if work >= _WORK_AT_ONCE:
                work = 0
                await asyncio.sleep(_PAUSE_S)
        away = self._outages.away(epoch.panel)
        return await self._worker.ask(Policy.review, record, batch, time.time(), away)


def _lineage(record: EpochRecord) -> object:
    """What all the epochs that are derived from one calibration have in common."""
    return (
        record.calibration_digest,
        record.members,
        record.ramp,
        record.steps,
        record.budget,
        record.deadline_ms,
    )


def _known_set(closed: _Closed) -> list[int] | None:
    """The answer's own, unless later replies or a set that is full call for another decision."""
    kept, served = closed.asked.kept, closed.served
    if kept is None or served.replies != served.counted or len(kept) == served.candidates:
        return None
    return [at for at, _ in kept]


def _observation(closed: _Closed) -> Observation:
    """With the replies that came after the answer. Not waiting for them was the hub's choice."""
    _, (caller, question, candidates, _, cohort), served = closed
    replies = Question(served.replies, served.candidates, cohort)
    relieved = served.panel.seats_of(served.named(NodeState.RELIEVED))
    return Observation(caller, hash(question), candidates, replies, served.costs_ms(), relieved)
