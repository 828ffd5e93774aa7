"""Checks labelled questions, and joins them with those that are stored."""

from collections.abc import Sequence
from typing import NamedTuple

from concordance.epoch.lengths import length_bands
from concordance.epoch.record import Calibration, CalibrationQuestion, LengthBand, ScoredQuestion
from concordance.hub.refusal import HubRefusal
from concordance.merge.rank import fewest_questions
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import BadCatalogue, Catalogue, fold, without_respellings


class CalibrationPlan(NamedTuple):
    """All that a calibration will ask, in the parts of a `Calibration`."""

    cutoff: list[CalibrationQuestion]
    extra: list[CalibrationQuestion]
    default_candidates: tuple[str, ...]
    catalogue: Catalogue | None
    bands: tuple[LengthBand, ...]  # of the cutoff questions' lists
    repeats: int  # those left out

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

        def asked(*parts: Sequence[ScoredQuestion]) -> set[CalibrationQuestion]:
            return {each.asked for part in parts for each in part}

        return (
            (self.default_candidates, self.catalogue)
            == (stored.default_candidates, stored.catalogue)
            and set(self.cutoff) == asked(stored.cutoff, stored.set_aside)
            and set(self.extra) == asked(stored.extra)
        )


def questions_for(
    request: CalibrationRequest,
    stored: Calibration | None,
    alpha: float,
    first: Calibration | None = None,
) -> CalibrationPlan:
    """What the request gives, with the stored calibration standing in for what it leaves out.

    `first` was stored when the request came. A file replaces that, and not what was added since.
    """
    default, catalogue = _default_and_catalogue(request, stored)
    labelled, extra = request.questions, request.extra_questions
    if labelled is None or request.add:
        if stored is None:
            raise HubRefusal("not_calibrated", "no questions are stored yet; give a file of them")
        again = _labelled_again(stored.cutoff + stored.set_aside, stored, catalogue)
        labelled = [*(labelled or ()), *again]  # of repeats the first counts, so new labels win
    elif stored and first and stored is not first:
        labelled = [*_labelled_again(_added(first, stored), stored, catalogue), *labelled]
    if extra is None:
        extra = _labelled_again(stored.extra, stored, catalogue) if stored and catalogue else []
    if extra and not (catalogue and catalogue.strata):
        if request.extra_questions:
            raise HubRefusal("invalid_request", "extra cases need a catalogue that has a stratum")
        extra = []
    questions = distinct(labelled, default, catalogue)
    seen = {_plain(each.question) for each in questions}
    extras = distinct(extra, default, catalogue, "extra case")
    extras = [each for each in extras if _plain(each.question) not in seen]
    bands = () if catalogue else _bands(questions, alpha)
    if bands and len(default) > bands[-1].longest:
        raise HubRefusal(
            "invalid_request",
            f"the default list has {len(default)} candidates, and too few of these questions have "
            f"a list over {bands[-1].longest}; leave their own lists out, or use --own-lists",
        )
    return CalibrationPlan(
        questions,
        extras,
        default,
        catalogue,
        bands,
        len(labelled) + len(extra) - len(questions) - len(extras),
    )


def distinct(
    labelled: Sequence[LabelledQuestion],
    default: Sequence[str],
    catalogue: Catalogue | None = None,
    noun: str = "question",
) -> list[CalibrationQuestion]:
    """The first of each question. A repeat would count one piece of evidence twice."""
    questions: dict[str, CalibrationQuestion] = {}
    for number, each in enumerate(labelled, 1):
        place = f"{noun} {number}"
        asked = _open(each, catalogue, place) if catalogue else as_asked(each, default, place)
        questions.setdefault(_plain(each.question), asked)
    return list(questions.values())


def _added(first: Calibration, stored: Calibration) -> list[ScoredQuestion]:
    """What `stored` has beyond `first`, unless it has replaced that."""
    before, now = (
        {_plain(each.asked.question): each for each in calibration.cutoff + calibration.set_aside}
        for calibration in (first, stored)
    )
    return [now[text] for text in now if text not in before] if before.keys() < now.keys() else []


def _bands(questions: Sequence[CalibrationQuestion], alpha: float) -> tuple[LengthBand, ...]:
    return length_bands((len(each.candidates) for each in questions), fewest_questions(alpha))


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
    scored: Sequence[ScoredQuestion], stored: Calibration, catalogue: Catalogue | None
) -> list[LabelledQuestion]:
    """Stored questions as a file would give them. An answer's id outlasts a change of its text."""

    def answer(asked: CalibrationQuestion) -> str:
        if stored.catalogue and catalogue:
            code = stored.catalogue.conditions[asked.answer].id
            if code and catalogue.place_of(code) is not None:
                return code
        return stored.answer_text(asked)

    return [
        LabelledQuestion(each.asked.question, answer(each.asked), [*each.asked.candidates] or None)
        for each in scored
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
    return CalibrationQuestion(labelled.question, tuple(candidates), folded.index(answer))


def _checked(candidates: Sequence[str], place: str) -> list[str]:
    if len(set(candidates)) < len(candidates):
        raise HubRefusal("invalid_request", f"{place} has duplicate candidates")
    return without_respellings(candidates)


def _plain(question: str) -> str:
    return " ".join(question.casefold().split())
