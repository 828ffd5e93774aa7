"""The hub's reader of questions. The texts and their readings are model-written."""

import hashlib

import msgspec
import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.reading import by_chunk
from concordance.reading.by_rules import MOST_WORDS
from concordance.reading.findings import as_question, in_words
from concordance.reading.questions import BY_NODES, FIRST_READER, packed, read_question
from concordance.reading.rules.cues import QUESTIONS_EDITION, cues
from concordance.reading.values.table import QUANTITIES
from tests.reading.test_skipped_forms import random_notes
from tests.reading.test_values import NO_VALUES, TYPED, UNCLEAR

READINGS = {
    "45M with non-productive cough, BP 120/80 and Na > 150": (
        "45 year old | male with non-productive cough | no abnormal systolic blood pressure 120 | "
        "no abnormal diastolic blood pressure 80 | high sodium"
    ),
    "No fever, rash or itch but tired": "no fever | no rash | no itch | tired",
    "fever,cough;no rash": "fever | cough | no rash",
    "PMH: asthma, gout. MI 3 years ago": (
        "history of asthma | history of gout | history of MI 3 years ago"
    ),
    "Mother had gout. Asthma in her father": "family history of gout | family history of Asthma",
    "Rule out DVT. Raised Na. Exposure to asbestos": (
        "rule out DVT | Raised Na | Exposure to asbestos"
    ),
    "Cough: Yes\nItch: Yes\nFever: No": "Cough | Itch | no Fever",
    "☑ fever ☐ rash": "fever | no rash",
    "HER2+, covid-negative, gram-negative rods": "HER2+ | no covid | gram-negative rods",
    "Absent reflexes. No PMH. Lives with mother": "Absent reflexes | No PMH | Lives with mother",
    "<ul><li>No fever</li><li>cough</li></ul>": "no fever | cough",
    "头痛，发热": "头痛 | 发热",
    " ?! ": "",
}


@pytest.mark.parametrize(("question", "reading"), READINGS.items())
def test_a_question_is_cut_into_findings_with_their_marks(question, reading):
    assert " | ".join(map(in_words, read_question(question, FIRST_READER).findings)) == reading
    now = reading.replace("No PMH", "no medical history")
    assert " | ".join(map(in_words, read_question(question).findings)) == now


@pytest.mark.parametrize(
    ("question", "reading"),
    [
        ("fever -, cough +", "no fever | cough"),
        ("fever -, cough", "no fever | cough"),
        ("cough, night sweats −; rash ++", "cough | no night sweats | rash"),
        ("fever +, cough -.", "fever | no cough"),
        ("fever-, cough +", "no fever | cough"),
        ("fever: -, cough: +", "no fever | cough"),
        ("fever -\r\nrash -\r\ncough +\r\nTired", "no fever | no rash | cough | Tired"),
        ("Chest pain -\nsevere\nsweating ++", "Chest pain | severe | sweating"),
        ("Headache -", "Headache"),
        ("Abdomen - tenderness ++", "Abdomen | tenderness"),
        ("intra-, and extrahepatic ducts", "intra | extrahepatic ducts"),
        ("blood group O-, fever +", "blood group O | fever"),
        ("Blood group B -, fever +", "Blood group B | fever"),
        ("blood type A-, fever +", "blood type A | fever"),
        ("cough, B-, fever +", "cough | B | fever"),
        ("hepatitis B -, hepatitis C +", "no hepatitis B | hepatitis C"),
        ("flu A -, flu B +", "no flu A | flu B"),
        ("fever +/-, cough +", "fever | cough"),
    ],
)
def test_a_minus_after_a_finding_denies_it_and_a_dash_does_not(question, reading):
    assert " | ".join(map(in_words, read_question(question, FIRST_READER).findings)) == reading
    now = reading.removeprefix("fever | ") if "+/-" in question else reading  # that is unread
    assert " | ".join(map(in_words, read_question(question).findings)) == now


@given(st.text() | st.lists(st.sampled_from([*READINGS, " ", "\n", ", ", "("])).map("".join))
def test_a_reading_that_is_sent_back_gives_the_nodes_the_same(question):
    if findings := read_question(question).findings:
        assert packed(read_question(as_question(findings)).findings) == packed(findings)


def test_a_stored_epoch_shows_what_its_nodes_make_of_the_text():
    read = read_question("No fever, terrible cough. Sin rash", BY_NODES)
    assert [*map(in_words, read.findings)] == ["no fever", "no terrible cough", "Sin rash"]


@pytest.mark.parametrize("piece", ["a,", "a ", "病", "㍿", "ﷺ ", "[x] a "])
def test_words_past_the_limit_are_unread(piece):
    text = (piece * 30_000)[:30_000]
    given = as_question(read_question("fever").findings) + f"\npresent\t{text}"
    for question in text, given:
        findings, unread, _ = read_question(question)
        assert unread and 0 < len(packed(findings)) <= 5 * MOST_WORDS


def test_a_reading_depends_on_nothing_that_was_read_before(monkeypatch):
    notes = list(random_notes(300))
    first = list(map(read_question, notes))
    monkeypatch.setattr(by_chunk, "CACHED", 2)
    assert list(map(read_question, notes[::-1])) == first[::-1]


def test_the_first_reader_is_frozen():
    """Stored epochs rest on it. If this fails, undo the change, or add a reader of another name."""
    texts = [*READINGS, *random_notes(3_000)]
    for _, phrases in cues(QUESTIONS_EDITION):
        texts += [f"rash {each} fever, itch" for each in phrases[:20]]
    texts += [*TYPED, *UNCLEAR, *NO_VALUES]
    readings = [
        (each[:2], packed(each.findings))
        for each in (read_question(e, FIRST_READER) for e in texts)
    ]
    digest = hashlib.sha256(msgspec.json.encode([readings, list(cues(QUESTIONS_EDITION))]))
    digest.update(repr(QUANTITIES).encode())
    assert (FIRST_READER, digest.hexdigest()[:16]) == ("findings-1", "70270dd2658efdcc")
