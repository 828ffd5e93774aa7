"""A front's reading of a request stands for that request, and only in its own calibration."""

import pytest

from concordance.hub.answering.reading import RequestReader
from concordance.wire.api import AskRequest, Candidate
from concordance.wire.numbering import Numbering

READER = RequestReader(b"first", Numbering([["gout", "lupus", "mumps"]]), None, str.upper)


def test_a_plain_request_comes_back_with_its_list_in_order():
    reading = READER.read_whole(AskRequest("why", ["mumps", "gout"], min_epoch=4))
    assert READER.request_in(reading) == AskRequest("why", ["gout", "mumps"], min_epoch=4)
    assert reading.question_hash == "WHY"
    assert READER.request_in(READER.read_whole(AskRequest("why"))) == AskRequest("why")


@pytest.mark.parametrize(
    "fields",
    [
        {"candidates": ["gout", "gout"]},
        {"candidates": ["gout", "Gout"]},
        {"candidates": [Candidate("gout", "M10")]},
        {"trace": True},
    ],
)
def test_any_other_request_is_left_to_the_hub(fields):
    assert READER.read_whole(AskRequest("why", **fields)) is None


def test_p4_numbers_from_another_calibration_are_never_used():
    later = RequestReader(b"second", Numbering([["acne", "gout"]]), None, None)
    assert later.request_in(READER.read_whole(AskRequest("why", ["gout"]))) is None
