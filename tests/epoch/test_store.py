"""The files that a replica keeps, and backups of them."""

import hashlib
import os
import resource
import shutil
import stat
import tracemalloc
import zipfile
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from concordance.epoch import store as store_module
from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.state import Promise, State
from concordance.epoch.store import Damaged, DiskError, Store, calibration_name
from concordance.errors import ConcordanceError
from concordance.hub.audit.store import SummaryStore
from concordance.hub.consensus.backup import back_up, restore
from concordance.hub.ledger.standing import StandingOrders
from concordance.wire.messages import Order
from tests.epoch.builders import calibration_digest, make_calibration
from tests.epoch.world import simulate

SAMPLES = Path(__file__).parent.parent / "samples"
BACKUP = SAMPLES / "backup-1.zip"


@pytest.fixture
def store(tmp_path):
    store = Store(tmp_path / "data", "test")
    os.close(store.lock())
    return store


@pytest.mark.parametrize("questions", [0, 15, 16, 65, 70_000])
def test_a_calibration_encoded_in_pieces_has_the_bytes_of_one_encoded_whole(questions):
    calibration = make_calibration("é", questions, nodes=1)
    calibration = replace(calibration, extra=calibration.cutoff[:3], default_candidates=("a",))
    data = b"".join(encode_calibration(calibration))
    fields = msgspec.msgpack.decode(data)
    del fields["history"]  # which is encoded whole, though with a wider header than it needs
    assert all(b"".join(map(msgspec.msgpack.encode, each)) in data for each in fields.items())
    assert calibration_digest(calibration) == hashlib.sha256(data).digest()
    assert decode_calibration(data) == calibration


def test_p3_a_write_syncs_the_whole_file_then_renames_it_then_syncs_the_folder(store, monkeypatch):
    path, seen = store.folder / "state", []

    def fsync(descriptor):
        status = os.fstat(descriptor)
        seen.append(("folder" if stat.S_ISDIR(status.st_mode) else status.st_size, path.exists()))

    monkeypatch.setattr(os, "fsync", fsync)
    store.write_state(State(Promise(1, "run")))
    assert seen == [(path.stat().st_size, False), ("folder", True)]


def test_p3_a_write_that_does_not_fit_fails_and_leaves_the_old_state(store):
    store.write_state(State(Promise(1, "run")))
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (16, limits[1]))
    try:
        with pytest.raises(DiskError, match="File too large"):
            store.write_state(State(Promise(2, "run")))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert store.read_state() == State(Promise(1, "run"))
    assert [path.name for path in store.folder.iterdir()] == ["state"]


def test_a_blob_that_does_not_match_its_name_is_not_stored(store):
    with pytest.raises(Damaged):
        store.write(calibration_name(bytes(32)), [b"other bytes"])
    assert not list(store.folder.iterdir())


def test_a_second_hub_cannot_use_the_same_folder_nor_can_a_restore(store):
    lock = store.lock()
    for attempt in (store.lock, lambda: restore(store, BACKUP)):
        with pytest.raises(DiskError, match="a hub is running on it"):
            attempt()
    os.close(lock)


def test_another_consortiums_disk_or_backup_is_refused(store, tmp_path):
    store.write_state(State())
    with pytest.raises(DiskError, match="belongs to another consortium"):
        Store(store.folder.parent, "other").read_state()
    other = Store(tmp_path / "other", "other")
    with pytest.raises(DiskError, match="belongs to another consortium"):
        restore(other, BACKUP)
    assert not list(other.folder.iterdir())


def test_a_later_format_is_refused_and_not_taken_for_damage(store, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(store_module, "FORMAT_VERSION", 2)
        store.write_state(State())
    with pytest.raises(DiskError, match="has format 2, not 1"):
        store.read_state()


@pytest.mark.parametrize("source", ["disk", "backup"])
def test_format_1_is_still_served(tmp_path, source):
    if source == "disk":
        shutil.copytree(SAMPLES / "epochs-1", tmp_path / "hub-0" / "epochs")
    else:
        restore(Store(tmp_path / "hub-0", "test"), BACKUP)

    async def main(world):
        assert (await world.agreed()).number == 2
        assert await world.hubs[0].ask() == 2
        cases = (await world.hubs[0].epochs.load(1)).calibration.cutoff
        assert [e.asked for e in cases] == [e.asked for e in make_calibration("first").cutoff]

    simulate(main, tmp_path, hubs=1)


@pytest.mark.parametrize("step", [29, pytest.param(3, marks=pytest.mark.long)])
def test_a_cut_or_flipped_backup_is_refused_or_restored_whole(store, tmp_path, step, monkeypatch):
    monkeypatch.setattr("time.time", lambda: 1_800_000_000)  # a restore reads the clock
    whole, path = BACKUP.read_bytes(), tmp_path / "backup.zip"
    reference = Store(tmp_path / "reference", "test")
    restore(reference, BACKUP)
    refused = 0
    for at in range(0, len(whole), step):
        for data in (whole[:at], whole[:at] + bytes([whole[at] ^ 0x55]) + whole[at + 1 :]):
            path.write_bytes(data)
            shutil.rmtree(store.folder)
            try:
                restore(store, path)
            except ConcordanceError:
                refused += 1
                assert not (store.folder / "state").exists()
            else:
                assert (store.read_state(), store.names()) == (
                    reference.read_state(),
                    reference.names(),
                )
    assert refused > len(whole) // step


def test_a_file_that_is_no_backup_is_refused(store, tmp_path):
    with pytest.raises(ConcordanceError, match="No such file"):
        restore(store, tmp_path / "absent.zip")
    with zipfile.ZipFile(tmp_path / "other.zip", "w") as archive:
        archive.writestr("notes.txt", "text")
    with pytest.raises(Damaged, match="not a hub's backup"):
        restore(store, tmp_path / "other.zip")


@pytest.mark.parametrize("lies_about_size", [False, True])
@pytest.mark.parametrize("name", ["state", "orders.json"])
def test_a_backup_that_unpacks_to_too_much_is_refused_in_little_memory(
    store, tmp_path, name, lies_about_size
):
    path = tmp_path / "backup.zip"
    with zipfile.ZipFile(BACKUP) as sound, zipfile.ZipFile(path, "w", 8, compresslevel=1) as bomb:
        for each in sound.namelist():
            with bomb.open(each, "w") as member:
                member.writelines([b" " * 2**20] * 257 if each == name else [sound.read(each)])
        if lies_about_size:
            bomb.getinfo(name).file_size = 100
        bomb.comment = sound.comment
    tracemalloc.start()
    try:
        with pytest.raises(Damaged, match="CRC" if lies_about_size else "more than its limit"):
            restore(store, path)
        assert tracemalloc.get_traced_memory()[1] < 2**20
    finally:
        tracemalloc.stop()


def test_a_backup_names_damaged_history_and_refuses_a_damaged_active_epoch(store, tmp_path):
    target = tmp_path / "backup.zip"
    with pytest.raises(ConcordanceError, match="nothing to back up"):
        back_up(store, target)
    restore(store, BACKUP)
    first, second = sorted(store.folder.glob("record-*"))
    assert back_up(store, target).gaps == []
    first.write_bytes(b"")
    assert back_up(store, tmp_path).gaps == [
        "the backup lacks these epochs, as missing or damaged: 1"
    ]
    good = target.read_bytes()
    second.write_bytes(b"")
    with pytest.raises(Damaged, match="no sound copy of epoch 2"):
        back_up(store, tmp_path / "later.zip")
    assert target.read_bytes() == good and not (tmp_path / "later.zip").exists()


@pytest.mark.parametrize("kind", ["record", "calibration"])
def test_a_past_epoch_that_was_deleted_by_hand_is_named_at_backup_and_at_restore(
    store, tmp_path, kind
):
    restore(store, BACKUP)
    first = min(store.folder.glob("record-*"))
    record = msgspec.msgpack.decode(first.read_bytes())
    calibration = store.folder / calibration_name(record["calibration_digest"])
    (first if kind == "record" else calibration).unlink()
    made = back_up(store, target := tmp_path / "backup.zip")
    assert made.gaps == ["the backup lacks these epochs, as missing or damaged: 1"]
    assert restore(Store(tmp_path / "empty", "test"), target) == (made, 2)


@pytest.mark.parametrize("name", ["orders.sqlite", "audit/summaries.sqlite"])
@pytest.mark.parametrize("harm", ["deleted", "emptied", "cut", "overwritten"])
def test_a_backup_is_refused_if_its_orders_or_summaries_are_harmed(store, tmp_path, name, harm):
    data_dir, target = store.folder.parent, tmp_path / "backup.zip"
    summaries = SummaryStore(data_dir / "audit", data_dir)
    restore(store, SAMPLES / "backup-2.zip", summaries)
    (data_dir / "behind").touch()  # as any hub leaves it
    assert back_up(store, target, summaries) == (2, 1, 12, [])
    good, whole = target.read_bytes(), (path := data_dir / name).read_bytes()
    path.unlink()
    if harm != "deleted":
        sizes = {"emptied": 0, "cut": len(whole) // 2, "overwritten": len(whole) // 2}
        path.write_bytes(whole[: sizes[harm]].ljust(len(whole) * (harm == "overwritten"), b"x"))
    with pytest.raises(ConcordanceError, match=name):
        back_up(store, tmp_path / "later.zip", summaries)
    assert not (tmp_path / "later.zip").exists()
    assert target.read_bytes() == good


def test_a_restore_neither_drops_summaries_nor_hides_that_an_old_backup_has_none(store):
    with pytest.raises(ConcordanceError, match=r"configure \[audit\]"):
        restore(store, SAMPLES / "backup-2.zip")
    assert not (store.folder / "state").exists()
    assert "no audit summaries" in restore(store, BACKUP)[0].gaps[0]


def test_a_restore_brings_back_revocations_and_undoes_no_later_order(store, tmp_path):
    def give(data_dir, kind, name, value):
        orders = StandingOrders(data_dir)
        orders.merge({f"{kind}/{name}": Order(len(orders.log) + (value is None), value)})
        orders.write(*orders.unwritten())

    data_dir, target = store.folder.parent, tmp_path / "backup.zip"
    restore(store, BACKUP)
    give(data_dir, "revocation", "1234", "stolen")
    give(data_dir, "quarantine", "hospital-00", "hacked")
    back_up(store, target)
    give(data_dir, "quarantine", "hospital-00", None)
    restore(store, target)
    assert not StandingOrders(data_dir).quarantined
    restore(Store(tmp_path / "empty", "test"), target)
    assert StandingOrders(tmp_path / "empty").of("revocation") == {"1234": "stolen"}
