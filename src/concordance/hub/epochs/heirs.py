"""Where the candidates of an earlier epoch's set are among those of a bridge.

A patient whose answer the earlier set held must have theirs in the bridge's set, under whatever
name it has now. Where that is in doubt, every candidate that it may be is kept, for that minute.
"""

from collections import defaultdict
from collections.abc import Collection, Sequence

from concordance.epoch.record import Calibration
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
        related = defaultdict[str, set[str]](set)
        for name in "successors", "former", "parts":
            for one, other in {*getattr(was, name)} ^ {*getattr(now, name)}:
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
        splits = [{time_ms for _, time_ms in each.split_ms} for each in (was, now)]
        if now.widened_ms <= was.widened_ms or splits[0] != splits[1]:
            self._unclaimed = set(range(len(new))) - claimed
