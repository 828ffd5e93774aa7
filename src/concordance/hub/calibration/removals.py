"""Keeps a removed case out of a calibration, even if a restore has brought it back."""

import logging
from collections.abc import Sequence

from concordance.epoch.record import Calibration, EpochRecord
from concordance.hub.calibration.stored_cases import listed, without
from concordance.hub.orders.removed_cases import RemovedCases

log = logging.getLogger(__name__)


def wordings(record: EpochRecord, stored: Calibration, ids: Sequence[str]) -> list[str]:
    """The questions of the cases with these ids."""
    wanted = set(ids)
    return [each.case.question for each in listed(record, stored) if each.id in wanted]


def less_removed(
    record: EpochRecord,
    stored: Calibration,
    made_in: int,
    removed: RemovedCases,
    sparing: Sequence[str],
) -> Calibration:
    """An epoch's cases from files, less those that a later epoch removed before it was lost.

    `made_in` is the first epoch with this calibration: a muting adds no case on purpose.
    The request itself removes the ids in `sparing`, and must still find them.
    """
    if not removed.has_any_after(made_in):
        return stored
    cases = listed(record, stored)
    back = removed.among((each.case.question for each in cases), made_in)
    if ids := {each.id for each in cases if each.case.question in back}.difference(sparing):
        log.warning("leaving out %d removed cases that a restore brought back", len(ids))
    return without(stored, sorted(ids))
