"""Learns what a hospital's notes call each diagnosis, from how their assessments open.

An opening may also only repeat the complaint. So these are guesses, which may cost a case words,
but never cost the draw a visit: a calibration without the vague ones covers too little.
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
        self._codes_of_word: dict[str, Counter[str]] = defaultdict(Counter)
        self._notes: Counter[str] = Counter()

    def wants(self, code: str) -> bool:
        """Whether it has yet to see enough of this code's notes."""
        return self._notes[code] < _NOTES_TO_LEARN_FROM

    def add(self, code: str, words: set[str]) -> None:
        """Hears of one note, whose opening may have no words."""
        self._notes[code] += 1
        self._openings[code][opening := frozenset(words)] += 1
        self._codes[opening][code] += 1
        for word in words:
            self._codes_of_word[word][code] += 1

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

    def may_tell(
        self, opening: set[str], names: list[set[str]], code: str, is_same: Callable[[str], bool]
    ) -> bool:
        """Whether a word of it is in a name or recurs for this code, and most others lack it."""
        others = {each for each in self._notes if each != code and not is_same(each)}
        return any(
            (any(word in name for name in names) or codes[code] >= _FEWEST_TELLING)
            and 2 * len(others.intersection(codes)) < max(1, len(others))
            for word in opening
            for codes in [self._codes_of_word[word]]
        )


def shortenings(openings: list[set[str]], names: list[set[str]]) -> list[set[str]]:
    """Those that are part of a name, as "pneumonia" is of "Pneumonia, unspecified organism"."""
    return [each for each in openings if any(map(each.issubset, names))]
