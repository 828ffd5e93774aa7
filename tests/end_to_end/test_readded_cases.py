"""A removed case that an operator gives again."""

from concordance import Client
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate


def test_a_case_that_returns_with_its_whole_file_stays(make_cluster):
    cluster = make_cluster(hubs=1)
    first = calibrate(cluster, 300).epoch
    with Client.from_profile(cluster.profile) as client:
        cases = client.cases(first)
        client.calibrate(CalibrationRequest(remove=[cases[0].id], force=True))
        calibrate(cluster, 300)
        last = client.calibrate(CalibrationRequest(force=True)).epoch
        assert client.cases(last) == cases
