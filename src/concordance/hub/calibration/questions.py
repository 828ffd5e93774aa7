"""Checks labelled questions, and splits them into those that set cutoffs and those set aside."""

import hmac
from collections.abc import Sequence
from typing import NamedTuple

from concordance.epoch.lengths import length_bands
from concordance.epoch.record import Calibration, CalibrationQuestion, LengthBand, ScoredQuestion
from concordance.hub.refusal import HubRefusal
from concordance.merge.rank import fewest_questions
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import BadCatalogue, Catalogue, fold, without_respellings

# With fewer, a fifth is too few to choose by, and is better spent on the cutoffs.
FEWEST_TO_SET_ASIDE = 500


class Questions(NamedTuple):
    """All that a calibration will ask, in the parts of a `Calibration`."""

    cutoff: list[CalibrationQuestion]
    set_aside: list[CalibrationQuestion]
    extra: list[CalibrationQuestion]
    default_candidates: tuple[str, ...]
    catalogue: Catalogue | None
    bands: tuple[LengthBand, ...]  # of the cutoff questions' lists
    repeats: int  # those left out

    @property
    def everything(self) -> list[CalibrationQuestion]:
        return [*self.cutoff, *self.set_aside, *self.extra]

    def with_replies(self, scored: Sequence[ScoredQuestion]) -> Calibration:
        """`scored` is in the order of `everything`."""
        aside_at, extra_at = len(self.cutoff), len(self.cutoff) + len(self.set_aside)
        return Calibration(
            tuple(scored[:aside_at]),
            tuple(scored[aside_at:extra_at]),
            self.default_candidates,
            self.catalogue,
            tuple(scored[extra_at:]),
        )

    def are_those_of(self, stored: Calibration) -> bool:
        def asked(*parts: Sequence[ScoredQuestion]) -> set[CalibrationQuestion]:
            return {each.asked for part in parts for each in part}

        return (
            (self.default_candidates, self.catalogue)
            == (stored.default_candidates, stored.catalogue)
            and {*self.cutoff, *self.set_aside} == asked(stored.cutoff, stored.set_aside)
            and set(self.extra) == asked(stored.extra)
        )


def questions_for(
    request: CalibrationRequest, stored: Calibration | None, secret: bytes, alpha: float
) -> Questions:
    """What the request gives, with the stored calibration standing in for what it leaves out."""
    default, catalogue = _default_and_catalogue(request, stored)
    labelled, extra = request.questions, request.extra_questions
    if labelled is None:
        if stored is None:
            raise HubRefusal("not_calibrated", "no questions are stored yet; give a file of them")
        labelled = _labelled_again(stored.cutoff + stored.set_aside, stored, catalogue)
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
    aside = set_aside(questions, secret, alpha)
    cutoff = [each for each in questions if each.question not in aside]
    bands = () if catalogue else _bands(cutoff, alpha)
    if bands and len(default) > bands[-1].longest:
        raise HubRefusal(
            "invalid_request",
            f"the default list has {len(default)} candidates, and too few of these questions have "
            f"a list over {bands[-1].longest}; leave their own lists out, or use --own-lists",
        )
    return Questions(
        cutoff,
        [each for each in questions if each.question in aside],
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


def set_aside(
    questions: Sequence[CalibrationQuestion], secret: bytes, alpha: float
) -> frozenset[str]:
    """About a fifth of the questions, by a keyed hash.

    Nodes can't tell which they are, or liars would behave on exactly those. And a question stays
    on its side in every calibration, so a muting chosen by it never meets it among the cutoffs.
    Lists of a scarce length are all needed for the cutoffs of that length.
    """
    if len(questions) < FEWEST_TO_SET_ASIDE:
        return frozenset()
    bands = _bands(questions, alpha)
    scarce = [band for band in bands if band.own_floors and band.questions < FEWEST_TO_SET_ASIDE]
    key = hmac.digest(secret, b"set aside", "sha256")
    return frozenset(
        each.question
        for each in questions
        if not (scarce and len(each.candidates) >= scarce[0].shortest)
        and int.from_bytes(hmac.digest(key, _plain(each.question).encode(), "sha256")) % 5 == 0
    )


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
