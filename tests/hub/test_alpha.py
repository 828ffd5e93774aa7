"""Which miss rate a calibration takes, when a hub's setting is not the epoch's."""

from concordance import Client
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate


def test_p1_only_a_file_of_cases_lets_a_hubs_setting_lower_the_coverage(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    cluster.configure("hub-0", alpha=0.2)
    cluster.restart("hub-0")
    with Client.from_profile(cluster.profile) as client:
        assert client.calibrate(CalibrationRequest()).outcome == "acknowledged"
        assert client.status().epoch.alpha == 0.05
        calibrate(cluster, 200)
        assert client.status().epoch.alpha == 0.2
