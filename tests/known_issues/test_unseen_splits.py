"""Stored cases ought not to keep an answer that their patients may no longer have."""

import pytest

from concordance.hub.refusal import HubRefusal
from concordance.wire.catalogue import Condition
from tests.hub.test_changed_meanings import ANAEMIA, GOUT, SPLIT, named
from tests.hub.test_later_editions import plan_for, saved_at
from tests.hub.test_splits import BROAD, FILE, PART, TEXTS
from tests.hub.test_stored_cases import after, labelled
from tests.known_issues.showing import known, the_fault


@known("a calibration keeps no former synonyms")
def test_a_synonym_cannot_move_unseen_in_two_editions():
    catalogue = [GOUT, named(ANAEMIA, "thin blood"), PART]
    first = after(None, questions=labelled("gout", "thin blood"), catalogue=catalogue)
    with the_fault(pytest.fail.Exception), pytest.raises(HubRefusal, match="'anaemia' have"):
        second = saved_at(100, first, catalogue=[GOUT, ANAEMIA, PART])
        plan_for(second, catalogue=[GOUT, ANAEMIA, named(PART, "thin blood")])


@known("a calibration keeps which conditions were split, but not into what")
def test_a_second_part_of_a_split_condition_may_be_stated_late():
    first = after(None, questions=FILE, catalogue=BROAD)
    edition = {"catalogue": [*BROAD, PART, Condition("favism")], "no_splits": True}
    stored = saved_at(100, first, questions=labelled(*TEXTS), origins=SPLIT, **edition)
    refused = pytest.raises(HubRefusal, match="'anaemia' have 'favism'")
    with the_fault(pytest.fail.Exception), refused:
        plan_for(stored, origins=SPLIT | {"favism": ["anaemia"]}, **edition)
