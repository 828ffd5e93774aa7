"""Cases that nodes have seen in other words are no secret from them."""

from concordance.epoch.record import CalibrationQuestion
from concordance.hub.guide.retold import retold


def test_a_case_is_retold_in_its_own_words_or_in_a_vocabularys():
    coded, named = "XO:0000001, XO:0000002", "Seizure, ataxia"
    case = CalibrationQuestion(coded, (), 0, id="new", reworded=named)
    assert [retold([case], [each]) for each in (coded, named, "Cough")] == [{"new"}, {"new"}, set()]
