"""The record that a hub with default settings makes of a calibration, with no cluster."""

from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord, Member
from concordance.hub.muting.tuning import tuned
from concordance.merge.ramps import NO_CAP
from concordance.wire.api import DEFAULT_DEADLINE_MS
from concordance.wire.cohorts import Cohort

ALPHA = 0.05


def first_epoch(
    calibration: Calibration,
    budget: int,
    cap: float | None = None,
    cohorts: tuple[Cohort, ...] = (),
) -> EpochRecord:
    """With no `cap`, ramps are chosen as by a hub. With no `cohorts`, all cases share cutoffs."""
    nodes = len(calibration.cutoff[0].answer_levels)
    outline = EpochRecord(
        number=0,
        parent=0,
        members=tuple(
            Member(f"hospital-{node:02}", "", sends_levels=True) for node in range(nodes)
        ),
        budget=budget,
        alpha=ALPHA,
        rank=0,
        deadline_ms=DEFAULT_DEADLINE_MS,
        muted=(),
        calibration_digest=b"",
        cohorts=cohorts,
        cap=cap or NO_CAP,
        cap_is_fixed=cap is not None,
    )
    return replace(tuned(outline, calibration, (), None, 0)[0], number=1)
