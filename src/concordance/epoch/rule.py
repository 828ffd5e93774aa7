"""Builds the rule that an epoch's record describes."""

from concordance.epoch.record import Calibration, EpochRecord
from concordance.merge.cutoffs import DEFAULT_THREADS
from concordance.merge.rule import Rule, answer_support


def rule_for(record: EpochRecord, calibration: Calibration, threads: int = DEFAULT_THREADS) -> Rule:
    """Takes seconds at full size, nearly all of them without the GIL: call it in a thread."""
    muted = {mute.name for mute in record.muted}
    support = answer_support(
        [scored.replies for scored in calibration.cutoff],
        [scored.asked.answer for scored in calibration.cutoff],
        record.power,
    )
    return Rule(
        support,
        budget=record.budget,
        rank=record.rank,
        power=record.power,
        muted=[node for node, member in enumerate(record.members) if member.name in muted],
        strict=record.strict,
        threads=threads,
    )
