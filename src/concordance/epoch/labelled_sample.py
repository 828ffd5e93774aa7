"""A calibration's levels as arrays: for every answer, and for all the candidates of a sample."""

from collections.abc import Iterator, Sequence

import numpy as np

from concordance.epoch.record import Calibration, ScoredQuestion
from concordance.merge.levels import FULL_REACH
from concordance.merge.votes import Levels, gather

_SAMPLED_REPLIES = 40_000  # up to 30 MB
_FEWEST_SAMPLED, _MOST_SAMPLED = 256, 2000
_LEVELS_IN_A_BLOCK = 4_000_000  # at most. The whole sample may have hundreds of times as many.


def cases_to_sample(cases: int, nodes: int) -> range:
    """Those of the cutoff cases whose whole replies a calibration keeps."""
    wanted = min(max(_SAMPLED_REPLIES // nodes, _FEWEST_SAMPLED), _MOST_SAMPLED)
    return range(0, cases, -(-cases // wanted))


def levels_for_answers(questions: Sequence[ScoredQuestion]) -> Levels:
    """Each member's level for each answer, as (members, questions). Silence gets no vote."""
    joined = np.frombuffer(b"".join([each.answer_levels for each in questions]), np.uint8)
    return np.ascontiguousarray(joined.reshape(len(questions), -1).T)


class SampleBlock:
    """Some questions of a sample of `count`.

    Each has a column for each candidate that a node named within `reach`, and one for all others.
    A node that was silent on a question may well reply live, so another's reply stands in.
    """

    def __init__(
        self, calibration: Calibration, questions: Sequence[ScoredQuestion], count: int, reach: int
    ) -> None:
        self.asked = [each.asked for each in questions]
        tables, named, choices = [], [], []
        for each in questions:
            choices.append(calibration.choices(each.asked))
            stand_in = next(filter(None, each.replies), b"")
            replies = [stand_in if reply is None else reply for reply in each.replies]
            places, levels = gather(replies, choices[-1:])
            counts = (levels.min(axis=0) < reach) | (places == choices[-1])
            named.append(places[counts])
            tables.append(levels if counts.all() else levels.compress(counts, axis=1))
        widths = np.array([len(each) for each in named])
        self.levels: Levels = np.concatenate(tables, axis=1)  # (members, columns)
        self.places = np.concatenate(named)  # that of the others is past the end
        self.starts = widths.cumsum() - widths  # of each question
        self.share = 1 / count  # what one candidate adds to the mean size
        self.weights = np.full(widths.sum(), self.share)  # and what each column does
        self.weights[self.starts + widths - 1] *= choices - widths + 1


def sample_blocks(
    calibration: Calibration, most_questions: int = _MOST_SAMPLED, reach: int = FULL_REACH
) -> Iterator[SampleBlock]:
    """The sample, a few megabytes at a time."""
    sample = calibration.sample(most_questions)
    widest = max(calibration.choices(each.asked) for each in sample)
    step = 1 + _LEVELS_IN_A_BLOCK // (len(sample[0].replies) * (widest + 1))
    for first in range(0, len(sample), step):
        yield SampleBlock(calibration, sample[first : first + step], len(sample), reach)
