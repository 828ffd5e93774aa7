"""Synthetic labelled questions, and traffic that asks them."""

from collections.abc import Iterator
from itertools import count

import numpy as np

from concordance.lab.synth.vocabulary import DURATIONS, PEOPLE
from concordance.lab.synth.world import (
    ABSENT,
    FINDINGS,
    FORMS_PER_DISEASE,
    MIN_DISEASES,
    Dice,
    World,
    speciality_of,
)

_BLOCK = 500
_TRAFFIC_S = 60
_RATE_PER_S = 300
_HOT_QUESTIONS = 20
_HOT_SHARE = 0.3
_BURST_EVERY_S = 10
_BURST_FACTOR = 3


def questions(world: World, *, short: bool = False) -> Iterator[dict[str, object]]:
    """Endless distinct questions, all drawn alike. A `short` one omits and denies findings."""
    seen: set[str] = set()
    for block in count():
        dice = Dice(world.seed, 2, block)
        conditions = dice.weighted(world.prevalence, _BLOCK)
        shown = world.findings(conditions, dice)
        denied = world.denials(conditions, shown, dice) if short else [""] * _BLOCK
        if short:
            is_later = np.cumsum(shown != ABSENT, axis=1) > 2
            shown[is_later & (dice.uniform(*shown.shape) > world.told_share)] = ABSENT
        for condition, findings, denial in zip(conditions, shown, denied, strict=True):
            text = _wording([world.words[e] for e in findings if e != ABSENT], denial, dice)
            if text not in seen:
                seen.add(text)
                yield {
                    "question": text,
                    "candidates": _candidates(world, condition, dice),
                    "answer": world.names[condition],
                    "group": world.groups[condition],
                }


def brief_questions(world: World) -> Iterator[tuple[str, str]]:
    """Endless questions of only two to four findings, each with its answer."""
    for block in count():
        dice = Dice(world.seed, 7, block)
        conditions = dice.weighted(world.prevalence, _BLOCK)
        for condition, findings in zip(conditions, world.findings(conditions, dice), strict=True):
            told = [FINDINGS[each] for each in findings if each != ABSENT]
            yield _listed(told[: 2 + dice.below(3)]), world.names[condition]


def traffic(heldout: int, seed: int) -> Iterator[dict[str, object]]:
    """A minute of arrivals. Some go to a few hot questions, and every tenth second is a burst."""
    dice = Dice(seed, 3)
    rates = np.where(np.arange(1, _TRAFFIC_S + 1) % _BURST_EVERY_S == 0, _BURST_FACTOR, 1.0)
    total = _TRAFFIC_S * _RATE_PER_S
    times = np.sort(dice.weighted(rates, total) + dice.uniform(total))
    hot = dice.uniform(total) < _HOT_SHARE
    in_turn = (_HOT_QUESTIONS + np.cumsum(~hot)) % heldout
    indexes = np.where(hot, dice.below(min(_HOT_QUESTIONS, heldout), total), in_turn)
    for at_s, index in zip(times.tolist(), indexes.tolist(), strict=True):
        yield {"at_s": round(at_s, 4), "question_index": index}


def _listed(findings: list[str]) -> str:
    *others, last = dict.fromkeys(findings)
    return f"{', '.join(others)} and {last}" if others else last


def _wording(findings: list[str], denial: str, dice: Dice) -> str:
    person, duration = PEOPLE[dice.below(len(PEOPLE))], DURATIONS[dice.below(len(DURATIONS))]
    return f"{person} with {_listed(findings)} for {duration}.{denial} What is the likely cause?"


def _candidates(world: World, condition: int, dice: Dice) -> list[str]:
    """Every form of ten diseases, so that the list doesn't give the answer away."""
    diseases = np.arange(len(world.names) // FORMS_PER_DISEASE)
    answer = condition // FORMS_PER_DISEASE
    related = speciality_of(diseases) == speciality_of(diseases)[answer]
    distance = dice.uniform(len(diseases)) * np.where(related, 0.1, 1.0)
    distance[answer] = -1
    return sorted(
        world.names[disease * FORMS_PER_DISEASE + form]
        for disease in np.argsort(distance, kind="stable")[:MIN_DISEASES].tolist()
        for form in range(FORMS_PER_DISEASE)
    )
