"""Learns what a hospital's notes call each diagnosis, from how their assessments open.

An opening may also only repeat the complaint. Cases that lost it would be the hardest ones, and a
calibration without those covers too little.
"""

from collections import Counter, defaultdict
from collections.abc import Callable

_NOTES_TO_LEARN_FROM = 200  # for each code
_LEAST_NAMING_SHARE = 0.03  # of those. Rarer openings come from wrong codes.
_FEWEST_TELLING, _LEAST_TELLING_SHARE = 3, 0.75  # of the notes with an opening


class OpeningNames:
    """Counts the words with which each code's assessments open."""

    def __init__(self) -> None:
        self._openings: dict[str, Counter[frozenset[str]]] = defaultdict(Counter)
        self._codes: dict[frozenset[str], Counter[str]] = defaultdict(Counter)
        self._notes: Counter[str] = Counter()

    def wants(self, code: str) -> bool:
        """Whether it has yet to see enough of this code's notes."""
        return self._notes[code] < _NOTES_TO_LEARN_FROM

    def add(self, code: str, words: set[str]) -> None:
        """Hears of one note, whose opening may have no words."""
        self._notes[code] += 1
        self._openings[code][opening := frozenset(words)] += 1
        self._codes[opening][code] += 1

    def usual(self, code: str) -> list[set[str]]:
        """This code's openings, but for the rare ones."""
        least = _LEAST_NAMING_SHARE * self._notes[code]
        return [
            set(each) for each, count in self._openings[code].items() if each and count >= least
        ]

    def telling(self, code: str, is_same: Callable[[str], bool]) -> list[set[str]]:
        """The usual ones that other conditions seldom have, so that they give this one away."""

        def tells(opening: set[str]) -> bool:
            codes = self._codes[frozenset(opening)]
            own = sum(count for each, count in codes.items() if each == code or is_same(each))
            return own >= max(_FEWEST_TELLING, _LEAST_TELLING_SHARE * codes.total())

        return list(filter(tells, self.usual(code)))


def shortenings(openings: list[set[str]], names: list[set[str]]) -> list[set[str]]:
    """Those that are part of a name, as "pneumonia" is of "Pneumonia, unspecified organism"."""
    return [each for each in openings if any(map(each.issubset, names))]
