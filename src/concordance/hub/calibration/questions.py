"""Checks labelled questions, and splits them into those that set cutoffs and those set aside."""

import hmac
from collections.abc import Sequence

from concordance.epoch.record import CalibrationQuestion
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion

# With fewer, a fifth is too few to choose by, and is better spent on the cutoffs.
FEWEST_TO_SET_ASIDE = 500


def as_asked(labelled: LabelledQuestion, default: Sequence[str], place: str) -> CalibrationQuestion:
    candidates = sorted(labelled.candidates or default)
    if not candidates:
        raise HubRefusal(
            "invalid_request", f"{place} has no candidates, and there is no default list"
        )
    if len(set(candidates)) < len(candidates):
        raise HubRefusal("invalid_request", f"{place} has duplicate candidates")
    if labelled.answer not in candidates:
        raise HubRefusal("invalid_request", f"the answer to {place} is not among its candidates")
    answer = candidates.index(labelled.answer)
    return CalibrationQuestion(labelled.question, tuple(candidates), answer)


def distinct(
    labelled: Sequence[LabelledQuestion], default: Sequence[str]
) -> list[CalibrationQuestion]:
    """The first of each question. A repeat would count one piece of evidence twice."""
    questions: dict[str, CalibrationQuestion] = {}
    for number, each in enumerate(labelled, 1):
        questions.setdefault(_plain(each.question), as_asked(each, default, f"question {number}"))
    return list(questions.values())


def set_aside(questions: Sequence[CalibrationQuestion], secret: bytes) -> frozenset[str]:
    """About a fifth of the questions, by a keyed hash.

    Nodes can't tell which they are, or liars would behave on exactly those. And a question stays
    on its side in every calibration, so a muting chosen by it never meets it among the cutoffs.
    """
    if len(questions) < FEWEST_TO_SET_ASIDE:
        return frozenset()
    key = hmac.digest(secret, b"set aside", "sha256")
    return frozenset(
        each.question
        for each in questions
        if int.from_bytes(hmac.digest(key, _plain(each.question).encode(), "sha256")) % 5 == 0
    )


def _plain(question: str) -> str:
    return " ".join(question.casefold().split())
