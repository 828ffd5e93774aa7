"""Tells the copies of a case from patients whose cases read alike.

Each case is a patient. Many come with just "chest pain", and those are the hard ones, so counting
them once would set cutoffs on too easy a mixture. But a copy is no new evidence. In a file with no
ids, the wordings that can be only one patient's show how much was copied, and the rest follow them.

That is an estimate, so a calibration drops only `evident` copies, and pays for all that may be.
"""

from collections import Counter
from collections.abc import Sequence
from math import gcd
from statistics import fmean, median_low

from concordance.reading.words import word_count
from concordance.wire.catalogue import fold

_WORDS_OF_ONE_PATIENT = 6
# A detailed wording that comes more often, and as often as few others do, is a form's stock phrase.
_STRAY_COPIES = 3
_CASES_IN_A_COPIED_FILE = 5
WORDINGS_FOR_AN_ESTIMATE = 20

Case = tuple[str, str]  # a question and its answer


def originals(
    cases: Sequence[Case], occurrences: Sequence[object] = (), *, evident: bool = False
) -> list[int]:
    """For each case, its own index or, if it is a copy, that of the first case like it.

    An export gives each patient an id or a number. Only the rows with neither are estimated.
    A copy is `evident` if it repeats an id, or if the whole file is repeated. A number that comes
    again shows nothing, since files that were joined each count from 1.
    """
    cases = _folded(cases)
    marks = occurrences or [None] * len(cases)
    if evident:
        return _evident([*zip(cases, marks, strict=True)])
    marks = _numbered_once(cases, marks)
    numbered: dict[tuple[Case, object], int] = {}
    first: dict[Case, int] = {}
    for index, (case, mark) in enumerate(zip(cases, marks, strict=True)):
        if mark:
            numbered.setdefault((case, mark), index)
            first.setdefault(case, index)
    left = Counter({} if all(marks) else _patients(Counter(cases)))
    left.subtract(case for case, _ in numbered)
    indices = []
    for index, (case, mark) in enumerate(zip(cases, marks, strict=True)):
        if mark:
            indices.append(numbered[case, mark])
        else:
            first.setdefault(case, index)
            indices.append(index if left[case] > 0 else first[case])
            left[case] -= 1
    return indices


def may_be_copies(cases: Sequence[Case], marks: Sequence[object]) -> list[bool]:
    """Of the cases that are alike, all but one, unless an id or a number tells them apart."""
    cases = _folded(cases)
    marks = _numbered_once(cases, marks)
    seen, found = {case for case, mark in zip(cases, marks, strict=True) if mark}, []
    for case, mark in zip(cases, marks, strict=True):
        found.append(not mark and case in seen)
        seen.add(case)
    return found


def _evident(rows: Sequence[tuple[Case, object]]) -> list[int]:
    counts, seen = Counter(rows), Counter[tuple[Case, object]]()
    times = gcd(*counts.values()) if len(counts) >= _CASES_IN_A_COPIED_FILE else 1
    first, indices = dict[tuple[Case, object], int](), []
    for index, row in enumerate(rows):
        first.setdefault(row, index)
        seen[row] += 1
        patients = 1 if isinstance(row[1], str) else counts[row] // times
        indices.append(index if seen[row] <= patients else first[row])
    return indices


def _numbered_once(cases: Sequence[Case], marks: Sequence[object]) -> list[object]:
    first = dict[tuple[Case, object], int]()
    return [
        mark if isinstance(mark, str) or first.setdefault((case, mark), at) == at else None
        for at, (case, mark) in enumerate(zip(cases, marks, strict=True))
    ]


def also_in(cases: Sequence[Case], others: Sequence[Case]) -> list[bool]:
    """For each case, whether its patient is among `others`. Neither holds copies of its own.

    A detailed wording that each has once is one patient's, even if the answer has been corrected.
    A short one is so only if most of either side's patients are shared.
    """
    cases, others = _folded(cases), _folded(others)
    here, there = Counter(cases), Counter(others)
    wordings = Counter(text for text, _ in cases), Counter(text for text, _ in others)
    common = {text for text, count in (wordings[0] | wordings[1]).items() if count > 1}
    own_here, own_there = (each.keys() - common for each in wordings)
    detailed = [set(filter(is_detailed, own)) for own in (own_here, own_there)]
    telling = detailed if all(detailed) else [own_here, own_there]
    share_here, share_there = (len(telling[0] & telling[1]) / (len(own) or 1) for own in telling)
    shared = (
        own_here & own_there if max(share_here, share_there) >= 0.5 else detailed[0] & detailed[1]
    )
    left = here & there
    if not (here <= there or there <= here):
        for case, most in left.items():
            left[case] = min(most, round(max(share_here * here[case], share_there * there[case])))
    found = []
    for case in cases:
        found.append(case[0] in shared or left[case] > 0)
        left[case] -= 1
    return found


def is_part_of(part: Counter[str], whole: Counter[str]) -> bool:
    """Whether the counts of folded wordings show that all of one file's patients are in another.

    A few common complaints are in any file, and show nothing.
    """
    if not all(count <= whole[text] for text, count in part.items()):
        return False
    once = [text for text in part if whole[text] == 1]
    is_all = part.total() >= _CASES_IN_A_COPIED_FILE and part == whole
    return is_all or any(map(is_detailed, once)) or 2 * len(once) > part.total() > 1


def one_patients_wordings(here: Counter[str], there: Counter[str]) -> set[str]:
    """The detailed wordings that each has once. Short ones too, if those are half of `there`."""
    once = {text for text in here if here[text] == there[text] == 1}
    return once if 2 * len(once) >= there.total() else set(filter(is_detailed, once))


def is_detailed(text: str) -> bool:
    """Whether two patients would seldom have this wording."""
    return word_count(text) >= _WORDS_OF_ONE_PATIENT


def _patients(rows: Counter[Case]) -> dict[Case, int]:
    answers = Counter(text for text, _ in rows)
    of_one_answer = {case: count for case, count in rows.items() if answers[case[0]] == 1}
    as_often = Counter(of_one_answer.values())
    of_one_patient = {
        case: count
        for case, count in of_one_answer.items()
        if len(case[0].split()) >= _WORDS_OF_ONE_PATIENT
        and (count <= _STRAY_COPIES or as_often[count] >= _CASES_IN_A_COPIED_FILE)
    }
    usual = [median_low(of_one_answer.values() or [1])]  # stands in for the wordings that it lacks
    usual *= WORDINGS_FOR_AN_ESTIMATE - len(of_one_patient)
    copies = fmean([*of_one_patient.values(), *usual])
    copies = max(copies, gcd(*rows.values()))
    return {
        case: 1 if case in of_one_patient else max(1, round(count / copies))
        for case, count in rows.items()
    }


def _folded(cases: Sequence[Case]) -> list[Case]:
    return [(fold(question), fold(answer)) for question, answer in cases]
