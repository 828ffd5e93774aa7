"""Decides, from one hub's traffic, whom to mute and whom to release. No I/O and no clock.

The *cost* of a muting is the mean size of the sets that it would have given the sampled questions,
raised for the answers that unmuted stallers held up. A mistake costs size and never coverage.

Where the cap holds, a staller costs no wait: the hub goes on without it, and it gets a whole vote.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.record import Calibration, EpochRecord, Mute
from concordance.epoch.rule import EpochRule, Replies, questions_for_table, support_for_answers
from concordance.hub.muting.estimate import Estimate, Nodes, ranked
from concordance.hub.muting.evidence import Floats, Observation, Sample, Topics, Window
from concordance.hub.muting.stalling import Holdups
from concordance.hub.muting.terms import Cause, Mutes, has_served
from concordance.merge.votes import votes
from concordance.wire.bucket import Bucket

REVIEW_EVERY_S = 1.0
_THOROUGH_EVERY_S = 10  # releases, and suspects that don't stand out, are not urgent
# Each epoch costs every hub a table. Those that only add to a muting soon run out of places. The
# others are rationed.
EPOCHS_AT_ONCE = 6
EPOCH_EVERY_S = 30.0
_LONGEST_REST_S = 3600.0
CLEAR_SAVING = 0.2  # after three standard errors are taken off. Every epoch costs callers time.
_OWN_SAVING = 0.01  # likewise, by a node that is only a little suspect
_ESTIMATES_ERROR = 1.04
_STANDS_OUT = 4.0  # robust standard deviations
_BROKEN_PROMISE = 1.2  # times the size that was expected of a muting
_HOLDUP_PRICE = 100  # 1% of answers that wait in vain set the p99, which is as bad as doubled sets
MOST_GROWTH = 2.5  # no wait is worth sets that are more times as large


class Basis(NamedTuple):
    """What the policy needs of a calibration. It is small enough to send to a child process."""

    answers: NDArray[np.uint16]
    questions: int  # the number that the table's rank is for
    topics: Topics

    @staticmethod
    def of(record: EpochRecord, calibration: Calibration) -> "Basis":
        """What the policy needs of this epoch's calibration."""
        answers = votes(support_for_answers(calibration.cutoff, record.power), record.cap)
        return Basis(answers, questions_for_table(record, calibration), Topics(calibration))


@dataclass(frozen=True)
class Proposal:
    """A change of muting, with the questions on which the real rule must bear it out."""

    draft: EpochRecord
    reason: str
    questions: Sequence[tuple[Replies, int]]  # each with its number of candidates
    weights: Floats
    may_grow: float  # times

    def borne_out(self, before: EpochRule, after: EpochRule) -> EpochRecord | None:
        """The draft with the size that it really gives, or None if that is too large.

        An estimate can miss a group with a low cutoff, and one is enough to fill every set. And
        if the muted nodes are honest, the liars gain by the votes that are lost.
        """
        fills_every_set = after.smallest_cutoff == 0 < before.smallest_cutoff
        if fills_every_set or after.useful_bound > before.useful_bound:
            return None

        def sizes(rule: EpochRule) -> Floats:
            """The mean with its precautions, and without them."""
            sets = [rule.decision(*each) for each in self.questions]
            both = [(len(each.kept), len(each.kept) - len(each.precautions)) for each in sets]
            return np.average(np.clip(both, 1, None), axis=0, weights=self.weights)

        whole, firm = sizes(after).tolist()
        if whole > self.may_grow * sizes(before)[0]:
            return None
        return replace(self.draft, promised_size=firm if self.draft.format_version > 1 else 0.0)


class _Option(NamedTuple):
    draft: EpochRecord
    estimate: Estimate
    size: float
    costs: Floats  # by question
    slowness: float  # the factor by which stallers raise them


class Policy:
    """Serves one calibration, through all the epochs derived from it."""

    def __init__(self, record: EpochRecord, basis: Basis) -> None:
        self._record, self._basis = record, basis
        self._names = [member.name for member in record.members]
        self._window, self._holdups = Window(basis.topics), Holdups(record)
        self._epochs_allowed = Bucket(1 / EPOCH_EVERY_S, EPOCHS_AT_ONCE)
        self._thorough_s = -np.inf
        self._waiting: Proposal | None = None
        self._cap_holds = False
        self._rest_s, self._rested_s = EPOCH_EVERY_S, -np.inf

    def review(
        self,
        record: EpochRecord,
        batch: Sequence[Observation],
        now_s: float,
        cap_holds: bool = False,
    ) -> Proposal | None:
        """Takes the active epoch and its questions that were sampled since the last review.

        `cap_holds` says that unfinished nodes can't fill the epoch's sets.
        """
        self._cap_holds = cap_holds
        self._keep_up(record, now_s)
        if batch:
            readings = [self._basis.topics.read(each, record) for each in batch]
            self._window.add(readings)
            self._holdups.add(batch)
            # A finding stands until it can be acted on, or liars would flood between epochs.
            if abs(now_s - self._rested_s) >= self._rest_s:
                self._waiting = self._judge(now_s) or self._waiting
        return None if self._epochs_allowed.wait_s(now_s) else self._waiting

    def not_worth_waiting_for(self) -> frozenset[str]:
        """The stallers, if it costs little to treat them as unfinished."""
        stallers = self._holdups.stallers(when_asked=True) if self._cap_holds else ()
        return frozenset(self._named(frozenset(stallers)))

    def withdraw(self, now_s: float) -> None:
        """The real rule did not bear the proposal out. That cost a table, as an epoch does.

        Where the cap holds, little is at stake, so the policy rests for twice as long each time.
        """
        self._epochs_allowed.spend(now_s)
        if self._cap_holds:
            self._rest_s, self._rested_s = min(2 * self._rest_s, _LONGEST_REST_S), now_s
        self._window, self._waiting = Window(self._basis.topics), None

    def _keep_up(self, record: EpochRecord, now_s: float) -> None:
        """Every hub's epochs count against the allowance, so it holds for all of them together."""
        if record.number != self._record.number:
            self._window, self._waiting = Window(self._basis.topics), None  # liars aim anew
            self._rest_s, self._rested_s = EPOCH_EVERY_S, -np.inf
            before, after = self._nodes(self._record.muted), self._nodes(record.muted)
            if not after > before:
                self._epochs_allowed.spend(now_s)
            if not after >= before:
                self._holdups = Holdups(record)  # a node may have been mended
        self._record = record

    def _judge(self, now_s: float) -> Proposal | None:
        if (sample := self._window.sample()) is None:
            return None
        if is_thorough := abs(now_s - self._thorough_s) >= _THOROUGH_EVERY_S:
            self._thorough_s = now_s
        stallers = self._holdups.stallers()
        current = self._weigh(self._record, sample, stallers)
        suspicion = current.estimate.suspicion(sample)
        size = np.average(sample.served_sizes, weights=sample.weights)
        keeps_promise = bool(size <= _BROKEN_PROMISE * self._record.promised_size)
        if not keeps_promise and set(_standouts(suspicion)) - self._nodes(self._record.muted):
            # An estimate may miss a flood. Otherwise it is fairer to compare two estimates.
            current = self._weigh(self._record, sample, stallers, sample.served_sizes)
        for group, draft in self._mutings(keeps_promise, suspicion, stallers, is_thorough):
            option = self._weigh(draft, sample, stallers)
            saving, error = sample.saving(current.costs, option.costs)
            if saving - 3 * error > CLEAR_SAVING:
                option = self._without_bystanders(option, group, suspicion, sample, stallers)
                return self._propose(current, option, sample, stallers, now_s)
        # Half of the allowance is kept for relapses.
        may_release = is_thorough and not self._epochs_allowed.wait_s(now_s, EPOCHS_AT_ONCE // 2)
        served = self._nodes(m for m in self._record.muted if has_served(m, now_s)) - set(stallers)
        mutes = Mutes.of(self._record).releasing(self._named(served))
        release = mutes.applied_to(self._record, self._basis.questions)
        if may_release and served and release.rank:
            option = self._weigh(release, sample, stallers)
            if sample.saving(current.costs, option.costs)[0] >= 0:
                return self._propose(current, option, sample, stallers, now_s)
        return None

    def _mutings(
        self, keeps_promise: bool, suspicion: Floats, stallers: list[int], is_thorough: bool
    ) -> Iterator[tuple[list[int], EpochRecord]]:
        """The likeliest first. The smallest estimate would often be for muting honest nodes."""
        record, muted = self._record, self._nodes(self._record.muted)
        stalling = [node for node in stallers if node not in muted]
        standouts = _standouts(suspicion)
        swelling = [node for node in standouts if node not in muted]
        orders = [[], *ranked(suspicion, muted)] if is_thorough or swelling else []
        groups = [[*dict.fromkeys(swelling + each)] for each in orders]
        # Muted liars that behave look better than any honest node, and would win their places back.
        # So only a staller replaces anyone while the muting keeps its promise.
        free = Mutes.of(record).free_places(record.budget)
        if not record.promised_size:  # format 1 has no room for one
            groups[1:] = [each[:free] for each in groups[1:]]
        elif keeps_promise:
            groups = [each[:free] for each in groups]
        tried = {muted}
        for group in (stalling, *groups, [*dict.fromkeys(stalling + swelling)] if stalling else []):
            draft = self._draft(group[: record.budget], standouts + stallers)
            if draft.rank and self._nodes(draft.muted) not in tried:
                tried.add(self._nodes(draft.muted))
                yield [node for node in group if node in self._nodes(draft.muted)], draft

    def _draft(self, group: list[int], suspects: list[int]) -> EpochRecord:
        """With as many of the group muted as there is room for. Muted suspects stay."""
        record, names = self._record, [self._names[node] for node in group]
        still_suspect = self._named(self._nodes(record.muted).intersection(suspects))
        mutes = Mutes.of(record).making_room(names, record.budget, still_suspect)
        mutes = mutes.muting(names[: mutes.free_places(record.budget)], "swelling", "", 0)
        return mutes.applied_to(record, self._basis.questions)

    def _without_bystanders(
        self,
        option: _Option,
        group: list[int],
        suspicion: Floats,
        sample: Sample,
        stallers: list[int],
    ) -> _Option:
        """A flood makes some honest nodes look odd too, and they would share the liars' saving.

        So a node that is far less suspect than the worst must clearly add to it.
        """
        worst, best = suspicion.max(axis=0), option
        lesser = [e for e in group if e not in stallers and worst[e] < worst[group].max() / 2]
        for node in sorted(lesser, key=lambda each: worst[each]):
            fewer = [each for each in group if each != node]
            draft = self._draft(fewer, _standouts(suspicion) + stallers)
            smaller = self._weigh(draft, sample, stallers)
            saving, error = sample.saving(smaller.costs, best.costs)
            if saving - 3 * error <= _OWN_SAVING:
                option, group, best = smaller, fewer, smaller if saving < 0 else best
        return option

    def _estimate(self, record: EpochRecord, sample: Sample) -> Estimate:
        return Estimate(self._basis.answers, self._nodes(record.muted), record.budget, record.rank)

    def _weigh(
        self, record: EpochRecord, sample: Sample, stallers: list[int], sizes: Floats | None = None
    ) -> _Option:
        estimate = self._estimate(record, sample)
        sizes = estimate.sizes(sample) if sizes is None else sizes
        unmuted = frozenset(stallers) - self._nodes(record.muted)
        unfinished, filled = self._holdups.harm(unmuted)
        # Slow replies count only by their share of a fair sample: a specialist's are on one topic.
        waits = _HOLDUP_PRICE * unfinished + (MOST_GROWTH - 1) * self._held_up(unmuted, sample)
        slowness = 1 if self._cap_holds else min(1 + waits, MOST_GROWTH)
        size = float(np.average(sizes, weights=sample.weights))
        return _Option(record, estimate, size, sizes * slowness + filled, slowness + filled / size)

    def _held_up(self, nodes: Nodes, sample: Sample) -> float:
        late = self._holdups.late(sample.seen)[:, list(nodes)].any(axis=1)
        return float(np.average(late, weights=sample.weights))

    def _propose(
        self, current: _Option, best: _Option, sample: Sample, stallers: list[int], now_s: float
    ) -> Proposal:
        before, after = self._nodes(self._record.muted), self._nodes(best.draft.muted)
        sizes = (
            f"{len(sample.seen)} live sets held about {current.size:.1f} candidates, and would "
            f"hold {best.size:.1f} with this group of {len(after - before)} muted"
        )
        stalling = (after - before).intersection(stallers)
        held = max(self._holdups.harm(stalling)[0], self._held_up(stalling, sample))
        waits = f"it is one of {len(stalling)} that held up {held:.1%} of live questions"
        mutes, changes = Mutes.of(self._record).releasing(self._named(before - after)), []
        charges: dict[Cause, tuple[Nodes, str]] = {
            "swelling": (after - before - stalling, sizes),
            "stalling": (stalling, waits),
        }
        for cause, (nodes, detail) in charges.items():
            if nodes:
                mutes = mutes.muting(self._named(nodes), cause, detail, now_s)
                changes.append(f"muting {', '.join(self._named(nodes))} for {cause}: {detail}")
        if before - after:
            why = "to make room" if after - before else "after their terms"
            changes.append(f"releasing {', '.join(self._named(before - after))} {why}")
        return Proposal(
            mutes.applied_to(self._record, self._basis.questions),
            "; ".join(changes),
            [(each.responses, each.choices) for each in sample.seen],
            sample.weights,
            max(current.slowness / best.slowness, _ESTIMATES_ERROR),
        )

    def _nodes(self, mutes: Iterable[Mute]) -> Nodes:
        return frozenset(self._names.index(mute.name) for mute in mutes)

    def _named(self, nodes: Nodes) -> list[str]:
        return [self._names[node] for node in sorted(nodes)]


def _standouts(suspicion: Floats) -> list[int]:
    """The most suspect first."""
    worst = suspicion.max(axis=0)
    return [node for node in np.argsort(-worst).tolist() if worst[node] > _STANDS_OUT]
