"""With no codes, a part that is split from a condition looks like any other new condition."""

import pytest

from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.test_editions import answers, drawn, with_confirmed
from tests.hub.test_later_editions import HEART, LEFT, plan_for, saved_at
from tests.hub.test_stored_cases import after, labelled

TEXTS = "gout", "anaemia", "thalassaemia"
*BROAD, PART = map(Condition, TEXTS)
FILE = labelled("gout", "gout", "anaemia")


@pytest.mark.parametrize(
    "ids",
    [
        (None, None, None),
        ("1", "2", "3"),
        ("SNOMED|90560007", "SNOMED|271737000", "SNOMED|40108008"),
        ("M10", None, "D56"),
        ("M10", "D64", None),
        ("274.9", "285.9", "D56"),
        ("C101", "C102", "C103"),
        ("D01", "D02", "D03"),
        ("ICD10|M10", "ICD10|D55-D59", "ICD10|D56.1"),
        ("ICD9|274", "ICD9|280-285", "ICD9|282.4"),
        ("M10.9", "D64.9", "D64.1"),
        ("ICD10|M10", "ICD10|D64.89", "ICD10|D64.1"),
        ("ICD10|M10", "ICD10|D57.40", "ICD10|D57.41"),
        ("274.9", "285.9", "285.1"),
        ("READ|C34..", "READ|D21z.", "READ|D210."),
        ("M10.9", "D64.9", "D56.1"),
        ("274.0", "285.9", "282.4"),
        ("READ|C34..", "READ|D21z.", "READ|D104."),
    ],
)
def test_p1_stored_cases_are_refused_where_an_added_condition_may_be_a_part(ids):
    edition = list(map(Condition, TEXTS, ids))
    stored = after(None, questions=FILE, catalogue=edition[:2])
    finer = {"questions": [LabelledQuestion("pale since birth", "thalassaemia")], "add": True}
    with_one_waiting = after(stored, questions=[*FILE, *finer["questions"]])
    for before, request in (stored, {}), (stored, finer), (with_one_waiting, {}):
        with pytest.raises(HubRefusal, match=r"'thalassaemia'.* --no-splits"):
            plan_for(before, catalogue=edition, **request)
    assert answers(after(stored, catalogue=edition, no_splits=True)) == answers(stored)
    assert answers(after(stored, catalogue=edition, questions=labelled(*TEXTS))) == sorted(TEXTS)


def test_codes_that_nest_need_no_word_from_the_operator_and_overrule_it():
    first = [Condition("gout", "M10.9"), HEART]
    stored = after(None, questions=labelled("gout", "I50"), catalogue=first)
    assert not plan_for(stored, catalogue=[*first, Condition("thalassaemia", "D56")]).split
    with pytest.raises(HubRefusal, match="'heart failure' have 'left failure'"):
        plan_for(stored, catalogue=[*first, LEFT], no_splits=True)


@pytest.mark.parametrize("ids", [("M10.9", "D56.0", "D56.1"), ("M10.9", "D57.40", "D57.1")])
def test_a_sibling_of_a_specific_code_needs_no_word_from_the_operator(ids):
    edition = list(map(Condition, TEXTS, ids))
    stored = after(None, questions=FILE, catalogue=edition[:2])
    assert not plan_for(stored, catalogue=edition).split


@pytest.mark.parametrize(
    "ids", [(None,) * 3, ("1", "2", "3"), ("SNOMED|4", "SNOMED|5", "SNOMED|6")]
)
@pytest.mark.parametrize("code", ["ICD10|D64.1", "D64.1", "ICD10|D64"])
@pytest.mark.parametrize("gout", ["ICD10|M10", "ICD10|D64"])
def test_p1_a_split_shows_in_codes_that_are_not_the_ids(ids, code, gout):
    edition = list(map(Condition, TEXTS, ids, [(gout,), ("ICD10|D64",), (code,)]))
    stored = after(None, questions=labelled("anaemia"), catalogue=edition[:2])
    with pytest.raises(HubRefusal, match="'anaemia' have 'thalassaemia'"):
        plan_for(stored, catalogue=edition, no_splits=True)
    assert "anaemia" in plan_for(stored, catalogue=edition, questions=labelled(*TEXTS)).split


def test_p1_an_abbreviation_does_not_pass_for_a_code():
    first = [Condition("diabetes", "E14.9")]
    stored = after(None, questions=labelled("diabetes"), catalogue=first)
    with pytest.raises(HubRefusal, match="--no-splits"):
        plan_for(stored, catalogue=[*first, Condition("type 2 diabetes", synonyms=("T2DM",))])


def test_p1_a_relabelled_file_does_not_vouch_for_cases_that_were_confirmed_before_it():
    first, case = after(None, questions=FILE, catalogue=BROAD), drawn("pale", "anaemia")
    edition = {"catalogue": [*BROAD, PART], "questions": labelled(*TEXTS)}
    with pytest.raises(HubRefusal, match="--no-splits"):
        with_confirmed(first, [case], **edition)
    assert with_confirmed(saved_at(100, first, no_splits=True, **edition), [case])[1].cases == 1
    stored = saved_at(100, first, **edition)
    for request in {}, {"catalogue": [*BROAD, PART, Condition("pox")], "no_splits": True}:
        stored = saved_at(200, stored, **request)
        with pytest.raises(HubRefusal, match="give --since a later day"):
            with_confirmed(stored, [case._replace(time_ms=99)])
        assert with_confirmed(stored, [case._replace(time_ms=100)])[1].cases == 1
