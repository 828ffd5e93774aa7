"""Capitalised words before an age are not always a name. The texts are model-written."""

import pytest

from concordance.reading.identifiers import identifiers_in


@pytest.mark.parametrize(
    "question",
    [
        "In the Emergency Department, a previously healthy 34-year-old man has a cough",
        "Referred from Urgent Care, a pleasant 67-year-old woman with a cough",
        "Back from South Africa, an otherwise healthy 28 yo with a cough",
        "Known Atrial Fibrillation, a frail 88-year-old with a cough",
        "Triage Note\nChild is a previously healthy 4 yo with a cough",
        "Good Morning,\na 45 year old with a cough",
        "The traveller from South Africa is a fit 28 yo with a cough",
    ],
)
def test_an_ordinary_opening_is_no_name(question):
    assert identifiers_in(question) == []


@pytest.mark.parametrize(
    "question",
    [
        "Referring Ada Okafor, a 54-year-old",
        "Triage Note\nAda N. Okafor is a frail 88-year-old",
        "Thanks for your help. **Ada Okafor** is a pleasant\n54-year-old",
        "Please see John Smith,\na previously healthy 34-year-old",
    ],
)
def test_a_name_before_an_age_is_found(question):
    assert identifiers_in(question) == ["a name"]
