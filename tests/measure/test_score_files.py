"""Folders of recorded scores, and `node score`."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from concordance.client.blocking import Client
from concordance.epoch.record import CalibrationQuestion
from concordance.errors import ConcordanceError
from concordance.measure.score_files import load_scores, save_part
from concordance.measure.support_table import SupportTable
from tests.clusters import concordance
from tests.lab.made_up_scores import CATALOGUE, NODES, made_up, made_up_open, save


def test_scores_come_back_as_they_were_saved(tmp_path):
    calibration, heldout = made_up(30), made_up(20, seed=1)
    save(tmp_path, "calibration", calibration)
    save(tmp_path, "heldout", heldout)
    scores = load_scores(tmp_path)
    for loaded, saved in ((scores.calibration, calibration), (scores.heldout, heldout)):
        assert loaded.questions == saved.questions
        assert np.array_equal(loaded.support, saved.support)
    assert np.array_equal(
        SupportTable.from_records(heldout.as_records(), NODES).support, heldout.support
    )


def test_a_question_in_two_files_counts_once(tmp_path):
    save(tmp_path, "january", made_up(30))
    save(tmp_path, "february", made_up(30).take(range(10)))
    assert len(load_scores(tmp_path).pooled()) == 30


def test_the_saved_sample_of_format_1_opens():
    scores = load_scores(Path(__file__).parents[1] / "samples" / "scores-1")
    assert scores.nodes == ("north", "south")
    assert scores.calibration.questions[1].candidates == ("asthma", "croup", "gout")
    assert scores.calibration.answer_levels.tolist() == [[1, 8], [255, 0]]


def test_open_scores_come_back_with_their_catalogue(tmp_path):
    saved = made_up_open(20)
    save(tmp_path, "calibration", saved)
    loaded = load_scores(tmp_path).calibration
    assert (loaded.catalogue, loaded.as_records()) == (CATALOGUE, saved.as_records())
    save(tmp_path, "heldout", made_up(20))
    with pytest.raises(ConcordanceError, match="don't share one catalogue"):
        load_scores(tmp_path)


@pytest.mark.parametrize("sample", ["scores-2", "scores-3"])
def test_the_saved_samples_with_a_catalogue_open(sample):
    scores = load_scores(Path(__file__).parents[1] / "samples" / sample)
    assert scores.catalogue.texts == ["asthma", "croup", "gout"]
    assert scores.calibration.answer_levels.tolist() == [[4, 255], [255, 0]]


def test_a_small_file_cannot_ask_for_a_huge_table(tmp_path):
    short = [CalibrationQuestion(str(number), ("a",), 0) for number in range(30_000)]
    long = CalibrationQuestion("long", ("a",) * 100_000, 0)
    save_part(tmp_path, "cases", [*short, long], {"north": [bytes(2 * 130_000)]})
    with pytest.raises(ConcordanceError, match="length <= 1000"):
        load_scores(tmp_path)


def rewrite(path, **fields):
    path.write_bytes(msgspec.msgpack.encode(msgspec.msgpack.decode(path.read_bytes()) | fields))


def overspend(path):
    rewrite(path, support=b"\1" * len(msgspec.msgpack.decode(path.read_bytes())["support"]))


@pytest.mark.parametrize(
    ("damage", "message"),
    [
        (lambda path: path.write_bytes(path.read_bytes()[:-9]), "not a whole scores file"),
        (lambda path: rewrite(path, format_version=4), "has format 4"),
        (lambda path: rewrite(path, support=b"\0\0"), "wrong length"),
        (overspend, "spends too much"),
        (lambda path: rewrite(path, questions={}), "scored different questions"),
        (lambda path: rewrite(path, part="other"), "hospital-03 has 0 files for calibration"),
        (lambda path: rewrite(path, node="hospital-04"), "hospital-04 has 2 files"),
    ],
)
def test_a_bad_file_is_named_with_its_cause(tmp_path, damage, message):
    save(tmp_path, "calibration", made_up(10))
    damage(tmp_path / "hospital-03.calibration.scores")
    with pytest.raises(ConcordanceError, match=message):
        load_scores(tmp_path)


def test_node_score_records_what_the_running_node_sends(shared_cluster, tmp_path):
    lines = (shared_cluster.workload / "heldout.jsonl").read_text().splitlines()
    (tmp_path / "few.jsonl").write_text("\n".join(lines[:10]))
    config = shared_cluster.config_path("hospital-02")
    concordance("node", "score", "few.jsonl", "--config", config, cwd=tmp_path)
    scored = load_scores(tmp_path / "scores").calibration
    assert len(scored) == 10 and scored.support.any()
    with Client.from_profile(shared_cluster.profile) as client:
        reach = len(client.status().epoch.ramp)
        for asked, levels in zip(scored.questions, scored.levels, strict=True):
            trace = client.ask(asked.question, list(asked.candidates), trace=True).trace
            named = [each if each < reach else 255 for each in levels[0, : len(asked.candidates)]]
            assert trace.levels["hospital-02"] == named


def test_patients_whose_cases_read_alike_all_count(tmp_path):
    for part in ("january", "heldout"):
        texts = [f"{part} {number}" for number in range(5)] + ["chest pain"] * 3
        questions = [CalibrationQuestion(text, ("a", "b"), 0) for text in texts]
        save_part(tmp_path, part, questions, {"north": [b""] * 8})
    scores = load_scores(tmp_path)
    assert (len(scores.heldout), len(scores.pooled())) == (8, 16)


def test_only_its_owner_may_read_a_file_of_scores(tmp_path):
    case = CalibrationQuestion("painless chancre", ("gout", "syphilis"), 1)
    [path] = save_part(tmp_path, "cases", [case], {"north": [b""]})
    assert path.stat().st_mode & 0o077 == 0
