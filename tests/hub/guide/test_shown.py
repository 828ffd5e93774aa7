"""The record of shown cases reaches every hub and every backup, and holds no text."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Forbidden
from concordance.client.profile import read_profile
from concordance.hub.guide import shown_file
from concordance.hub.guide.shown import ShownCases
from concordance.hub.guide.shown_file import SHOWING
from concordance.measure.asked_questions import read_for_epoch
from tests.clusters import calibrate, concordance, eventually
from tests.hub.guide.test_word_guide import SAMPLE


def test_the_earlier_time_wins_and_a_restore_only_adds(tmp_path):
    shutil.copy(SAMPLE / shown_file.FILE, tmp_path)
    shown_file.restore(tmp_path, np.array([(7, 50), (9, 300), (8, 1)], SHOWING).tobytes())
    showings, unsaved = shown_file.read(tmp_path)
    assert showings.tolist() == [(shown_file.RESTORED, 0), (7, 50), (8, 1), (9, 200)]
    assert len(unsaved.guide.teachers) == 500


def test_evaluated_cases_outlast_a_stopped_hub_a_damaged_file_and_a_restore(make_cluster, tmp_path):
    cluster, file, backup = make_cluster(), tmp_path / "some.jsonl", tmp_path / "backup.zip"
    calibrate(cluster)
    folders = [cluster.config(hub).data_dir for hub in cluster.hubs]

    def counts():
        return [len(shown_file.read(each)[0]) for each in folders]

    before = max(counts())
    cluster.stop("hub-2")
    lines = (cluster.workload / "heldout.jsonl").read_text().splitlines(keepends=True)
    file.write_text("".join(lines[:20]))
    concordance("evaluate", file, "--profile", cluster.profile)
    with Client.from_profile(cluster.profile) as client:  # more than one request can hold
        client.note_shown([f"{number} wheeze " * 500 for number in range(300)])
    (folders[2] / shown_file.FILE).write_bytes(b"damaged")
    cluster.restart("hub-2")
    eventually(lambda: counts() == [before + 320] * 3)
    assert b"wheeze" not in (folders[2] / shown_file.FILE).read_bytes()

    concordance("hub", "backup", cluster.config_path("hub-2"), backup, check=False)
    cluster.stop("hub-2")
    shutil.rmtree(folders[2])
    concordance("hub", "restore", cluster.config_path("hub-2"), backup, check=False)
    assert counts()[2] == before + 320 + 1  # with the mark of a restore


def test_an_ask_token_records_the_cases_that_it_evaluates_or_else_asks_none(make_cluster, tmp_path):
    calibrate(cluster := make_cluster())
    folders = [cluster.config(hub).data_dir for hub in cluster.hubs]
    lines = (cluster.workload / "heldout.jsonl").read_text().splitlines(keepends=True)

    def counts():
        return [len(shown_file.read(each)[0]) for each in folders]

    def evaluate(some):
        (file := tmp_path / "some.jsonl").write_text("".join(some))
        with Client(replace(read_profile(cluster.profile), admin_token=None)) as client:
            read_for_epoch(client, file, with_lists=True)

    before = max(counts())
    evaluate(lines[:20])
    eventually(lambda: counts() == [before + 20] * 3)

    cluster.stop("hub-2")
    full = np.zeros(250_000, SHOWING)
    full["hash"] = np.arange(len(full)) + 1
    shown_file.write(folders[2], full, shown_file.Unsaved())
    cluster.restart("hub-2")
    eventually(lambda: counts() == [before + 20 + len(full)] * 3)
    evaluate(lines[:20])
    with pytest.raises(Forbidden, match="only an admin may add more"):
        evaluate(lines[:21])


def test_a_guide_is_frozen_after_a_showing_by_a_hub_whose_clock_is_ahead(tmp_path):
    ahead_ms = int(time.time() + 3_600) * 1000
    shown_file.write(tmp_path, np.array([(7, ahead_ms)], SHOWING), shown_file.Unsaved())

    async def freeze_and_show():
        peers = SimpleNamespace(channels={}, shown_messages=asyncio.Queue())
        running = asyncio.create_task((shown := ShownCases(tmp_path, b"secret", peers)).run())
        frozen_ms = shown.next_ms()
        await shown.note(["wheeze"])
        running.cancel()
        return frozen_ms, *await shown.first_shown_ms(["wheeze"])

    frozen_ms, shown_ms = asyncio.run(freeze_and_show())
    assert ahead_ms < frozen_ms <= shown_ms


def test_a_guide_is_copied_no_more_for_five_hubs_than_for_one(tmp_path):
    """The copies are made in one turn of the loop, and a guide may have 50 MB."""
    peers = SimpleNamespace(channels=dict.fromkeys("abcde"))
    shown = ShownCases(tmp_path, b"secret", peers)
    shown._outboxes = {each: asyncio.Queue() for each in peers.channels}
    shown.hold("", replace(shown_file.read(SAMPLE)[1].guide, model=bytes(1 << 20)))
    sent = [[box.get_nowait() for _ in range(box.qsize())] for box in shown._outboxes.values()]
    assert all(sum(len(each.piece) for each in some) > 1 << 20 for some in sent)
    assert len({id(each.piece) for some in sent for each in some}) == len(sent[0])
