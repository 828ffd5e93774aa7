"""An export has no case that was removed, and that a restore has brought back."""

import json

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, eventually
from tests.end_to_end.test_restoring import (
    back_up,
    forget_pins,
    forget_removals,
    lose_the_disk_and_restore,
    operate,
    remove_a_relabelled_case,
)

pytestmark = pytest.mark.long


@pytest.mark.parametrize("who_remembers", ["nodes", "profile"])
def test_a_removed_case_is_left_out_until_it_is_added_again(make_cluster, tmp_path, who_remembers):
    cluster = make_cluster(hubs=1)
    case = remove_a_relabelled_case(cluster, tmp_path)

    def exported(name, *options):
        operate(cluster, "cases", "export", "--out", out := tmp_path / f"{name}.jsonl", *options)
        return [json.loads(line)["question"] for line in out.read_text().splitlines()]

    others = exported("others")
    assert case.question in exported("earlier", "--epoch", "1")
    cluster.kill("hub-0")
    if who_remembers == "nodes":
        cluster.profile.with_suffix(".removed-cases.json").unlink()
        forget_pins(cluster, cluster.nodes)
    else:
        forget_removals(cluster, cluster.nodes)
    lose_the_disk_and_restore(cluster, tmp_path)
    assert sorted(exported("restored")) == sorted(exported("one", "--epoch", "1")) == sorted(others)
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: not any(node.missing for node in client.status().nodes))
        operate(cluster, "mute", cluster.nodes[0])
        assert sorted(exported("muted")) == sorted(others)
        operate(cluster, "calibrate")
        again = replace(case, candidates=None, lasting_id=None)
        client.calibrate(CalibrationRequest(questions=[again], add=True))
    assert case.question in exported("added")
    operate(cluster, "mute", cluster.nodes[0], "--lift")
    assert case.question in exported("lifted")


def test_an_export_waits_for_the_nodes_that_remember_removals(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    cluster.kill(*cluster.nodes)
    export = "cases", "export", "--out", (out := tmp_path / "cases.jsonl")
    assert "--epoch 1 takes it anyway" in operate(cluster, *export, check=False).stderr
    assert not out.exists()
    operate(cluster, *export, "--epoch", "1")
    assert len(out.read_text().splitlines()) == 200


def test_more_removals_than_fit_one_page_outlast_a_restore(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 300)
    back_up(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        removed = client.cases(1)[0]
        client.calibrate(CalibrationRequest(remove=[removed.id]))
        # A file replaces these in the same request, so that their removal costs no rank.
        file = [each.case for each in client.cases(1)[1:]]
        more = [
            replace(each, question=f"{each.question} Visit {number}.", lasting_id=None)
            for each in file
            for number in range(4)
        ]
        cases = client.cases(client.calibrate(CalibrationRequest(more, force=True)).epoch)
        client.calibrate(CalibrationRequest(file, remove=[each.id for each in cases], force=True))
    folders = [cluster.processes[name].data_dir for name in cluster.nodes]
    eventually(lambda: all(any(each.glob("removed-cases-*")) for each in folders))
    cluster.kill("hub-0")
    cluster.restart(*cluster.nodes, wait=False)
    lose_the_disk_and_restore(cluster, tmp_path)
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: not any(node.missing for node in client.status().nodes))
        epoch = client.calibrate(CalibrationRequest()).epoch
        assert [each.case for each in client.cases(epoch)] == file
