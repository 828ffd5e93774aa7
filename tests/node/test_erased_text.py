"""An erasure reaches the nodes that keep text."""

import asyncio
import shutil
import time

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.node.config import RecordConfig
from concordance.node.record import erasing
from concordance.node.record.erasing import Eraser
from concordance.node.record.files import files_in
from concordance.node.record.recorder import Recorder
from tests.clusters import calibrate, eventually, labelled
from tests.node.test_load_reports import Hub
from tests.node.test_record import NAMES, NODE, SAMPLE, Files, batch, read

FAST_CLOCK = """
import time
now_ns = time.time_ns
time.time_ns = lambda: now_ns() + 600 * 10**9
time.time = lambda: time.time_ns() / 1e9
"""


def test_only_the_texts_of_that_time_go_whatever_the_hubs_clock_says(tmp_path, monkeypatch):
    files, now_s = Files(tmp_path, 1 << 20), time.time()
    for age_s in 3_000, 2_000, 1_000:
        with monkeypatch.context() as then:
            then.setattr(time, "time", lambda at_s=now_s - age_s: at_s)
            files.append([batch(now_s - age_s, text=f"text {age_s}")])

    async def erase():
        (eraser := Eraser(files)).hear([5_000], hub_now_s=7_400)
        eraser.hear([5_000], hub_now_s=7_000)  # from the hub that answered, whose clock is slower
        running = asyncio.create_task(eraser.run())
        await asyncio.to_thread(eventually, lambda: not read(tmp_path)[1].text)
        running.cancel()

    asyncio.run(erase())
    files.append([batch(now_s, text="afterward")])
    lines = read(tmp_path)
    assert [each.text for each in lines] == ["text 3000", None, "text 1000", "afterward"]
    assert {(each.characters, each.outcome) for each in lines} == {(9, "sent")}
    assert not any(b"text 2000" in each.read_bytes() for each in files_in(tmp_path))


def test_a_line_that_is_written_late_is_found_by_its_questions_time(tmp_path):
    recorder, asked_s = Recorder(tmp_path, RecordConfig(keep_text=True)), time.time() - 500
    recorder.note(batch(asked_s), NAMES)
    erasing._erase(Files(tmp_path, 1 << 20), [asked_s])
    assert [each.text for each in read(tmp_path)] == [None]


def test_a_stored_line_with_two_times_is_found_by_either_and_by_no_other(tmp_path):
    for time_s, left in (5_000, [None, "b"]), (1_000, [None, "b"]), (3_000, ["a", "b"]):
        folder = shutil.copytree(SAMPLE.with_name("node-record-1-times"), tmp_path / str(time_s))
        erasing._erase(Files(folder, 1 << 20), [time_s])
        assert [each.text for each in read(folder)] == left
        assert [each.text for each in read(folder, since_s=5_001)] == ["b"]


def test_a_question_that_a_slow_hub_of_0_5_0_answered_is_erased_once_that_clock_is_right(tmp_path):
    files, now_s = Files(tmp_path, 1 << 20), int(time.time())
    dated = replace(batch(now_s - 3_000, text="dated"), callers=[b"sealed"])
    files.append([batch(now_s - 5_000), batch(now_s - 1_000), dated])
    (path,) = files_in(tmp_path)
    path.write_bytes(path.read_bytes().replace(b"record 2", b"record 1"))

    async def erase():
        (eraser := Eraser(files)).hear([now_s - 5_000, now_s - 1_000 - 600], now_s)
        running = asyncio.create_task(eraser.run())
        await asyncio.to_thread(eventually, lambda: not read(tmp_path)[0].text)
        running.cancel()

    asyncio.run(erase())
    assert [each.text for each in read(tmp_path)] == [None, None, "dated"]
    assert path.read_bytes().startswith(b"concordance node record 2")


def test_the_copy_through_a_hub_with_a_right_clock_goes_too_and_no_later_text(tmp_path):
    recorder, start_s = Recorder(tmp_path, RecordConfig(keep_text=True)), int(time.time()) - 5_000
    recorder.note(batch(start_s + 600, text="copy"), NAMES)
    for after_s in 600, 1_200, 1_800:  # through a hub that is ten minutes slow
        asked = batch(start_s + after_s, text=str(after_s))
        asked.hub_s = start_s + after_s - 600
        recorder.note(asked, NAMES)

    async def erase():
        recorder.eraser.hear([start_s], time.time())
        running = asyncio.create_task(recorder.eraser.run())
        await asyncio.to_thread(eventually, lambda: not read(tmp_path)[0].text)
        running.cancel()

    asyncio.run(erase())
    assert [each.text for each in read(tmp_path)] == [None, None, "1200", "1800"]


def test_no_text_is_kept_of_a_question_that_lay_unread_while_the_node_was_frozen(
    tmp_path, monkeypatch
):
    async def run():
        hub, woken_s = Hub(lambda *_: [1, 1]), time.time() + 100
        hub.node.intake._recorder = Recorder(tmp_path, RecordConfig(keep_text=True))
        hub.node._keeps_text = True
        hub.ask("prompt")
        monkeypatch.setattr(time, "time", lambda: woken_s)
        hub.ask("unread")
        await hub.until_all_answered()

    asyncio.run(run())
    assert [each.text for each in read(tmp_path)] == ["prompt", None]


def test_an_erasure_reads_nothing_of_a_file_that_never_kept_text(tmp_path):
    (files := Files(tmp_path, 1 << 20, keeps_text=False)).append([batch(1, text=9)])
    files.revise(lambda _: pytest.fail("a frame was looked at"), None, None)
    assert [each.characters for each in read(tmp_path)] == [9]


@pytest.mark.parametrize(("is_away", "keeps_on"), [(False, True), (True, True), (True, False)])
@pytest.mark.long
def test_an_erased_question_leaves_a_node_that_keeps_text(make_cluster, is_away, keeps_on):
    cluster = make_cluster(hubs=1, start=False)
    cluster.configure(NODE, record=RecordConfig(keep_text=True))
    cluster.up()
    calibrate(cluster, 200)
    eventually(lambda: not cluster.status("hub-0").budget_in_use)
    case, folder = labelled(cluster)[0], cluster.config(NODE).data_dir

    def is_kept():
        return case.question in [each.text for each in read(folder, warn=print)]

    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
        client.confirm(answer.answer_id, case.question, case.answer)
        eventually(is_kept)
        if is_away:
            cluster.stop(NODE)
        client.erase_confirmation(answer.answer_id)
    if is_away:
        cluster.configure(NODE, record=RecordConfig(keep_text=keeps_on))
        cluster.restart("hub-0", NODE)
    eventually(lambda: not is_kept())


@pytest.mark.parametrize("wrong", ["the hub's", "the node's"])
@pytest.mark.long
def test_a_text_is_erased_though_a_clock_was_wrong_and_has_been_set_right(
    make_cluster, tmp_path, wrong
):
    cluster, name = make_cluster(hubs=1, start=False), "hub-0" if wrong == "the hub's" else NODE
    (tmp_path / "sitecustomize.py").write_text(FAST_CLOCK)
    cluster.configure(NODE, record=RecordConfig(keep_text=True))
    cluster.set_environment(name, {"PYTHONPATH": str(tmp_path)})
    cluster.up()
    calibrate(cluster, 200)
    eventually(lambda: not cluster.status("hub-0").budget_in_use)
    case, folder = labelled(cluster)[0], cluster.config(NODE).data_dir

    def is_kept():
        return case.question in [each.text for each in read(folder, warn=print)]

    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
        client.confirm(answer.answer_id, case.question, case.answer)
        eventually(is_kept)
    cluster.set_environment(name, {})
    cluster.restart(name)
    with Client.from_profile(cluster.profile) as client:
        client.erase_confirmation(answer.answer_id)
    eventually(lambda: not is_kept())
