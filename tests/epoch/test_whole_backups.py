"""A backup is whole or says that it is not, overwrites nothing else, and can always be restored."""

import asyncio
import resource
import shutil
import signal
import subprocess
import sys
import zipfile
from pathlib import Path
from unittest import mock

import pytest

from concordance.epoch.store import Store
from concordance.errors import ConcordanceError
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus import backup as backup_module
from concordance.hub.consensus import lag_note
from concordance.hub.consensus.backup import back_up, restore
from concordance.hub.consensus.restored import RestoredEpochs
from concordance.hub.ledger.standing import StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.lab.chaos.sightings import client_of
from concordance.wire.messages import Order
from tests.clusters import calibrate, concordance, eventually
from tests.epoch.builders import make_calibration
from tests.epoch.world import simulate, story

SAMPLES = Path(__file__).parents[1] / "samples"


@pytest.fixture
def store(tmp_path):
    restore(store := Store(tmp_path / "data", "test"), SAMPLES / "backup-1.zip")
    return store


def give(folder, entries):
    orders = StandingOrders(folder)
    orders.merge(entries)
    orders.write(*orders.unwritten())


async def lose_disks(hubs):
    for hub in hubs:
        await hub.kill()
        shutil.rmtree(hub.folder)


@pytest.mark.long
@pytest.mark.parametrize("fault", ["cannot write", "is paused", "is stopped"])
def test_a_replica_that_can_leave_no_word_of_its_lag_is_warned_of(make_cluster, tmp_path, fault):
    cluster = make_cluster()
    calibrate(cluster, 200)
    eventually(lambda: cluster.status("hub-2").epoch)
    command = "hub", "backup", cluster.config_path("hub-2"), tmp_path
    assert concordance(*command).stderr == ""
    if fault == "cannot write":
        limit = 0, resource.RLIM_INFINITY
        resource.prlimit(cluster.processes["hub-2"].pid, resource.RLIMIT_FSIZE, limit)
    elif fault == "is paused":
        cluster.pause("hub-2")
    else:
        cluster.kill("hub-2")
    with client_of(cluster, "hub-0") as client:
        client.add_member("north")
    warned = concordance(*command).stderr
    cluster.kill("hub-2")
    assert "may have been behind" in warned


@pytest.mark.long
def test_a_backup_warns_of_one_absent_hub_until_that_is_back(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(), 200)
    cluster.wait_ready()
    command = "hub", "backup", cluster.config_path("hub-0"), tmp_path
    cluster.kill("hub-2")
    assert "hub-2, which may have answered alone" in " ".join(concordance(*command).stderr.split())
    cluster.restart("hub-2")
    eventually(lambda: not concordance(*command).stderr, limit_s=120)


def test_a_hub_that_sees_no_lag_clears_a_backups_note_only_after_catching_up(tmp_path):
    (note := tmp_path / lag_note.NOTE_FILE).write_text(lag_note._NO_REPLY)
    seen = []

    async def catch_up():
        seen.append(note.read_text())
        if len(seen) == 1:
            raise HubRefusal("not_saved", "no majority")

    async def main():
        orders = StandingOrders(tmp_path)
        keeping = asyncio.create_task(lag_note.keep_note(tmp_path, orders, lambda: None, catch_up))
        await asyncio.to_thread(eventually, lambda: not note.read_text())
        keeping.cancel()

    asyncio.run(main())
    assert seen == [lag_note._NO_REPLY] * 2


def test_a_damaged_backup_leaves_none_of_its_epochs_on_the_disk(tmp_path):
    data = bytearray((SAMPLES / "backup-1.zip").read_bytes())
    with zipfile.ZipFile(SAMPLES / "backup-1.zip") as archive:
        last = archive.infolist()[-1]
    assert last.filename.startswith("record-")
    data[last.header_offset + 30 + len(last.filename) + last.compress_size // 2] ^= 1
    (damaged := tmp_path / "damaged.zip").write_bytes(data)
    with pytest.raises(ConcordanceError):
        restore(store := Store(tmp_path / "data", "test"), damaged)
    assert not store.names()


@story()
async def test_a_backup_that_a_pruning_overtakes_holds_the_epoch_that_is_kept(world):
    a = world.hubs[0]
    await a.calibrate("first")
    await a.give({"member/north": "admin"})
    await asyncio.sleep(1)
    store = Store(a.copy_disk(), world.consortium.id)
    await a.calibrate("second")
    await a.prune(keep=1)
    await asyncio.sleep(1)

    def names():
        del store.names
        before = store.names()
        a.copy_disk()
        return before

    store.names = names
    made = back_up(store, target := a.folder.parent / "backup.zip")
    assert (made.epoch, made.gaps) == (2, [])
    await lose_disks(world.hubs)
    a.restore(target)
    for hub in world.hubs:
        hub.start()
    await world.agreed()
    assert a.epochs.active.calibration == make_calibration("second")


def test_a_garbled_note_of_the_lag_is_a_reason_to_warn(store):
    (store.folder.parent / lag_note.NOTE_FILE).write_bytes(b"\xff\xfe")
    assert lag_note.why_behind(store, is_only_replica=True)


def test_a_backup_is_refused_if_the_folder_of_confirmations_is_gone(store, tmp_path):
    (store.folder.parent / "behind").touch()  # as any hub that takes confirmations leaves it
    shutil.rmtree(store.folder.parent / "confirmations")
    with pytest.raises(ConcordanceError, match=r"confirmations/orders\.sqlite is missing"):
        back_up(store, tmp_path / "backup.zip")


def test_maps_too_large_for_one_file_are_restored_whole(store, tmp_path):
    folders = ".", "confirmations"
    entries = {f"member/{n}": Order(n, "x" * 50) for n in range(100)}
    for folder in folders:
        give(store.folder.parent / folder, entries)
    limits = {"orders.json": 1000, "confirmations.json": 1000}
    with mock.patch.dict(backup_module._LIMITS_BYTES, limits):
        back_up(store, tmp_path / "backup.zip")
        restore(Store(tmp_path / "empty", "test"), tmp_path / "backup.zip")
    assert [StandingOrders(tmp_path / "empty" / each).entries for each in folders] == [entries] * 2


def test_the_saved_sample_with_split_maps_opens(tmp_path):
    summaries = SummaryStore(tmp_path / "audit", tmp_path)
    restore(Store(tmp_path, "test"), SAMPLES / "backup-2-split.zip", summaries)
    assert len(StandingOrders(tmp_path).of("member")) == 40


def test_no_backup_is_written_that_a_restore_would_refuse(store, tmp_path):
    (folder := tmp_path / "backups").mkdir()
    with (
        mock.patch.dict(backup_module._LIMITS_BYTES, record=10),
        pytest.raises(ConcordanceError, match="a restore would refuse"),
    ):
        back_up(store, folder)
    assert not any(folder.iterdir())


def test_a_backup_overwrites_nothing(store, tmp_path):
    (config := tmp_path / "hub.toml").write_text('name = "hub-0"\n')
    back_up(store, earlier := tmp_path / "earlier.zip")
    (cut := tmp_path / "cut.zip").write_bytes(earlier.read_bytes()[:200])
    (link := tmp_path / "latest.zip").symlink_to(cut)
    for path in (config, earlier, cut, link, store.folder / "state"):
        before = path.read_bytes()
        with pytest.raises(ConcordanceError, match="name a new file, or a folder"):
            back_up(store, path)
        assert path.read_bytes() == before


def test_nor_a_file_that_appears_while_it_runs(store, tmp_path):
    target = tmp_path / "backup.zip"
    with pytest.raises(ConcordanceError, match="name a new file"):
        back_up(store, target, ask_again=lambda: target.write_text("another") and None)
    assert target.read_text() == "another"


def test_backups_to_a_folder_at_the_same_time_each_make_a_private_file(store, tmp_path):
    (folder := tmp_path / "backups").mkdir()
    back_up(store, folder, ask_again=lambda: back_up(store, folder) and None)
    made = [(zipfile.is_zipfile(each), each.stat().st_mode & 0o777) for each in folder.iterdir()]
    assert made == [(True, 0o600)] * 2


STOPPED_AT_THE_SYNC = """
import os, sys
from pathlib import Path
from unittest.mock import Mock
from concordance.cli.commands import backup
from concordance.epoch.store import Store
os.fsync = lambda _: os.kill(os.getpid(), int(sys.argv[3]))
settings, backup._book = Mock(), lambda _: Mock(consortium=Mock(hubs=[1]), answering=[])
backup._open = lambda _: (settings, Store(Path(sys.argv[1]), "test"), None)
backup.back_up_hub(None, sys.argv[2])
"""


@pytest.mark.parametrize("ending", [signal.SIGTERM, signal.SIGKILL])
def test_a_backup_that_is_stopped_leaves_no_stray_copy(store, tmp_path, ending):
    (folder := tmp_path / "backups").mkdir()
    words = store.folder.parent, folder / "hub.zip", str(int(ending))
    command = sys.executable, "-c", STOPPED_AT_THE_SYNC, *words
    assert subprocess.run(command, capture_output=True, check=False).returncode < 0
    assert len(list(folder.iterdir())) == (ending == signal.SIGKILL)
    back_up(store, folder / "hub.zip")
    assert [each.name for each in folder.iterdir()] == ["hub.zip"]


def test_a_report_overwrites_only_a_report(tmp_path):
    (config := tmp_path / "hub.toml").write_text('name = "hub-0"\n')
    done = concordance("evaluate", tmp_path / "test.jsonl", "--report", config, check=False)
    assert "is not a report" in done.stderr


@story()
async def test_p4_a_restore_on_the_surviving_disk_uses_no_number_again(world):
    a, b, c = world.hubs
    await a.calibrate("first")
    await world.agreed()
    await asyncio.sleep(1)
    b.back_up(backup := a.folder.parent / "backup.zip")
    await a.kill()
    lost = await b.calibrate("second")
    await lose_disks([b, c])
    for node in world.nodes:
        node.restart()
    a.restore(backup)
    for hub in world.hubs:
        hub.start()
    await world.agreed()
    assert (await a.calibrate("next")).record.number > lost.record.number


@story()
async def test_p3_a_restore_does_not_replace_the_epochs_that_were_made_after_a_loss(world):
    a = world.hubs[0]
    for index in range(4):
        await a.calibrate(f"old {index}")
    await a.prune(keep=1)
    await asyncio.sleep(1)
    a.back_up(backup := a.folder.parent / "backup.zip")
    await lose_disks(world.hubs)
    for node in world.nodes:
        node.restart()
    for known in (world.digests, world.orders, world.acknowledged):
        known.clear()  # a majority of disks is lost, so the promises start afresh
    world.highest_seen = 0
    for hub in world.hubs:
        hub.start()
    saved = [await a.calibrate(f"new {index}") for index in range(2)]
    await asyncio.sleep(1)
    await a.kill()
    assert "none of the backup's is restored" in a.restore(backup)[0].gaps[0]
    a.start()
    assert await world.agreed() == saved[-1].record
    await asyncio.sleep(5)
    assert all(hub.has(saved[0].record) and hub.numbers_on_disk() == [1, 2] for hub in world.hubs)


@pytest.mark.parametrize("wiped", [False, True])
def test_p3_a_restore_on_a_replica_that_lacks_a_fresh_calibration_leaves_it(tmp_path, wiped):
    async def main(world):
        a, b, c = world.hubs
        for index in range(4):
            await a.calibrate(f"old {index}")
        await a.prune(keep=1)
        await asyncio.sleep(1)
        a.back_up(backup := tmp_path / "backup.zip")
        await lose_disks(world.hubs)
        for node in world.nodes:
            node.restart()
        for known in (world.digests, world.orders, world.acknowledged):
            known.clear()  # a majority of disks is lost, so the promises start afresh
        world.highest_seen = 0
        for hub in world.hubs:
            hub.start()
        await asyncio.sleep(5)
        await (c if wiped else a).kill()
        fresh = [await b.calibrate(f"new {index}") for index in range(2)]
        if wiped:  # so that only the last replica that it hears from knows
            await lose_disks([a])
            world.cut(b)
            c.start()
            for node in world.nodes:
                node.restart()
        a.restore(backup)
        for _ in range(2):
            await a.restart()
            await asyncio.sleep(5)
        world.heal()
        assert await world.agreed() == fresh[-1].record
        await asyncio.sleep(5)
        for hub in world.hubs:
            assert hub.has(fresh[0].record) and hub.numbers_on_disk() == [1, 2]
            assert await hub.ask_as("admin") == 2
        assert not (a.folder / "restored").exists()

    simulate(main, tmp_path)


@pytest.mark.parametrize("wiped", [False, True])
def test_p3_a_late_node_does_not_let_a_restore_undo_a_fresh_calibration(tmp_path, wiped):
    async def main(world):
        a = world.hubs[0]
        for index in range(3):
            await a.calibrate(f"old {index}")
        await asyncio.sleep(1)
        a.back_up(backup := tmp_path / "backup.zip")
        late = next(node for node in world.nodes if not node.lies)
        world.cut(late)
        await lose_disks(world.hubs)
        for node in set(world.nodes) - {late}:
            node.restart()
        for known in (world.digests, world.orders, world.acknowledged):
            known.clear()  # a majority of disks is lost, so the promises start afresh
        world.highest_seen = 0
        for hub in world.hubs:
            hub.start()
        await asyncio.sleep(5)
        fresh = await a.calibrate("new")
        world.heal()
        await asyncio.sleep(5)
        await (lose_disks([a]) if wiped else a.kill())
        a.restore(backup)
        world.cut(a, world.hubs)  # so that it hears the nodes first
        a.start()
        await asyncio.sleep(5)
        world.heal()
        await asyncio.sleep(10)
        for hub in world.hubs:
            assert (await hub.epochs.newest()).record == fresh.record

    simulate(main, tmp_path)


@pytest.mark.parametrize("killed_after_ms", [0, 5, 10, 20, 40, 80])
def test_p3_a_restore_and_its_pruning_outlast_a_kill_at_the_start(tmp_path, killed_after_ms):
    async def main(world):
        a = world.hubs[0]
        saved = [await a.calibrate(f"old {index}") for index in range(2)]
        await a.prune(keep=1)
        await asyncio.sleep(1)
        a.back_up(backup := tmp_path / "backup.zip")
        await lose_disks(world.hubs)
        a.restore(backup)
        for hub in world.hubs:
            hub.start()
        await asyncio.sleep(killed_after_ms / 1000)
        await a.restart()
        assert await world.agreed() == saved[-1].record
        await asyncio.sleep(1)
        assert [await hub.ask_as("admin") for hub in world.hubs] == [2] * 3
        assert [hub.replication.archive.prunings["default"] for hub in world.hubs] == [2] * 3

    simulate(main, tmp_path)


def test_a_restore_makes_a_folder_that_only_its_owner_can_enter(store):
    assert store.folder.parent.stat().st_mode & 0o077 == 0


def test_the_saved_sample_of_epochs_that_wait_opens():
    restored = RestoredEpochs.beside(Store(SAMPLES / "restored-1", "test"))
    assert restored.state.settled.number == max(restored.entries).number == 2
    assert all(map(restored.place.is_sound, restored.names))


@story()
async def test_a_lost_epoch_is_no_longer_a_gap_once_it_would_have_been_pruned(world):
    a = world.hubs[0]
    await a.calibrate("first")
    await asyncio.sleep(1)
    a.back_up(backup := a.folder.parent / "backup.zip")
    await a.calibrate("second")
    await lose_disks(world.hubs)
    a.restore(backup)
    for hub in world.hubs:
        hub.start()
    await asyncio.sleep(5)
    await a.calibrate("next")
    await asyncio.sleep(1)
    gaps = a.back_up(backup.parent).gaps
    assert gaps == ["the backup lacks these epochs, as missing or damaged: 2"]
    await a.prune(keep=1)
    await asyncio.sleep(1)
    assert a.back_up(backup.parent).gaps == []


def test_a_disk_of_the_first_release_is_backed_up_with_its_orders(store, tmp_path):
    data, backup = store.folder.parent, tmp_path / "backup.zip"
    (data / "orders.sqlite").unlink()
    shutil.rmtree(data / "confirmations")
    shutil.copy(SAMPLES / "directives-1.json", data / "directives.json")
    gaps = back_up(store, backup, SummaryStore(data / "audit", data)).gaps
    assert any("directives.json" in gap for gap in gaps)
    restore(Store(tmp_path / "new", "test"), backup)
    assert StandingOrders(tmp_path / "new").quarantined == {"north"}
    (data / lag_note.NOTE_FILE).touch()  # a later release has run here, so that file is outdated
    with pytest.raises(ConcordanceError, match=r"orders\.sqlite is missing"):
        back_up(store, tmp_path)
