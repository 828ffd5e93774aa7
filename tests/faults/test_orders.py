"""Standing orders on real processes, with wiped, rolled-back, cut-off and clock-shifted hubs."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance.client.errors import EpochNotReady, NotSaved
from concordance.client.hubs import successes
from concordance.lab.chaos.history import PLAIN, Fault
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import TokenRequest
from tests.clusters import concordance, eventually
from tests.faults.trials import ask, load, more_calls, new_epoch

pytestmark = pytest.mark.long

A, B, C = "hub-0", "hub-1", "hub-2"


def call(cluster, hub, token, method="GET", path="/v1/status", body=None):
    """The HTTP status of one request with no retry, or None if the hub isn't listening."""
    connection = http.client.HTTPConnection(cluster.urls[hub].removeprefix("http://"), timeout=30)
    try:
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        connection.request(method, path, body and json.dumps(body), headers)
        return connection.getresponse().status
    except ConnectionError:
        return None
    finally:
        connection.close()


def ask_with(rig, hub, token):
    asked = rig.history.questions[0]
    body = {"question": asked.question, "candidates": asked.candidates}
    return call(rig.cluster, hub, token, "POST", "/v1/answers", body)


def cut_from_hubs(hub):
    return Fault("partition", cuts=two_way([hub], [A, B, C]))


def test_a_wiped_hub_never_accepts_a_revoked_admin_token_from_its_configuration(make_rig):
    rig = make_rig()
    cluster = rig.cluster
    with client_of(cluster, A) as client:
        second = client.issue_token(TokenRequest("second", "admin")).token
        client.revoke_token("admin")

    def issue_with_revoked():
        return call(cluster, C, cluster.admin_token, "POST", "/v1/tokens", {"name": "mole"})

    with rig.during(cut_from_hubs(C)):
        rig.mend(rig.inject(Fault("wipe", (C,))))
        assert eventually(issue_with_revoked) == 503
        assert call(cluster, C, cluster.admin_token) == 503
    seen = set()
    eventually(lambda: seen.add(issue_with_revoked()) or 401 in seen)
    assert seen <= {401, 503}
    assert call(cluster, C, second, "DELETE", "/v1/tokens/mole") == 404


@pytest.mark.parametrize("rolled_back", [False, True])
def test_a_cut_off_hub_serves_no_revoked_token_and_uses_no_quarantined_node(make_rig, rolled_back):
    rig = make_rig()
    cluster, hacked = rig.cluster, rig.cluster.nodes[0]
    new_epoch(rig)
    with client_of(cluster, A) as client:
        leaked = client.issue_token(TokenRequest("leaked")).token
        assert ask_with(rig, C, leaked) == 200
        rig.copy_disks(C)
        with rig.during(cut_from_hubs(C)):
            assert client.revoke_token("leaked").message == "the token leaked is revoked"
            successes(client.quarantine(hacked))
            if rolled_back:
                rig.mend(rig.inject(Fault("rollback", (C,))))
            assert eventually(lambda: ask_with(rig, C, leaked)) == 503  # its first reply
            until_s = time.monotonic() + 4
            while time.monotonic() < until_s:
                assert ask_with(rig, C, leaked) == 503
            with pytest.raises(EpochNotReady, match="standing orders"):
                ask(rig, C)
            assert call(cluster, C, "", path="/health/ready") == 503
    eventually(lambda: ask_with(rig, C, cluster.token) == 200)
    assert ask_with(rig, C, leaked) == 401
    assert hacked in ask(rig, C).missing


def test_a_lone_restarted_hub_answers_but_no_order_succeeds_on_its_one_disk(make_rig):
    rig = make_rig()
    cluster, profile = rig.cluster, ("--profile", rig.cluster.profile)
    new_epoch(rig)
    kept, leaked = (concordance("token", "issue", n, *profile).stdout.strip() for n in "ab")
    cluster.kill(*cluster.hubs)
    cluster.restart(C, wait=False)
    eventually(lambda: ask_with(rig, C, kept) == 200)

    revoking = (
        "member",
        "revoke",
        cluster.nodes[0],
        "--consortium",
        cluster.directory,
    )
    for command in (("token", "revoke", "b"), revoking, ("token", "issue", "c")):
        done = concordance(*command, *profile, check=False)
        assert (done.returncode, "no majority" in done.stderr) == (1, True), done.stderr
    assert ask_with(rig, C, leaked) == 401  # it acts at once all the same
    assert ask(rig, C).missing == cluster.nodes[:1]

    cluster.restart(A, B)
    concordance("token", "revoke", "b", *profile)
    rig.mend(rig.inject(Fault("wipe", (C,))))
    cluster.wait_ready(C)
    assert [call(cluster, hub, leaked) for hub in cluster.hubs] == [401] * 3


def test_an_order_that_too_few_nodes_have_heard_of_fails_its_command_with_a_remark(make_rig):
    rig = make_rig()
    cluster, (first, second, *_) = rig.cluster, rig.cluster.nodes
    new_epoch(rig)
    profile = cluster.directory / "majority.toml"
    hubs = json.dumps([cluster.urls[A]])
    profile.write_text(f'hubs = {hubs}\nadmin_token = "{cluster.admin_token}"\n')

    def fails(command):
        done = concordance(*command, "--profile", profile, check=False)
        assert (done.returncode, "not acknowledged: " in done.stderr) == (1, True), done
        return done.stdout.strip()

    # C and the nodes can't hear of what A and B save.
    with rig.during(Fault("partition", cuts=two_way([A, B], [C, *cluster.nodes]))):
        commands = [
            ("token", "issue", "new"),
            ("mute", first),
            ("mute", first),  # one of the two changes nothing
            ("prune", "--keep", 1),
            ("automatic-muting", "on"),
            ("member", "add", "north", "south"),
            ("member", "remove", first),
            ("member", "revoke", second, "--consortium", cluster.directory),
            ("quarantine", second, "--lift"),
        ]
        with ThreadPoolExecutor(len(commands)) as threads:
            token, *_ = threads.map(fails, commands)
        assert [call(cluster, hub, token) for hub in (A, C)] == [200, 503]
        assert call(cluster, C, cluster.admin_token, "DELETE", "/v1/tokens/new") == 503
        assert call(cluster, C, "") == 401
        fails(("token", "revoke", "new"))
        assert "too few nodes have heard" in fails(("quarantine", first, "--force"))
    eventually(lambda: [call(cluster, hub, token) for hub in cluster.hubs] == [401] * 3)


@pytest.mark.parametrize("fast", [A, C])
def test_an_older_lift_from_a_fast_clock_does_not_beat_a_newer_quarantine(make_rig, fast):
    rig = make_rig()
    cluster, hacked = rig.cluster, rig.cluster.nodes[0]
    new_epoch(rig)
    rig.inject(Fault("clock", (fast,), shift_s=60))
    # The nodes hear from C alone, so they can't tell it of what the others do.
    apart = Fault("partition", cuts=two_way([A, B], [C, *cluster.nodes]))
    with client_of(cluster, fast) as lifter, client_of(cluster, C if fast == A else A) as other:
        successes(lifter.quarantine(hacked))
        with rig.during(apart):
            (lifted,) = lifter.quarantine(hacked, lift=True).values()
            assert isinstance(lifted, NotSaved) == (fast == C)
            successes(other.quarantine(hacked, force=True))
        cluster.restart(*cluster.hubs)  # each now holds what the others do
        assert [ask(rig, hub).missing for hub in cluster.hubs] == [[hacked]] * 3
        successes(other.quarantine(hacked, lift=True))
        assert not any(cluster.status(hub).nodes[0].quarantined for hub in cluster.hubs)


def test_hubs_link_vote_and_recover_with_50000_tokens_of_format_1(make_rig):
    rig = make_rig(start=False)
    cluster = rig.cluster
    entries = {
        f"token/t{index}": [
            1_799_000_000_000_000 + index,
            json.dumps({"name": f"t{index}", "role": "ask", "sha256": f"{index:064x}"}),
        ]
        for index in range(50_000)
    }
    (data_dir := cluster.processes[A].data_dir).mkdir(parents=True)
    (data_dir / "directives.json").write_text(json.dumps({"format_version": 1, "entries": entries}))
    cluster.up()
    new_epoch(rig)
    rig.mend(rig.inject(Fault("wipe", (A,))))
    cluster.wait_ready(A)
    with client_of(cluster, A) as client:
        client.revoke_token("t7")
        assert len(client.tokens()) == 50_001


def test_a_token_expires_on_every_hub(make_rig):
    rig = make_rig()
    cluster, profile = rig.cluster, ("--profile", rig.cluster.profile)
    token = concordance("token", "issue", "locum", "--expires-in", "1m", *profile).stdout.strip()
    assert [call(cluster, hub, token) for hub in cluster.hubs] == [200] * 3
    assert "UTC" in concordance("token", "list", *profile).stdout
    rig.inject(Fault("clock", tuple(cluster.hubs), shift_s=61))
    eventually(lambda: [call(cluster, hub, token) for hub in cluster.hubs] == [401] * 3)


@pytest.mark.large  # hubs rightly shed load if other tests take their cores
def test_a_burst_of_orders_costs_no_answer_and_no_node(make_rig):
    rig = make_rig()
    cluster = rig.cluster
    new_epoch(rig)

    def issue(index):
        hub, body = cluster.hubs[index % 3], {"name": f"caller-{index}"}
        return call(cluster, hub, cluster.admin_token, "POST", "/v1/tokens", body)

    with load(rig, rate_per_s=100, callers=(PLAIN,)), ThreadPoolExecutor(12) as threads:
        assert set(threads.map(issue, range(1500))) == {200}
        more_calls(rig, 10)
    assert {each.code for each in rig.history.calls} == {"answered"}
    assert not any("sent far more" in cluster.processes[h].log.read_text() for h in cluster.hubs)
