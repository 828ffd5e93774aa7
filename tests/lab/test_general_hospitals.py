import hashlib
import json
from collections import Counter, defaultdict
from itertools import count, islice

import numpy as np

from concordance.lab.synth.catalogue import catalogue
from concordance.lab.synth.general import general_notes, general_world
from concordance.lab.synth.notes import instructed_answer
from concordance.lab.synth.questions import questions
from concordance.lab.synth.workload import write_workload
from concordance.reading.rules import BREAK, CAPITALS, SENTENCE, Names, Reader

WORLD = general_world(hospitals=4, documents=4000, seed=0)
ENTRIES = list(catalogue(WORLD))


def test_the_same_arguments_give_the_same_files_everywhere(tmp_path):
    write_workload(tmp_path, hospitals=3, documents=300, heldout=10)
    content = b"".join(path.read_bytes() for path in sorted(tmp_path.iterdir()))
    assert hashlib.sha256(content).hexdigest()[:16] == "aec22714826a5994"
    coded = map(json.loads, (tmp_path / "hospital-02.jsonl").read_text().splitlines())
    assert any("diagnoses" in row for row in coded)


def test_hospitals_code_their_notes_to_different_degrees_and_sometimes_finely():
    corpora = [list(general_notes(WORLD, hospital)) for hospital in range(4)]
    shares = [np.mean([bool(note.diagnoses) for note in corpus]) for corpus in corpora]
    assert np.allclose(shares, [1, 0.8, 1, 0], atol=0.03)
    codes = {code for note in corpora[2] for code in note.diagnoses}
    ids = {entry["id"] for entry in ENTRIES}
    assert codes & ids
    assert codes - ids
    assert {code[:5] for code in codes} <= ids


def test_conditions_have_a_long_tail_and_the_rarest_make_up_the_stratum():
    rising = np.sort(WORLD.prevalence)
    assert rising[-1] > 2000 * rising[0]
    is_rare = np.array(["stratum" in entry for entry in ENTRIES])
    assert 0.009 < WORLD.prevalence[is_rare].sum() <= 0.01
    assert WORLD.prevalence[is_rare].max() < WORLD.prevalence[~is_rare].min()


def test_most_notes_are_coded_with_lasting_conditions_too():
    counts = Counter(len(note.diagnoses) for note in general_notes(WORLD, 0))
    assert sorted(counts) == [1, 2, 3, 4, 5]
    assert counts[1] < counts.total() / 2


def test_most_patients_have_one_note_and_a_few_have_dozens():
    visits = list(Counter(note.patient for note in general_notes(WORLD, 0)).values())
    assert np.median(visits) == 1
    assert max(visits) >= 24


def test_a_note_names_several_conditions_and_reading_it_finds_the_coded_one():
    notes = [n for n in general_notes(WORLD, 2) if n.diagnoses and not instructed_answer(n.text)]
    reader = Reader(defaultdict(count().__next__).__getitem__)
    terms, marks, ends = reader.read(note.text for note in notes)
    names = Names(
        [b"".join(map(reader.spell, [e["text"], *e.get("synonyms", [])])) for e in ENTRIES]
    )

    def right(found, least_weight):
        rows = [
            (note, name)
            for note, name, weight in zip(*found, strict=True)
            if weight >= least_weight
        ]
        return [notes[note].diagnoses[0].startswith(ENTRIES[name]["id"]) for note, name in rows]

    read = right(names.find(terms, marks, ends), 0.5)
    assert 0.85 < np.mean(read) < 0.93  # the main code is not always first
    assert 0.85 < len(read) / len(notes) < 0.95
    without_contexts = right(names.find(terms, marks & (SENTENCE | BREAK | CAPITALS), ends), 0.5)
    assert np.mean(without_contexts) < 0.5


def test_a_question_denies_only_findings_that_it_does_not_show():
    denying = 0
    for row in islice(questions(WORLD, short=True), 1000):
        shown, *denial, _ = row["question"].split(". ")
        for sentence in denial:
            denying += 1
            listed = sentence.removeprefix("Negative ").split(" ", 1)[1].split(" or ")
            findings = shown.split(" with ")[1].split(" for ")[0].replace(" and ", ", ").split(", ")
            assert not set(listed) & set(findings)
    assert 600 < denying < 800
