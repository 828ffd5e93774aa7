"""The fewest words that a question needs. A shorter one tells less, and no case stands for it."""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from concordance.epoch.record import Calibration, EpochRecord
from concordance.files.copies import word_count
from concordance.merge.rank import RISK

_CASES_TO_A_STRAY = 100
# Of a miss, as a multiple of alpha's odds. Coverage under 85% is then found, where 95% is promised.
# At 4, each calibration on confirmed cases can refuse more: journal/bugs/far-shorter-questions.md.
_ODDS_SOUGHT = 8


def word_limit(record: EpochRecord, calibration: Calibration, missed: Sequence[bool] = ()) -> int:
    """That of any drawn cases, unless those that set the cutoffs need more.

    With the rule's `missed`, it is also past the lengths that the sets clearly fail.
    """
    cases = [each.asked for each in calibration.cutoff]
    lengths = [word_count(each.question) for each in cases]
    limit = max(calibration.unasked.fewest_words, _just_under(lengths))
    if record.guide == "used" and calibration.guide:
        teachers = set(calibration.guide.teachers)
        pairs = zip(cases, lengths, strict=True)
        return max(limit, _just_under(words for each, words in pairs if each.id not in teachers))
    if missed and (fewest := _past_the_misses(lengths, missed, record.alpha)):
        return max(limit, fewest, _just_under(each for each in lengths if each >= fewest))
    return limit


def _just_under(lengths: Iterable[int]) -> int:
    """The margin lets by the questions that are like the cases, and shorter only by chance."""
    lengths = sorted(lengths) or [0]
    short, usual = lengths[len(lengths) // _CASES_TO_A_STRAY], lengths[len(lengths) // 2]
    limit = max(short - (usual - short), 3 * short // 4)
    return limit if limit > 1 else 0


def _past_the_misses(lengths: Sequence[int], missed: Sequence[bool], alpha: float) -> int:
    """A word more than the shortest cases that are missed far too often, or 0 if none are.

    The evidence is a likelihood ratio, from the shortest length up. If every length is covered as
    promised, it passes 1 / `RISK` with a chance of `RISK` at most, however many are tried.
    """
    toll = math.log1p((_ODDS_SOUGHT - 1) * alpha)
    by_length = defaultdict[int, float](float)
    for words, is_missed in zip(lengths, missed, strict=True):
        by_length[words] += is_missed * math.log(_ODDS_SOUGHT) - toll
    fewest, evidence, strongest = 0, 0.0, -math.log(RISK)
    for words in sorted(by_length):
        if (evidence := evidence + by_length[words]) > strongest:
            fewest, strongest = words + 1, evidence
    return fewest
