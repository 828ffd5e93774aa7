"""Checks labelled questions, and joins them with those that are stored."""

import sys
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from concordance.epoch.lengths import length_bands
from concordance.epoch.record import Calibration, CalibrationQuestion, LengthBand, ScoredQuestion
from concordance.files.copies import also_in, originals
from concordance.files.giveaways import objection_to_giveaways
from concordance.files.questions import WrongCatalogue, in_catalogue
from concordance.hub.calibration import stored_cases
from concordance.hub.muting.caps import fewest_to_choose
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.merge.rank import fewest_questions
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import BadCatalogue, Catalogue, fold, without_respellings
from concordance.wire.identifiers import identifiers_in


class CalibrationPlan(NamedTuple):
    """All that a calibration will ask, in the parts of a `Calibration`."""

    cutoff: list[CalibrationQuestion]
    extra: list[CalibrationQuestion]
    default_candidates: tuple[str, ...]
    catalogue: Catalogue | None
    bands: tuple[LengthBand, ...]  # of the cutoff questions' lists
    repeats: int  # the copies that were left out
    notes: list[str]
    lacking: int = 0  # the cases that were left out, since the catalogue lacks their answers

    @property
    def everything(self) -> list[CalibrationQuestion]:
        """Every question that the nodes are to be asked, extra ones included."""
        return [*self.cutoff, *self.extra]

    def with_replies(self, scored: Sequence[ScoredQuestion]) -> Calibration:
        """`scored` is in the order of `everything`."""
        cutoff, extra = scored[: len(self.cutoff)], scored[len(self.cutoff) :]
        return Calibration(tuple(cutoff), (), self.default_candidates, self.catalogue, tuple(extra))

    def are_those_of(self, stored: Calibration) -> bool:
        """Whether the stored calibration has the same questions, list and catalogue."""

        def asked(*parts: Sequence[ScoredQuestion]) -> Counter[CalibrationQuestion]:
            return Counter(each.asked for part in parts for each in part)

        return (
            (self.default_candidates, self.catalogue)
            == (stored.default_candidates, stored.catalogue)
            and Counter(self.cutoff) == asked(stored.cutoff, stored.set_aside)
            and Counter(self.extra) == asked(stored.extra)
        )


def settings_in(read: Callable[[], CalibrationRequest]) -> CalibrationRequest:
    """The request without its bulk, which only `questions_for` reads. Given cases become []."""
    request = read()
    questions = request.questions and []
    return replace(request, questions=questions, extra_questions=None, catalogue=None)


def questions_for(
    request: CalibrationRequest,
    stored: Calibration | None,
    alpha: float,
    first: Calibration | None = None,
    *,
    stored_was_checked: bool = False,
) -> CalibrationPlan:
    """What the request gives, with the stored calibration standing in for what it leaves out.

    `first` was stored when the request came. A file replaces that, and not what was added since.
    If checked cases name their diagnoses, the operator allowed it, and that stays with them.
    """
    default, catalogue = _default_and_catalogue(request, stored)
    refuse_identifiers("the default list", "", default)
    has_strata = bool(catalogue and catalogue.strata)
    if request.extra_questions and not has_strata:
        raise HubRefusal("invalid_request", "extra cases need a catalogue that has a stratum")
    if request.successors and (request.catalogue is None or not (stored and stored.catalogue)):
        raise HubRefusal("invalid_request", "successors need a stored catalogue and a new one")
    notes, lacking = [], list[str]()
    if stored and request.remove:
        stored = stored_cases.without(stored, request.remove)
        notes.append("Earlier epochs and backups hold the removed cases until they are pruned")

    def answerable(labelled: Sequence[LabelledQuestion], noun: str) -> list[LabelledQuestion]:
        try:
            known, answers = in_catalogue(labelled, catalogue, noun)
        except WrongCatalogue as error:
            raise HubRefusal("invalid_request", str(error)) from error
        lacking.extend(answers)
        return known

    def once_each(labelled: Sequence[LabelledQuestion], noun: str) -> list[CalibrationQuestion]:
        known = answerable(labelled, noun)
        numbers = [each.occurrence for each in known]
        return without_copies(all_as_asked(known, default, catalogue, noun), catalogue, numbers)

    given = once_each(request.questions or (), "question")
    given_extra = once_each(request.extra_questions or (), "extra case")
    given_lacking = len(lacking)
    adds = request.add or request.questions is None
    old: Sequence[ScoredQuestion] = ()
    old_extra = stored.extra if stored and has_strata and request.extra_questions is None else ()
    if stored:
        old = stored.cutoff + stored.set_aside if adds else _added(first or stored, stored)
    elif adds:
        raise HubRefusal("not_calibrated", "no questions are stored yet; give a file of them")
    again = [
        _labelled_again(each, stored, catalogue, request.successors) if stored else []
        for each in (old, old_extra)
    ]
    kept, kept_extra = (
        all_as_asked(answerable(each, "stored question"), default, catalogue, "stored question")
        for each in again
    )
    newer, older = (given, kept) if adds else (kept, given)
    questions = newer + not_in(older, newer, catalogue)
    extras = not_in(given_extra + kept_extra, questions, catalogue)

    objection = _objection_to(catalogue, given, questions, extras)
    if objection and not request.allow_named_diagnoses:
        asked = [[each.asked for each in part] for part in (old, old_extra)]
        if not (stored and stored_was_checked and _objection_to(stored.catalogue, *asked)):
            raise HubRefusal("invalid_request", objection)
    if identifying := len(old) + len(old_extra) - sum(map(len, again)):
        notes.append(f"{identifying:,} stored cases were left out, as they identify patients")
        if len(questions) < fewest_questions(alpha):
            raise HubRefusal("invalid_request", f"{notes[-1]}; give a file of cases that don't")
    bands = () if catalogue else _bands(questions, default, alpha)
    offered = request.questions or (), request.extra_questions or (), kept, kept_extra
    repeats = sum(map(len, offered)) - given_lacking - len(questions) - len(extras)
    if lacking:
        share = len(lacking) / (len(lacking) + len(questions) + len(extras))
        commonest = ", ".join(repr(each[:80]) for each, _ in Counter(lacking).most_common(3))
        notes.append(
            f"{len(lacking):,} cases ({share:.1%}) were left out, as the catalogue lacks their "
            f"answers, such as {commonest}. The {1 - alpha:.0%} does not cover such patients"
        )
    return CalibrationPlan(
        questions, extras, default, catalogue, bands, repeats, notes, len(lacking)
    )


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
    return [(each.question, (texts or each.candidates)[each.answer]) for each in questions]


def _objection_to(catalogue: Catalogue | None, *parts: Sequence[CalibrationQuestion]) -> str | None:
    found = (objection_to_giveaways(cases_of(part, catalogue), catalogue) for part in parts)
    return next(filter(None, found), None)


def without_copies(
    questions: Sequence[CalibrationQuestion],
    catalogue: Catalogue | None,
    occurrences: Sequence[int | None] = (),
) -> list[CalibrationQuestion]:
    """Each patient's case, once."""
    found = originals(cases_of(questions, catalogue), occurrences)
    return [questions[at] for at in dict.fromkeys(found)]


def not_in(
    questions: Sequence[CalibrationQuestion],
    others: Sequence[CalibrationQuestion],
    catalogue: Catalogue | None,
) -> list[CalibrationQuestion]:
    """Those of the questions whose patients are not among the others."""
    found = also_in(cases_of(questions, catalogue), cases_of(others, catalogue))
    return [each for each, is_there in zip(questions, found, strict=True) if not is_there]


def _added(first: Calibration, stored: Calibration) -> list[ScoredQuestion]:
    """What `stored` has beyond `first`, unless it has replaced most of that."""
    before, now = (
        cases_of((scored.asked for scored in each.cutoff + each.set_aside), each.catalogue)
        for each in (first, stored)
    )
    if stored is first or 2 * sum(also_in(before, now)) <= len(before):
        return []
    found = zip(stored.cutoff + stored.set_aside, also_in(now, before), strict=True)
    return [each for each, is_old in found if not is_old]


def _bands(
    questions: Sequence[CalibrationQuestion], default: Sequence[str], alpha: float
) -> tuple[LengthBand, ...]:
    bands = length_bands((len(each.candidates) for each in questions), fewest_to_choose(alpha))
    if bands and len(default) > bands[-1].longest:
        raise HubRefusal(
            "invalid_request",
            f"the default list has {len(default)} candidates, and too few of these questions have "
            f"a list over {bands[-1].longest}; leave their own lists out, or use --own-lists",
        )
    return bands


def _default_and_catalogue(
    request: CalibrationRequest, stored: Calibration | None
) -> tuple[tuple[str, ...], Catalogue | None]:
    given = request.default_candidates is not None, request.catalogue is not None, request.own_lists
    if sum(given) > 1:
        detail = "give one of a default list, a catalogue and questions' own lists"
        raise HubRefusal("invalid_request", detail)
    if request.catalogue is not None:
        try:
            return (), Catalogue(request.catalogue)
        except BadCatalogue as error:
            raise HubRefusal("invalid_request", str(error)) from error
    if request.default_candidates is not None:
        return tuple(_checked(request.default_candidates, "the default list")), None
    if stored is None or request.own_lists:
        return (), None
    return tuple(without_respellings(stored.default_candidates)), stored.catalogue


def _labelled_again(
    scored: Sequence[ScoredQuestion],
    stored: Calibration,
    catalogue: Catalogue | None,
    successors: dict[str, str],
) -> list[LabelledQuestion]:
    """Stored questions, less any with identifiers."""
    old = stored.catalogue
    answers = stored_cases.answers_in(catalogue, old, successors) if catalogue and old else None
    return [
        LabelledQuestion(
            asked.question,
            answers[asked.answer] if answers else stored.answer_text(asked),
            [*asked.candidates] or None,
        )
        for asked in (each.asked for each in scored)
        if not identifiers_in(asked.question, asked.candidates)
    ]


def _open(labelled: LabelledQuestion, catalogue: Catalogue, place: str) -> CalibrationQuestion:
    if (answer := catalogue.place_of(labelled.answer)) is None:
        detail = f"the answer to {place}, {labelled.answer!r}, is no id or text in the catalogue"
        raise HubRefusal("invalid_request", detail)
    return CalibrationQuestion(labelled.question, (), answer)


def as_asked(labelled: LabelledQuestion, default: Sequence[str], place: str) -> CalibrationQuestion:
    """Pairs a question with its list and its answer's place. `place` names it in a refusal."""
    candidates = _checked(labelled.candidates, place) if labelled.candidates else default
    if not candidates:
        detail = f"{place} has no candidates, and there is no default list or catalogue"
        raise HubRefusal("invalid_request", detail)
    folded, answer = list(map(fold, candidates)), fold(labelled.answer)
    if answer not in folded:
        raise HubRefusal("invalid_request", f"the answer to {place} is not among its candidates")
    shared = tuple(map(sys.intern, candidates))  # so that each text is pickled and kept once
    return CalibrationQuestion(labelled.question, shared, folded.index(answer))


def _checked(candidates: Sequence[str], place: str) -> list[str]:
    if len(set(candidates)) < len(candidates):
        raise HubRefusal("invalid_request", f"{place} has duplicate candidates")
    return without_respellings(candidates)
