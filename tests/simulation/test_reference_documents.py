"""A consortium whose hospitals hold both notes and reference documents."""

import json
import random
import shutil

import pytest

from concordance.client.errors import Refusal
from concordance.wire.api import CalibrationRequest, LabelledQuestion

pytestmark = [pytest.mark.simulated, pytest.mark.long]

TOPICS = {f"Remedy r{n}x": [f"s{n}x{m}" for m in range(8)] for n in range(30)}


def listed_cases(count, seed, length=12):
    dice = random.Random(seed)
    for n in range(count):
        answer, *_ = names = dice.sample(sorted(TOPICS), length)
        signs = [*dice.sample(TOPICS[answer], 3), *dice.sample(TOPICS[names[1]], n % 3), f"c{n}x"]
        yield LabelledQuestion(", ".join(signs), answer, dice.sample(names, length))


@pytest.fixture
def library(make_consortium, small_workload, tmp_path):
    """One hospital has no reference documents."""
    workload = shutil.copytree(small_workload, tmp_path / "workload")
    for corpus in sorted(workload.glob("hospital-*.jsonl"))[1:]:
        with corpus.open("a") as file:
            for name, signs in TOPICS.items():
                row = {"id": name, "title": name, "text": ", ".join(signs), "reference": True}
                file.write(json.dumps(row) + "\n")
    return make_consortium(workload)


def test_the_stated_evidence_decides_what_nodes_search(library):
    with library.client() as client:
        cases = list(listed_cases(300, 0))
        client.calibrate(CalibrationRequest(cases, evidence="reference"))
        client.calibrate(CalibrationRequest())
        assert client.status().epoch.evidence == "reference"
        library.cluster.restart(library.nodes[1], lie="garbage")
        asked = [(e, client.ask(e.question, e.candidates)) for e in listed_cases(40, 1)]
        sets = [(case.answer, [each.text for each in answer.answers]) for case, answer in asked]
        assert sum(right in kept for right, kept in sets) >= 38
        assert sum(len(kept) for _, kept in sets) < 3 * len(sets)
        library.cluster.restart(library.nodes[1])

        catalogue = library.history.catalogue
        with pytest.raises(Refusal, match="not for a catalogue"):
            client.calibrate(CalibrationRequest(library.cases[:300], catalogue=catalogue))
        library.first_epoch(evidence="notes")
        assert client.status().epoch.evidence == "notes"
        assert 0 < len(library.ask().answers) < len(catalogue)
