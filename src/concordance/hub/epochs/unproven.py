"""Which calibrations prove no coverage.

The proof needs cases that are a fair sample of live questions. No way of cutting notes makes them
one, and releases before 0.6.0 could drop or merge cases and keep no trace. Hubs still use such
cases, but only for leads. hub/cases/windows.py says how confirmed answers take their place.
"""

from concordance.epoch.record import Calibration, EpochRecord

DRAWN = (
    "this service's cases are not known to be real questions, as when they were drawn from notes, "
    "so they prove no coverage. Typed cases, or enough confirmed diagnoses, will"
)
OLDER = (
    "this service's cases were first stored by a release before 0.6.0, which could leave an unfair "
    "sample, so they prove no coverage. An operator mends that by running `concordance calibrate "
    "FILE` on the original files"
)


def why_unproven(record: EpochRecord, calibration: Calibration) -> str | None:
    """In words for a caller, or None if every case that sets a cutoff was a real question."""
    if calibration.is_older:
        return OLDER
    drawn = set(calibration.history.drawn)
    given = calibration.cutoff[record.confirmed.cases if record.confirmed else 0 :]
    return DRAWN if drawn and any(e.asked.id in drawn for e in given + calibration.extra) else None
