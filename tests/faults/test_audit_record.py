"""Who asked and what came back stays readable, on real processes, whatever happens to the hubs."""

import json
import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest

from concordance import Client
from concordance.client.errors import NotSaved
from concordance.files.catalogue import read_catalogue
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.faults.test_orders import call

pytestmark = pytest.mark.long


def ask(cluster, *hubs):
    """Five answers from each hub, as their ids and their sets."""
    given = {}
    for hub in hubs:
        with client_of(cluster, hub) as client:
            for each in labelled(cluster)[:5]:
                answer = client.ask(each.question, each.candidates)
                given[answer.answer_id] = [kept.text for kept in answer.answers]
    return given


def sets_in(summaries):
    return {each["answer_id"]: [kept["text"] for kept in each["answers"]] for each in summaries}


def run(cluster, *arguments, check=True):
    return concordance(*arguments, "--profile", cluster.profile, check=check)


def listed(cluster, *options):
    return sets_in(json.loads(run(cluster, "audit", "--json", *options).stdout)["answers"])


def held_by(cluster, hub):
    with client_of(cluster, hub) as client:
        return {each.answer_id for each in client.audit().answers}


def test_the_record_outlives_killed_cut_off_rolled_back_and_wiped_hubs(make_rig):
    rig = make_rig()
    cluster = rig.cluster
    calibrate(cluster, 300)
    rig.copy_disks("hub-1")
    given = ask(cluster, *cluster.hubs)
    eventually(lambda: held_by(cluster, "hub-2") == set(given))

    with rig.during(Fault("kill", ("hub-0",))):
        done = run(cluster, "audit", "--json")
        assert sets_in(json.loads(done.stdout)["answers"]) == given
        assert cluster.urls["hub-0"] in done.stderr
        assert "The recomputed set equals" in run(cluster, "explain", min(given)).stdout
    cluster.wait_ready("hub-0")

    apart = two_way(["hub-0"], ["hub-1", "hub-2"]) + two_way(["hub-1"], ["hub-2"])
    with rig.during(Fault("partition", cuts=apart)):  # so that no hub can do better
        eventually(
            lambda: not any(each.connected for each in cluster.status("hub-1").replicas[::2])
        )
        given |= (alone := ask(cluster, "hub-0"))
        assert {each[:5] for each in alone} == {"hub-0"}
        assert listed(cluster) == given
        assert not held_by(cluster, "hub-1") & set(alone)
        with client_of(cluster, "hub-1") as client:
            assert set(client.audit().unread_hubs) == {cluster.urls[f"hub-{n}"] for n in (0, 2)}
    eventually(lambda: held_by(cluster, "hub-1") == held_by(cluster, "hub-2") == set(given))

    for fault, hub in ("rollback", "hub-1"), *(("wipe", hub) for hub in cluster.hubs):
        rig.mend(rig.inject(Fault(fault, (hub,))))
        cluster.wait_ready(hub)
        assert held_by(cluster, hub) == set(given)
    assert listed(cluster) == given


def test_u2_a_cut_off_hub_answers_and_then_loses_nothing_with_its_disk(make_rig):
    rig = make_rig()
    cluster = rig.cluster
    calibrate(cluster, 300)
    eventually(lambda: not any(cluster.status(hub).budget_in_use for hub in cluster.hubs))
    given = ask(cluster, "hub-0")
    with rig.during(Fault("partition", cuts=two_way(["hub-0"], ["hub-1", "hub-2"]))):
        given |= (alone := ask(cluster, "hub-0"))  # with a client that knows no other hub
        assert {each[:5] for each in alone} == {"hub-0"}
        with client_of(cluster, "hub-1") as client:
            eventually(lambda: list(client.audit().unread_hubs) == [cluster.urls["hub-0"]])
        rig.mend(rig.inject(Fault("wipe", ("hub-0",))))
        assert held_by(cluster, "hub-1") | held_by(cluster, "hub-2") >= set(given)
    cluster.wait_ready("hub-0")
    eventually(lambda: held_by(cluster, "hub-0") >= set(given))

    with rig.during(Fault("pause", ("hub-1", "hub-2"))):
        eventually(lambda: "replica_unreachable" in str(cluster.status("hub-0").alerts))
        assert {each[:5] for each in ask(cluster, "hub-0")} == {"hub-0"}


def test_u2_a_cut_off_hub_that_then_loses_its_nodes_gives_no_answer_that_one_disk_has(make_rig):
    rig = make_rig()
    cluster = rig.cluster
    calibrate(cluster, 300)
    eventually(lambda: not any(cluster.status(hub).budget_in_use for hub in cluster.hubs))
    ask(cluster, "hub-0")
    for node in cluster.nodes[2:]:  # so only as many take deposits as may lie
        shutil.rmtree(folder := cluster.config(node).data_dir / "deposits", ignore_errors=True)
        folder.touch()
    case = labelled(cluster)[0]
    body = json.dumps({"question": case.question, "candidates": case.candidates}).encode()
    headers = {"Authorization": f"Bearer {cluster.token}"}
    request = Request(f"{cluster.urls['hub-0']}/v1/answers", body, headers)
    rig.inject(Fault("partition", cuts=two_way(["hub-0"], ["hub-1", "hub-2"])))
    with ThreadPoolExecutor(1) as thread:
        asking = thread.submit(urlopen, request)
        time.sleep(0.3)  # for the nodes' replies, and well within the 2 s that an answer may wait
        rig.inject(Fault("partition", cuts=two_way(["hub-0"], cluster.nodes)))
        with pytest.raises(HTTPError, match="503"):
            asking.result()


def test_a_hub_that_is_killed_as_it_answers_loses_no_summary(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 300, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    given = {}
    for hub in cluster.hubs:
        with client_of(cluster, hub) as client:
            for each in labelled(cluster)[:20]:
                answer = client.ask(each.question)
                given[answer.answer_id] = [kept.text for kept in answer.answers]
            cluster.kill(hub)
        cluster.restart(hub)
    assert listed(cluster) == given


def test_an_answer_can_be_computed_again_after_its_hubs_disk_is_lost(make_cluster):
    calibrate(cluster := make_cluster(), 200)
    cluster.wait_ready()
    answer_id = min(ask(cluster, "hub-0"))
    with Client.from_profile(cluster.profile) as client:
        client.explain(answer_id)
        cluster.stop("hub-0")
        shutil.rmtree(cluster.config("hub-0").data_dir)
        cluster.restart("hub-0")
        assert client.explain(answer_id).matches


def test_a_hub_that_can_record_nothing_refuses_and_clients_move_on(make_rig):
    rig = make_rig()
    cluster = rig.cluster
    calibrate(cluster, 300)
    case, pid = labelled(cluster)[0], cluster.processes["hub-0"].pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    given = ask(cluster, "hub-0")
    assert set(given) <= held_by(cluster, "hub-1") | held_by(cluster, "hub-2")
    with client_of(cluster, "hub-0") as alone, Client.from_profile(cluster.profile) as client:
        eventually(lambda: alone.audit().unread_hubs)
        with rig.during(Fault("partition", cuts=two_way(["hub-0"], ["hub-1", "hub-2"]))):
            body = {"question": case.question, "candidates": case.candidates}
            assert call(cluster, "hub-0", cluster.token, "POST", "/v1/answers", body) == 503
            with pytest.raises(HTTPError, match="503"):
                urlopen(f"{cluster.urls['hub-0']}/health/ready")
            for _ in range(6):
                assert not client.ask(case.question, case.candidates).answer_id.startswith("hub-0")
            with rig.during(Fault("kill", ("hub-1", "hub-2"))):  # then it may answer alone
                eventually(lambda: not any(each.connected for each in alone.status().replicas[1:]))
                with pytest.raises(NotSaved):
                    alone.ask(case.question, case.candidates)
                resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
                eventually(lambda: "questions are refused" not in str(alone.status().alerts))
                assert set(given | ask(cluster, "hub-0")) <= held_by(cluster, "hub-0")


def test_the_record_outlives_a_prune_and_the_loss_of_every_disk(make_cluster, tmp_path):
    cluster = make_cluster()
    calibrate(cluster, 300, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    given = ask(cluster, *cluster.hubs)
    calibrate(cluster, 400, own_lists=True)
    run(cluster, "prune", "--keep", 1)
    some = max(given, key=lambda each: len(given[each]))

    def explained():
        return json.loads(run(cluster, "explain", some, "--json").stdout)

    eventually(lambda: explained()["matches"] is None)
    assert [each["text"] for each in explained()["answers"]] == given[some] != []
    assert "pruned" in explained()["not_recomputed"]
    assert "no such" in run(cluster, "explain", "hub-0-1-2", check=False).stderr

    done = concordance("hub", "backup", cluster.config_path("hub-1"), tmp_path / "backup.zip")
    assert ("15 answers' summaries" in done.stdout, done.stderr) == (True, "")
    cluster.kill(*cluster.hubs)
    for hub in cluster.hubs:
        shutil.rmtree(cluster.processes[hub].data_dir)
    concordance("hub", "restore", cluster.config_path("hub-2"), tmp_path / "backup.zip")
    cluster.restart(*cluster.hubs)
    assert held_by(cluster, "hub-0") == set(given)

    summary = explained()["entry"]
    day = datetime.fromtimestamp(summary["time_ms"] / 1000, UTC).date()
    assert some in listed(cluster, "--caller", summary["caller"], "--since", day, "--until", day)
    assert some not in listed(cluster, "--until", day - timedelta(days=1))
    assert some not in listed(cluster, "--since", day + timedelta(days=1))
    assert listed(cluster, "--caller", "nobody & co") == {}
    assert run(cluster, "audit").stdout.splitlines()[-1] == "15 answers"
    assert run(cluster, "audit", "--since", "yesterday", check=False).returncode == 2


def test_just_after_a_cut_a_list_and_a_backup_are_whole_or_say_that_they_may_not_be(
    make_rig, tmp_path
):
    rig = make_rig()
    cluster = rig.cluster
    calibrate(cluster, 300)
    with rig.during(Fault("partition", cuts=two_way(["hub-2"], ["hub-0", "hub-1"]))):
        given = ask(cluster, "hub-0", "hub-1")

    def lists_with_no_doubt():
        given.update(ask(cluster, "hub-0"))
        pages = [client.audit() for client in clients]
        for page in pages:
            assert page.unread_hubs or {each.answer_id for each in page.answers} >= set(given)
        return not any(page.unread_hubs for page in pages)

    with client_of(cluster, "hub-2") as cut, client_of(cluster, "hub-1") as other:
        clients = cut, other
        for _ in range(5):
            eventually(lists_with_no_doubt)
    done = concordance("hub", "backup", cluster.config_path("hub-2"), tmp_path / "backup.zip")
    assert (f" {len(given):,} answers' summaries" in done.stdout, done.stderr) == (True, "")
