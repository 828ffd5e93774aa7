"""Compares what two editions of the catalogue make of each name and code.

A stored case keeps its condition, and not the name that it came under. So if any name leads
elsewhere now, every case of the condition that it led to may have another answer.
"""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from concordance.wire.catalogue import Catalogue, Condition, codes_of, is_row

_FEWEST_SNOMED_DIGITS = 6


class Reader(NamedTuple):
    """One edition, with the place that it gives a diagnosis."""

    catalogue: Catalogue
    place_of: Callable[[str], int | None]

    def read(self, name: str) -> tuple[int | None, set[int]]:
        """Its place, and all that it may mean. Several conditions can share a synonym or a code."""
        by_code = map(self.catalogue.places_of, codes_of(None, [name]))
        place = self.place_of(name)
        places = set(self.catalogue.find(name)).union(*by_code)
        return place, places if place is None else places | {place}


class Shift(NamedTuple):
    """Patients whose diagnosis has this name may now have another answer."""

    name: str
    was: int | None  # the place in the old edition, if it had any
    now: int  # the successor of that very place, for a code that leads nowhere now


def shifts(old: Reader, new: Reader, places: Sequence[int | None]) -> Iterator[Shift]:
    """Those that `places`, which has each old condition's successor, does not account for."""
    for name in sorted(_changed_names(old.catalogue, new.catalogue, places)):
        now_at, after = new.read(name)
        if not (after or (is_code(name) and sum(map(str.isdigit, name)) > 1)):  # unlike T2DM
            continue
        was_at, before = old.read(name)
        if not after:
            yield from (Shift(name, e, at) for e in sorted(before) if (at := places[e]) is not None)
        if not before:
            yield from (Shift(name, None, now) for now in sorted(after))
        newcomers = after.difference(places[was] for was in before)
        for was in sorted(before):
            is_retired = places[was] is None and old.catalogue.place_of(name) == was
            if is_retired and new.place_of(name) is None:
                continue  # its cases wait, and each costs a rank
            yield from (Shift(name, was, now) for now in sorted(newcomers))
        if was_at is not None and now_at is not None and now_at != places[was_at]:
            yield Shift(name, was_at, now_at)


def _changed_names(old: Catalogue, new: Catalogue, places: Sequence[int | None]) -> set[str]:
    """The names that some condition gains or loses. No other can be the first to lead elsewhere."""
    before = {(at, e) for at, each in zip(places, old.conditions, strict=True) for e in _own(each)}
    after = {(at, name) for at, each in enumerate(new.conditions) for name in _own(each)}
    # Ids that are in no code system may only have been dealt out afresh.
    dealt = {each.id for each in old.conditions} & {each.id for each in new.conditions}
    return {name for _, name in before ^ after if name not in dealt or is_code(name)}


def is_code(name: str) -> bool:
    """Whether it is in a system that it names, or that its shape shows. SNOMED's are numbers."""
    is_long_number = name.isdecimal() and len(name) >= _FEWEST_SNOMED_DIGITS
    return is_long_number or any(code.likely_system for code in codes_of(None, [name]))


def _own(condition: Condition) -> Iterator[str]:
    id = "" if is_row(condition.id) else condition.id or ""
    return filter(str.strip, (condition.text, id, *condition.synonyms))
