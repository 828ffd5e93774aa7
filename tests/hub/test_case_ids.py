"""A case keeps its id, its source and its intake, whatever happens to its label."""

import hashlib
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.files.questions import read_questions
from concordance.files.streams import UnreadableFile
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion, StoredCase
from concordance.wire.catalogue import Condition
from tests.hub.test_calibration_questions import as_stored, patients
from tests.hub.test_editions import ALL, POX, drawn, reopened, with_confirmed
from tests.hub.test_later_editions import plan_for
from tests.hub.test_stored_cases import OLD, after, cases_in, labelled, without_ids

SAMPLES = Path(__file__).parents[1] / "samples"


def identities(stored):
    return sorted((e.id, e.case.question, e.case.given_by, e.cohort) for e in cases_in(stored))


def test_an_identity_outlasts_editions_lists_and_a_relabelled_file():
    file = [replace(each, given_by="north") for each in labelled(*ALL)]
    first = stored = reopened(after(None, questions=file, catalogue=OLD))
    for request in (
        {"catalogue": [Condition("podagra", "GOUT"), *OLD[1:3]], "successors": {"ague": "flu"}},
        {"catalogue": [*OLD[:3], POX], "no_splits": True},
        {"questions": labelled(*["flu"] * 5)},
        {"default_candidates": ["flu", "gout"]},
    ):
        stored = reopened(after(stored, **request))
        assert identities(stored) == identities(first)
    assert {each.case.given_by for each in cases_in(stored)} == {"north"}


def test_patients_who_read_alike_are_removed_one_at_a_time():
    first = after(None, questions=patients("man"))
    stored = after(first, questions=patients("woman"), add=True)
    cases = cases_in(stored)
    assert len({each.id for each in cases}) == 320 and len({each.cohort for each in cases}) == 2
    assert set(identities(first)) < set(identities(stored))
    gone = next(each.id for each in cases if each.case.question == "Chest pain")
    assert identities(after(stored, remove=[gone])) == [
        each for each in identities(stored) if each[0] != gone
    ]


def test_an_added_row_of_an_export_corrects_its_own_patient():
    stored = after(None, questions=patients("man"))
    wrong = cases_in(stored)[110]
    now = after(stored, questions=[replace(wrong.case, answer="c")], add=True)
    answers = {each.id: each.case.answer for each in cases_in(stored)} | {wrong.id: "c"}
    assert {each.id: each.case.answer for each in cases_in(now)} == answers


def test_two_cases_may_not_share_an_id():
    (case,) = (
        each.case for each in cases_in(after(None, questions=labelled("flu"), catalogue=OLD))
    )
    with pytest.raises(HubRefusal, match=f"have the lasting_id {case.lasting_id}"):
        after(None, questions=[case, replace(case, question="another patient")], catalogue=OLD)


def test_a_table_may_give_ids_and_sources_and_its_own_id_column_is_not_sent(tmp_path):
    rows = "id,question,answer,lasting_id,given_by\n7,pain,flu,0123456789ab,north\n8,rash,flu,,\n"
    (path := tmp_path / "cases.csv").write_text(rows)
    assert read_questions(path, None).questions == [
        LabelledQuestion("pain", "flu", lasting_id="0123456789ab", given_by="north"),
        LabelledQuestion("rash", "flu"),
    ]
    path.write_text(rows.replace("0123456789ab", "1.23E+11"))
    with pytest.raises(UnreadableFile, match=r"line 2.*no id from an export"):
        read_questions(path, None)


def test_a_confirmed_case_keeps_its_id_when_it_is_corrected_and_names_who_asked():
    stored = after(None, questions=labelled("gout"), catalogue=OLD)
    first, second = (with_confirmed(stored, [drawn("puffy", e)])[0].cutoff[0] for e in ALL[:2])
    assert first.id and (first.id, first.source) == (second.id, "ward")


@pytest.mark.parametrize(
    ("asker", "source"), [("north/a doctor", "north"), ("ehr:a doctor", "ehr"), ("a b", None)]
)
def test_a_confirmed_cases_source_names_no_person_and_can_be_listed(asker, source):
    case = drawn("puffy", "flu")
    case = case._replace(confirmation=replace(case.confirmation, asker=asker))
    plan, _ = with_confirmed(after(None, questions=labelled("gout"), catalogue=OLD), [case])
    listed = msgspec.json.encode(cases_in(as_stored(plan)))
    assert msgspec.json.decode(listed, type=list[StoredCase])[0].case.given_by == source


def test_cases_that_were_stored_with_no_ids_keep_those_that_were_listed_and_count_as_unchanged():
    old = without_ids(after(None, questions=labelled("gout"), catalogue=OLD))
    assert [each.id for each in cases_in(old)] == [hashlib.sha256(b"case 0\ngout").hexdigest()[:12]]
    assert identities(after(old)) == identities(old) and plan_for(old).are_those_of(old)


def test_a_calibration_with_ids_opens_and_keeps_its_bytes():
    (path,) = (SAMPLES / "calibration-2-ids").iterdir()
    stored = decode_calibration(path.read_bytes())
    assert path.name.endswith(hashlib.sha256(b"".join(encode_calibration(stored))).hexdigest())
    born = hashlib.sha256(b"case 0\ngout").hexdigest()[:12]
    first = cases_in(stored)[0]
    assert (first.id, first.case.answer, first.case.given_by) == (born, "FLU", "north")


def test_an_export_with_a_new_patient_loses_none_of_its_own(tmp_path):
    wording = "an old man with a cough and a fever"
    two = [LabelledQuestion(wording, answer, [*"abc"]) for answer in "ab"]
    stored = after(None, questions=patients("man") + two)
    rows = [each.case for each in cases_in(stored)]
    next(each for each in rows if each.question == wording and each.answer == "b").answer = "a"
    rows += [*rows[:150], LabelledQuestion("a new patient", "a", [*"abc"])]
    (path := tmp_path / "cases.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows))
    for given in rows, read_questions(path, None).questions:
        now = {each.id for each in cases_in(after(stored, questions=given))}
        assert now > {each.id for each in cases_in(stored)} and len(now) == 163


def ids_in(stored):
    return {each.id for each in cases_in(stored)}


@pytest.mark.parametrize("answer", "abc")
def test_a_removed_case_that_is_added_again_displaces_nobody(answer):
    stored = after(None, questions=patients("man"))
    gone = next(each for each in cases_in(stored) if each.case.question == "Chest pain")
    row = replace(gone.case, answer=answer)
    again = after(after(stored, remove=[gone.id]), questions=[row], add=True)
    assert ids_in(again) == ids_in(stored)


@pytest.mark.parametrize("wording", ["Chest pain", "man 7 has had a cough since Monday"])
def test_an_unknown_id_that_may_be_a_stored_patients_is_settled_by_an_export(wording):
    stored = after(None, questions=patients("man"))
    stored = without_ids(stored) if wording == "Chest pain" else stored
    row = LabelledQuestion(wording, "b", [*"abc"], lasting_id="0123456789ab")
    with pytest.raises(HubRefusal, match="add the row to a new export"):
        after(stored, questions=[row], add=True)
    settled = after(stored, questions=[*(each.case for each in cases_in(stored)), row], add=True)
    assert ids_in(settled) == {*ids_in(stored), row.lasting_id}


def test_an_export_pays_for_its_possible_copies_wherever_it_is_given(tmp_path):
    file = labelled(*ALL)
    stored = after(None, questions=file * 2 + file[:1], catalogue=OLD)
    assert stored.history.copies
    lines = msgspec.json.Encoder().encode_lines([each.case for each in cases_in(stored)])
    (path := tmp_path / "export.jsonl").write_bytes(lines)
    elsewhere = after(None, questions=read_questions(path, None).questions, catalogue=OLD)
    assert elsewhere.history.copies == stored.history.copies
