"""Why a calibration's smallest cutoff is zero, and the one remedy that fits.

The smallest cutoff is zero when some group gives nothing to as many answers as the rank. An answer
is open to that if no more nodes support it than the budget, since a group may leave out all those.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from concordance.epoch.cohorts import main_cases
from concordance.epoch.labelled_sample import levels_for_answers
from concordance.epoch.record import Calibration, EpochRecord
from concordance.merge.levels import SILENT
from concordance.merge.rank import fewest_questions, rank
from concordance.merge.votes import votes
from concordance.wire.api import MAX_CALIBRATION_QUESTIONS

_ANSWERS_SHOWN = 5
_SHOWN_CHARACTERS = 80
_MOST_GROWTH = 5  # asking for more labelled questions than this many times is no practical remedy


def may_have_zero_cutoff(draft: EpochRecord, calibration: Calibration) -> bool:
    """False proves, with no table, that no cutoff is zero."""
    supports = _supports(draft, main_cases(draft, calibration))
    return bool(np.count_nonzero(supports.sum(axis=0) <= draft.budget) >= draft.rank)


def explain_zero_cutoff(draft: EpochRecord, calibration: Calibration) -> str:
    """Tells the operator which answers lack support, and what to do about it."""
    calibration = main_cases(draft, calibration)
    cutoff, budget = calibration.cutoff, draft.budget
    supports = _supports(draft, calibration)
    late = levels_for_answers(cutoff)[_counted(draft)] == SILENT
    answers = np.array([calibration.answer_text(each.asked) for each in cutoff], object)
    supporters = supports.sum(axis=0)
    lacking = Counter[str](answers[supporters <= budget])
    knowers = {text: _knowers(supports[:, answers == text]) for text in lacking}
    commonest = ", ".join(
        f"{text[:_SHOWN_CHARACTERS]!r} ({count} of them; {knowers[text]} hospitals know it)"
        for text, count in lacking.most_common(_ANSWERS_SHOWN)
    )
    known_to = [knowers[text] for text in lacking.elements()]
    return (
        "the smallest cutoff is zero, so every set would hold every candidate. In "
        f"{lacking.total():,} of {len(cutoff):,} questions, at most {budget} hospitals support the "
        f"right answer, and the rule is sure of room for only {draft.rank - 1:,} such questions. "
        f"Their commonest answers: {commonest}. "
        f"{_remedy(draft, supporters, late.sum(axis=0), known_to)}"
    )


def _knowers(supports: NDArray[np.bool_]) -> int:
    """The hospitals that support an answer in at least half of its questions.

    One with no such patient still supports it now and then, when a question has part of its name.
    """
    return int(np.count_nonzero(supports.mean(axis=1) >= 0.5))


def _supports(draft: EpochRecord, calibration: Calibration) -> NDArray[np.bool_]:
    cast = votes(levels_for_answers(calibration.cutoff), draft.ramp)
    return cast[_counted(draft)] > 0


def _counted(draft: EpochRecord) -> list[bool]:
    muted = draft.left_out
    return [member.name not in muted for member in draft.members]


def _remedy(
    draft: EpochRecord,
    supporters: NDArray[np.int64],
    late: NDArray[np.int64],
    known_to: Sequence[int],
) -> str:
    """`known_to` has, for each question that lacks support, the hospitals that know its answer."""
    budget, questions = draft.budget, len(supporters)
    if np.count_nonzero(supporters + late <= budget) < min(draft.rank, len(known_to) / 2):
        return (
            "Most of them had late or failed replies: mend the slow nodes, or raise --deadline-ms"
        )
    if 2 * known_to.count(0) > len(known_to):
        return (
            "No hospital knows most of these answers: give them the names, synonyms and codes that "
            "hospitals' notes use, and check that they have enough patients for the privacy floor"
        )
    if needed := _questions_needed(len(known_to) / questions, questions, draft.alpha):
        return (
            "That share is small enough for a larger calibration: label about "
            f"{needed / questions:.1f} times as many questions"
        )
    for smaller in range(budget - 1, 0, -1):
        if np.count_nonzero(supporters <= smaller) < draft.rank:
            return (
                "Too few hospitals support them to outweigh the budget: --budget "
                f"{smaller} leaves enough support, but survives only that many bad nodes"
            )
    if 2 * sum(count <= budget for count in known_to) > len(known_to):
        return (
            "Too few hospitals have enough patients with these answers to pass their privacy "
            "floor: index more documents, or add hospitals"
        )
    return (
        "Enough hospitals know these answers, but don't match these questions to them: use a "
        "scorer that suits how the questions are worded"
    )


def _questions_needed(share: float, questions: int, alpha: float) -> int | None:
    """The fewest whose rank has room for this share of them, if that is within reach."""
    most = min(_MOST_GROWTH * questions, MAX_CALIBRATION_QUESTIONS)
    counts = range(max(questions, fewest_questions(alpha)), most + 1, max(questions // 10, 1))
    at = bisect_left(counts, True, key=lambda count: rank(count, alpha) > share * count)
    return counts[at] if at < len(counts) else None
