"""Where the candidates of an earlier epoch's set are among those of a bridge.

A patient whose answer the earlier set held must have theirs in the bridge's set, under whatever
name it has now. Where that is in doubt, every candidate that it may be is kept, for that minute.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

from concordance.epoch.record import ANY_CONDITION, Calibration, History
from concordance.hub.epochs import readings
from concordance.wire.catalogue import Catalogue, fold, is_row


class Heirs:
    """It reads only the two calibrations, so every hub gets the same (P5)."""

    def __init__(self, earlier: Calibration, bridge: Calibration) -> None:
        self._old, self._new = old, new = earlier.catalogue, bridge.catalogue
        self.are_the_same = old == new
        self._places: list[set[int]] = []  # by the earlier catalogue's
        self._unclaimed: set[int] = set()  # they may have patients of any earlier condition
        if old and new and not self.are_the_same:
            self._follow(earlier, old, bridge, new)

    def of(self, kept: Collection[int], its_list: Sequence[str], listed: Sequence[str]) -> set[int]:
        """Each list is that of one epoch's question, and is empty if it has a catalogue."""
        old, new = self._old, self._new
        if self.are_the_same:
            return set(kept)
        if old and new:
            return self._unclaimed.union(*(self._places[at] for at in kept))
        if new:
            return set[int]().union(*(new.find(its_list[at]) or range(len(new)) for at in kept))
        assert old
        found, held = enumerate(map(old.find, listed)), set(kept)
        return {at for at, places in found if not places or held.intersection(places)}

    def _follow(
        self, earlier: Calibration, old: Catalogue, bridge: Calibration, new: Catalogue
    ) -> None:
        """After a `revert` the bridge has the older edition, so both histories count, both ways."""
        was, now = earlier.history, bridge.history
        split = {fold(text) for text, _ in {*was.split_ms} ^ {*now.split_ms}}
        links = {(part, origin) for part, origin in (*was.parts, *now.parts) if origin in split}
        for name in "successors", "former", "parts":
            links |= {*getattr(was, name)} ^ {*getattr(now, name)}
        related = defaultdict[str, set[str]](set)
        for one, other in links:
            related[fold(one)].add(other)
            related[fold(other)].add(one)
        claimed: set[int] = set()
        for each in old.conditions:
            ids = [each.id] if each.id and not is_row(each.id) else []
            names = {each.text}.union(*(related.get(fold(e), ()) for e in (each.text, *ids)))
            names = names.union(*(related.get(fold(e), ()) for e in names))  # renamed, and split
            claimed |= (places := {at for name in names for at in new.find(name)})
            by_code = (new.place_of(id) for id in ids)
            self._places.append(places.union(at for at in by_code if at is not None))
        # A history names only one of the conditions that took another's synonyms or codes.
        readers = readings.Reader(old, old.place_of), readings.Reader(new, new.place_of)
        for shift in readings.shifts(*readers, [*map(new.place_of, old.texts)]):
            if shift.was is not None:
                self._places[shift.was].add(shift.now)
        if now.widened_ms <= was.widened_ms or split:
            self._unclaimed = set(range(len(new))) - claimed
        if ANY_CONDITION in split:
            self._unclaimed |= _parts_of_any(now, new)
            everywhere = set(range(len(new)))
            for at in _parts_of_any(was, old):
                self._places[at] = everywhere


def _parts_of_any(history: History, catalogue: Catalogue) -> set[int]:
    """The conditions that, by the operator's word, may have taken any other's patients."""
    parts = (part for part, origin in history.parts if origin == ANY_CONDITION)
    return {at for part in parts for at in catalogue.find(part)}
