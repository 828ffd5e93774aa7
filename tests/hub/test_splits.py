"""A part that is split from a condition can look like any new one, so the operator must say."""

import pytest
from msgspec.structs import replace

from concordance.files.questions import read_origins
from concordance.files.streams import UnreadableFile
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
        ("M10.9", "I50.0", "I50.1"),  # the broad condition has a narrow code
        ("M10.9", "R51.9", "G44.2"),  # the part is in another chapter
        ("M10.9", "D57.40", "D57.1"),
    ],
)
def test_p1_stored_cases_are_refused_where_an_added_condition_may_be_a_part(ids):
    edition = list(map(Condition, TEXTS, ids))
    stored = after(None, questions=FILE, catalogue=edition[:2])
    finer = {"questions": [LabelledQuestion("pale since birth", "thalassaemia")], "add": True}
    with_one_waiting = after(stored, questions=[*FILE, *finer["questions"]])
    file, split = {"questions": labelled(*TEXTS)}, {"thalassaemia": ["anaemia"]}
    for before, request in (stored, {}), (stored, finer), (stored, file), (with_one_waiting, {}):
        with pytest.raises(HubRefusal, match=r"'thalassaemia'.* --no-splits"):
            plan_for(before, catalogue=edition, **request)
    assert answers(after(stored, catalogue=edition, no_splits=True)) == answers(stored)
    with pytest.raises(HubRefusal, match="'anaemia' have 'thalassaemia'"):
        plan_for(stored, catalogue=edition, origins=split)
    assert answers(after(stored, catalogue=edition, origins=split, **file)) == sorted(TEXTS)


def test_codes_that_nest_overrule_the_operators_word():
    first = [Condition("gout", "M10.9"), HEART]
    stored = after(None, questions=labelled("gout", "I50"), catalogue=first)
    with pytest.raises(HubRefusal, match="'heart failure' have 'left failure'"):
        plan_for(stored, catalogue=[*first, LEFT], no_splits=True)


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
    plan = plan_for(stored, catalogue=edition, questions=labelled(*TEXTS), no_splits=True)
    assert "anaemia" in plan.split


def test_p1_an_abbreviation_does_not_pass_for_a_code():
    first = [Condition("diabetes", "E14.9")]
    stored = after(None, questions=labelled("diabetes"), catalogue=first)
    with pytest.raises(HubRefusal, match="--no-splits"):
        plan_for(stored, catalogue=[*first, Condition("type 2 diabetes", synonyms=("T2DM",))])


def test_p1_a_relabelled_file_does_not_vouch_for_cases_that_were_confirmed_before_it():
    first, case = after(None, questions=FILE, catalogue=BROAD), drawn("pale", "anaemia")
    edition = {"catalogue": [*BROAD, PART], "questions": labelled(*TEXTS)}
    unknown = {"origins": {"thalassaemia": ["*"]}}
    with pytest.raises(HubRefusal, match="Name each origin"):
        with_confirmed(first, [case], **edition, **unknown)
    with pytest.raises(HubRefusal, match="which patients have 'thalassaemia'"):
        plan_for(first, catalogue=edition["catalogue"], **unknown)
    assert with_confirmed(saved_at(100, first, no_splits=True, **edition), [case])[1].cases == 1
    stored = saved_at(100, first, **edition, **unknown)
    for request in {}, {"catalogue": [*BROAD, PART, Condition("pox")], "no_splits": True}:
        stored = saved_at(200, stored, **request)
        with pytest.raises(HubRefusal, match="give --since a later day"):
            with_confirmed(stored, [case._replace(time_ms=99)])
        assert with_confirmed(stored, [case._replace(time_ms=100)])[1].cases == 1


def test_a_stated_split_costs_only_the_confirmed_cases_of_that_condition():
    first = after(None, questions=FILE, catalogue=BROAD)
    edition = {"catalogue": [*BROAD, PART, Condition("pox")], "questions": labelled(*TEXTS)}
    stored = saved_at(100, first, origins={"thalassaemia": ["Anaemia"]}, no_splits=True, **edition)
    assert with_confirmed(stored, [drawn("a sore toe", "gout")])[1].cases == 1
    with pytest.raises(HubRefusal, match="split 'anaemia'"):
        with_confirmed(stored, [drawn("pale", "anaemia")])
    assert not plan_for(stored, origins={"thalassaemia": ["anaemia"]}, **edition).split


def test_a_case_that_waits_under_a_stated_origin_costs_a_rank_from_then_on():
    first = after(None, questions=FILE, catalogue=BROAD[:1])
    assert plan_for(first, catalogue=[BROAD[0], PART], no_splits=True).terms.count("broad") == 0
    edition = {"catalogue": [BROAD[0], PART], "origins": {"thalassaemia": ["anaemia"]}}
    assert plan_for(first, **edition).terms.count("broad") == 1
    assert plan_for(saved_at(100, first, **edition)).terms.count("broad") == 1


def test_extra_cases_of_a_condition_that_is_split_must_be_given_again():
    rare, extra = [BROAD[0], replace(BROAD[1], stratum="rare")], LabelledQuestion("pale", "anaemia")
    first = after(None, questions=FILE, catalogue=rare, extra_questions=[extra])
    with pytest.raises(HubRefusal, match="again with --extra"):
        plan_for(first, questions=FILE, catalogue=[*rare, PART], origins={"*": ["anaemia"]})


@pytest.mark.parametrize("origins", [{"typo": []}, {"thalassaemia": ["typo"]}])
def test_an_origin_that_names_no_condition_is_refused(origins):
    first = after(None, questions=FILE, catalogue=BROAD)
    with pytest.raises(HubRefusal, match="'typo'"):
        plan_for(first, questions=FILE, catalogue=[*BROAD, PART], origins=origins, no_splits=True)


def test_the_lines_that_a_refusal_asks_for_are_read(tmp_path):
    first, path = after(None, questions=FILE, catalogue=BROAD), tmp_path / "origins.csv"
    edition = {"catalogue": [*BROAD, PART, Condition("pox, small")], "questions": FILE}
    with pytest.raises(HubRefusal, match="adds 'pox, small', 'thalassaemia', with no") as refusal:
        plan_for(first, **edition)
    header, new, part, unknown, others = str(refusal.value).split("`")[1::2]
    for line, split in (new, set()), (part.replace("EARLIER", "gout"), {"gout"}), (unknown, {""}):
        path.write_text(f"{header}\n{line}\n{others},New")
        assert plan_for(first, origins=read_origins(path), **edition).split == split
    for lines, cause in (f"{new}\n{unknown}", "both new and split"), (f"{new}\npox,", "its origin"):
        path.write_text(f"{header}\n{lines}")
        with pytest.raises(UnreadableFile, match=f"line 3.*{cause}"):
            read_origins(path)


@pytest.mark.parametrize("name", ["Iron-deficiency anaemia", "Anaemia, aplastic", "Acute podagra"])
@pytest.mark.parametrize("word", [{"no_splits": True}, {"origins": {"*": []}}])
def test_p1_a_word_for_all_does_not_cover_what_is_named_as_a_part(name, word):
    old = [Condition("gout", synonyms=("podagra",)), Condition("anaemia")]
    stored, edition = after(None, questions=FILE, catalogue=old), [*old, Condition(name)]
    with pytest.raises(HubRefusal, match="reads like a kind of"):
        plan_for(stored, catalogue=edition, **word)
    assert answers(after(stored, catalogue=edition, origins={name: []})) == answers(stored)


def test_p1_a_synonym_that_becomes_a_condition_is_a_split_whatever_is_stated():
    old = [Condition("gout"), Condition("anaemia", synonyms=("thalassaemia",))]
    stored = after(None, questions=FILE, catalogue=old)
    with pytest.raises(HubRefusal, match="'anaemia' have 'thalassaemia'"):
        plan_for(stored, catalogue=[*BROAD, PART], origins={"thalassaemia": []})
