"""A node that comes back whole from a backup learns from the hubs that it has lost exclusions."""

import json
import re
import shutil
import socket
from contextlib import suppress
from functools import partial
from pathlib import Path

import pytest

from concordance.client.blocking import Client
from concordance.epoch.codec import decode_calibration
from concordance.errors import ConcordanceError
from concordance.files.questions import read_questions
from concordance.hub.cases.case_list import list_of
from concordance.hub.nodes.exclusion_marks import ExclusionMarks
from concordance.hub.refusal import HubRefusal
from concordance.lab.chaos.sightings import client_of
from concordance.node import snapshots
from concordance.node.versions import ScorerVersions
from concordance.wire.api import DRAW_PATTERN, CalibrationRequest, LabelledQuestion
from concordance.wire.consortium import split_address
from concordance.wire.draw_marks import with_check
from tests.clusters import calibrate, eventually, labelled, node_status
from tests.hub.test_stored_cases import OLD, after
from tests.node.test_excluded_patients import NODE
from tests.node.test_exclusions_file import LOSS, TWO, Hospital, put_back
from tests.node.test_stored_names import listing

WITNESSES = "hub-0", "hub-1"


class BackedUp(Hospital):
    """It has the default settings, so its file of exclusions is in the kit."""

    def __init__(self, cluster, folder):
        super().__init__(cluster, folder)
        rows = map(json.loads, (cluster.workload / f"{NODE}.jsonl").read_text().splitlines())
        self.notes.write_text("".join(json.dumps(e | {"diagnoses": ["gout"]}) + "\n" for e in rows))
        cluster.configure(NODE, exclusions=None, corpus=None)
        self.init()
        self.everyone = self.index()
        folders = {"kit": self.kit, "data": self.data_dir}
        self.backups = {e: shutil.copytree(e, folder / name) for name, e in folders.items()}

    def restore(self):
        for folder, backup in self.backups.items():
            put_back(backup, folder)


def answered(report):
    return next(each.answered for each in report.nodes if each.name == NODE)


@pytest.mark.long
@pytest.mark.parametrize(
    "witness", ["a hub's disk", "a calibration", "the drawn cases", "typed cases"]
)
def test_i3_patients_stay_excluded_when_the_whole_node_comes_from_a_backup(
    make_cluster, tmp_path, witness
):
    hospital = BackedUp(cluster := make_cluster(hubs=1, start=False), tmp_path)
    if witness == "typed cases":
        first = json.loads(hospital.notes.read_text().splitlines()[0])
        (ids := tmp_path / "ids.txt").write_text(first["patient"])
        told = hospital.run("index", "--exclude-patients", ids).stdout
    else:
        hospital.run("cases", "--out", tmp_path / "cases.jsonl", "--count", 9)
        ids = tmp_path / "cases.jsonl.exclusions.json"
    held = hospital.index()
    assert held < hospital.everyone
    cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:200]
    if witness == "the drawn cases":
        cases += read_questions(tmp_path / "cases.jsonl", None).questions[:1]
        assert cases[-1].given_by == NODE
        cases[-1].candidates = [*cases[0].candidates[1:], "gout"]
        hospital.restore()
        cluster.up()
    elif witness == "typed cases":
        cases[0].draw_mark = re.search(r"draw_mark\s+(\S+@[\w-]+)", told)[1]
        hospital.restore()
        cluster.up()
    else:
        cluster.up()
        if witness == "a calibration":
            assert answered(calibrate(cluster, 200)) > 0.5
        cluster.stop("hub-0", NODE)
        if witness == "a calibration":
            (cluster.config("hub-0").data_dir / "replays.json").unlink()
        hospital.restore()
        hospital.index(listing("somebody", "else"))  # a later change hides no earlier one
        cluster.restart("hub-0", NODE)

    with Client.from_profile(cluster.profile) as client:
        assert answered(client.calibrate(CalibrationRequest(cases, force=True))) == 0
        eventually(lambda: node_status(cluster, NODE).holds_excluded)
        for done in hospital.run("index", check=False), hospital.init(check=False):
            assert LOSS in done.stderr
        hospital.init("--exclude", ids)
        hospital.run("index")
        assert hospital.patients() == held
        eventually(lambda: not node_status(cluster, NODE).holds_excluded)
        assert answered(client.calibrate(CalibrationRequest(force=True))) > 0.5


@pytest.mark.parametrize("command", ["index", "cases", "init"])
def test_i3_a_saved_list_outlasts_a_restore_though_the_node_never_ran(
    make_cluster, tmp_path, command
):
    hospital = BackedUp(cluster := make_cluster(start=False), tmp_path)
    first = json.loads(hospital.notes.read_text().splitlines()[0])
    (ids := tmp_path / "ids.txt").write_text(first["patient"])
    cluster.restart("hub-0", "hub-1", wait=False)
    eventually(lambda: "replicas replied" not in hospital.run("index").stderr)
    done = {
        "index": lambda: hospital.run("index", "--exclude-patients", ids),
        "cases": lambda: hospital.run("cases", "--out", tmp_path / "cases", "--count", 9),
        "init": lambda: hospital.init("--exclude-patients", ids),
    }[command]()
    assert "are saved" in done.stderr
    cluster.kill("hub-0", "hub-1")
    held = hospital.index()
    hospital.restore()
    before = snapshots.listed(hospital.data_dir)
    cluster.restart("hub-1", "hub-2", wait=False)  # another majority, with only one witness
    for hub in "hub-1", "hub-2":
        eventually(partial(is_up, cluster, hub))
    assert LOSS in hospital.run("index", check=False).stderr
    assert snapshots.listed(hospital.data_dir) == before
    assert LOSS in hospital.init(check=False).stderr
    hospital.init("--exclude", tmp_path / "cases.exclusions.json" if command == "cases" else ids)
    hospital.run("index")
    assert hospital.patients() == held < hospital.everyone


def is_up(cluster, hub):
    address = split_address(cluster.config(hub).link_listen)
    with suppress(OSError), socket.create_connection(address):
        return True


def with_a_lost_list(cluster, tmp_path, *, knew_the_hubs):
    """It was saved at two replicas of three, which are now down, and then the node was restored."""
    hospital = BackedUp(cluster, tmp_path)
    first = json.loads(hospital.notes.read_text().splitlines()[0])
    (ids := tmp_path / "ids.txt").write_text(first["patient"])
    cluster.restart(*WITNESSES, wait=False)
    for hub in WITNESSES:
        eventually(partial(is_up, cluster, hub))
    if knew_the_hubs:
        hospital.run("index")
        put_back(hospital.data_dir, hospital.backups[hospital.data_dir])
    assert "are saved" in hospital.run("index", "--exclude-patients", ids).stderr
    assert hospital.patients() < hospital.everyone
    cluster.kill(*WITNESSES)
    hospital.restore()
    return hospital


@pytest.mark.parametrize("knew_the_hubs", [False, True])
def test_i3_a_restored_node_draws_and_indexes_nothing_while_no_replica_replies(
    make_cluster, tmp_path, knew_the_hubs
):
    hospital = with_a_lost_list(make_cluster(start=False), tmp_path, knew_the_hubs=knew_the_hubs)
    before, out = snapshots.listed(hospital.data_dir), tmp_path / "cases.jsonl"
    for words in ["index"], ["cases", "--out", out]:
        done = hospital.run(*words, check=False, offline=False)
        assert done.returncode and "only 0 of 3 replicas replied" in done.stderr
    assert snapshots.listed(hospital.data_dir) == before and not out.exists()
    assert "checked when the node next links" in hospital.run("index", offline=True).stderr


@pytest.mark.parametrize("replying", [0, 1])
def test_i3_patients_stay_excluded_after_a_restore_though_no_hub_has_heard_of_their_list(
    make_cluster, tmp_path, replying
):
    hospital = BackedUp(cluster := make_cluster(start=False), tmp_path)
    first = json.loads(hospital.notes.read_text().splitlines()[0])
    (ids := tmp_path / "ids.txt").write_text(first["patient"])
    assert "NOT SAVED" in hospital.run("index", "--exclude-patients", ids).stderr
    assert (held := hospital.patients()) < hospital.everyone
    hospital.restore()
    for hub in cluster.replicas[:replying]:
        cluster.restart(hub, wait=False)
        eventually(partial(is_up, cluster, hub))
    before = snapshots.listed(hospital.data_dir)
    done = hospital.run("index", check=False, offline=False)
    assert snapshots.listed(hospital.data_dir) == before
    assert done.returncode and f"only {replying} of 3 replicas replied" in done.stderr
    hospital.run("index", "--exclude-patients", ids)
    assert hospital.patients() == held


def has_every_node(cluster):
    with suppress(OSError):
        status = cluster.status("hub-2")
        return status.voting and sum(bool(e.version) for e in status.nodes) == len(cluster.nodes)


@pytest.mark.long
def test_i3_it_scores_no_case_for_the_one_replica_that_missed_the_list(make_cluster, tmp_path):
    hospital = with_a_lost_list(cluster := make_cluster(start=False), tmp_path, knew_the_hubs=False)
    with socket.socket() as deaf:
        deaf.bind(("127.0.0.1", 0))
        nowhere = f"127.0.0.1:{deaf.getsockname()[1]}"
        cluster.configure(NODE, routes=dict.fromkeys(WITNESSES, nowhere))
        cluster.restart(*cluster.hubs, *cluster.nodes, wait=False)
        eventually(partial(has_every_node, cluster), 60)
        cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"][:200]
        with client_of(cluster, "hub-2") as client:
            report = client.calibrate(CalibrationRequest(cases, force=True))
    assert hospital.patients() == hospital.everyone
    assert answered(report) == 0


def test_a_replica_tells_the_others_each_new_mark_once():
    marks, told = ExclusionMarks(), []
    marks.tell = told.append
    for mark in 0, 7, 7, 5:
        marks.hear("north", mark)
    assert told == [{"north": [7]}, {"north": [5]}]


def test_a_list_that_no_majority_has_heard_of_is_not_called_saved(make_cluster, tmp_path):
    hospital = BackedUp(cluster := make_cluster(start=False), tmp_path)
    (ids := tmp_path / "ids.txt").write_text("p1")
    cluster.restart("hub-0", wait=False)
    eventually(partial(is_up, cluster, "hub-0"))
    told = hospital.run("index", "--exclude-patients", ids).stderr
    assert "NOT SAVED yet, as 1 of 3" in told and "are saved" not in told


def test_a_replica_replies_only_once_the_mark_is_on_its_disk():
    marks, replies = ExclusionMarks(), []
    marks.witness("north", 7, replies.append)
    marks.note_saved({"north": [5], "south": [7]})
    assert not replies
    marks.note_saved(marks.heard)
    assert [each.marks for each in replies] == [(7,)]


def test_a_replica_replies_to_a_mark_that_is_older_than_all_that_it_keeps():
    marks, replies = ExclusionMarks(), []
    marks.add("north", range(10, 100))
    marks.witness("north", 7, replies.append)
    marks.note_saved(marks.heard)
    assert [each.marks[-1] for each in replies] == [99]


def test_it_is_barred_from_the_moment_that_its_list_changes(make_cluster, tmp_path):
    """Reading a large snapshot takes a while, and here it never begins."""
    hospital = BackedUp(make_cluster(hubs=1, start=False), tmp_path)
    (fingerprint,) = (versions := ScorerVersions(hospital.config)).fingerprints
    assert versions.find(fingerprint, to_calibrate=True)
    hospital.kept.write(listing(json.loads(hospital.notes.read_text().splitlines()[0])["patient"]))
    assert not versions.find(fingerprint, to_calibrate=True)
    assert versions.snapshots[0].is_barred and versions.find(fingerprint)


def test_a_typed_case_with_the_mark_of_a_list_is_not_taken_for_a_drawn_one():
    case = LabelledQuestion("a sore toe", "gout", draw_mark=with_check(NODE, 7))
    stored = after(None, questions=[case], catalogue=OLD)
    assert stored.history.marks == ((NODE, 7),)
    assert [each.is_drawn for each in list_of(stored)] == [False]


def test_it_is_barred_from_the_moment_that_it_hears_and_after_a_restart(make_cluster, tmp_path):
    hospital = BackedUp(make_cluster(hubs=1, start=False), tmp_path)
    hospital.index(TWO)
    marks = (ScorerVersions(hospital.config).exclusions_mark,)
    (current := ScorerVersions(hospital.config)).hear_marks(marks)
    assert current.find("")
    hospital.restore()
    (restored := ScorerVersions(hospital.config)).hear_marks(marks)
    assert not restored.find("")
    assert restored.find(restored.fingerprints[0])
    assert not ScorerVersions(hospital.config).find("")
    with pytest.raises(ConcordanceError, match=LOSS):
        hospital.index()


def test_lists_that_are_given_before_any_hub_is_heard_need_no_repeat(make_cluster, tmp_path):
    hospital = BackedUp(make_cluster(hubs=1, start=False), tmp_path)
    hospital.index(TWO)
    mark = hospital.kept.newest_mark()
    hospital.restore()
    (listed := tmp_path / "list.txt").write_text("p1\np2\n")
    hospital.init("--exclude-patients", listed)
    assert hospital.kept.hear([mark])


def test_a_saved_calibration_keeps_its_marks_whatever_another_node_shows():
    (path,) = (Path(__file__).parents[1] / "samples" / "calibration-2-marks").iterdir()
    stored, marks = after(decode_calibration(path.read_bytes())), ExclusionMarks()
    assert marks.require(stored.history.marks) == {"north"}
    for mark in range(1_000):
        marks.hear("liar", mark)
    kept = marks.kept_in(stored).history.marks
    assert ("north", 1_799_000_000_000) in kept
    assert len(kept) == 17


@pytest.mark.parametrize("command", ["index", "cases"])
def test_a_mark_with_any_one_slip_reaches_no_node(make_cluster, tmp_path, command):
    hospital = BackedUp(make_cluster(hubs=1, start=False), tmp_path)
    first = json.loads(hospital.notes.read_text().splitlines()[0])
    (ids := tmp_path / "ids.txt").write_text(first["patient"])
    if command == "index":
        told = hospital.run("index", "--exclude-patients", ids).stdout
        printed = re.search(r"draw_mark\s+(\S+@[\w-]+)", told)[1]
    else:
        hospital.run("cases", "--out", tmp_path / "cases.jsonl", "--count", 9)
        printed = read_questions(tmp_path / "cases.jsonl", None).questions[0].draw_mark

    def marks(typed):
        case = LabelledQuestion("a sore toe", "gout", draw_mark=typed)
        return after(None, questions=[case], catalogue=OLD).history.marks

    assert marks(printed) == ((NODE, hospital.kept.newest_mark()),)
    slips = {printed[:n] + e + printed[n + 1 :] for n in range(len(printed)) for e in ("", *"07")}
    slips.add(f"{NODE}@{hospital.kept.newest_mark() + 1}")  # as 0.5.0 wrote them, with no check
    for slip in slips - {printed}:
        if re.match(DRAW_PATTERN, slip):  # or the request can't be read
            with pytest.raises(HubRefusal, match="mistyped"):
                marks(slip)
