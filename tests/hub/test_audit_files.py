"""The files in which a hub keeps the replies behind answers."""

import asyncio
import random
import shutil
from pathlib import Path

import msgspec
import pytest

from concordance.durable import write_durably
from concordance.hub.audit import entries as audit_files
from concordance.hub.audit.blocks import summary_of
from concordance.hub.audit.entries import Entries, find_entry
from concordance.hub.audit.frames import Frames, lots_of
from concordance.hub.audit.journal_file import FORMAT, journal_files
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry
from tests.hub.conftest import DISK_BYTES


def answer_id(number):
    return f"hub-0-{1000 + number:x}-00"


def audit_in(folder, **retention):
    return Entries(AuditConfig(folder, **retention), folder)


def record(audit, *numbers, reply_bytes=4, journal=None):
    """Ends a file of the journal with these, and deletes the files that may then go.

    `journal` is another folder for those files, where a test's disk is too full to take them.
    """
    pending = []
    for number in numbers:
        replies = [random.Random(number).randbytes(reply_bytes), None]
        entry = AuditEntry(
            answer_id(number),
            1000 + number,
            "ward",
            3,
            "ab",
            "cd",
            ["a", "b"],
            replies,
            [0],
        )
        pending.append((b"", summary_of(entry, [])))
        pending[-1][1].entry = msgspec.msgpack.encode(entry)
    folder = journal or audit._config.folder
    if numbers:
        (folder / f"{numbers[0]:05}.pending").write_bytes(FORMAT + Frames().of(lots_of(pending)))
    for path in asyncio.run(audit.take_from(journal_files(folder))):
        path.unlink()


def found(folder, numbers):
    return [number for number in numbers if find_entry(folder, answer_id(number))]


def test_files_rotate_and_only_the_oldest_go(tmp_path):
    audit = audit_in(tmp_path, file_bytes=50, files=2)
    for number in range(4):
        record(audit, number)
    assert found(tmp_path, range(4)) == [2, 3]


@pytest.mark.parametrize("restarts", [False, True])
def test_files_that_are_moved_away_and_back_replace_no_later_one(tmp_path, restarts):
    folder, archive = tmp_path / "audit", tmp_path / "archive"
    record(audit := audit_in(folder), 0)
    folder.rename(archive)
    folder.mkdir()
    record(audit_in(folder) if restarts else audit, 1)
    for path in archive.iterdir():
        path.replace(folder / path.name)
    assert found(folder, range(2)) == [0, 1]
    record(audit_in(folder, files=2), 2)
    assert found(folder, range(3)) == [1, 2]


def test_files_with_counted_names_are_the_oldest(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "samples/audit-1", tmp_path, dirs_exist_ok=True)
    record(audit_in(tmp_path, files=2), 1)
    assert found(tmp_path, range(2)) == [0, 1]
    record(audit_in(tmp_path, files=2), 2)
    assert found(tmp_path, range(3)) == [1, 2]


def test_a_search_reads_through_no_file_twice(tmp_path, monkeypatch):
    audit = audit_in(tmp_path, file_bytes=50)
    for number in range(20):
        record(audit, 2 * number)
    read, entries_in = [], audit_files.entries_in
    monkeypatch.setattr(audit_files, "entries_in", lambda *at: read.append(at) or entries_in(*at))
    audit_files._span_of.cache_clear()
    assert found(tmp_path, [6]) == [6]
    assert audit_files._span_of.cache_info().misses == 1
    assert found(tmp_path, [7, 9]) == []
    assert audit_files._span_of.cache_info().misses == 20
    assert [path for path, _ in read] == [audit_files.files_in(tmp_path)[3]]


def test_every_answer_is_found_though_the_clock_jumped(tmp_path):
    for run in [50, 3, 51], [52, 900], [10, 11], [4, 53]:
        audit = audit_in(tmp_path)
        for number in run:
            assert found(tmp_path, [number]) == []
            record(audit, number)
    assert found(tmp_path, [*range(60), 900]) == [3, 4, 10, 11, 50, 51, 52, 53, 900]


def test_a_torn_block_loses_nothing_before_or_after_it(tmp_path):
    audit = audit_in(tmp_path)
    record(audit, 0)
    record(audit, 1)
    [path] = tmp_path.iterdir()
    path.write_bytes(path.read_bytes()[:-9])
    record(audit_in(tmp_path), 2)
    assert found(tmp_path, range(3)) == [0, 2]


def test_entries_wait_out_a_failing_disk(tmp_path, monkeypatch):
    def fail(descriptor):
        raise OSError("disk full")

    audit = audit_in(tmp_path)
    with monkeypatch.context() as patch:
        patch.setattr("os.fsync", fail)
        record(audit, 0)
    assert audit.problem == "disk full; new replies wait in the journal"
    assert asyncio.run(audit.find(answer_id(0))).caller == "ward"
    record(audit, 1)
    assert (audit.problem, found(tmp_path, range(2))) == (None, [0, 1])


def test_format_1_opens():
    entry = find_entry(Path(__file__).parents[1] / "samples" / "audit-1", answer_id(0))
    assert (entry.caller, entry.epoch, entry.replies) == ("ward", 3, [b"\0\4\0\0", None])


def test_retention_goes_by_size_however_often_the_hub_restarts(tmp_path):
    for number in range(8):
        record(audit_in(tmp_path, keep_bytes=3_000), number, reply_bytes=1_000)
    assert found(tmp_path, range(8)) == [4, 5, 6, 7]
    for number in range(8, 10):
        record(audit_in(tmp_path, keep_bytes=3_000), number)
    assert found(tmp_path, range(10)) == [5, 6, 7, 8, 9]


def test_a_hub_with_no_stated_retention_deletes_nothing(tmp_path):
    audit = audit_in(tmp_path, file_bytes=50)
    for number in range(20):
        record(audit, number)
    assert len(found(tmp_path, range(20))) == 20


def test_the_record_leaves_room_for_an_epoch_and_a_stop_saves_what_waits(small_disk):
    audit = audit_in(small_disk)
    for number in range(45):
        record(audit, number, reply_bytes=DISK_BYTES // 64)
    waiting = 45 - len(found(small_disk, range(45)))
    assert waiting and f"kept for epochs; the replies of {waiting} answers wait" in audit.problem
    assert all(asyncio.run(audit.find(answer_id(number))) for number in range(45))
    write_durably(small_disk / "epoch", bytes(DISK_BYTES * 2 // 5))
    (small_disk / "epoch").unlink()
    asyncio.run(audit.close())
    assert len(found(small_disk, range(45))) == 45


def test_replies_wait_for_room_up_to_a_limit(small_disk, tmp_path_factory):
    audit, journal = audit_in(small_disk), tmp_path_factory.mktemp("journal")
    (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free))
    record(audit, *range(20_005), journal=journal)
    assert "20,000 answers wait" in audit.problem
    assert journal_files(journal) == []
    (small_disk / "other").unlink()
    record(audit, journal=journal)
    assert (audit.problem, found(small_disk, [0, 19_999, 20_000])) == (None, [0, 19_999])


def test_failed_writes_leave_nothing_behind_that_pushes_out_old_files(
    small_disk, monkeypatch, tmp_path_factory
):
    monkeypatch.setattr("concordance.epoch.store._ROOM_BYTES", -DISK_BYTES * 9)
    audit, journal = audit_in(small_disk, files=2), tmp_path_factory.mktemp("journal")
    record(audit, 0, reply_bytes=DISK_BYTES * 3 // 4, journal=journal)
    for number in range(1, 5):
        record(audit, number, reply_bytes=DISK_BYTES // 2, journal=journal)
    assert audit.problem == "No space left on device; new replies wait in the journal"
    assert (found(small_disk, range(5)), found(journal, range(5))) == ([0], [1, 2, 3, 4])


def test_failed_writes_beside_the_journal_push_out_no_old_file(small_disk, monkeypatch):
    monkeypatch.setattr("concordance.epoch.store._ROOM_BYTES", -DISK_BYTES * 9)
    audit = audit_in(small_disk, files=2)
    record(audit, 0, reply_bytes=DISK_BYTES * 3 // 8)
    record(audit, 1, reply_bytes=DISK_BYTES // 2)
    for _ in range(4):
        record(audit)
    assert audit.problem == "No space left on device; new replies wait in the journal"
    assert found(small_disk, range(2)) == [0, 1]
    journal_files(small_disk)[0].unlink()
    assert found(small_disk, range(2)) == [0]
