"""Certificates, invitations and tokens that still work when they should not."""

import time
from contextlib import suppress

import pytest

from concordance import Client, ConcordanceError
from concordance.cds.used_tokens import UsedTokens
from concordance.provision.inviting import join
from concordance.provision.storage import read_certificate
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


@known("a revocation acts only on nodes")
@pytest.mark.long
def test_a_replica_whose_certificate_is_revoked_is_shut_out(make_cluster):
    cluster = only_hubs(make_cluster, 3)
    stolen = read_certificate(cluster.config("hub-2").tls.certificate)
    with Client.from_profile(cluster.profile) as client:
        client.revoke_certificate(f"{stolen.serial_number:x}")

    def is_linked():
        time.sleep(0.1)
        return cluster.status("hub-0").replicas[2].connected

    with the_fault():  # a busy machine may drop a link for a moment
        eventually(lambda: not any(is_linked() for _ in range(100)), limit_s=3)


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
