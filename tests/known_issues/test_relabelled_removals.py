"""A file's cases have no identity that outlasts a corrected label."""

import pytest

from concordance.hub.cases import removals
from concordance.hub.orders.removed_cases import RemovedCases
from concordance.hub.orders.standing import StandingOrders
from concordance.wire.api import LabelledQuestion
from tests.hub.test_removals import OLD, ids_in
from tests.hub.test_stored_cases import after


class Returned(AssertionError):
    """Tells the bug from the loss of the other patient's case."""


def pains(*answers):
    return after(
        None, questions=[LabelledQuestion("pain", each) for each in answers], catalogue=OLD
    )


@pytest.mark.xfail(strict=True, raises=Returned, reason="the removal names its later answer")
def test_a_relabelled_case_of_a_shared_wording_stays_out_of_a_backup(tmp_path):
    backup, corrected = pains("dropsy", "flu"), pains("gout", "flu")
    removed = RemovedCases(StandingOrders(tmp_path), b"secret")
    removed.note(removals.names_to_note(corrected, ids_in(corrected, ["gout"])), 1 << 50)
    left_out = removals.brought_back(backup, 1, removed)
    assert left_out.isdisjoint(ids_in(backup, ["flu"]))
    if left_out != set(ids_in(backup, ["dropsy"])):
        raise Returned
