"""What another language denies never counts as present."""

import json

import pytest

from concordance.reading.findings import Finding
from concordance.reading.other_languages import without_foreign_denials
from concordance.reading.questions import read_question
from tests.files.test_exports import read

DENIALS = {
    "Husten, kein Fieber": "Fieber",
    "Fieber wird verneint": "Fieber",
    "KEIN FIEBER": "FIEBER",
    "Toux, pas de fièvre": "fièvre",
    "Pas d’œdème": "œdème",
    "tos sin fiebre": "fiebre",
    "Niega fiebre": "fiebre",
    "SIN FIEBRE": "FIEBRE",
    "Niega fiebre de 38.5, disnea": "disnea",
    "Kein Hinweis auf akt. Blutung": "Blutung",
    "Kein Husten,\nFieber": "Fieber",
    "Infection of the Senza stimulator was excluded": "Infection",
    "sem febre": "febre",
    "geen koorts": "koorts",
    "ateş yok": "ateş",
    "лихорадки нет": "лихорадки",
    "否认发热": "发热",
    "発熱なし": "発熱",
    "لا حمى": "حمى",
}


@pytest.mark.parametrize(("text", "denied"), DENIALS.items())
def test_what_is_denied_is_unread_in_a_question_and_lost_from_a_note(tmp_path, text, denied):
    findings, unread, _ = read_question(f"Flu. {text}. Gout")
    assert findings == [Finding("Flu"), Finding("Gout")] and denied in " ".join(unread)
    (path := tmp_path / "n.jsonl").write_text(json.dumps({"id": "a", "text": f"Flu. {text}. Gout"}))
    [note], left_out = read(path)
    assert denied not in note.text
    assert (note.text[:4], note.text[-4:]) == ("Flu.", "Gout")
    assert left_out == {"what a negation in another language may deny, in notes": 1}


@pytest.mark.parametrize(
    "text",
    [
        "2/6 SEM loudest",
        "2/6 sem best heard at apex",
        "soft sem at the apex",
        "PAS stain",
        "Hantavirus Sin Nombre was ruled out",
        "Flat affect on SANS: absent",
        "absence seizures",
        "Singen, 心不全",
    ],
)
def test_what_only_looks_like_one_is_left_alone(text):
    assert not read_question(text).unread
    assert without_foreign_denials(text) == text
