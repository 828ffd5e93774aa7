"""Which lengths of list a calibration vouches for.

A longer list dilutes support, so cutoffs set on short lists miss more often on long ones. Lengths
therefore fall into narrow bands, and a band's cutoffs come only from lists that are at least as
long as the band's shortest. A length beyond the last band is refused.
"""

import math
from bisect import bisect_left
from collections.abc import Iterable

from concordance.epoch.record import LengthBand

_BAND_RATIO = 1.25  # of a band's longest length to its shortest
# Further questions can only lower a cutoff of a given rank. So the epoch's own table is valid for
# a band at the rank for the band's number. That is worth it while the band has most questions.
_SHARE_FOR_THE_TABLE = 0.9


def length_bands(lengths: Iterable[int], fewest_questions: int) -> tuple[LengthBand, ...]:
    """The bands for the cutoff questions' lengths, shortest first."""
    rising = sorted(lengths)
    bands: list[LengthBand] = []
    for longest in sorted(set(rising), reverse=True):
        shortest = math.ceil(longest / _BAND_RATIO)
        questions = len(rising) - bisect_left(rising, shortest)
        is_in_a_band = bool(bands) and longest >= bands[-1].shortest
        if not is_in_a_band and questions >= min(fewest_questions, len(rising)):
            own_floors = questions < _SHARE_FOR_THE_TABLE * len(rising)
            bands.append(LengthBand(shortest, longest, questions, own_floors))
    return tuple(reversed(bands))


def questions_for_rank(bands: Iterable[LengthBand]) -> int:
    """The number whose rank makes the epoch's table valid in every band that has no floors."""
    return min(band.questions for band in bands if not band.own_floors)
