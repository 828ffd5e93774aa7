"""A layout with two meanings is read as the site says, or refused. Notes are model-written."""

import json

import pytest

from concordance.files.documents import ReadOptions, read_documents
from concordance.files.markup import plain_text
from concordance.files.questions import read_questions
from concordance.files.streams import UnreadableFile
from concordance.node.plugins import split_denied
from concordance.reading.conventions import Ambiguous, Conventions
from tests.reading.notes import marks_in, weights

DASHES = [
    "-gout +crystals",
    "-Gout, +crystals",
    "Aspirate -gout +crystals",
    "Discharge Summary\r\n-gout +crystals\r\n",
    "Summary: unwell.\n-flu +crystals -gout",
    "+crystals\n-gout",
    "Symptoms\n-gout\n-cough\n+smoker",
    "<p>Seen today.</p><p>-gout +crystals</p>",
]
DENIES = [
    "Flu.\n\nDenies\nGout\nStroke",
    "Smoking\nDenies\ngout",
    "Smoking\nDenies\n- gout",
    "**Patient denies**\r\nPain on walking\r\nStroke, gout\r\n",
    "Denies the following\n-stroke\n-gout",
    "<p>Negatives</p><p>Stroke</p><p>Gout</p>",
]
SETTINGS = [
    *((note, "dashes", "deny", "bullets") for note in DASHES),
    *((note, "bare_denies", "heading", "answer") for note in DENIES),
]


@pytest.mark.parametrize(("note", "setting", "denying", "affirming"), SETTINGS)
def test_a_note_is_read_as_the_site_says(note, setting, denying, affirming):
    with pytest.raises(Ambiguous, match=f'{setting} = "{denying}".*{setting} = "{affirming}"'):
        plain_text(note)
    for meaning, weight in ((denying, 0), (affirming, 1)):
        stored = plain_text(note, Conventions(**{setting: meaning}))
        assert weights(stored, "gout") == [weight]
        assert ("gout" in split_denied(stored)[0].lower()) == weight  # as a plug-in reads it


@pytest.mark.parametrize("after", ["\nGout", "Reports:\nGout", "Has gout", "Assessment: gout"])
def test_a_list_under_a_bare_heading_ends(after):
    note = plain_text(f"Denies\nAsthma\nStroke\n{after}", Conventions(bare_denies="heading"))
    assert weights(note, "gout", "asthma", "stroke") == [1, 0, 0]


@pytest.mark.parametrize(
    "text",
    [
        "-gout\n-review",
        "Assessment:\n-gout +crystals",
        "+cough -fever",
        "ROS: -fever, -chills, +cough",
        "ER +ve, HER2 -ve, Na+ 140, 54-year-old, x-ray",
        "(-) gout +crystals",
        "- gout +crystals",
        "Denies:\nAsthma\n\nGout",
        "Smoking: denies\nGout",
        "Smoker?\nDenies\nGout",
        "Smoking\nDenies\nAlcohol: yes",
        "Pertinent negatives\nAsthma",
    ],
)
def test_an_ordinary_note_needs_nothing(text):
    assert plain_text(text) == plain_text(text, Conventions("deny", "answer"))


@pytest.mark.parametrize("lead", ["", "Tired for a week.\n" * 200])
def test_in_a_question_of_any_length_a_dash_beside_a_plus_denies_and_so_does_a_heading(lead):
    for text in "-gout +crystals", "(-) gout (+) crystals", "Denies\nGout\n\nCrystals":
        assert marks_in(lead + text, "gout", "crystals") == ["absent", "present"]
    assert marks_in(f"{lead}- gout +crystals", "gout") == ["present"]


def test_a_run_stops_with_the_note_and_the_setting_and_none_of_its_words(tmp_path):
    (path := tmp_path / "a.jsonl").write_text(json.dumps({"id": "n7", "text": "-kuru +tremor"}))
    with pytest.raises(UnreadableFile, match=r"a\.jsonl: the note 'n7' .* `dashes = ") as refusal:
        list(read_documents([path]))
    assert "kuru" not in str(refusal.value)
    [note] = read_documents([path], ReadOptions(conventions=Conventions(dashes="deny")))
    assert weights(note.text, "kuru", "tremor") == [0, 1]


def test_no_layout_or_typo_refuses_a_file_of_cases(tmp_path):
    questions = ["cough, sin rash", "-gout +crystals", "Denies\nAsthma", "Fever<br>Itch"]
    questions.append("Raised lactate on MRS. Hypotonia")
    rows = (json.dumps({"question": each, "answer": "flu"}) for each in questions)
    (path := tmp_path / "cases.jsonl").write_text("\n".join(rows))
    assert [each.question for each in read_questions(path, ["flu"]).questions] == questions
