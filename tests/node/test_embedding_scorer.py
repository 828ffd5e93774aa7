"""The example plug-in, with the real model. It is downloaded on first use."""

from pathlib import Path

import pytest

from concordance.client.blocking import Client
from concordance.files.documents import Document
from concordance.merge.levels import SUPPORT, entries
from concordance.node.config import NodeConfig, ScorerConfig
from concordance.node.scorer import open_configured
from concordance.provision.doctor.privacy import privacy_floor
from concordance.wire.catalogue import Catalogue, Condition
from tests.clusters import calibrate, labelled
from tests.search.corpora import snapshot_of

pytest.importorskip("onnxruntime", reason="needs the `embeddings` extra")
pytestmark = pytest.mark.long

FACTORY = "examples.embedding_scorer:open_scorer"
# The model can't know these names, so only the notes can connect them with a question.
FINDINGS = {"Zorn disease": "Dyspnoea and wheezing", "Quill disease": "Severe cephalalgia"}


def config_with(tmp_path, **options):
    scorer = ScorerConfig(FACTORY, options=options)
    return NodeConfig(name="north", data_dir=tmp_path, scorer=scorer, tls=None, consortium=None)


def hospital(tmp_path, patients, notes_each=1, **options):
    notes = [
        Document(f"{name} {n} {m}", f"{findings}. Diagnosis: {name}.", f"{name} {n}")
        for name, findings in FINDINGS.items()
        for n in range(patients)
        for m in range(notes_each)
    ]
    return open_configured(config_with(tmp_path, **options), snapshot_of(tmp_path, notes))


@pytest.mark.parametrize("options", [{}, {"most_notes": 12}])
def test_a_question_finds_notes_with_which_it_shares_no_word(tmp_path, options):
    opened = hospital(tmp_path, patients=12, **options)
    catalogue = Catalogue(map(Condition, FINDINGS))
    for question, answer in [("I can't breathe", "Zorn"), ("my head hurts", "Quill")]:
        place = catalogue.place_of(f"{answer} disease")
        assert opened.scorer.score(question, catalogue.texts).argmax() == place
        [reply] = opened.for_catalogue(catalogue).replies([(question, [])])
        assert SUPPORT[dict(entries(reply))[place]] > 700


@pytest.mark.parametrize(
    "question",
    [
        "Headache. No dyspnoea, wheezing or shortness of breath.",
        "Dyspnoea: No Wheezing: No Headache: Yes",
        "My head hurts. My father had dyspnoea and wheezing.",
    ],
)
def test_what_a_question_denies_does_not_count(tmp_path, question):
    assert hospital(tmp_path, patients=12).scorer.score(question, list(FINDINGS)).argmax() == 1


def test_what_the_notes_deny_does_not_describe_a_condition(tmp_path):
    notes = [
        Document(f"{name} {n}", f"{text}. Diagnosis: {name}.", f"{name} {n}")
        for name, text in zip(FINDINGS, ["Rash. No dyspnoea or wheezing", "Cough"], strict=True)
        for n in range(12)
    ]
    scorer = open_configured(config_with(tmp_path), snapshot_of(tmp_path, notes)).scorer
    assert scorer.score("dyspnoea and wheezing", list(FINDINGS)).argmax() == 1


def test_four_patients_with_many_notes_say_no_more_than_an_empty_hospital(tmp_path):
    request = [("Dyspnoea and wheezing", list(FINDINGS))]
    empty, four, five = (hospital(tmp_path, patients, notes_each=3) for patients in (0, 4, 5))
    assert empty.replies(request) == four.replies(request) != five.replies(request)
    assert len({empty.fingerprint, four.fingerprint, five.fingerprint}) == 3
    assert hospital(tmp_path, 5, notes_each=3).fingerprint == five.fingerprint


def test_doctor_confirms_its_floor(tmp_path):
    assert [level for level, _ in privacy_floor(config_with(tmp_path))] == ["ok"]


def test_a_node_calibrates_and_answers_with_it(make_cluster):
    cluster, name = make_cluster(start=False, hubs=1), "hospital-00"
    cluster.configure(name, scorer=ScorerConfig("embedding_scorer:open_scorer"))
    cluster.set_environment(name, {"PYTHONPATH": str(Path(__file__).parents[2] / "examples")})
    cluster.up()
    calibrate(cluster, questions=300)
    asked = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(asked.question, asked.candidates, trace=True)
        [node] = [each for each in client.status().nodes if each.name == name]
    assert name not in answer.missing
    assert node.missing is None
    assert "down at calibration" not in (node.muted or "")
