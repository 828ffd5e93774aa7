"""Values in notes, questions and findings. The texts and their readings are model-written."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from concordance.files.documents import Document
from concordance.node.search.indexing import write_snapshot
from concordance.node.search.manifest import read_manifest
from concordance.reading.by_rules import MOST_WORDS
from concordance.reading.findings import Finding, as_question, in_words
from concordance.reading.questions import BY_NODES, FIRST_READER, packed, read_question, unpacked
from concordance.reading.rules import Context, Reader, contexts
from concordance.reading.terms.stems import term_of
from concordance.reading.values.in_notes import read_notes
from concordance.reading.values.people import person_in
from concordance.reading.values.table import QUANTITIES
from tests.search.corpora import scorer_of, snapshot_of

TYPED = {
    "Na 121, K 7.2": "low sodium | high potassium",
    "Na 158, K 2.1": "high sodium | low potassium",
    "Na 135 K 5.1": "no abnormal sodium | no abnormal potassium",
    "Na121 K7.2,Cr 400": "low sodium | high potassium | high creatinine",
    "Na: 121\nK+ = 7,2": "low sodium | high potassium",
    "| Na | 121 | mmol/L |": "low sodium",
    "serum potassium level was 7.2 mEq/L": "high potassium",
    "BP 80/95 mmHg": "low systolic blood pressure | high diastolic blood pressure",
    "HR 130bpm, RR 8/min": "high heart rate | low respiratory rate",
    "SpO₂ 85%, Na-121": "low oxygen saturation | low sodium",
    "T 38.0°C. Temp 100.4 F. Temp 94": "fever | fever | low temperature",
    "glucose 20 mmol/L, glucose 20 mg/dL": "high glucose | low glucose",
    "glucose 250, glucose 5.0": "high glucose | no abnormal glucose",
    "Cr 300 µmol/L, Cr 3.4 mg/dL, Cr 3.4": "high creatinine | high creatinine | high creatinine",
    "plt 45k, WBC 15 x10^9/L, WBC 2,000/mm3": (
        "low platelets | high white cell count | low white cell count"
    ),
    "HbA1c 75 mmol/mol, A1c 5.2%": "high HbA1c | no abnormal HbA1c",
    "CRP <5 mg/L, eGFR < 15": "no abnormal CRP | low eGFR",
    "Cr 80 -> 300": "high creatinine",
    "K 5.3 (3.5-5.5), glucose 20 (70-100)": "no abnormal potassium | low glucose",
    "low glucose 20, raised Ca (3.1)": "low glucose | high calcium",
    "No rash, K 7.2": "no rash | high potassium",
    "Mother had K 7.2": "family history of high potassium",
    "PMH: HbA1c 9%, Na 140": "history of high HbA1c | history of normal sodium",
    "45M DCM, AVB, AF": "45 year old | male | DCM | AVB | AF",
    "62yoF, Hb 12.5": "62 year old | female | no abnormal hemoglobin",
    "62 M, Hb 12.5": "62 year old | male | low hemoglobin",
    "3 month old, HR 150": "3 month old | no abnormal heart rate",
    "Age: 30. HR 150": "Age | 30 | high heart rate",
    "newborn, HR 90": "newborn | low heart rate",
    "3 day old rash, HR 150": "3 day old rash | high heart rate",
    "Asthma since age 2, HR 140": "Asthma since age 2 | high heart rate",
    "K 3·9, CRP up at 200, Hb fell to 7": "no abnormal potassium | high CRP | low hemoglobin",
    "BP 80/40 110 bpm": "low systolic blood pressure | low diastolic blood pressure | 110 bpm",
    "CRP 200 Jan, HR 120 100 mg given": "high CRP | Jan | high heart rate | 100 mg given",
    "Urine dark. Bili 300": "Urine dark | high bilirubin",
}
# In these, today's reader leaves a value unread. It must read every other that the first does.
DOUBTED = [
    *("PMH: HbA1c 9%, Na 140", "3 day old rash, HR 150", "BP 80/40 110 bpm"),
    *("CRP 200 Jan, HR 120 100 mg given", "Ca2+ 4.060", "Ca++ 4.060", " 500.000 /ul", "tin 8.000 "),
]
UNCLEAR = [
    *("glucose 20", "Hb 12.5", "CRP 5", "neutrophils 60", "Na 121 mg/dL", "K 7.2 mg/kg", "K 72"),
    *("child, HR 110", "2 day old, bilirubin 200", "urine sodium 120", "low K 7.2", "Na 121-140"),
    *("CSF: glucose 1.2 mmol/L", "Urinalysis:\npH 7\nWBC 20", "BP 120", "K > 4"),
    *("creatinine rose 0.3 mg/dL", "HR up 30", "SBP dropped about 40", "ferritin 1 200"),
    "platelets 45 000/uL",
]
NO_VALUES = [
    *("vitamin K 10 mg", "calcium 500 mg", "aspirin 75 mg 1 daily", "CA 125", "CA 19-9", "T4, P53"),
    *("low sodium 3 days", "target BP 130/80", "hold for SBP < 90", "walked 45M", "a 16F catheter"),
    *("ALT 5×ULN", "ALT 10 fold", "ALT 3 ULN", "INR 3 Jan was 1.0", "glucose 1 hour 200"),
    *("never had T 39", "no documented temperature 38.5", "no episodes of glucose 2"),
    *(
        "100 mL/hr 120",
        "T78.3",
        "K11.2",
        "P70.4",
        "K2",
        "k-12",
        "CK20",
        "glucose-6-phosphate",
        "Zq1value",
    ),
]


def first(question):
    """The reader that reads values as notes are read."""
    return read_question(question, FIRST_READER)


def said(question):
    """Whatever the degree. Today's reader gives no other level, and flags any that it lacks."""
    findings, now = first(question).findings, read_question(question)
    then, today = ({(e.text, e.mark) for e in each if e.value} for each in (findings, now.findings))
    assert today == then or (any(e in question for e in DOUBTED) and today < then and now.unread)
    assert all(each.understood for each in findings)
    words = " | ".join(in_words(Finding(e.text, e.mark, past=e.past)) for e in findings)
    return words.replace("very ", "").replace("high fever", "fever")


def own_terms(terms, marks):
    """Those that are the patient's own, with their contexts."""
    pairs = zip(terms.tolist(), contexts(marks).tolist(), strict=True)
    return [each for each in pairs if each[1] not in (Context.FAMILY, Context.HYPOTHETICAL)]


@pytest.mark.parametrize(("question", "reading"), TYPED.items())
def test_a_value_is_read_as_its_level(question, reading):
    assert said(question) == reading


@pytest.mark.parametrize(
    "text", [each for each in TYPED if not each.startswith(("No", "PMH", "Mo"))]
)
def test_a_note_is_indexed_as_the_same_question_is_scored(text):
    terms, marks = unpacked(packed(first(text).findings))
    note, _ = read_notes(Reader(term_of), [text])
    asked = own_terms(np.frombuffer(terms, np.uint32), np.frombuffer(marks, np.uint8))
    assert own_terms(note.terms, note.marks) == asked
    terms, marks = unpacked(packed(read_question(text).findings))
    today = own_terms(np.frombuffer(terms, np.uint32), np.frombuffer(marks, np.uint8))
    assert text in DOUBTED or {*today} == {*asked}  # which gives a repeat only once


def test_a_value_in_a_note_takes_any_context_but_a_denial_and_changes_no_other():
    notes = ["No rash, K 6.2", "Na 140, cough", "", "PMH: K 6.2, Na 140, gout", "Mother had K 6.2"]
    (_, marks, ends), _ = read_notes(Reader(term_of), notes)
    found = [each.tolist() for each in np.split(contexts(marks), ends[:-1])]
    now, past, family, denied = Context.PRESENT, Context.HISTORY, Context.FAMILY, Context.NEGATED
    assert found[0][1:] == [denied, now, now]
    assert found[1:3] == [[denied, denied, now], []]
    assert (found[3][1:], found[4][2:]) == ([past] * 5, [family] * 2)


def test_a_level_is_marked_only_if_the_value_is_surely_far_from_its_range():
    question = "CRP 21 mg/L, CRP 213 mg/L, CRP 21, Na 129, Na 112, CRP > 200 mg/L"
    found = [each.text.startswith("very ") for each in first(question).findings]
    assert found == [False, True, False, False, True, False]
    today = [read_question(each).findings for each in question.split(", ")]
    assert [each.text.startswith("very ") for [each] in today] == found


@pytest.mark.parametrize("text", UNCLEAR)
def test_a_value_that_could_have_two_levels_or_none_is_not_guessed(text):
    assert not first(text).findings[-1].understood
    findings, unread, _ = read_question(text)
    assert unread and not any(each.value for each in findings)
    assert read_notes(reader := Reader(term_of), [text])[0].terms.tolist() == (
        reader.read([text]).terms.tolist()
    )


@pytest.mark.parametrize("text", NO_VALUES)
def test_other_numbers_stay_as_they_are(text):
    assert first(text) == read_question(text, BY_NODES)
    assert not any(each.value for each in read_question(text).findings)
    if "Zq" not in text:
        reader = Reader(term_of)
        assert all(map(np.array_equal, read_notes(reader, [text])[0], reader.read([text])))


@pytest.mark.parametrize(
    ("sent", "text", "mark"),
    [
        (Finding("potassium", value=7.2, unit="mmol/L"), "very high potassium", "present"),
        (Finding("Serum K", value=4), "abnormal potassium", "absent"),
        (Finding("K 6.2"), "high potassium", "present"),
        (Finding(code="LOINC:8310-5", value=103, unit="[degF]"), "fever", "present"),
        (
            Finding("Leukozyten", code="6690-2", value=3, unit="10*3/uL"),
            "low white cell count",
            "present",
        ),
        (Finding("SBP", value=70, unit="mm[Hg]"), "low systolic blood pressure", "present"),
        (Finding("eGFR", value=40, unit="mL/min/{1.73_m2}"), "low eGFR", "present"),
        (Finding("high potassium", value=4.9), "high potassium", "present"),  # a correction holds
        (Finding("potassium", "absent", value=7.2), "potassium", "absent"),
    ],
)
def test_a_finding_that_is_sent_as_data_gets_its_level(sent, text, mark):
    (read,) = read_question(as_question([sent])).findings
    assert (read.text, read.mark, read.code, read.understood) == (text, mark, sent.code, True)
    assert read_question(as_question([sent]), BY_NODES).findings == (sent,)


@pytest.mark.parametrize(
    "sent",
    [
        Finding("glucose", value=20),
        Finding("glucose", value=20, unit="furlongs"),
        Finding("tumour size", value=3, unit="cm"),
        Finding("sodium", code="LOINC:2955-3", value=120, unit="mmol/L"),  # in urine
    ],
)
def test_a_value_that_is_sent_and_has_no_level_is_scored_as_its_words(sent):
    (read,) = first(as_question([sent])).findings
    assert not read.understood and packed([read]) == packed([Finding(sent.words)])
    is_known = sent.text == "glucose"  # today, a known test with no sure level is not scored
    assert read_question(as_question([sent]))[:2] == (
        ([], [sent.words]) if is_known else ([read], [])
    )


@pytest.mark.parametrize(
    ("text", "years", "sex"),
    [
        ("3 m/o with cough", 0.25, ""),
        ("3 y F", 3, "F"),
        ("A three-year-old boy", 3, "M"),
        ("Sixteen year old female", 16, "F"),
        ("6 month girl", 0.5, "F"),
        ("aged two, male", 2, "M"),
        ("A sixty-three-year-old man", 18, "M"),
        ("Cough for 3 months, male", 18, "M"),
        ("Rash 2 weeks. 3 weeks f/u", 18, ""),
    ],
)
def test_a_childs_age_is_found_however_it_is_written(text, years, sex):
    person = person_in(text)
    assert (person.youngest, person.sex) == (pytest.approx(years), sex)


def test_a_vital_sign_shares_no_word_with_other_findings():
    vital, worded = "BP 160/100, pulse 110, RR 16", "high blood sugar, heart pain, abnormal rate"
    terms, others = (
        set(read_notes(Reader(term_of), [e])[0].terms.tolist()) for e in (vital, worded)
    )
    assert len(terms) == 4 and terms.isdisjoint(others)
    assert packed(read_question("HR 110").findings) == packed([Finding("tachycardia")])


def test_an_age_that_is_sent_as_data_counts():
    sent = [Finding("age", value=3, unit="months"), Finding("pulse", value=150)]
    assert said(as_question(sent)) == "age | no abnormal heart rate"


@pytest.mark.parametrize("quantity", QUANTITIES, ids=lambda each: each.names[0])
def test_every_name_and_unit_is_read_on_both_sides_of_the_adult_range(quantity):
    adult = [e for e in quantity.ranges if e.from_years <= 40 < e.below_years]
    low, high = min(e.low for e in adult), max(e.high for e in adult)
    outside = {"low": (low + quantity.least) / 2, "high": (high + quantity.most) / 2}
    for level, number in outside.items():
        for written, unit in quantity.units.items() if np.isfinite(number) else ():
            value = f"{(number - unit.offset) / unit.factor:.3f} {written}"
            for name in quantity.names:
                assert said(f"Aged 40. {name} {value}").removeprefix("Aged 40 | ") in (
                    f"{level} {quantity.name}",
                    "fever" * (level == "high"),
                )


@given(st.lists(st.sampled_from([*TYPED, *UNCLEAR, *NO_VALUES, *" \n,.(:", "no ", " and "])))
def test_a_reading_with_values_that_is_sent_back_gives_the_nodes_the_same(pieces):
    if findings := read_question("".join(pieces)).findings:
        assert packed(read_question(as_question(findings)).findings) == packed(findings)


def test_values_past_the_limit_are_unread_as_they_were_written():
    read = read_question("a " * MOST_WORDS + "K 7.2")
    assert read.unread == ["K 7.2"]


def test_only_so_many_values_are_read_and_the_rest_stay_words():
    findings = first("K 6, " * 600).findings
    assert [each.text for each in findings] == ["high potassium"] * 500 + ["K 6"] * 100
    assert first(as_question(findings)).findings == findings
    assert [e.text for e in read_question("K 6, " * 600).findings] == ["high potassium", "K 6"]


def patients(first_sodium=121):
    rows = [(f"Na {118 + at % 9}, K {6 + at / 20}", "Addison's disease") for at in range(1, 20)]
    rows += [(f"sodium {150 + at} mEq/L, K {2 + at / 20}", "Conn syndrome") for at in range(20)]
    rows += [(f"Na {136 + at % 9}, K 4.{at % 10}", "migraine") for at in range(60)]
    rows.append((f"Na {first_sodium}, K 6.5", "Addison's disease"))
    return [
        Document(str(at), f"Tired. {values}. Diagnosis: {name}.", str(at))
        for at, (values, name) in enumerate(rows)
    ]


def test_opposite_values_are_given_opposite_support(tmp_path):
    scorer, names = scorer_of(tmp_path, patients()), ["Addison's disease", "Conn syndrome"]
    first, second = (
        scorer.score(packed(read_question(each).findings), names)
        for each in ("Na 109, K 8.4", "Na 181, K 1.6")  # no patient has a number near these
    )
    assert first[0] > 2 * first[1] and second[1] > 2 * second[0]


def test_a_very_high_value_tells_two_conditions_with_high_ones_apart(tmp_path):
    notes = [f"CRP {20 + at % 9} mg/L. Gout." for at in range(40)]
    notes += [f"CRP {200 + at} mg/L. Sepsis." for at in range(40)] + ["Migraine."] * 100
    findings = packed(read_question("CRP 35 mg/dL").findings)
    gout, sepsis = scorer_of(tmp_path, notes).score(findings, ["gout", "sepsis"])
    assert sepsis > 2 * gout


def test_a_text_is_scored_by_its_levels_only_in_a_snapshot_that_has_some(tmp_path):
    names, question = ["Addison's disease", "Conn syndrome"], "Na 121"
    findings = packed(read_question(question).findings)
    scorer = scorer_of(tmp_path, patients())
    assert scorer.score(question, names) == scorer.score(findings, names)
    worded = [
        replace(e, text="Low sodium. Conn syndrome." * ("Conn" in e.text)) for e in patients()
    ]
    scorer = scorer_of(tmp_path, worded)
    assert scorer.score(question, names) == scorer.score("Na 160", names)
    assert scorer.score(question, names) != scorer.score(findings, names)


def test_no_index_and_no_scorer_can_tell_two_values_of_one_level_apart(tmp_path):
    digests = [read_manifest(snapshot_of(tmp_path, patients(e))).digest for e in (121, 131, 140)]
    assert digests[0] == digests[1] != digests[2]
    assert packed(read_question("Na 121").findings) == packed(read_question("Na 131").findings)


def test_the_notes_of_an_old_snapshot_keep_their_numbers(tmp_path):
    digests = []
    for number in 103, 131:
        (folder := tmp_path / str(number)).mkdir()
        write_snapshot(folder, patients(number), is_punctuated=False)
        digests.append(read_manifest(folder).digest)
    assert digests[0] != digests[1]
