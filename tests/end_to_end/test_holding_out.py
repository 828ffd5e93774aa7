"""`calibrate --hold-out`: from the hospitals' files of cases to an evaluated epoch."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.cli import held_out
from concordance.cli.commands.calibrate import calibrate
from concordance.files.questions import read_questions
from tests.clusters import concordance, labelled


def write(path, cases):
    path.write_bytes(msgspec.json.Encoder().encode_lines(cases))
    return path


def files_of(cluster, folder):
    """Two hospitals' typed cases, and a third's drawn ones."""
    known = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    drawn = [replace(each, fewest_words=8) for each in known[600:1000]]
    parts = {"ash": known[:300], "birch": known[300:600], "drawn": drawn}
    return [write(folder / f"{name}.jsonl", cases) for name, cases in parts.items()]


def wordings(*paths):
    return {each.question for path in paths for each in read_questions(path).questions}


def stored(cluster):
    with Client.from_profile(cluster.profile) as client:
        return {each.case.question for each in client.cases(client.summary().number)}


def run(cluster, folder, *words, check=True):
    words = *words, "--profile", cluster.profile
    return concordance("calibrate", *words, cwd=folder, check=check)


def test_it_goes_from_drawn_cases_that_prove_nothing_to_typed_ones(make_cluster, tmp_path):
    cluster = make_cluster()
    *typed, drawn = files_of(cluster, tmp_path)
    options = "--hold-out", "held.jsonl", "--report", "report.html"

    assert "This was a trial" in run(cluster, tmp_path, drawn, *options, "--trial").stdout
    assert not (tmp_path / "held.jsonl").exists()
    said = run(cluster, tmp_path, drawn, *options).stdout
    assert "got only leads" in said and "No coverage is proven" in said
    assert "Coverage" not in said and not (tmp_path / "report.html").exists()

    said = run(cluster, tmp_path, drawn, *typed, *options, "--json").stdout
    report, found = map(json.loads, said.splitlines())
    held = wordings(tmp_path / "held.jsonl")
    assert held == wordings(*typed) - stored(cluster)
    assert (found["questions"], found["seen_in_calibration"]) == (len(held), 0)
    assert min(found["epochs"]) >= report["epoch"]
    assert (tmp_path / "report.html").exists()


def test_a_second_run_holds_out_the_same_and_measures_no_bridge(
    make_cluster, tmp_path, monkeypatch, capsys
):
    cluster, path = make_cluster(bridge_s=5), tmp_path / "held.jsonl"
    ash, birch, _ = files_of(cluster, tmp_path)
    options = {"hold_out": path, "profile": cluster.profile, "as_json": True}

    def interrupt(*_, **__):
        raise KeyboardInterrupt

    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(held_out, "evaluate", interrupt)
        calibrate([ash], **options)
    first = wordings(path)
    calibrate([birch, ash], **options)
    report, found = map(json.loads, capsys.readouterr().out.splitlines()[-2:])
    assert first == wordings(path) & wordings(ash)
    assert min(found["epochs"]) > report["epoch"]  # which was the bridge


def test_bad_input_is_refused_before_any_calibration(shared_cluster, tmp_path):
    ash, birch, _ = files_of(shared_cluster, tmp_path)
    (tmp_path / "cut.jsonl").write_text('{"question": "a cou')
    before = stored(shared_cluster), birch.read_bytes()
    for words, cause in [
        ((ash, "--hold-out", birch), "has other cases"),
        ((ash, "--hold-out", ash), "named twice"),
        ((ash, "./ash.jsonl"), "named twice"),
        ((".", "--hold-out", "held.jsonl"), "in a folder that is named"),
        ((ash, "cut.jsonl", "--hold-out", "held.jsonl"), "cut.jsonl"),
        ((ash, "--hold-out", "absent/held.jsonl"), "folder that exists"),
        ((ash, "--hold-out", "held.jsonl", "--report", birch), "is not a report"),
        ((ash, "--report", "report.html"), "needs --hold-out"),
        (("--hold-out", "held.jsonl"), "name one"),
    ]:
        done = run(shared_cluster, tmp_path, *words, check=False)
        assert (done.returncode, cause in done.stderr) == (1, True), done.stderr
    assert (stored(shared_cluster), birch.read_bytes()) == before
    assert not (tmp_path / "held.jsonl").exists()
