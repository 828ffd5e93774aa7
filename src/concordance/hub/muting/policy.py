"""Decides, from one hub's view, whom to mute and whom to release. No I/O and no clock.

A node is a suspect only for what it does itself. Either it keeps giving no reply, and so casts
whole votes, or its votes carry far more than their share of the weakest candidates in the sets.
A slow reply, a useless one or a poor calibration makes no suspect. Suspects are then muted only if
the real rule, on a replay, gives clearly smaller sets without them (`proposal.py`).
"""

from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import groupby
from typing import NamedTuple

import numpy as np

from concordance.epoch.cohorts import main_cases
from concordance.epoch.labelled_sample import levels_for_answers, sample_blocks
from concordance.epoch.record import Calibration, EpochRecord, Mute
from concordance.epoch.rule import questions_for_table
from concordance.epoch.size_bound import NEAR_MISSES, NearCutoff
from concordance.hub.muting.evidence import (
    Floats,
    Nodes,
    Observation,
    Question,
    Sample,
    Topics,
    Weighing,
    Window,
)
from concordance.hub.muting.proposal import Proposal
from concordance.hub.muting.stalling import Holdups
from concordance.hub.muting.terms import FIRST_TERM_S, Cause, Mutes, has_served
from concordance.merge.votes import Votes, votes
from concordance.wire.bucket import Bucket

REVIEW_EVERY_S = 1.0
DOWN_AFTER_S = 5.0
BACK_AFTER_S = 60.0  # since a node that kept missing questions last missed one
# A table costs seconds. Epochs that only add to a muting soon run out of places. The other epochs,
# and tables that lead to none, are rationed.
TABLES_AT_ONCE = 6
TABLE_EVERY_S = 30.0
SUSPECT_SHARE = 1.7  # times the median node's. With no flood, honest nodes reached 1.3.
_BLATANT_SHARE = 4  # which is suspect however much worse another node is
_STRONGER = 1.25  # times the harm at which the same change was refused
_LABELLED_QUESTIONS = 300


class _Charge(NamedTuple):
    node: int
    cause: Cause
    detail: str


class Basis(NamedTuple):
    """What the policy needs of a calibration. It is small enough to send to a child process."""

    questions: int  # the number that the table's rank is for
    topics: Topics
    labelled: list[Question]  # a few, with no node missing
    breadth: Floats  # each node's votes for their near misses, where the median node has 1
    answers: Votes  # each node's, for the main cohort's right answers

    @staticmethod
    def of(record: EpochRecord, calibration: Calibration) -> "Basis":
        """What the policy needs of this epoch's calibration."""
        topics, calibration = Topics(calibration), main_cases(record, calibration)
        labelled = [
            Question(each.replies, calibration.choices(each.asked))
            for each in calibration.sample(_LABELLED_QUESTIONS)
        ]
        complete = [each.with_no_support_from(each.missing) for each in labelled]
        reach = max(record.steps, default=len(record.ramp))
        blocks = sample_blocks(calibration, _LABELLED_QUESTIONS, reach)
        answers = votes(levels_for_answers(calibration.cutoff), record.ramp, record.steps)
        candidates = (votes(each.levels, record.ramp, record.steps) for each in blocks)
        near = NearCutoff(answers, candidates, record.rank, NEAR_MISSES).lifted
        questions = questions_for_table(record, calibration)
        return Basis(questions, topics, complete, near / np.median(near), answers)


class Policy:
    """Serves one calibration, through all the epochs derived from it."""

    def __init__(self, record: EpochRecord, basis: Basis) -> None:
        self._record, self._basis = record, basis
        self._names = [member.name for member in record.members]
        self._window, self._holdups = Window(basis.topics), Holdups(record)
        self._tables_allowed = Bucket(1 / TABLE_EVERY_S, TABLES_AT_ONCE)
        self._away_since_s: dict[int, float] = {}
        self._missed_s = np.full(len(self._names), -np.inf)
        self._refused: dict[object, tuple[float, float, int]] = {}  # when, harm, questions
        self._last: Proposal | None = None
        self._waiting: Proposal | None = None

    def review(
        self,
        record: EpochRecord,
        batch: Sequence[Observation],
        now_s: float,
        away: Collection[int] = (),
    ) -> Proposal | None:
        """Takes the active epoch, its newly sampled questions, and the nodes that are away."""
        self._keep_up(record, now_s)
        is_refusing = len(away) > record.budget  # the fault may then be this hub's own
        self._away_since_s = {n: self._away_since_s.get(n, now_s) for n in away if not is_refusing}
        if batch:
            self._window.add([self._basis.topics.read(each, record) for each in batch])
            excused = self._nodes(record.muted).union(map(self._names.index, record.suspended))
            self._missed_s[list(self._holdups.add(batch, excused))] = now_s
        fresh = (each for each in self._proposals(now_s, set(away)) if self._is_new(each, now_s))
        found = next(fresh, None)
        if self._tables_allowed.wait_s(now_s):
            # The worst flood stands until it can be acted on, or liars would flood in between.
            floods = [e for e in (self._waiting, found) if e and e.cause == "swelling"]
            self._waiting = max(floods, key=lambda each: each.harm, default=None)
            return None
        self._last, self._waiting = self._waiting or found, None
        if self._last and not self._last.looks_worthwhile(record, self._basis.answers):
            self.withdraw(False, now_s)
            return None
        return self._last

    def withdraw(self, took_table: bool, now_s: float) -> None:
        """The last proposal would not pay. Only time or more evidence renews it."""
        self._refused = {n: e for n, e in self._refused.items() if now_s - e[0] < FIRST_TERM_S}
        if last := self._last:
            self._refused[self._key(last)] = now_s, last.harm, len(last.questions)
        if took_table:
            self._tables_allowed.spend(now_s)

    def _is_new(self, proposal: Proposal, now_s: float) -> bool:
        when_s, harm, count = self._refused.get(self._key(proposal), (-np.inf, 0, 0))
        is_stronger = proposal.harm > _STRONGER * harm or len(proposal.questions) > 2 * count
        return is_stronger or abs(now_s - when_s) >= FIRST_TERM_S

    def _key(self, proposal: Proposal) -> object:
        return proposal.cause, self._nodes(proposal.draft.muted)

    def _keep_up(self, record: EpochRecord, now_s: float) -> None:
        """Every hub's epochs count against the allowance, so it holds for all of them together."""
        if record.number != self._record.number:
            self._window, self._waiting = Window(self._basis.topics), None  # liars aim anew
            self._refused = {}
            if not self._nodes(record.muted) > self._nodes(self._record.muted):
                self._tables_allowed.spend(now_s)
        self._record = record

    def _proposals(self, now_s: float, away: set[int]) -> Iterator[Proposal]:
        """The most urgent first."""
        left_out, sample = self._left_out(), self._window.sample()
        down = [n for n, at_s in self._away_since_s.items() if now_s - at_s >= DOWN_AFTER_S]
        lapsing = [n for n in self._holdups.silent() if now_s - self._missed_s[n] < BACK_AFTER_S]
        back = self._muted_for("stalling") - away - set(lapsing)
        down, lapsing = ([n for n in nodes if n not in left_out] for nodes in (down, lapsing))
        if down:
            yield from self._setting_aside(down, [frozenset(down)], 1, back, now_s)
        if any(self._missed_s[node] == now_s for node in lapsing):
            yield from self._setting_aside(lapsing, *self._holdups.absences(lapsing), back, now_s)
        if sample:
            yield from self._ending_a_flood(sample, [*dict.fromkeys(down + lapsing)], back, now_s)
        # Half of the allowance is kept for relapses.
        if not self._tables_allowed.wait_s(now_s, TABLES_AT_ONCE // 2):
            served = self._nodes(each for each in self._record.muted if has_served(each, now_s))
            yield from self._releasing(served & back, None)
            if sample:
                yield from self._releasing(served & self._muted_for("swelling") - away, sample)

    def _setting_aside(
        self, silent: list[int], absences: list[Nodes], share: float, back: Nodes, now_s: float
    ) -> Iterator[Proposal]:
        """Lays the `absences`, which that `share` of the questions had, over labelled questions.

        So this needs no traffic, and no caller's choice of questions can set the price.
        """
        detail = f"with those muted beside it, it missed {share:.1%} of live questions"
        if share == 1:
            detail = "it stayed down, and its whole vote made sets large"
        if change := self._muting([_Charge(n, "stalling", detail) for n in silent], back, now_s):
            labelled = self._basis.labelled
            drawn = np.linspace(0, len(absences) - 1, len(labelled)).round().astype(int)
            struck = [each.without(absences[at]) for each, at in zip(labelled, drawn, strict=True)]
            weighing = Weighing(np.repeat([share, 1 - share], len(labelled)))
            harm = share * len(frozenset[int]().union(*absences))
            yield Proposal(*change, "stalling", [*struck, *labelled], weighing, harm)

    def _ending_a_flood(
        self, sample: Sample, silent: list[int], back: Nodes, now_s: float
    ) -> Iterator[Proposal]:
        """A flood lifts the shares of the honest nodes that it builds on too, but far less.

        If a flood and the `silent` nodes' whole votes each fill the sets, only muting both pays.
        """
        shares = sample.suspicion(self._left_out(), self._basis.breadth)
        least = max(SUSPECT_SHARE, min(shares.max() / 2, _BLATANT_SHARE))
        suspects = [node for node in np.argsort(-shares).tolist() if shares[node] >= least]
        detail = f"its votes carried at least {least:.1f} times their share of weak candidates"
        loud = [_Charge(node, "swelling", detail) for node in suspects]
        detail = "it kept giving no reply, and its whole vote made live sets large"
        quiet = [_Charge(node, "stalling", detail) for node in silent if node not in suspects]
        for charges in (loud, quiet + loud) if quiet else [loud]:
            if change := self._muting(charges, back, now_s):
                yield Proposal(*change, "swelling", sample.questions, sample.weighing, sample.size)

    def _muting(
        self, charges: list[_Charge], back: Nodes, now_s: float
    ) -> tuple[EpochRecord, str] | None:
        """As many of the first as there is room for. Only nodes that are `back` make room."""
        record, spare = self._record, self._named(back)
        room = Mutes.of(record).free_places(record.budget) + len(spare)
        for count in range(min(len(charges), room), 0, -1):
            mutes, reasons = Mutes.of(record).making_room(count, record.budget, spare), []
            for (cause, detail), alike in groupby(charges[:count], lambda e: (e.cause, e.detail)):
                names = self._named(each.node for each in alike)
                mutes = mutes.muting(names, cause, detail, now_s)
                reasons.append(f"muting {', '.join(names)} for {cause}: {detail}")
            if (draft := self._applied(mutes)).rank:
                return draft, "; ".join(reasons)
        return None

    def _releasing(self, nodes: Nodes, sample: Sample | None) -> Iterator[Proposal]:
        """With a `sample`, only if their replies to it would not have swelled its sets."""
        names = self._named(nodes)
        if names and (draft := self._applied(Mutes.of(self._record).releasing(names))).rank:
            replay = (sample.questions, sample.weighing) if sample else ([], Weighing(np.empty(0)))
            yield Proposal(draft, f"releasing {', '.join(names)}", None, *replay, 0)

    def _applied(self, mutes: Mutes) -> EpochRecord:
        return mutes.applied_to(self._record, self._basis.questions)

    def _left_out(self) -> Nodes:
        return frozenset(map(self._names.index, self._record.left_out))

    def _muted_for(self, cause: Cause) -> Nodes:
        return self._nodes(mute for mute in self._record.muted if mute.cause == cause)

    def _nodes(self, mutes: Iterable[Mute]) -> Nodes:
        return frozenset(self._names.index(mute.name) for mute in mutes)

    def _named(self, nodes: Iterable[int]) -> list[str]:
        return [self._names[node] for node in sorted(nodes)]
