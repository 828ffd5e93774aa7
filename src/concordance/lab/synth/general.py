"""General hospitals: a long tail of conditions, and notes that are mostly about other things.

A note tells the case, names conditions that the patient doesn't have now, and ends with an
assessment. Its codes give the main diagnosis among the patient's lasting conditions.
"""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from concordance.files.documents import Document
from concordance.lab.synth.catalogue import code, synonym
from concordance.lab.synth.notes import (
    BLOCK,
    column,
    instructions,
    medication,
    presentation,
    recorded,
)
from concordance.lab.synth.vocabulary import HISTORIES, PLANS
from concordance.lab.synth.world import Dice, Floats, Integers, World, leanings, make_world, sibling

# Each kind of sentence: the share of notes that have one, and the ways to write it.
_FAMILY = (0.2, ["Family history of {}.", "FH: {}.", "Mother had {}.", "A brother has {}."])
_VERDICT = (0.9, ["{}.", "Treating as {}.", "Findings fit {}.", "Probable {}."])
_RULED_OUT = (0.35, ["No evidence of {}.", "Rule out {}.", "On review, {} was excluded."])
_PAST = ["PMH: {}.", "History of {}.", "Past medical history: {}."]
_ASSESSMENTS = ["Assessment", "Impression", "Dx"]  # hospitals take these in turn
_CODED_SHARES = (1.0, 0.8, 1.0, 0.0)  # and these

_TAIL = 8.0  # prevalence falls by about e to this power, which is 3,000 times
_UNCOMMON_SHARE, _RARE_SHARE = 0.11, 0.01  # of cases, counted from the rarest
_LASTING_EVERY = 7  # so many conditions have one among them that lasts
_LASTING_SHARES = np.array([0.7, 0.45, 0.25, 0.1])  # of patients who have a first, a second...
_SYNONYM_SHARE = 0.4
_MAIN_FIRST_SHARE = 0.85
_FINER_CODE_SHARE = 0.25
_NEW_CONDITION_SHARE = 0.5  # of a patient's later notes
_MOST_NOTES = 60  # for one patient


def general_world(hospitals: int, documents: int, seed: int) -> World:
    """Each condition is rarer than the one before by the same factor, in a random order."""
    world, dice = make_world(hospitals, documents, seed), Dice(seed, 5)
    rising = np.cumprod(np.full(count := len(world.names), 1 + _TAIL / count))
    shares, ranks = rising.cumsum() / rising.cumsum()[-1], dice.shuffled(count)
    levels = np.searchsorted([_RARE_SHARE, _UNCOMMON_SHARE], shares[ranks])
    prevalence = np.diff(shares, prepend=0)[ranks]
    case_mix = leanings(hospitals, count, dice) * prevalence
    groups = [("rare", "uncommon", "common")[each] for each in levels]
    return replace(world, groups=groups, prevalence=prevalence, case_mix=case_mix)


def general_notes(world: World, hospital: int) -> Iterator[Document]:
    """Yields the hospital's notes. The same world always gives the same ones."""
    size = world.sizes[hospital]
    for first in range(0, size, BLOCK):
        yield from general_block(world, hospital, first, min(BLOCK, size - first))


def general_block(world: World, hospital: int, first: int, count: int) -> Iterator[Document]:
    """So many of the hospital's notes, numbered from `first`."""
    dice, none = Dice(world.seed, 4, hospital, first), len(world.names)
    patients = _patients(count, dice)
    is_new = (np.diff(patients, prepend=-1) > 0) | (dice.uniform(count) < _NEW_CONDITION_SHARE)
    conditions = dice.weighted(world.case_mix[hospital], count)[np.cumsum(is_new) - 1]
    lasting = dice.weighted(world.prevalence[::_LASTING_EVERY], 5 * count).reshape(count, 5)
    familial, lasting = np.split(lasting[patients] * _LASTING_EVERY, [1], axis=1)
    lasting = np.where(dice.uniform(count, 1)[patients] < _LASTING_SHARES, lasting, none)
    lasting[np.tril(lasting[:, :, None] == lasting[:, None], -1).any(axis=2)] = none  # repeats
    labels = recorded(world, conditions, dice)
    shown, opening = presentation(world, conditions, patients, dice)
    columns = [
        *opening,
        world.denials(conditions, shown, dice),
        *(
            _sentences(world, each, np.where(each < none, 1.0, 0.0), _PAST, dice)
            for each in lasting.T
        ),
        _sentences(world, familial[:, 0], *_FAMILY, dice),
        column(" {}", HISTORIES, dice.below(len(HISTORIES), count)[patients]),
        *(medication(count, dice) for _ in range(2)),
        [f"\n{_ASSESSMENTS[hospital % len(_ASSESSMENTS)]}:"] * count,
        _sentences(world, labels, *_VERDICT, dice),
        _sentences(world, sibling(labels, dice), *_RULED_OUT, dice),
        column("\nPlan: {}", PLANS, dice.below(len(PLANS), count)),
        instructions(world, conditions, dice),
    ]
    return map(
        Document,
        [f"n{number}" for number in range(first, first + count)],
        map("".join, zip(*columns, strict=True)),
        [f"p{each}" for each in (first + patients).tolist()],
        _codes(labels, lasting, none, _CODED_SHARES[hospital % len(_CODED_SHARES)], dice),
    )


def _patients(count: int, dice: Dice) -> Integers:
    """Each note's patient. Most patients have one note, and a few have dozens."""
    # The chance of n notes or more is 1 / n ** 1.5. A power might round differently elsewhere.
    numbers = np.arange(1.0, _MOST_NOTES + 2)
    visits = 1 + dice.weighted(-np.diff(1 / (numbers * np.sqrt(numbers))), count)
    return np.arange(count).repeat(visits)[:count]


def _sentences(
    world: World, conditions: Integers, share: float | Floats, templates: Sequence[str], dice: Dice
) -> list[str]:
    """For that share of notes, a sentence that names the condition or gives its synonym."""
    count = len(conditions)
    others = [synonym(world, each) or name for each, name in enumerate(world.names)]
    names = [*world.names, *others]
    sentences = [template.format(name) for template in templates for name in names]
    chosen = conditions + len(others) * (dice.uniform(count) < _SYNONYM_SHARE)
    chosen += len(names) * dice.below(len(templates), count)
    return column(" {}", sentences, np.where(dice.uniform(count) < share, chosen, len(sentences)))


def _codes(
    labels: Integers, lasting: Integers, none: int, coded_share: float, dice: Dice
) -> Iterator[tuple[str, ...]]:
    """Some are finer than the catalogue's, as I50.91 is finer than I50.9."""
    shares = [coded_share, _FINER_CODE_SHARE, _MAIN_FIRST_SHARE]
    draws = (dice.uniform(len(labels), len(shares)) < shares).tolist()
    for label, others, (coded, finer, first) in zip(labels, lasting.tolist(), draws, strict=True):
        codes = [code(each) for each in dict.fromkeys(others) if each not in (label, none)]
        codes.insert(0 if first else len(codes), code(label) + "1" * finer)
        yield tuple(codes) if coded else ()
