"""Keeps a removed case out of a calibration, even if a restore has brought it back.

A removal is a tombstone on the case's id. If no other patient of that wording stays, there is one
on the wording too, for a backup in which the patient was an earlier case with another id.
Patients share short wordings, so such a one holds only in its own service.
"""

import logging
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion
from concordance.files.copies import is_detailed
from concordance.hub.cases.identity import earlier_ids, every_case, with_ids
from concordance.hub.cases.stored_cases import without
from concordance.hub.ledger.removed_cases import RemovedCases, name_of_id, names_of
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import DEFAULT_SERVICE

log = logging.getLogger(__name__)


def heeding(calibration: Calibration, stamps: Iterable[int]) -> Calibration:
    """The calibration, as made in knowledge of just these removals."""
    history = replace(calibration.history, heeded=tuple(sorted(stamps)))
    return replace(calibration, history=history)


def names_to_note(
    stored: Calibration, ids: Sequence[str], service: str = DEFAULT_SERVICE
) -> set[str]:
    """What tells the cases with these ids from those that stay."""
    cases, wanted = every_case(with_ids(stored)), set(ids)

    def names(case: CalibrationQuestion) -> tuple[str, str]:
        id, anywhere, here = names_of(case, service)
        return id, anywhere if is_detailed(case.question) else here

    staying = {name for each in cases if each.id not in wanted for name in names(each)}
    leaving = {name for each in cases if each.id in wanted for name in names(each)}
    return leaving.union(map(name_of_id, earlier_ids(stored, wanted))) - staying


def brought_back(
    stored: Calibration, made_in: int, removed: RemovedCases, service: str = DEFAULT_SERVICE
) -> set[str]:
    """The ids of the cases that were removed without this calibration's knowledge."""
    if not removed.has_any_after(made_in, heeded := stored.history.heeded):
        return set()
    # Version 0.4.0 named a case of a shared wording by that and its answer.
    cases = {
        each.id: (*names_of(each, service), f"{each.question} \0 {stored.answer_text(each)}")
        for each in every_case(with_ids(stored))
    }
    back = removed.among((name for names in cases.values() for name in names), made_in, heeded)
    return {id for id, names in cases.items() if not back.isdisjoint(names)}


def refuse_removed(ids: Iterable[str], removed: RemovedCases) -> None:
    """Refuses rows of an export from before their removal. No stored case has these ids."""
    names = {name_of_id(id): id for id in ids}
    if back := sorted(names[each] for each in removed.among(names, 0)):
        raise HubRefusal(
            "invalid_request",
            f"{len(back):,} rows are of cases that were removed, with the lasting_id "
            f"{', '.join(back[:20])}. Delete those rows or, to take a case back, clear its id",
        )


def less_removed(
    stored: Calibration,
    made_in: int,
    removed: RemovedCases,
    sparing: Sequence[str],
    service: str = DEFAULT_SERVICE,
) -> Calibration:
    """An epoch's cases from files, less those that a later epoch removed before it was lost.

    `made_in` is the first epoch with this calibration: a muting adds no case on purpose.
    The request itself removes the ids in `sparing`, and must still find them.
    """
    if not (ids := brought_back(stored, made_in, removed, service).difference(sparing)):
        return stored
    log.warning("leaving out %d removed cases that a restore brought back", len(ids))
    return without(stored, sorted(ids))
