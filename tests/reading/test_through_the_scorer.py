"""What a note supports, asked of the default scorer with a list and with a catalogue."""

import pytest

from concordance.node.config import DEFAULT_MIN_PATIENTS
from concordance.node.search.documents import labels
from concordance.node.search.scorer import open_scorer
from concordance.wire.catalogue import Condition
from tests.search.corpora import NEVER_MENTIONED, snapshot_of

QUESTION = "Tired, with night sweats and aching joints"
OTHER_NOTES = [f"Routine visit {number}. Feels well." for number in range(200)]
FLOORS = [1, DEFAULT_MIN_PATIENTS]
SYNONYMS = {"reflux disease": ("GERD",)}
TABLE = [
    ("No evidence of pneumonia. Acute bronchitis.", ["bronchitis"], ["pneumonia"]),
    (
        "Rule out myocardial infarction: troponin negative. Dx: GERD",
        ["reflux disease"],
        ["myocardial infarction"],
    ),
    ("Family history of breast cancer. Fibroadenoma.", ["fibroadenoma"], ["breast cancer"]),
    (
        "Crohn's disease; gallstones; COVID19; vitamin B-12 deficiency",
        ["Crohn disease", "gallstone", "COVID-19", "vitamin B12 deficiency"],
        [],
    ),
    ("viral hepatitis. A scan followed", ["hepatitis"], ["hepatitis A"]),
    (
        "non-Hodgkin lymphoma; HER2+ tumour",
        ["non-Hodgkin lymphoma", "HER2+ tumour"],
        ["Hodgkin lymphoma", "HER2- tumour"],
    ),
    ("All results are back; wears hearing aids", [], ["ALL", "AIDS"]),
]


def hospital(folder, note, floor):
    """Twelve patients have the question's findings, and the note."""
    snapshot = snapshot_of(folder, [f"{QUESTION}. {note}"] * 12 + OTHER_NOTES)
    return snapshot, open_scorer("test", {"snapshot": str(snapshot), "min_patients": floor})


def conditions(names):
    return [Condition(name, synonyms=SYNONYMS.get(name, ())) for name in names]


def in_a_catalogue(scorer, names):
    places, weights = scorer.for_catalogue(conditions(names)).best(QUESTION, len(names))
    return {names[place]: weight for place, weight in zip(places, weights, strict=True)}


def in_a_list(scorer, names):
    """A list has no synonyms, so it uses the note's word."""
    listed = [SYNONYMS.get(name, [name])[0] for name in names]
    return dict(zip(names, scorer.score(QUESTION, listed), strict=True))


@pytest.mark.parametrize("weigh", [in_a_list, in_a_catalogue])
@pytest.mark.parametrize("floor", FLOORS)
@pytest.mark.parametrize(("note", "supported", "unsupported"), TABLE)
def test_a_note_supports_only_what_it_affirms(tmp_path, note, supported, unsupported, floor, weigh):
    snapshot, scorer = hospital(tmp_path, note, floor)
    _, places, _ = labels(snapshot, conditions(supported + unsupported), 1)
    assert set(places.tolist()) == set(range(len(supported)))

    weights = weigh(scorer, [*supported, *unsupported, NEVER_MENTIONED])
    for name in supported:
        assert weights[name] > 10 * max(weights[each] for each in [*unsupported, NEVER_MENTIONED])
    for name in unsupported:
        # A name that shares a word with a known one, as hepatitis A does, borrows a little from it.
        assert weights[name] <= max(weights[NEVER_MENTIONED], max(weights.values()) / 50)


@pytest.mark.parametrize("weigh", [in_a_list, in_a_catalogue])
@pytest.mark.parametrize("floor", FLOORS)
def test_a_diagnosis_is_above_a_history(tmp_path, floor, weigh):
    _, scorer = hospital(tmp_path, "PMH: hypertension. Dx: cystitis", floor)
    weights = weigh(scorer, ["hypertension", "cystitis", NEVER_MENTIONED])
    assert weights["cystitis"] > 2 * weights["hypertension"] > 4 * weights[NEVER_MENTIONED]
