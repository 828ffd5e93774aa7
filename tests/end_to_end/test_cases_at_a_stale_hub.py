"""A hub that is cut off shows an old epoch. Commands on cases must not act on it."""

import json
import shutil

import pytest

from concordance import Client
from concordance.cli.commands.calibrate import calibrate as calibrate_command
from concordance.cli.commands.cases import export
from concordance.cli.commands.evaluate import evaluate
from concordance.client.errors import EpochNotReady
from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.measure.asked_questions import read_for_epoch
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Condition
from tests.clusters import at_length, calibrate, concordance, eventually
from tests.end_to_end.test_restoring import lose_the_nodes_disks_too


def test_an_old_view_changes_no_label_and_no_export(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster()
    coarse = [*read_catalogue(cluster.workload / "catalogue.jsonl"), Condition("dropsy", "I50")]
    calibrate(cluster, 200, catalogue=coarse)
    with Client.from_profile(cluster.profile) as client:
        old = client.status()
        finer = [*coarse, Condition("left dropsy", "I50.1")]
        calibrate(cluster, 200, catalogue=finer, origins={"I50.1": ["I50"]})
    monkeypatch.setattr(Client, "status", lambda _: old)
    monkeypatch.setattr(Client, "catalogue", lambda _: coarse)
    (added := tmp_path / "add.jsonl").write_text('{"question": "puffy", "answer": "I50.1"}')
    calibrate_command(add=added, force=True, profile=cluster.profile)
    export(tmp_path / "out.jsonl", profile=cluster.profile)
    rows = list(map(json.loads, (tmp_path / "out.jsonl").read_text().splitlines()))
    assert (len(rows), rows[0]["answer"]) == (201, "I50.1")
    with Client.from_profile(cluster.profile) as client:
        [case] = read_for_epoch(client, added, with_lists=True).questions
    assert case.answer == "left dropsy"

    cluster.kill("hub-1", "hub-2")
    eventually(lambda: sum(each.connected for each in cluster.status("hub-0").replicas) == 1)
    with pytest.raises(ConcordanceError, match="may be outdated"):
        export(tmp_path / "later.jsonl", profile=cluster.profile)


@pytest.mark.long
def test_an_answering_hub_from_before_a_fresh_start_lists_none_of_its_cases(make_cluster):
    cluster = make_cluster(hubs=1, answering_hubs=1)
    for _ in range(2):
        calibrate(cluster, 200)
    eventually(lambda: cluster.status(cluster.hubs[-1]).stored_epoch == 2)
    cluster.kill(*cluster.hubs)
    lose_the_nodes_disks_too(cluster)
    shutil.rmtree(data_dir := cluster.processes["hub-0"].data_dir)
    data_dir.mkdir()
    shutil.copy(cluster.directory / "authority" / "addresses.json", data_dir)
    cluster.restart("hub-0")
    cluster.wait_ready(*cluster.nodes)
    assert calibrate(cluster, 250).epoch == 1
    cluster.restart(cluster.hubs[-1], wait=False)
    eventually(lambda: all(each.connected for each in cluster.status("hub-0").answering_hubs))

    def shows_its_old_epoch():
        try:
            return cluster.status(cluster.hubs[-1]).stored_epoch == 2
        except ConnectionError as error:  # it trusts no token until it has compared its orders
            if "epoch_not_ready" not in str(error):
                raise

    eventually(shows_its_old_epoch)
    for options in [], ["--epoch", 1]:
        listed = concordance("cases", "list", "--json", *options, "--profile", cluster.profile)
        assert len(json.loads(listed.stdout)["cases"]) == 250


def test_evaluate_reads_answers_as_a_calibration_does(make_cluster, monkeypatch, tmp_path):
    cluster, file = make_cluster(hubs=1), tmp_path / "cases.jsonl"
    common = read_catalogue(cluster.workload / "catalogue.jsonl")
    calibrate(cluster, 200, catalogue=[*common, Condition("dropsy", "1"), Condition("pox", "2")])
    edition = [*common, Condition("oedema", "2"), Condition("pox", "1")]
    with Client.from_profile(cluster.profile) as client:
        old = client.edition()
        request = CalibrationRequest(catalogue=edition, successors={"dropsy": "oedema"}, force=True)
        epoch = client.calibrate(request).epoch
        with pytest.raises(EpochNotReady):
            client.edition(epoch + 1)
        file.write_text(json.dumps({"question": at_length("puffy"), "answer": "1"}))
        with pytest.raises(ConcordanceError, match="line 1: the id '1' was 'oedema'"):
            read_for_epoch(client, file, with_lists=True)
        file.write_text(json.dumps({"question": at_length("puffy"), "answer": "dropsy"}))
        assert read_for_epoch(client, file, with_lists=True).questions[0].answer == "oedema"
        editions = iter([old, client.edition()])  # as if only a cut-off hub replied at first
    monkeypatch.setattr(Client, "edition", lambda *_: next(editions))
    with pytest.raises(ConcordanceError, match="run the command again"):
        evaluate(file, profile=cluster.profile)
