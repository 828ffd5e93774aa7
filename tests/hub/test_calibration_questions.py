import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.cases.choices import all_as_asked
from concordance.hub.cases.plan import questions_for
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion, Term


def test_the_answers_position_in_the_file_does_not_reach_the_nodes():
    first, last = (
        all_as_asked([LabelledQuestion("why", "m", candidates)], ())
        for candidates in (["m", "z", "a"], ["z", "a", "m"])
    )
    assert first == last
    assert first[0].candidates[first[0].answer] == "m"


def as_stored(plan):
    return plan.with_replies([ScoredQuestion(each, ()) for each in plan.everything])


def patients(name):
    """100 with their own words, and 60 who have only chest pain."""
    own = [(f"{name} {number} has had a cough since Monday", "a") for number in range(100)]
    terse = [("Chest pain", answer) for answer in "a" * 30 + "b" * 20 + "c" * 10]
    return [LabelledQuestion(text, answer, [*"abc"]) for text, answer in own + terse]


def test_every_patient_counts_and_no_file_counts_twice():
    first = questions_for(CalibrationRequest(patients("man") * 3), None, 0.05)
    assert (len(first.cutoff), first.repeats) == (160, 320)
    stored = as_stored(first)
    for name, questions, repeats in [("man", 160, 160), ("woman", 320, 0), ("woman", 320, 160)]:
        plan = questions_for(CalibrationRequest(patients(name), add=True), stored, 0.05)
        assert (len(plan.cutoff), plan.repeats) == (questions, repeats)
        assert plan.are_those_of(stored) == bool(repeats)
        stored = as_stored(plan)
    assert questions_for(CalibrationRequest(), stored, 0.05).cutoff == plan.cutoff


def test_patients_who_come_again_in_a_vocabularys_codes_add_no_rank():
    terms, named = [Term("cough", ["XO:0000001"])], patients("man")[:100]
    coded = [replace(e, question=e.question.replace("cough", "XO:0000001")) for e in named]
    first = questions_for(CalibrationRequest(named, vocabulary=terms), None, 0.05)
    added = questions_for(CalibrationRequest(coded, add=True), as_stored(first), 0.05)
    both = questions_for(CalibrationRequest(named + coded, vocabulary=terms), None, 0.05)
    assert [each.terms.copies for each in (first, added, both)] == [0, 100, 100]
    for stored in map(as_stored, (added, both)):
        assert questions_for(CalibrationRequest(), stored, 0.05).are_those_of(stored)


def test_a_file_replaces_what_was_stored_when_it_came_and_not_what_was_added_since():
    def after(name, stored, *, add=False, first=None):
        request = CalibrationRequest(patients(name), add=add)
        return as_stored(questions_for(request, stored, 0.05, first))

    first = after("man", None)
    assert len(after("boy", after("woman", first, add=True), first=first).cutoff) == 320
    assert len(after("boy", after("woman", first), first=first).cutoff) == 160


@pytest.mark.parametrize(
    ("candidates", "cause"),
    [(None, "no candidates"), (["a", "a"], "duplicate"), (["b"], "not among")],
)
def test_a_bad_question_is_named(candidates, cause):
    questions = [LabelledQuestion("fine", "a", ["a"]), LabelledQuestion("bad", "a", candidates)]
    with pytest.raises(HubRefusal, match=f"question 2.*{cause}"):
        all_as_asked(questions, ())


def test_added_questions_join_the_stored_ones_and_a_repeat_takes_the_new_label():
    def asked(text, answer):
        return ScoredQuestion(CalibrationQuestion(text, ("a", "b"), answer), ())

    stored = Calibration((asked("old", 0), asked("relabelled", 0), asked("set aside", 1)))
    new = [LabelledQuestion(text, "b", ["a", "b"]) for text in ("new", "relabelled")]
    request = CalibrationRequest(questions=new, add=True)
    questions = questions_for(request, stored, 0.05)
    answers = {each.question: each.answer for each in questions.cutoff}
    assert answers == {"old": 0, "relabelled": 1, "set aside": 1, "new": 1}
    assert questions.repeats == 1
    with pytest.raises(HubRefusal, match="no questions are stored"):
        questions_for(request, None, 0.05)


def test_a_case_that_identifies_a_patient_is_refused_or_if_stored_left_out():
    named = LabelledQuestion("Mrs Okafor has a cough", "a", [*"abc"])
    with pytest.raises(HubRefusal, match="question 161 seems to hold a name"):
        questions_for(CalibrationRequest([*patients("man"), named]), None, 0.05)
    with pytest.raises(HubRefusal, match="the default list seems to hold a name"):
        questions_for(CalibrationRequest(default_candidates=["Mrs Okafor"]), None, 0.05)

    clean = as_stored(questions_for(CalibrationRequest(patients("man")), None, 0.05)).cutoff
    old = ScoredQuestion(CalibrationQuestion(named.question, tuple("abc"), 0), ())
    plan = questions_for(CalibrationRequest(), Calibration((*clean, old)), 0.05)
    assert (len(plan.cutoff), plan.notes[0][:29]) == (160, "1 stored cases were left out,")
    with pytest.raises(HubRefusal, match="200 stored cases were left out"):
        questions_for(CalibrationRequest(), Calibration((old,) * 200), 0.05)


def test_a_case_in_shorthand_counts_whether_it_is_given_or_stored():
    terse = LabelledQuestion("-gout +crystals", "a", [*"abc"])
    stored = as_stored(questions_for(CalibrationRequest([*patients("man"), terse]), None, 0.05))
    assert (
        len(stored.cutoff) == len(questions_for(CalibrationRequest(), stored, 0.05).cutoff) == 161
    )


def test_cases_that_name_their_diagnosis_need_the_operators_word_when_added_or_stored():
    notes = [LabelledQuestion(f"Case {n}: gout", "gout", ["gout", *"ab"]) for n in range(20)]
    stored = as_stored(questions_for(CalibrationRequest(patients("man")), None, 0.05))
    with pytest.raises(HubRefusal, match="20 of 20 cases name their own diagnosis"):
        questions_for(CalibrationRequest(notes, add=True), stored, 0.05)
    allowed = CalibrationRequest(notes, add=True, allow_named_diagnoses=True)
    stored = as_stored(questions_for(allowed, stored, 0.05))
    with pytest.raises(HubRefusal, match="20 of 180 cases"):
        questions_for(CalibrationRequest(), stored, 0.05)
    assert (
        len(questions_for(CalibrationRequest(), stored, 0.05, stored_was_checked=True).cutoff)
        == 180
    )
    with pytest.raises(HubRefusal, match="20 of 20 cases"):
        questions_for(CalibrationRequest(notes), stored, 0.05, stored_was_checked=True)
    later = [replace(each, question=f"{each.question} Seen later.") for each in notes]
    with pytest.raises(HubRefusal, match="20 of 20 cases"):
        questions_for(CalibrationRequest(later, add=True), stored, 0.05, stored_was_checked=True)
