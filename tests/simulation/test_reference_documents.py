"""A consortium whose hospitals hold both notes and reference documents."""

import json
import random
import shutil
import time

import pytest

from concordance.client.errors import NotProven, Refusal
from concordance.measure.load.recheck import recheck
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


def test_p1_a_slightly_longer_list_gets_the_set_of_its_start_and_all_the_rest(library):
    with library.client() as client:
        client.calibrate(CalibrationRequest(list(listed_cases(300, 0)), evidence="reference"))
        for case in listed_cases(20, 1, length=14):
            start = client.ask(case.question, case.candidates[:12], details=True)
            answer = client.ask(case.question, case.candidates, trace=True, details=True)
            *weighed, one, other = answer.answers
            assert weighed == start.answers and not answer.exact
            assert [one.text, other.text] == sorted(case.candidates[12:])
            assert one.precaution and one.shortlisted
        assert recheck([answer], client.epoch) == (1, [])
        served = [each.text for each in answer.answers]
        explained = json.loads(library.command("explain", answer.answer_id, "--json").stdout)
        assert explained["matches"] and [each["text"] for each in explained["answers"]] == served
        assert all(each in library.command("audit", "--json").stdout for each in served)

        (case,) = listed_cases(1, 2, length=15)
        with pytest.raises(NotProven, match="at most 14"):
            client.ask(case.question, case.candidates)
        leads = client.ask(case.question, case.candidates, accept_unproven=True).leads
        start = client.ask(case.question, case.candidates[:12]).answers
        assert [each.text for each in leads] == [each.text for each in start]  # and not its end


def test_a_hospital_indexes_guidelines_beside_its_notes_and_joins_in(library, tmp_path):
    (guides := tmp_path / "guides").mkdir()
    for number, (name, signs) in enumerate(TOPICS.items()):
        (guides / f"{number}.md").write_text(f"# {name}\n\n{', '.join(signs)}")
    name, (case,) = library.nodes[0], listed_cases(1, 1)
    sources = library.cluster.workload / f"{name}.jsonl", "--reference", guides
    said = library.command("node", "index", library.cluster.config_path(name), *sources).stdout
    assert "no privacy floor guards: 30." in said
    time.sleep(2)
    with library.client() as client:
        request = CalibrationRequest(list(listed_cases(300, 0)), evidence="reference")
        client.calibrate(request, service="documents")
        trace = client.ask(case.question, case.candidates, trace=True, service="documents").trace
    assert trace.support[name][trace.candidates.index(case.answer)] > 500
