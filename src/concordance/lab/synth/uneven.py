"""Uneven hospitals: general ones that differ in size, case mix, wording and care in coding.

The largest has a hundred times the notes of the smallest. Each uncommon or rare condition is sent
to a few centres, which are mostly large, so the median hospital has no patients for most of them.
Questions come from clinics that have their own wording too, and tell fewer findings.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from concordance.files.documents import Document
from concordance.lab.synth.general import general_block, general_world
from concordance.lab.synth.questions import questions
from concordance.lab.synth.vocabulary import OTHER_WORDS
from concordance.lab.synth.world import FINDINGS, Dice, Integers, World

_SPAN = 100
_CENTRES_SHARE = 0.25  # of hospitals, for each condition that is not common
_MISCODED_SHARES = (0.02, 0.2)
_WAYS = np.array([0.55, 0.35, 0.1])  # of putting a finding: as usual, in other words, cut short
_OWN_WAY_SHARE = 0.3  # of findings, for which a ward doesn't follow its hospital
_WARD_NOTES = 1000
_CLINICS, _TOLD_SHARE = 30, 0.4


def uneven_world(hospitals: int, documents: int, seed: int) -> World:
    """Each hospital is larger than the one before by the same factor, in a random order."""
    world, dice = general_world(hospitals, documents, seed), Dice(seed, 8)
    factor = round(_SPAN ** (1 / (hospitals - 1)), 9)  # a power may round differently elsewhere
    rising = np.cumprod(np.full(hospitals, factor))
    sizes = (rising * documents * hospitals / rising.cumsum()[-1])[dice.shuffled(hospitals)]

    draws = dice.uniform(*world.case_mix.shape)
    distances = dice.uniform(*draws.shape) / np.sqrt(np.sqrt(sizes))[:, None]
    places = distances.argsort(axis=0, kind="stable").argsort(axis=0, kind="stable")
    is_centre = places < max(round(_CENTRES_SHARE * hospitals), 1)
    referred = np.where(np.array(world.groups) == "common", 1, is_centre / _CENTRES_SHARE)
    case_mix = world.case_mix * (0.1 + 2.7 * draws * draws) * referred
    return replace(world, case_mix=case_mix, sizes=[max(round(each), 1) for each in sizes])


def uneven_notes(world: World, hospital: int) -> Iterator[Document]:
    """Yields the hospital's notes. The same world always gives the same ones."""
    dice, (least, most) = Dice(world.seed, 9, hospital), _MISCODED_SHARES
    world = replace(world, miscoded_share=least + (most - least) * dice.uniform(1)[0])
    usual, size = dice.weighted(_WAYS, len(FINDINGS)), world.sizes[hospital]
    for first in range(0, size, _WARD_NOTES):
        is_own = dice.uniform(len(FINDINGS)) < _OWN_WAY_SHARE
        ward = _worded(world, np.where(is_own, dice.weighted(_WAYS, len(FINDINGS)), usual))
        yield from general_block(ward, hospital, first, min(_WARD_NOTES, size - first))


def uneven_questions(world: World) -> Iterator[dict[str, object]]:
    """Endless questions, each from a clinic that is drawn anew."""
    dice = Dice(world.seed, 10)
    clinics = [
        _worded(
            replace(world, seed=seed, told_share=_TOLD_SHARE), dice.weighted(_WAYS, len(FINDINGS))
        )
        for seed in dice.below(2**32, _CLINICS).tolist()
    ]
    streams = [questions(each, short=True) for each in clinics]
    while True:
        yield next(streams[dice.below(_CLINICS)])


def _worded(world: World, ways: Integers) -> World:
    return replace(world, words=tuple(map(_put, FINDINGS, ways.tolist())))


def _put(finding: str, way: int) -> str:
    words = finding.split()
    if way == 1:
        return " ".join(OTHER_WORDS.get(word, word) for word in words)
    return " ".join(word if way == 0 or word.startswith("anti-") else word[:5] for word in words)
