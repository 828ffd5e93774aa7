from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from concordance.files.questions import read_questions, read_successors
from concordance.files.streams import UnreadableFile
from concordance.hub.cases.choices import cases_of
from concordance.hub.cases.plan import questions_for
from concordance.hub.cases.stored_cases import listed
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from concordance.wire.draw_marks import with_check
from tests.hub.test_calibration_questions import as_stored, patients

OLD = [Condition(text, text.upper()) for text in ("gout", "flu", "dropsy", "ague")]


def after(stored, first=None, **request):
    return as_stored(questions_for(CalibrationRequest(**request), stored, 0.05, first))


def cases_in(stored):
    return listed(SimpleNamespace(confirmed=None), stored)


def without_ids(stored):
    """As version 0.4.0 would have stored it."""
    bare = (replace(e, asked=replace(e.asked, id="", source="", intake="")) for e in stored.cutoff)
    return replace(stored, cutoff=tuple(bare))


def labelled(*answers):
    return [LabelledQuestion(f"case {n}", answer) for n, answer in enumerate(answers)]


def test_no_addition_takes_the_cases_past_what_one_file_holds(monkeypatch):
    stored = after(None, questions=patients("man"))
    monkeypatch.setattr("concordance.hub.cases.plan.MAX_CALIBRATION_QUESTIONS", len(stored.cutoff))
    with pytest.raises(HubRefusal, match="add fewer"):
        after(stored, questions=patients("woman")[:1], add=True)
    monkeypatch.setattr("concordance.hub.cases.plan.MAX_CALIBRATION_QUESTIONS", 1)
    assert len(after(stored).cutoff) == len(stored.cutoff)  # what is stored can still be scored


def test_an_export_reads_back_whole_even_where_patients_look_like_copies(tmp_path):
    twins = [
        LabelledQuestion("a cough and a fever since Monday", "a", [*"ab"], None, n) for n in (1, 2)
    ]
    stored = after(after(None, questions=patients("man")), questions=twins, add=True)
    lines = msgspec.json.Encoder().encode_lines(each.case for each in cases_in(stored))
    (path := tmp_path / "cases.jsonl").write_bytes(lines * 2)
    assert len(stored.cutoff) == 162
    assert after(stored, questions=read_questions(path).questions) == stored
    elsewhere = after(None, questions=read_questions(path).questions)
    assert [e.case for e in cases_in(elsewhere)] == [e.case for e in cases_in(stored)]


def test_a_removal_and_what_came_meanwhile_both_last():
    first = after(None, questions=patients("man"))
    gone = cases_in(first)[0]
    added = after(first, questions=patients("woman"), add=True)
    both = after(added, first, remove=[gone.id])
    assert cases_in(both) == [each for each in cases_in(added) if each != gone]
    assert len(after(both, first, questions=patients("boy")).cutoff) > 160 + 99
    with pytest.raises(HubRefusal, match="confirm --erase"):
        after(both, remove=[gone.id])


def test_a_new_edition_goes_by_the_map_then_the_id_then_the_text_and_counts_the_rest():
    stored = after(None, questions=labelled("gout", "flu", "dropsy", "ague"), catalogue=OLD)
    new = [Condition("podagra", "GOUT"), Condition("flu", "J11"), Condition("oedema", "R60")]
    request = CalibrationRequest(
        catalogue=[*new, Condition("other", "DROPSY")], successors={"dropsy": "R60"}, no_splits=True
    )
    plan = questions_for(request, stored, 0.05)
    assert [answer for _, answer in cases_of(plan.cutoff, plan.catalogue)] == [e.text for e in new]
    assert (plan.lacking, plan.repeats) == (1, 0)
    assert "'ague'. The 95% does not cover such patients" in plan.notes[0]


def test_a_file_may_lack_some_answers_but_not_most():
    request = CalibrationRequest(labelled("gout", "pox", "flu"), catalogue=OLD)
    plan = questions_for(request, None, 0.05)
    assert (len(plan.cutoff), plan.lacking, plan.repeats) == (2, 1, 0)
    with pytest.raises(HubRefusal, match=r"question 2, 'pox'.* 2 of those 3"):
        after(as_stored(plan), questions=labelled("gout", "pox", "pox"), add=True)
    with pytest.raises(HubRefusal, match="stored question 1"):
        after(as_stored(plan), catalogue=OLD[2:])


def test_a_map_gives_each_condition_one_successor(tmp_path):
    (path := tmp_path / "map.csv").write_text("\ufeffNew,Old\r\nR60,Dropsy\r\n")
    assert read_successors(path) == {"dropsy": "R60"}
    path.write_text("old,new\ndropsy,R60\ndropsy,I50\n")
    with pytest.raises(UnreadableFile, match=r"line 3.*two successors"):
        read_successors(path)


@pytest.mark.parametrize("how", ["a map", "a map, numbered for each answer", "by hand"])
def test_an_export_keeps_every_patient_when_conditions_are_merged(tmp_path, how):
    terse = [LabelledQuestion("Fever", a, occurrence=n) for a in ("flu", "ague") for n in (1, 2, 3)]
    stored = after(None, questions=terse, catalogue=OLD)
    rows = terse if how.endswith("answer") else [each.case for each in cases_in(stored)]
    if how == "by hand":
        rows = [msgspec.structs.replace(each, answer="flu") for each in rows]
    (path := tmp_path / "cases.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(rows * 2))
    for given in read_questions(path, None).questions, rows * 2:
        merged = after(stored, questions=given, catalogue=OLD[:3], successors={"ague": "flu"})
        assert [merged.answer_text(each.asked) for each in merged.cutoff] == ["flu"] * 6


def test_marks_that_a_spreadsheet_has_counted_up_reach_no_node():
    for start in ("north@90", with_check("north", 900)[:-1]):
        file = [LabelledQuestion(f"case {n}", "flu", draw_mark=f"{start}{n}") for n in range(3)]
        with pytest.raises(HubRefusal, match="mistyped"):
            after(None, questions=file, catalogue=OLD)
