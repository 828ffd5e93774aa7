"""Steps of the operator's manual, taken when something else is not as it was."""

import shutil
import subprocess
import sys
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import NotFound, NotSaved
from concordance.files.settings import read_settings
from concordance.hub.http.tls import HttpsCertificate
from concordance.lab.cluster.ports import claim_port
from concordance.node.config import NodeConfig
from concordance.provision.authority import Authority
from concordance.provision.founding import found
from concordance.provision.inviting import invite, join
from concordance.provision.plan import parse_hub
from concordance.provision.revoking import forgotten
from concordance.wire.api import TokenRequest
from concordance.wire.certificates import new_key
from concordance.wire.tls import Credentials, TlsFiles
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.end_to_end.test_restoring import back_up, lose_the_disk_and_restore


def test_an_answering_hub_that_remembers_a_revocation_does_not_hide_its_loss(tmp_path):
    authority = found(tmp_path, [parse_hub("hub-0=a.test")])
    serial = f"{authority.issue('north', new_key().public_key(), 30).serial_number:x}"
    authority.revoke("north")

    def view(hub, *serials):
        return SimpleNamespace(hub=hub, revocations=serials, replicas=authority.consortium.hubs)

    assert forgotten(authority, [view("hub-0"), view("extra", serial)]) == ["north"]
    assert forgotten(authority, [view("hub-0", serial), view("extra")]) == []


def test_a_renewal_that_was_unreadable_at_first_is_read_again(tmp_path):
    authority = found(tmp_path, [parse_hub("hub-0=a.test")])
    files = [authority.kit("hub-0") / name for name in ("authority.crt", "tls.crt", "tls.key")]
    links, https = Credentials(TlsFiles(*files)), HttpsCertificate(*files[1:])
    renewed = authority.renew("hub-0", 700)
    with mock.patch.object(Path, "read_bytes", side_effect=PermissionError):
        assert not links.refresh()
        https.refresh()
    https.refresh()
    assert links.refresh() and https.expires_s == renewed.not_valid_after_utc.timestamp()


def test_a_hub_takes_the_certificate_of_a_folder_that_its_link_is_switched_to(make_cluster):
    cluster = make_cluster(hubs=1, start=False)
    kit = cluster.config_path("hub-0").parent
    (current := kit.with_name("current")).symlink_to(shutil.copytree(kit, kit.with_name("first")))

    def expiry():
        with suppress(OSError):
            return cluster.status("hub-0").certificate_expires_s

    command = sys.executable, "-P", "-m", "concordance", "hub", "run", current / "hub.toml"
    with subprocess.Popen(command) as hub:
        try:
            eventually(expiry, 90)
            renewed = Authority(cluster.directory).renew("hub-0", 700)
            kit.with_name("next").symlink_to(kit)
            kit.with_name("next").rename(current)
            eventually(lambda: expiry() == renewed.not_valid_after_utc.timestamp())
        finally:
            hub.terminate()


def test_joining_again_works_after_every_hub_has_moved(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    authority, path = Authority(cluster.directory), tmp_path / "node.toml"
    join(tmp_path, *invite(authority, ["north"], 1))
    with claim_port() as unused:
        former = f"127.0.0.1:{unused.getsockname()[1]}"
        path.write_text(path.read_text().replace(authority.consortium.hubs[0].link_address, former))
        assert former in path.read_text()
        join(tmp_path, *invite(authority, ["north"], 1, again=True))
    assert read_settings(path, NodeConfig).consortium == authority.consortium


def test_a_later_backup_undoes_no_erasure_that_found_nothing(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    back_up(cluster, tmp_path)
    case, config = labelled(cluster)[0], cluster.config_path("hub-0")
    with Client.from_profile(cluster.profile) as client:
        answer_id = client.ask(case.question, case.candidates).answer_id
        client.confirm(answer_id, case.question, case.answer)
    concordance("hub", "backup", config, tmp_path / "later.zip")
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client, pytest.raises(NotFound):
        client.erase_confirmation(answer_id)
    cluster.stop("hub-0")
    concordance("hub", "restore", config, tmp_path / "later.zip")
    cluster.restart("hub-0")
    with Client.from_profile(cluster.profile) as client:
        assert client.confirmation(answer_id).answer is None


@pytest.mark.parametrize("absent_hubs", [0, 1])
def test_a_callers_erasure_that_found_nothing_counts_for_its_own_answer(
    make_cluster, tmp_path, absent_hubs
):
    cluster = make_cluster(hubs=1, answering_hubs=absent_hubs)
    calibrate(cluster, 200)
    for name in cluster.hubs[1:]:
        cluster.stop(name)
    with Client.from_profile(cluster.profile) as admin:
        tokens = [admin.issue_token(TokenRequest(name)).token for name in ("ward", "clinic")]
    ward, clinic = (replace(admin.profile, token=each, admin_token=None) for each in tokens)
    back_up(cluster, tmp_path)
    config, ids = cluster.config_path("hub-0"), []
    with Client(ward) as client:
        for case in labelled(cluster)[:2]:
            ids.append(client.ask(case.question, case.candidates).answer_id)
            client.confirm(ids[-1], case.question, case.answer)
    concordance("hub", "backup", config, tmp_path / "later.zip")
    lose_the_disk_and_restore(cluster, tmp_path)
    for caller, answer_id in zip((ward, clinic), ids, strict=True):
        with Client(caller) as client, pytest.raises(NotSaved if absent_hubs else NotFound):
            client.erase_confirmation(answer_id)
    cluster.stop("hub-0")
    concordance("hub", "restore", config, tmp_path / "later.zip")
    cluster.restart("hub-0")
    with Client.from_profile(cluster.profile) as client:
        assert [client.confirmation(each).answer is None for each in ids] == [True, False]
