"""What may be unsound in a calibration from before version 0.6.0, which stored no case's fate.

Hubs don't answer in an epoch with any such doubt. hub/calibration/mending.py replaces it.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from statistics import median

from msgspec.structs import replace

from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
    EpochRecord,
    Fates,
    ScoredQuestion,
)
from concordance.files.copies import WORDINGS_FOR_AN_ESTIMATE, is_detailed, word_count
from concordance.merge.levels import SILENT
from concordance.merge.rank import fewest_questions, paid_rank, rank
from concordance.wire.catalogue import codes_of, fold

# A wording kept at least a quarter of its rows, so a quarter of the rank is sound.
_SHARE_OF_THE_RANK = 0.8
_MOST_RISK_PARTS = 64
_REPEATED_IF_MOST_WERE = 0.05  # of the wordings, after their counts were halved
_SHARE_AT_A_CUT, _FEWEST_AT_A_CUT = 0.25, 5
_STANDARD_ERRORS = 2
_FEWEST_FOR_A_LENGTH = 10
_FAR_LONGER, _WORDS_THAT_TELL_LITTLE = 4 / 3, 5


def doubt_about(record: EpochRecord, stored: Calibration) -> str | None:
    """The first that there is, in words for the operator."""
    confirmed = record.confirmed.cases if record.confirmed else 0
    if charge_for_thinning(stored, record.alpha):
        return "patients with common complaints may have been taken for copies"
    if has_unfair_extras(stored):
        return "its extra cases may lack some of their strata's patients"
    if any(cut > stored.unasked.fewest_words for _, cut in _cuts(stored, confirmed)):
        return "it takes questions that are shorter than some of its drawn cases"
    if record.guide == "used" and has_unfair_teachers(stored):
        return "its guide's bar may lack the patients with common complaints"
    return None


def charge_for_thinning(stored: Calibration, alpha: float) -> int:
    """Each count was divided by that of the detailed ones, even if those were stock phrases."""
    if stored.unasked.fates:
        return 0
    texts = [each.asked.question for each in stored.cutoff + stored.set_aside]
    detailed = sum(map(is_detailed, texts))
    if detailed >= max(WORDINGS_FOR_AN_ESTIMATE, len(texts) / 2):
        return 0
    counts = Counter(map(fold, texts)).values()
    shared = [count for count in counts if count > 1]
    if not detailed and len(shared) < _REPEATED_IF_MOST_WERE * len(counts):
        return 0  # the divisor was then the usual wording's count
    cases = max(len(texts), fewest_questions(alpha))
    lowest = paid_rank(cases, alpha, nodes=1, budget=0, muted=0, parts=_MOST_RISK_PARTS)
    return min(
        3 * sum(shared), math.ceil(_SHARE_OF_THE_RANK * rank(cases, alpha)), max(lowest - 1, 0)
    )


def has_unfair_extras(stored: Calibration) -> bool:
    """An edition may have merged patients into a stratum, and broad answers left no trace."""
    past, catalogue = stored.unasked, stored.catalogue
    if past.fates or not (stored.extra and catalogue):
        return False
    main, extra = ([each.asked for each in part] for part in (stored.cutoff, stored.extra))
    are_typed = past.has_typed_extras or not past.fewest_words
    if are_typed and are_far_longer(extra, main, past.fewest_words):
        return True
    return bool(past.successors or past.former or past.split_ms) or any(
        each.synonyms
        or any(set(e.filed_under()) - set(e.sought()) for e in codes_of(each.id, [each.text]))
        for each in catalogue.conditions
        if each.stratum
    )


def are_far_longer(
    extra: Sequence[CalibrationQuestion], ordinary: Sequence[CalibrationQuestion], limit: int
) -> bool:
    """Than the word limit, and the ordinary cases with their answers (all, if those are few)."""
    answers = {each.answer for each in extra}
    own = [each for each in ordinary if each.answer in answers]
    parts = extra, own if len(own) >= _FEWEST_FOR_A_LENGTH else ordinary
    if min(map(len, parts)) < _FEWEST_FOR_A_LENGTH:
        return False
    theirs, usual = (median(word_count(each.question) for each in part) for part in parts)
    return theirs > _FAR_LONGER * max(usual, limit) + _WORDS_THAT_TELL_LITTLE


def with_silent_extras(stored: Calibration) -> Calibration:
    """They then rule nothing out. A hub of 0.5.0 that calibrated would drop any among the fates."""
    extra = tuple(e.trimmed().without(range(len(e.answer_levels))) for e in stored.extra)
    if guide := stored.guide:
        guide = replace(guide, known=tuple(sorted({*guide.known, *(e.asked.id for e in extra)})))
    fates = replace(stored.unasked.fates or Fates(), doubted_extra=())
    return replace(stored, extra=extra, guide=guide, unasked=replace(stored.unasked, fates=fates))


def without_silent_extras(stored: Calibration) -> Calibration:
    """With such cases as doubted ones."""
    fates, levels = stored.unasked.fates, (set(each.answer_levels) for each in stored.extra)
    if not (fates and stored.extra and all(each == {SILENT} for each in levels)):
        return stored
    doubted = *fates.doubted_extra, *(each.asked for each in stored.extra)
    unasked = replace(stored.unasked, fates=replace(fates, doubted_extra=doubted))
    return replace(stored, extra=(), unasked=unasked)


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
    """A longer case counts up to a length at which its cohort piles up, as at a cut."""
    past = stored.unasked
    if past.fates or not (limit := past.fewest_words):
        return
    yield from ((each.id, limit) for each in past.lacking)
    main = stored.cutoff[confirmed:] + stored.set_aside
    for extra in () if past.has_typed_extras else stored.extra:
        yield extra.asked.id, max(word_count(extra.asked.question), limit)
    for cohort in _cohorts(main):
        lengths = [word_count(each.question) for each in cohort]
        longer = Counter(each for each in lengths if each > limit)
        pile = max(_SHARE_AT_A_CUT * longer.total(), _FEWEST_AT_A_CUT)
        cut = max((words for words, count in longer.items() if count >= pile), default=limit)
        for each, words in zip(cohort, lengths, strict=True):
            if words <= cut:
                yield each.id, max(words, limit)


def _cohorts(scored: Iterable[ScoredQuestion]) -> list[list[CalibrationQuestion]]:
    cohorts = defaultdict[str, list[CalibrationQuestion]](list)
    for each in scored:
        cohorts[each.asked.cohort].append(each.asked)
    return [*cohorts.values()]
