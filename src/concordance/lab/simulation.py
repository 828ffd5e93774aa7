"""Plays the hubs' real muting policy against scripted liars over simulated time, with no cluster.

Each hub has its own traffic and its own policy. Sets come from the exact rule. Saving an epoch is
modelled as a fixed delay, in which the first proposal wins and the old epoch still serves.
"""

import math
import random
from collections.abc import Iterator
from dataclasses import dataclass, field
from statistics import fmean

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import EpochRule
from concordance.hub.muting.evidence import Observation, Question, Sampler
from concordance.hub.muting.policy import REVIEW_EVERY_S, Basis, Policy
from concordance.hub.muting.proposal import Proposal
from concordance.hub.muting.terms import Mutes
from concordance.hub.nodes.patience import Patience
from concordance.lab.first_epoch import first_epoch
from concordance.lab.liars.band import Band, Replies
from concordance.measure.support_table import Integers, SupportTable
from concordance.wire.api import DEFAULT_DEADLINE_MS

_RULES_KEPT = 4
_HONEST_WAIT_MS = 3.0  # the median
_GIVE_UP_MS = 20.0  # on a node that is not worth waiting for


@dataclass(frozen=True)
class SimulatedTraffic:
    """The load and the timing of a simulation."""

    duration_s: float = 600
    rate_per_s: float = 300  # over all the hubs
    hubs: int = 3
    hot_share: float = 0.0  # of the asks, which go to the first few held-out questions
    hot_questions: int = 20
    outbreak_share: float = 0.0  # of the asks in every other minute, which have one answer
    hostile: tuple[int, ...] = ()  # held-out questions that another caller rewords, as a third
    epoch_delay_s: float = 8.0  # from a proposal until its epoch is served
    stalled: tuple[int, ...] = ()  # honest nodes that are cut off throughout


@dataclass
class Timeline:
    """For each round of reviews: when it began, and its questions' means."""

    times_s: list[float] = field(default_factory=list)
    sizes: list[float] = field(default_factory=list)
    coverages: list[float] = field(default_factory=list)
    waits_ms: list[float] = field(default_factory=list)
    refusals: list[float] = field(default_factory=list)  # a share, left out of those means
    epochs: list[tuple[float, Proposal]] = field(default_factory=list)  # served from, and why


class SimulatedConsortium:
    """A calibration, made as a hub makes it, and the rules of the epochs derived from it."""

    def __init__(self, labelled: SupportTable, budget: int, cap: float | None = None) -> None:
        """`labelled` holds the liars' replies. With a `cap` of None, a ramp is chosen."""
        self.calibration = labelled.as_calibration()
        self.first = first_epoch(self.calibration, budget, cap)
        self.names = [member.name for member in self.first.members]
        self.basis = Basis.of(self.first, self.calibration)
        self._rules: dict[frozenset[int], EpochRule] = {}

    def muted_in(self, record: EpochRecord) -> frozenset[int]:
        """The places of the nodes that this record mutes."""
        return frozenset(self.names.index(mute.name) for mute in record.muted)

    def mean_size(self, asked: SupportTable, muted: frozenset[int]) -> float:
        """With honest replies, and exactly these nodes muted."""
        table, first = self.rule(muted).table, self.first
        kept = Replies.honest(asked).kept_by(table, first.ramp, first.steps)
        return float(asked.set_sizes(kept).mean())

    def muting(self, muted: frozenset[int]) -> EpochRecord:
        """The first epoch with exactly these nodes muted, at the rank that pays for it."""
        mutes = Mutes().muting([self.names[node] for node in muted], "operator", "", 0)
        return mutes.applied_to(self.first, self.basis.questions)

    def rule(self, muted: frozenset[int]) -> EpochRule:
        """Of the epoch with exactly these nodes muted. The last few are kept."""
        rule = self._rules.pop(muted, None)
        rule = rule or EpochRule(self.muting(muted), self.calibration, threads=1)
        self._rules = dict([*self._rules.items(), (muted, rule)][-_RULES_KEPT:])
        return rule

    def is_borne_out(
        self, proposal: Proposal, record: EpochRecord, policy: Policy, now_s: float
    ) -> bool:
        """Checks a proposal as a hub does, and tells the policy if it fails."""
        before = self.rule(self.muted_in(record))
        took_table = proposal.may_pay(before)
        if took_table and proposal.is_borne_out(before, self.rule(self.muted_in(proposal.draft))):
            return True
        policy.withdraw(took_table, now_s)
        return False


def observations(
    asked: SupportTable,
    replies: Replies,
    waits_ms: NDArray[np.float64],
    caller: str = "ward",
) -> Iterator[Observation]:
    """As a policy gets them. A node with a wait of NaN was not asked."""
    for number, (rows, waits) in enumerate(zip(replies.levels, waits_ms, strict=True)):
        names = () if asked.catalogue else asked.questions[number].candidates
        sent = zip(asked.replies_to(number, rows), waits <= DEFAULT_DEADLINE_MS, strict=True)
        on_time = [reply if is_on_time else None for reply, is_on_time in sent]
        question = Question(on_time, len(asked.catalogue or names))
        yield Observation(caller, int(asked.keys[number]), names, question, waits.tolist())


class Simulation:
    """Hubs that answer and review traffic in rounds, and move to the epochs that they propose."""

    def __init__(
        self,
        consortium: SimulatedConsortium,
        heldout: SupportTable,
        band: Band | None,
        traffic: SimulatedTraffic,
        seed: int,
    ) -> None:
        self.record = consortium.first
        self._consortium = consortium
        self._heldout = heldout
        self._band = band
        self._traffic = traffic
        self._generator = np.random.default_rng(seed)
        self._answers = np.array([each.candidates[each.answer] for each in heldout.questions])
        self._sampler = Sampler[Observation](random.Random(seed))
        self._policies = [Policy(self.record, consortium.basis) for _ in range(traffic.hubs)]
        self._saving: tuple[float, Proposal] | None = None

    def run(self) -> Timeline:
        """Plays one review after another to the end, and returns what was served in each."""
        timeline = Timeline()
        self._serve(self.record)
        for now_s in np.arange(0, self._traffic.duration_s, REVIEW_EVERY_S).tolist():
            if self._saving and self._saving[0] <= now_s:
                proposal, self._saving = self._saving[1], None
                timeline.epochs.append((now_s, proposal))
                self._serve(replace(proposal.draft, number=self.record.number + 1))
            outcomes = [self._round(hub, now_s) for hub in range(self._traffic.hubs)]
            size, coverage, wait_ms, refused = np.mean(outcomes, axis=0).tolist()
            timeline.times_s.append(now_s)
            timeline.sizes.append(size)
            timeline.coverages.append(coverage)
            timeline.waits_ms.append(wait_ms)
            timeline.refusals.append(refused)
        return timeline

    def _serve(self, record: EpochRecord) -> None:
        self.record, rule = record, self.rule(record)
        self._patience = Patience(lambda *question: len(rule.decide(*question)), rule.useful_bound)
        if self._band:
            self._band.see(record, self._consortium.calibration, missing=self._traffic.stalled)

    def rule(self, record: EpochRecord) -> EpochRule:
        """The epoch's rule."""
        return self._consortium.rule(self._consortium.muted_in(record))

    def _round(self, hub: int, now_s: float) -> tuple[float, float, float, float]:
        """One hub answers its questions, and then reviews them."""
        drawn, is_hostile = self._draw(now_s)
        asked, rule = self._heldout.take(drawn), self.rule(self.record)
        replies = self._band.reply(asked, now_s, hub) if self._band else Replies.honest(asked)
        waits_ms = self._generator.lognormal(np.log(_HONEST_WAIT_MS), 0.5, replies.delay.shape)
        waits_ms += replies.delay * DEFAULT_DEADLINE_MS
        policy, patience = self._policies[hub], self._patience
        given_up = np.zeros(waits_ms.shape, np.bool_)
        waits_ms[:, self._traffic.stalled] = math.nan
        sizes, covered = [], []
        for at, seen in enumerate(observations(asked, replies, waits_ms)):
            if len(seen.question.missing) > self.record.budget:
                continue
            quorum_ms = np.sort(waits_ms[at])[-self.record.budget - 1]
            late = np.flatnonzero(waits_ms[at] > max(_GIVE_UP_MS, quorum_ms)).tolist()
            served = seen.question.without(late)
            if late and patience.goes_on(served.replies, served.choices, late):
                given_up[at, late] = True
            else:
                served = seen.question
            kept = dict(rule.decide(served.replies, served.choices))
            answer = (
                asked.answers[at] if asked.places is None else asked.places[at, asked.answers[at]]
            )
            sizes.append(len(kept))
            covered.append(answer in kept)
            key = int(self._generator.integers(1 << 62))
            offered = seen._replace(caller="hostile", key=key) if is_hostile[at] else seen
            self._sampler.offer(offered.caller, offered)
        end_s = now_s + REVIEW_EVERY_S
        batch = [each.decided_by(rule) for each in self._sampler.take()]
        proposal = policy.review(self.record, batch, end_s, self._traffic.stalled)
        if (
            proposal
            and not self._saving
            and self._consortium.is_borne_out(proposal, self.record, policy, end_s)
        ):
            self._saving = end_s + self._traffic.epoch_delay_s, proposal
        waits_ms[given_up] = _GIVE_UP_MS
        heard_ms = np.delete(waits_ms, list(self._consortium.muted_in(self.record)), axis=1)
        slowest_ms = np.nanmax(heard_ms, axis=1).clip(0, DEFAULT_DEADLINE_MS)
        means = (fmean(each or [math.nan]) for each in (sizes, covered))
        return next(means), next(means), float(slowest_ms.mean()), 1 - len(sizes) / len(asked)

    def _draw(self, now_s: float) -> tuple[Integers, NDArray[np.bool_]]:
        """The numbers of a round's questions, and which of them the hostile caller asks."""
        traffic, dice = self._traffic, self._generator
        count = max(1, round(traffic.rate_per_s * REVIEW_EVERY_S / traffic.hubs))
        is_hot = dice.random(count) < traffic.hot_share
        drawn = dice.integers(np.where(is_hot, traffic.hot_questions, len(self._heldout)))
        minute = int(now_s // 60)
        if traffic.outbreak_share and minute % 2:
            alike = np.flatnonzero(self._answers == self._answers[minute % len(self._answers)])
            is_alike = dice.random(count) < traffic.outbreak_share
            drawn[is_alike] = dice.choice(alike, is_alike.sum())
        is_hostile = dice.random(count) < bool(traffic.hostile) / 3
        if traffic.hostile:
            drawn[is_hostile] = dice.choice(traffic.hostile, is_hostile.sum())
        return drawn, is_hostile
