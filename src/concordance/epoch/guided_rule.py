"""The rule of an epoch that uses its guide.

The guide *advises* each candidate whose chance reaches a *bar*, which is at most its chance for the
r-th hardest answer. Every set holds the advice. So no reply bears on the coverage, and the rank
pays for no ramp and no muting.

But liars could teach the guide the answers of cases that they knew. So the rank holds for the
*secret* cases alone, whichever givers lie. The others stay among those that set the bar, since they
may be the hardest, and they can only lower it. Teaching and idle cases set nothing. If liars
seem to have taught it the hardest, its *margin* lowers the bar further.

Liars could also teach it to miss some chosen conditions, while the average holds. So every set also
holds the *floor*: the set of the epoch's table, which is built for a lower coverage, and which no
guide bears on. rule.py joins the two. And no condition's bar is above its *ceiling*.

If an operator has waived the floor, the ceilings go too. The table is then the ordinary one, and
only marks precautions. A set has the advice, and whatever all the nodes but a budget of them are
*sure* of or missing.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from functools import partial
from statistics import fmean

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.guide import CERTAIN, Findings, Guide, Scorer
from concordance.epoch.model_guide import ModelScorer
from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.epoch.word_guide import WordScorer
from concordance.merge.gifts import rank_among
from concordance.merge.limits import slack_of
from concordance.merge.rank import fewest_questions, paid_rank
from concordance.merge.rule import Decision
from concordance.merge.votes import Levels, gather
from concordance.wire.api import Advice
from concordance.wire.catalogue import Catalogue

SURE_LEVEL = 16  # a chance of a quarter
RISK_PARTS = 2  # the ordinary table has the other, since the hub chooses between the two
_MODELS_WEIGHED = 2  # the one in use, and its successor

_LEAST_GIVEN_SHARE = 0.2  # by liars, of the cases that name no giver
_SAMPLE = 1_000


def scorer_of(guide: Guide, catalogue: Catalogue | None, reader: str) -> Scorer:
    """Only a calibration with a catalogue keeps a model."""
    if not guide.model:
        return WordScorer(guide, catalogue)
    assert catalogue is not None
    return ModelScorer(guide, catalogue, reader)


def secret_among(
    cases: Sequence[CalibrationQuestion], known: Collection[str], record: EpochRecord
) -> int:
    """The fewest of the cases that no liar had been shown, and that no liar gave."""
    gifts = Counter(each.source for each in cases if each.id not in known)
    nameless = _not_from_liars(gifts.pop("", 0), record)
    return nameless + sum(sorted(gifts.values(), reverse=True)[record.budget :])


def _not_from_liars(nameless: int, record: EpochRecord) -> int:
    share = max(_LEAST_GIVEN_SHARE, record.budget / len(record.members))
    return math.floor(max(1 - share, 0) * nameless)


class GuidedRule:
    """The guide with one cohort's bars: that of the set and, with no floor, each stratum's."""

    def __init__(
        self,
        record: EpochRecord,
        calibration: Calibration,
        guide: Guide,
        scorer: Scorer | None = None,
    ) -> None:
        """`calibration` has only that cohort's cases. It reads none of their replies."""
        self._budget = record.budget
        record = replace(record, budget=max(record.budget, guide.budget))
        catalogue = calibration.catalogue
        self._scorer = scorer or scorer_of(guide, catalogue, record.reader)
        self._parts = RISK_PARTS * (_MODELS_WEIGHED if guide.model else 1)
        self._margin, self._ranks = guide.margin, bool(guide.model)
        aside, known = guide.set_aside, set(guide.known)
        cases = [each.asked for each in calibration.cutoff if each.asked.id not in aside]
        strata = catalogue.strata if catalogue and not record.floor else {}
        extra = calibration.extra if strata else ()
        with_extra = cases + [each.asked for each in extra if each.asked.id not in aside]
        chances = {each.id: self._counted(each) for each in with_extra}

        def rank_and_bar(some: Sequence[CalibrationQuestion]) -> tuple[int, int]:
            some = sorted(some, key=lambda each: chances[each.id])
            if guide.model:
                givers = ["" if each.id in known else each.source for each in some]
                nameless = sum(not (each.id in known or each.source) for each in some)
                terms = _not_from_liars(nameless, record), record.budget
                rank = rank_among(givers, *terms, partial(self._rank, record))
            else:  # as hubs of release 0.6.0 have it, since they may serve this epoch too
                rank = self._rank(record, secret_among(some, known, record))
            return rank, chances[some[rank - 1].id] * guide.caution // CERTAIN if rank else 0

        self.secret = secret_among(cases, known, record)
        self.rank, self._bar = rank_and_bar(cases)
        ceilings = None if record.waives_floor else self._scorer.ceilings
        self._bars = self._bar if ceilings is None else np.minimum(ceilings, self._bar)
        self.strata = {}
        for name, places in strata.items():
            own = set(places)
            if stratum_bar := rank_and_bar([e for e in with_extra if e.answer in own])[1]:
                self.strata[name] = np.array(places), stratum_bar
        unknown = [each for each in cases if each.id not in known] or cases  # others may be easier
        every = [each.asked for each in calibration.cutoff]
        self.size, bare = max(map(self._mean_sizes, filter(None, (unknown, every))))
        self.for_ceilings = self.size - bare

    def _counted(self, case: CalibrationQuestion) -> int:
        chance = int(self._scorer.chances(case.as_read, case.candidates)[case.answer])
        return max(chance - self._margin, 0)

    def _mean_sizes(self, cases: Sequence[CalibrationQuestion]) -> tuple[float, float]:
        """Of the advice, and of what it would be with no ceilings."""
        some = cases[:: len(cases) // _SAMPLE + 1]
        chances = (self._scorer.chances(each.as_read, each.candidates) for each in some)
        sizes = [((e >= self._bars).sum(), (e >= self._bar).sum()) for e in chances]
        return fmean(each for each, _ in sizes), fmean(each for _, each in sizes)

    def lowering_for(self, record: EpochRecord, cases: Sequence[CalibrationQuestion]) -> float:
        """The factor on the bar after which it is no higher than these cases would set it."""
        chances = list(map(self._counted, cases))
        rank = self._rank(record, len(cases))
        return min(sorted(chances)[rank - 1] / self._bar, 1.0) if rank and self._bar else 1.0

    def advice(
        self, question: str, listed: Sequence[str] = (), findings: Findings = None
    ) -> Advice:
        """A stratum that has no bar gets none, and keeps its own cutoffs."""
        chances = self._scorer.chances(question, listed, findings)
        strata = {
            name: places[chances.take(places) >= own_bar].tolist()
            for name, (places, own_bar) in self.strata.items()
        }
        kept = (chances >= self._bars).nonzero()[0]
        if self._ranks:
            kept = kept[np.argsort(-chances[kept], kind="stable")]
        return Advice(kept.tolist(), strata)

    def ordered(self, decision: Decision, advice: Advice) -> Decision:
        """A model's advice comes first, the likeliest at its head. No reply can change that."""
        return decision.led_by(advice.kept) if self._ranks else decision

    def lacking(self, counted: Levels, whole_votes: int) -> NDArray[np.int64]:
        """The votes that each candidate lacks with no head start, by the unmuted nodes' levels."""
        unsure: NDArray[np.int64] = (counted > SURE_LEVEL).sum(axis=0)
        return unsure - (self._budget + whole_votes)

    def size_bound(self, calibration: Calibration, unmuted: NDArray[np.intp]) -> float:
        """The mean size if the liars and missing nodes could be chosen for each candidate."""
        added, whole_votes = [], self._budget + slack_of(self._budget)
        for each in calibration.sample(_SAMPLE):
            choices = calibration.choices(asked := each.asked)
            places, levels = gather(each.replies, [choices])
            sure = places[self.lacking(levels[unmuted], whole_votes) <= 0].tolist()
            advised = self.advice(asked.as_read, asked.candidates).kept
            added.append(len(set(range(choices) if choices in sure else sure).difference(advised)))
        return round(self.size + fmean(added), 2)

    def _rank(self, record: EpochRecord, secret: int) -> int:
        """0 if the cases are too few. Each unconfirmed or removed one may have been the hardest."""
        if secret < fewest_questions(record.alpha):
            return 0
        lost = record.confirmed.unconfirmed if record.confirmed else 0
        parts = self._parts * record.window_parts
        paid = paid_rank(secret + lost, record.alpha, nodes=1, budget=0, muted=0, parts=parts)
        return max(paid - lost, 0)
