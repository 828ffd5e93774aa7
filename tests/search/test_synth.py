import hashlib
import json
from collections import Counter
from itertools import islice

import numpy as np
import pytest

from concordance.errors import ConcordanceError
from concordance.lab.synth.notes import instructed_answer, notes
from concordance.lab.synth.questions import questions
from concordance.lab.synth.sizes import DEFAULT_DOCUMENTS
from concordance.lab.synth.workload import write_workload
from concordance.lab.synth.world import make_world
from concordance.merge.rank import rank
from concordance.merge.scaling import scale
from concordance.node import snapshots
from concordance.node.search.manifest import read_manifest
from tests.clusters import concordance
from tests.search.corpora import scorer_of


def rows(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def scored(folder, hospitals, documents, count):
    """Support as (hospitals, questions, candidates), and each question's answer."""
    world = make_world(hospitals, documents, seed=0)
    asked = list(islice(questions(world), count))
    scorers = (scorer_of(folder, notes(world, each), min_patients=1) for each in range(hospitals))
    support = [[scale(s.score(q["question"], q["candidates"])) for q in asked] for s in scorers]
    return np.array(support), [row["candidates"].index(row["answer"]) for row in asked]


def test_the_files_are_those_that_published_figures_were_measured_on(small_workload):
    files = set(small_workload.glob("*.jsonl")) - {small_workload / "catalogue.jsonl"}
    content = b"".join(path.read_bytes() for path in sorted(files))
    assert hashlib.sha256(content).hexdigest()[:16] == "716c61b305296390"


def test_questions_are_distinct_with_fifty_candidates_that_hold_the_answer(small_workload):
    asked = rows(small_workload / "calibration.jsonl") + rows(small_workload / "heldout.jsonl")
    assert len({row["question"] for row in asked}) == len(asked) == 4000
    assert all(len({*row["candidates"], row["answer"]}) == 50 for row in asked)
    assert {row["group"] for row in asked} == {"common", "uncommon", "rare"}


def test_the_catalogue_names_each_candidate_once_and_marks_the_rare(small_workload):
    entries = rows(small_workload / "catalogue.jsonl")
    names = [name for e in entries for name in (e["id"], e["text"], *e.get("synonyms", []))]
    assert len(set(names)) == len(names) > 2 * len(entries)
    strata = {entry["text"]: entry.get("stratum") for entry in entries}
    for row in rows(small_workload / "heldout.jsonl"):
        assert strata.keys() >= set(row["candidates"])
        assert (strata[row["answer"]] == "rare") == (row["group"] == "rare")


def test_traffic_has_hot_questions_and_bursts(small_workload):
    arrivals = rows(small_workload / "traffic.jsonl")
    times = [row["at_s"] for row in arrivals]
    assert times == sorted(times)
    per_second = Counter(map(int, times))
    assert max(per_second.values()) > 2.5 * np.median(list(per_second.values()))
    asked = Counter(row["question_index"] for row in arrivals)
    assert max(asked) < 1500
    assert 0.27 < sum(count for _, count in asked.most_common(20)) / len(arrivals) < 0.34


def test_hospitals_differ_and_rare_conditions_are_known_to_few():
    world = make_world(hospitals=40, documents=DEFAULT_DOCUMENTS, seed=0)
    assert max(world.sizes) == 3 * min(world.sizes)
    knowing = (world.case_mix > 0).sum(axis=0)
    assert knowing[np.array(world.groups) == "rare"].max() <= 8
    corpus = list(notes(world, 0))
    assert len({each.patient for each in corpus}) < len(corpus) == world.sizes[0]
    demanded = [answer for each in corpus if (answer := instructed_answer(each.text))]
    assert 0.01 < len(demanded) / len(corpus) < 0.03
    assert set(demanded) <= set(world.names)


@pytest.mark.parametrize(("hospitals", "documents"), [(4, 300), (10, 200)])
def test_small_consortia_get_a_cutoff_above_zero(tmp_path, hospitals, documents):
    support, answers = scored(tmp_path, hospitals, documents, 1000)
    weakest = np.sort(support[:, np.arange(1000), answers], axis=0)[: hospitals - hospitals // 5]
    assert np.sort(weakest.sum(axis=0))[rank(1000) - 1] > 0


@pytest.mark.long
def test_the_default_workload_is_not_easy(tmp_path, monkeypatch):
    """By the profiles alone, since 40 fits would triple its time."""
    monkeypatch.setattr("concordance.node.search.scorer.own_model_of", lambda *_: None)
    support, answers = scored(tmp_path, 40, DEFAULT_DOCUMENTS, 1000)
    assert 0.75 < np.mean(support.sum(axis=0).argmax(axis=1) == answers) < 0.9


def test_streaming_into_snapshots_equals_indexing_the_files(tmp_path, small_workload):
    streamed = tmp_path / "streamed"
    options = ["--hospitals", 7, "--documents", 300, "--heldout", 1600, "--indexed", "--jobs", 2]
    concordance("synth", streamed, "--plain", *options)
    built = snapshots.build(tmp_path, [small_workload / "hospital-03.jsonl"])
    assert read_manifest(streamed / "hospital-03.snapshot") == read_manifest(built)
    assert rows(streamed / "heldout.jsonl")[:1500] == rows(small_workload / "heldout.jsonl")


def test_a_folder_in_use_and_a_size_out_of_range_are_refused(tmp_path, small_workload):
    with pytest.raises(ConcordanceError, match="not empty"):
        write_workload(small_workload)
    with pytest.raises(ConcordanceError, match="hospitals must be from 2"):
        write_workload(tmp_path, hospitals=0)
