"""A bridge keeps each earlier candidate under every name that its patients may now have."""

import pytest

from concordance.hub.epochs.heirs import Heirs
from concordance.wire.catalogue import Condition
from tests.hub.clinic import COMMON, Clinic

FIRST, SECOND, *OTHERS = COMMON
BEFORE = [Condition(FIRST, "J10"), Condition(SECOND, "K35"), *map(Condition, OTHERS)]
PART, NEW = Condition("a part"), Condition("a new one")


def calibrations(catalogue, **terms):
    clinic = Clinic(0, words=8)
    cases = [each for each in clinic.patients(400) if each.answer in COMMON]
    clinic.calibrate(questions=cases, catalogue=BEFORE)
    cases = [each for each in cases if each.answer in OTHERS]
    clinic.calibrate(questions=cases, catalogue=catalogue, **terms)
    return [each.calibration for each in clinic.epochs]


def heirs(earlier, bridge, text):
    kept = [earlier.catalogue.texts.index(text)]
    return {bridge.catalogue.texts[at] for at in Heirs(earlier, bridge).of(kept, [], [])}


@pytest.mark.parametrize(
    ("catalogue", "terms", "expected"),
    [
        (BEFORE[1:], {}, set()),
        ([Condition("renamed", "J10"), *BEFORE[1:]], {}, {"renamed"}),
        (BEFORE[1:], {"successors": {FIRST: SECOND}}, {SECOND}),
        ([*BEFORE, NEW], {"no_splits": True}, {FIRST}),
        ([*BEFORE, PART], {"origins": {PART.text: [FIRST]}}, {FIRST, PART.text}),
        ([*BEFORE, Condition("narrower", "J10.1")], {"no_splits": True}, {FIRST, "narrower"}),
        ([*BEFORE, NEW], {"origins": {NEW.text: ["*"]}}, {FIRST, NEW.text}),
    ],
    ids=["dropped", "renamed", "merged", "added", "split", "split by code", "perhaps split"],
)
def test_p6_in_a_new_edition_and_after_a_revert(catalogue, terms, expected):
    old, new = calibrations(catalogue, **terms)
    assert heirs(old, new, FIRST) == expected
    assert all(FIRST in heirs(new, old, each) for each in expected if each != NEW.text)
    assert OTHERS[0] in heirs(old, new, OTHERS[0]) <= {OTHERS[0], NEW.text}


def test_p6_between_lists_and_a_catalogue():
    clinic = Clinic(0, words=8, has_lists=True)
    clinic.calibrate(questions=clinic.patients(400))
    lists, (opened, _) = clinic.epochs[0].calibration, calibrations(BEFORE)
    first, second = map(opened.catalogue.texts.index, (FIRST, SECOND))
    listed = [FIRST.upper(), "K35", "unknown"]
    assert Heirs(opened, lists).of([second], [], listed) == {1, 2}
    assert Heirs(lists, opened).of([0], listed, []) == {first}
    assert len(Heirs(lists, opened).of([2], listed, [])) == len(BEFORE)
