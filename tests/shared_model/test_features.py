import numpy as np
import pytest

from concordance.reading.rules import Reader
from concordance.reading.terms.stems import term_of
from concordance.reading.values.in_notes import read_notes
from concordance.shared_model.features import (
    ALONE,
    IS_DENIED,
    IS_WORD,
    as_reading,
    features_in,
)
from tests.shared_model.consortium import findings


def of_question(text, fillers=()):
    return features_in(as_reading([findings(text)]), fillers).features


def keys(text, fillers=()):
    return of_question(text, fillers).keys.tolist()


@pytest.mark.parametrize(
    "text",
    [
        "45 year old man with knee pain and fever. No cough or rash.",
        "Reports pain in the left flank, nausea. Denies chills. No evidence of jaundice.",
        "History of asthma. Potassium 7.2",
    ],
)
def test_a_note_and_a_question_that_say_the_same_have_the_same_features(text):
    assert features_in(read_notes(Reader(term_of), [text])[0]).features.keys.tolist() == keys(text)


def test_a_phrase_is_its_words_in_any_order_less_little_words_and_fillers():
    assert keys("Reports pain in the knee") == keys("knee pain") != keys("knee, pain")
    assert keys("mild knee pain", [term_of("mild") >> 1]) == keys("knee pain")
    assert sorted(of_question("knee pain").kinds) == [0, IS_WORD, IS_WORD]


def test_a_denial_is_another_feature_and_a_relatives_illness_is_none():
    assert sorted(of_question("no fever").kinds) == [IS_DENIED, IS_DENIED | IS_WORD]
    assert keys("mother had asthma") == []


def test_numbers_of_about_one_size_and_words_for_one_sex_stand_alone_as_the_same():
    assert keys("fever 60 lady") == keys("fever, 61, woman") != keys("fever, 30, woman")
    assert (of_question("fever 60 lady").words[:, 0] >= ALONE).sum() == 2


def test_an_age_differs_from_any_other_number():
    def numbers(text):
        found = of_question(text)
        return found.keys[found.words[:, 0] >= ALONE].tolist()

    assert numbers("60 year old") == numbers("Aged 60") == numbers("61 yo") != numbers("pulse 60")
    assert numbers("pulse 60, old scar") == numbers("pulse 60")
    assert numbers("old man") == numbers("male")


def test_a_long_phrase_counts_only_by_its_words():
    assert of_question("red hot sore stiff puffy left knee").kinds.tolist() == [IS_WORD] * 7


def test_each_use_names_its_text_and_keys_rise():
    said = features_in(as_reading([findings(e) for e in ("fever", "", "cough, fever")]))
    assert np.bincount(said.texts).tolist() == [2, 0, 4]
    assert said.features.keys.tolist() == sorted(set(said.features.keys.tolist()))
    assert len(features_in(as_reading([])).rows) == 0
