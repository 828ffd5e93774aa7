"""What a restore still brings back."""

import pytest

from concordance import Client
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate
from tests.end_to_end.test_restoring import back_up, lose_the_disk_and_restore, operate


@pytest.mark.long
@pytest.mark.xfail(strict=True, reason="only the profile that removed a case remembers that")
def test_a_removed_case_stays_out_whoever_calibrates_after_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0].id
    operate(cluster, "cases", "remove", removed)
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        epoch = client.calibrate(CalibrationRequest()).epoch
        assert removed not in {each.id for each in client.cases(epoch)}
