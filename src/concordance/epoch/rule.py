"""The rule that an epoch's record describes: its table, and floors for strata and long lists."""

import math
from collections.abc import Iterable, Sequence
from functools import cached_property
from itertools import islice
from statistics import fmean
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.labelled_sample import LabelledSample
from concordance.epoch.lengths import questions_for_rank
from concordance.epoch.record import Calibration, EpochRecord, ScoredQuestion
from concordance.epoch.size_bound import worst_cases
from concordance.merge.cutoffs import DEFAULT_THREADS
from concordance.merge.rank import fewest_questions, paid_rank
from concordance.merge.rule import (
    Decision,
    Margin,
    Rule,
    answer_support,
    ordered,
    sparse_answer_support,
)
from concordance.merge.scaling import UNIT
from concordance.merge.sparse import gather
from concordance.merge.votes import NO_CAP
from concordance.merge.workers import BuildThreads

_QUESTIONS_FOR_THE_BOUND = 2000
_CASES_AT_ONCE = 5  # each is a copy of those questions' support

Replies = Sequence[bytes | None]  # by member: dense over a list, or sparse over a catalogue
Kept = list[tuple[int, int]]  # each candidate's index and assured support, best first


def questions_for_table(record: EpochRecord, calibration: Calibration) -> int:
    """The number of questions that the record's rank is for."""
    return questions_for_rank(record.bands) if record.bands else len(calibration.cutoff)


def rank_in(record: EpochRecord, questions: int, muted: int | None = None) -> int:
    """The rank that pays for the record's cap and muting, or 0 if the questions are too few.

    Nodes that were down at calibration cost nothing, since no score or liar chose them. Each
    unconfirmed answer is a question too, and is taken to have scored below all the others.
    """
    if questions < fewest_questions(record.alpha):
        return 0
    muted = sum(mute.cause != "down" for mute in record.muted) if muted is None else muted
    sizes = {"nodes": len(record.members), "budget": record.budget, "muted": muted}
    unconfirmed = record.confirmed.unconfirmed if record.confirmed else 0
    paid = paid_rank(
        questions + unconfirmed, record.alpha, power=record.power, parts=record.risk_parts, **sizes
    )
    return max(paid - unconfirmed, 0)


def terms_of_floors(record: EpochRecord, questions: int) -> tuple[EpochRecord, int]:
    """The record and the rank for floors from so many questions. The rank is 0 if too few."""
    if questions < fewest_questions(record.alpha, record.risk_parts):  # to choose a cap
        record = replace(record, cap=NO_CAP, risk_parts=1)
    return record, rank_in(record, questions)


def support_for_answers(questions: Sequence[ScoredQuestion], power: int) -> NDArray[np.uint16]:
    """Each member's sharpened support for each answer, as (members, questions)."""
    is_open = bool(questions) and not questions[0].asked.candidates
    return (sparse_answer_support if is_open else answer_support)(
        [each.replies for each in questions], [each.asked.answer for each in questions], power
    )


class EpochRule:
    """Decides the sets of one epoch.

    Building takes seconds at full size, so a hub does it in a child process and gets a pickle back.
    """

    def __init__(
        self, record: EpochRecord, calibration: Calibration, threads: int = DEFAULT_THREADS
    ) -> None:
        self._record, self._calibration = record, calibration
        self._threads = threads
        self._conditions = len(calibration.catalogue or ())  # only an open epoch has any
        muted = {mute.name for mute in record.muted}
        self._muted = [seat for seat, member in enumerate(record.members) if member.name in muted]
        cutoff = calibration.cutoff
        self._mean_choices = fmean(calibration.choices(each.asked) for each in cutoff)
        support = support_for_answers(cutoff + calibration.extra, record.power)
        self._answer_support = support[:, : len(cutoff)]
        self.table = self._rule(record, self._answer_support, record.rank, table=True)
        self.smallest_cutoff = self.table.smallest_cutoff
        self.exact = self.table.exact
        self.checksum = self.table.checksum

        def floors_from(shortest: int) -> Rule:
            """Too few lists to pay for the muting can rule nothing out, like cutoffs of zero."""
            own = support[:, [len(each.asked.candidates) >= shortest for each in cutoff]]
            return self._floors(own) or self._rule(record, np.zeros_like(own), 1, table=False)

        self._band_floors = [
            (band.longest, floors_from(band.shortest) if band.own_floors else None)
            for band in record.bands
        ]
        answers = [each.asked.answer for each in cutoff + calibration.extra]
        strata = calibration.catalogue.strata if calibration.catalogue else {}
        self._stratum_floors = {
            stratum: (
                frozenset(places),
                self._floors(support[:, np.isin(answers, places)]),
            )
            for stratum, places in strata.items()
        }

    def __getstate__(self) -> dict[str, Any]:
        """With the bound, and without the bulky inputs that nothing else needs."""
        return {"size_bound": self.size_bound, **vars(self), "_calibration": None}

    @cached_property
    def size_bound(self) -> float:
        """The labelled questions' mean set size with the worst liars and missing nodes found."""
        record = self._record
        sample = LabelledSample(self._calibration, record.power, _QUESTIONS_FOR_THE_BOUND)
        nodes = [seat for seat in range(len(record.members)) if seat not in self._muted]
        tables = self._answer_support[nodes], sample.support[nodes]
        by_length = {
            length: self._floors_for_length(length) for length in np.unique(sample.lengths)
        }

        def size(flooded: NDArray[np.uint16]) -> float:
            support = np.empty_like(sample.support)  # muted members' rows are not read
            support[nodes] = flooded
            kept = self.table.keeps(support)
            for length, floors in by_length.items():
                if floors:
                    own = sample.lengths == length
                    kept[own] |= floors.keeps(support[:, own])
            return float(sample.weights[kept].sum())

        answers, candidates = tables
        cases = worst_cases(
            answers, candidates, sample.starts, record.cap, record.rank, record.budget
        )
        sizes: list[float] = []
        with BuildThreads(self._threads) as threads:
            while some := list(islice(cases, _CASES_AT_ONCE)):
                sizes += threads.map(size, some)
        return round(max(sizes), 2)

    @property
    def useful_bound(self) -> float:
        """`size_bound`, or infinity if it is over half of the candidates and so promises little."""
        return self.size_bound if 2 * self.size_bound <= self._mean_choices else math.inf

    def can_exclude(self, stratum: str) -> bool:
        """Whether any condition of the stratum can ever be ruled out."""
        _, floors = self._stratum_floors[stratum]
        return floors is not None and floors.smallest_cutoff > 0

    def decide(self, replies: Replies, candidates: int) -> Kept:
        """The set alone."""
        return self.decision(replies, candidates).kept

    def decision(self, replies: Replies, candidates: int) -> Decision:
        """In an open epoch, `candidates` is the size of the catalogue."""
        if self._conditions:
            return self._decide_open(self.table, replies, range(candidates))
        decision = self.table.decision(replies, candidates)
        if floors := self._floors_for_length(candidates):
            return _union(decision, floors.decision(replies, candidates))
        return decision

    def margins(
        self, replies: Replies, candidates: int, listed: Sequence[int] = ()
    ) -> dict[int, Margin]:
        """By index. In an open epoch, only for conditions that were named or are `listed`."""
        if self._conditions:
            places, dense = gather(replies, listed)
            found = self.table.margins(dense, len(places))
            return dict(zip(places, found, strict=True))
        rules = filter(None, (self.table, self._floors_for_length(candidates)))
        by_rule = (rule.margins(replies, candidates) for rule in rules)
        return dict(enumerate(map(min, zip(*by_rule, strict=True))))

    def not_excluded(self, replies: Replies, kept: Kept) -> list[tuple[int, bool]]:
        """The strata's conditions that are not `kept`, but that their own floors can't rule out.

        Each comes with whether it is backed, and the backed ones come first.
        """
        places: set[int] = set()
        for stratum, floors in self._stratum_floors.values():
            if floors is None:
                places.update(stratum)
            else:
                decided = self._decide_open(floors, replies, stratum).kept
                places.update(stratum.intersection(place for place, _ in decided))
        places.difference_update(place for place, _ in kept)
        backed = places & self._backed(replies) if places else set()
        return [(at, True) for at in sorted(backed)] + [
            (at, False) for at in sorted(places - backed)
        ]

    def _decide_open(self, rule: Rule, replies: Replies, wanted: Iterable[int]) -> Decision:
        """All that nobody named have the same support, so one column of zeros decides for them."""
        unnamed = self._conditions
        places, dense = gather(replies, [unnamed])
        decision = rule.decision(dense, len(places))
        kept = [(places[at], assured) for at, assured in decision.kept]
        precautions = frozenset(places[at] for at in decision.precautions)
        if (unnamed, 0) in kept:
            others = frozenset(wanted).difference(places)
            kept.remove((unnamed, 0))
            if unnamed in precautions:
                precautions = precautions - {unnamed} | others
            kept = ordered(kept + [(place, 0) for place in others], precautions)
        return Decision(kept, precautions, decision.exact)

    def _backed(self, replies: Replies) -> set[int]:
        """The conditions whose support adds up to a whole node's. Each liar can buy only one."""
        counted = [each for seat, each in enumerate(replies) if each and seat not in self._muted]
        named = np.frombuffer(b"".join(counted), "<u2").reshape(-1, 2)
        return set(np.flatnonzero(np.bincount(named[:, 0], named[:, 1]) >= UNIT).tolist())

    def _floors_for_length(self, candidates: int) -> Rule | None:
        return next((floors for most, floors in self._band_floors if candidates <= most), None)

    def _floors(self, support: NDArray[np.uint16]) -> Rule | None:
        """Certified floors from these questions alone, or None if they are too few."""
        record, rank = terms_of_floors(self._record, support.shape[1])
        return self._rule(record, support, rank, table=False) if rank else None

    def _rule(
        self, record: EpochRecord, support: NDArray[np.uint16], cutoff_rank: int, *, table: bool
    ) -> Rule:
        return Rule(
            support,
            budget=record.budget,
            rank=cutoff_rank,
            cap=record.cap,
            power=record.power,
            muted=self._muted,
            table=table,
            threads=self._threads,
        )


def _union(first: Decision, second: Decision) -> Decision:
    firm = {at for each in (first, second) for at, _ in each.kept if at not in each.precautions}
    precautions = (first.precautions | second.precautions) - firm
    return Decision(ordered({*first.kept, *second.kept}, precautions), precautions, False)
