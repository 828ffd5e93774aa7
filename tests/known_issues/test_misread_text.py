"""Text that is misread in silence, or refused though it is sound."""

import random

import pytest

from concordance.files.documents import Document
from concordance.node.plugins import split_denied
from concordance.node.search.synonyms import learn_lexicon
from concordance.reading.askable import is_askable
from concordance.reading.forms import ambiguity_in
from concordance.reading.identifiers import identifiers_in
from tests.cds.test_chart_senses import read
from tests.charts import concept
from tests.known_issues.showing import known, the_fault
from tests.search.corpora import scorer_of
from tests.search.test_fitting import features
from tests.search.test_synonyms import DISEASES, note


@known("no list has every language's negations")
def test_a_negation_in_any_language_is_a_denial_or_is_refused():
    assert not is_askable("Husten, kein Fieber")
    welsh = "peswch, dim twymyn"
    with the_fault():
        assert not is_askable(welsh) or "twymyn" in split_denied(welsh)[1]


@known("a comma may part two denials, or end one")
def test_a_complaint_after_a_denial_and_a_comma_is_present_or_is_refused():
    question = "No fever, terrible cough all night"
    with the_fault():
        assert not is_askable(question) or "cough" not in split_denied(question)[1]


@known("a colon may open the denied list, or the complaint")
def test_a_complaint_after_no_history_and_a_colon_is_present_or_is_refused():
    question = "A man. No history: fever and cough"
    with the_fault():
        assert not is_askable(question) or "cough" not in split_denied(question)[1]


@known("the same words head a list in `Positive: rash, Negative: fever`")
@pytest.mark.parametrize("result", ["Covid test, negative", "Ankle reflexes, absent"])
def test_a_result_after_a_comma_heads_no_list_in_a_note(result):
    with the_fault():
        assert "cough" not in split_denied(f"{result}: fever and cough")[1]


@known("it may deny, or name a finding, as in `absent reflexes`")
def test_a_leading_absent_denies_or_is_refused():
    question = "Cough. Absent fever"
    with the_fault():
        assert not is_askable(question) or "fever" in split_denied(question)[1]


@known("a grade or a range is written as a day and month are")
@pytest.mark.parametrize("name", ["fell 3/4", "fell 12-03"])
def test_a_charts_finding_with_a_short_date_is_left_out(name):
    with the_fault():
        assert read({"code": concept(text=name)}) == ([], 1)


@known("`sem` is also Portuguese for `without`")
def test_a_murmurs_abbreviation_is_taken():
    with the_fault():
        assert is_askable("2/6 sem best heard at apex")


@known("the check can't tell which lines after a list are safely denied")
@pytest.mark.parametrize("end", ["- cough\nNo recent travel.", "- pain in the chest or\n  the arm"])
def test_a_list_of_denials_with_a_denied_line_after_it_is_taken(end):
    with the_fault():
        assert is_askable(f"Headache.\nDenies:\n- rash\n{end}")


@known("a longer reach denied the complaints after it")
def test_a_leading_negative_denies_a_whole_name():
    question = "Negative loose stools"
    with the_fault():
        assert not is_askable(question) or "stools" in split_denied(question)[1]


@known("no list has every way to say who tells the story")
@pytest.mark.parametrize("told", ["Mother describes", "Parents report they noticed"])
def test_what_a_relative_tells_is_the_patients(told):
    with the_fault():
        assert "fever" not in split_denied(f"{told} fever")[1]


@known("no mark ends the denial, and `no cultures positive for staph` is one")
def test_a_positive_for_after_a_denied_history_is_present_or_is_refused():
    question = "no significant PMH positive for fever"
    with the_fault():
        assert not is_askable(question) or "fever" not in split_denied(question)[1]


@known("a stored index's features know only what is negated")
@pytest.mark.parametrize("lead", ["Mother had", "Rule out"])
def test_what_a_question_gives_to_a_relative_or_only_seeks_is_not_the_patients(tmp_path, lead):
    signs = {"thrombosis": "Limping. Swelling.", "strain": "Limping."}
    notes = [Document(f"{e}{n}", signs[e], f"{e}{n}", (e,)) for e in signs for n in range(30)]
    scorer = scorer_of(tmp_path, notes)

    def odds(question):
        thrombosis, strain = scorer.score(question, list(signs))
        return thrombosis / strain

    assert odds("Limping. Swelling.") > 2 * odds("Limping.")
    with the_fault():
        assert odds(f"Limping. {lead} swelling.") < 2 * odds("Limping.")


@known("a plus may end a denial, and nodes rewrite only short questions")
def test_a_plus_in_a_long_question_is_taken():
    with the_fault():
        assert is_askable("Tired.\n" * 41 + "Abdomen soft +BS")


@known("three days are written as the third of July is")
def test_a_charts_finding_with_its_duration_is_asked():
    with the_fault():
        assert read({"code": concept(text="wheeze 3/7")})[0]


@known("reading it would change every fingerprint")
def test_a_signed_review_of_systems_is_taken():
    with the_fault():
        assert ambiguity_in("ROS: -fever, +cough") is None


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


@known("a comma starts a heading, and hubs refuse that only on one line")
@pytest.mark.parametrize("result", ["Covid test,\nnegative", "Chest x-ray, negative findings"])
def test_a_result_after_a_comma_heads_no_list_or_is_refused(result):
    question = f"{result}: fever and cough"
    with the_fault():
        assert not is_askable(question) or "cough" not in split_denied(question)[1]


@known("only a sentence that opens with `Positive:`, and has no full stop, is excepted")
@pytest.mark.parametrize("start", ["Pos: cough", "ROS positive: cough", "Positive: temp 38.5"])
def test_negatives_after_positives_and_a_comma_are_taken(start):
    with the_fault():
        assert is_askable(f"{start}, Negative: rash")


@known("`c/o` ends a denial unless it comes right after it")
def test_a_denial_reaches_a_complaint_after_or():
    question = "Cough. Denies rash or c/o fever"
    with the_fault():
        assert not is_askable(question) or "fever" in split_denied(question)[1]
