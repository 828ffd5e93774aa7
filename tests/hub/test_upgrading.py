"""What `status` says is left to do after an upgrade."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from concordance.epoch.rule import EpochRule
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.http.upgrading import steps_after_upgrade
from concordance.reading.questions import FIRST_READER, OF_REFERENCE, READER
from tests.epoch.builders import make_calibration, make_draft
from tests.hub.benches import NAMES


@pytest.mark.parametrize("marked", [0, 60])
def test_it_names_stored_cases_that_the_next_calibration_will_leave_out(marked):
    stored = make_calibration("case", 200)
    cases = [
        replace(each, asked=replace(each.asked, question="Mrs Okafor has a cough."))
        if at < marked
        else each
        for at, each in enumerate(stored.cutoff)
    ]
    record = make_draft(stored := replace(stored, cutoff=tuple(cases)), NAMES, 1)
    epoch = PreparedEpoch(record, stored, EpochRule(record, stored))
    steps = steps_after_upgrade(Mock(nodes=[]), epoch.unaskable_share, READER)
    assert ["30.0% of the stored cases" in each for each in steps] == [True] * bool(marked)


def test_it_says_when_an_epoch_still_has_an_earlier_reader():
    assert not steps_after_upgrade(Mock(nodes=[]), 0, READER + OF_REFERENCE)
    [step] = steps_after_upgrade(Mock(nodes=[]), 0, FIRST_READER)
    assert "concordance calibrate" in step
