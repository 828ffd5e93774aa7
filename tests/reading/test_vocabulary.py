"""What a vocabulary makes of a question, and what it must leave alone."""

import pickle

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from concordance.reading.findings import Finding, as_question, findings_given, text_beside
from concordance.reading.questions import packed, read_question
from concordance.reading.vocabulary import LONGEST_QUESTION, Vocabulary, compiled
from concordance.wire.api import MAX_QUESTION_CHARACTERS, Term

TERMS = [
    Term("Seizure", ["HP:0001250"], ["Fits", "Epileptic seizure", "crise d'épilepsie", "癫痫发作"]),
    Term("Microcephaly", ["HP:0000252"], ["Small head"]),
    Term("Global developmental delay", ["HP:0001263"], ["Developmental delay", "GDD"]),
    Term("Dilated cardiomyopathy", ["HP:0001644"], ["DCM"]),
    Term("Atrial fibrillation", ["HP:0005110"], ["AF"]),
    Term("Atrial septal defect", ["HP:0001631"], ["ASD"]),
    Term("Autistic behavior", ["HP:0000729"], ["ASD"]),
    Term("Oppositional defiant disorder", [], ["ODD"]),
    Term("Anorexia", [], ["No appetite"]),
    Term("Anhidrosis", [], ["Lack of sweating"]),
    Term("Neonatal hypotonia", [], ["Hypotonia, neonatal"]),
    Term("Mitochondrial inheritance", [], ["Mitochondrial"]),
    Term("No social interaction", ["HP:0008763"]),
    Term("EMG: myopathic abnormalities", ["HP:0003458"]),
    Term("Cleft lip and small jaw", ["HP:0000001"]),
    Term("Micrognathia", [], ["Small jaw"], ["Small head"]),
    Term("Fever", ["386661006", "SNOMED:386661006", "R50.9"]),
]
VOCABULARY = Vocabulary(compiled(TERMS))


def reading(question):
    return VOCABULARY.annotated(read_question(VOCABULARY.reworded(question)).findings)


@pytest.mark.parametrize(
    ("typed", "named"),
    [
        (
            "HP:0001250, hp:0000252. No HP_0001263",
            "Seizure, Microcephaly. No Global developmental delay",
        ),
        ("HP:0001250 HP: 0000252 HP0001644", "Seizure, Microcephaly, Dilated cardiomyopathy"),
        ("fits (HP:0001250) and HP:0000252 small head", "Seizure and Microcephaly"),
        ("45M DCM AF", "45M Dilated cardiomyopathy, Atrial fibrillation"),
        ("known dcm", "known Dilated cardiomyopathy"),
        ("SYNCOPE, DCM", "SYNCOPE, Dilated cardiomyopathy"),
        ("a small-head, recurrent FITS since May", "a Microcephaly, recurrent Seizure since May"),
        ("Crise d’epilepsie", "Seizure"),
        ("癫痫发作", "Seizure"),
        ("lack of sweating, no appetite.", "Anhidrosis, Anorexia."),
        ("hypotonia, neonatal; R50.9, 386661006", "Neonatal hypotonia; Fever, Fever"),
    ],
)
def test_codes_synonyms_short_forms_and_translations_become_names(typed, named):
    assert VOCABULARY.reworded(typed) == named


@pytest.mark.parametrize(
    "typed",
    [
        "global developmental delay",
        "odd movements, af",
        "ODD BEHAVIOUR SINCE MONDAY",
        "ASD",
        "non-epileptic seizure",
        "no appetite, fever or rash",
        "hypotonia, neonatal jaundice",
        "mitochondrial myopathy",
        "small\nhead",
        "count 386661006 today",
        "Na:121, titre 1:100",
    ],
)
def test_nothing_is_guessed(typed):
    assert VOCABULARY.reworded(typed) == typed


def test_a_name_does_not_change_the_mark_of_the_finding_after_it():
    assert reading("HP:0008763, cough")[-1] == Finding("cough")
    assert reading("No HP:0003458, cough")[-1] == Finding("cough", "absent")


def test_the_reading_shows_what_was_not_understood():
    assert reading("ASD, XYZ, cough, DCM. No HP:9999999") == [
        Finding("ASD", understood=False, may_mean=("Atrial septal defect", "Autistic behavior")),
        Finding("XYZ", understood=False),
        Finding("cough"),
        Finding("Dilated cardiomyopathy"),
        Finding("HP_9999999", "absent", understood=False),
    ]
    unknown, worded = Finding(code="HP:9999999"), Finding("limp", code="HP:9999999")
    assert [each.understood for each in reading(as_question([unknown, worded]))] == [False, True]


def test_findings_keep_all_but_their_words():
    address = "http://purl.obolibrary.org/obo/HP_0001250"
    asked = [
        Finding("an older name", "absent", address),
        Finding(code="snomed:386661006", value=39.5, unit="Cel", past=True),
        Finding("fits", "relative"),
        Finding("fits", verbatim=True),
    ]
    reworded = VOCABULARY.reworded(as_question(asked, "small head"))
    assert text_beside(reworded) == "small head"
    assert findings_given(reworded) == (
        Finding("Seizure", "absent", address),
        Finding("Fever", "present", "snomed:386661006", 39.5, "Cel", past=True),
        Finding("Seizure", "relative"),
        asked[-1],
    )


WORDINGS = [text for each in TERMS for text in (each.name, *each.codes, *each.synonyms)]
PIECES = st.sampled_from([*WORDINGS, "no", "and", ",", ".", "(", ")", "-", "HP:9999999", "\n"])


@settings(derandomize=True, deadline=None)
@given(st.lists(PIECES, max_size=12).map(" ".join))
def test_a_reading_that_is_sent_back_gives_the_nodes_the_same(words):
    first = reading(f"HP:0000001. {words}")
    assert Finding("small jaw", verbatim=True) in first
    assert packed(reading(as_question(first))) == packed(first)


@pytest.mark.parametrize(
    "question", ["AF, " * 4_000, as_question([Finding("AF")] * 1_500)], ids=len
)
def test_rewording_stops_before_a_question_is_too_long_for_a_node(question):
    assert len(question) < len(VOCABULARY.reworded(question)) <= LONGEST_QUESTION
    assert LONGEST_QUESTION == MAX_QUESTION_CHARACTERS


def test_a_later_term_with_the_same_code_only_adds_wordings():
    vocabulary = Vocabulary(compiled([*TERMS, Term("Krampfanfall", ["HP:0001250"], ["Anfall"])]))
    assert vocabulary.reworded("Krampfanfall, Anfall, HP:0001250") == "Seizure, Seizure, Seizure"
    assert len(vocabulary) == len(VOCABULARY) and vocabulary.digest != VOCABULARY.digest


def test_with_no_terms_nothing_changes():
    none, findings = Vocabulary(compiled([])), [Finding("XYZ"), Finding(code="HP:0001250")]
    assert none.digest is None
    assert none.reworded("HP:0001250, DCM") == "HP:0001250, DCM"
    assert none.annotated(findings) == findings


def test_another_process_gets_the_same_vocabulary():
    assert pickle.loads(pickle.dumps(VOCABULARY)).reworded("fits") == "Seizure"


def test_a_minus_that_ends_the_text_joins_no_words():
    vocabulary = Vocabulary(compiled([Term("Dyspnea", synonyms=["SOB"])]))
    assert vocabulary.reworded("cough+, SOB-") == "cough+, Dyspnea-"
