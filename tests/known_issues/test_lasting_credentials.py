"""Certificates, invitations and tokens that still work when they should not."""

import time
from contextlib import suppress

import pytest

from concordance import ConcordanceError
from concordance.cds.used_tokens import UsedTokens
from concordance.provision.inviting import join
from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.provision.test_invitations import (
    await_votes,
    forgetting,
    invited,
)


def only_hubs(make_cluster, count):
    cluster = make_cluster(hubs=count, start=False)
    cluster.restart(*cluster.hubs, wait=False)
    await_votes(cluster)
    return cluster


@known("hubs link only if they have the same secret")
@pytest.mark.long
def test_the_hubs_secret_is_replaced_one_hub_at_a_time(make_cluster):
    cluster = only_hubs(make_cluster, 3)
    cluster.config("hub-2").secret.write_bytes(b"a secret that no thief has")
    cluster.restart("hub-2", wait=False)
    eventually(lambda: "another `secret`" in cluster.processes["hub-2"].log.read_text(), 120)
    with the_fault():
        for _ in range(30):  # each try to link lasts a moment
            assert cluster.status("hub-0").replicas[2].connected
            time.sleep(0.1)


@known("before the first epoch, no node can witness its use")
@pytest.mark.long
def test_an_invitation_whose_node_never_dialled_stays_used_after_a_rollback(make_cluster, tmp_path):
    cluster = only_hubs(make_cluster, 1)
    with forgetting(cluster, tmp_path):
        join(tmp_path / "hospital", path := invited(cluster, "mercy"))
    with the_fault(), suppress(ConcordanceError):
        assert not join(tmp_path / "finder", path)[1].is_member


@known("each host has its own file")
def test_an_ehrs_token_that_one_host_has_taken_is_refused_at_another(tmp_path):
    one, other = (UsedTokens(tmp_path / host / "used.sqlite") for host in "ab")
    now_s = int(time.time())
    token = "https://ehr.example.org", "id", now_s + 100, now_s + 300
    assert one.objection_to(*token) is None
    with the_fault():
        assert other.objection_to(*token)
