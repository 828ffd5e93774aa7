"""What a restore still brings back."""

import pytest

from concordance import Client
from concordance.wire.api import CalibrationRequest
from tests.end_to_end.test_restoring import ids_of, restore_with_one_late_witness


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the case seems to have been added again on purpose"
)
def test_a_removed_case_goes_once_the_only_witness_returns(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    case = restore_with_one_late_witness(cluster, tmp_path, "calibrate", "--force")
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(force=True))
        assert not ids_of(client, case)
