"""One live question through one rule: from the replies to the ordered set."""

from typing import NamedTuple

import numpy as np

from concordance.merge import _tally
from concordance.merge.ramps import Ramp, Steps
from concordance.merge.rule import Mask, Rule
from concordance.merge.votes import Levels, Replies, Votes, ramps_of, table_of, votes


class Verdict(NamedTuple):
    """Some candidates' columns. The last stands for all the others."""

    places: bytes
    levels: bytes  # a row for each unmuted member
    kept: Mask
    firm: Mask  # kept by the plain rule too

    def joined(self, other: "Verdict") -> "Verdict":
        """What either keeps. Two rules that count different members have different columns."""
        if self.places == other.places:
            return self._replace(kept=self.kept | other.kept, firm=self.firm | other.firm)
        both = [np.frombuffer(each.places, np.uint16) for each in (self, other)]
        places = np.union1d(*both)
        ours, theirs = (np.where(np.isin(places, e), e.searchsorted(places), -1) for e in both)
        levels = np.frombuffer(self.levels, np.uint8).reshape(-1, len(self.kept))[:, ours]
        kept, firm = self.kept[ours] | other.kept[theirs], self.firm[ours] | other.firm[theirs]
        return Verdict(places.tobytes(), levels.tobytes(), kept, firm)

    def ranked(self, liars: int) -> tuple[list[tuple[int, int]], frozenset[int]]:
        """The set and its precautions, as a `Decision` has them."""
        masks = self.kept.tobytes(), self.firm.tobytes()
        return _tally.ranked(self.places, self.levels, *masks, liars)


class Judge:
    """A table or some floors, with the ramp or the steps that their votes come from."""

    def __init__(self, rule: Rule, ramp: Ramp, steps: Steps = ()) -> None:
        self.rule, self._ramp, self._steps = rule, ramp, steps
        self.reach = max(steps, default=len(ramp))  # no level from here on gets a vote
        tables = b"".join(table_of(each).tobytes() for each in ramps_of(steps) or [ramp])
        self._terms = rule.unmuted.astype(np.uint16).tobytes(), tables

    def cast(self, levels: Levels) -> Votes:
        """The votes for levels that have a row for each member."""
        return votes(levels, self._ramp, self._steps)

    def verdict(
        self,
        replies: Replies,
        candidates: int,
        *,
        on_all_named: bool = False,
        past_budget: bool = False,
    ) -> Verdict:
        """Unless it is `on_all_named`, a candidate under the smallest cutoff gets no column."""
        least = 0 if on_all_named else self.rule.smallest_cutoff
        places, levels, packed, gone = _tally.tally(tuple(replies), *self._terms, candidates, least)
        cast = np.frombuffer(packed, np.uint16).reshape(-1, len(places) // 2)
        return Verdict(places, levels, *self.rule.judge_counted(cast, gone, past_budget))
