"""Text that is misread in silence, or refused though it is sound."""

import random

import pytest

from concordance.node.plugins import split_denied
from concordance.node.search.synonyms import learn_lexicon
from concordance.reading.identifiers import identifiers_in
from concordance.reading.questions import read_question
from concordance.reading.rules import Reader
from concordance.reading.terms.stems import term_of
from concordance.reading.values.in_notes import read_notes
from tests.known_issues.showing import known, the_fault
from tests.reading.notes import marks_in, weights
from tests.search.corpora import scorer_of
from tests.search.test_fitting import features
from tests.search.test_synonyms import DISEASES, note


@known("no list has every language's negations")
def test_a_negation_in_any_language_is_a_denial_or_is_unread():
    assert marks_in("Husten, kein Fieber", "fieber") == [None]
    with the_fault():
        assert marks_in("peswch, dim twymyn", "twymyn") != ["present"]


@known("few countries give hemoglobin in mmol/L")
def test_a_value_in_a_rare_unit_that_is_not_written_is_not_called_low():
    last = read_question("Vrouw, Hb 8.2").findings[-1]
    with the_fault():
        assert "low" not in last.text


@known("an index keeps the rules that it was made by, and those take it for `N/A`")
def test_sodium_at_a_sentences_end_is_no_blank_in_a_note():
    assert weights("Raised K.", "raised") == [1]
    with the_fault():
        assert weights("Raised Na.", "raised") == [1]


@known("the same words head a list in `Positive: rash, Negative: fever`")
@pytest.mark.parametrize("result", ["Covid test, negative", "Ankle reflexes, absent"])
def test_a_result_after_a_comma_heads_no_list_in_a_note(result):
    with the_fault():
        assert "cough" not in split_denied(f"{result}: fever and cough")[1]


@known("nothing tells a drug's name from a person's")
def test_a_table_of_drugs_is_taken():
    with the_fault():
        assert not identifiers_in("Name\tDose\nAspirin\t75 mg")


@known("words that keep the same company are taken to mean the same")
def test_two_sites_of_one_disease_are_no_synonyms(tmp_path):
    dice = random.Random(0)
    notes = [note(at % DISEASES, dice) for at in range(1_500)]
    notes += [f"{dice.choice(['shoulder', 'elbow'])}, {note(DISEASES, dice)}" for _ in range(60)]
    lexicon = learn_lexicon(scorer_of(tmp_path, notes)._index, 5)
    with the_fault():
        assert features("shoulder", lexicon) != features("elbow", lexicon)


@known("a bare name in a list after a denial is far more often denied than not")
def test_a_complaint_that_is_a_bare_name_after_a_denial_is_not_denied():
    with the_fault():
        assert marks_in("No trauma, effusion", "effusion") != ["absent"]


@known("notes are still read by the first reader's rules for values")
def test_a_value_in_a_note_gets_a_level_only_if_it_is_accounted_for():
    assert read_notes(Reader(term_of), ["WBC 2.1 (4.0-11.0)"])[1]
    with the_fault():
        assert not read_notes(Reader(term_of), ["WBC 2,100 (4.0-11.0)"])[1]


@known("with no age, it is an adult's")
def test_an_infants_usual_pulse_is_not_called_high_where_no_age_is_given():
    last = read_question("Poor feeding in the incubator, HR 140").findings[-1]
    with the_fault():
        assert "high" not in last.text
