"""An operator's routine on a running consortium: certificates, members, tokens and upgrades."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from concordance import Client, __version__
from concordance.client.errors import Forbidden, RateLimited, Unauthorized
from concordance.client.profile import Profile
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.synth.workload import write_workload
from concordance.provision.authority import Authority
from concordance.provision.doctor.examination import examine
from concordance.provision.joining import make_request, sign_request
from tests.clusters import (
    PATIENT_DEADLINE_MS,
    calibrate,
    concordance,
    eventually,
    labelled,
    node_status,
)
from tests.end_to_end.proxy import running_proxy
from tests.end_to_end.switchable import FACTORY, switch

QUESTIONS = 200
ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """Each test leaves it whole: five members, all present."""
    workload = tmp_path_factory.mktemp("five")
    write_workload(workload, hospitals=5, documents=300, heldout=10, plain=True)
    recipe = Recipe(workload, budget=1, deadline_ms=PATIENT_DEADLINE_MS, scorer=FACTORY)
    with Cluster.create(tmp_path_factory.mktemp("operations"), recipe) as cluster:
        cluster.up()
        calibrate(cluster, QUESTIONS, force=True)
        yield cluster


def operate(cluster, *arguments):
    return concordance(*arguments, "--profile", cluster.profile).stdout.strip()


def ask(cluster, hub="hub-0", token=None):
    first = labelled(cluster)[0]
    with Client(Profile([cluster.urls[hub]], token or cluster.token)) as client:
        return client.ask(first.question, first.candidates)


def on_every_hub(cluster, name, condition):
    eventually(lambda: all(condition(node_status(cluster, name, hub)) for hub in cluster.hubs))


def recalibrate(cluster):
    assert calibrate(cluster, QUESTIONS, force=True).outcome == "acknowledged"
    cluster.wait_ready()
    return cluster.status("hub-0").epoch


def complaints(cluster, name):
    return [each.text for each in examine(cluster.config_path(name)) if each.level == "problem"]


def test_renewal_needs_no_restart_and_no_new_epoch(cluster):
    before = ask(cluster), [process.pid for process in cluster.processes.values()]

    def warning():
        return [each for each in cluster.status("hub-0").alerts if "certificate_expiring" in each]

    concordance("consortium", "renew", cluster.directory, "hub-0", "hospital-00", "--days", 5)
    eventually(lambda: any("hospital-00" in each and "hub-0" in each for each in warning()))
    concordance("consortium", "renew", cluster.directory, "hub-0", "hospital-00")
    eventually(lambda: not warning())
    cluster.wait_ready("hospital-00")

    after = ask(cluster)
    assert (after.epoch, after.answers, after.missing) == (before[0].epoch, before[0].answers, [])
    assert [process.pid for process in cluster.processes.values()] == before[1]


def test_members_change_only_with_an_epoch(cluster):
    old = cluster.status("hub-0").epoch
    operate(cluster, "member", "remove", "hospital-04")
    on_every_hub(cluster, "hospital-04", lambda node: node.member and not node.next_member)
    assert cluster.status("hub-0").epoch == old
    assert recalibrate(cluster).members == cluster.nodes[:4]
    cluster.stop("hospital-04")
    assert ask(cluster).missing == []

    cluster.restart("hospital-04")
    operate(cluster, "member", "add", "hospital-04")
    on_every_hub(cluster, "hospital-04", lambda node: node.next_member and not node.member)
    assert recalibrate(cluster).members == cluster.nodes


def test_a_revoked_hospital_is_cut_off_for_good_and_returns_only_with_a_new_key(cluster, tmp_path):
    name, kit = "hospital-03", cluster.config_path("hospital-03").parent
    Authority(cluster.directory).renew(name, 100)  # the certificate in use may be either one
    operate(cluster, "member", "revoke", name, "--consortium", cluster.directory)
    on_every_hub(cluster, name, lambda node: not node.connected and "revoked" in node.missing)
    cluster.restart("hub-1")
    on_every_hub(cluster, name, lambda node: not node.connected and "revoked" in node.missing)
    assert ask(cluster, "hub-1").missing == [name]
    assert len([each for each in complaints(cluster, name) if "revoked" in each]) == 3
    assert name not in recalibrate(cluster).members

    sign_request(Authority(cluster.directory), make_request(tmp_path, name), new_key=True)
    shutil.copy(tmp_path / "tls.key", kit)
    operate(cluster, "member", "add", name)
    on_every_hub(cluster, name, lambda node: node.next_member and node.missing is None)
    assert recalibrate(cluster).members == cluster.nodes


def test_a_token_works_on_every_hub_within_its_role_and_rate_until_revoked(cluster):
    def outcome(hub):
        try:
            return ask(cluster, hub, token)
        except (Unauthorized, RateLimited) as refusal:
            return type(refusal)

    token = operate(cluster, "token", "issue", "ward", "--rate-per-s", 0.001)
    for hub in cluster.hubs:
        eventually(lambda hub=hub: outcome(hub) not in (Unauthorized, RateLimited))
        assert outcome(hub) is RateLimited
    with Client(Profile([cluster.urls["hub-0"]], None, token)) as client, pytest.raises(Forbidden):
        client.tokens()
    assert ["ward", "ask", "0.001"] in map(str.split, operate(cluster, "token", "list").split("\n"))
    kept = [*cluster.directory.glob("data/hub-*/*.json"), *cluster.directory.glob("logs/*")]
    assert not any(token in path.read_text() for path in kept)

    operate(cluster, "token", "revoke", "ward")
    eventually(lambda: {outcome(hub) for hub in cluster.hubs} == {Unauthorized})


def test_a_node_dials_out_through_a_proxy(cluster):
    addresses = {hub.link_address for hub in cluster.config("hub-0").consortium.hubs}
    with running_proxy(addresses, "site:p@ss") as proxy:
        cluster.configure("hospital-02", proxy=f"http://site:wrong@{proxy.address}")
        cluster.config_path("hospital-02").chmod(0o600)  # as it now holds a password
        assert all("407" in each for each in complaints(cluster, "hospital-02"))
        assert proxy.refused == 3
        cluster.configure("hospital-02", proxy=f"http://site:p%40ss@{proxy.address}")
        cluster.restart("hospital-02")
        assert ask(cluster).missing == []
        assert set(proxy.tunnels) == addresses
    on_every_hub(cluster, "hospital-02", lambda node: not node.connected)
    cluster.configure("hospital-02", proxy=None)
    cluster.restart("hospital-02")


@pytest.mark.parametrize("name", ["hub-0", "hospital-01"])
def test_sigterm_lets_a_question_in_flight_finish(cluster, name):
    asked = cluster.processes["hospital-01"].data_dir / "asked"
    asked.unlink(missing_ok=True)
    switch(cluster, ["hospital-01"], "slow")
    with ThreadPoolExecutor(1) as thread:
        answer = thread.submit(ask, cluster)
        eventually(lambda: asked.exists() and asked.read_text() == labelled(cluster)[0].question)
        cluster.stop(name)
        assert answer.result().missing == []
    switch(cluster, ["hospital-01"], "honest")
    cluster.restart(name)


def pretend_release(cluster, name, folder, version, protocol_step=0):
    """Restart a process as another release of the package."""
    (folder / "sitecustomize.py").write_text(
        f"from concordance import version; version.__version__ = {version!r}\n"
        f"from concordance.wire import messages; messages.PROTOCOL += {protocol_step}\n"
    )
    cluster.set_environment(name, {"PYTHONPATH": f"{folder}:{ROOT}"})
    cluster.restart(name, wait=not protocol_step)
    cluster.set_environment(name, {})


def test_an_upgrade_needs_no_new_epoch(cluster, tmp_path):
    before = ask(cluster)
    for name in ("hub-1", "hospital-00"):
        pretend_release(cluster, name, tmp_path, "9.8.7")
    after = ask(cluster, "hub-1")
    assert (after.epoch, after.answers, after.missing) == (before.epoch, before.answers, [])
    assert node_status(cluster, "hospital-00").version == "9.8.7"
    versions = [replica.version for replica in cluster.status("hub-0").replicas]
    assert versions == [__version__, "9.8.7", __version__]


def test_an_incompatible_peer_is_turned_away_with_both_versions_named(cluster, tmp_path):
    def names_both(text):
        return f"version {__version__}" in text and "version 99.0" in text

    pretend_release(cluster, "hospital-00", tmp_path, "99.0", protocol_step=1)
    eventually(lambda: names_both(node_status(cluster, "hospital-00").missing))
    log = cluster.processes["hospital-00"].log
    eventually(lambda: any(map(names_both, log.read_text().splitlines())))
    assert ask(cluster).missing == ["hospital-00"]
    cluster.restart("hospital-00")


def test_doctor_passes_running_processes_and_leaves_their_links_alone(cluster):
    log = cluster.processes["hospital-01"].log
    before = log.read_text()
    assert complaints(cluster, "hub-2") == complaints(cluster, "hospital-01") == []
    assert ask(cluster).missing == []
    assert log.read_text() == before
    assert node_status(cluster, "hospital-01").missing is None
