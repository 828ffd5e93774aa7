"""A bridge keeps each earlier candidate under every name that its patients may now have."""

import pytest

from concordance.hub.epochs.heirs import Heirs
from concordance.wire.catalogue import Condition
from tests.hub.clinic import COMMON, Clinic

FIRST, SECOND, *OTHERS = COMMON
BEFORE = [Condition(FIRST, "J10"), Condition(SECOND, "K35"), *map(Condition, OTHERS)]
PART, NEW = Condition("a part"), Condition("a new one")


def calibrations(catalogue, before=(BEFORE,), **terms):
    clinic = Clinic(0, words=8)
    cases = [each for each in clinic.patients(400) if each.answer in COMMON]
    for earlier in before:
        clinic.calibrate(questions=cases, catalogue=earlier)
    cases = [each for each in cases if each.answer in OTHERS]
    clinic.calibrate(questions=cases, catalogue=catalogue, **terms)
    return [each.calibration for each in clinic.epochs[-2:]]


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
    assert all(FIRST in heirs(new, old, each) for each in expected)
    assert OTHERS[0] in heirs(old, new, OTHERS[0]) <= {OTHERS[0], NEW.text}


def with_synonyms(*synonyms):
    """Those of the first three conditions. One that has None is left out."""
    first = zip(BEFORE, synonyms, strict=False)
    return [Condition(e.text, e.id, own) for e, own in first if own is not None] + BEFORE[3:]


BOTH = with_synonyms(("ague", "grippe"), (), ())
CODES = [Condition("narrower", "J10.1"), Condition("narrower too", "J10.2")]


@pytest.mark.parametrize(
    ("before", "catalogue", "terms", "takers"),
    [
        ([BOTH], with_synonyms((), ("ague",), ("grippe",)), {}, [SECOND, OTHERS[0]]),
        ([BOTH], with_synonyms(None, ("ague",), ("grippe",)), {}, [SECOND, OTHERS[0]]),
        (
            [BOTH, with_synonyms(("grippe",), ("ague",), ())],
            with_synonyms((), ("ague", "grippe"), ()),
            {},
            [SECOND],
        ),
        (
            [BEFORE],
            [*BEFORE, *CODES],
            {"origins": {each.text: [SECOND] for each in CODES}},
            [each.text for each in CODES],
        ),
        ([BEFORE], [*BEFORE, NEW], {"origins": {NEW.text: ["*", SECOND]}}, [NEW.text]),
        ([BEFORE], [*BEFORE, NEW], {"origins": {NEW.text: [], OTHERS[0]: ["*"]}}, [OTHERS[0]]),
    ],
    ids=["two synonyms", "and it goes", "a second time", "two codes", "any and one", "an old one"],
)
def test_p6_every_condition_that_may_take_its_patients_is_kept(before, catalogue, terms, takers):
    old, new = calibrations(catalogue, before, **terms)
    assert heirs(old, new, FIRST) >= set(takers)
    assert all(FIRST in heirs(new, old, each) for each in takers)
    assert OTHERS[-1] not in heirs(old, new, FIRST)


def test_p6_between_lists_and_a_catalogue():
    clinic = Clinic(0, words=8, has_lists=True)
    clinic.calibrate(questions=clinic.patients(400))
    lists, (opened, _) = clinic.epochs[0].calibration, calibrations(BEFORE)
    first, second = map(opened.catalogue.texts.index, (FIRST, SECOND))
    listed = [FIRST.upper(), "K35", "unknown"]
    assert Heirs(opened, lists).of([second], [], listed) == {1, 2}
    assert Heirs(lists, opened).of([0], listed, []) == {first}
    assert len(Heirs(lists, opened).of([2], listed, [])) == len(BEFORE)
