"""A hub that is cut off shows an old epoch. Commands on cases must not act on it."""

import json

import pytest

from concordance import Client
from concordance.cli.commands.calibrate import calibrate as calibrate_command
from concordance.cli.commands.cases import export
from concordance.errors import ConcordanceError
from concordance.files.catalogue import read_catalogue
from concordance.wire.catalogue import Condition
from tests.clusters import calibrate, eventually


def test_an_old_view_changes_no_label_and_no_export(make_cluster, monkeypatch, tmp_path):
    cluster = make_cluster()
    coarse = [*read_catalogue(cluster.workload / "catalogue.jsonl"), Condition("dropsy", "I50")]
    calibrate(cluster, 200, catalogue=coarse)
    with Client.from_profile(cluster.profile) as client:
        old = client.status()
        calibrate(cluster, 200, catalogue=[*coarse, Condition("left dropsy", "I50.1")])
    monkeypatch.setattr(Client, "status", lambda _: old)
    monkeypatch.setattr(Client, "catalogue", lambda _: coarse)
    (added := tmp_path / "add.jsonl").write_text('{"question": "puffy", "answer": "I50.1"}')
    calibrate_command(add=added, force=True, profile=cluster.profile)
    export(tmp_path / "out.jsonl", profile=cluster.profile)
    rows = list(map(json.loads, (tmp_path / "out.jsonl").read_text().splitlines()))
    assert (len(rows), rows[0]["answer"]) == (201, "I50.1")

    cluster.kill("hub-1", "hub-2")
    eventually(lambda: sum(each.connected for each in cluster.status("hub-0").replicas) == 1)
    with pytest.raises(ConcordanceError, match="may be outdated"):
        export(tmp_path / "later.jsonl", profile=cluster.profile)
