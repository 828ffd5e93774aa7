"""The rule of an epoch that uses its guide.

The guide *advises* each candidate whose chance reaches a *bar*. That gives every node a head start
of a whole vote for it. A node's own vote is whole for what it is *sure* of, and otherwise nothing.
The bar is at most the guide's chance for the r-th hardest answer, so every group's cutoff is a
whole vote from each member, and no table is needed. A candidate is kept if it is advised, or if all
the nodes but a budget of them are sure of it or missing.

So no live reply can take an advised answer out, and the rank pays for no ramp and no muting. But
liars could teach the guide the answers of cases that they knew. So the rank is that for the number
of *secret* cases. The others stay among those that set the bar, since they may be the hardest, and
they can only lower it. Teaching cases set nothing.

The epoch keeps its ordinary table, to tell which candidates the nodes would keep without a guide.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from statistics import fmean

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from concordance.epoch.guide import CERTAIN, Guide, GuideScorer
from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.merge.limits import slack_of
from concordance.merge.rank import fewest_questions, paid_rank
from concordance.merge.votes import Levels, gather
from concordance.wire.api import Advice

SURE_LEVEL = 16  # a chance of a quarter
RISK_PARTS = 2  # the ordinary table has the other, since the hub chooses between the two

_LEAST_GIVEN_SHARE = 0.2  # by liars, of the cases that name no giver
_SAMPLE = 1_000


def secret_among(
    cases: Sequence[CalibrationQuestion], known: Collection[str], record: EpochRecord
) -> int:
    """The fewest of the cases that no liar had been shown, and that no liar gave."""
    gifts = Counter(each.source for each in cases if each.id not in known)
    share = max(_LEAST_GIVEN_SHARE, record.budget / len(record.members))
    nameless = math.floor(max(1 - share, 0) * gifts.pop("", 0))
    return nameless + sum(sorted(gifts.values(), reverse=True)[record.budget :])


class GuidedRule:
    """The guide with one cohort's bars: that of the set, and one for each stratum."""

    def __init__(
        self,
        record: EpochRecord,
        calibration: Calibration,
        guide: Guide,
        scorer: GuideScorer | None = None,
    ) -> None:
        """`calibration` has only that cohort's cases. It reads none of their replies."""
        self._budget = record.budget
        record = replace(record, budget=max(record.budget, guide.budget))
        catalogue = calibration.catalogue
        self._scorer = scorer or GuideScorer(guide, catalogue)
        teachers, known = set(guide.teachers), set(guide.known)
        cases = [each.asked for each in calibration.cutoff if each.asked.id not in teachers]
        with_extra = cases + [e.asked for e in calibration.extra if e.asked.id not in teachers]
        chances = {
            each.id: int(self._scorer.chances(each.question, each.candidates)[each.answer])
            for each in with_extra
        }

        def bar(some: Sequence[CalibrationQuestion]) -> int:
            rank = _rank(record, secret_among(some, known, record))
            hard = sorted(chances[each.id] for each in some)[rank - 1] if rank else 0
            return hard * guide.caution // CERTAIN

        self.secret = secret_among(cases, known, record)
        self.rank = _rank(record, self.secret)
        self._bar = bar(cases)
        self.strata = {}
        for name, places in (catalogue.strata if catalogue else {}).items():
            own = set(places)
            if stratum_bar := bar([each for each in with_extra if each.answer in own]):
                self.strata[name] = np.array(places), stratum_bar
        unknown = [each for each in cases if each.id not in known] or cases  # others may be easier
        every = [each.asked for each in calibration.cutoff]
        self.size = max(map(self._mean_size, filter(None, (unknown, every))))

    def _mean_size(self, cases: Sequence[CalibrationQuestion]) -> float:
        some = cases[:: len(cases) // _SAMPLE + 1]
        return fmean(len(self.advice(each.question, each.candidates).kept) for each in some)

    def lowering_for(self, record: EpochRecord, cases: Sequence[CalibrationQuestion]) -> float:
        """The factor on the bar after which it is no higher than these cases would set it."""
        chances = [int(self._scorer.chances(e.question, e.candidates)[e.answer]) for e in cases]
        rank = _rank(record, len(cases))
        return min(sorted(chances)[rank - 1] / self._bar, 1.0) if rank and self._bar else 1.0

    def advice(self, question: str, listed: Sequence[str] = ()) -> Advice:
        """A stratum with too few secret cases for a bar gets none, and keeps its floors."""
        chances = self._scorer.chances(question, listed)
        strata = {
            name: places[chances.take(places) >= own_bar].tolist()
            for name, (places, own_bar) in self.strata.items()
        }
        return Advice((chances >= self._bar).nonzero()[0].tolist(), strata)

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
            advised = self.advice(asked.question, asked.candidates).kept
            added.append(len(set(range(choices) if choices in sure else sure).difference(advised)))
        return round(self.size + fmean(added), 2)


def _rank(record: EpochRecord, secret: int) -> int:
    """0 if the cases are too few. Each unconfirmed or removed one may have been the hardest."""
    if secret < fewest_questions(record.alpha):
        return 0
    lost = record.confirmed.unconfirmed if record.confirmed else 0
    parts = RISK_PARTS * record.window_parts
    paid = paid_rank(secret + lost, record.alpha, nodes=1, budget=0, muted=0, parts=parts)
    return max(paid - lost, 0)
