"""Questions that are let through, or covered less often, with no sign."""

import json

import pytest

from concordance.lab.synth.workload import write_workload
from concordance.wire.identifiers import identifiers_in
from tests.clusters import concordance


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no pattern finds every name")
def test_a_name_with_no_title_or_label_is_refused():
    assert identifiers_in("Seen with Ada Okafor, who has a cough")


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cases are all cut to one length")
def test_p1_drawn_cases_stand_for_short_questions_too(make_cluster, tmp_path):
    """This shows the cause. The synthetic hospitals here are too easy to show the lost coverage."""
    write_workload(tmp_path, hospitals=4, documents=2_000, heldout=10)
    cluster, out = make_cluster(workload=tmp_path, budget=1, start=False), tmp_path / "cases.jsonl"
    node, options = cluster.nodes[0], ("--out", out, "--catalogue", tmp_path / "catalogue.jsonl")
    concordance("node", "cases", cluster.config_path(node), tmp_path / f"{node}.jsonl", *options)
    lengths = [len(json.loads(line)["question"].split()) for line in out.read_text().splitlines()]
    assert sum(length <= 12 for length in lengths) >= 0.05 * len(lengths)
