"""Liars that withhold some of their replies, against the saving that a hub really asks for."""

import math

import numpy as np
import pytest

from concordance.hub.muting.policy import DOWN_AFTER_S
from tests.hub.muting.stage import (
    HONEST,
    HONEST_NAMES,
    LIAR_NAMES,
    NOT_ASKED,
    Stage,
    each_setting,  # noqa: F401
)
from tests.lab.made_up_scores import LIARS

TURN = np.arange(100)


def together(is_withheld):
    return lambda asked, review: dict.fromkeys(
        LIARS, np.where(is_withheld(asked, review), math.inf, 3)
    )


WAYS = {
    **{
        f"{percent}%": together(lambda *_, percent=percent: percent > TURN)
        for percent in (1, 5, 20, 50, 100)
    },
    "one topic": together(lambda asked, _: asked.support.sum(axis=1).argmax(axis=1) == 0),
    "in pulses": together(lambda _, review: review % 8 < 2),
    "in turns": lambda *_: {
        node: np.where(at == TURN % len(LIARS), math.inf, 3) for at, node in enumerate(LIARS)
    },
    "alone, and dropping out": lambda *_: {LIARS[0]: np.where(TURN % 10, math.inf, NOT_ASKED)},
}


@pytest.mark.parametrize("way", WAYS)
def test_they_are_muted_or_add_at_most_two_fifths_to_the_sets_that_muting_would_give(way):
    stage, sizes = Stage(), []
    for review in range(32):
        asked = stage.fresh(100)
        batch, rule = stage.observe(asked, slow=WAYS[way](asked, review)), stage.rule(stage.record)
        sizes.append([len(rule.decide(e.question.replies, e.question.choices)) for e in batch])
        stage.review_all(batch)
    assert set(stage.muted) <= set(LIAR_NAMES)
    least = stage.consortium.mean_size(stage.heldout, frozenset(LIARS))
    assert np.mean(sizes[-8:]) <= 1.4 * least


def test_a_node_that_is_away_neither_hides_a_flood_nor_is_taken_for_part_of_it():
    stage = Stage()
    stage.away = HONEST[:1]
    for _ in range(2 * round(DOWN_AFTER_S)):
        stage.review(stage.fresh(300), stage.band("flood", LIARS[:2]), {HONEST[0]: NOT_ASKED})
    causes = {each.name: each.cause for each in stage.record.muted}
    assert causes.pop(HONEST_NAMES[0], "stalling") == "stalling"
    assert causes == dict.fromkeys(LIAR_NAMES[:2], "swelling")
