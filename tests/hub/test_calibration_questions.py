import pytest

from concordance.hub.calibration.questions import distinct, set_aside
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion


def numbered(count):
    return distinct([LabelledQuestion(f"case {n}", "a", ["a", "b"]) for n in range(count)], ())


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


def test_p1_the_set_aside_fifth_is_secret_and_stays_put_as_questions_are_added():
    fewer, more = numbered(2000), numbered(3000)
    aside = set_aside(fewer, b"secret", 0.05)
    assert 340 < len(aside) < 460
    assert aside == set_aside(more, b"secret", 0.05) & {each.question for each in fewer}
    assert len(aside & set_aside(fewer, b"another", 0.05)) < 130


def test_few_questions_all_go_to_the_cutoffs():
    assert not set_aside(numbered(499), b"secret", 0.05)
