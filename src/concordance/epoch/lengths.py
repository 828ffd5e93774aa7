"""Which lengths of list a calibration vouches for.

A longer list dilutes support, so cutoffs set on shorter lists would miss too often on it. A list's
cutoffs therefore come only from lists that are at least as long. Lengths that are close share the
cutoffs of the longest among them, as a band. A length beyond the last band is refused.
"""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from math import log, log1p

from concordance.epoch.record import LengthBand

# Shorter lists get a band of their own once they are much shorter, or have many more questions.
_LENGTH_RATIO = 1.25
_QUESTIONS_RATIO = 1.5
# Further questions can only lower a cutoff of a given rank. So the epoch's own table is valid for
# a band at the rank for the band's number. That is worth it while the band has most questions.
_SHARE_FOR_THE_TABLE = 0.9
_MOST_RISK_FACTOR = 2  # or one short list would make an older epoch refuse nearly every question


def length_bands(lengths: Iterable[int], fewest_questions: int) -> tuple[LengthBand, ...]:
    """The bands for the cutoff questions' lengths, shortest first. The first uses the table."""
    rising = sorted(lengths)
    bands: list[LengthBand] = []
    for length in sorted(set(rising), reverse=True):
        questions = len(rising) - bisect_left(rising, length)
        if questions >= max(_SHARE_FOR_THE_TABLE * len(rising), min(fewest_questions, len(rising))):
            return (LengthBand(length, length, questions, own_floors=False), *reversed(bands))
        if questions >= fewest_questions and (
            not bands
            or length * _LENGTH_RATIO < bands[-1].longest
            or questions >= _QUESTIONS_RATIO * bands[-1].questions
        ):
            bands.append(LengthBand(length, length, questions, own_floors=True))
    return ()


def questions_for_rank(bands: Iterable[LengthBand]) -> int:
    """The number whose rank makes the epoch's table valid in every band that has no floors."""
    return min(band.questions for band in bands if not band.own_floors)


def longest_vouched_for(bands: Sequence[LengthBand], lengths: Iterable[int], alpha: float) -> int:
    """The length up to which every list has the guarantee. A record of format 1 has no bands.

    In older records, shorter lists helped to earn a band's rank. Each that is discounted can raise
    the risk by a factor of 1 / (1 - alpha), so a length may discount only a few.
    """
    rising = sorted(lengths)
    bands = bands or [LengthBand(1, rising[-1], len(rising), own_floors=False)]
    vouched = rising[0]
    for length in sorted({each for each in rising if each <= bands[-1].longest}):
        questions = len(rising) - bisect_left(rising, length)
        band = next(band for band in bands if length <= band.longest)
        discounted = (band.questions if band.own_floors else questions_for_rank(bands)) - questions
        if discounted * -log1p(-alpha) > log(_MOST_RISK_FACTOR):
            break
        vouched = length
    return vouched
