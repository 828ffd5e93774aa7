"""What plug-ins are given: a snapshot's documents, and the floor."""

import json
from pathlib import Path

from concordance.files.exclusions import Exclusions
from concordance.node import snapshots
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import Document, PrivacyFloor, stored_documents
from concordance.provision.doctor.privacy import privacy_floor

OTHERS = [Document(f"other {number}", "Seen today.") for number in range(100)]


def typical(notes, floor=5, others=OTHERS):
    documents = [Document(str(n), text, patient) for n, (patient, text) in enumerate(notes)]
    return PrivacyFloor(documents + others, floor).typical(range(len(notes)))


def test_a_word_needs_as_many_patients_as_the_floor_however_many_notes_have_it():
    notes = [(patient, "Wheeze. Astronaut.") for patient in "abcd" * 5] + [("e", "WHEEZE")]
    assert typical(notes) == ["wheeze"]
    assert typical(notes, floor=4) == ["astronaut", "wheeze"]
    assert typical(notes, floor=6) == typical([]) == []


def test_respellings_of_one_id_are_one_patient():
    assert not typical([(each, "wheeze") for each in ("7", "00007", "Patient/7", "8", "9")])


def test_each_note_with_no_patient_is_a_patient():
    assert typical([("", "wheeze")] * 4 + [("0", "wheeze")]) == ["wheeze"]


def test_a_word_that_reaches_the_floor_by_chance_is_left_out():
    notes = [(str(n), "wheeze today" + " baker" * (n < 5)) for n in range(20)]
    assert typical(notes) == ["wheeze"]
    assert typical(notes[:10], others=[]) == ["baker", "today", "wheeze"]


def test_an_excluded_patient_does_not_reach_a_plug_in(tmp_path):
    source = tmp_path / "notes.jsonl"
    rows = [{"id": f"n{n}", "text": "Gout.", "patient": who} for n, who in enumerate("aba")]
    source.write_text("".join(json.dumps(row) + "\n" for row in rows))
    snapshot = snapshots.build(tmp_path / "data", [source], Exclusions(patients=["a"]))
    assert list(stored_documents(snapshot)) == [Document("n1", "Gout.", "b")]


def test_the_manuals_plug_in_finds_a_condition_and_keeps_the_floor(tmp_path, monkeypatch):
    manual = (Path(__file__).parents[2] / "docs" / "hospital.md").read_text()
    (tmp_path / "shared_words.py").write_text(manual.split("```python\n")[1].split("```")[0])
    monkeypatch.syspath_prepend(tmp_path)
    scorer = ScorerConfig("shared_words:SharedWords")
    config = NodeConfig(name="north", data_dir=tmp_path, scorer=scorer, tls=None, consortium=None)
    assert [level for level, _ in privacy_floor(config)] == ["ok"]


def test_a_typical_word_needs_30_percent_of_the_group_and_five_times_the_others_share():
    def passes(in_group, in_others):
        notes = [(f"p{n}", "wheeze" * (n < in_group)) for n in range(100)]
        others = [Document(f"other {n}", "wheeze" * (n < in_others)) for n in range(100)]
        return typical(notes, others=others) == ["wheeze"]

    assert [passes(30, 6), passes(29, 0), passes(30, 7)] == [True, False, False]
