"""The notice that a question is unlike the calibration's."""

from concordance.files.questions import read_questions
from concordance.hub.epochs.familiar_words import FamiliarWords

OFF_TOPIC = ["How do I bake bread?", "The train leaves at noon.", "asdf qwer", "?????", "今日は"]


def test_it_is_rare_for_real_questions_and_usual_for_others(small_workload):
    known, new = (
        [each.question for each in read_questions(small_workload / f"{part}.jsonl").questions]
        for part in ("calibration", "heldout")
    )
    vocabulary = FamiliarWords(known)
    assert sum(map(vocabulary.is_unusual, new)) <= 0.02 * len(new)
    assert all(map(vocabulary.is_unusual, OFF_TOPIC))


def test_it_does_not_tell_whether_a_few_cases_used_a_word():
    vocabulary = FamiliarWords(["Fever, rash"] * 995 + ["fever, Okonkwo"] * 4)
    assert vocabulary.is_unusual("okonkwo") and vocabulary.is_unusual("Lindqvist")
    assert not vocabulary.is_unusual("RASH; fever 39.5")
