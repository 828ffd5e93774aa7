"""An open answer reads the same whether its entries were made beforehand or for the caller."""

from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule
from concordance.hub.answering.candidates import (
    choices_in,
    describe_kept,
    describe_not_excluded,
    encode_not_excluded,
)
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.refusal import HubRefusal
from concordance.merge.levels import reply_to
from concordance.wire.api import Candidate
from concordance.wire.catalogue import Catalogue, Condition
from tests.hub.made_up_epochs import CATALOGUE, COMMON, open_question, record_for


def test_no_filter_gives_the_answer_of_a_filter_that_lets_everything_by():
    dice = np.random.default_rng(0)
    cases = tuple(open_question(dice, int(dice.integers(COMMON))) for _ in range(500))
    calibration = Calibration(cases, catalogue=CATALOGUE)
    record = record_for(calibration)
    epoch = PreparedEpoch(record, calibration, EpochRule(record, calibration))
    precautions, backed = set(), set()
    for answer in range(len(CATALOGUE)):
        replies = [*open_question(dice, answer, 2 + answer % 3).replies]
        replies[4] = reply_to([COMMON], [1])  # one node can back a condition
        for responses in (replies, [*replies[:5], None, None]):
            decision = epoch.rule.decision(responses, len(CATALOGUE))
            others = epoch.rule.not_excluded(responses, decision.kept)
            whole, filtered = (
                (describe_kept(epoch, each, decision), describe_not_excluded(epoch, each, others))
                for each in (choices_in(epoch, None), choices_in(epoch, CATALOGUE.texts))
            )
            assert whole == filtered
            encoded = encode_not_excluded(epoch, choices_in(epoch, None), others)
            assert bytes(encoded) == msgspec.json.encode(whole[1])
            precautions |= {each.precaution and not each.assured_support for each in whole[0]}
            backed |= {each.backed for each in whole[1]}
    assert precautions == backed == {True, False}


def test_a_rows_number_makes_no_unknown_name_into_a_condition():
    catalogue = Catalogue([Condition("asthma", "1"), Condition("gout", "90560007")])
    epoch = SimpleNamespace(calibration=Calibration((), catalogue=catalogue))
    with pytest.raises(HubRefusal, match="row's number"):
        choices_in(epoch, [Candidate("lupus", "1")])
    for given in "1", Candidate("asthma", "1"), Candidate("podagra", "90560007"):
        assert len(choices_in(epoch, [given]).named) == 1


def test_a_filter_gives_back_every_id_of_the_callers_and_refuses_another_conditions():
    epoch = SimpleNamespace(calibration=Calibration((), catalogue=CATALOGUE))
    first, second, third = CATALOGUE.texts[:3]
    with pytest.raises(HubRefusal, match="the id of another condition"):
        choices_in(epoch, [Candidate(first, "C5")])
    given = [Candidate(first, "C0"), Candidate(first.upper(), "mine"), second, second]
    assert choices_in(epoch, [*given, Candidate("my words", "C2")]).named == {
        0: [Candidate(first, "C0"), Candidate(first, "mine")],
        1: [Candidate(second, "C1")],
        2: [Candidate(third, "C2")],
    }
