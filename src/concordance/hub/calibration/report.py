"""What a calibration tells the operator. Nothing here steers the epoch."""

from statistics import fmean

from concordance.epoch.record import Calibration, EpochRecord
from concordance.hub.calibration.scoring import answered_shares
from concordance.merge.errors import OverBudget
from concordance.merge.rule import Rule, answer_support
from concordance.merge.scaling import UNIT
from concordance.wire.api import CalibrationReport, NodeCalibration

_SAMPLE = 500


def report_on(draft: EpochRecord, calibration: Calibration, rule: Rule) -> CalibrationReport:
    scored = calibration.set_aside + calibration.cutoff
    sample = scored[:_SAMPLE]
    support = answer_support([s.replies for s in sample], [s.asked.answer for s in sample], 1)
    reasons = {mute.name: mute.detail for mute in draft.muted}
    sizes = []
    for each in sample:
        try:
            sizes.append(len(rule.decide(each.replies, len(each.asked.candidates))))
        except OverBudget:
            continue  # a live hub would have refused it
    return CalibrationReport(
        outcome="trial",
        epoch=None,
        questions=len(scored),
        set_aside=len(calibration.set_aside),
        rank=draft.rank,
        budget=draft.budget,
        power=draft.power,
        exact=rule.exact,
        smallest_cutoff=rule.smallest_cutoff,
        expected_set_size=round(fmean(sizes), 2) if sizes else None,
        nodes=[
            NodeCalibration(
                member.name,
                round(answered, 4),
                round(float(row.mean()) / UNIT, 4),
                reasons.get(member.name),
            )
            for member, answered, row in zip(
                draft.members, answered_shares(scored), support, strict=True
            )
        ],
    )
