"""Questions that are let through, or covered less often, with no sign."""

import pytest

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.synth.workload import write_workload
from concordance.merge.binomial import binomial_at_most
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Catalogue
from concordance.wire.identifiers import identifiers_in
from tests.clusters import concordance, labelled


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no pattern finds every name")
def test_a_name_with_no_title_or_label_is_refused():
    assert identifiers_in("Seen with Ada Okafor, who has a cough")


@pytest.mark.long
@pytest.mark.xfail(raises=AssertionError, reason="drawn cases are all about one length")
def test_p1_drawn_cases_cover_short_typed_questions(make_cluster, tmp_path):
    write_workload(tmp_path, hospitals=5, documents=8_000, heldout=8_000)
    cluster = make_cluster(workload=tmp_path, hubs=1, budget=1, min_patients=5, start=False)
    catalogue, cases = tmp_path / "catalogue.jsonl", []
    for name in cluster.nodes:
        notes, out = tmp_path / f"{name}.jsonl", cluster.config_path(name).with_suffix(".jsonl")
        options = "--out", out, "--catalogue", catalogue, "--count", 400
        concordance("node", "cases", cluster.config_path(name), notes, *options, check=False)
        concordance("node", "index", cluster.config_path(name), notes)
        cases += (
            read_questions(out, None, Catalogue(read_catalogue(catalogue))).questions
            if out.exists()
            else []
        )
    cluster.up()
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(cases, catalogue=read_catalogue(catalogue), force=True))
        terse = [each for each in labelled(cluster) if len(each.question.split()) <= 20][:1_000]
        covered = [client.ask(each.question).holds(each.answer) for each in terse]
    print(sum(covered), len(covered), len(cases))
    assert binomial_at_most(sum(covered), len(covered), 0.95) > 0.001
