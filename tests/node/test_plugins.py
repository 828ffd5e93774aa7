"""What plug-ins are given: a snapshot's documents, and the floor."""

import json
from pathlib import Path

from hypothesis import given, settings
from hypothesis import strategies as st

from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import Document, apply_floor, patient_numbers, stored_documents
from concordance.provision.doctor.scoring import privacy_floor

ROWS = st.lists(st.tuples(st.integers(0, 3), st.integers(0, 6), st.integers(1, 9)), max_size=40)


@settings(derandomize=True, deadline=None)
@given(ROWS, st.integers(1, 5))
def test_a_weight_is_the_score_of_the_last_patient_that_the_floor_needs(rows, floor):
    def expected(candidate):
        own = [(patient, score) for place, patient, score in rows if place == candidate]
        best = sorted(dict(sorted(own)).values(), reverse=True)
        return best[floor - 1] if len(best) >= floor else 0

    columns = [[row[column] for row in rows] for column in range(3)]
    weights = apply_floor(*columns, candidates=5, min_patients=floor)
    assert weights.tolist() == [expected(candidate) for candidate in range(5)]


def test_notes_with_no_patient_are_never_taken_for_one_another_or_for_a_patient():
    notes = [Document("1", "", patient) for patient in ("", "0", "ann", "", "ann")]
    assert patient_numbers(notes).tolist() == [0, 1, 2, 3, 2]


def test_an_excluded_patient_does_not_reach_a_plug_in(tmp_path):
    source = tmp_path / "notes.jsonl"
    rows = [{"id": f"n{n}", "text": "Gout.", "patient": who} for n, who in enumerate("aba")]
    source.write_text("".join(json.dumps(row) + "\n" for row in rows))
    snapshot = snapshots.build(tmp_path / "data", [source], Exclusions(patients=["a"]))
    assert list(stored_documents(snapshot)) == [Document("n1", "Gout.", "b")]


def test_the_manuals_plug_in_finds_a_condition_and_keeps_the_floor(tmp_path, monkeypatch):
    manual = (Path(__file__).parents[2] / "docs" / "plug-ins.md").read_text()
    (tmp_path / "shared_words.py").write_text(manual.split("```python\n")[1].split("```")[0])
    monkeypatch.syspath_prepend(tmp_path)
    scorer = ScorerConfig("shared_words:SharedWords")
    config = NodeConfig(name="north", data_dir=tmp_path, scorer=scorer, tls=None, consortium=None)
    assert [level for level, _ in privacy_floor(config)] == ["ok"]
