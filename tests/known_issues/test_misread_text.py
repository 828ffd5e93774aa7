"""Text that is misread in silence, or refused though it is sound."""

import random

import pytest

from concordance.node.plugins import split_denied
from concordance.node.search.synonyms import learn_lexicon
from concordance.reading.identifiers import identifiers_in
from concordance.reading.questions import read_question
from concordance.reading.vocabulary import Vocabulary, compiled
from concordance.reading.vocabulary_terms import Term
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


@known("the next item may be of either sample, and few countries give hemoglobin in mmol/L")
@pytest.mark.parametrize("question", ["Urine sodium 20, osmolality 250", "Vrouw, Hb 8.2"])
def test_a_value_of_an_unnamed_sample_or_in_a_rare_unit_is_not_called_low(question):
    last = read_question(question).findings[-1]
    with the_fault():
        assert "low" not in last.text


@known("the rules can't tell where the name before a bare `negative` begins")
def test_a_short_form_that_is_denied_stays_wholly_denied_in_its_long_form():
    vocabulary = Vocabulary(compiled([Term("Myocardial infarction", synonyms=["MI"])]))
    assert {each.mark for each in read_question("MI negative").findings} == {"absent"}
    findings = read_question(vocabulary.reworded("MI negative")).findings
    with the_fault():
        assert {each.mark for each in findings} == {"absent"}


@known("a colon may open the denied list, or the complaint")
def test_a_complaint_after_no_history_and_a_colon_is_present():
    question = "A man. No history: fever and cough"
    with the_fault():
        assert marks_in(question, "cough") == ["present"]


@known("a dash may open the denied list, or the complaint")
def test_a_list_after_no_family_history_and_a_dash_is_not_the_patients():
    with the_fault():
        assert marks_in("Cough. No FH - fever", "fever") != ["present"]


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


@known("no mark ends the denial, and `no cultures positive for staph` is one")
def test_a_positive_for_after_a_denied_history_is_present():
    question = "no significant PMH positive for fever"
    with the_fault():
        assert marks_in(question, "fever") == ["present"]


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


@known("the same dash is punctuation in `O/E - tenderness +`")
def test_a_minus_with_no_comma_after_it_is_not_read_as_present():
    with the_fault():
        assert marks_in("fever - cough +", "fever") != ["present"]


@known("`type A -` may be a blood group")
def test_a_minus_after_a_diseases_type_is_not_read_as_present():
    with the_fault():
        assert marks_in("influenza type A -, cough +", "influenza") != ["present"]
