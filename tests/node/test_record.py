"""A node's own record of what it was asked and sent, and a hospital's pause."""

import json
import resource
import shutil
import struct
import threading
import time
from contextlib import contextmanager
from itertools import product
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from concordance.client.blocking import Client
from concordance.errors import ConcordanceError
from concordance.merge.levels import FULL_REACH, reply_of
from concordance.merge.scaling import UNIT
from concordance.node.config import RecordConfig, ScorerConfig
from concordance.node.record import recorder as recording
from concordance.node.record.entries import DECLINED, Asked, Event, Named, Names
from concordance.node.record.files import RecordFiles, files_in
from concordance.node.record.reading import lines_of
from concordance.node.search.scorer import open_scorer
from tests.clusters import (
    PATIENT_DEADLINE_MS,
    calibrate,
    concordance,
    eventually,
    labelled,
    node_status,
)
from tests.shims import HANGING_RECORD, preloading

NODE, NAMES = "hospital-00", Names(0, ["gout", "flu", "croup"])
SAMPLE = Path(__file__).parents[1] / "samples" / "node-record-1"


def batch(time_s, sent=b"", *, id=1, epoch=1, listed=(), reach=FULL_REACH, text="a sore toe"):
    texts = [text if epoch > 0 else len(text)]
    return Asked(time_s, "hub-0", epoch, reach, 0, [id], texts, [listed or []], [sent])


class Files(RecordFiles):
    def append(self, entries):
        super().append([(each.time_s, msgspec.msgpack.encode(each)) for each in entries], [NAMES])


def read(folder, since_s=0, warn=pytest.fail):
    return list(lines_of(folder, since_s, warn))


def write_sample(folder):
    files = Files(folder, 1 << 20)
    files.append([Event(1, "started"), batch(2, reply_of([(0, 16), (2, 8)]))])
    files.append([batch(3, reply_of([(0, 0)]), id=2, listed=b"\1\0\0\0"), batch(3, DECLINED, id=3)])
    files.append([Named(4, "hub-1", {"other": [3]}), Named(4, "hub-0", {"ehr": [1], "web/": [2]})])
    files.append([batch(5, struct.pack("<2H", 2, UNIT), epoch=0, reach=0), Event(6, "gap", 7)])
    files.append([batch(7, struct.pack("<2H", 256, 768), epoch=-1, listed=[*"ab"], reach=0)])
    Files(folder, 1 << 20).append([Event(8, "started"), batch(9, None, id=3, text=10)])


@pytest.mark.parametrize("is_saved", [True, False])
def test_a_record_is_read_with_its_callers_and_the_names_of_its_conditions(tmp_path, is_saved):
    write_sample(tmp_path)
    lines = read(SAMPLE if is_saved else tmp_path)
    assert [(e.kind, e.caller, e.text, e.candidates, e.outcome, e.support) for e in lines] == [
        ("started", *[None] * 5),
        ("question", "ehr", "a sore toe", None, "sent", {"croup": 0.5, "gout": 0.25}),
        ("question", "web/", "a sore toe", ["flu", "gout"], "sent", {"flu": 1}),
        ("question", None, "a sore toe", None, "declined", None),
        ("calibration", None, None, None, "sent", {"croup": 1}),
        ("gap", *[None] * 5),
        ("replay", None, None, ["a", "b"], "sent", {"b": 0.75, "a": 0.25}),
        ("killed", *[None] * 5),
        ("started", *[None] * 5),
        ("question", None, None, None, "late", None),
    ]
    assert (lines[5].lost, lines[-1].characters) == (7, 10)
    assert read(tmp_path, since_s=3) == lines[2:]


def test_damage_is_reported_and_costs_only_its_own_frames(tmp_path):
    write_sample(tmp_path)
    whole, first = read(tmp_path), files_in(tmp_path)[0]
    data, warnings = first.read_bytes(), []
    first.write_bytes(data.replace(b"sore", b"soar", 1)[:-5])
    assert read(tmp_path, warn=warnings.append) == [whole[0], *whole[2:6], *whole[7:]]
    assert "00000001.record is damaged" in warnings[0]
    first.write_bytes(data.replace(b"record 2", b"record 3"))
    with pytest.raises(ConcordanceError, match="later release"):
        read(tmp_path)


def test_the_oldest_files_go_and_each_that_stays_can_be_read_alone(tmp_path):
    files = Files(tmp_path, 1 << 20)
    for second in range(1_000):
        files.append([batch(second, listed=["x" * 3_000]), batch(second, reply_of([(1, 0)]))])
    assert 0.8 < sum(path.stat().st_size for path in files_in(tmp_path)) / 2**20 <= 1
    shutil.move(files_in(tmp_path)[-1], tmp_path / "archived")
    files.append([batch(1_000, reply_of([(1, 0)]))])
    lines = [each for each in read(tmp_path) if not each.candidates]
    assert lines[-1].time.timestamp() == 1_000
    assert all(each.support == {"flu": 1} for each in lines)


def test_a_write_that_fails_halfway_leaves_nothing_torn_or_twice(tmp_path):
    files, limits = Files(tmp_path, 1 << 30), resource.getrlimit(resource.RLIMIT_FSIZE)
    files.append([Event(1, "started")])
    noted = [batch(2, reply_of([(1, 0)])), batch(2, listed=["x" * (40 << 20)])]
    resource.setrlimit(resource.RLIMIT_FSIZE, (20 << 20, limits[1]))
    try:
        with pytest.raises(OSError, match="too large"):
            files.append(noted)
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    files.append(noted[:1])
    assert [each.support for each in read(tmp_path)] == [None, {"flu": 1}]


@pytest.mark.parametrize(
    ("fault", "required"),
    [*product(["full", "hung flush"], [False, True]), ("hung write", False)],
)
def test_a_bad_disk_leaves_a_stated_gap_but_none_of_required_scores(
    tmp_path, monkeypatch, fault, required
):
    step = "sync" if fault == "hung flush" else "append"
    mended, sound = threading.Event(), getattr(RecordFiles, step)

    def faulty(*arguments):
        assert fault == "full" or threading.current_thread() is not threading.main_thread()
        if not mended.wait(0 if fault == "full" else None):
            raise OSError("No space left on device")
        sound(*arguments)

    def is_failing():
        recorder.look(time.monotonic())
        return recorder.is_failing

    monkeypatch.setattr(RecordFiles, step, faulty)
    monkeypatch.setattr(recording, "_SYNC_EVERY_S", 0.01)
    monkeypatch.setattr(recording, "_WRITE_EVERY_S", 0.01)
    if step == "append" or required:  # or else this burst could outrun a sound thread
        monkeypatch.setattr(recording, "_MOST_HELD_BYTES", 4_000)
    recorder = recording.Recorder(tmp_path, RecordConfig(required=required))
    with recorder.running():
        with monkeypatch.context() as hasty:
            hasty.setattr(recording, "_HUNG_S", 0.05)
            hasty.setattr(recording, "_HUNG_WRITE_S", 0.05)
            eventually(is_failing)
        for _ in range(10):
            assert recorder.note(batch(1, text="x" * 1_000), NAMES) != required
            if required:
                recorder.note(batch(1, DECLINED, text="x" * 1_000), NAMES)
        mended.set()
        eventually(lambda: not is_failing())
        assert recorder.note(batch(2), NAMES)
    lines = read(tmp_path)
    assert sum(each.lost for each in lines) == recorder.unrecorded == (6 if step == "append" else 0)
    meanwhile = ["declined" if required else "sent"] * (10 - recorder.unrecorded)
    assert [each.outcome for each in lines if each.outcome] == [*meanwhile, "sent"]


def test_a_slow_scorers_reply_is_written_at_once_and_the_rest_of_its_batch_when_late(tmp_path):
    recorder = recording.Recorder(tmp_path, RecordConfig())
    slow = Asked(1, "hub-0", 1, FULL_REACH, 0, [1, 2], ["a", "b"], [[], []], [None, None])
    recorder.note_unfinished(slow, NAMES, expires_s=20)
    recorder.look(10)
    recorder.note_one(slow, NAMES, 1, b"")
    assert [(each.text, each.outcome) for each in read(tmp_path)] == [("b", "sent")]
    recorder.look(30)
    assert [(each.text, each.outcome) for each in read(tmp_path)] == [("b", "sent"), ("a", "late")]


def test_a_question_that_ends_after_its_late_line_gets_no_other(tmp_path):
    recorder = recording.Recorder(tmp_path, RecordConfig())
    recorder.note_unfinished(slow := batch(1, None), NAMES, expires_s=20)
    recorder.look(30)
    recorder.note_one(slow, NAMES, 0, DECLINED)
    recorder.note(Named(2, "hub-0", {"ehr": [1]}))
    assert [(each.caller, each.outcome) for each in read(tmp_path)] == [("ehr", "late")]
    assert not recorder.note_one(slow, NAMES, 0, b"")


def test_a_caller_who_was_named_before_the_reply_was_written_is_found(tmp_path):
    named = Named(2, "hub-0", {"ehr": [1, 2]})
    Files(tmp_path, 1 << 20).append([named, batch(1), batch(3, id=2)])
    assert [each.caller for each in read(tmp_path)] == ["ehr", None]


def test_a_run_that_could_write_nothing_is_reported(tmp_path):
    write_sample(tmp_path)
    files_in(tmp_path)[-1].write_bytes(b"")
    read(tmp_path, warn=(warnings := []).append)
    assert "some lines may be left out" in warnings[0]


def threaded_plug_in(name, options):
    scorer = open_scorer(name, options)
    return SimpleNamespace(fingerprint=scorer.fingerprint, score=scorer.score)


@pytest.mark.long
def test_a_killed_node_has_a_line_for_every_score_that_left(make_cluster, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    cluster, nodes = make_cluster(hubs=1, start=False), (NODE, "hospital-01")
    cluster.configure(NODE, scorer=ScorerConfig(f"{__name__}:threaded_plug_in"))
    cluster.up()
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    with Client.from_profile(cluster.profile) as client:
        traces = [
            client.ask(e.question, e.candidates, trace=True).trace for e in labelled(cluster)[:30]
        ]
    cluster.kill(*nodes)
    for name in nodes:
        lines = read(cluster.config(name).data_dir, warn=print)
        heard = sum(bool(each.support.get(name)) for each in traces)
        assert sum((e.kind, e.outcome) == ("question", "sent") for e in lines) >= heard > 0


@pytest.mark.long
def test_a_node_that_cannot_write_its_record_answers_only_if_told_to(make_cluster):
    cluster, strict = make_cluster(hubs=1), "hospital-01"
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    cluster.stop(NODE, strict)
    cluster.configure(strict, record=RecordConfig(keep_text=True))
    cluster.configure(NODE, record=RecordConfig(required=False))
    for name in NODE, strict:
        shutil.rmtree(folder := cluster.config(name).data_dir / "record")
        folder.touch()
    cluster.restart(NODE, strict, wait=False)
    eventually(lambda: "requires a record" in (node_status(cluster, strict).missing or ""))
    eventually(lambda: not node_status(cluster, NODE).missing)
    case = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        assert client.ask(case.question, case.candidates).missing == [strict]
        folder.unlink()
        eventually(lambda: not client.ask(case.question, case.candidates).missing)
    cluster.stop(strict)
    kept = {(each.kind, each.text) for each in read(folder.parent) if each.hub}
    assert kept == {("replay", None), ("question", case.question)}


def is_heard(cluster):
    """Whether the answer to one more question has scores from the node."""
    case = labelled(cluster)[0]
    with Client.from_profile(cluster.profile) as client:
        return bool(client.ask(case.question, case.candidates, trace=True).trace.support.get(NODE))


@contextmanager
def hanging_record(cluster, folder, config):
    """Starts the cluster, and then makes writes to the node's record hang."""
    hung = folder / "hung"
    cluster.configure(NODE, record=config)
    cluster.set_environment(NODE, preloading(HANGING_RECORD, folder) | {"HANG_WHILE": str(hung)})
    cluster.up()
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    eventually(lambda: is_heard(cluster))
    hung.touch()
    try:
        yield
        eventually(lambda: hung.stat().st_size)
    finally:
        hung.unlink()


@pytest.mark.long
def test_a_node_that_needs_no_record_answers_while_writes_to_it_hang(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, start=False)
    with hanging_record(cluster, tmp_path, RecordConfig(required=False)):
        assert is_heard(cluster)
        eventually(lambda: (tmp_path / "hung").stat().st_size)
        eventually(lambda: is_heard(cluster))


@pytest.mark.long
def test_no_score_leaves_while_its_line_hangs_and_the_node_then_returns(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, start=False)
    with hanging_record(cluster, tmp_path, RecordConfig()):
        assert not is_heard(cluster)
    eventually(lambda: is_heard(cluster), limit_s=120)  # it may have been muted meanwhile
    cluster.stop(NODE)
    assert not any(each.lost for each in read(cluster.config(NODE).data_dir))


@pytest.mark.long
def test_a_hospital_sees_what_its_node_sent_and_can_pause_it(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, deadline_ms=PATIENT_DEADLINE_MS)
    case, config = labelled(cluster)[0], cluster.config_path(NODE)

    def logged(*kinds):
        lines = map(json.loads, concordance("node", "log", config, "--json").stdout.splitlines())
        return [each for each in lines if each["kind"] in kinds]

    def absences():
        return {node_status(cluster, NODE, hub).missing for hub in cluster.hubs}

    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: absences() == {None})
        answer = client.ask(case.question, case.candidates, trace=True)
        (line,) = eventually(lambda: [each for each in logged("question") if "caller" in each])
        assert (line["caller"], line["hub"]) == ("admin", answer.answer_id.rsplit("-", 2)[0])
        assert line["candidates"] == sorted(case.candidates)
        sent = [int(UNIT * line["support"].get(each, 0)) for each in answer.trace.candidates]
        assert sent == answer.trace.support[NODE]
        assert any(sent)
        for path in files_in(cluster.config(NODE).data_dir):
            assert case.question[:20].encode() not in path.read_bytes()

        assert "is paused" in concordance("node", "pause", config).stdout
        assert NODE in client.ask(case.question, case.candidates).missing
        eventually(lambda: logged("paused"))
        cluster.kill(NODE)
        cluster.restart(NODE, wait=False)
        eventually(lambda: absences() == {"its hospital has paused it"})
        assert "its hospital has paused it" in (
            concordance("status", "--profile", cluster.profile).stdout
        )
        later = client.ask(case.question, case.candidates, trace=True)
        assert NODE in (*later.missing, *later.muted)  # hubs mute a node that stays away
        assert not later.trace.support.get(NODE)
        concordance("node", "resume", config)
        eventually(lambda: absences() == {None})
    cluster.stop(NODE)
    events = ["started", "paused", "killed", "started", "paused", "resumed", "stopped"]
    assert [each["kind"] for each in logged(*events)] == events
    assert [each for each in logged("question") if each["outcome"] == "sent"] == [line]
    assert f"  admin  {len(case.question)} characters  sent" in (
        concordance("node", "log", config).stdout
    )
    assert concordance("node", "log", config, "--since", "2999-01-01").stdout == "0 questions\n"
    assert "not a date" in concordance("node", "log", config, "--since", "x", check=False).stderr
