"""Keeps a removed case out of a calibration, even if a restore has brought it back."""

import logging
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.record import Calibration, EpochRecord
from concordance.hub.calibration.scoring import too_many_down
from concordance.hub.calibration.stored_cases import listed, without
from concordance.hub.nodes.links import NodeLinks
from concordance.hub.nodes.outcome import Panel
from concordance.hub.orders.removed_cases import RemovedCases

log = logging.getLogger(__name__)

_PINS_S = 3.0


async def hear_witnesses(links: NodeLinks, panel: Panel) -> None:
    """Waits for the lists of all but the budget, which include a witness of each removal."""

    def unheard() -> list[str]:
        return [name for name in panel.names if not links.pins.has_heard(name)]

    if not await links.changes.until(lambda: len(unheard()) <= panel.budget, _PINS_S):
        raise too_many_down(unheard(), panel)


def heeding(calibration: Calibration, stamps: Iterable[int]) -> Calibration:
    """The calibration, as made in knowledge of just these removals."""
    unasked = replace(calibration.unasked, heeded=tuple(sorted(stamps)))
    return replace(calibration, unasked=unasked)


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
    if not removed.has_any_after(made_in, heeded := stored.unasked.heeded):
        return stored
    cases = listed(record, stored)
    back = removed.among((each.case.question for each in cases), made_in, heeded)
    if ids := {each.id for each in cases if each.case.question in back}.difference(sparing):
        log.warning("leaving out %d removed cases that a restore brought back", len(ids))
    return without(stored, sorted(ids))
