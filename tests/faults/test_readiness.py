"""For each cause of refusals, every tool says so and names it. Settings are the defaults."""

import json
import re
import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest

from tests.clusters import calibrate, concordance, eventually, labelled, node_status
from tests.end_to_end.test_monitoring import scrape
from tests.faults.scorers import FACTORY, script

pytestmark = pytest.mark.long

RULES = (Path(__file__).parents[2] / "deploy/alerts.yml").read_text()


def is_answered(cluster):
    case = labelled(cluster)[0]
    body = json.dumps({"question": case.question, "candidates": case.candidates}).encode()
    headers = {"Authorization": f"Bearer {cluster.token}"}
    try:  # not by the client, which would wait for an epoch
        urlopen(Request(f"{cluster.urls['hub-0']}/v1/answers", body, headers)).close()
    except HTTPError:
        return False
    return True


def unready(cluster):
    try:
        urlopen(f"{cluster.urls['hub-0']}/health/ready").close()
    except HTTPError as error:
        return json.load(error)["detail"]
    return ""


def may_stop(cluster, name, *options):
    words = "member", "may-stop", name, "--spare", 0, "--profile", cluster.profile
    return concordance(*words, *options, check=False)


def assert_every_tool_says(cluster, cause):
    def after_questions(tool):
        assert not any(is_answered(cluster) for _ in range(5))
        return " ".join(tool().split())

    eventually(lambda: not is_answered(cluster) and unready(cluster))
    assert cause in after_questions(lambda: unready(cluster))
    assert scrape(cluster.urls["hub-0"], cluster.token)["answering",] == 0
    status = after_questions(lambda: concordance("status", "--profile", cluster.profile).stdout)
    assert re.search(f"hub-0 is not answering: [^:]*{cause}", status)
    assert "as for an upgrade: 0" in status or "No epoch" in status
    assert cause in after_questions(lambda: may_stop(cluster, cluster.nodes[-1]).stderr)


def stop_nodes(cluster):
    cluster.stop(*cluster.nodes[:3])
    return "too many nodes are missing"


def stall_nodes(cluster):
    cluster.restart(*cluster.nodes[:3], lie="stall")
    return "late or failing"


def fail_scorers(cluster):
    for name in cluster.nodes[:3]:
        script(cluster, name, raises=True)
    return "late or failing"


def fail_but_for_a_cache(cluster):
    stored = [each.question for each in labelled(cluster, "calibration")]
    for name in cluster.nodes[:3]:
        script(cluster, name, raises=True, cached=stored)
    return "late or failing"


def fail_on_lists(cluster):
    for name in cluster.nodes[:3]:
        script(cluster, name, lists_of=(0, 2))
    return "late or failing"


def fail_disk(cluster):
    limits = 1, resource.RLIM_INFINITY
    resource.prlimit(cluster.processes["hub-0"].pid, resource.RLIMIT_FSIZE, limits)
    return "cannot put an answer on record"


@pytest.mark.parametrize(
    "fault", [stop_nodes, stall_nodes, fail_scorers, fail_on_lists, fail_but_for_a_cache, fail_disk]
)
def test_every_tool_names_the_cause_of_an_outage(make_cluster, fault):
    scorer = {"scorer": FACTORY} if fault not in (stop_nodes, stall_nodes, fail_disk) else {}
    cluster = make_cluster(hubs=1, **scorer)
    if fault is stop_nodes:
        assert_every_tool_says(cluster, "no epoch exists yet")
    calibrate(cluster, deadline_ms=600)
    eventually(lambda: is_answered(cluster) and not may_stop(cluster, cluster.nodes[-1]).returncode)
    assert not unready(cluster)
    assert scrape(cluster.urls["hub-0"], cluster.token)["answering",] == 1
    assert_every_tool_says(cluster, fault(cluster))


def test_a_callers_own_questions_make_no_hub_unready_and_it_sees_a_recovery_alone(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, scorer=FACTORY))
    eventually(lambda: is_answered(cluster) and not cluster.status("hub-0").budget_in_use)
    for name in cluster.nodes:
        script(cluster, name, raises=True, only=[labelled(cluster)[0].question])
    for _ in range(20):
        assert not is_answered(cluster)
        assert not unready(cluster)
    fail_scorers(cluster)
    eventually(lambda: not is_answered(cluster) and unready(cluster))
    for name in cluster.nodes:
        script(cluster, name)
    eventually(lambda: not unready(cluster), limit_s=10)


def test_a_hub_recovers_alone_with_plug_ins_that_score_only_real_cases(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, scorer=FACTORY))
    fail_scorers(cluster)
    eventually(lambda: not is_answered(cluster) and "failing" in unready(cluster))
    for name in cluster.nodes:
        script(cluster, name, lists_of=(3, 1_000))
    eventually(lambda: not unready(cluster), limit_s=15)


def test_a_dead_scorer_and_its_recovery_show_with_no_questions(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, scorer=FACTORY), 200)
    eventually(lambda: not cluster.status("hub-0").budget_in_use)
    script(cluster, cluster.nodes[0], raises=True)
    eventually(lambda: node_status(cluster, cluster.nodes[0]).missing, limit_s=60)
    script(cluster, cluster.nodes[0])
    eventually(lambda: not cluster.status("hub-0").budget_in_use, limit_s=15)


def test_a_node_that_keeps_losing_its_link_does_not_make_a_hub_ready(make_cluster):
    calibrate(cluster := make_cluster(hubs=1))
    cluster.stop(*cluster.nodes[:2])
    cluster.restart(cluster.nodes[2], lie="garbage")

    def is_unready_with_it_linked():
        cause = unready(cluster)
        assert not is_answered(cluster)
        return "late or failing" in cause

    eventually(is_unready_with_it_linked, limit_s=90)
    for _ in range(100):
        assert not is_answered(cluster)
        assert unready(cluster)


def test_may_stop_counts_nodes_that_are_linked_but_always_late(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, deadline_ms=600)
    cluster.restart(*cluster.nodes[:2], lie="stall")
    eventually(lambda: is_answered(cluster) and cluster.status("hub-0").budget_in_use == 2)
    assert "1 too many" in may_stop(cluster, cluster.nodes[-1]).stderr


def test_a_yes_keeps_its_place_until_that_node_has_restarted(make_cluster):
    calibrate(cluster := make_cluster(), 200)
    cluster.wait_ready()
    first, second, third, *others = cluster.nodes
    assert not any(may_stop(cluster, name).returncode for name in (first, second, first))
    assert f"{first} was told" in may_stop(cluster, third).stderr
    for hub in cluster.hubs[:2]:
        cluster.restart(hub)
    cluster.wait_ready()
    assert f"{second} was told" in may_stop(cluster, third).stderr
    cluster.restart(first)
    cluster.wait_ready()
    with ThreadPoolExecutor() as threads:
        runs = threads.map(lambda name: may_stop(cluster, name, "--wait", 8), others[:3])
        assert sum(not each.returncode for each in runs) == 1


def test_a_yes_keeps_its_place_though_every_hub_is_killed(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    cluster.wait_ready()
    first, second, third, *_ = cluster.nodes
    assert not any(may_stop(cluster, name).returncode for name in (first, second))
    cluster.kill("hub-0")
    cluster.restart("hub-0")
    cluster.wait_ready()
    assert f"{second} was told" in may_stop(cluster, third).stderr
    cluster.restart(first)
    assert not may_stop(cluster, third, "--wait", 30).returncode


def test_may_stop_finds_dead_scorers_behind_caches_with_no_callers_question(make_cluster):
    calibrate(cluster := make_cluster(hubs=1, scorer=FACTORY), deadline_ms=600)
    cluster.wait_ready()
    fail_but_for_a_cache(cluster)
    assert "must not stop yet" in may_stop(cluster, cluster.nodes[-1]).stderr
    assert not node_status(cluster, cluster.nodes[-1]).stopping


def test_may_stop_says_no_before_restarts_leave_a_lone_replica_unable_to_answer(make_cluster):
    cluster = make_cluster()
    calibrate(cluster)
    eventually(lambda: is_answered(cluster) and not cluster.status("hub-0").budget_in_use)
    cluster.stop("hub-1", "hub-2")

    def restart(name):
        cluster.restart(name, wait=False)
        eventually(lambda: not ((node := node_status(cluster, name)).missing or node.confirmed))

    for name in cluster.nodes[:2]:
        assert not may_stop(cluster, name).returncode
        restart(name)
        assert is_answered(cluster)
    assert "heard from a majority" in " ".join(may_stop(cluster, cluster.nodes[2]).stderr.split())
    restart(cluster.nodes[2])
    assert_every_tool_says(cluster, "heard from a majority of hubs")


def test_a_hub_that_is_not_answering_pages_somebody():
    (rule,) = (each for each in RULES.split("- alert: ") if "concordance_answering == 0" in each)
    assert "severity: page" in rule
