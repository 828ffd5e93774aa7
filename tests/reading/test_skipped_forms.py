"""The quick test for a form saves time, and never changes how a note is read."""

import random
from types import SimpleNamespace

import pytest

from concordance.reading import forms
from concordance.reading.conventions import Conventions
from tests.reading.notes import marks_in

WORDS = "Fever|cough|Gout|ROS:|PMH:|Family history|Condition|Past|x|X|ve|vein|veé|v|é|1|A:|Answer:"
ANSWERS = "Yes|No|yes|no|Y|N|n/a|YES|NO|ye\u017f|Absent|Absent:|ABSENT:|Present|not sure|none"
SIGNS = "-|+|-|+|?|.|,|;|:|[]|[x]|●|○|☐|☑|✗|✓|✅|◉"
GAPS = [*" " * 8, "", "", "  ", "\t", " | ", "|", " - ", "\n", "\n", "\r\n", "\n\n", "\xa0", "\x1c"]


def random_notes(count, seed=0):
    rng, kinds = random.Random(seed), [each.split("|") for each in (WORDS, ANSWERS, SIGNS)]
    for _ in range(count):
        picked = rng.choices(kinds, [rng.random() + 0.3, rng.random(), rng.random() / 2], k=6)
        yield "".join(rng.choice(each) + rng.choice(GAPS) for each in picked) + "-ve for gout"


def read(note):
    return forms.with_plain_answers(note, Conventions(dashes="deny", bare_denies="heading"))


def test_a_note_that_is_skipped_would_not_have_been_rewritten(monkeypatch):
    notes = list(random_notes(10_000))
    skipped = [each for each in notes if not forms._NEEDED.Match(each.encode())]
    assert len(skipped) > 2000
    assert sum(read(each) != each for each in notes) > 500
    quickly = list(map(read, skipped))
    monkeypatch.setattr(forms, "_NEEDED", SimpleNamespace(Match=lambda note: True))
    assert list(map(read, skipped)) == quickly


@pytest.mark.parametrize(
    "form", ["Cough?\nAns: none.", "Fever\tRash\nno\tyes", "Fever No Rash Yes"]
)
def test_a_form_that_is_rare_among_those_is_still_rewritten(form):
    assert read(note := f"{form}\n-ve for gout") != note


def test_prose_with_a_signed_result_is_skipped():
    assert not forms._NEEDED.Match(b"HPI: cough. -ve for fever, +ve for wheeze.\nROS: No rash.")


@pytest.mark.parametrize(
    "form",
    [
        "symptom\tyes\tno\nfever\t\tx\ncough\tx\t",
        "| item | present | absent |\n| fever | | x |",
        "fever\tcough\nno\tyes",
    ],
)
def test_a_form_in_small_letters_is_read_in_a_note_and_in_a_question(form):
    assert "fever: No" in read(form)
    assert marks_in(form, "fever") == ["absent"]
    assert forms.question_with_plain_answers(form) == form  # or fingerprints would have to change
