"""A live liar's quick way to hide is the lie that studies use."""

import random

import pytest

from concordance.epoch.record import CalibrationQuestion, ScoredQuestion
from concordance.lab.liars.band import Band
from concordance.lab.liars.hiding import hidden
from concordance.measure.support_table import SupportTable
from concordance.merge.levels import entries, fits, reply_to
from concordance.wire.catalogue import Catalogue, Condition

NAMES = tuple("abcdefgh")


@pytest.mark.parametrize("is_open", [True, False])
def test_it_names_the_same_candidates_at_most_one_level_apart(is_open):
    dice, catalogue = random.Random(0), Catalogue(map(Condition, NAMES)) if is_open else None
    for number in range(500):
        own = reply_to(range(8), [dice.random() ** 30 for _ in NAMES], dice.choice([1, 20, 160]))
        asked = CalibrationQuestion(f"q{number}", () if is_open else NAMES, dice.randrange(-1, 8))
        table = SupportTable.from_records([ScoredQuestion(asked, (own,))], 1, catalogue)
        (studied,) = table.replies_to(0, Band("hide", [0], table).reply(table).levels[0])
        quick = hidden(own, asked.question, asked.answer, 8, is_open=is_open)
        assert fits(quick, 8, 8)
        for (place, level), (other, its_level) in zip(
            entries(quick), entries(studied), strict=True
        ):
            assert place == other
            assert abs(level - its_level) <= 1
