"""The rule that an epoch's record describes: cutoffs for each cohort, and floors for its strata."""

import hashlib
import math
from array import array
from collections import Counter
from collections.abc import Sequence
from functools import cached_property, partial, reduce
from itertools import islice
from operator import or_
from statistics import fmean
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.cohorts import cohorts_of, within
from concordance.epoch.guide import Findings, Scorer
from concordance.epoch.guided_rule import RISK_PARTS, GuidedRule, scorer_of
from concordance.epoch.known_words import KnownWords
from concordance.epoch.labelled_sample import SampleBlock, levels_for_answers, sample_blocks
from concordance.epoch.record import WHOLE_VOTES, Calibration, EpochRecord
from concordance.epoch.shapes import shape_of, shape_of_case
from concordance.epoch.size_bound import LONG_SHOTS, NearCutoff
from concordance.merge._tally import unexcluded
from concordance.merge.cutoffs import DEFAULT_THREADS
from concordance.merge.levels import SUPPORT, UNNAMED
from concordance.merge.limits import slack_of, table_entries
from concordance.merge.ramps import NO_CAP
from concordance.merge.rank import fewest_questions, paid_rank, parts_after
from concordance.merge.rule import Decision, Margin, Rule
from concordance.merge.scaling import UNIT
from concordance.merge.shortlist import Shortlist
from concordance.merge.verdict import Judge, Verdict
from concordance.merge.votes import Levels, Replies, gather, table_of, votes
from concordance.merge.workers import BuildThreads
from concordance.wire.api import Advice
from concordance.wire.cohorts import Shape, nearest_place, place_of

_SHORTLIST_MISSES = 4  # times as often as a set
_BLOCKS_AT_ONCE = 4  # of the sample. The bound needs up to 60 MB for each.
_SMALL_TABLE = 2_000_000  # entries. Beyond that, only the main cohort has a table.
# What a stored epoch paid for its steps: the cases that set them, and a share of the risk.
_CASES_FOR_STEPS, _PARTS_FOR_STEPS = 64, 40

Kept = list[tuple[int, int]]  # each candidate's index and assured support, best first


def questions_for_table(record: EpochRecord, calibration: Calibration) -> int:
    """The number of questions that the record's rank is for."""
    if record.cohorts:
        return record.cohorts[0].cases
    return record.bands[0].questions if record.bands else len(calibration.cutoff)


def rank_in(record: EpochRecord, questions: int, muted: int | None = None) -> int:
    """The rank that pays for the record's ramp and muting, or 0 if the questions are too few.

    Nodes that were away before any case was sent cost nothing, since no liar chose them. Each
    unconfirmed answer is a question too, and is taken to have scored below all the others.
    """
    questions -= _CASES_FOR_STEPS if record.steps else 0
    if questions < fewest_questions(min(record.alpha, record.table_alpha)):
        return 0
    if record.suspended and len(record.members) - len(record.left_out) <= record.budget:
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
    paid = paid_rank(questions + unconfirmed, record.table_alpha, parts=parts, **sizes)
    return max(paid - unconfirmed, 0)


def terms_of_floors(record: EpochRecord, questions: int) -> tuple[EpochRecord, int]:
    """The record and the rank for floors from so many questions. The rank is 0 if too few.

    Changes take it no lower than 1. The longest lists never have the cases to pay for one, and
    would keep every candidate. Each change then takes those floors' own risk again.
    """
    # A specialist may know a stratum and little else, and a stratum has no cases to spare.
    record = replace(record, discounted=(), steps=())
    if record.reserve:  # which bounds the changes on the main cohort's questions as a whole
        return record, 0
    if questions < fewest_questions(record.alpha, record.risk_parts):  # to choose a ramp
        record = replace(record, cap=NO_CAP, slope=(), risk_parts=1)
    unchanged = rank_in(replace(record, rescored=0), questions)
    return record, rank_in(record, questions) or min(unchanged, 1)


class Terms(NamedTuple):
    """How some cases' votes become cutoffs."""

    record: EpochRecord  # with their ramp, rank and discount. A rank of 0 rules nothing out.
    has_table: bool  # or else planes


def terms_of_cohort(record: EpochRecord, at: int) -> Terms:
    """As if that were the record's only cohort. Of a record with bands, it is a band's floors."""
    if at == 0:
        return Terms(record, record.has_table)
    cases = record.cohorts[at].cases if record.cohorts else record.bands[at].questions
    if record.ramps:
        cap, slope, parts = record.ramps[at - 1]
        parts *= 1 if record.guide == "off" else RISK_PARTS
        record = replace(record, cap=cap, slope=slope, risk_parts=parts)
    own, rank = terms_of_floors(record, cases)
    discounting = replace(own, discounted=record.discounted)
    if (
        record.cohorts
        and not record.reserve
        and own.discounted != record.discounted
        and rank_in(discounting, cases, own.budget)
    ):
        own, rank = discounting, rank_in(discounting, cases)  # it can still pay for any muting
    entries = table_entries(len(own.members) - len(own.left_out), own.budget) or math.inf
    own = replace(own, rank=rank, cohorts=record.cohorts[at : at + 1], bands=(), ramps=())
    return Terms(own, bool(record.cohorts) and entries <= _SMALL_TABLE)


def judge_of(terms: Terms, answers: Levels, threads: int = DEFAULT_THREADS) -> Judge:
    """From each member's level for the cases' answers."""
    record = terms.record
    answers = answers if record.rank else np.full_like(answers, UNNAMED)
    rule = Rule(
        votes(answers, record.ramp, record.steps),
        budget=record.budget,
        rank=max(record.rank, 1),
        muted=_left_out(record),
        table=terms.has_table,
        threads=threads,
    )
    return Judge(rule, record.ramp, record.steps)


class CohortRule:
    """Decides the sets of one cohort."""

    def __init__(
        self,
        epoch: EpochRecord,
        own: EpochRecord,
        calibration: Calibration,
        judges: Sequence[Judge],
        scorer: Scorer | None,
        threads: int,
    ) -> None:
        """`calibration` has only its cases. A set holds what any of the `judges` keeps."""
        self._record, self._calibration, self._threads = own, calibration, threads
        self._conditions = len(calibration.catalogue or ())  # only an open epoch has any
        self._muted = _left_out(replace(own, discounted=()))
        cutoff = calibration.cutoff
        levels = levels_for_answers(cutoff + calibration.extra)
        self._judges, self._table = judges, judges[0]
        self.table, self.rank = self._table.rule, own.rank
        self.smallest_cutoff = self.table.smallest_cutoff
        self.exact = self.table.exact and len(judges) == 1
        # Assured support comes from the same members in every cohort.
        assuring = ~np.isin(self.table.unmuted, _left_out(epoch))
        self._assuring = None if assuring.all() else assuring
        self.reach = max(each.reach for each in judges)  # no level from here on gets a vote
        guide = calibration.guide
        self.guided = GuidedRule(own, calibration, guide, scorer) if guide and scorer else None
        # A guide's set need not contain the nodes' shorter list, so its misses count too.
        misses = min(_SHORTLIST_MISSES * own.alpha, (1 + own.alpha) / 2)
        self.shortlist_coverage = round(1 - misses, 12)
        looser = replace(own, alpha=round(misses - own.alpha * bool(self.guided), 12), floor=0)
        self._shortlist = Shortlist(
            self._table.cast(levels[:, : len(cutoff)])[self.table.unmuted],
            own.budget,
            _shortlist_rank(looser, calibration) if len(judges) == 1 else 0,
        )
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
        return {"own_bound": self.own_bound, **vars(self), "_calibration": None}

    @cached_property
    def own_bound(self) -> float:
        """Its labelled questions' mean set size with the worst liars and missing nodes found."""
        record, nodes = self._record, self.table.unmuted
        if self.guided and not record.floor:
            return self.guided.size_bound(self._calibration, nodes)
        blocks = partial(sample_blocks, self._calibration, reach=self.reach)
        answers = self._table.cast(levels_for_answers(self._calibration.cutoff))[nodes]
        candidates = (self._table.cast(each.levels)[nodes] for each in blocks())
        attack = partial(
            self._attacked, NearCutoff(answers, candidates, max(record.rank, 1), LONG_SHOTS)
        )
        sizes: list[list[float]] = []
        with BuildThreads(min(self._threads, _BLOCKS_AT_ONCE)) as threads:
            left = blocks()
            while some := list(islice(left, threads.count)):
                sizes += threads.map(attack, some)
        bound = max(map(math.fsum, zip(*sizes, strict=True)))
        if self.guided:  # whose size is from other cases, so the sum may pass the whole catalogue
            bound = min(bound + self.guided.size, self._conditions or math.inf)
        return round(float(bound), 2)

    def _attacked(self, near: NearCutoff, block: SampleBlock) -> list[float]:
        """What the block adds to the mean size, beyond any advice, in each of the worst cases."""
        weights = _beyond_advice(self.guided, block) if self.guided else block.weights
        budget, nodes, sizes = self._record.budget, self.table.unmuted, []
        casts = [judge.cast(block.levels) for judge in self._judges]
        for is_counted in near.worst_cases(casts[0][nodes], block.starts, budget, slack_of(budget)):
            whole, kept = np.zeros_like(casts[0]), np.zeros(len(block.weights), np.bool_)
            whole[nodes] = is_counted * np.uint16(UNIT)
            for judge, cast in zip(self._judges, casts, strict=True):
                kept |= judge.rule.keeps(np.maximum(cast, whole))
            sizes.append(float(weights[kept].sum()))
        return sizes

    def can_exclude(self, stratum: str) -> bool:
        """Whether any condition of the stratum can ever be ruled out."""
        if self.guided and stratum in self.guided.strata:
            return True
        _, floors = self._stratum_floors[stratum]
        return floors is not None and floors.rule.smallest_cutoff > 0

    def advice(
        self, question: str, listed: Sequence[str], findings: Findings = None
    ) -> Advice | None:
        """The guide's, if the epoch uses one. The methods below need it to give the served set."""
        return self.guided.advice(question, listed, findings) if self.guided else None

    def decide(self, replies: Replies, candidates: int) -> Kept:
        """The set alone. With a guide, it is only what the replies would add to any advice."""
        return self.decision(replies, candidates, Advice([]) if self.guided else None).kept

    def decision(
        self,
        replies: Replies,
        candidates: int,
        advice: Advice | None = None,
        *,
        past_budget: bool = False,
    ) -> Decision:
        """In an open epoch, `candidates` is the size of the catalogue.

        It raises `OverBudget` if too many are missing, unless it may go `past_budget`.
        """
        if advice and self.guided and not self._record.floor:
            verdict = self._guided_verdict(self.guided, replies, candidates, advice)
            return self.guided.ordered(self._ranked(verdict, exact=True), advice)
        table, *others = self._judges
        verdict = table.verdict(
            replies, candidates, on_all_named=bool(others), past_budget=past_budget
        )
        for floors in others:
            verdict = verdict.joined(floors.verdict(replies, candidates, on_all_named=True))
        if advice and advice.kept:
            verdict = self._with_advice(verdict, replies, advice)
        decision = self._ranked(verdict, exact=self.exact)
        return self.guided.ordered(decision, advice) if self.guided and advice else decision

    def _with_advice(self, floor: Verdict, replies: Replies, advice: Advice) -> Verdict:
        judged = np.frombuffer(floor.places, np.uint16)
        places, levels = gather(replies, [*advice.kept, int(judged[-1])])
        kept, firm = np.full(len(places), floor.kept[-1]), np.full(len(places), floor.firm[-1])
        columns, advised = places.searchsorted(judged), places.searchsorted(advice.kept)
        kept[columns], firm[columns] = floor.kept, floor.firm
        kept[advised] = firm[advised] = True
        counted = levels.take(self.table.unmuted, axis=0)
        return Verdict(places.tobytes(), counted.tobytes(), kept, firm)

    def _ranked(self, verdict: Verdict, *, exact: bool) -> Decision:
        if self._assuring is not None:
            rows = np.frombuffer(verdict.levels, np.uint8).reshape(len(self._assuring), -1)
            verdict = verdict._replace(levels=rows[self._assuring].tobytes())
        return Decision(*verdict.ranked(self._record.budget), exact)

    def shortlisted(self, replies: Replies, kept: Kept) -> Kept:
        """Those of a set that its shorter list holds."""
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
        if advice and self.guided and not self._record.floor:
            lacking = self.guided.lacking(levels[self.table.unmuted], self._missing_among(replies))
            short = (UNIT * lacking.clip(0) * ~np.isin(places, advice.kept)).tolist()
            cutoff = UNIT * (len(self.table.unmuted) - self._record.budget)
            return dict(zip(places.tolist(), (Margin(cutoff - e, e) for e in short), strict=True))
        missing = [seat for seat, reply in enumerate(replies) if reply is None]
        found = (e.rule.margins(e.cast(levels), missing) for e in self._judges)
        nearest = (min(each, key=lambda e: e.shortfall) for each in zip(*found, strict=True))
        margins = dict(zip(places.tolist(), nearest, strict=True))
        return margins | {
            at: Margin(margins[at].votes, 0) for at in (advice.kept if advice else ())
        }

    def not_excluded(
        self,
        replies: Replies,
        kept: Kept,
        advice: Advice | None = None,
        *,
        past_budget: bool = False,
    ) -> list[tuple[int, bool]]:
        """The strata's conditions that are not `kept`, but that their own floors can't rule out.

        Each comes with whether it is backed, and the backed ones come first.
        """
        if not self._stratum_floors:
            return []
        places = array("H")
        for name, (stratum, floors) in self._stratum_floors.items():
            if advice and name in advice.strata:
                places.extend(stratum.intersection(advice.strata[name]))
            elif floors is None:
                places += self._whole_strata[name]
            else:
                verdict = floors.verdict(replies, self._conditions, past_budget=past_budget)
                places.extend(stratum.intersection(place for place, _ in verdict.ranked(0)[0]))
        if not places:
            return []
        return unexcluded(tuple(replies), *self._backing, self._conditions, places.tobytes(), kept)

    @cached_property
    def _whole_strata(self) -> dict[str, "array[int]"]:
        return {name: array("H", places) for name, (places, _) in self._stratum_floors.items()}

    @cached_property
    def _backing(self) -> tuple[bytes, bytes]:
        """A backed condition's support adds up to a whole node's. Each liar can buy only one."""
        seats = np.delete(np.arange(len(self._record.members), dtype=np.uint16), self._muted)
        return seats.tobytes(), table_of(SUPPORT).tobytes()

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
        firm = reduce(or_, (e.rule.judge(e.cast(levels), missing)[1] for e in self._judges))
        counted = levels.take(unmuted, axis=0).tobytes()
        return Verdict(places.tobytes(), counted, places < candidates, firm)

    def _missing_among(self, replies: Replies) -> int:
        return replies.count(None) - sum(replies[seat] is None for seat in self._muted)

    def _floors(self, answers: Levels) -> Judge | None:
        """Certified floors from these questions alone, or None if they are too few."""
        record, rank = terms_of_floors(replace(self._record, floor=0), answers.shape[1])
        if not rank:
            return None
        floors = judge_of(Terms(replace(record, rank=rank), False), answers, self._threads)
        self.reach = max(self.reach, floors.reach)
        return floors


class EpochRule(CohortRule):
    """The rule of an epoch's main cohort, which also holds those of the others.

    Building takes seconds at full size, so a hub does it in a child process and gets a pickle back.
    """

    def __init__(
        self, record: EpochRecord, calibration: Calibration, threads: int = DEFAULT_THREADS
    ) -> None:
        self.cohorts = cohorts_of(record, calibration)
        guide = calibration.guide if record.guide == "used" else None
        scorer = scorer_of(guide, calibration.catalogue, record.reader) if guide else None
        # In a record with bands, every set also holds that of one table from all the cases.
        shared = []
        if not record.cohorts:
            answers = levels_for_answers(calibration.cutoff)
            shared = [judge_of(Terms(record, True), answers, threads)]

        def parts(at: int) -> tuple[EpochRecord, Calibration, list[Judge]]:
            terms, cases = terms_of_cohort(record, at), within(self.cohorts[at], calibration)
            if shared and at == 0:
                return record, cases, shared
            own = judge_of(terms, levels_for_answers(cases.cutoff), threads)
            return record if shared else terms.record, cases, [*shared, own]

        super().__init__(record, *parts(0), scorer, threads)
        self._others = [
            CohortRule(record, *parts(at), scorer, threads) for at in range(1, len(self.cohorts))
        ]
        self.reach = max(each.reach for each in (self, *self._others))
        self.checksum = self.table.checksum
        if self._others and not shared:
            checksums = (each.table.checksum for each in (self, *self._others))
            self.checksum = hashlib.sha256("".join(checksums).encode()).hexdigest()
        cases, reader = [each.asked for each in calibration.cutoff], self.cohorts[0].reader
        self.known = KnownWords(cases, self.cohorts, record.reader if reader is None else reader)
        places = Counter(place_of(shape_of_case(each, reader), self.cohorts) for each in cases)
        self._mean_choices = fmean(calibration.choices(each.asked) for each in calibration.cutoff)
        self.questions = [places[at] for at in range(len(self.cohorts))]  # the cases each takes

    def at(self, place: int) -> CohortRule:
        """That of one of `cohorts`."""
        return self._others[place - 1] if place else self

    def proven_for(self, question: str, listed: Sequence[str] = ()) -> CohortRule | None:
        """That of the question's cohort, if it is in one and has enough known words."""
        place = place_of(self.shape_of(question, listed), self.cohorts)
        return None if place is None or self.known.lacking(question, place) else self.at(place)

    def shape_of(self, question: str, listed: Sequence[str] = ()) -> Shape:
        """As its cohorts measure that."""
        return shape_of(question, listed, self.cohorts[0].reader)

    def place_for(self, question: str, listed: Sequence[str] = ()) -> int:
        """That of the question's cohort. One that is in none gets leads from the nearest."""
        return nearest_place(self.shape_of(question, listed), self.cohorts) if self._others else 0

    def decide(self, replies: Replies, candidates: int, cohort: int | None = None) -> Kept:
        """With no `cohort`, it is for a question as long as the main cohort's."""
        if cohort is None:
            main, listed = self.cohorts[0], 0 if self._conditions else candidates
            shape = Shape(main.form, main.shortest, listed)
            cohort = nearest_place(shape, self.cohorts) if self._others else 0
        return CohortRule.decide(self.at(cohort), replies, candidates)

    @property
    def size_bound(self) -> float:
        """The mean of the cohorts' bounds, over the labelled questions."""
        return self._mean_bound(range(len(self.cohorts)))

    @property
    def useful_bound(self) -> float:
        """That for questions as long as the main cohort's.

        It is infinite if it is over half of the candidates, and so promises little.
        """
        lengths = [each.lengths for each in self.cohorts]
        bound = self._mean_bound([at for at, each in enumerate(lengths) if each == lengths[0]])
        return bound if 2 * bound <= self._mean_choices else math.inf

    def _mean_bound(self, places: Sequence[int]) -> float:
        weights = [max(self.questions[at], 1) for at in places]
        return round(fmean([self.at(at).own_bound for at in places], weights), 2)


def _beyond_advice(guided: GuidedRule, block: SampleBlock) -> NDArray[np.float64]:
    """The block's weights, less those of the advised candidates."""
    weights = block.weights.copy()
    ends = [*block.starts[1:], len(weights)]
    for asked, start, end in zip(block.asked, block.starts, ends, strict=True):
        advised = guided.advice(asked.as_read, asked.candidates).kept
        is_advised = np.isin(block.places[start:end], advised)
        weights[start:end][is_advised] = 0
        weights[end - 1] -= (len(advised) - is_advised.sum()) * block.share
    return weights


def _shortlist_rank(looser: EpochRecord, calibration: Calibration) -> int:
    """The charge for spare cases suits the set's rank, and is too small for this."""
    spare = set(calibration.history.copies)
    cases = questions_for_table(looser, calibration)
    return rank_in(looser, cases - sum(each.asked.id in spare for each in calibration.cutoff))


def _left_out(record: EpochRecord) -> list[int]:
    names = record.left_out
    return [seat for seat, member in enumerate(record.members) if member.name in names]
