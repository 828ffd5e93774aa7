"""Who each case is: an id from its birth, the hospital that gave it, and its intake.

The id outlasts new labels and editions, so a removal can name the case in any backup. It is made
from the case as it first came. So every hub makes the same one, also for a calibration that was
stored with none. An *intake* is the cases that were born in one calibration.

An export carries the ids. In a file that has none, a case is the stored one of its wording that
nothing else stands for: one with its answer if there is any, and otherwise the next in order.
That may be another patient with a common complaint, and whole intakes teach a guide. So it takes
the stored case's intake only if the file has all of that intake, or has nothing but stored cases.
"""

import hashlib
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Collection, Sequence

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion
from concordance.files.copies import is_detailed, is_part_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import fold

AnswerOf = Callable[[CalibrationQuestion], str]


def id_from(*parts: object) -> str:
    """The id of the case that these tell from all others."""
    return hashlib.sha256("\n".join(map(str, parts)).encode()).hexdigest()[:12]


def every_case(stored: Calibration) -> list[CalibrationQuestion]:
    """The scored ones, and then the others that hubs hold."""
    held = (each for each in stored.history.unscored if each.is_held)
    return [*(each.asked for each in stored.cutoff + stored.extra), *(each.asked for each in held)]


def intakes_within(stored: Sequence[CalibrationQuestion], wordings: Counter[str]) -> set[str]:
    """The intakes whose patients are all among those who have these folded wordings."""
    intakes, found, left = defaultdict[str, Counter[str]](Counter), set(), wordings.copy()
    for each in stored:
        intakes[each.intake][fold(each.question)] += 1
    for name, own in sorted(intakes.items(), key=lambda each: -each[1].total()):
        if is_part_of(own, wordings) and own <= left:
            found.add(name)
            left.subtract(own)
    return found


def with_ids(stored: Calibration) -> Calibration:
    """The calibration itself, unless it is from before version 0.5.0. Such cases have no intake."""
    cases = every_case(stored)
    if all(each.id for each in cases):
        return stored
    # Backwards, so that the confirmed cases, which come first, change no other's id.
    named = _born(cases[::-1], stored.answer_text, ())
    cutoff, extra = (
        tuple(replace(each, asked=named.pop()) for each in part)
        for part in (stored.cutoff, stored.extra)
    )
    unscored = (e._replace(asked=named.pop()) if e.is_held else e for e in stored.history.unscored)
    history = replace(stored.history, unscored=tuple(unscored))
    return replace(stored, cutoff=cutoff, extra=extra, history=history)


def earlier_ids(stored: Calibration, ids: Collection[str]) -> set[str]:
    """Those that these cases may have in a backup of version 0.4.0, from before an edition.

    Such a backup has no ids, and makes them from the answers' names at that time.
    """
    cases, earlier = every_case(with_ids(stored)), defaultdict[str, list[str]](list)
    alike = Counter(fold(each.question) for each in cases)
    for name, text in stored.history.former:
        earlier[fold(text)].append(name)
    return {
        _id_at_birth(fold(each.question), name, turn)
        for each in cases
        if each.id in ids and not each.intake
        for name in earlier[fold(stored.answer_text(each))]
        for turn in range(alike[fold(each.question)])
    }


def require_distinct(
    added: Sequence[CalibrationQuestion], stored: Sequence[CalibrationQuestion]
) -> None:
    """Refuses an added case whose unknown id may be a stored patient's other id.

    A backup of version 0.4.0 makes its ids afresh, and a patient who left with one file gets a new
    id from the next. A stored case that the file has too, under its own id, is somebody else.
    """
    known, given = ({each.id for each in part} for part in (stored, added))
    unknown = {fold(each.question): each.id for each in added if each.id and each.id not in known}
    for each in stored if unknown else ():
        id = None if each.id in given else unknown.get(fold(each.question))
        if id and (not each.intake or is_detailed(each.question)):
            raise HubRefusal(
                "invalid_request",
                f"no stored case has the lasting_id {id}, but {each.id} has that wording. If they "
                "are one patient, give the row that id. If not, add the row to a new export, and "
                "give that file",
            )


def recognised(
    cases: Sequence[CalibrationQuestion],
    answer_of: AnswerOf,
    stored: Sequence[CalibrationQuestion],
    stored_answer_of: AnswerOf,
) -> list[CalibrationQuestion]:
    """The cases, each with the identity of the stored one that it is, or else with a new one."""
    by_id, ids = {each.id: each for each in stored}, [each.id for each in cases]

    def pair_by(key: Callable[[CalibrationQuestion, AnswerOf], object]) -> None:
        if all(ids):
            return
        taken, free = set(ids), defaultdict[object, deque[str]](deque)
        for each in stored:
            if each.id not in taken:
                free[key(each, stored_answer_of)].append(each.id)
        for at, each in enumerate(cases):
            if not ids[at] and (alike := free.get(key(each, answer_of))):
                ids[at] = alike.popleft()

    pair_by(lambda case, answer: (fold(case.question), fold(answer(case))))
    pair_by(lambda case, _: fold(case.question))
    paired = [replace(each, id=id) for each, id in zip(cases, ids, strict=True)]
    named = _born(paired, answer_of, by_id.keys())
    stated = {each.id for each in cases}
    free = [each for each in stored if each.id not in stated]
    unnamed = Counter(fold(each.question) for each in cases if not each.id)
    if is_part_of(unnamed, Counter(fold(each.question) for each in free)):
        sure = set(by_id)
    else:
        whole = intakes_within(free, unnamed)
        sure = {each.id for each in stored if each.id in stated or each.intake in whole}
    intake = id_from(*sorted(each.id for each in named if each.id not in sure))[:6]
    return [
        replace(each, source=each.source or by_id[each.id].source, intake=by_id[each.id].intake)
        if each.id in sure
        else replace(each, intake=intake)
        for each in named
    ]


def _born(
    cases: Sequence[CalibrationQuestion], answer_of: AnswerOf, others: Collection[str]
) -> list[CalibrationQuestion]:
    """Gives an id to each that has none. The first of its kind gets what version 0.4.0 listed."""
    taken, tried = {*others, *(each.id for each in cases)}, Counter[tuple[str, str]]()

    def new_id(case: CalibrationQuestion) -> str:
        kind, id = (fold(case.question), fold(answer_of(case))), None
        while id is None or id in taken:
            id = _id_at_birth(*kind, tried[kind])
            tried[kind] += 1
        return id

    return [each if each.id else replace(each, id=new_id(each)) for each in cases]


def _id_at_birth(wording: str, answer: str, turn: int) -> str:
    return id_from(wording, answer, turn) if turn else id_from(wording, answer)
