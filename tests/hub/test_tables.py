"""Tables that a child process builds, and their copies on disk."""

import asyncio
import os
import pickle
import shutil
import signal
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest
from msgspec import json
from msgspec.structs import replace

from concordance.epoch.codec import encode_calibration, stored_together
from concordance.epoch.record import Calibration, Mute
from concordance.epoch.rule import EpochRule
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs import building
from concordance.hub.epochs.building import Builder, code_digest, key_of
from concordance.hub.epochs.table_files import TableFiles
from concordance.hub.epochs.tables import Tables
from concordance.hub.refusal import HubRefusal, refuse_identifiers
from concordance.hub.worker import Worker
from tests.epoch.builders import calibration_digest
from tests.hub.made_up_epochs import CATALOGUE, open_question, record_for

SECRET = b"a secret of the hubs"
DICE = np.random.default_rng(0)
QUESTIONS = tuple(open_question(DICE, int(DICE.integers(len(CATALOGUE)))) for _ in range(800))
CALIBRATION = Calibration(QUESTIONS, catalogue=CATALOGUE)
RECORD = replace(record_for(CALIBRATION), calibration_digest=calibration_digest(CALIBRATION))
KEY = key_of(RECORD)
NO_DRIFT = SimpleNamespace(include=lambda *_: asyncio.sleep(0), keep_only=lambda _: None)


@pytest.fixture(scope="module")
def built():
    return Builder(memoryview(b"".join(encode_calibration(CALIBRATION)))).build(RECORD)


@asynccontextmanager
async def running(folder):
    tables = Tables(NO_DRIFT, TableFiles(folder, SECRET))
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(tables.run())
        await asyncio.sleep(0)
        yield tables
        task.cancel()


async def files_become(folder, *records):
    async with asyncio.timeout(20):
        while {path.name for path in folder.glob("tables/*")} != set(map(key_of, records)):
            await asyncio.sleep(0.01)


def keep(files, built):
    return list(files.keeping_only({KEY: built}))


def outcomes(rule):
    asked = [(None, *each.replies[1:]) for each in QUESTIONS[::2]]
    asked += [each.replies for each in QUESTIONS[1::2]]
    sets = [(rule.decision(each, len(CATALOGUE)), rule.not_excluded(each, [])) for each in asked]
    return rule.checksum, rule.size_bound, sets


def muting(cause):
    return replace(RECORD, muted=(Mute("node-1", cause, "", 0, None),))


def test_p5_a_restart_builds_nothing_and_has_the_rule_of_a_fresh_build(tmp_path, monkeypatch):
    async def start():
        async with running(tmp_path) as tables:
            prepared = await tables.prepare(RECORD, CALIBRATION)
            await files_become(tmp_path, RECORD)
            return outcomes(prepared.rule)

    first = asyncio.run(start())
    monkeypatch.delattr(Worker, "ask")
    assert first == asyncio.run(start()) == outcomes(EpochRule(RECORD, CALIBRATION))


def test_a_child_that_dies_between_two_calls_costs_one_try_and_is_reported(tmp_path, monkeypatch):
    hold = Worker.hold

    async def hold_and_die(worker, *arguments):
        await hold(worker, *arguments)
        worker._child.process.kill()
        worker._child.process.wait()

    async def scenario():
        async with running(tmp_path) as tables:
            monkeypatch.setattr(Worker, "hold", hold_and_die)
            with pytest.raises(EOFError):
                await tables.prepare(RECORD, CALIBRATION)
            assert "child process has ended" in tables.problem
            monkeypatch.undo()
            await tables.compute(os.getpid)
            assert (await tables.prepare(RECORD, CALIBRATION)).rule.exact
            assert tables.problem is None

    asyncio.run(scenario())


def test_p5_each_cause_of_a_muting_has_its_own_floors_and_only_epochs_in_use_have_files(tmp_path):
    down, ordered = muting("down"), muting("operator")

    async def scenario():
        async with running(tmp_path) as tables:
            rules = [(await tables.prepare(each, CALIBRATION)).rule for each in (down, ordered)]
            await files_become(tmp_path, down, ordered)
            await tables.rule(RECORD, CALIBRATION)  # as for a trial, or an old answer
            tables.keep_only([ordered])
            await files_become(tmp_path, ordered)
            return map(outcomes, rules)

    before, after = asyncio.run(scenario())
    assert before != after == outcomes(EpochRule(ordered, CALIBRATION))


def test_a_hub_does_without_a_folder_that_it_cannot_use_and_outlives_its_child(tmp_path, caplog):
    (tmp_path / "tables").write_text("not a folder")

    async def scenario():
        async with running(tmp_path) as tables:
            await tables.rule(muting("down"), CALIBRATION)
            with pytest.raises(EOFError):
                await tables.compute(os._exit, 1)
            with pytest.raises(HubRefusal, match="question 1") as raised:
                await tables.compute(refuse_identifiers, "question 1", "jo@example.org", ())
            assert raised.value.problem.identifiers
            prepared = await tables.prepare(RECORD, CALIBRATION)
            async with asyncio.timeout(20):
                while "a restart will be slower" not in caplog.text:
                    await asyncio.sleep(0.01)
            return outcomes(prepared.rule)

    assert asyncio.run(scenario()) == outcomes(EpochRule(RECORD, CALIBRATION))


@pytest.mark.parametrize("rival", ["a calibration", "another epoch", "its own epoch"])
def test_a_trial_gives_way_to_all_but_its_own_epoch(tmp_path, rival):
    draft = muting("swelling")

    async def scenario():
        async with running(tmp_path) as tables, asyncio.timeout(60):
            os.kill(child := await tables.compute(os.getpid), signal.SIGSTOP)  # an endless build
            with tables.claimed():
                assert await tables.trial(draft, CALIBRATION) is None
            trial = asyncio.create_task(tables.trial(draft, CALIBRATION))
            await is_building.wait()
            if rival == "a calibration":
                assert await tables.compute(os.getpid) != child
            elif rival == "another epoch":
                await tables.prepare(RECORD, CALIBRATION)
            else:
                asyncio.get_running_loop().call_soon(os.kill, child, signal.SIGCONT)
                assert (await tables.prepare(draft, CALIBRATION)).rule is await trial
                return
            assert await trial is None
            again = await tables.trial(draft, CALIBRATION)
            assert again.checksum == EpochRule(draft, CALIBRATION).checksum

    is_building, hold = asyncio.Event(), Worker.hold
    with patch.object(Worker, "hold", lambda *given: is_building.set() or hold(*given)):
        asyncio.run(scenario())


@pytest.mark.parametrize("work", ["an old table", "a reader's study", "the hub's own study"])
def test_the_next_epochs_table_waits_for_no_other_work(tmp_path, work):
    async def stuck(worker, *given):
        if not is_stuck.is_set():
            is_stuck.set()
            await asyncio.sleep(3_600)
        await hold(worker, *given)

    async def scenario():
        async with running(tmp_path) as tables, asyncio.timeout(60):
            study = tables.study_for_a_reader if work == "a reader's study" else tables.study
            old = Epoch(muting("down"), CALIBRATION)
            other = tables.recall(old) if work == "an old table" else study(max, *old)
            other = asyncio.create_task(other)
            await is_stuck.wait()
            assert (await tables.prepare(RECORD, CALIBRATION)).rule.exact
            assert other.cancel()

    is_stuck, hold = asyncio.Event(), Worker.hold
    with patch.object(Worker, "hold", stuck):
        asyncio.run(scenario())


def flipped(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


@pytest.mark.parametrize(
    "harm",
    [
        lambda data: b"",
        lambda data: data[:-1],
        lambda data: data + b"\0",
        lambda data: bytes(len(data)),
        lambda data: flipped(data, 3),
        lambda data: flipped(data, 70),
        lambda data: flipped(data, len(data) - 100),
    ],
)
def test_a_damaged_file_is_never_served_and_is_written_again(tmp_path, built, harm):
    files, path = TableFiles(tmp_path, SECRET), tmp_path / "tables" / KEY
    keep(files, built)
    path.write_bytes(harm(path.read_bytes()))
    assert files.read(KEY) is None
    keep(files, built)
    assert files.read(KEY).rule.checksum == built.rule.checksum


def test_a_file_of_another_epoch_or_another_writer_is_never_unpickled(tmp_path, built, monkeypatch):
    monkeypatch.delattr(pickle, "loads")
    keep(TableFiles(tmp_path, SECRET), built)
    other = key_of(muting("down"))
    shutil.copy(tmp_path / "tables" / KEY, tmp_path / "tables" / other)
    assert TableFiles(tmp_path, SECRET).read(other) is None
    assert TableFiles(tmp_path, b"the secret of others").read(KEY) is None


@pytest.mark.parametrize("extra_bytes", [0, 20 << 20])
def test_a_table_outlasts_a_power_loss_and_no_sync_is_large(
    tmp_path, built, monkeypatch, extra_bytes
):
    synced, grown_bytes = {}, []

    def sync(descriptor):
        status = os.fstat(descriptor)
        grown_bytes.append(status.st_size - synced.get(status.st_ino, 0))
        synced[status.st_ino] = status.st_size

    monkeypatch.setattr(os, "fsync", sync)
    keep(files := TableFiles(tmp_path, SECRET), built._replace(numbering=np.ones(extra_bytes, "B")))
    for path in tmp_path, tmp_path / "tables", tmp_path / "tables" / KEY:
        assert synced[path.stat().st_ino] == path.stat().st_size
    assert max(grown_bytes) <= 2 << 20
    assert files.read(KEY).numbering.sum() == extra_bytes


def test_a_whole_number_for_a_float_changes_neither_the_key_nor_the_stored_epoch():
    whole, decimal = (replace(RECORD, floor=each, accepted=(each, each)) for each in (0, 0.0))
    assert key_of(whole) == key_of(decimal)
    [one], [other] = (stored_together([each]).values() for each in (whole, decimal))
    assert (one.stored, json.encode(one)) == (other.stored, json.encode(other))


def test_tables_give_their_room_back_before_epochs_or_the_audit_lack_it(
    tmp_path, built, monkeypatch
):
    files, disk = TableFiles(tmp_path, SECRET), SimpleNamespace(total=100 << 30, free=2 << 30)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: disk)
    keep(files, built)
    assert files.read(KEY)
    for disk.free in (1200 << 20, (1536 << 20) + 100):  # too little to keep one, or to write one
        with pytest.raises(OSError, match="kept for epochs"):
            keep(files, built)
        assert not list(tmp_path.glob("tables/*"))


def test_the_key_covers_the_code_and_each_setting_but_not_the_history(tmp_path, monkeypatch):
    settings = {"budget": 0, "rank": 2, "alpha": 0.1, "cap": 0.5, "risk_parts": 2}
    settings |= {"rescored": 2, "calibration_digest": b"other"}
    assert KEY not in {key_of(replace(RECORD, **{name: new})) for name, new in settings.items()}
    assert key_of(replace(RECORD, number=9, parent=8, usual_size=3)) == KEY
    digests = {code_digest(tmp_path)}
    (tmp_path / "merge").mkdir()
    for name, content in (("rule.py", "a"), ("rule.py", "b"), ("_kernel.so", "a")):
        (tmp_path / "merge" / name).write_text(content)
        digests.add(code_digest(tmp_path))
    assert len(digests) == 4
    monkeypatch.setattr(building, "_CODE", digests.pop())
    assert key_of(RECORD) != KEY
