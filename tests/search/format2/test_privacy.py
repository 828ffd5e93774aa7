import random
from functools import partial

import pytest

from concordance.files.documents import Document
from concordance.merge.scaling import scale
from tests.search import corpora
from tests.search.corpora import supported
from tests.search.format2.writer import write_format_2

scorer_of = partial(corpora.scorer_of, write=write_format_2)

DIAGNOSES = ["asthma", "gout", "migraine", "syphilis"]
DETAILS = ["tall", "retired", "widowed", "baker", "cyclist", "vegan", "twin", "sailor"]


def crowd():
    """Patients who each have one of the details, and one of the diagnoses but syphilis."""
    rng = random.Random(0)
    return [f"{rng.choice(DETAILS)} with fatigue. {DIAGNOSES[number % 3]}" for number in range(300)]


def notes_of_one_patient(text, count=8):
    return [Document(f"own-{number}", text, "the patient") for number in range(count)]


@pytest.mark.parametrize("diagnosis", DIAGNOSES)
def test_one_patients_rare_details_do_not_reveal_their_diagnosis(tmp_path, diagnosis):
    corpus = crowd() + notes_of_one_patient(f"Zebulon Quill, falconer. {diagnosis}")
    question = "Zebulon Quill, falconer"
    exposed = scorer_of(tmp_path, corpus, min_patients=1)
    assert supported(exposed, question, DIAGNOSES) == {diagnosis}
    guarded = scorer_of(tmp_path, corpus)
    assert supported(guarded, question, DIAGNOSES) == set()
    # Added to an ordinary question, the details change nothing.
    assert guarded.score(f"{question}, tall", DIAGNOSES) == guarded.score("tall", DIAGNOSES)
    assert any(guarded.score("tall", DIAGNOSES))


@pytest.mark.parametrize("diagnosis", DIAGNOSES)
def test_a_unique_mix_of_common_details_gives_one_patient_no_extra_weight(tmp_path, diagnosis):
    question = " ".join(DETAILS)
    corpus = crowd() + notes_of_one_patient(f"{question}. {diagnosis}")
    position = DIAGNOSES.index(diagnosis)
    exposed = scale(scorer_of(tmp_path, corpus, min_patients=1).score(question, DIAGNOSES))
    guarded = scale(scorer_of(tmp_path, corpus).score(question, DIAGNOSES))
    without = scale(scorer_of(tmp_path, crowd()).score(question, DIAGNOSES))
    assert exposed[position] > 1000
    assert guarded[position] < 512
    assert any(guarded)
    assert bool(guarded[position]) == bool(without[position])


@pytest.mark.parametrize(("patients", "expected"), [(4, set()), (5, {"syphilis"})])
def test_a_candidate_needs_five_patients_however_many_notes_they_have(tmp_path, patients, expected):
    corpus = [
        Document(f"{patient}-{visit}", "rash. syphilis", f"patient {patient}")
        for patient in range(patients)
        for visit in range(6)
    ]
    scorer = scorer_of(tmp_path, corpus + ["rash, cause unknown"] * 10)
    assert supported(scorer, "rash", DIAGNOSES) == expected


def test_a_document_with_no_patient_counts_as_its_own_but_only_once(tmp_path):
    assert supported(scorer_of(tmp_path, ["rash. gout"] * 5), "rash", DIAGNOSES) == {"gout"}
    repeated = [Document("same", "rash. gout")] * 5
    assert supported(scorer_of(tmp_path, repeated), "rash", DIAGNOSES) == set()


def test_a_candidate_cannot_probe_for_one_patients_words(tmp_path):
    scorer = scorer_of(tmp_path, crowd() + notes_of_one_patient("tall Zebulon Quill has gout"))
    assert supported(scorer, "tall", ["Zebulon Quill", "Quill has gout", "gout"]) == {"gout"}
