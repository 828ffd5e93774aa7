"""What another language denies never counts as present."""

import json

import pytest

from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.reading.askable import is_askable
from concordance.reading.other_languages import without_foreign_denials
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
def test_a_question_is_refused_and_a_note_loses_what_is_denied(tmp_path, text, denied):
    with pytest.raises(HubRefusal, match="negation in another language"):
        refuse_identifiers("the question", text, ())
    (path := tmp_path / "n.jsonl").write_text(json.dumps({"id": "a", "text": f"Flu. {text}. Gout"}))
    [note], left_out = read(path)
    assert denied not in note.text
    assert (note.text[:4], note.text[-4:]) == ("Flu.", "Gout")
    assert left_out == {"what a negation in another language may deny, in notes": 1}


@pytest.mark.parametrize(
    "text",
    [
        "2/6 SEM loudest",
        "soft sem at the apex",
        "PAS stain",
        "Hantavirus Sin Nombre was ruled out",
        "Flat affect on SANS: absent",
        "absence seizures",
        "Singen, 心不全",
    ],
)
def test_what_only_looks_like_one_is_left_alone(text):
    assert is_askable(text)
    assert without_foreign_denials(text) == text
