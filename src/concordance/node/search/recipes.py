"""The constants by which a model weighs its counts. Each fit sets them by its own notes.

No one set suits all notes. Where they are terse, that a condition shows a finding at all says more
than its rate, and the profiles know much that the cells don't. Where they are wordy, the rates say
most. So a fit mixes four recipes, by how wordy its notes are and how rare its conditions.

It looks only at the notes' median length and at counts that have passed the privacy rules. Fitting
constants to single notes would let a catalogue probe them. journal/own-recipe.md has the numbers.
"""

from collections.abc import Sequence
from typing import NamedTuple


class Recipe(NamedTuple):
    """A condition's *rarity* falls from 1 with its patients. A hospital's is its patients' mean."""

    # A feature weighs its scale times the logarithm of a ratio of rates, times:
    word: float = 1
    pair: float = 1
    past: float = 1
    denied: float = 1
    lent_word: float = 1  # in place of the first two, where only look-alikes raise the rate
    lent_pair: float = 1
    against: float = 1  # where the ratio is under 1, since a hidden count may have made it so
    typical_word: float = 0  # added, for the same ratio with rare rates counted as alike
    typical_pair: float = 0
    shown_word: float = 0  # added to that logarithm, where the condition's own cell raises it
    shown_pair: float = 0
    trait: float = 1
    name: float = 0.1  # times the rarity of a word of the condition's own names
    name_if_rare: float = 0
    # What a condition gains with a question's length.
    slope_if_wordy: float = 1.15  # it falls with how many features the condition has
    slope_if_rare: float = 0.08
    slope_if_unknown: float = 0
    slope_if_common: float = 0
    slope_if_unlent: float = 0
    prevalence: float = 0.85  # the power of a condition's patients in its chance
    if_unknown: float = 0  # added to the bias of a condition that has no patients
    if_crowded: float = 0  # likewise, by how far such conditions outnumber those that have few
    profile: float = 0.1
    # Only lists and older snapshots have the rest.
    prevalence_if_rare: float = 0
    flatness: float = 0  # how fast all evidence fades with the hospital's rarity
    unknown: float = 0  # a benefit of the doubt, which many unknown conditions must share
    unlent: float = 0  # and that of a rare one that has no look-alikes
    gain_if_rare: float = 0
    profile_if_rare: float = 0


# For terse notes in a large hospital and in a small one, and then the same for wordy notes.
_CORNERS = {
    "word": (0.6, 0.49, 0.33, 0.45),
    "lent_word": (0.81, 0.63, 0.35, 0.4),
    "typical_word": (-0.13, -0.07, 0.77, 0.67),
    "shown_word": (0.74, 0.52, -0.01, -0.11),
    "pair": (0.28, 0.05, 0.75, 0.69),
    "lent_pair": (0.03, 0.46, 0.74, 0.65),
    "typical_pair": (0.13, -0.49, 0.83, 0.37),
    "shown_pair": (1.43, 1.42, -0.16, 0.28),
    "past": (1.03, 0.73, 1.45, 1.1),
    "denied": (0.59, 0.35, 0.84, 0.9),
    "trait": (0.93, 0.86, 1.3, 1.43),
    "name": (0.1, 0.12, 0.03, 0.34),
    "name_if_rare": (0.17, 0.07, 0.21, 0.42),
    "slope_if_wordy": (0.72, 0.69, 1.22, 0.98),
    "slope_if_rare": (0.19, 0.17, 0.04, 0.41),
    "slope_if_unknown": (-0.2, -0.06, 0.01, -0.09),
    "slope_if_common": (-0.06, -0.05, 0.01, 0.09),
    "slope_if_unlent": (-0.2, -0.21, 0.33, -0.03),
    "prevalence": (0.85, 0.53, 0.87, 0.54),
    "if_unknown": (0.66, 0.19, -0.59, -0.67),
    "if_crowded": (-0.33, -0.27, -0.06, -0.6),
    "profile": (0.31, 0.74, 0.03, 0.45),
}
_RARITIES = 0.05, 0.55  # from large to small
_TERMS, _LIFTS = (40, 70), (2.9, 2.55)  # from terse to wordy

# For lists, and for snapshots from before 0.7.0, whose scores must not change.
PLAIN = Recipe(prevalence_if_rare=-0.4, gain_if_rare=-1.3, profile_if_rare=1.5)
_LARGE = PLAIN._replace(
    pair=0.7,
    lent_pair=0.7,
    past=2,
    against=0.5,
    typical_pair=1.04,
    trait=1.45,
    name=0.05,
    name_if_rare=0.18,
    slope_if_rare=0.044,
    flatness=1.76,
    prevalence=1,
    prevalence_if_rare=-0.05,
    unknown=0.5,
    unlent=2.5,
    profile_if_rare=4.7,
)
_SMALL = _LARGE._replace(flatness=0, unknown=0.2, unlent=0.8, profile_if_rare=3)


def for_notes(rarity: float, terms: int, lift: float) -> Recipe:
    """Notes are wordy if they have many terms, and what marks a condition out has a weak lift."""
    corners = [Recipe(**{name: row[at] for name, row in _CORNERS.items()}) for at in range(4)]
    small = _share(rarity, *_RARITIES)
    terse, wordy = _mixed(corners[:2], small), _mixed(corners[2:], small)
    return _mixed([terse, wordy], min(_share(terms, *_TERMS), _share(lift, *_LIFTS)))


def as_in_0_7(rarity: float) -> Recipe:
    """For a snapshot that 0.7.0 made, whose scores must not change."""
    return _mixed([_LARGE, _SMALL], _share(rarity, 0.2, 0.3))


def _share(value: float, start: float, end: float) -> float:
    return min(max((value - start) / (end - start), 0), 1)


def _mixed(ends: Sequence[Recipe], share: float) -> Recipe:
    return Recipe._make(a + share * (b - a) for a, b in zip(*ends, strict=True))
