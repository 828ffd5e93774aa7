"""A calibration needs its admin's token until it is saved."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Unauthorized
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import eventually, labelled


def test_a_slow_calibration_ends_when_its_token_is_revoked(make_cluster):
    cluster = make_cluster(hubs=1)
    slow = CalibrationRequest(labelled(cluster, "calibration")[:200], rate_per_s=4, force=True)
    with Client.from_profile(cluster.profile) as client, ThreadPoolExecutor() as threads:
        token = client.issue_token(TokenRequest("former", "admin")).token
        with Client(replace(client.profile, admin_token=token)) as former:
            running = threads.submit(former.calibrate, slow)
            eventually(lambda: getattr(client.status().calibrating, "done", 0))
            client.revoke_token("former")
            with pytest.raises(Unauthorized, match="revoked"):
                running.result()
        assert client.status().epoch is None
