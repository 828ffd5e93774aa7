"""After a power cut, hubs give a node back the lines that it had not flushed."""

import json
import shutil
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.durable import replacing
from concordance.lab.chaos.history import Fault
from concordance.node.record.entries import Event, Refilled
from concordance.node.record.files import RecordFiles, files_in
from concordance.node.record.refilling import Refilling
from concordance.wire.messages import SentLine
from tests.clusters import concordance, eventually
from tests.node.test_record import NODE, Files, batch, read
from tests.simulation.test_services import index_again

SAMPLE = Path(__file__).parents[1] / "samples" / "node-record-2"


def questions(consortium):
    lines = read(consortium.cluster.config(NODE).data_dir, warn=print)
    return [each for each in lines if each.kind == "question" and each.outcome == "sent"]


def ask(consortium, hubs):
    """What the node sent, as each answer's trace has it."""
    sent = []
    for index, hub in enumerate(hubs):
        trace = consortium.ask(hub, index, trace=True).trace
        levels = zip(trace.candidates, trace.levels[NODE], strict=True)
        sent.append((hub, {name: round(2 ** (-n / 8), 8) for name, n in levels if n < 255}))
    return sent


@pytest.mark.simulated
@pytest.mark.long
@pytest.mark.parametrize("meanwhile", ["nothing", "hub-0 is wiped", "it restarts twice"])
def test_a_power_cut_loses_no_score_that_an_answer_used(consortium, meanwhile):
    cluster = consortium.cluster
    sent = ask(consortium, ["hub-1"])
    time.sleep(100)  # so the gap can't be found from the last question
    synced = (path := files_in(cluster.config(NODE).data_dir)[-1]).read_bytes()
    with consortium.hung_disk(NODE):
        sent += ask(consortium, ["hub-0", "hub-1", "hub-2", "hub-0"])
        injection = consortium.cut_power(NODE)
    path.write_bytes(synced)  # the worst that it may do
    if meanwhile == "hub-0 is wiped":
        consortium.mend(consortium.inject(Fault("wipe", ("hub-0",))))
    time.sleep(100)
    consortium.mend(injection)
    if meanwhile == "it restarts twice":
        eventually(lambda: b"since_s" in path.with_name("lacking.json").read_bytes())
        cluster.restart(NODE)
    time.sleep(15)
    lines = questions(consortium)
    assert [each.refilled for each in lines] == [False, True, True, True, True]
    lines.sort(key=lambda each: each.time)
    assert [(each.hub, each.support) for each in lines] == sent
    assert {each.caller for each in lines} == {"admin"}
    printed = concordance("node", "log", cluster.config_path(NODE)).stdout
    assert printed.count("admin  (refilled from a hub)  sent") == 4


@pytest.mark.simulated
@pytest.mark.long
def test_a_kill_loses_nothing_and_so_no_line_is_refilled(consortium):
    sent, cluster = ask(consortium, ["hub-0", "hub-1"]), consortium.cluster
    cluster.kill(NODE)
    cluster.restart(NODE)
    time.sleep(15)
    assert [(each.hub, each.support) for each in questions(consortium)] == sent
    lacking = json.loads((cluster.config(NODE).data_dir / "record/lacking.json").read_bytes())
    assert [sorted(each["heard"]) for each in lacking["gaps"]] == [consortium.hubs]


@pytest.mark.simulated
@pytest.mark.long
def test_a_quarantined_node_learns_no_names_from_a_refill_until_that_is_lifted(consortium):
    path = files_in(consortium.cluster.config(NODE).data_dir)[-1]
    synced = path.read_bytes()
    ask(consortium, ["hub-0"])
    with consortium.during(Fault("kill", (NODE,))):
        path.write_bytes(synced)
        consortium.command("quarantine", NODE)
    time.sleep(15)
    assert not questions(consortium)
    consortium.command("quarantine", NODE, "--lift")
    eventually(lambda: questions(consortium))


@pytest.mark.simulated
@pytest.mark.long
def test_a_lost_line_is_not_taken_for_the_same_question_before_its_hub_restarted(consortium):
    cluster = consortium.cluster
    cluster.restart("hub-0")
    for _ in range(20):
        ask(consortium, ["hub-0"])
    cluster.restart("hub-0")
    ask(consortium, ["hub-0"])
    synced = (path := files_in(cluster.config(NODE).data_dir)[-1]).read_bytes()
    before = len(questions(consortium))
    ask(consortium, ["hub-0"])
    cluster.kill(NODE)
    path.write_bytes(synced)
    cluster.restart(NODE)
    time.sleep(15)
    assert [each.refilled for each in questions(consortium)] == [False] * before + [True]


@pytest.mark.simulated
@pytest.mark.long
def test_a_second_asking_for_an_earlier_rule_names_its_caller_and_is_refilled(make_consortium):
    (consortium := make_consortium(bridge_s=60)).first_epoch()
    index_again(consortium, NODE)
    consortium.command("calibrate")
    cluster = consortium.cluster
    synced = (path := files_in(cluster.config(NODE).data_dir)[-1]).read_bytes()
    epoch = consortium.ask("hub-0").epoch
    time.sleep(15)
    sent = sorted((each.epoch, each.caller, each.support) for each in questions(consortium))
    assert [each[:2] for each in sent] == [(1, "ask"), (epoch, "ask")]
    cluster.kill(NODE)
    path.write_bytes(synced)
    cluster.restart(NODE)
    time.sleep(15)
    assert sent == sorted(
        (e.epoch, e.caller, e.support) for e in questions(consortium) if e.refilled
    )


def test_an_erasure_deletes_an_earlier_runs_drafts_and_none_that_is_being_written(tmp_path):
    Files(tmp_path, 1 << 20).append([Event(1, "started")])
    (left := tmp_path / "record/tmp1.unfinished").write_bytes(b"a question's text")
    files = Files(tmp_path, 1 << 20)
    with replacing(left.with_name("lacking.json")) as draft:
        draft.write(b"{}")
        files.revise(lambda _: False, None, None)
    assert (left.exists(), left.with_name("lacking.json").read_bytes()) == (False, b"{}")


def test_only_a_run_that_did_not_stop_leaves_a_gap_even_if_its_last_file_is_empty(tmp_path):
    (files := Files(tmp_path, 1 << 20)).append([Event(1, "started"), batch(50)])
    files_in(tmp_path)[0].with_name("00000002.record").touch()
    gap = Refilling(tmp_path, files)._last_gap()
    assert (gap.file, gap.since_s, gap.length_s) == (1, 45, 80)
    files.append([Event(60, "stopped")])
    assert Refilling(tmp_path, files)._last_gap() is None


def test_a_gap_names_the_ids_that_got_replies_unless_a_hub_may_use_them_again(tmp_path):
    def asked(ids, sent):
        return replace(batch(50), ids=ids, texts=[1] * 3, candidates=[b""] * 3, sent=sent)

    id = 1 << 40
    batches = [
        asked([id + 1, id + 2, id + 3], [b"", b"", b""]),
        asked([id + 4, id + 5, id + 6], [False, b"", None]),
        asked([7, 8, id], [b"", b"", b""]),
    ]
    (files := Files(tmp_path, 1 << 20)).append(batches)
    assert Refilling(tmp_path, files)._last_gap().has == (id, id + 4, id + 5, id + 6)


def test_a_gap_that_follows_a_refill_begins_then_and_not_at_the_refilled_line(tmp_path):
    (files := Files(tmp_path, 1 << 20)).append([Event(time.time(), "started")])
    given = SentLine(2, "hub-1", 7, 3, "ehr", [], b"\2\0\x10", ["croup"])
    Refilling(tmp_path, RecordFiles(tmp_path, 1 << 20))._add([Refilled(time.time() - 600, given)])
    gap = Refilling(tmp_path, files)._last_gap()
    assert gap.since_s < time.time() < gap.since_s + gap.length_s


def write_sample(folder):
    given = SentLine(2, "hub-1", 7, 3, "ehr", [], b"\2\0\x10\5\0\x08", ["croup", "mumps"])
    Files(folder, 1 << 20).append([Event(9, "started"), Refilled(2, given)])


def test_the_sample_of_format_2_opens(tmp_path):
    line = read(folder := shutil.copytree(SAMPLE, tmp_path / "node"))[-1]
    assert (line.refilled, line.hub, line.caller, line.epoch) == (True, "hub-1", "ehr", 3)
    assert list(line.support.items()) == [("mumps", 0.5), ("croup", 0.25)]
    lacking = Refilling(folder, None)._lacking
    assert (lacking.trees, lacking.gaps[0].heard) == ({"hub-0": [b"a" * 8]}, ["hub-1"])
