"""A hub whose `secret` has gained a line break, as editors and stores of secrets add."""

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Refusal
from concordance.client.profile import read_profile
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.end_to_end.test_restoring import back_up, list_at, lose_the_disk_and_restore, operate


def test_it_is_named_and_gets_no_link_and_serves_no_revoked_token(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 200)
    case, path = labelled(cluster)[0], cluster.config("hub-2").secret
    with Client.from_profile(cluster.profile) as client:
        token = client.issue_token(TokenRequest("leaver")).token
        cluster.stop("hub-2")
        assert client.revoke_token("leaver").remark is None
    path.write_bytes((secret := path.read_bytes()) + b"\n")
    assert "line break" in concordance("doctor", cluster.config_path("hub-2"), check=False).stdout

    def is_named():
        return any("hub-2 (has another `secret`" in each for each in cluster.status("hub-0").alerts)

    cluster.pause("hub-0", "hub-1")
    log = cluster.processes["hub-2"].log
    links = log.read_text().count(" connected, version")
    cluster.restart("hub-2", wait=False)
    eventually(lambda: log.read_text().count(" connected, version") >= links + len(cluster.nodes))
    alone = replace(read_profile(cluster.profile), hubs=[cluster.urls["hub-2"]], token=token)
    with Client(alone) as client, pytest.raises(Refusal, match="orders are current"):
        client.ask(case.question, case.candidates)

    cluster.resume("hub-0", "hub-1")
    eventually(is_named)
    path.write_bytes(secret)
    cluster.restart("hub-2")
    eventually(lambda: cluster.status("hub-2").voting and not is_named())


@pytest.mark.long
def test_hubs_do_not_advise_retiring_nodes_that_need_only_a_clearance(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1), 200)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("later"))
        client.revoke_token("later")
    eventually(lambda: all(list_at(cluster, name).exists() for name in cluster.nodes), 120)
    cluster.config("hub-0").secret.write_text("another " * 8)
    lose_the_disk_and_restore(cluster, tmp_path, waits=False)
    cluster.restart(*cluster.nodes, wait=False)  # which no longer clears a pin

    def words():
        return " ".join(operate(cluster, "calibrate", check=False).stderr.split())

    assert "member retire" not in eventually(lambda: "--clear-pins" in (said := words()) and said)
    operate(cluster, "hub", "resume", cluster.directory, "--clear-pins")
    cluster.wait_ready(*cluster.hubs, *cluster.nodes)
    calibrate(cluster, 200)
    assert "member retire" not in str(cluster.status("hub-0").alerts)
