"""Decides, from one hub's traffic, when to mute and when to release. No I/O and no clock.

It is given epoch records and the set-aside questions, and never the cutoff questions, the table
or a served set. A mistake here costs size and never coverage, so it needs no proof of guilt.
"""

from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass

from concordance.epoch.record import EpochRecord, Mute, ScoredQuestion
from concordance.hub.muting.forecast import AT_THE_CUTOFF, Forecast, Nodes, Sample
from concordance.hub.muting.stalling import find_stalling, prompt
from concordance.hub.muting.suspicion import Places, Suspicion
from concordance.hub.muting.swelling import ALL_QUESTIONS, HOT_QUESTIONS, Bar, Comparison
from concordance.hub.muting.terms import Cause, Mutes, has_served
from concordance.hub.muting.watch import Observation, RecentTraffic
from concordance.wire.bucket import Bucket

REVIEW_EVERY_S = 2.0
# Each epoch costs every hub a table. Liars that take turns get a short burst of them, no more.
EPOCHS_AT_ONCE = 6
EPOCH_EVERY_S = 30.0
_KEPT_FOR_RELAPSES = 3  # of that burst, which a release may not use
_WORTH_THE_WAIT = 3.0  # times the usual size
_RELEASES_EVERY_S = 10  # judging a muted node costs several reviews' work, and is not urgent
_SHARED_WITHIN_S = 30  # terms that end this close together share one epoch
_APPEAL_AFTER_S = 30
_APPEAL_GAIN = 1.25


@dataclass(frozen=True)
class Proposal:
    draft: EpochRecord
    reason: str


@dataclass(frozen=True)
class _Charge:
    cause: Cause
    finding: Suspicion


class Policy:
    """Serves one calibration, through all the epochs derived from it."""

    def __init__(
        self,
        record: EpochRecord,
        set_aside: Sequence[ScoredQuestion],
        cutoff_keys: Collection[int] = (),
    ) -> None:
        """A caller may ask a cutoff question, and the replies are then its scores again."""
        self._record = record
        self._names = [member.name for member in record.members]
        self._window = RecentTraffic(cutoff_keys)
        self._forecast = Forecast(
            set_aside, budget=record.budget, alpha=record.alpha, power=record.power
        )
        self._epochs_allowed = Bucket(1 / EPOCH_EVERY_S, EPOCHS_AT_ONCE)
        self._considered_release_s = 0.0
        self._charge: _Charge | None = None

    def review(
        self, record: EpochRecord, batch: Sequence[Observation], now_s: float
    ) -> Proposal | None:
        """Takes the active epoch and its questions that were sampled since the last review."""
        self._keep_up(record, now_s)
        views = []
        if batch:
            self._window.add(batch, record, now_s)
            views = self._views()
            # A charge stands until it can be acted on, or liars would flood between epochs.
            self._charge = self._accuse(views) or self._charge
        if self._charge:
            return self._mute(self._charge, now_s) if self._may_propose(1, now_s) else None
        is_due = abs(now_s - self._considered_release_s) >= _RELEASES_EVERY_S
        if batch and is_due and self._may_propose(1 + _KEPT_FOR_RELAPSES, now_s):
            self._considered_release_s = now_s
            return self._release(views, now_s)
        return None

    def _may_propose(self, epochs: int, now_s: float) -> bool:
        return not self._epochs_allowed.wait_s(now_s, epochs)

    def _keep_up(self, record: EpochRecord, now_s: float) -> None:
        """Every hub's epochs count against the allowance, so it holds for all of them together."""
        if record.number != self._record.number:
            self._epochs_allowed.spend(now_s)
            # Liars aim anew in each epoch, and a node that was let back may have been cleaned up.
            self._charge = None
            self._window.forget_scores()
            if not self._nodes(record.muted) > self._nodes(self._record.muted):
                self._window.timings.clear()
        self._record = record

    def _views(self) -> list[tuple[Comparison, Bar]]:
        distinct, hot = self._window.distinct(), self._window.hot()
        views = [(distinct, ALL_QUESTIONS)]
        if len(hot) < max(len(distinct) / 2, ALL_QUESTIONS.questions):
            views.append((hot, HOT_QUESTIONS))
        samples = [(Sample(each), bar) for each, bar in views if len(each) >= bar.questions]
        wary = self._forecast.wary(self._nodes(self._record.muted))
        return [
            *((Comparison(self._forecast, sample), bar) for sample, bar in samples),
            *((Comparison(wary, sample), bar) for sample, bar in samples),
        ]

    def _accuse(self, views: Sequence[tuple[Comparison, Bar]]) -> _Charge | None:
        record = self._record
        places = Places(
            self._nodes(record.muted),
            max(0, Mutes.of(record).free_places(record.budget)),
            self._replaceable(),
        )
        for comparison, bar in views:
            if finding := comparison.find(places, bar):
                return _Charge("swelling", finding)
        finding = find_stalling(self._window.timings, places, record.budget)
        if finding is None:
            return None
        # A slow answer is of more use than a large one.
        limit = _WORTH_THE_WAIT * self._forecast.usual_size(places.muted)
        is_worth_it = self._forecast.usual_size(places.muted | finding.nodes) <= limit
        return _Charge("stalling", finding) if is_worth_it else None

    def _replaceable(self) -> tuple[int, ...]:
        """Liars can fill the places with honest nodes. Repeat offenders give up theirs last."""
        mutes = [mute for mute in self._record.muted if mute.cause not in ("down", "operator")]
        mutes.sort(key=lambda mute: (max(mute.strikes, 1), mute.cause == "useless", mute.since_s))
        return tuple(self._names.index(mute.name) for mute in mutes)

    def _mute(self, charge: _Charge, now_s: float) -> Proposal:
        finding = charge.finding
        names, replaced = self._named(finding.nodes), self._named(finding.replaced)
        mutes = Mutes.of(self._record).releasing(replaced)
        mutes = mutes.muting(names, charge.cause, finding.detail, now_s)
        reason = f"muting {', '.join(names)} for {charge.cause}: {finding.detail}"
        if replaced:
            reason += f"; releasing {', '.join(replaced)} to make room"
        return Proposal(mutes.applied_to(self._record), reason)

    def _release(self, views: Sequence[tuple[Comparison, Bar]], now_s: float) -> Proposal | None:
        record = self._record
        served = [mute for mute in record.muted if has_served(mute, now_s)]
        if any(
            has_served(mute, now_s + _SHARED_WITHIN_S) for mute in set(record.muted) - set(served)
        ):
            served = []
        if not views:
            served = [mute for mute in served if mute.cause == "stalling"]
        if nodes := self._behaving(self._nodes(served), views):
            return self._releasing(nodes, "served their terms and now behave")
        # A first offender may have been framed. A liar that plays along gets out once.
        first = self._nodes(
            mute
            for mute in record.muted
            if (mute.cause, mute.strikes) == ("swelling", 1)
            and now_s - mute.since_s >= _APPEAL_AFTER_S
        )
        if self._are_missed(first, views):
            nodes = self._behaving(first, views)
            if self._are_missed(nodes, views):
                return self._releasing(nodes, "make sets smaller when they are heard")
        return None

    def _are_missed(self, nodes: Nodes, views: Sequence[tuple[Comparison, Bar]]) -> bool:
        if not nodes or not views:
            return False
        muted, (comparison, _) = self._nodes(self._record.muted), views[0]
        return comparison.effect(muted, muted - nodes, AT_THE_CUTOFF).gain >= _APPEAL_GAIN

    def _behaving(self, nodes: Nodes, views: Sequence[tuple[Comparison, Bar]]) -> Nodes:
        if nodes:
            nodes = prompt(self._window.timings, nodes, self._record.budget)
        for comparison, bar in views:
            if nodes:
                nodes = comparison.harmless(self._nodes(self._record.muted), nodes, bar)
        return nodes

    def _releasing(self, nodes: Nodes, why: str) -> Proposal:
        names = self._named(nodes)
        draft = Mutes.of(self._record).releasing(names).applied_to(self._record)
        return Proposal(draft, f"releasing {', '.join(names)}, which {why}")

    def _nodes(self, mutes: Iterable[Mute]) -> Nodes:
        return frozenset(self._names.index(mute.name) for mute in mutes)

    def _named(self, nodes: Nodes) -> list[str]:
        return [self._names[node] for node in sorted(nodes)]
