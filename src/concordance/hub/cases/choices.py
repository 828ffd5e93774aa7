"""Pairs labelled cases with the list or the catalogue that their answers are chosen from."""

import sys
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.record import (
    Calibration,
    CalibrationQuestion,
)
from concordance.files.copies import also_in, originals
from concordance.files.questions import WrongCatalogue, in_catalogue, told_apart
from concordance.hub.cases.editions import Edition
from concordance.hub.cases.fair_sample import require_cases_for_edition, require_cases_for_list
from concordance.hub.cases.identity import every_case, recognised
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.wire.api import ANY_ORIGIN, CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Catalogue, fold, without_respellings


class Choices:
    """Puts given and stored cases on the new list or catalogue.

    A case whose answer the catalogue lacks has that answer's names as its `candidates`. It is told
    from copies as any other is, and parted from the rest only at the end.
    """

    def __init__(
        self,
        default: tuple[str, ...],
        catalogue: Catalogue | None,
        stored: Calibration,
        request: CalibrationRequest,
    ) -> None:
        self._default, self._catalogue, self._stored = default, catalogue, stored
        origins = {ANY_ORIGIN: [], **request.origins} if request.no_splits else request.origins
        terms = stored, request.successors, origins
        self.edition = Edition(catalogue, *terms) if catalogue else None

    def once_each(
        self, labelled: Sequence[LabelledQuestion], noun: str
    ) -> list[CalibrationQuestion]:
        """Given cases, without their copies."""
        if self.edition:
            self.edition.require_clear(each.answer for each in labelled)
        asked = [
            replace(each, id=case.lasting_id or "", source=case.given_by or "")
            for each, case in zip(self._as_asked(labelled, noun), labelled, strict=True)
        ]
        if all(marks := told_apart(labelled)):
            # An export's numbers go with its own answers, which a later edition may have merged.
            found = originals([(each.question, each.answer) for each in labelled], marks)
        else:
            found = originals(cases_of(asked, self._catalogue), [each.id for each in asked])
        return _one_to_an_id([asked[at] for at in dict.fromkeys(found)])

    def identified(self, cases: Sequence[CalibrationQuestion]) -> list[CalibrationQuestion]:
        """The plan's cases, each with the id of the stored one that it is, or with a new one."""
        stored, now = self._stored, Calibration((), (), catalogue=self._catalogue)

        def stored_answer(was: CalibrationQuestion) -> str:
            if self.edition and stored.catalogue:
                return now.answer_text(self.edition.carried(was))
            return stored.answer_text(was)

        return recognised(cases, now.answer_text, every_case(stored), stored_answer)

    def carried(self, old: Sequence[CalibrationQuestion]) -> list[CalibrationQuestion]:
        """Stored cases, on the new list or catalogue."""
        stored, noun = self._stored, "stored question"
        if not (self.edition and stored.catalogue):
            scored = [each for each in old if was_scored(each, stored)]
            again = [
                LabelledQuestion(e.question, stored.answer_text(e), [*e.candidates]) for e in scored
            ]
            return [
                replace(was, candidates=now.candidates, answer=now.answer)
                for was, now in zip(scored, self._as_asked(again, noun), strict=True)
            ]
        carried = list(map(self.edition.carried, old))
        were_scored = [e for e, was in zip(carried, old, strict=True) if not was.candidates]
        self._refuse_most_lacking(
            [LabelledQuestion(*each) for each in cases_of(were_scored, self._catalogue)], noun
        )
        return carried

    def require_cases(self) -> None:
        """Refuses unless the stored cases are a fair sample for the new list or catalogue."""
        if self.edition and self._catalogue:
            require_cases_for_edition(self.edition, self._catalogue, self._stored)
        else:
            require_cases_for_list(self._default, self._stored)

    def still_fair(
        self, extra: list[CalibrationQuestion], *, has_new: bool
    ) -> list[CalibrationQuestion]:
        """Stored extra cases, less those of a stratum that has grown. That needs new ones."""
        if not (self.edition and self._catalogue and extra):
            return extra
        conditions, grown = self._catalogue.conditions, self.edition.grown_strata
        strata = [None if each.candidates else conditions[each.answer].stratum for each in extra]
        if (unfair := grown.intersection(strata)) and not has_new:
            raise HubRefusal(
                "invalid_request",
                f"the stratum {min(unfair)!r} gains or splits conditions, which its extra cases "
                "don't show; give them again with --extra",
            )
        return [each for each, stratum in zip(extra, strata, strict=True) if stratum not in grown]

    def answerable(self, cases: list[CalibrationQuestion]) -> list[CalibrationQuestion]:
        """The cases that the nodes can be asked."""
        return [each for each in cases if not (self._catalogue and each.candidates)]

    def lacking(self, cases: list[CalibrationQuestion]) -> list[CalibrationQuestion]:
        """The cases whose answers the catalogue lacks."""
        return [each for each in cases if self._catalogue and each.candidates]

    def _as_asked(
        self, labelled: Sequence[LabelledQuestion], noun: str
    ) -> list[CalibrationQuestion]:
        if (catalogue := self._catalogue) is None or self.edition is None:
            return all_as_asked(list(map(self._on_default, labelled)), self._default, None, noun)
        read = {answer: self.edition.read(answer) for answer in {e.answer for e in labelled}}
        self._refuse_most_lacking([replace(e, answer=read[e.answer][-1]) for e in labelled], noun)
        asked = []
        for number, each in enumerate(labelled, 1):
            place = catalogue.place_of(read[each.answer][0])
            names = read[each.answer] if place is None else ()
            refuse_identifiers(f"{noun} {number}", each.question, names or each.candidates or ())
            asked.append(CalibrationQuestion(each.question, names, place or 0))
        return asked

    def _on_default(self, case: LabelledQuestion) -> LabelledQuestion:
        """A case that has the stored default list, here or in an export, follows the default."""
        has_default = tuple(sorted(case.candidates or ())) == self._stored.default_candidates
        return replace(case, candidates=None) if has_default and self._default else case

    def _refuse_most_lacking(self, labelled: Sequence[LabelledQuestion], noun: str) -> None:
        try:
            in_catalogue(labelled, self._catalogue, noun)
        except WrongCatalogue as error:
            raise HubRefusal("invalid_request", str(error)) from error


def was_scored(asked: CalibrationQuestion, stored: Calibration) -> bool:
    """False for a stored case whose answer the stored catalogue lacks."""
    return not (stored.catalogue and asked.candidates)


def all_as_asked(
    labelled: Sequence[LabelledQuestion],
    default: Sequence[str],
    catalogue: Catalogue | None = None,
    noun: str = "question",
) -> list[CalibrationQuestion]:
    """The questions as the nodes get them. A refusal names a bad one by `noun` and its number."""
    questions = []
    for number, each in enumerate(labelled, 1):
        place = f"{noun} {number}"
        refuse_identifiers(place, each.question, each.candidates or ())
        asked = _open(each, catalogue, place) if catalogue else as_asked(each, default, place)
        questions.append(asked)
    return questions


def cases_of(
    questions: Iterable[CalibrationQuestion], catalogue: Catalogue | None
) -> list[tuple[str, str]]:
    """Each question's text, with that of its answer."""
    texts = catalogue.texts if catalogue else ()
    return [(each.question, (each.candidates or texts)[each.answer]) for each in questions]


def without_copies(
    questions: Sequence[CalibrationQuestion], catalogue: Catalogue | None
) -> list[CalibrationQuestion]:
    """Each patient's case, once."""
    found = originals(cases_of(questions, catalogue))
    return [questions[at] for at in dict.fromkeys(found)]


def not_in(
    questions: Sequence[CalibrationQuestion],
    others: Sequence[CalibrationQuestion],
    catalogue: Catalogue | None,
) -> list[CalibrationQuestion]:
    """Those of the questions whose patients are not among the others.

    Two cases that both have ids are one patient's only if the ids are equal.
    """
    shared = {each.id for each in questions if each.id} & {each.id for each in others}
    questions, others = ([e for e in part if e.id not in shared] for part in (questions, others))
    named = unlike([e for e in questions if e.id], [e for e in others if not e.id], catalogue)
    staying = set(map(id, named + unlike([e for e in questions if not e.id], others, catalogue)))
    return [each for each in questions if id(each) in staying]


def unlike(
    questions: Sequence[CalibrationQuestion],
    others: Sequence[CalibrationQuestion],
    catalogue: Catalogue | None,
) -> list[CalibrationQuestion]:
    """Those of the questions that, by their wordings, are no copies of the others."""
    found = also_in(cases_of(questions, catalogue), cases_of(others, catalogue))
    return [each for each, is_there in zip(questions, found, strict=True) if not is_there]


def _one_to_an_id(cases: list[CalibrationQuestion]) -> list[CalibrationQuestion]:
    first: dict[str | int, CalibrationQuestion] = {}
    for at, each in enumerate(cases):
        if first.setdefault(each.id or at, each) != each:
            detail = f"two cases differ, and have the lasting_id {each.id}. Give a new patient none"
            raise HubRefusal("invalid_request", detail)
    return list(first.values())


def _open(labelled: LabelledQuestion, catalogue: Catalogue, place: str) -> CalibrationQuestion:
    if (answer := catalogue.place_of(labelled.answer)) is None:
        detail = f"the answer to {place}, {labelled.answer!r}, is no id or text in the catalogue"
        raise HubRefusal("invalid_request", detail)
    return CalibrationQuestion(labelled.question, (), answer)


def as_asked(labelled: LabelledQuestion, default: Sequence[str], place: str) -> CalibrationQuestion:
    """Pairs a question with its list and its answer's place. `place` names it in a refusal."""
    candidates = checked_list(labelled.candidates, place) if labelled.candidates else default
    if not candidates:
        detail = f"{place} has no candidates, and there is no default list or catalogue"
        raise HubRefusal("invalid_request", detail)
    folded, answer = list(map(fold, candidates)), fold(labelled.answer)
    if answer not in folded:
        raise HubRefusal("invalid_request", f"the answer to {place} is not among its candidates")
    shared = tuple(map(sys.intern, candidates))  # so that each text is pickled and kept once
    return CalibrationQuestion(labelled.question, shared, folded.index(answer))


def checked_list(candidates: Sequence[str], place: str) -> list[str]:
    """The list as the nodes get it. `place` names it in a refusal."""
    if len(set(candidates)) < len(candidates):
        raise HubRefusal("invalid_request", f"{place} has duplicate candidates")
    return without_respellings(candidates)
