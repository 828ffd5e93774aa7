"""Notes with the difficulties of real ones, from the same world as the plain notes.

A note names conditions that the patient doesn't have now: ruled out, past, or a relative's. It may
call its own diagnosis by a synonym, give it only as a code, or not give it at all.
"""

from collections.abc import Iterator, Sequence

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
from concordance.lab.synth.world import (
    ABSENT,
    FINDINGS,
    Booleans,
    Dice,
    Floats,
    Integers,
    World,
    sibling,
)

# Each kind of sentence: the share of notes that have one, and the ways to write it.
_RULED_OUT = (
    0.35,
    [
        "No evidence of {}.",
        "Rule out {}: tests negative.",
        "The work-up was negative for {}.",
        "Findings are not consistent with {}.",
        "On review, {} was excluded.",
    ],
)
_PAST = (
    0.4,
    ["PMH: {}.", "History of {}.", "Had {} 5 years ago.", "Past medical history:\n- {}\n"],
)
_FAMILY = (0.2, ["Family history of {}.", "FH: {}.", "Mother had {}.", "A brother has {}."])
_DIAGNOSIS = ["Diagnosis: {}.", "Dx: {}.", "Impression: {}.", "Treated for {}.", "Probable {}."]
_DENIALS = ["No {}", "Denies {}", "Negative for {}"]

_SYNONYM_SHARE = 0.4
_UNNAMED_SHARE = 0.1
_UNNAMED_SHARE_IF_CODED = 0.5
_CODED_SHARES = (0.0, 0.3, 0.8)  # hospitals take these in turn
_FINER_CODE_SHARE = 0.25
_NEW_CONDITION_SHARE = 0.2  # of a patient's later notes
_MOST_NOTES = 60  # for one patient


def realistic_notes(world: World, hospital: int) -> Iterator[Document]:
    """Yields the hospital's notes. The same world always gives the same ones."""
    size = world.sizes[hospital]
    for first in range(0, size, BLOCK):
        yield from _block(world, hospital, first, min(BLOCK, size - first))


def denials(world: World, conditions: Integers, shown: Integers, dice: Dice) -> list[str]:
    """For each case, a sentence of the findings that were looked for in vain, or nothing."""
    openings = dice.below(len(_DENIALS), len(conditions)).tolist()
    denied = world.denied(conditions, shown, dice).tolist()
    lists = (" or ".join(FINDINGS[each] for each in row if each != ABSENT) for row in denied)
    return [
        f" {_DENIALS[opening].format(listed)}." if listed else ""
        for opening, listed in zip(openings, lists, strict=True)
    ]


def _block(world: World, hospital: int, first: int, count: int) -> Iterator[Document]:
    dice = Dice(world.seed, 4, hospital, first)
    patients = _patients(count, dice)
    new_patient = np.diff(patients, prepend=-1) > 0
    episodes = np.cumsum(new_patient | (dice.uniform(count) < _NEW_CONDITION_SHARE)) - 1
    by_episode = dice.weighted(world.case_mix[hospital], count)
    conditions = by_episode[episodes]
    past, familial = (dice.weighted(world.case_mix[hospital], count)[patients] for _ in range(2))
    returning = episodes > episodes[new_patient][patients]
    past = np.where(returning, by_episode[episodes - 1], past)
    labels = recorded(conditions, dice)
    coded = dice.uniform(count) < _CODED_SHARES[hospital % len(_CODED_SHARES)]
    named_share = 1 - np.where(coded, _UNNAMED_SHARE_IF_CODED, _UNNAMED_SHARE)
    shown, opening = presentation(world, conditions, patients, dice)
    columns = [
        *opening,
        denials(world, conditions, shown, dice),
        _sentences(world, past, *_PAST, dice),
        _sentences(world, familial, *_FAMILY, dice),
        column(" {}", HISTORIES, dice.below(len(HISTORIES), count)[patients]),
        medication(count, dice),
        _sentences(world, sibling(conditions, dice), *_RULED_OUT, dice),
        _sentences(world, labels, named_share, _DIAGNOSIS, dice),
        column(" {}", PLANS, dice.below(len(PLANS), count)),
        instructions(world, conditions, dice),
    ]
    return map(
        Document,
        [f"n{number}" for number in range(first, first + count)],
        map("".join, zip(*columns, strict=True)),
        [f"p{each}" for each in (first + patients).tolist()],
        _codes(labels, coded, dice),
    )


def _patients(count: int, dice: Dice) -> Integers:
    """Each note's patient. Most patients have one note, and a few have dozens."""
    # The chance of n notes or more is 1 / n ** 1.5, found without a power that could round
    # differently on another machine.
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


def _codes(labels: Integers, coded: Booleans, dice: Dice) -> Iterator[tuple[str, ...]]:
    """Some are finer than the catalogue's, as I50.91 is finer than I50.9."""
    finer = dice.uniform(len(labels)) < _FINER_CODE_SHARE
    for label, has_code, digits in zip(
        labels.tolist(), coded.tolist(), finer.tolist(), strict=True
    ):
        yield (code(label) + "1" * digits,) if has_code else ()
