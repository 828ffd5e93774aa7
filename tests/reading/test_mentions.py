"""What a note supports. The sentences and their labels are model-written."""

import pytest

from tests.reading.notes import weights

PRESENT, POSSIBLE, HISTORY, NOTHING = 1.0, 0.5, 0.25, 0.0


def check(note: str, expected: dict[str, float]) -> None:
    """Each name is looked for alone, so that no longer one can hide it."""
    assert {name: weights(note, name)[0] for name in expected} == expected


@pytest.mark.parametrize(
    "note",
    [
        "No evidence of pneumonia. Acute bronchitis.",
        "no pneumonia; bronchitis",
        "Denies fever, chills, pneumonia or asthma. Bronchitis.",
        "Bronchitis without pneumonia.",
        "Bronchitis without effusion, collapse or pneumonia.",
        "Bronchitis, not pneumonia.",
        "The work-up was negative for pneumonia. Bronchitis.",
        "No clinical concern for pneumonia, possibly a virus. Bronchitis.",
        "Never been diagnosed with pneumonia, known bronchitis.",
        "Low suspicion for pneumonia, film shows bronchitis.",
        "No pneumonia - bronchitis",
        "Pneumonia test came back negative today. Bronchitis.",
        "(-) pneumonia, bronchitis",
        "Bronchitis confirmed and pneumonia excluded.",
        "Bronchitis. The film was negative for pneumonia.",
        "Bronchitis. He was ruled out for pneumonia.",
        "Bronchitis. He was not found to have pneumonia.",
        "Bronchitis. This is unlikely to be pneumonia.",
        "Bronchitis, -ve for pneumonia.",
        "I don't think she has pneumonia. Bronchitis.",
        "No 2:1 block or pneumonia. Bronchitis.",
        "Not pneumonia, bronchitis.",
        "No pneumonia but bronchitis.",
        "No pneumonia, and she has bronchitis.",
        "X-ray negative for pneumonia, consistent with bronchitis.",
        "She doesn’t have pneumonia. She has bronchitis.",
        "Bronchitis, pneumonia was ruled out.",
        "Pneumonia, asthma and embolism were excluded. Bronchitis.",
        "Pneumonia is not seen. Bronchitis is.",
        "Bronchitis; pneumonia unlikely.",
        "Pneumonia (ruled out), bronchitis",
        "Pneumonia: no\nBronchitis: yes",
        "Pneumonia: negative. Bronchitis: no fever.",
        "Cough (no pneumonia) from bronchitis.",
        "No pneumonia\nBronchitis",
        "- no pneumonia\n- bronchitis",
        "Bronchitis. The film taken this morning shows no convincing\npneumonia.",
        "Bronchitis. No evidence of\r\nPneumonia.",
        "No E. coli pneumonia. Bronchitis.",
        "No 2.5 cm focus of pneumonia.Bronchitis.",
        "NO PNEUMONIA. ACUTE BRONCHITIS.",
        "Denies: asthma, pneumonia. Dx: bronchitis",
        "i do not have pneumonia Filed under: bronchitis",
    ],
)
def test_a_negated_condition_has_no_support(note: str) -> None:
    check(note, {"pneumonia": NOTHING, "bronchitis": PRESENT})


@pytest.mark.parametrize(
    "note",
    [
        "No change in the pneumonia.",
        "Not only pneumonia.",
        "Absent reflexes and pneumonia.",
        "Gram negative pneumonia.",
        "Pneumonia with cultures negative.",
        "Pneumonia, troponin negative.",
        "Pneumonia, negative cultures.",
        "Pneumonia and pregnancy test negative.",
        "Mother of two with pneumonia.",
        "Diabetes without complications, pneumonia, gout.",
        "Non-smoker with pneumonia.",
        "A 3-day history of pneumonia.",
        "History of present illness: pneumonia.",
        "Brought in by her mother with pneumonia.",
        "Mother reports pneumonia since Monday.",
        "No pneumonia last week. Pneumonia today.",
        "Lives with her son, pneumonia.",
        "Daughter called an ambulance, pneumonia.",
        "Pneumonia prior to admission.",
    ],
)
def test_what_only_looks_like_a_cue_changes_nothing(note: str) -> None:
    check(note, {"pneumonia": PRESENT})


@pytest.mark.parametrize(
    "note",
    [
        "Rule out myocardial infarction: troponin negative. Dx: GERD",
        "R/O myocardial infarction. GERD.",
        "GERD, r/o angina, myocardial infarction",
        "GERD. Troponin sent to exclude myocardial infarction.",
        "GERD; myocardial infarction to be ruled out",
        "GERD. Return if signs of myocardial infarction.",
        "GERD, at risk of myocardial infarction.",
        "Evaluate for myocardial infarction, GERD",
        "GERD. Aspirin for myocardial infarction prophylaxis.",
    ],
)
def test_a_condition_that_is_only_looked_for_has_no_support(note: str) -> None:
    check(note, {"myocardial infarction": NOTHING, "GERD": PRESENT})


@pytest.mark.parametrize(
    "note",
    [
        "Family history of breast cancer. Fibroadenoma.",
        "FHx: diabetes; breast cancer. Fibroadenoma.",
        "Her mother had breast cancer. She has a fibroadenoma.",
        "Her sister is currently treated for breast cancer. Fibroadenoma.",
        "Family history of breast cancer but she has a fibroadenoma.",
        "Sister who was diagnosed with breast cancer; fibroadenoma",
        "Fibroadenoma, breast cancer in her maternal aunt.",
        "Fibroadenoma. Breast cancer (mother).",
        "Mother - diabetes, breast cancer. Fibroadenoma.",
        "Breast cancer runs in the family. Fibroadenoma.",
        "Woman with a family history of breast cancer presents with a fibroadenoma.",
        "Family history:\n- Diabetes.\n- Breast cancer.\nAssessment: fibroadenoma",
        "FAMILY HISTORY\n\nDiabetes\nBreast cancer\n\nFibroadenoma",
        "Family history is positive for breast cancer. Fibroadenoma.",
    ],
)
def test_a_relatives_condition_has_no_support(note: str) -> None:
    check(note, {"breast cancer": NOTHING, "fibroadenoma": PRESENT})


@pytest.mark.parametrize(
    "note",
    [
        "PMH: hypertension. Dx: cystitis",
        "PMH: gout, hypertension Dx: cystitis",
        "Past medical history:\n1. Gout\n2. Hypertension\n\nCystitis",
        "Man with a history of gout and hypertension who presents with cystitis.",
        "h/o hypertension, now cystitis",
        "Previous hypertension, cystitis.",
        "Hypertension 10 years ago. Cystitis.",
        "Hypertension, resolved. Cystitis.",
    ],
)
def test_a_past_condition_counts_for_less(note: str) -> None:
    check(note, {"hypertension": HISTORY, "cystitis": PRESENT})


@pytest.mark.parametrize(
    "note",
    [
        "Possible sepsis, cystitis.",
        "Cystitis, ?sepsis",
        "Cystitis. Sepsis cannot be ruled out.",
        "Cystitis; cannot exclude sepsis",
        "Cystitis. Sepsis is not excluded.",
    ],
)
def test_a_possible_condition_counts_for_less(note: str) -> None:
    check(note, {"sepsis": POSSIBLE, "cystitis": PRESENT})


@pytest.mark.parametrize(
    ("one", "other"),
    [
        ("Crohn's disease", "Crohn disease"),
        ("Crohn’s disease", "crohns disease"),
        ("Graves' disease", "Graves disease"),
        ("gallstones", "gallstone"),
        ("blocked arteries", "blocked artery"),
        ("spinal stenoses", "spinal stenosis"),
        ("UTIs", "UTI"),
        ("pulmonary emboli", "pulmonary embolus"),
        ("diabetic feet", "diabetic foot"),
        ("COVID19", "COVID-19"),
        ("covid 19", "COVID-19"),
        ("SARS-CoV-2", "sars cov 2"),
        ("vitamin B-12 deficiency", "vitamin B12 deficiency"),
        ("vitamin B 12 deficiency", "vitamin B₁₂ deficiency"),
        ("type II diabetes", "type-2 diabetes"),
        ("diabetes, type 1", "diabetes type I"),
        ("pre-eclampsia", "preeclampsia"),
        ("non Hodgkin lymphoma", "nonHodgkin lymphoma"),
        ("HER2+ tumour", "HER2-positive tumor"),
        ("HER2+ve tumour", "HER2 +ve tumour"),
        ("HER2− tumour", "HER2 negative tumour"),
        ("haemolytic anaemia", "hemolytic anemia"),
        ("Ménière disease", "MENIERE DISEASE"),
        ("β-thalassaemia", "beta thalassemia"),
        ("E. coli sepsis", "E coli sepsis"),
        ("E. Coli sepsis", "e. coli sepsis"),
        ("gerd", "GERD"),
        ("gout", "GOUT"),
    ],
)
def test_spellings_of_one_name_match_each_other(one: str, other: str) -> None:
    check(f"Seen with {one}.", {other: PRESENT})
    check(f"Seen with {other}.", {one: PRESENT})


@pytest.mark.parametrize(
    ("note", "supported", "unsupported"),
    [
        ("viral hepatitis. A scan followed", "hepatitis", "hepatitis A"),
        ("had hepatitis a week after", "hepatitis", "hepatitis A"),
        ("Hepatitis\nB cells are low", "hepatitis", "hepatitis B"),
        ("Enlarged heart; failure to thrive", "failure to thrive", "heart failure"),
        ("non-Hodgkin lymphoma", "non-Hodgkin lymphoma", "Hodgkin lymphoma"),
        ("non small cell lung cancer", "lung cancer", "small cell lung cancer"),
        ("nonalcoholic fatty liver", "non-alcoholic fatty liver", "alcoholic fatty liver"),
        ("pre-eclampsia", "pre-eclampsia", "eclampsia"),
        ("pseudo-gout", "pseudogout", "gout"),
        ("HIV-negative man with gout", "gout", "HIV"),
        ("asthma, chronic, pneumonia", "pneumonia", "chronic pneumonia"),
        ("HER2+ tumour", "HER2+ tumour", "HER2- tumour"),
        ("HER2- tumour", "HER2- tumour", "HER2+ tumour"),
        ("her2- tumour", "HER2- tumour", "her2+ tumour"),
        ("ER+/PR- tumour", "PR-negative tumour", "PR+ tumour"),
        ("type 1 diabetes", "type I diabetes", "type II diabetes"),
        ("hepatic cyst", "hepatic cyst", "hepatitis"),
        ("prostate cancer", "prostate cancer", "prostatitis"),
        ("drinks alcohol", "alcohol", "alcoholism"),
    ],
)
def test_a_name_is_not_taken_for_one_like_it(note: str, supported: str, unsupported: str) -> None:
    check(note, {supported: PRESENT, unsupported: NOTHING})


@pytest.mark.parametrize(
    ("name", "everyday", "meant"),
    [
        ("ALL", "All results are back", "Relapsed ALL in a child"),
        ("ALL", "ALL RESULTS ARE BACK", "DX: ALL"),
        ("AIDS", "wears hearing aids", "HIV/AIDS"),
        ("AIDS", "WEARS HEARING AIDS", "LIVING WITH AIDS."),
        ("TEN", "ten tablets", "rash, then TEN"),
        ("AS", "as before", "severe AS"),
        ("MS", "Ms Smith", "known COPD MS and gout"),
        ("MEN 1", "two men 1 woman", "MEN1"),
        ("hepatitis A", "hepatitis a month later", "acute hepatitis a, improving"),
    ],
)
def test_an_everyday_word_is_not_an_acronym(name: str, everyday: str, meant: str) -> None:
    check(everyday, {name: NOTHING})
    check(meant, {name: PRESENT})


@pytest.mark.parametrize(
    "name",
    [
        "triple negative breast cancer",
        "migraine without aura",
        "Disorder with or without anomalies of the brain, eye, or heart",
        "family history of gout",
        "card not present",
        "reverted payment? T053",
        "St. Louis encephalitis",
        "Diabetes: type 2; brittle",
        "糖尿病",
        "मधुमेह",
    ],
)
def test_cues_and_punctuation_within_a_name_do_not_hide_it(name: str) -> None:
    check(f"Diagnosis: {name}.", {name: PRESENT})
    check(f"No evidence of {name}.", {name: NOTHING})


@pytest.mark.parametrize("between", [". ", "! ", ".\n", "\n\n"])
@pytest.mark.parametrize("name", ["asthma Blood", "asthma, Blood", "asthma: blood"])
def test_no_name_spans_the_end_of_a_sentence(name: str, between: str) -> None:
    check(f"Dx: asthma{between}Blood samples were sent.", {name: NOTHING, "asthma": PRESENT})


def test_a_name_of_several_sentences_stands_for_the_longest() -> None:
    for note in ("Acute asthma. Admitted.", "Acute asthma. Discharged."):
        check(note, {"acute asthma. Admitted": PRESENT, "Admitted. Acute gout": NOTHING})


def test_a_longer_name_hides_the_names_within_it() -> None:
    names = ["hepatitis", "hepatitis A", "acute hepatitis", "Hepatitis A"]
    assert weights("hepatitis A", *names) == [0, 1, 0, 1]
    assert weights("acute hepatitis A", *names) == [0, 1, 1, 1]
    assert weights("No acute hepatitis.", *names) == [0, 0, 0, 0]
