"""A file does not say which edition its ids are from."""

from contextlib import suppress

import pytest

from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.test_editions import answers
from tests.hub.test_stored_cases import after, labelled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="they are read as the new edition's")
def test_new_cases_with_an_earlier_editions_ids_are_not_relabelled():
    first = [Condition("gout", "1"), Condition("flu", "2")]
    second = [Condition("flu", "1"), Condition("gout", "2")]
    stored = after(
        after(None, questions=labelled("gout", "flu"), catalogue=first), catalogue=second
    )
    with suppress(HubRefusal):
        assert answers(after(stored, questions=[LabelledQuestion("a red toe", "1")])) == ["gout"]
