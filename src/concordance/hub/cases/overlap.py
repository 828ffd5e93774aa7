"""Which cases are patients that other cases have too, as when a file is added twice.

Ids say so. Without them, only whole files or runs of rows do: two patients may well have one
wording, and the common complaints are the hard ones. So a single case that gives way to a row of
its wording costs a rank, and a file that would need many such guesses is refused.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence

from concordance.epoch.record import Case
from concordance.files.copies import is_part_of, one_patients_wordings
from concordance.hub.cases.identity import intakes_within
from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import fold

_MOST_GUESSES = 20
_TELLING_IN_A_RUN = 3
_STANDARD_ERRORS = 2
_HARMLESS_SHARE = 0.01  # of a file: so many easy rows take its misses from 5% to 5.05% at most
_REMEDY = (
    "Start from `cases export`, whose rows have a lasting_id: correct those, append the new "
    "patients' rows without one, and give that file"
)


def apart_from(
    cases: Sequence[Case], others: Sequence[Case], *, keeps_guesses: bool = False
) -> list[Case]:
    """The cases, less those whose patients are among the others. A guess is left as removed.

    Two cases that both have ids are one patient's only if the ids are equal. Where the others
    correct nothing, it `keeps_guesses` as possible copies, which costs far less.
    """
    held = sum(each.is_held for each in cases)
    shared = ({e.asked.id for e in cases} & {e.asked.id for e in others}) - {""}
    cases, others = ([e for e in of if e.asked.id not in shared] for of in (cases, others))
    here, there = ([each for each in of if each.is_held] for of in (cases, others))
    if all(each.asked.id for each in here):
        there = [each for each in there if not each.asked.id]
    elif all(each.asked.id for each in there):
        here = [each for each in here if not each.asked.id]
    if not (here and there):
        return [*cases]
    same, guessed = _overlap(here, there, are_all=len(here) == held)
    if len(guessed) > _MOST_GUESSES and not keeps_guesses:
        first = guessed[0].asked.question[:80]
        raise HubRefusal(
            "invalid_request",
            f"{len(guessed):,} rows read like other cases, such as {first!r}, so hubs can't tell "
            f"which patients are new. Leave out any that were given. {_REMEDY}",
        )
    gone, unsure = set(map(id, same)), set(map(id, guessed))

    def doubted(case: Case) -> Case:
        return case._replace(may_be_copy=True) if keeps_guesses else Case.removed_from(case.pool)

    return [doubted(e) if id(e) in unsure else e for e in cases if id(e) not in gone]


def doubting_alike(added: Sequence[Case], staying: Sequence[Case]) -> list[Case]:
    """An added row with no id may be a copy of any stored case with its question and answer."""
    kinds = {_kind(each) for each in staying if each.is_held}
    return [
        e._replace(may_be_copy=True) if not e.asked.id and _kind(e) in kinds else e for e in added
    ]


def doubting_reworded(cases: Sequence[Case]) -> list[Case]:
    """Those that only a vocabulary makes alike may be one patient, in codes and in names."""
    if not any(each.asked.reworded for each in cases):
        return [*cases]
    firsts = dict[tuple[str, int | str], str]()

    def is_respelt(case: Case) -> bool:
        if case.fate != "scored" or case.may_be_copy:
            return False
        wording, answer = _kind(case)
        return firsts.setdefault((fold(case.asked.as_read), answer), wording) != wording

    return [each._replace(may_be_copy=True) if is_respelt(each) else each for each in cases]


def require_own_pool(given: Sequence[Case], stored: Sequence[Case]) -> None:
    """Refuses stored extra cases as ordinary ones, since they were picked for their answers."""
    extra = [each for each in stored if each.pool == "extra" and each.is_held]
    ids = {each.asked.id for each in extra}
    if extra and (
        any(each.asked.id in ids for each in given)
        or is_part_of(Counter(map(_wording, given)), Counter(map(_wording, extra)))
        or _is_swollen_by(extra, given, [e for e in stored if e.pool == "file" and e.is_held])
    ):
        detail = "the file has extra cases, which count only for their strata; give all of those"
        raise HubRefusal("invalid_request", f"{detail} with --extra, in a file of their own")


def _is_swollen_by(extra: Sequence[Case], given: Sequence[Case], usual: Sequence[Case]) -> bool:
    """A fair file may have some of their patients too, but no more of their answers than usual."""
    shared = Counter(map(_wording, given)) & Counter(map(_wording, extra))
    if not (shared and usual):  # with no stored file, nothing shows what is usual
        return shared.total() > max(_TELLING_IN_A_RUN, _HARMLESS_SHARE * len(given))

    def with_their_answers(cases: Sequence[Case], theirs: Sequence[Case]) -> int:
        answers = {_kind(each)[1] for each in theirs if _wording(each) in shared}
        return sum(_kind(each)[1] in answers for each in cases)

    now, before = with_their_answers(given, given), with_their_answers(usual, extra)
    share, scale = (now + before) / (len(given) + len(usual)), len(given) / len(usual)
    error = math.sqrt(share * (1 - share) * len(given) * (1 + scale))
    new = (shared - Counter(map(_wording, usual))).total()
    return min(now - before * scale, new) > max(_STANDARD_ERRORS * error, _TELLING_IN_A_RUN)


def _overlap(
    here: list[Case], there: list[Case], *, are_all: bool
) -> tuple[list[Case], list[Case]]:
    """Those of `here` that whole files show to be `there`, and those that only seem so."""
    if are_all and Counter(map(_kind, here)) <= Counter(map(_kind, there)):
        return here, []
    theirs = Counter(map(_wording, there))
    whole = intakes_within([each.asked for each in here], theirs)
    same = [each for each in here if each.asked.intake in whole]
    here = [each for each in here if each.asked.intake not in whole]
    ours = Counter(map(_wording, here))
    if not same and is_part_of(theirs, ours):
        return _stood_for(here, there), []
    alike = one_patients_wordings(ours, theirs - Counter(map(_wording, same)))
    run = _in_shared_runs([*map(_wording, here)], [*map(_wording, there)], alike)
    guessed = [each for at, each in enumerate(here) if at not in run and _wording(each) in alike]
    return same + [here[at] for at in run], guessed


def _in_shared_runs(ours: list[str], theirs: list[str], telling: set[str]) -> set[int]:
    """Our places in each run of wordings that they have in the same order, as periods overlap."""
    places, found = {text: at for at, text in enumerate(theirs) if text in telling}, set[int]()
    for at, text in enumerate(ours):
        if text in telling and at not in found:
            shift, start, end = places[text] - at, at, at
            while min(start, start + shift) > 0 and ours[start - 1] == theirs[start - 1 + shift]:
                start -= 1
            while end < min(len(ours), len(theirs) - shift) and ours[end] == theirs[end + shift]:
                end += 1
            if sum(each in telling for each in ours[start:end]) >= _TELLING_IN_A_RUN:
                found.update(range(start, end))
    return found


def _stood_for(here: list[Case], there: list[Case]) -> list[Case]:
    """One of `here` for each of `there`: with its answer, or else the only ones that are left."""
    wanted, found = Counter(map(_kind, there)), list[Case]()
    left = defaultdict[str, list[Case]](list)
    for each in here:
        (found if wanted[_kind(each)] > 0 else left[_wording(each)]).append(each)
        wanted[_kind(each)] -= 1
    for wording, count in Counter(wording for wording, *_ in wanted.elements()).items():
        if len(left[wording]) > count and len(set(map(_kind, left[wording]))) > 1:
            detail = f"hubs can't tell which case of {wording[:80]!r} has a new answer. {_REMEDY}"
            raise HubRefusal("invalid_request", detail)
        found += left[wording][:count]
    return found


def _wording(case: Case) -> str:
    return fold(case.asked.question)


def _kind(case: Case) -> tuple[str, int | str]:
    listed, answer = case.asked.candidates, case.asked.answer
    return _wording(case), fold(listed[answer]) if listed else answer
