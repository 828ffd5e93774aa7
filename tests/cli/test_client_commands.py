"""The commands that talk to hubs, run as a user runs them."""

import csv
import json

import msgspec
import pytest

from concordance.cli.terminal import printable
from tests.clusters import at_length, concordance, eventually, labelled, node_status


def runner(cluster):
    def run(*arguments, check=True):
        return concordance(
            *arguments, check=check, env={"CONCORDANCE_PROFILE": str(cluster.profile)}
        )

    return run


def one_line(done):
    assert done.returncode != 0
    [line] = done.stderr.splitlines()
    return line


def test_control_characters_are_spelt_out():
    assert printable("é [b]\x1b[2J\n\u202e") == r"é [b]\x1b[2J\n\u202e"


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [(["ask"], "Missing argument"), (["status", "--profile", "absent.toml"], "absent.toml")],
)
def test_a_usage_error_is_one_line(arguments, cause):
    assert cause in one_line(concordance(*arguments, check=False))


def test_ask_then_explain(shared_cluster):
    run = runner(shared_cluster)
    case = next(each for each in labelled(shared_cluster) if each.group == "common")
    options = [word for text in case.candidates for word in ("-c", text)]
    answer = json.loads(run("ask", case.question, *options, "--json").stdout)
    explained = run("explain", answer["answer_id"]).stdout
    assert "The recomputed set equals the recorded one" in explained
    assert answer["answers"] and all(kept["text"] in explained for kept in answer["answers"])
    dropped = json.loads(run("explain", answer["answer_id"], "--json").stdout)["dropped"]
    assert {each["text"] for each in dropped + answer["answers"]} == set(case.candidates)
    nearest = dropped[0]
    alone = run("explain", answer["answer_id"], "-c", nearest["text"].upper()).stdout
    assert f"dropped: has {nearest['support']:,}, short by {nearest['shortfall']:,}" in alone
    assert alone.count("dropped:") < explained.count("dropped:") == len(dropped)
    assert "listed twice" in one_line(run("ask", "q", "-c", "a", "-c", "a", check=False))


def test_named_diagnoses_and_identifiers_are_refused_in_one_line(shared_cluster, tmp_path):
    run, file, cases = (
        runner(shared_cluster),
        tmp_path / "notes.jsonl",
        labelled(shared_cluster)[:9],
    )
    for each in cases:
        each.question += f" Impression: {each.answer}."
    file.write_bytes(msgspec.json.Encoder().encode_lines(cases))
    for command in ("calibrate", "evaluate"):
        assert "name their own diagnosis" in one_line(run(command, file, check=False))
    assert "9 of 9" in run("evaluate", file, "--allow-named-diagnoses").stdout
    refused = run("ask", "Mrs Okafor, born 3 May 1961", "-c", "gout", check=False)
    assert "a name and a birth date" in one_line(refused)
    assert not any("Okafor" in each.log.read_text() for each in shared_cluster.processes.values())


def test_a_shorthand_is_answered_with_its_reading_and_is_not_logged(shared_cluster):
    run = runner(shared_cluster)
    listed = [part for each in labelled(shared_cluster)[0].candidates for part in ("-c", each)]
    said = run("ask", at_length("Sore toe.") + "\n-fever +tophi", *listed).stdout
    assert "Read as absent: fever\n" in said and "; tophi\n" in said
    assert not any("-fever" in each.log.read_text() for each in shared_cluster.processes.values())


def test_evaluate_and_bench_agree_on_the_same_questions(shared_cluster, tmp_path):
    run, file, page = runner(shared_cluster), tmp_path / "some.jsonl", tmp_path / "report.html"
    file.write_bytes(msgspec.json.Encoder().encode_lines(labelled(shared_cluster)[:40] * 2))
    found = json.loads(run("evaluate", file, "--json", "--report", page).stdout)
    assert (found["questions"], found["answered"], found["repeats"]) == (40, 40, 40)
    assert f"{found['coverage']:.1%}" in page.read_text()
    shape = ["--rate", 40, "--duration", 1, "--even", "--no-repeats", "--processes", 2]
    load = json.loads(run("bench", file, *shape, "--json").stdout)
    assert (load["answered"], load["sets_checked"], load["wrong_sets"]) == (40, 40, [])
    assert load["coverage"] == found["coverage"]
    assert load["mean_set_size"] == found["mean_set_size"]


@pytest.mark.long
def test_an_operators_day(make_cluster, tmp_path):
    cluster = make_cluster()
    run, file = runner(cluster), tmp_path / "labelled.csv"
    known = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:400]
    with file.open("w", encoding="utf-8-sig", newline="") as output:
        rows = [(each.question, each.answer, "|".join(each.candidates)) for each in known]
        csv.writer(output, delimiter=";").writerows(
            [("Question", "Answer", "Candidates"), *rows, rows[0]]
        )
    trial = run("calibrate", file, "--trial").stdout
    assert (
        "nothing was saved" in trial and "1 cases may be copies" in trial and "hospital-06" in trial
    )
    assert "not_calibrated" in one_line(run("ask", "q", "-c", "a", check=False))
    epoch = json.loads(run("calibrate", file, "--json").stdout)["epoch"]
    assert f"epoch {epoch} stays" in run("calibrate", "--if-changed").stdout

    run("automatic-muting", "off")
    eventually(lambda: not any(cluster.status(hub).automatic_muting for hub in cluster.hubs))
    run("mute", "hospital-05")
    assert json.loads(run("status", "--json").stdout)["epoch"]["muted"] == ["hospital-05"]
    run("mute", "hospital-05", "--lift")
    eventually(lambda: not node_status(cluster, "hospital-05").muted)

    cluster.kill("hospital-00", "hospital-01")
    eventually(lambda: all(cluster.status(hub).budget_in_use == 2 for hub in cluster.hubs))
    assert "--force overrides" in one_line(run("quarantine", "hospital-02", check=False))
    assert not node_status(cluster, "hospital-02").quarantined
    cluster.pause("hub-2")
    assert "not done on" in run("quarantine", "hospital-02", "--force").stderr
    shown = run("status").stdout
    assert "questions are refused" in shown and f"No status from {cluster.urls['hub-2']}" in shown
    cluster.kill("hub-2")
    refused = run("evaluate", file, "--json", check=False)
    assert "too_many_missing" in one_line(refused)
    assert json.loads(refused.stdout)["answered"] == 0
