"""What may be unsound in a calibration from before version 0.6.0, which stored no case's fate.

Hubs don't answer in an epoch with any such doubt. hub/calibration/mending.py replaces it.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import islice
from statistics import median

from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord, ScoredQuestion
from concordance.files.copies import WORDINGS_FOR_AN_ESTIMATE, is_detailed, word_count
from concordance.merge.rank import fewest_questions, rank
from concordance.wire.catalogue import codes_of, fold

# A wording kept at least a quarter of its rows, so a quarter of the rank is sound.
_SHARE_OF_THE_RANK = 0.8
_NEAR_THE_CUT = 0.75
_STANDARD_ERRORS = 2


def doubt_about(record: EpochRecord, stored: Calibration) -> str | None:
    """The first that there is, in words for the operator."""
    confirmed = record.confirmed.cases if record.confirmed else 0
    if charge_for_thinning(stored):
        return "patients with common complaints may have been taken for copies"
    if has_unfair_extras(stored):
        return "its extra cases may lack some of their strata's patients"
    if any(cut > stored.unasked.fewest_words for _, cut in _cuts(stored, confirmed)):
        return "it takes questions that are shorter than some of its drawn cases"
    if record.guide == "used" and has_unfair_teachers(stored):
        return "its guide's bar may lack the patients with common complaints"
    return None


def charge_for_thinning(stored: Calibration) -> int:
    """Every wording's count was divided by that of the detailed ones, however few those were."""
    if stored.unasked.fates:
        return 0
    texts = [each.asked.question for each in stored.cutoff + stored.set_aside]
    if any(islice((e for e in texts if is_detailed(e)), WORDINGS_FOR_AN_ESTIMATE - 1, None)):
        return 0
    shared = sum(count for count in Counter(map(fold, texts)).values() if count > 1)
    whole = rank(max(len(texts), fewest_questions()))
    return min(3 * shared, math.ceil(_SHARE_OF_THE_RANK * whole))


def has_unfair_extras(stored: Calibration) -> bool:
    """An edition may have merged patients into a stratum, and broad answers left no trace."""
    past, catalogue = stored.unasked, stored.catalogue
    if past.fates or not (stored.extra and catalogue):
        return False
    return bool(past.successors or past.former or past.split_ms) or any(
        each.synonyms
        or any(set(e.filed_under()) - set(e.sought()) for e in codes_of(each.id, [each.text]))
        for each in catalogue.conditions
        if each.stratum
    )


def has_unfair_teachers(stored: Calibration) -> bool:
    """A new patient took the cohort of a stored one who read alike, and whole cohorts teach."""
    if stored.unasked.fates or not stored.guide:
        return False
    teachers = set(stored.guide.teachers)
    counts = Counter(fold(each.asked.question) for each in stored.cutoff)
    are_common: dict[bool, list[bool]] = {True: [], False: []}
    for cohort in _cohorts(stored.cutoff):
        are_common[teachers.issuperset(each.id for each in cohort)] += [
            counts[fold(each.question)] > 1 or not is_detailed(each.question) for each in cohort
        ]
    whole, others = are_common[True], are_common[False]
    if not (whole and others):
        return False
    share = sum(whole + others) / len(stored.cutoff)
    error = math.sqrt(share * (1 - share) * (1 / len(whole) + 1 / len(others)))
    return sum(whole) / len(whole) - sum(others) / len(others) > _STANDARD_ERRORS * error


def likely_cuts(stored: Calibration, confirmed: int) -> dict[str, int]:
    """By id, the word limit of each case that may have been drawn from a note."""
    return dict(_cuts(stored, confirmed))


def _cuts(stored: Calibration, confirmed: int) -> Iterable[tuple[str, int]]:
    """A longer case counts if it names its giver, as drawn ones do, or its cohort looks cut."""
    past = stored.unasked
    if past.fates or not (limit := past.fewest_words):
        return
    yield from ((each.id, limit) for each in past.lacking)
    main = stored.cutoff[confirmed:] + stored.set_aside
    for cohort in *_cohorts(main), *_cohorts(() if past.has_typed_extras else stored.extra):
        lengths = [word_count(each.question) for each in cohort]
        longer = [each for each in lengths if each > limit] or [limit]
        looks_cut = median(longer) >= _NEAR_THE_CUT * max(longer)
        for each, words in zip(cohort, lengths, strict=True):
            if words <= limit or each.source or looks_cut:
                yield each.id, max(words, limit)


def _cohorts(scored: Iterable[ScoredQuestion]) -> list[list[CalibrationQuestion]]:
    cohorts = defaultdict[str, list[CalibrationQuestion]](list)
    for each in scored:
        cohorts[each.asked.cohort].append(each.asked)
    return [*cohorts.values()]
