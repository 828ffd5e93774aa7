"""Hubs are restored with another `secret`, and the nodes have not restarted."""

import pytest

from concordance import Client
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, eventually
from tests.end_to_end.test_restoring import back_up, list_at, lose_the_disk_and_restore, operate
from tests.known_issues.showing import known, the_fault
from tests.provision.test_invitations import await_votes


@known("every refusal for missing nodes has the same advice")
@pytest.mark.long
def test_hubs_do_not_advise_retiring_nodes_that_need_only_a_restart(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1), 200)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("later"))
        client.revoke_token("later")
    eventually(lambda: all(list_at(cluster, name).exists() for name in cluster.nodes), 120)
    cluster.config("hub-0").secret.write_text("another " * 8)
    lose_the_disk_and_restore(cluster, tmp_path)
    await_votes(cluster)
    refused = operate(cluster, "calibrate", check=False)
    assert refused.returncode
    with the_fault():
        assert "member retire" not in " ".join(refused.stderr.split())
