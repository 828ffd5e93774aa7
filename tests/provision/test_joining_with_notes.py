"""`node join` with notes: from an invitation to a running node, however often it is stopped."""

import itertools
import json
import os
import re
import shutil
import sys

import pytest

from concordance import ConcordanceError
from concordance.cli.commands import joining
from concordance.files.exclusions import read_exclusions
from concordance.files.settings import read_settings
from concordance.lab.cluster.ports import claim_port
from concordance.lab.cluster.process import Process, stop_all
from concordance.node import snapshots
from concordance.node.config import NodeConfig
from concordance.node.exclusions_file import ExclusionsFile
from concordance.node.search.documents import stored_documents
from concordance.provision import inviting
from tests.clusters import concordance, eventually, node_status
from tests.provision.test_invitations import hubs as hubs
from tests.provision.test_invitations import invited

pytestmark = pytest.mark.small

PATIENTS = {f"p{number}" for number in range(30)}


@pytest.fixture
def notes(tmp_path):
    rows = (
        {
            "id": f"n-{patient}",
            "patient": patient,
            "text": f"Wheeze and a cough for {at + 2} nights. No fever.\nAssessment: asthma.",
            "diagnoses": ["asthma"],
        }
        for at, patient in enumerate(sorted(PATIENTS))
    )
    (path := tmp_path / "notes.jsonl").write_text("".join(json.dumps(e) + "\n" for e in rows))
    (tmp_path / "listed.txt").write_text("p0\n")
    return path


@pytest.fixture
def unexamined(monkeypatch):
    """The doctor's trials take seconds, and write nothing in the node's folder."""
    monkeypatch.setattr(joining, "_examine", lambda config: None)


def settings_in(folder):
    return read_settings(folder / "node.toml", NodeConfig)


def indexed(folder):
    newest = snapshots.listed(settings_in(folder).data_dir)[-1]
    return {each.patient for each in stored_documents(newest)}


def test_one_command_runs_a_node_that_the_hubs_see(hubs, notes, tmp_path):
    words = ["node", "join", "node", str(invited(hubs, "mercy")), str(notes)]
    words += ["--exclude-patients", "listed.txt"]
    node = Process(tmp_path, "node")
    node.start([sys.executable, "-P", "-m", "concordance", *words], tmp_path, os.environ, [])
    try:
        eventually(lambda: snapshots.listed(tmp_path / "node/data"), 120)
        eventually(lambda: node_status(hubs, "mercy").connected, 120)
        assert "running already" in concordance(*words, cwd=tmp_path, check=False).stderr
        assert node.running
    finally:
        stop_all([node])
    eventually(lambda: not node_status(hubs, "mercy").connected)
    assert indexed(tmp_path / "node") == PATIENTS - {"p0"}


def test_i7_no_case_is_drawn_from_a_patient_whom_the_same_command_excludes(
    hubs, notes, tmp_path, unexamined
):
    listed, out = sorted(PATIENTS)[5:], tmp_path / "cases.jsonl"
    (path := tmp_path / "listed.txt").write_text("\n".join(listed))
    options = {"draw_cases": out, "count": 4, "exclude_patients": [path], "run": False}
    joining.join(tmp_path / "node", invited(hubs, "listing"), [notes], **options)
    nights = {int(re.search(r"(\d+) nights", each)[1]) for each in out.read_text().splitlines()}
    assert len(nights) == 4 and max(nights) < 5 + 2
    assert read_exclusions(tmp_path / "cases.jsonl.exclusions.json", "either").ids > set(listed)
    assert len(indexed(tmp_path / "node")) == 1


def test_bad_input_leaves_the_invitation_unspent(hubs, notes, tmp_path, unexamined):
    invitation, good = invited(hubs, "careless"), notes.read_text()
    for name, text in {
        "cut.jsonl": good + '{"id": "n", "te\n' + good,
        "nobody.csv": "id,text\nn1,A cough.\n",
        "uncoded.csv": "id,patient,text\nn1,p1,A cough.\n",
        "blank.csv": "id,patient,text\nn1,p1,\n",
        "respelt.txt": "P0\n",
        "taken.jsonl": "someone's work",
    }.items():
        (tmp_path / name).write_text(text)
    os.mkfifo(tmp_path / "pipe")
    new = tmp_path / "cases.jsonl"
    for source, options, cause in [
        ("absent.jsonl", {}, "no such file"),
        ("cut.jsonl", {}, "line 31"),
        ("nobody.csv", {}, "patient"),
        ("blank.csv", {}, "no document"),
        ("pipe", {}, "only once"),
        ("uncoded.csv", {"draw_cases": new}, "no note has a coded diagnosis"),
        (notes, {"text_column": "body"}, "body"),
        (notes, {"exclude_patients": [tmp_path / "absent.txt"]}, "absent.txt"),
        (notes, {"exclude_patients": [tmp_path / "respelt.txt"]}, "P0"),
        (notes, {"reference": [tmp_path / "absent"]}, "no such file"),
        (notes, {"draw_cases": tmp_path / "taken.jsonl"}, "exists"),
        (notes, {"draw_cases": new, "catalogue": tmp_path / "absent.csv"}, "absent.csv"),
    ]:
        with pytest.raises(ConcordanceError, match=cause):
            joining.join(tmp_path / "node", invitation, [tmp_path / source], run=False, **options)
    assert (tmp_path / "taken.jsonl").read_text() == "someone's work"
    assert inviting.join(tmp_path / "another key", invitation)[1].is_member


@pytest.mark.parametrize(
    "options", [["--exclude-patients", "listed.txt"], ["--patient-column", "mrn"], ["--count", "5"]]
)
def test_an_option_that_would_be_ignored_is_refused(tmp_path, options):
    done = concordance("node", "join", "node", "any", *options, cwd=tmp_path, check=False)
    assert (done.returncode, "that option is" in done.stderr) == (2, True)


def test_a_setting_that_the_notes_need_can_be_given_before_joining(hubs, tmp_path, unexamined):
    (notes := tmp_path / "reports.csv").write_text("id,text\nn1,A cough.\n")
    words, config = (
        (tmp_path / "node", invited(hubs, "journal"), [notes]),
        tmp_path / "node/node.toml",
    )
    with pytest.raises(ConcordanceError, match="each_note_is_a_patient"):
        joining.join(*words, run=False)
    config.write_text(config.read_text().replace("a_patient = false", "a_patient = true"))
    joining.join(*words, run=False)
    assert settings_in(tmp_path / "node").each_note_is_a_patient
    assert len(indexed(tmp_path / "node")) == 1


@pytest.mark.long
def test_it_can_be_run_again_after_an_interrupt_at_any_write(hubs, notes, tmp_path, unexamined):
    for step in itertools.count():
        folder, cases = tmp_path / f"node-{step}", tmp_path / f"cases-{step}.jsonl"
        words = folder, invited(hubs, f"stopped-{step}"), [notes]
        options = {"draw_cases": cases, "count": 3, "exclude_patients": [tmp_path / "listed.txt"]}

        def fsync(descriptor, calls=itertools.count(), step=step):  # noqa: B008
            if next(calls) == step:
                raise KeyboardInterrupt

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(os, "fsync", fsync)
            try:
                joining.join(*words, run=False, **options)
                break
            except KeyboardInterrupt:
                drawn = cases.exists() and cases.read_text()
            joining.join(*words, run=False, **options)
        assert drawn in (False, cases.read_text())
        excluded = ExclusionsFile.of(settings_in(folder)).read().patients
        assert "p0" in excluded and indexed(folder) == PATIENTS - excluded
        texts = [each.text for each in stored_documents(snapshots.listed(folder / "data")[-1])]
        openings = [json.loads(e)["question"].split(".")[0] for e in cases.read_text().splitlines()]
        assert len(openings) == 3 and not any(e in text for e in openings for text in texts)
    assert step > 30


def test_a_later_run_needs_no_invitation_and_takes_new_lists(hubs, notes, tmp_path, unexamined):
    words = tmp_path / "node", invited(hubs, "tidy"), [notes]
    joining.join(*words, run=False)
    words[1].unlink()
    joining.join(*words, run=False, exclude_patients=[tmp_path / "listed.txt"])
    assert indexed(tmp_path / "node") == PATIENTS - {"p0"}


@pytest.mark.parametrize("lost", ["list", "data", "all"])
def test_it_never_vouches_for_a_node_that_lost_exclusions(hubs, notes, tmp_path, unexamined, lost):
    folder, invitation = tmp_path / "node", invited(hubs, name := f"lost-{lost}")
    joining.join(folder, invitation, [notes], run=False, exclude_patients=[tmp_path / "listed.txt"])
    if lost == "list":
        (folder / f"{name}.exclusions.json").unlink()
    else:
        shutil.rmtree(folder / "data" if lost == "data" else folder)
    invitation = invited(hubs, name, again=True)
    (other := tmp_path / "other.txt").write_text("p1\n")
    with pytest.raises(ConcordanceError, match=r"lacks what|cannot tell whom"):
        joining.join(folder, invitation, [notes], run=False, exclude_patients=[other])
    assert len(snapshots.listed(folder / "data")) == (lost == "list")


def test_a_hub_that_is_down_only_warns_but_a_broken_scorer_stops_it(hubs, notes, tmp_path):
    words = "node", "join", tmp_path / "node", invited(hubs, "hardy"), notes, "--no-run"
    inviting.prepare(*words[2:4])
    config = tmp_path / "node/node.toml"
    sound = 'routes = {hub-2 = "127.0.0.1:%d"}\n' + config.read_text()
    with claim_port() as closed:
        config.write_text(sound := sound % closed.getsockname()[1])
        assert "warning: hub-2" in concordance(*words).stderr
        config.write_text(sound.replace("concordance.node.search.scorer", "absent"))
        done = concordance(*words, check=False)
    assert (done.returncode, "set up" in done.stdout, "absent" in done.stderr) == (1, False, True)
