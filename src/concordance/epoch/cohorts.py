"""Divides a calibration's cases into cohorts, each with cutoffs and a proof of its own.

Coverage is an average over the questions that share cutoffs. Short questions tell less, and a long
list dilutes support. Sharing cutoffs with easier questions therefore hides their misses, and swells
the others' sets. But a division has a price too: a few hundred cases have a low rank, and large
sets. So cases of one form stay together while their lengths look like one kind of question.

Everything here reads only the cases' shapes, and never a score. From the longest cases down, a
cohort takes one rung of the ladder after another. It ends above a rung if

- the rung is under an eighth of the length of the cohort's long cases, or
- the rung is under half of the median length, and has no case, or
- far more cases would then be under half of the median than over twice it, and enough are left
  for another cohort.

What is left forms the next cohort, which then also gets any thin end of this one. If too little is
left, it is in none. A range of lengths has a cohort for each of a few lengths of list, which
rests only on lists that are at least as long. journal/cohorts.md has the measurements.
"""

from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from msgspec.structs import replace

from concordance.epoch.labelled_sample import cases_to_sample
from concordance.epoch.record import Calibration, CalibrationQuestion, EpochRecord, ScoredQuestion
from concordance.epoch.shapes import shape_of_case
from concordance.reading.questions import READER
from concordance.wire.cohorts import Cohort

LADDER = (1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 20, 24, 32, 40, 48, 64, 80, 96, 128)

_WIDEST = 8  # times, from a cohort's shortest question to its long cases
_LONG_CASES, _LONG_SHARE = 200, 10  # those are so many of the longest, or a tenth if that is fewer
_MOST_LEAN = 0.04  # the share under half of the median, less that over twice it
CASES_TO_A_STRAY = 100
_SPILLING_SHARE = 0.1  # of a cohort's cases, in the rung below it
# Shorter lists get a cohort of their own once they are much shorter, or have many more cases.
_LIST_RATIO, _CASES_RATIO = 1.25, 1.5
_NEARLY_ALL = 0.9  # of the cases. Still shorter lists would gain too little.
_FEWEST_WHOLE = 128  # of a cohort's cases, from whose whole replies its ramp is chosen


def cohorts_for(
    cases: Sequence[CalibrationQuestion], fewest: int, fewest_words: int = 0, reader: str = READER
) -> tuple[Cohort, ...]:
    """Each has `fewest` cases, unless no form has as many. The first is the epoch's *main* one.

    That is the one with the longest questions, unless another has over twice its cases.
    Under `fewest_words`, the cases are no fair sample. One with no scored word is in none.
    """
    shapes = [shape for each in cases if (shape := shape_of_case(each, reader)).length]
    if not (forms := Counter(each.form for each in shapes).most_common()):
        return ()
    fewest, cohorts = min(fewest, forms[0][1]), list[Cohort]()
    for form, _ in forms:
        lengths = sorted(each.length for each in shapes if each.form == form)
        for shortest, longest in _ranges(lengths, fewest, fewest_words if form == "text" else 0):
            below = bisect_right(lengths, longest or lengths[-1])
            cases_from = min(shortest, lengths[below - fewest])
            span = Cohort(form, shortest, longest, 0, 0, cases_from, reader)
            cohorts += _by_list(span, sorted(e.listed for e in shapes if span.rests_on(e)), fewest)
    most = max(each.cases for each in cohorts)
    main = next(each for each in cohorts if 2 * each.cases >= most)
    return main, *(each for each in cohorts if each is not main)


def _ranges(lengths: Sequence[int], fewest: int, least: int) -> Iterator[tuple[int, int | None]]:
    """The ranges of these rising lengths, longest first."""
    longest = None
    while len(lengths) >= fewest and (longest is None or longest >= least):
        end = _end_of_range(lengths, fewest)
        is_last = bisect_left(lengths, end) < fewest
        shortest = max(_shortest_like(lengths, end), 0 if is_last else end, least)
        yield shortest, longest
        lengths, longest = lengths[: bisect_left(lengths, shortest)], shortest - 1


def _end_of_range(lengths: Sequence[int], fewest: int) -> int:
    """The lowest rung that the longest cases' cohort takes."""
    end, lowest = _rung_under(lengths[-1]), _lowest_rung(lengths)
    balanced = end
    for rung in reversed([each for each in LADDER if lowest <= each < end]):
        own, left = lengths[bisect_left(lengths, rung) :], bisect_left(lengths, end)
        median, taken = own[len(own) // 2], len(lengths) - left
        lean = bisect_left(own, median / 2) - (len(own) - bisect_right(own, 2 * median))
        is_gap = len(own) == taken and 2 * rung < median
        is_other_kind = lean > _MOST_LEAN * len(own) and left >= fewest
        if taken >= min(fewest, left) and (is_gap or is_other_kind):
            break
        end = rung
        if CASES_TO_A_STRAY * lean <= len(own) or taken < fewest:
            balanced = rung
    return (
        _past_any_spill(lengths, balanced, fewest) if bisect_left(lengths, end) >= fewest else end
    )


def _past_any_spill(lengths: Sequence[int], end: int, fewest: int) -> int:
    """One rung higher, if the cases below are so many that some of their kind will be in it."""
    if len(rungs := LADDER[LADDER.index(end) - 1 :][:3]) < 3:
        return end
    below, start, above = (bisect_left(lengths, each) for each in rungs)
    is_crowded = start - below > max(above - start, _SPILLING_SHARE * (len(lengths) - start))
    return rungs[2] if is_crowded and len(lengths) - above >= fewest else end


def _lowest_rung(lengths: Sequence[int]) -> int:
    long = lengths[-min(_LONG_CASES, len(lengths) // _LONG_SHARE + 1)]
    return next((rung for rung in LADDER if _WIDEST * rung >= long), LADDER[-1])


def _shortest_like(lengths: Sequence[int], start: int = 0) -> int:
    """The rung that lets by questions like the cases from `start` on, if shorter only by chance."""
    own = lengths[bisect_left(lengths, start) :]
    short, usual = own[len(own) // CASES_TO_A_STRAY], own[len(own) // 2]
    limit = max(2 * short - usual, 3 * short // 4)
    nearest = min((e for e in LADDER if e <= short), key=lambda e: abs(e - limit), default=1)
    return max(nearest, _lowest_rung(lengths))


def _rung_under(length: int) -> int:
    return LADDER[max(bisect_right(LADDER, length) - 1, 0)]


def _by_list(span: Cohort, listed: Sequence[int], fewest: int) -> list[Cohort]:
    """The cohorts of one range for these rising lengths of list, shortest first."""
    found: list[Cohort] = []
    for length in sorted(set(listed), reverse=True):
        cases = len(listed) - bisect_left(listed, length)
        is_last = cases >= max(_NEARLY_ALL * len(listed), fewest)
        is_apart = not found or (
            length * _LIST_RATIO < found[-1].longest_list or cases >= _CASES_RATIO * found[-1].cases
        )
        if is_last or (is_apart and cases >= fewest):
            found.append(replace(span, longest_list=length, cases=cases))
        if is_last:
            break
    return found[::-1]


def cohorts_of(record: EpochRecord, calibration: Calibration) -> tuple[Cohort, ...]:
    """Those in which an epoch answers. A record of format 5 has only its bands of lists."""
    cohorts = record.cohorts or _of_bands(record, calibration)
    if record.guide != "used" or not calibration.guide:
        return cohorts
    aside = calibration.guide.set_aside  # which may be all the short cases
    others = (each.asked for each in calibration.cutoff if each.asked.id not in aside)
    shapes = [shape_of_case(each, cohorts[0].reader) for each in others]

    def narrowed(cohort: Cohort) -> Cohort:
        lengths = sorted(each.length for each in shapes if cohort.rests_on(each))
        return replace(cohort, shortest=max(cohort.shortest, _shortest_like(lengths or [0])))

    return tuple(map(narrowed, cohorts))


def _of_bands(record: EpochRecord, calibration: Calibration) -> tuple[Cohort, ...]:
    shapes = [shape_of_case(each.asked, None) for each in calibration.cutoff]
    lengths = sorted(each.length for each in shapes)
    shortest = max(_shortest_like(lengths), calibration.history.fewest_words)
    lists = [(each.longest, each.questions) for each in record.bands]
    lists = lists or [(min(each.listed for each in shapes), len(shapes))]
    return tuple(Cohort("text", shortest, None, *each, cases_from=0) for each in lists)


def sets_cutoffs(case: ScoredQuestion, cohort: Cohort) -> bool:
    """Whether the cohort rests on this case."""
    return cohort.rests_on(shape_of_case(case.asked, cohort.reader))


def within(cohort: Cohort, calibration: Calibration) -> Calibration:
    """The calibration with only the cases on which this cohort rests."""

    def own(cases: Iterable[ScoredQuestion]) -> tuple[ScoredQuestion, ...]:
        return tuple([each for each in cases if sets_cutoffs(each, cohort)])

    return replace(calibration, cutoff=own(calibration.cutoff), extra=own(calibration.extra))


def main_cases(record: EpochRecord, calibration: Calibration) -> Calibration:
    """The calibration with only the cases that the record's own rank, ramp and discount are for."""
    return within(record.cohorts[0], calibration) if record.cohorts else calibration


def whole_cases(
    cohorts: Sequence[Cohort], cases: Sequence[CalibrationQuestion], nodes: int
) -> set[int]:
    """Those whose whole replies a calibration keeps. Each cohort has its share, however few."""
    step, whole = cases_to_sample(len(cases), nodes).step, set[int]()
    for cohort in cohorts:
        own = [at for at, e in enumerate(cases) if cohort.rests_on(shape_of_case(e, cohort.reader))]
        spread = own[:: min(step, len(own) // _FEWEST_WHOLE + 1)]
        if len(whole.intersection(own)) < _NEARLY_ALL * len(spread):  # lists' cohorts overlap
            whole.update(spread)
    return whole
