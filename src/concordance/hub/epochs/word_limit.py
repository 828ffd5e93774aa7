"""The fewest words that a question needs. A shorter one tells less, and no case stands for it."""

from collections.abc import Iterable

from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord
from concordance.files.copies import word_count

_CASES_TO_A_STRAY = 100


def word_limit(record: EpochRecord, calibration: Calibration) -> int:
    """That of any drawn cases, unless the shortest of those that set the cutoffs are far longer."""
    cases = [each.asked for each in calibration.cutoff]
    limit = max(calibration.history.fewest_words, _just_under(cases))
    if record.guide == "used" and calibration.guide:
        teachers = set(calibration.guide.teachers)
        return max(limit, _just_under(each for each in cases if each.id not in teachers))
    return limit


def _just_under(cases: Iterable[CalibrationQuestion]) -> int:
    """The margin lets by the questions that are like the cases, and shorter only by chance."""
    lengths = sorted(word_count(each.question) for each in cases) or [0]
    short, usual = lengths[len(lengths) // _CASES_TO_A_STRAY], lengths[len(lengths) // 2]
    limit = max(short - (usual - short), 3 * short // 4)
    return limit if limit > 1 else 0
