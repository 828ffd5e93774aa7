"""What the nodes and the authority bring back, through the commands that an operator runs."""

import shutil
import time

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Forbidden, NotSaved, Refusal, Unauthorized
from concordance.client.profile import read_profile
from concordance.provision.authority import Authority
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import concordance, eventually
from tests.end_to_end.test_restoring import (
    back_up,
    lose_the_disk_and_restore,
    lose_the_nodes_disks_too,
)
from tests.faults.test_orders import call

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def holding(cluster, token):
    return Client(replace(read_profile(cluster.profile), token=None, admin_token=token))


def restore_every_hub(cluster, backup):
    cluster.kill(*cluster.hubs)
    for hub in cluster.hubs:
        shutil.rmtree(cluster.processes[hub].data_dir)
    concordance("hub", "restore", cluster.config_path("hub-0"), backup)
    cluster.restart(*cluster.hubs, wait=False)


def test_every_order_outlives_the_hubs_disks_and_a_power_cut_at_every_node(consortium, tmp_path):
    cluster = consortium.cluster
    with Client.from_profile(cluster.profile) as client:
        leaked = client.issue_token(TokenRequest("leaked", "admin")).token
        concordance("hub", "backup", cluster.config_path("hub-0"), backup := tmp_path / "b.zip")
        later = client.issue_token(TokenRequest("later", "admin")).token
        client.quarantine(cluster.nodes[0])
        assert client.revoke_token("leaked").remark is None
    cut = consortium.cut_power(*cluster.nodes)
    restore_every_hub(cluster, backup)
    time.sleep(10)
    with holding(cluster, leaked) as client:
        for request in client.status, client.tokens:
            with pytest.raises(Refusal, match="hub resume"):
                request()
    signed = concordance("token", "sign", cluster.directory).stdout.strip()
    with holding(cluster, signed) as client:
        assert not client.status().voting
    consortium.mend(cut)
    cluster.wait_ready(*cluster.hubs)
    with holding(cluster, leaked) as client, pytest.raises(Unauthorized):
        client.tokens()
    with holding(cluster, later) as client:
        assert "later" in [each.name for each in client.tokens()]
    assert consortium.ask().missing == cluster.nodes[:1]


def test_hubs_that_all_restart_go_on_without_lost_members_on_the_authoritys_word(consortium):
    cluster = consortium.cluster
    cluster.kill(*(gone := cluster.nodes[:3]), *cluster.hubs)
    cluster.restart(*cluster.hubs, wait=False)
    time.sleep(10)
    assert "hub resume" in str(cluster.status("hub-0").alerts)
    assert consortium.command("hub", "resume", cluster.directory).stdout.count("goes on") >= 2
    cluster.wait_ready(*cluster.hubs)
    consortium.command("member", "retire", *gone, "--budget", "1", "--switched-off")
    assert not eventually(lambda: consortium.ask()).missing


def test_the_authority_clears_marks_that_a_lost_secret_sealed(consortium, tmp_path):
    cluster = consortium.cluster
    concordance("hub", "backup", cluster.config_path("hub-0"), backup := tmp_path / "b.zip")
    consortium.command("token", "issue", "later")
    cluster.kill(late := cluster.nodes[0])
    for hub in cluster.hubs:
        cluster.config(hub).secret.write_text("another " * 8)
    restore_every_hub(cluster, backup)
    time.sleep(10)
    assert "--clear-pins" in consortium.command("status", check=False).stderr
    consortium.command("hub", "resume", cluster.directory, "--clear-pins")
    cluster.restart(late)
    cluster.wait_ready(*cluster.hubs, *cluster.nodes)
    assert consortium.calibrate("hub-0", CalibrationRequest()).outcome == "acknowledged"
    cluster.restart(*cluster.nodes)
    assert not consortium.ask().missing
    assert all(cluster.processes[e].log.read_text().count("forgetting") == 1 for e in cluster.nodes)


def test_only_the_authority_signs_a_token_and_it_ends(consortium, tmp_path):
    cluster = consortium.cluster
    authority = Authority(cluster.directory)
    purpose, ends_s, signature = (signed := authority.admin_token()).split(".")
    concordance("consortium", "init", tmp_path / "other", "--hub=hub=127.0.0.1")
    forged = f"{purpose}.{int(ends_s) + 1}.{signature}", f"{purpose}.{ends_s}.zz", f"{purpose}."
    for token in *forged, authority.clearance(), Authority(tmp_path / "other").admin_token():
        with holding(cluster, token) as client, pytest.raises(Unauthorized):
            client.tokens()
    with holding(cluster, signed) as client:
        assert {*map(type, client.resume(cluster.admin_token, None).values())} == {Forbidden}
        assert all(isinstance(each, Refusal) for each in client.resume(signed, signed).values())
        assert client.issue_token(TokenRequest("new-admin", "admin")).token
    ended = authority._signed("authority", str(int(time.time()) - 1))
    with holding(cluster, ended) as client, pytest.raises(Unauthorized, match="expired"):
        client.tokens()


def test_the_authority_gets_in_after_the_last_two_admin_tokens_ended_each_other(consortium):
    cluster = consortium.cluster
    with Client.from_profile(cluster.profile) as client:
        second = client.issue_token(TokenRequest("second", "admin")).token
    with (
        consortium.during(consortium.apart(["hub-0"], ["hub-1", "hub-2"])),
        consortium.during(consortium.apart(["hub-1"], ["hub-2"])),
    ):
        time.sleep(5)
        for hub, token, name in (
            ("hub-0", second, "admin"),
            ("hub-1", cluster.admin_token, "second"),
        ):
            alone = replace(read_profile(cluster.profile), hubs=[cluster.urls[hub]])
            with (
                Client(replace(alone, admin_token=token)) as client,
                pytest.raises(Refusal, match="in force"),
            ):
                client.revoke_token(name)
    time.sleep(10)
    with holding(cluster, Authority(cluster.directory).admin_token()) as client:
        assert not any(each.role == "admin" for each in client.tokens())
        third = client.issue_token(TokenRequest("third", "admin")).token
    with holding(cluster, third) as client:
        assert [each.name for each in client.tokens() if each.role == "admin"] == ["third"]


@pytest.mark.parametrize("is_reissued", [False, True])
def test_a_token_is_revoked_at_the_only_hub_that_answers(make_consortium, is_reissued):
    (consortium := make_consortium(hubs=1, answering_hubs=1)).first_epoch()
    cluster = consortium.cluster
    replica, extra = cluster.hubs
    with Client.from_profile(cluster.profile) as client:
        if is_reissued:
            client.issue_token(TokenRequest("ward"))
            client.revoke_token("ward")
        token = client.issue_token(TokenRequest("ward")).token
        eventually(lambda: call(cluster, extra, token) == 200)
        cluster.stop(replica)
        with pytest.raises(NotSaved, match="in force"):
            client.revoke_token("ward")
        assert call(cluster, extra, token) == 401
        cluster.restart(extra, wait=False)
        eventually(lambda: call(cluster, extra, cluster.token) == 200)
        assert call(cluster, extra, token) != 200
        cluster.restart(replica)
        eventually(lambda: call(cluster, replica, token) == 401)
        time.sleep(10)
        again = client.issue_token(TokenRequest("ward")).token
    for hub in cluster.hubs:
        eventually(lambda hub=hub: call(cluster, hub, again) == 200)
        assert call(cluster, hub, token) == 401


def test_an_answering_hub_gives_back_a_revocation_that_every_other_disk_has_lost(
    make_consortium, tmp_path
):
    (consortium := make_consortium(hubs=1, answering_hubs=1)).first_epoch()
    cluster = consortium.cluster
    with Client.from_profile(cluster.profile) as client:
        token = client.issue_token(TokenRequest("ward")).token
        back_up(cluster, tmp_path)
        client.revoke_token("ward")
    time.sleep(1)
    cluster.stop(extra := cluster.hubs[-1])
    lose_the_nodes_disks_too(cluster)
    lose_the_disk_and_restore(cluster, tmp_path)
    eventually(lambda: call(cluster, "hub-0", token) == 200)
    cluster.restart(extra)
    for hub in cluster.hubs:
        eventually(lambda hub=hub: call(cluster, hub, token) == 401)
