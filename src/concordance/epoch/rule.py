"""The rule that an epoch's record describes: its table, and floors for strata and long lists."""

import math
from collections.abc import Sequence
from functools import cached_property, partial, reduce
from itertools import islice
from operator import or_
from statistics import fmean
from typing import Any

import numpy as np
from msgspec.structs import replace

from concordance.epoch.guided_rule import GuidedRule
from concordance.epoch.labelled_sample import SampleBlock, levels_for_answers, sample_blocks
from concordance.epoch.lengths import questions_for_rank
from concordance.epoch.record import WHOLE_VOTES, Calibration, EpochRecord
from concordance.epoch.size_bound import LONG_SHOTS, NearCutoff
from concordance.merge.cutoffs import DEFAULT_THREADS
from concordance.merge.levels import UNNAMED
from concordance.merge.limits import slack_of
from concordance.merge.ramps import NO_CAP
from concordance.merge.rank import fewest_questions, paid_rank, parts_after
from concordance.merge.rule import Decision, Margin, Mask, Rule
from concordance.merge.scaling import UNIT
from concordance.merge.shortlist import Shortlist
from concordance.merge.verdict import Judge, Verdict
from concordance.merge.votes import Levels, Replies, gather, support_of, votes
from concordance.merge.workers import BuildThreads
from concordance.wire.api import Advice

_SHORTLIST_MISSES = 4  # times as often as a set
_BLOCKS_AT_ONCE = 4  # of the sample. The bound needs up to 60 MB for each.
# What a stored epoch paid for its steps: the cases that set them, and a share of the risk.
_CASES_FOR_STEPS, _PARTS_FOR_STEPS = 64, 40

Kept = list[tuple[int, int]]  # each candidate's index and assured support, best first


def questions_for_table(record: EpochRecord, calibration: Calibration) -> int:
    """The number of questions that the record's rank is for."""
    return questions_for_rank(record.bands) if record.bands else len(calibration.cutoff)


def rank_in(record: EpochRecord, questions: int, muted: int | None = None) -> int:
    """The rank that pays for the record's ramp and muting, or 0 if the questions are too few.

    Nodes that were away before any case was sent cost nothing, since no liar chose them. Each
    unconfirmed answer is a question too, and is taken to have scored below all the others.
    """
    questions -= _CASES_FOR_STEPS if record.steps else 0
    if questions < fewest_questions(record.alpha):
        return 0
    muted = sum(mute.cause != "down" for mute in record.muted) if muted is None else muted
    sizes = {"nodes": len(record.members), "budget": record.budget, "muted": muted}
    sizes["discounted"] = len(record.left_out) - len(record.muted)
    if record.rule == WHOLE_VOTES:
        sizes["discounted"] += len(record.left_behind)
    unconfirmed = record.confirmed.unconfirmed if record.confirmed else 0
    parts = record.risk_parts * record.window_parts * parts_after(record.rescored)
    if record.steps:
        idle = {e.name for e, step in zip(record.members, record.steps, strict=True) if not step}
        sizes["discounted"] += len(idle - record.left_out)
        parts *= _PARTS_FOR_STEPS
    paid = paid_rank(questions + unconfirmed, record.alpha, parts=parts, **sizes)
    return max(paid - unconfirmed, 0)


def terms_of_floors(record: EpochRecord, questions: int) -> tuple[EpochRecord, int]:
    """The record and the rank for floors from so many questions. The rank is 0 if too few.

    Changes take it no lower than 1. The longest lists never have the cases to pay for one, and
    would keep every candidate. Each change then takes those floors' own risk again.
    """
    # A specialist may know a stratum and little else, and a stratum has no cases to spare.
    record = replace(record, discounted=(), steps=())
    if questions < fewest_questions(record.alpha, record.risk_parts):  # to choose a ramp
        record = replace(record, cap=NO_CAP, slope=(), risk_parts=1)
    unchanged = rank_in(replace(record, rescored=0), questions)
    return record, rank_in(record, questions) or min(unchanged, 1)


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
        self._muted = _left_out(replace(record, discounted=()))
        cutoff = calibration.cutoff
        self._mean_choices = fmean(calibration.choices(each.asked) for each in cutoff)
        levels = levels_for_answers(cutoff + calibration.extra)
        self.reach = 0  # no level from here on gets a vote
        self._table = self._judge(record, levels[:, : len(cutoff)], record.rank, table=True)
        self.table = self._table.rule
        self.smallest_cutoff = self.table.smallest_cutoff
        self.exact = self.table.exact
        self.checksum = self.table.checksum
        guide = calibration.guide if record.guide == "used" else None
        self.guided = GuidedRule(record, calibration, guide) if guide else None
        # A guide's set need not contain the nodes' shorter list, so its misses count too.
        misses = min(_SHORTLIST_MISSES * record.alpha, (1 + record.alpha) / 2)
        self.shortlist_coverage = round(1 - misses, 12)
        looser = replace(record, alpha=round(misses - record.alpha * bool(guide), 12))
        self._shortlist = Shortlist(
            self._table.cast(levels[:, : len(cutoff)])[self.table.unmuted],
            record.budget,
            _shortlist_rank(looser, calibration),
        )

        def floors_from(shortest: int) -> Judge:
            """Too few lists to pay for the muting can rule nothing out, like cutoffs of zero."""
            own = levels[:, [len(each.asked.candidates) >= shortest for each in cutoff]]
            return self._floors(own) or self._judge(
                record, np.full_like(own, UNNAMED), 1, table=False
            )

        self._band_floors = [
            (band.longest, floors_from(band.shortest) if band.own_floors else None)
            for band in record.bands
        ]
        answers = [each.asked.answer for each in cutoff + calibration.extra]
        strata = calibration.catalogue.strata if calibration.catalogue else {}
        self._stratum_floors = {
            stratum: (
                frozenset(places),
                self._floors(levels[:, np.isin(answers, places)]),
            )
            for stratum, places in strata.items()
        }

    def __getstate__(self) -> dict[str, Any]:
        """With the bound, and without the bulky inputs that nothing else needs."""
        return {"size_bound": self.size_bound, **vars(self), "_calibration": None}

    @cached_property
    def size_bound(self) -> float:
        """The labelled questions' mean set size with the worst liars and missing nodes found."""
        record, nodes = self._record, self.table.unmuted
        if self.guided:
            return self.guided.size_bound(self._calibration, nodes)
        blocks = partial(sample_blocks, self._calibration, reach=self.reach)
        answers = self._table.cast(levels_for_answers(self._calibration.cutoff))[nodes]
        candidates = (self._table.cast(each.levels)[nodes] for each in blocks())
        attack = partial(self._attacked, NearCutoff(answers, candidates, record.rank, LONG_SHOTS))
        sizes: list[list[float]] = []
        with BuildThreads(min(self._threads, _BLOCKS_AT_ONCE)) as threads:
            left = blocks()
            while some := list(islice(left, threads.count)):
                sizes += threads.map(attack, some)
        return round(max(map(math.fsum, zip(*sizes, strict=True))), 2)

    def _attacked(self, near: NearCutoff, block: SampleBlock) -> list[float]:
        """What the block adds to the mean size, in each of the worst cases."""
        budget, nodes, sizes = self._record.budget, self.table.unmuted, []
        judged: list[tuple[Judge, Mask | slice]] = [(self._table, slice(None))]
        for length in np.unique(block.lengths):
            judged += [(each, block.lengths == length) for each in self._judges_for(length)[1:]]
        casts = [judge.cast(block.levels[:, own]) for judge, own in judged]
        for is_counted in near.worst_cases(casts[0][nodes], block.starts, budget, slack_of(budget)):
            whole, kept = np.zeros_like(casts[0]), np.zeros(len(block.weights), np.bool_)
            whole[nodes] = is_counted * np.uint16(UNIT)
            for (judge, own), cast in zip(judged, casts, strict=True):
                kept[own] |= judge.rule.keeps(np.maximum(cast, whole[:, own]))
            sizes.append(float(block.weights[kept].sum()))
        return sizes

    @property
    def useful_bound(self) -> float:
        """`size_bound`, or infinity if it is over half of the candidates and so promises little."""
        return self.size_bound if 2 * self.size_bound <= self._mean_choices else math.inf

    def can_exclude(self, stratum: str) -> bool:
        """Whether any condition of the stratum can ever be ruled out."""
        if self.guided and stratum in self.guided.strata:
            return True
        _, floors = self._stratum_floors[stratum]
        return floors is not None and floors.rule.smallest_cutoff > 0

    def advice(self, question: str, listed: Sequence[str]) -> Advice | None:
        """The guide's, if the epoch uses one. The methods below need it to give the served set."""
        return self.guided.advice(question, listed) if self.guided else None

    def decide(self, replies: Replies, candidates: int) -> Kept:
        """The set alone. With a guide, it is only what the replies would add to any advice."""
        return self.decision(replies, candidates, Advice([]) if self.guided else None).kept

    def decision(self, replies: Replies, candidates: int, advice: Advice | None = None) -> Decision:
        """In an open epoch, `candidates` is the size of the catalogue."""
        if advice and self.guided:
            verdict = self._guided_verdict(self.guided, replies, candidates, advice)
            return Decision(*verdict.ranked(self._record.budget), True)
        table, *others = self._judges_for(candidates)
        verdict = table.verdict(replies, candidates, on_all_named=bool(others))
        for floors in others:
            verdict = verdict.joined(floors.verdict(replies, candidates, on_all_named=True))
        return Decision(*verdict.ranked(self._record.budget), self.exact and not others)

    def shortlisted(self, replies: Replies, kept: Kept, listed: int) -> Kept:
        """Those of a set that its shorter list holds. A list with its own floors keeps them all."""
        if len(self._judges_for(listed)) > 1:
            return kept
        places, levels = gather(replies, (at for at, _ in kept))
        cast = self._table.cast(levels)
        cast[[reply is None for reply in replies]] = UNIT
        short = set(places[self._shortlist.keeps(cast[self.table.unmuted])].tolist())
        return [each for each in kept if each[0] in short]

    def margins(
        self,
        replies: Replies,
        candidates: int,
        listed: Sequence[int] = (),
        advice: Advice | None = None,
    ) -> dict[int, Margin]:
        """By index. In an open epoch, only for conditions that were named or are `listed`."""
        listed = [*listed, *(advice.kept if advice else ())]
        places, levels = gather(replies, listed if self._conditions else range(candidates))
        if advice and self.guided:
            lacking = self.guided.lacking(levels[self.table.unmuted], self._missing_among(replies))
            short = (UNIT * lacking.clip(0) * ~np.isin(places, advice.kept)).tolist()
            cutoff = UNIT * (len(self.table.unmuted) - self._record.budget)
            return dict(zip(places.tolist(), (Margin(cutoff - e, e) for e in short), strict=True))
        missing = [seat for seat, reply in enumerate(replies) if reply is None]
        found = (e.rule.margins(e.cast(levels), missing) for e in self._judges_for(candidates))
        nearest = (min(each, key=lambda e: e.shortfall) for each in zip(*found, strict=True))
        return dict(zip(places.tolist(), nearest, strict=True))

    def not_excluded(
        self, replies: Replies, kept: Kept, advice: Advice | None = None
    ) -> list[tuple[int, bool]]:
        """The strata's conditions that are not `kept`, but that their own floors can't rule out.

        Each comes with whether it is backed, and the backed ones come first.
        """
        if not self._stratum_floors:
            return []
        places: set[int] = set()
        for name, (stratum, floors) in self._stratum_floors.items():
            if advice and name in advice.strata:
                places.update(stratum.intersection(advice.strata[name]))
            elif floors is None:
                places.update(stratum)
            else:
                decided, _ = floors.verdict(replies, self._conditions).ranked(0)
                places.update(stratum.intersection(place for place, _ in decided))
        places.difference_update(place for place, _ in kept)
        backed = places & self._backed(replies) if places else set()
        return [(at, True) for at in sorted(backed)] + [
            (at, False) for at in sorted(places - backed)
        ]

    def _guided_verdict(
        self, guided: GuidedRule, replies: Replies, candidates: int, advice: Advice
    ) -> Verdict:
        """The table judges only what is kept, and what it would drop is a precaution."""
        places, levels = gather(replies, [*advice.kept, candidates])
        unmuted, whole_votes = self.table.unmuted, self._missing_among(replies)
        is_kept = guided.lacking(levels.take(unmuted, axis=0), whole_votes) <= 0
        if is_kept[-1] and len(places) <= candidates:  # so are all that nobody named
            return self._guided_verdict(guided, replies, candidates, Advice([*range(candidates)]))
        is_kept[places.searchsorted([*advice.kept, candidates])] = True
        places, levels = places[is_kept], levels.compress(is_kept, axis=1)
        missing = [seat for seat, reply in enumerate(replies) if reply is None]
        judges = self._judges_for(candidates)
        firm = reduce(or_, (e.rule.judge(e.cast(levels), missing)[1] for e in judges))
        counted = levels.take(unmuted, axis=0).tobytes()
        return Verdict(places.tobytes(), counted, places < candidates, firm)

    def _missing_among(self, replies: Replies) -> int:
        return replies.count(None) - sum(replies[seat] is None for seat in self._muted)

    def _backed(self, replies: Replies) -> set[int]:
        """The conditions whose support adds up to a whole node's. Each liar can buy only one."""
        places, levels = gather(replies)
        totals = support_of(np.delete(levels, self._muted, axis=0)).sum(axis=0)
        return set(places[totals >= UNIT].tolist())

    def _judges_for(self, candidates: int) -> list[Judge]:
        """The table, and any floors for a list of this length."""
        floors = next((floors for most, floors in self._band_floors if candidates <= most), None)
        return [self._table, floors] if floors else [self._table]

    def _floors(self, answers: Levels) -> Judge | None:
        """Certified floors from these questions alone, or None if they are too few."""
        record, rank = terms_of_floors(self._record, answers.shape[1])
        return self._judge(record, answers, rank, table=False) if rank else None

    def _judge(self, record: EpochRecord, answers: Levels, rank: int, *, table: bool) -> Judge:
        self.reach = max(self.reach, len(record.ramp), *record.steps)
        rule = Rule(
            votes(answers, record.ramp, record.steps),
            budget=record.budget,
            rank=rank,
            muted=_left_out(record),
            table=table,
            threads=self._threads,
        )
        return Judge(rule, record.ramp, record.steps)


def _shortlist_rank(looser: EpochRecord, calibration: Calibration) -> int:
    """The charge for spare cases suits the set's rank, and is too small for this."""
    spare = set(calibration.history.copies)
    cases = questions_for_table(looser, calibration)
    return rank_in(looser, cases - sum(each.asked.id in spare for each in calibration.cutoff))


def _left_out(record: EpochRecord) -> list[int]:
    names = record.left_out
    return [seat for seat, member in enumerate(record.members) if member.name in names]
