import pytest

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.calibration.questions import distinct, questions_for
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion


def test_the_answers_position_in_the_file_does_not_reach_the_nodes():
    first, last = (
        distinct([LabelledQuestion("why", "m", candidates)], ())
        for candidates in (["m", "z", "a"], ["z", "a", "m"])
    )
    assert first == last
    assert first[0].candidates[first[0].answer] == "m"


def test_a_repeat_counts_once_whatever_its_case_and_spacing():
    texts = ["Dry cough", "dry  cough ", "wet cough"]
    kept = distinct([LabelledQuestion(text, "a") for text in texts], ["a", "b"])
    assert [each.question for each in kept] == ["Dry cough", "wet cough"]


@pytest.mark.parametrize(
    ("candidates", "cause"),
    [(None, "no candidates"), (["a", "a"], "duplicate"), (["b"], "not among")],
)
def test_a_bad_question_is_named(candidates, cause):
    questions = [LabelledQuestion("fine", "a", ["a"]), LabelledQuestion("bad", "a", candidates)]
    with pytest.raises(HubRefusal, match=f"question 2.*{cause}"):
        distinct(questions, ())


def test_added_questions_join_the_stored_ones_and_a_repeat_takes_the_new_label():
    def asked(text, answer):
        return ScoredQuestion(CalibrationQuestion(text, ("a", "b"), answer), ())

    stored = Calibration((asked("old", 0), asked("relabelled", 0)), (asked("set aside", 1),))
    new = [LabelledQuestion(text, "b", ["a", "b"]) for text in ("new", "relabelled")]
    request = CalibrationRequest(questions=new, add=True)
    questions = questions_for(request, stored, 0.05)
    answers = {each.question: each.answer for each in questions.cutoff}
    assert answers == {"old": 0, "relabelled": 1, "set aside": 1, "new": 1}
    assert questions.repeats == 1
    with pytest.raises(HubRefusal, match="no questions are stored"):
        questions_for(request, None, 0.05)
