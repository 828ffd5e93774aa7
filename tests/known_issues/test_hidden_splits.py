"""Hubs take a condition for what its code says, and a part of it may be coded far away."""

import pytest

from concordance.hub.cases.lineage import unrelatable
from concordance.wire.catalogue import Condition


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the names show the split")
@pytest.mark.parametrize(
    ("broad", "part"),
    [
        (Condition("Heart failure", "I50.0"), Condition("Left heart failure", "I50.1")),
        (Condition("Headache", "R51.9"), Condition("Tension headache", "G44.2")),
    ],
    ids=["a narrow code", "another chapter"],
)
def test_p1_the_operator_is_asked_about_a_part_whose_code_looks_unrelated(broad, part):
    assert unrelatable([part], [broad]) == [part]
