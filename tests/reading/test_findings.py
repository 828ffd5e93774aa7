"""Findings that are given as data: their one string, and what the nodes and plug-ins get."""

import json

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.epoch.word_guide import words_in
from concordance.files.documents import Document
from concordance.files.questions import read_questions, read_unlabelled
from concordance.files.streams import UnreadableFile
from concordance.reading.findings import Finding, as_question, as_text, findings_given
from concordance.reading.identifiers import identifiers_in
from concordance.reading.questions import FIRST_READER, packed, read_question
from concordance.wire.api import AskRequest, ConfirmationRequest, LabelledQuestion, tidied
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of

WORDS = st.text(min_size=1).map(lambda text: " ".join(text.split())).filter(bool)
FINDINGS = st.builds(
    Finding,
    WORDS,
    st.sampled_from(["present", "absent", "relative", "sought"]),
    st.none() | WORDS,
    st.none() | st.floats(allow_nan=False, allow_infinity=False),
    st.none() | WORDS,
)
SOME = st.lists(FINDINGS | st.builds(Finding, code=WORDS, past=st.booleans()), min_size=1)


@given(SOME, st.text())
def test_any_findings_come_back_exactly_from_their_string(findings, beside):
    question = as_question(findings, beside)
    for stored in question, tidied(question), as_question(findings, question):
        assert list(findings_given(stored)) == findings
    if plain := [e for e in findings if e.value is None and not any(map(str.isdigit, e.text))]:
        assert list(read_question(as_question(plain, beside), FIRST_READER).findings) == plain
        once = read_question(as_question(plain, beside)).findings
        assert once == [e for e in dict.fromkeys(plain) if e in once]
        assert {packed([each]) for each in once} == {packed([each]) for each in plain}


@pytest.mark.parametrize("text", ["[findings]\nfever", "[findings]\npresent\t", "present\tfever"])
def test_text_that_only_resembles_them_is_typed(text):
    assert (findings_given(text), as_text(text)) == ((), text)


def test_a_plug_in_gets_them_as_sentences_after_any_text_beside_them():
    findings = [
        Finding("rash, itchy", "absent"),
        Finding("potassium", value=7.2, unit="mmol/L"),
        Finding(code="HP:0001945"),
        Finding("gout", "relative"),
        Finding("asthma", past=True),
        Finding("embolism", "sought"),
    ]
    assert as_text(as_question(findings)) == (
        "No rash itchy. Potassium 7.2 mmol/L. HP 0001945. Family history of gout. "
        "History of asthma. Rule out embolism."
    )
    both = as_question(findings[:1], "Rash.\n\nK 7.2")
    assert as_text(both) == "Rash.\n\nK 7.2\n\nNo rash itchy."
    assert words_in(both) == ([], ["rash", "itchy"])  # as a guide reads it


@pytest.mark.parametrize("kind", [AskRequest, ConfirmationRequest, LabelledQuestion])
def test_each_request_takes_findings_in_place_of_its_question(kind):
    rest = {"answer_id": "a", "answer": "flu"}
    rest = {name: each for name, each in rest.items() if name in kind.__struct_fields__}
    request = msgspec.convert({"findings": [{"text": "fever", "mark": "absent"}], **rest}, kind)
    assert findings_given(request.question) == (Finding("fever", "absent"),)
    assert msgspec.json.decode(msgspec.json.encode(request), type=kind) == request
    too_long = [{"text": "fever"}] * 2_000
    for bad in None, [], [{}], [{"text": " "}], [{"text": "a", "mark": "denied"}], too_long:
        with pytest.raises(msgspec.ValidationError):
            msgspec.convert({"findings": bad, **rest}, kind)


def test_files_of_cases_and_of_questions_may_have_findings(tmp_path):
    rows = [
        {"findings": [{"text": "fever", "mark": mark}], "answer": "flu"}
        for mark in ("present", "absent")
    ]
    (path := tmp_path / "cases.jsonl").write_text("\n".join(map(json.dumps, rows)))
    expected = [(Finding("fever"),), (Finding("fever", "absent"),)]
    assert [findings_given(e.question) for e in read_questions(path, None).questions] == expected
    assert [findings_given(each.question) for _, each in read_unlabelled(path)] == expected
    path.write_text(json.dumps({"findings": [{"mark": "absent"}], "answer": "flu"}))
    for read in read_unlabelled, read_questions:
        with pytest.raises(UnreadableFile, match=r"1.*needs `text` or a `code`"):
            read(path)


@pytest.mark.parametrize(
    ("finding", "kind"),
    [
        (Finding("John Smith with fever"), "a name"),
        (Finding("Name: Okafor", "absent"), "a name"),
        (Finding("fever", code="MRN 0012345"), "a record number"),
        (Finding("MRN", value=1234567), "a record number"),
        (Finding("fever", unit="a@example.org"), "an email address"),
    ],
)
def test_no_part_of_a_finding_may_identify_a_patient(finding, kind):
    assert identifiers_in(as_question([Finding("cough"), finding])) == [kind]
    assert identifiers_in(as_question([Finding("cough")], "Mr Okafor")) == ["a name"]


def test_a_mark_outranks_the_words():
    present, absent = (
        packed([Finding("pain not eased by rest", e)]) for e in ("present", "absent")
    )
    assert [each & 7 for each in present[-5:] + absent[-5:]] == [0] * 5 + [5] * 5


@pytest.mark.parametrize("lead", ["Mother had", "Rule out"])
def test_what_a_question_gives_to_a_relative_or_only_seeks_is_not_the_patients(tmp_path, lead):
    signs = {"thrombosis": "Limping. Swelling.", "strain": "Limping."}
    notes = [Document(f"{e}{n}", signs[e], f"{e}{n}", (e,)) for e in signs for n in range(30)]
    scorer = scorer_of(tmp_path, notes)
    ranker = scorer.for_catalogue([Condition(each) for each in signs])

    def weights(question):
        findings = packed(read_question(question).findings)
        return scorer.score(findings, list(signs)), ranker.best(findings, 2)

    (thrombosis, strain), _ = weights("Limping.")
    (with_swelling, without), _ = weights("Limping. Swelling.")
    assert with_swelling / without > 2 * thrombosis / strain
    assert weights(f"Limping. {lead} swelling.") == weights("Limping.")
