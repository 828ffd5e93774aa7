"""The sealed names of the questions whose callers a hub has yet to name."""

from collections.abc import Iterable, Sequence
from itertools import chain

from concordance.wire.sealed_names import unseal

_MOST = 100_000


class Unnamed:
    """One hub's, over all its links."""

    def __init__(self) -> None:
        self._seals: dict[int, bytes] = {}

    def add(self, ids: Sequence[int], seals: Sequence[bytes]) -> None:
        """Those of a batch. An older hub, or a calibration, sends none."""
        if any(seals):
            if len(self._seals) > _MOST:
                self._seals.clear()
            self._seals.update(zip(ids, seals, strict=True))

    def drop(self, named: dict[str, list[int]]) -> None:
        """These have their names."""
        for id in chain(*named.values()):
            self._seals.pop(id, None)

    def opened(self, keys: Iterable[bytes]) -> dict[str, list[int]]:
        """The ids that these keys give a name, by that name."""
        named: dict[str, list[int]] = {}
        for key in keys:
            for id, sealed in self._seals.items():
                if name := unseal(key, id, sealed):
                    named.setdefault(name, []).append(id)
            self.drop(named)
        return named
