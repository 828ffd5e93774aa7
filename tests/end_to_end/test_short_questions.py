"""Cases stand for no question that is far shorter than they are."""

import json

import pytest

from concordance import Client
from concordance.client.errors import NotProven
from concordance.lab.synth.workload import write_workload
from tests.clusters import concordance, labelled


@pytest.mark.long
def test_p1_no_question_gets_a_set_from_drawn_cases(make_cluster, tmp_path):
    """The draws are random. A third of those of 300 cases are rightly refused for a zero cutoff."""
    write_workload(tmp_path, hospitals=4, documents=3_000, heldout=10)
    cluster = make_cluster(workload=tmp_path, hubs=1, budget=1, start=False)
    catalogue, lines = tmp_path / "catalogue.jsonl", []
    for node in cluster.nodes[:3]:  # the fourth codes no notes
        arguments = cluster.config_path(node), tmp_path / f"{node}.jsonl", "--offline"
        options = "--out", (out := tmp_path / f"{node}.cases"), "--catalogue", catalogue
        concordance("node", "cases", *arguments, *options, "--count", 270)
        concordance("node", "index", *arguments)
        lines += out.read_text().splitlines()
    (file := tmp_path / "cases.jsonl").write_text("\n".join(lines[5:]))
    cluster.up()
    report = concordance("calibrate", file, "--catalogue", catalogue, "--profile", cluster.profile)
    assert "Hubs give only leads" in report.stdout
    with Client.from_profile(cluster.profile) as client:
        for case in map(json.loads, lines[:5]):
            with pytest.raises(NotProven, match="drawn from notes"):
                client.ask(case["question"])


def test_p1_a_question_far_shorter_than_typed_cases_is_refused(shared_cluster):
    shortest = min(labelled(shared_cluster), key=lambda each: len(each.question.split()))
    with Client.from_profile(shared_cluster.profile) as client:
        assert client.ask(shortest.question, shortest.candidates).epoch
        with pytest.raises(NotProven, match="too short: it has 2 scored words"):
            client.ask("fever and cough", shortest.candidates)
