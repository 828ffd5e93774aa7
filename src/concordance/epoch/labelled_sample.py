"""Some of a calibration's questions as one table, on which set sizes are quick to work out."""

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.record import Calibration
from concordance.merge.sharpening import sharpen
from concordance.merge.sparse import gather


class LabelledSample:
    """A column for each candidate of each question.
    A node that was silent on a question may well reply live, so another's reply stands in.
    In an open epoch, one column of zeros stands for all the conditions that nobody named.
    """

    def __init__(self, calibration: Calibration, power: int, most_questions: int) -> None:
        step = -(-len(calibration.cutoff) // most_questions)
        tables, counts, lengths, named = [], [], [], []
        for asked, replies in ((each.asked, each.replies) for each in calibration.cutoff[::step]):
            choices = width = calibration.choices(asked)
            if not asked.candidates:
                places, dense = gather(replies, [choices])
                replies, width = tuple(dense), len(places)
                named += places
            stand_in = next(filter(None, replies), bytes(2 * width))
            joined = b"".join([reply or stand_in for reply in replies])
            tables.append(sharpen(np.frombuffer(joined, "<u2").reshape(-1, width), power))
            counts += [1] * (width - 1) + [choices - width + 1]
            lengths += [choices] * width
        self.support: NDArray[np.uint16] = np.concatenate(tables, axis=1)  # (members, columns)
        self.weights = np.array(counts) / len(tables)  # what each column adds to the mean size
        self.starts = np.cumsum([0, *(each.shape[1] for each in tables[:-1])])  # of each question
        self.lengths = np.array(lengths)  # of each column's list
        self.places = np.array(named)  # in the catalogue, if any. The zeros' is past its end.
