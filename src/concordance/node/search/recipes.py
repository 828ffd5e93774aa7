"""The constants by which a model weighs its counts. They are the same in every hospital.

They were fitted to the sizes of sets on made-up consortia, and never to a hospital's patients.
journal/unshared-scorer.md says how, and what each gains.
"""

from typing import NamedTuple


class Recipe(NamedTuple):
    """A condition's *rarity* falls from 1 with its patients. A hospital's is its patients' mean."""

    # A feature weighs its scale times the logarithm of a ratio of rates, times:
    word: float = 1
    # Times the logarithm of its usual share. The fit chose 0.13, which lets rare conditions crowd
    # the replies to long vague questions. Raise it only by a fit that includes such questions.
    word_if_usual: float = 0
    pair: float = 1
    past: float = 1
    against: float = 1  # where the ratio is under 1, since a hidden count may have made it so
    typical_pair: float = 0  # added, for the same ratio with rare rates counted as alike
    trait: float = 1
    name: float = 0.1  # times the rarity of a word of the condition's own names
    name_if_rare: float = 0
    slope_if_rare: float = 0.08
    flatness: float = 0  # how fast all evidence fades with the hospital's rarity
    # The power of a condition's patients in its chance.
    prevalence: float = 0.85
    prevalence_if_rare: float = -0.4
    # Most of a true answer's votes are needed, so a hospital must not rule out what it can't judge.
    unknown: float = 0  # added to the bias of a condition that has no patients
    unlent: float = 0  # and of a rare one that has no look-alikes
    profile_if_rare: float = 1.5


PLAIN = Recipe()  # for lists, and for snapshots from before 0.7.0, whose scores must not change
_LARGE = Recipe(
    pair=0.7,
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
# Where much is unknown, that much doubt would spread a reply over most of the catalogue.
_SMALL = _LARGE._replace(flatness=0, unknown=0.2, unlent=0.8, profile_if_rare=3)
_LARGE_UNTIL, _SMALL_FROM = 0.2, 0.3


def for_votes(rarity: float) -> Recipe:
    """For a catalogue, in a hospital of this rarity."""
    share = min(max((rarity - _LARGE_UNTIL) / (_SMALL_FROM - _LARGE_UNTIL), 0), 1)
    return Recipe._make(a + share * (b - a) for a, b in zip(_LARGE, _SMALL, strict=True))
