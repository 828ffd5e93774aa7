"""Keeps a removed case out of a calibration, even if a restore has brought it back.

A removal names a case by its wording, which no edition changes. If other patients of that wording
stay, it adds the answer, once for each name that the editions have given that.
"""

import logging
from collections import defaultdict
from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from concordance.epoch.record import Calibration
from concordance.hub.cases.stored_cases import answers_by_id, without
from concordance.hub.orders.removed_cases import RemovedCases
from concordance.wire.catalogue import fold

log = logging.getLogger(__name__)


def heeding(calibration: Calibration, stamps: Iterable[int]) -> Calibration:
    """The calibration, as made in knowledge of just these removals."""
    unasked = replace(calibration.unasked, heeded=tuple(sorted(stamps)))
    return replace(calibration, unasked=unasked)


def names_to_note(stored: Calibration, ids: Sequence[str]) -> set[str]:
    """What tells the cases with these ids from those that stay."""
    cases, wanted = _names_by_id(stored), set(ids)
    staying = {name for id, names in cases.items() if id not in wanted for name in names}
    noted: set[str] = set()
    for wording, *answered in (cases[id] for id in wanted & cases.keys()):
        noted.update(set(answered) - staying or answered if wording in staying else [wording])
    return noted


def brought_back(stored: Calibration, made_in: int, removed: RemovedCases) -> set[str]:
    """The ids of the cases that were removed without this calibration's knowledge."""
    if not removed.has_any_after(made_in, heeded := stored.unasked.heeded):
        return set()
    cases = _names_by_id(stored)
    back = removed.among((name for names in cases.values() for name in names), made_in, heeded)
    return {id for id, names in cases.items() if not back.isdisjoint(names)}


def less_removed(
    stored: Calibration, made_in: int, removed: RemovedCases, sparing: Sequence[str]
) -> Calibration:
    """An epoch's cases from files, less those that a later epoch removed before it was lost.

    `made_in` is the first epoch with this calibration: a muting adds no case on purpose.
    The request itself removes the ids in `sparing`, and must still find them.
    """
    if not (ids := brought_back(stored, made_in, removed).difference(sparing)):
        return stored
    log.warning("leaving out %d removed cases that a restore brought back", len(ids))
    return without(stored, sorted(ids))


def _names_by_id(stored: Calibration) -> dict[str, list[str]]:
    """The wording alone comes first."""
    earlier = defaultdict[str, list[str]](list)
    for name, text in stored.unasked.former:
        earlier[fold(text)].append(name)
    return {
        id: [wording, *(f"{wording} \0 {each}" for each in (answer, *earlier[answer]))]
        for id, (wording, answer) in answers_by_id(stored).items()
    }
