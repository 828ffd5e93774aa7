"""A scripted liar must repeat its calibration, or hubs catch it and it attacks nothing."""

from itertools import permutations

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.lab.liars.epoch_reader import replies_of
from concordance.merge.levels import reply_to


def test_a_trimmed_case_does_not_hide_the_whole_reply_to_the_same_text():
    reply = reply_to([0, 1], [3.0, 1.0])
    whole = ScoredQuestion(CalibrationQuestion("fever and rash", (), 0), (reply,))
    trimmed = ScoredQuestion(CalibrationQuestion("fever and rash", (), 1), (), bytes([16]))
    for cases in permutations([whole, trimmed]):
        assert replies_of(0, Calibration(cases)) == {("fever and rash", ()): reply}
