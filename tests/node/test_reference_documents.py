"""Reference documents: how they are read, kept apart from notes, searched and judged."""

import json
import math
import random
import shutil
from collections import Counter
from pathlib import Path

import pytest

from concordance.errors import ConcordanceError
from concordance.files.documents import ReadOptions
from concordance.files.exclusions import Exclusions
from concordance.files.plain import Columns
from concordance.files.references import Reference
from concordance.node import snapshots
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.plugins import stored_documents
from concordance.node.reference import indexing
from concordance.node.reference.passages import passages_of
from concordance.node.reference.scorer import open_reference
from concordance.node.scorer import open_configured
from concordance.reading.conventions import Conventions
from tests.node.model_server import FACTORY, model_server
from tests.node.remembering import kept_in

SAMPLE = Path(__file__).parents[1] / "samples" / "reference-1"
GUIDES = [
    {"id": "1", "title": "Gout", "text": "A hot swollen toe, worst at night. Give colchicine."},
    {"id": "2", "text": "Asthma\nWheeze and a cough at night. Give inhaled steroids, not aspirin."},
    {"id": "3", "text": "Headaches\n## Migraine\nAura and nausea.\n## Cluster\nA watering eye."},
]
NAMES = ["Asthma", "Gout", "Migraine", "Zorn disease"]
NOTES = [
    {"id": f"n{n}", "patient": f"p{n}", "text": "Purple elbows.", "diagnoses": ["Zorn disease"]}
    for n in range(12)
]


def lines(path, rows):
    path.write_text("".join(json.dumps(row) + "\n" for row in rows))
    return path


def indexed(folder, references, notes=(), **options):
    folder.mkdir(exist_ok=True)
    sources = [lines(folder / "notes.jsonl", notes)] if notes else []
    reference = [lines(folder / "guides.jsonl", references)] if references else []
    return snapshots.build(folder, sources, reference=reference, **options)


def opened(snapshot, scorer=None):
    settings = {"scorer": scorer or ScorerConfig(), "tls": None, "consortium": None}
    return open_configured(NodeConfig(name="north", data_dir=snapshot, **settings), snapshot)


def best(scorer, question, candidates=NAMES):
    weights = scorer.score(question, candidates)
    return candidates[weights.index(max(weights))] if any(weights) else None


@pytest.mark.parametrize(
    ("question", "candidates", "answer"),
    [
        ("My toe is swollen", NAMES, "Gout"),
        ("Wheezing at night", NAMES, "Asthma"),
        ("Nausea after an aura", NAMES, "Migraine"),
        ("A watering eye", ["Migraine", "Cluster headache"], "Cluster headache"),
        ("Aura. No wheeze or cough at night.", NAMES, "Migraine"),
        ("Wheeze", ["Colchicine", "Start an inhaled steroid"], "Start an inhaled steroid"),
        ("Wheeze", ["Aspirin", "Gout"], None),
        ("Purple elbows", NAMES, None),
        ("", [*NAMES, "?"], None),
    ],
)
def test_the_best_candidate_is_the_one_whose_passage_matches(
    tmp_path, question, candidates, answer
):
    assert best(open_reference(indexed(tmp_path, GUIDES)), question, candidates) == answer


def test_the_weights_are_those_of_a_plain_bm25(tmp_path, monkeypatch):
    monkeypatch.setattr(indexing, "_BATCH", 37)
    dice, words = random.Random(0), [f"w{n}x" for n in range(300)]
    titles = [f"t{n}x" for n in range(20)]
    rows = [
        (dice.choice(titles), dice.choices(words, range(300), k=dice.randrange(3, 60)))
        for _ in range(400)
    ]
    given = [{"id": n, "title": e, "text": " ".join(text)} for n, (e, text) in enumerate(rows)]
    scorer = open_reference(indexed(tmp_path, given))
    users = Counter(word for _, text in rows for word in set(text))
    usual = sum(len(text) + 1 for _, text in rows) / len(rows)

    def bm25(asked, text):
        damping = 1.2 * (0.25 + 0.75 * (len(text) + 1) / usual)
        return sum(
            math.log(401 / (users[e] + 0.5)) * text.count(e) / (text.count(e) + damping)
            for e in asked
        )

    def evidence(asked, title):
        first, second, third = sorted(bm25(asked, e) for own, e in rows if own == title)[:-4:-1]
        return first + 0.3 * second + 0.15 * third

    for _ in range(30):
        asked = dice.sample(words, 12)
        expected = [evidence(asked, each) for each in titles]
        leads = [max(each - sorted(expected)[9], each / 4) for each in expected]
        found = [0.6 * (e / (1 - e)) ** (1 / 8) for e in scorer.score(" ".join(asked), titles)]
        assert found == pytest.approx([each / max(leads) for each in leads], abs=0.04)


def test_one_passage_is_found_among_thousands_about_the_same_candidate(tmp_path):
    many = [{"id": n, "title": "Gout", "text": f"Pain w{n}x"} for n in range(3000)]
    scorer = open_reference(indexed(tmp_path, [*many, *GUIDES]))
    found = scorer.search("Pain w2900x", ["Gout"])
    assert scorer.passage(found.passages[0]) == ("Gout", "Pain w2900x")


def test_a_score_depends_on_nothing_but_the_documents_and_the_question(tmp_path):
    one, other = (indexed(tmp_path / name, GUIDES) for name in "ab")
    assert opened(one).fingerprint == opened(other).fingerprint
    used = open_reference(one)
    for question in "Aura", "Wheeze at night", "Toe":
        used.score(question, [*NAMES, question])
    assert used.score("Night", NAMES) == open_reference(other).score("Night", NAMES[::-1])[::-1]


def test_a_stored_snapshot_keeps_its_fingerprint_and_scores(tmp_path):
    scorer = opened(shutil.copytree(SAMPLE, tmp_path / "000001"))
    assert scorer.reference.scorer.fingerprint == "5254c0bf5ccb439804697c818b6fc03b"
    assert scorer.reference.scorer.score("A cough at night", NAMES) == [
        0.9834812908813503,
        0.7302829900875305,
        0.0,
        0.0,
    ]


def test_a_long_document_is_cut_at_sentences_and_loses_no_word():
    text = " ".join(f"Sentence {n} has five words." for n in range(200))
    found = list(passages_of(Reference("1", text, "Title")))
    assert len(found) == 7 and " ".join(each.body for each in found) == text
    assert all(each.heading == "Title" and each.body.endswith("words.") for each in found)


def test_notes_and_reference_documents_never_meet(tmp_path):
    marked = [each | {"reference": True} for each in GUIDES]
    both = opened(indexed(tmp_path / "both", [], [*NOTES[:5], *marked, *NOTES[5:]]))
    notes, guides = opened(indexed(tmp_path / "a", [], NOTES)), indexed(tmp_path / "b", GUIDES)
    assert [each.id for each in stored_documents(both.snapshot)] == [e["id"] for e in NOTES]
    assert both.scorer.fingerprint == notes.scorer.fingerprint
    assert both.reference.scorer.fingerprint == open_reference(guides).fingerprint
    assert both.fingerprint == both.reference.fingerprint != notes.fingerprint
    assert best(both.scorer, "Purple elbows") == "Zorn disease"
    for each in both, notes:
        assert each.reference.replies([("Purple elbows", NAMES)]) == [b""]


@pytest.mark.parametrize("is_marked", [False, True])
@pytest.mark.parametrize(
    "more",
    [
        {"patient": "p7"},
        {"patient": 0},
        {"Patient_ID": "7"},
        {"MRN": "7"},
        {"subject": {"reference": "Patient/7"}},
        {"PAT_MRN_ID": "7"},
        {"patient_identifier": "7"},
        {"visit_occurrence_id": 7},
        {"Medical Record Number": "7"},
        {"metadata": [{"patient_id": "7"}]},
        {"diagnoses": ["M10"]},
        {"text": "Mrs Jones has gout."},
        {"text": "Gout. MRN: 4471923"},
        {"title": "Letter, DOB 3/4/1961"},
    ],
)
def test_a_reference_document_that_names_a_patient_is_refused(tmp_path, more, is_marked):
    rows = [each | {"reference": True} for each in (GUIDES[1], GUIDES[0] | more)]
    with pytest.raises(ConcordanceError, match=r"line 2.*patient"):
        indexed(tmp_path, *(([], rows) if is_marked else (rows, [])))
    assert not snapshots.listed(tmp_path)


@pytest.mark.parametrize(
    ("name", "content", "cause"),
    [
        ("a.csv", "id,text,person_id\n1,Gout,7\n", "about no patient"),
        ("a.csv", "id,text,reference\n1,Gout,false\n", "no reference document"),
        ("a.ndjson", '{"resourceType": "DocumentReference", "id": "1"}', "about no patient"),
        ("a.csv", "note_id,note_text,person_id\n1,Gout,7\n", "id"),
        ("patient-7/a.txt", "Gout", "looks like a patient's"),
        ("patient-7/a.csv", "id,text\n1,Gout\n", "looks like a patient's"),
        ("a.pdf", "Gout", r"\.jsonl"),
    ],
)
def test_patients_files_are_no_reference_documents(tmp_path, name, content, cause):
    (path := tmp_path / "source" / name).parent.mkdir(parents=True)
    path.write_text(content)
    with pytest.raises(ConcordanceError, match=cause):
        snapshots.build(tmp_path, [], reference=[tmp_path / "source"])


@pytest.mark.parametrize("named", ["patient-7/letters", "patient-7/letters/a.txt"])
def test_nor_is_a_part_of_a_patients_folder(tmp_path, named):
    (tmp_path / "patient-7" / "letters").mkdir(parents=True)
    (tmp_path / "patient-7" / "letters" / "a.txt").write_text("Gout")
    with pytest.raises(ConcordanceError, match="looks like a patient's"):
        snapshots.build(tmp_path, [], reference=[tmp_path / named])


@pytest.mark.parametrize("column", ["patient", "diagnoses"])
@pytest.mark.parametrize(
    ("name", "content"),
    [("a.csv", "id,text,Own\n1,Gout,7\n"), ("a.jsonl", '{"id": 1, "text": "Gout", "Own": 7}')],
)
def test_nor_is_a_row_with_a_column_that_the_run_names_for_notes(tmp_path, column, name, content):
    (path := tmp_path / name).write_text(content)
    with pytest.raises(ConcordanceError, match="about no patient"):
        options = ReadOptions(Columns(**{column: "Own"}))
        snapshots.build(tmp_path, [], reference=[path], options=options)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("a.csv", "id,text,Fallnummer,,\n1,Gout,{},,\n"),
        ("a.csv", ",id,text\n{},1,Gout\n"),
        ("a.jsonl", '{{"id": 1, "text": "Gout", "who": "{}"}}'),
    ],
)
def test_nor_is_a_row_with_any_other_field_that_has_a_value(tmp_path, name, content):
    (path := tmp_path / name).write_text(content.format(7))
    with pytest.raises(ConcordanceError, match="about no patient"):
        snapshots.build(tmp_path, [], reference=[path])
    path.write_text(content.format(""))
    assert open_reference(snapshots.build(tmp_path, [], reference=[path]))


def test_a_notes_text_cannot_also_be_a_reference_document(tmp_path):
    with pytest.raises(ConcordanceError, match="the text of a patient's note"):
        indexed(tmp_path, [*GUIDES, {"id": "4", "text": NOTES[0]["text"]}], NOTES)


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("Green knees.", ReadOptions(without_patient="skip")),
        ("Purple elbows. Sin fiebre ni tos.", ReadOptions()),
        ("-kuru +tremor", ReadOptions(conventions=Conventions(dashes="deny"))),
    ],
    ids=["skipped", "in part foreign", "read by a convention"],
)
def test_nor_can_that_of_a_note_which_is_left_out_or_altered(tmp_path, text, options):
    rows = [{"id": "4", "text": text}]
    with pytest.raises(ConcordanceError, match="the text of a patient's note"):
        indexed(tmp_path, rows, [*NOTES, *rows], options=options)


@pytest.mark.parametrize("name", ["a.txt", "letters/a.md"])
def test_where_folders_are_patients_none_holds_reference_documents(tmp_path, name):
    (path := tmp_path / "source" / "Smith" / name).parent.mkdir(parents=True)
    path.write_text("Gout")
    options = ReadOptions(folders_are_patients=True)
    with pytest.raises(ConcordanceError, match=r"'Smith'.*folders_are_patients"):
        snapshots.build(tmp_path, [], reference=[tmp_path / "source"], options=options)
    assert open_reference(snapshots.build(tmp_path, [], reference=[path.parent], options=options))


def test_a_notes_own_reference_number_does_not_make_it_one(tmp_path):
    snapshot = indexed(tmp_path, [], [each | {"reference": "true"} for each in NOTES])
    assert open_reference(snapshot) is None and len([*stored_documents(snapshot)]) == len(NOTES)


def test_each_kind_of_file_is_read(tmp_path):
    (source := tmp_path / "source").mkdir()
    (source / "a.csv").write_text("ID,Title,Text,patient\n1,Gout,Swollen toe,\n", "utf-8-sig")
    (source / "b.md").write_text("# Asthma\r\n\r\nWheeze. Call 020 7946 0958, 12 High Street.")
    (source / "c.html").write_text("<html><h1>Migraine</h1><p>Aura</p><script>toe</script></html>")
    scorer = open_reference(snapshots.build(tmp_path, [], reference=[source]))
    assert [best(scorer, each) for each in ("wheeze", "toe", "aura")] == NAMES[:3]


def test_forgetting_them_stops_the_run_but_excluding_a_patient_does_not(tmp_path):
    first = indexed(tmp_path, GUIDES, NOTES)
    with pytest.raises(snapshots.Collapse, match="only 0 reference documents"):
        indexed(tmp_path, [], NOTES)
    later = indexed(tmp_path, GUIDES, NOTES, exclusions=Exclusions(patients=frozenset({"p1"})))
    assert open_reference(later).fingerprint == open_reference(first).fingerprint


def test_a_damaged_index_gives_no_scores(tmp_path):
    scorer = open_reference(snapshot := indexed(tmp_path, GUIDES))
    (snapshot / "reference-lists.bin").write_bytes(b"")
    with pytest.raises(ConcordanceError, match="damaged"):
        scorer.score("Wheeze", NAMES)


@pytest.mark.parametrize("role", ["reranker", "language_model"])
def test_a_model_reads_the_best_passages_and_no_note(tmp_path, role):
    guides = [
        {"id": "1", "title": "Asthma", "text": "Dyspnoea at night"},
        {"id": "2", "title": "Gout", "text": "Swelling at night"},
    ]
    with model_server() as server:
        config = ScorerConfig(FACTORY, options={role: server.option()})
        scorer = opened(indexed(tmp_path, guides, NOTES), config).reference.scorer
        server.calls.clear()
        weights = scorer.score("Breathless at night", NAMES)
        assert weights[0] > 10 * weights[1] > 0 == weights[2] == weights[3]
        assert "Asthma: Dyspnoea at night" in str(server.calls)
        assert best(scorer, "Purple elbows") is None and len(server.calls) == 1


@pytest.mark.parametrize(
    "text",
    ["?!", "痛風 é\u200b", "x" * 100_000, "## \n#\n## Gout", "no " * 70_000, "Gout\n" * 500],
    ids=lambda text: ascii(text[:8]),
)
def test_any_text_can_be_a_document_a_question_or_a_candidate(tmp_path, text):
    scorer = open_reference(indexed(tmp_path, [{"id": "1", "text": text}]))
    many = " ".join(f"w{n}x" for n in range(100))
    weights = scorer.score(text[:20_000], [text[:200], "Gout", many, ""])
    assert len(weights) == 4 and all(0 <= each <= 1 for each in weights) and weights[2:] == [0, 0]


def test_a_corpus_keeps_them_when_it_is_copied_and_when_a_patient_leaves_it(tmp_path):
    built, data = indexed(tmp_path / "elsewhere", GUIDES, NOTES), tmp_path / "data"
    kept = kept_in(data)
    snapshots.ensure(data, built, kept=kept)
    kept.write(Exclusions(patients=frozenset({"p1"})))
    snapshots.ensure(data, built, kept=kept)
    newest = snapshots.listed(data)[-1]
    assert len([*stored_documents(newest)]) == len(NOTES) - 1
    assert open_reference(newest).fingerprint == open_reference(built).fingerprint
    snapshots.ensure(data, indexed(tmp_path / "later", GUIDES[1:], NOTES[2:]), kept=kept)
    assert best(open_reference(snapshots.listed(data)[-1]), "toe") is None
