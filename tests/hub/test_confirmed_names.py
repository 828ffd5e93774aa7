"""What a diagnosis means, when the catalogue has changed since its answer."""

from types import SimpleNamespace

import pytest

from concordance.hub.http.confirming import _diagnosis
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import Candidate
from concordance.wire.catalogue import Catalogue, Condition


def held(*answers):
    return SimpleNamespace(answers=[Candidate(*each) for each in answers])


def test_renumbered_rows_change_no_diagnosis():
    edition = Catalogue([Condition("lupus", "2"), Condition("recurrent lupus", "3")])
    summary = held(("recurrent lupus", "2"))
    assert _diagnosis("lupus", summary, edition) == (Candidate("lupus", "2"), False)
    assert _diagnosis("3", summary, edition) == (Candidate("recurrent lupus", "3"), True)
    with pytest.raises(HubRefusal, match="send the text"):
        _diagnosis("2", summary, edition)


@pytest.mark.parametrize("name", ["I50.9", "I50", "heart failure"])
def test_a_set_still_held_a_condition_that_has_since_been_merged(name):
    edition = Catalogue([Condition("heart failure", "I50")])
    assert _diagnosis(name, held(("heart failure, unspecified", "I50.9")), edition)[1]
