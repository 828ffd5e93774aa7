"""An edition that reads a name otherwise puts in doubt every kind of case that had its answer."""

import hashlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.test_editions import answers, drawn, with_confirmed
from tests.hub.test_later_editions import plan_for, saved_at
from tests.hub.test_splits import BROAD, FILE, PART, TEXTS
from tests.hub.test_stored_cases import after, labelled

GOUT, ANAEMIA = Condition("gout", "M10"), Condition("anaemia", "D64")
PALE, SPLIT = drawn("pale", "anaemia"), {"thalassaemia": ["anaemia"]}
EXTRA = [LabelledQuestion("a swollen toe", "gout"), LabelledQuestion("a red knee", "gout")]


def named(condition, *synonyms):
    return replace(condition, synonyms=synonyms)


def rare(condition):
    return replace(condition, stratum="rare")


@pytest.mark.parametrize("is_added", [False, True])
@pytest.mark.parametrize(
    ("had", "keeps", "taken"),
    [
        ([], [], "D64.1"),
        (["thin blood"], [], "Thin blood"),
        (["thin blood"], ["thin blood"], "thin blood"),
        (["SNOMED|40108008"], [], "sct|40108008"),
    ],
)
def test_p1_a_name_that_goes_to_another_condition_splits_its_first(had, keeps, taken, is_added):
    first = after(
        None, questions=FILE, catalogue=[GOUT, named(ANAEMIA, *had), PART][: 3 - is_added]
    )
    edition = {"catalogue": [GOUT, named(ANAEMIA, *keeps), named(PART, taken)], "no_splits": True}
    with pytest.raises(HubRefusal, match="'anaemia' have 'thalassaemia'"):
        plan_for(first, **edition)
    stored = saved_at(100, first, questions=labelled(*TEXTS), **edition)
    assert with_confirmed(stored, [drawn("a sore toe", "gout")])[1].cases == 1
    with pytest.raises(HubRefusal, match="split 'anaemia'"):
        with_confirmed(stored, [PALE])


def test_p1_a_code_that_is_dropped_takes_its_patients_to_its_ancestor():
    first = after(None, questions=FILE, catalogue=[named(GOUT, "D64.1"), ANAEMIA])
    with pytest.raises(HubRefusal, match="'gout' have 'anaemia'"):
        plan_for(first, catalogue=[GOUT, ANAEMIA])


def test_names_that_move_no_patient_cost_nothing():
    first = after(None, questions=FILE, catalogue=[named(GOUT, "GA"), named(ANAEMIA, "GA")])
    for edition in (
        [named(GOUT, "GA", "M10.9"), named(ANAEMIA, "GA")],
        [named(GOUT, "GA"), ANAEMIA],
        [replace(GOUT, text="podagra"), ANAEMIA],
    ):
        plan = plan_for(first, catalogue=edition)
        assert not (plan.split or plan.adds_conditions)


@pytest.mark.parametrize(
    "edition",
    [
        {"catalogue": [GOUT, named(ANAEMIA, "D50")]},
        {"catalogue": [GOUT, named(ANAEMIA, "thin blood")]},
        {"catalogue": [GOUT, replace(ANAEMIA, id="D50")]},
        {"catalogue": [GOUT, ANAEMIA], "successors": {"D50": "anaemia"}},
    ],
)
def test_p1_unconfirmed_answers_are_charged_once_a_refused_name_has_an_answer(edition):
    first = after(None, questions=FILE, catalogue=[GOUT, ANAEMIA])
    sampled = [PALE, PALE._make([0, None, *PALE[2:]])]
    assert with_confirmed(first, sampled, regardless=True)[1].unconfirmed == 0
    assert with_confirmed(first, sampled, regardless=True, **edition)[1].unconfirmed == 1
    stored = saved_at(100, first, **edition)
    assert with_confirmed(stored, sampled, regardless=True)[1].unconfirmed == 1
    assert not plan_for(stored, **edition).adds_conditions


@pytest.mark.parametrize("origins", [SPLIT, {"thalassaemia": ["*"]}, {"*": ["anaemia"]}])
def test_p1_origins_correct_a_split_that_was_denied(origins):
    first, edition = after(None, questions=FILE, catalogue=BROAD), {"catalogue": [*BROAD, PART]}
    denied = saved_at(100, first, no_splits=True, **edition)
    with pytest.raises(HubRefusal, match="can't show which patients"):
        plan_for(denied, origins=origins, **edition)
    assert not plan_for(denied, questions=FILE, origins=origins, **edition).are_those_of(denied)
    stored = saved_at(200, denied, questions=labelled(*TEXTS), origins=origins, **edition)
    with pytest.raises(HubRefusal, match="give --since a later day"):
        with_confirmed(stored, [PALE])
    assert answers(after(stored, origins=origins, **edition)) == sorted(TEXTS)


@pytest.mark.parametrize("by_a_longer_list", [False, True])
def test_p1_diagnoses_confirmed_under_a_list_join_no_finer_catalogue(by_a_longer_list):
    stored, file = after(None, questions=FILE, default_candidates=[*TEXTS[:2]]), labelled(*TEXTS)
    assert with_confirmed(saved_at(100, stored, catalogue=BROAD), [PALE])[1].cases == 1
    if by_a_longer_list:
        stored = saved_at(50, stored, questions=file, default_candidates=[*TEXTS])
    with pytest.raises(HubRefusal, match="give --since a later day"):
        with_confirmed(saved_at(100, stored, questions=file, catalogue=[*BROAD, PART]), [PALE])


def test_origins_may_be_in_the_default_list():
    first = after(None, questions=FILE, default_candidates=[*TEXTS[:2]])
    edition = {"questions": labelled(*TEXTS), "catalogue": [*BROAD, PART]}
    assert plan_for(first, origins=SPLIT, **edition).split == {"anaemia"}
    assert not plan_for(first, no_splits=True, **edition).split


def test_p1_an_unknown_origin_may_have_split_the_extra_cases_answers():
    old = [rare(GOUT), ANAEMIA]
    first = after(None, questions=FILE, catalogue=old, extra_questions=EXTRA)
    edition = {"questions": FILE, "catalogue": [*old, PART], "origins": {"thalassaemia": ["*"]}}
    with pytest.raises(HubRefusal, match="again with --extra"):
        plan_for(first, **edition)
    assert len(plan_for(first, extra_questions=EXTRA, **edition).extra) == 2


@pytest.mark.parametrize("grown", [[rare(GOUT), rare(PART)], [rare(named(GOUT, "D56")), PART]])
def test_p1_the_same_extra_cases_do_not_stand_for_a_stratum_that_has_grown(grown):
    first = after(
        None, questions=FILE, catalogue=[rare(GOUT), ANAEMIA, PART], extra_questions=EXTRA
    )
    edition = {"catalogue": [*grown, ANAEMIA]}
    with pytest.raises(HubRefusal, match="mostly the stored ones"):
        plan_for(first, extra_questions=EXTRA, **edition)
    wider = [
        *EXTRA,
        LabelledQuestion("pale since birth", "D56" if grown[0].synonyms else PART.text),
    ]
    assert len(plan_for(first, extra_questions=wider, **edition).extra) == 3
    assert len(plan_for(first, extra_questions=EXTRA, force=True, **edition).extra) == 2


@pytest.mark.parametrize(
    ("answer", "both"),
    [
        ("271737000", {"group": "271737000"}),
        ("SNOMED|271737000", {"group": "271737000"}),
        ("Blood disorders", {"group": "blood disorders"}),
        ("D50.9", {"synonyms": ("D50",)}),
    ],
)
def test_p1_an_answer_that_stands_for_several_conditions_costs_a_rank(answer, both):
    catalogue = [GOUT, replace(ANAEMIA, **both), replace(PART, **both)]
    plan = plan_for(None, questions=labelled(*TEXTS, answer, "J10"), catalogue=catalogue)
    assert (plan.lacking, plan.terms.count("broad")) == (2, 1)


def test_p1_diagnoses_that_were_confirmed_under_a_wrong_map_end_with_it():
    first = after(None, questions=labelled(*TEXTS), catalogue=[*BROAD, PART])
    wrong = saved_at(100, first, catalogue=BROAD, successors={"thalassaemia": "gout"})
    right = {"catalogue": BROAD, "successors": {"thalassaemia": "anaemia"}}
    stored = saved_at(200, wrong, questions=labelled(*TEXTS), **right)
    with pytest.raises(HubRefusal, match="split 'gout'"):
        with_confirmed(stored, [drawn("pale since birth", "gout")._replace(time_ms=150)])
    assert plan_for(stored, **right).are_those_of(stored)


def test_p1_cases_do_not_stay_under_a_condition_that_has_given_up_their_code():
    first = after(None, questions=labelled("gout", "D56"), catalogue=[GOUT, named(ANAEMIA, "D56")])
    with pytest.raises(HubRefusal, match="'anaemia' have 'D56'"):
        plan_for(first, catalogue=[GOUT, ANAEMIA])


def test_an_abbreviation_with_a_digit_is_no_dropped_code():
    first = after(None, questions=FILE, catalogue=[GOUT, named(ANAEMIA, "T2DM")])
    assert not plan_for(first, catalogue=[GOUT, ANAEMIA]).split
    assert not plan_for(first, catalogue=[GOUT], successors={"anaemia": "gout"}).split


def test_p1_a_snomed_id_that_names_no_system_can_move_too():
    def edition(*ids):
        return [replace(each, id=id) for each, id in zip((GOUT, ANAEMIA), ids, strict=True)]

    first = after(None, questions=FILE, catalogue=edition("90560007", "40108008"))
    with pytest.raises(HubRefusal, match="can't show which patients"):
        plan_for(first, catalogue=edition("40108008", "271737000"))


def test_true_origins_may_be_given_again_though_no_case_has_the_part():
    edition = {"catalogue": [*BROAD, PART], "origins": SPLIT}
    stored = saved_at(100, after(None, questions=FILE, catalogue=BROAD), questions=FILE, **edition)
    assert plan_for(stored, **edition).are_those_of(stored)


def without_its_synonym():
    """The second edition drops it, and the third renames its condition."""
    catalogue = [GOUT, named(ANAEMIA, "thin blood"), PART]
    first = after(None, questions=labelled("gout", "thin blood"), catalogue=catalogue)
    second = saved_at(100, first, catalogue=[GOUT, ANAEMIA, PART])
    return saved_at(200, second, catalogue=[GOUT, replace(ANAEMIA, text="anemia"), PART])


@pytest.mark.parametrize(
    ("others", "successors"),
    [
        ([named(PART, "Thin blood")], {}),
        ([PART, Condition("thin blood")], {}),
        ([PART], {"thin blood": "thalassaemia"}),
    ],
    ids=["synonym", "condition", "map"],
)
def test_p1_a_synonym_cannot_move_unseen_over_several_editions(others, successors):
    stored = saved_at(300, without_its_synonym())
    catalogue = [GOUT, replace(ANAEMIA, text="anemia"), *others]
    edition = {"catalogue": catalogue, "successors": successors, "no_splits": True}
    with pytest.raises(HubRefusal, match="'anemia' have"):
        plan_for(stored, **edition)
    stored = saved_at(400, stored, questions=labelled("gout", "anemia"), **edition)
    assert plan_for(stored, **edition).are_those_of(stored)
    with pytest.raises(HubRefusal, match="split 'anemia'"):
        with_confirmed(stored, [PALE])


def test_a_dropped_synonym_may_come_back_to_its_own_condition():
    back = named(replace(ANAEMIA, text="anemia"), "thin blood")
    plan = plan_for(without_its_synonym(), catalogue=[GOUT, back, PART])
    assert not plan.split and not plan.history.dropped


@pytest.mark.parametrize("origin", ["anaemia", "*"])
@pytest.mark.parametrize("part", ["favism", "*"])
def test_p1_a_second_part_of_a_split_condition_may_be_stated_late(part, origin):
    first = after(None, questions=FILE, catalogue=BROAD)
    edition = {"catalogue": [*BROAD, PART, Condition("favism")], "no_splits": True}
    one, file = {"thalassaemia": [origin]}, labelled(*TEXTS)
    stored = saved_at(100, first, questions=file, origins=one, **edition)
    assert plan_for(stored, origins=one, **edition).are_those_of(stored)
    both = one | {part: [origin]}
    with pytest.raises(HubRefusal, match="can't show which patients"):
        plan_for(stored, origins=both, **edition)
    for before in first, stored:
        mended = saved_at(200, before, questions=file, origins=both, **edition)
        assert plan_for(mended, origins=both, **edition).are_those_of(mended)


def test_a_calibration_with_dropped_synonyms_and_parts_keeps_its_bytes():
    (path,) = (Path(__file__).parents[1] / "samples/calibration-3-parts").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    assert stored.history.dropped == (("thin blood", "anemia"),)
    assert stored.history.parts == (("favism", "anemia"),)


@pytest.mark.parametrize("moves_first", [False, True])
@pytest.mark.parametrize("text", ["anaemia", "anemia"])
def test_p1_a_synonym_cannot_move_unseen_while_its_condition_is_away(text, moves_first):
    catalogue = [GOUT, named(ANAEMIA, "thin blood"), PART]
    first = after(None, questions=labelled(*["gout"] * 9, "thin blood"), catalogue=catalogue)
    away = saved_at(100, first, catalogue=[GOUT, PART])
    back, taker = replace(ANAEMIA, text=text), named(PART, "thin blood")
    assert not plan_for(
        away, catalogue=[GOUT, named(back, "thin blood"), PART], no_splits=True
    ).split
    if moves_first:
        away = saved_at(200, away, catalogue=[GOUT, taker])
    edition = {"catalogue": [GOUT, back, taker], "no_splits": True}
    with pytest.raises(HubRefusal, match=f"'{text}' have 'thalassaemia'"):
        plan_for(away, **edition)
    stored = saved_at(300, away, questions=labelled("gout", text), **edition)
    assert plan_for(stored, **edition).are_those_of(stored) and not stored.history.dropped
