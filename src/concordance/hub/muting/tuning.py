"""The choices that a calibration makes: the power, and which mutings go on. No I/O and no clock."""

import math
from collections.abc import Collection

import numpy as np
from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord
from concordance.epoch.rule import Responses, questions_for_table, rank_in, support_for_answers
from concordance.hub.muting.estimate import Estimate, ranked
from concordance.hub.muting.evidence import WINDOW, Observation, Sample, Topics
from concordance.hub.muting.terms import Mutes
from concordance.merge.sharpening import POWERS

# Liars at calibration can make a power look somewhat better than it is. Flat scores gain far more.
_SHARPENING_GAIN = 1.5


def tuned(
    outline: EpochRecord,
    calibration: Calibration,
    down: Collection[int],
    previous: EpochRecord | None,
    now_s: float,
) -> tuple[EpochRecord, list[str]]:
    """The outline with its power, muting and rank, and notes for the operator.

    Operators' mutings and all strikes carry over. A calibration follows a clean-up, so terms end.
    """
    names = [member.name for member in outline.members]
    questions = questions_for_table(outline, calibration)
    most = most_muted(outline, questions)
    mutes = Mutes.of(previous).among(names) if previous else Mutes()
    ordered = [mute.name for mute in mutes.muted if mute.cause == "operator"]
    notes = [f"{name} is no longer muted: only {most} may be now" for name in ordered[most:]]
    if most < outline.budget:
        notes.append(
            f"these questions can pay to mute only {most} of {outline.budget} liars, so liars "
            "can keep sets large; label more, and use --add"
        )
    mutes = mutes.releasing(set(names) - set(ordered[:most]))
    # An operator's muting outlasts a node's absence.
    absent = {names[node] for node in down} - set(ordered[:most])
    mutes = mutes.muting(
        absent, "down", "it answered under half of the calibration questions", now_s
    )
    drafts = [mutes.applied_to(replace(outline, power=power), questions) for power in POWERS]

    def size_under_attack(draft: EpochRecord) -> float:
        if not rank_in(draft, questions, most):
            return math.inf
        size = expected_sizes(draft, calibration, most)[1]
        return size if draft.power == 1 else size * _SHARPENING_GAIN

    return min(drafts, key=size_under_attack), notes


def most_muted(record: EpochRecord, questions: int) -> int:
    """How many nodes this many questions can pay to mute."""
    return max(n for n in range(record.budget + 1) if not n or rank_in(record, questions, n))


def expected_sizes(
    draft: EpochRecord, calibration: Calibration, muted: int, times: int = 1
) -> tuple[float, float]:
    """Mean sizes on the calibration's questions: as it is, and with suspects muted up to `muted`.

    They are for a calibration with `times` as many questions of the same kind.
    """
    topics, readings = Topics(calibration), []
    for each in calibration.cutoff[:: len(calibration.cutoff) // WINDOW + 1]:
        asked = each.asked.candidates, calibration.choices(each.asked)
        seen = Observation("", 0, *asked, Responses(each.replies), ())
        readings.append(topics.read(seen, draft.power))
    sample, questions = Sample(readings, topics), times * questions_for_table(draft, calibration)
    answers = np.tile(support_for_answers(calibration.cutoff, draft.power), times)
    names = [member.name for member in draft.members]
    already = frozenset(names.index(mute.name) for mute in draft.muted)
    usual = Estimate(answers, already, draft.budget, rank_in(draft, questions))
    more, rank = (
        muted - sum(m.cause != "down" for m in draft.muted),
        rank_in(draft, questions, muted),
    )
    attacked = [
        Estimate(answers, already.union(suspects[:more]), draft.budget, rank).sizes(sample).mean()
        for suspects in ranked(usual.suspicion(sample), already)
    ]
    return float(usual.sizes(sample).mean()), float(min(attacked))
