"""Pairs labelled cases with the list or the catalogue that their answers are chosen from."""

import sys
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.record import (
    ANY_CONDITION,
    Calibration,
    CalibrationQuestion,
    Case,
    Fate,
    Pool,
)
from concordance.files.copies import may_be_copies, originals
from concordance.files.questions import WrongCatalogue, in_catalogue, told_apart
from concordance.hub.cases.case_list import list_of
from concordance.hub.cases.editions import Edition
from concordance.hub.cases.fair_sample import require_cases_for_edition, require_cases_for_list
from concordance.hub.cases.identity import every_case, recognised
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.wire.api import ANY_ORIGIN, CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Catalogue, Condition, fold, without_respellings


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
        self._origins, self._is_forced = origins, request.force

    @property
    def split(self) -> frozenset[str]:
        """The conditions whose diagnoses, if they were confirmed until now, may be too broad.

        To or from a list, no origin is demanded. What has none may be split from any condition.
        """
        stored, origins = self._stored, {ANY_ORIGIN: [ANY_ORIGIN], **self._origins}
        if self.edition and stored.catalogue:
            return self.edition.split_names
        is_same = not self._catalogue and self._default in ((), stored.default_candidates)
        if is_same or not stored.cutoff:
            return frozenset()
        if not (stored.catalogue or stored.default_candidates):
            return frozenset([ANY_CONDITION] if origins[ANY_ORIGIN] else [])
        old = stored.catalogue or _as_catalogue(stored.default_candidates)
        if (new := self._catalogue or _as_catalogue(self._default)) == old:
            return frozenset()
        return Edition(new, replace(stored, catalogue=old), {}, origins).split_names

    def given(self, labelled: Sequence[LabelledQuestion], pool: Pool) -> list[Case]:
        """A file's cases, without their evident copies."""
        noun = "extra case" if pool == "extra" else "question"
        if self.edition:
            self.edition.require_clear(each.answer for each in labelled)
        asked = [
            replace(each, id=case.lasting_id or "", source=case.given_by or "")
            for each, case in zip(self._as_asked(labelled, noun), labelled, strict=True)
        ]
        # An export's numbers go with its own answers, which a later edition may have merged.
        marks = told_apart(labelled)
        rows = [
            (case.question, case.answer) if mark else row
            for case, mark, row in zip(
                labelled, marks, cases_of(asked, self._catalogue), strict=True
            )
        ]
        staying = [*dict.fromkeys(originals(rows, marks, evident=True))]
        doubts = may_be_copies([rows[at] for at in staying], [marks[at] for at in staying])
        doubts = [e or labelled[at].may_be_copy for at, e in zip(staying, doubts, strict=True)]
        drawn = {each.asked.id for each in list_of(self._stored) if each.is_drawn}
        cases = (
            Case(asked[at], pool, "scored", _is_drawn(labelled[at], drawn), may_be_copy)
            for at, may_be_copy in zip(staying, doubts, strict=True)
        )
        return _one_to_an_id(cases)

    def identified(self, cases: Sequence[CalibrationQuestion]) -> list[CalibrationQuestion]:
        """The plan's cases, each with the id of the stored one that it is, or with a new one."""
        stored, now = self._stored, Calibration((), catalogue=self._catalogue)

        def stored_answer(was: CalibrationQuestion) -> str:
            if self.edition and stored.catalogue:
                return now.answer_text(self.edition.carried(was))
            return stored.answer_text(was)

        return recognised(cases, now.answer_text, every_case(stored), stored_answer)

    def carried(self, old: Sequence[Case]) -> list[Case]:
        """Stored cases, on the new list or catalogue."""
        stored, noun = self._stored, "stored question"
        held, gone = [e for e in old if e.is_held], [e for e in old if not e.is_held]
        if self.edition and stored.catalogue:
            carried = [self.edition.carried(each.asked) for each in held]
            pairs = zip(carried, held, strict=True)
            were_scored = cases_of((e for e, was in pairs if was.fate == "scored"), self._catalogue)
            self._refuse_most_lacking([LabelledQuestion(*each) for each in were_scored], noun)
        else:
            held = [each for each in held if not (stored.catalogue and each.asked.candidates)]
            scored = [each.asked for each in held]
            again = [
                LabelledQuestion(e.question, stored.answer_text(e), [*e.candidates]) for e in scored
            ]
            carried = [
                replace(was, candidates=now.candidates, answer=now.answer)
                for was, now in zip(scored, self._as_asked(again, noun), strict=True)
            ]
        return [each._replace(asked=now) for each, now in zip(held, carried, strict=True)] + gone

    def require_cases(self) -> None:
        """Refuses unless the stored cases are a fair sample for the new list or catalogue."""
        if self.edition and self._catalogue:
            require_cases_for_edition(self.edition, self._catalogue, self._stored)
        else:
            require_cases_for_list(self._default, self._stored)

    def still_fair(self, extra: list[Case], given: Sequence[Case] | None) -> list[Case]:
        """Stored extra cases, less those of a stratum that has grown. That needs new ones."""
        if not (self.edition and self._catalogue and extra):
            return extra
        conditions, grown = self._catalogue.conditions, self.edition.grown_strata
        strata = [
            conditions[each.asked.answer].stratum
            if each.is_held and not each.asked.candidates
            else None
            for each in extra
        ]
        for stratum in sorted(grown.intersection(strata)):
            if given is None:
                raise HubRefusal(
                    "invalid_request",
                    f"the stratum {stratum!r} gains or splits conditions, which its extra cases "
                    "don't show; have them drawn and labelled for this edition, and give them "
                    "again with --extra",
                )
            if not self._is_forced:
                self._require_newcomers(stratum, given)
        return [each for each, stratum in zip(extra, strata, strict=True) if stratum not in grown]

    def _require_newcomers(self, stratum: str, given: Sequence[Case]) -> None:
        """Refuses a stratum's earlier draw, if nothing in it shows the patients who have come."""
        edition, catalogue, stored = self.edition, self._catalogue, self._stored
        if not (edition and catalogue and stored.catalogue):
            return
        places = set(catalogue.strata[stratum])
        gained, earlier = places & edition.gaining, set(stored.catalogue.strata.get(stratum, ()))
        held = (each.asked for each in list_of(stored) if each.pool == "extra" and each.is_held)
        carried = (edition.carried(e) for e in held if not e.candidates and e.answer in earlier)
        known = {(fold(each.question), each.answer) for each in carried if not each.candidates}
        rows = [e.asked for e in given if not e.asked.candidates and e.asked.answer in places]
        new = [each.answer for each in rows if (fold(each.question), each.answer) not in known]
        if gained and gained.isdisjoint(new) and 2 * len(new) < len(rows):
            raise HubRefusal(
                "invalid_request",
                f"the stratum {stratum!r} gains patients with {catalogue.texts[min(gained)]!r}, "
                "but these extra cases are mostly the stored ones, and add none of those; have "
                "new ones drawn for this edition. If these are such a draw, give --force",
            )

    def settled(self, cases: Sequence[Case]) -> list[Case]:
        """The cases with their identities, and with the fates that this catalogue gives them."""
        held = [each for each in cases if each.is_held]
        copies = {each.asked.id for each in list_of(self._stored) if each.may_be_copy}
        named = self.identified([each.asked for each in held])
        lacking = [each for each in named if self._catalogue and each.candidates]
        broad = self.edition.may_be_answerable(lacking) if self.edition else ()

        def fate_of(asked: CalibrationQuestion) -> Fate:
            if not (self._catalogue and asked.candidates):
                return "scored"
            return "broad" if asked.candidates in broad else "lacking"

        return [
            each._replace(
                asked=asked,
                fate="doubted" if each.fate == "doubted" else fate_of(asked),
                may_be_copy=each.may_be_copy or each.asked.id in copies,
            )
            for each, asked in zip(held, named, strict=True)
        ] + [each for each in cases if not each.is_held]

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
    return [(each.as_read, (each.candidates or texts)[each.answer]) for each in questions]


def _is_drawn(row: LabelledQuestion, stored_ids: set[str]) -> bool:
    return row.is_drawn or row.lasting_id in stored_ids


def _as_catalogue(listed: Iterable[str]) -> Catalogue:
    return Catalogue(map(Condition, without_respellings(listed)))


def _one_to_an_id(cases: Iterable[Case]) -> list[Case]:
    first: dict[str | int, Case] = {}
    for at, each in enumerate(cases):
        if first.setdefault((id := each.asked.id) or at, each).asked != each.asked:
            detail = f"two cases differ, and have the lasting_id {id}. Give a new patient none"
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
