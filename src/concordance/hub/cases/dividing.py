"""Gives an outline the cohorts that its cases can pay for."""

from bisect import bisect_left

from msgspec.structs import replace

from concordance.epoch.cohorts import cohorts_for
from concordance.epoch.record import EpochRecord
from concordance.epoch.rule import rank_in
from concordance.hub.cases.plan import CalibrationPlan
from concordance.hub.muting.ramps import MOST_PARTS
from concordance.hub.refusal import HubRefusal
from concordance.merge.rank import rank


def with_cohorts(outline: EpochRecord, plan: CalibrationPlan) -> EpochRecord:
    """Each has a rank left under any ramp, after the whole charge. Otherwise there is only one."""
    dearest, counts = replace(outline, risk_parts=MOST_PARTS), range(len(plan.cutoff))
    fewest = bisect_left(counts, True, key=lambda cases: rank_in(dearest, cases) > 0)
    cohorts = cohorts_for(plan.cutoff, fewest, plan.history.fewest_words, outline.reader)
    if not cohorts:
        detail = "none of these cases has a word that hubs can read and score; give them in English"
        raise HubRefusal("calibration_failed", detail)
    longest, default = max(each.longest_list for each in cohorts), len(plan.default_candidates)
    if default > longest:
        raise HubRefusal(
            "invalid_request",
            f"the default list has {default} candidates, and too few of these questions have "
            f"a list over {longest}; leave their own lists out, or use --own-lists",
        )
    return replace(outline, cohorts=cohorts, rank=rank(cohorts[0].cases, outline.alpha))
