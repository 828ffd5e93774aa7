"""Plays the hubs' real muting policy against scripted liars over simulated time, with no cluster.

Each hub has its own traffic and its own policy. Sets come from the exact rule. Saving an epoch is
modelled as a fixed delay, in which the first proposal wins and the old epoch still serves.
"""

import random
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord, Member
from concordance.epoch.rule import EpochRule, as_listed
from concordance.hub.muting.policy import REVIEW_EVERY_S, Policy, Proposal
from concordance.hub.muting.terms import Mutes
from concordance.hub.muting.tuning import choose
from concordance.hub.muting.watch import Observation, Sampler
from concordance.lab.liars.band import Band, Replies
from concordance.measure.support_table import Integers, SupportTable
from concordance.merge.limits import default_spare
from concordance.merge.rank import rank
from concordance.merge.sparse import compact, gather

ALPHA = 0.05
DEADLINE_MS = 400
_RULES_KEPT = 2
_HONEST_WAIT_MS = 3.0  # the median


@dataclass(frozen=True)
class SimulatedTraffic:
    duration_s: float = 600
    rate_per_s: float = 300  # over all the hubs
    hubs: int = 3
    hot_share: float = 0.0  # of the asks, which go to the first few held-out questions
    hot_questions: int = 20
    epoch_delay_s: float = 4.0  # from a proposal until its epoch is served


@dataclass
class Timeline:
    """For each round of reviews: when it began, and its questions' means."""

    times_s: list[float] = field(default_factory=list)
    sizes: list[float] = field(default_factory=list)
    coverages: list[float] = field(default_factory=list)
    waits_ms: list[float] = field(default_factory=list)
    epochs: list[tuple[float, Proposal]] = field(default_factory=list)  # served from, and why


class SimulatedConsortium:
    """A calibration, made as a hub makes it, and the rules of the epochs derived from it."""

    def __init__(self, labelled: SupportTable, budget: int) -> None:
        """`labelled` is in random order, and holds the liars' replies."""
        # Open questions take the form that a hub's policy reads, with what was named as a list.
        records = tuple(map(as_listed, labelled.as_records()))
        self.calibration = Calibration(records[len(records) // 5 :], records[: len(records) // 5])
        self.names = [f"hospital-{node:02}" for node in range(labelled.support.shape[1])]
        choice = choose(self.calibration.set_aside, self.names, budget, ALPHA, (), None, 0)
        self.first = EpochRecord(
            number=1,
            parent=0,
            members=tuple(Member(name, "") for name in self.names),
            budget=budget,
            alpha=ALPHA,
            rank=rank(len(self.calibration.cutoff), ALPHA),
            deadline_ms=DEADLINE_MS,
            power=choice.power,
            strict=False,
            muted=choice.muted,
            calibration_digest=b"",
        )
        self._rules: dict[tuple[frozenset[int], int], EpochRule] = {}

    def muted_in(self, record: EpochRecord) -> frozenset[int]:
        return frozenset(self.names.index(mute.name) for mute in record.muted)

    def mean_size(self, asked: SupportTable, muted: frozenset[int]) -> float:
        """With honest replies, and exactly these nodes muted."""
        return float(asked.set_sizes(Replies.honest(asked).kept_by(self.rule(muted))).mean())

    def rule(self, muted: frozenset[int], band: Band | None = None) -> EpochRule:
        """Spare places take seconds to build, so it has them only if the band will be missing."""
        is_missing = band is not None and band.delay > 1 and not muted.issuperset(band.liars)
        key = muted, default_spare(self.first.budget) if is_missing else 0
        if key not in self._rules:
            if len(self._rules) >= _RULES_KEPT:
                del self._rules[next(iter(self._rules))]
            mutes = Mutes().muting([self.names[node] for node in muted], "operator", "", 0)
            record = replace(mutes.applied_to(self.first), spare=key[1])
            self._rules[key] = EpochRule(record, self.calibration, threads=1)
        return self._rules[key]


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
        self._sampler = Sampler[Observation](random.Random(seed))
        set_aside = consortium.calibration.set_aside
        self._policies = [Policy(self.record, set_aside) for _ in range(traffic.hubs)]
        self._saving: tuple[float, Proposal] | None = None

    def run(self) -> Timeline:
        timeline = Timeline()
        self._serve(self.record)
        for now_s in np.arange(0, self._traffic.duration_s, REVIEW_EVERY_S).tolist():
            if self._saving and self._saving[0] <= now_s:
                proposal, self._saving = self._saving[1], None
                timeline.epochs.append((now_s, proposal))
                self._serve(replace(proposal.draft, number=self.record.number + 1))
            outcomes = [self._round(hub, now_s) for hub in range(self._traffic.hubs)]
            size, coverage, wait_ms = np.mean(outcomes, axis=0).tolist()
            timeline.times_s.append(now_s)
            timeline.sizes.append(size)
            timeline.coverages.append(coverage)
            timeline.waits_ms.append(wait_ms)
        return timeline

    def _serve(self, record: EpochRecord) -> None:
        self.record = record
        if self._band:
            self._band.see(record, self._consortium.calibration)

    def _round(self, hub: int, now_s: float) -> tuple[float, float, float]:
        """One hub answers its questions, and then reviews them."""
        asked = self._heldout.take(self._draw())
        replies = self._band.reply(asked, now_s, hub) if self._band else Replies.honest(asked)
        waits_ms = self._generator.lognormal(np.log(_HONEST_WAIT_MS), 0.5, replies.delay.shape)
        waits_ms += replies.delay * DEADLINE_MS
        muted = self._consortium.muted_in(self.record)
        kept = replies.kept_by(self._consortium.rule(muted, self._band))
        keys = asked.keys.tolist()
        for key, sent, waits in zip(keys, replies.on_the_wire(), waits_ms, strict=True):
            width = asked.support.shape[2]
            if asked.catalogue is not None:  # a hub's watch sees only what was named
                named, sent = gather([each and compact(each) for each in sent], [0])
                width = len(named)
            self._sampler.offer(Observation(key, width, sent, waits))
        end_s = now_s + REVIEW_EVERY_S
        proposal = self._policies[hub].review(self.record, self._sampler.take(), end_s)
        if proposal and not self._saving:
            self._saving = end_s + self._traffic.epoch_delay_s, proposal
        slowest_ms = np.delete(waits_ms, list(muted), axis=1).max(axis=1).clip(0, DEADLINE_MS)
        size, coverage = asked.set_sizes(kept).mean(), kept[asked.is_answer].mean()
        return float(size), float(coverage), float(slowest_ms.mean())

    def _draw(self) -> Integers:
        traffic = self._traffic
        count = max(1, round(traffic.rate_per_s * REVIEW_EVERY_S / traffic.hubs))
        is_hot = self._generator.random(count) < traffic.hot_share
        return self._generator.integers(np.where(is_hot, traffic.hot_questions, len(self._heldout)))
