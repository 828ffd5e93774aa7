"""Where no ramp can bound an attack, one is still chosen that bears a few stalled nodes."""

import numpy as np

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.hub.muting import ramps
from concordance.merge.ramps import NO_CAP, sloped
from tests.hub.muting.test_ramps import NODES, epoch
from tests.replies import pack

CHOICES = 200
STEPS = tuple((NO_CAP, sloped(level, 8), ramps.MOST_PARTS) for level in (64, 92))


def scored(count, seed, faint=27, knowing=6, loud=0):
    """Most answers are plain to all. A few hospitals know the rest, and three more suspect them.

    The first `loud` ones also back ten candidates at random.
    """
    dice, texts = np.random.default_rng(seed), tuple(map(str, range(CHOICES)))
    for number in range(count):
        answer, *rivals = dice.permutation(CHOICES)[: faint + 1].tolist()
        weights = np.zeros((NODES, CHOICES))
        weights[:, rivals] = 0.001
        weights[:, answer] = 1
        if dice.random() < 0.1:
            weights[:-knowing, answer], weights[:-knowing, rivals[0]] = 0, 1
            weights[-knowing - 3 : -knowing, answer] = 0.001
        if loud:
            weights[:loud, dice.permutation(CHOICES)[:10]] = 1
        asked = CalibrationQuestion(f"case {number}", texts, answer)
        yield ScoredQuestion(asked, tuple(map(pack, weights)))


def test_two_stalled_nodes_do_not_fill_the_sets_where_a_longer_ramp_would_bear_them(monkeypatch):
    monkeypatch.setattr(ramps, "_ALL_CHOICES", STEPS)
    _, rule = epoch(tuple(scored(2000, 0)))
    sets = [rule.decide([None, None, *each.replies[2:]], CHOICES) for each in scored(200, 1)]
    assert np.mean([len(each) for each in sets]) < CHOICES / 4


def test_a_discount_does_not_bring_back_the_ramp_under_which_stalls_fill_the_sets(monkeypatch):
    """Without the loud nodes, the shorter ramp's sets hold 1 when calm, and all under stalls."""
    monkeypatch.setattr(ramps, "_ALL_CHOICES", STEPS)
    hospitals = {"faint": 12, "knowing": 5, "loud": 4}
    record, rule = epoch(tuple(scored(2000, 0, **hospitals)))
    later = scored(200, 1, **hospitals)
    sets = [rule.decide([*each.replies[:-2], None, None], CHOICES) for each in later]
    assert np.mean([len(each) for each in sets]) < 15  # the answer and its faint rivals are 13
    assert set(record.discounted) == set("0123")
