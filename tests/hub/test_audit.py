import asyncio
import errno
import os
import random
import re
import shutil
import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

from concordance.durable import write_durably
from concordance.hub.answering import audit_files
from concordance.hub.answering.audit import Audit
from concordance.hub.answering.audit_files import find_entry
from concordance.hub.config import AuditConfig
from concordance.wire.api import AuditEntry

DISK_BYTES = 2 << 20


def answer_id(number):
    return f"hub-0-{1000 + number:x}-00"


def audit_in(folder, **retention):
    return Audit(AuditConfig(folder, **retention), b"secret", folder)


def record(audit, *numbers, reply_bytes=4):
    for number in numbers:
        replies = [random.Random(number).randbytes(reply_bytes), None]
        entry = AuditEntry(
            answer_id(number),
            1000 + number,
            "ward",
            3,
            "ab",
            audit.hash_question("why"),
            ["a", "b"],
            replies,
            [0],
        )
        audit.add(entry)
    asyncio.run(audit.flush())


def found(folder, numbers):
    return [number for number in numbers if find_entry(folder, answer_id(number))]


def test_files_rotate_and_only_the_oldest_go(tmp_path):
    audit = Audit(AuditConfig(tmp_path, file_bytes=50, files=2), b"secret", tmp_path)
    for number in range(4):
        record(audit, number)
    assert found(tmp_path, range(4)) == [2, 3]


def test_a_search_opens_only_the_files_of_its_time_and_the_newest(tmp_path, monkeypatch):
    audit = audit_in(tmp_path, file_bytes=50)
    for number in range(20):
        record(audit, 2 * number)
    opened, blocks = set(), audit_files._blocks
    monkeypatch.setattr(audit_files, "_blocks", lambda path: opened.add(path.stem) or blocks(path))
    assert found(tmp_path, [6, 7]) == [6]
    assert opened == {"00000004", "00000020"}

    (tmp_path / "spans").unlink()  # as in a folder that 0.1.0 wrote
    assert found(tmp_path, [7]) == []
    opened.clear()
    assert found(tmp_path, [6, 7]) == [6]
    assert opened == {"00000004", "00000020"}


@pytest.mark.parametrize("spans", ["kept", "lost", "damaged", "of other files"])
def test_every_answer_is_found_though_the_clock_jumped(tmp_path, spans):
    def write(folder, *runs):
        for run in runs:
            audit = audit_in(folder)
            for number in run:
                record(audit, number)

    write(tmp_path, [50, 3, 51], [52, 900], [10, 11], [4, 53])
    if spans == "lost":
        (tmp_path / "spans").unlink()
    elif spans == "damaged":
        content = (tmp_path / "spans").read_bytes()
        (tmp_path / "spans").write_bytes(content[:20] + bytes([content[20] ^ 1]) + content[21:])
    elif spans == "of other files":
        write(tmp_path / "other", [700], [701], [702], [703])
        shutil.copy(tmp_path / "other" / "spans", tmp_path)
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
    assert audit.alert == "disk full; 1 answers wait in memory, of at most 20,000"
    assert asyncio.run(audit.find(answer_id(0))).caller == "ward"
    record(audit, 1)
    assert (audit.alert, found(tmp_path, range(2))) == (None, [0, 1])


def test_the_questions_hash_depends_on_the_secret(tmp_path):
    for number, secret in enumerate([b"one", b"two", b"one"]):
        record(Audit(AuditConfig(tmp_path), secret, tmp_path), number)
    first, second, third = (find_entry(tmp_path, answer_id(n)).question_hash for n in range(3))
    assert first == third != second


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


@pytest.fixture(params=["mounted", "imitated"])
def small_disk(request, tmp_path, monkeypatch):
    """A folder that holds `DISK_BYTES`. Any user can run the imitation."""
    if request.param == "mounted":
        command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", tmp_path]
        if not shutil.which("mount") or subprocess.run(command, capture_output=True).returncode:
            pytest.skip("this user can't mount a file system")
        yield tmp_path
        subprocess.run(["umount", tmp_path], check=True)
        return

    def usage(path=None):
        used = sum(each.stat().st_size for each in tmp_path.iterdir())
        return SimpleNamespace(total=DISK_BYTES, free=DISK_BYTES - used)

    def fsync(descriptor):
        if usage().free < 0:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    monkeypatch.setattr("shutil.disk_usage", usage)
    monkeypatch.setattr("os.fsync", fsync)
    yield tmp_path


def test_the_record_leaves_room_for_an_epoch_and_a_stop_saves_what_waits(small_disk):
    audit = audit_in(small_disk)
    for number in range(45):
        record(audit, number, reply_bytes=DISK_BYTES // 64)
    waiting = 45 - len(found(small_disk, range(45)))
    assert waiting and f"kept for epochs; {waiting} answers wait in memory" in audit.alert
    write_durably(small_disk / "epoch", bytes(DISK_BYTES * 2 // 5))
    (small_disk / "epoch").unlink()
    asyncio.run(audit.close())
    assert len(found(small_disk, range(45))) == 45


def test_the_alert_clears_once_there_is_room_and_the_losses_stay_counted(small_disk):
    audit = audit_in(small_disk)
    (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free))
    record(audit, *range(20_005))
    assert audit.alert
    (small_disk / "other").unlink()
    audit._writer.append = lambda *block: None  # this disk could never hold so many
    asyncio.run(audit.flush())
    assert (audit.alert, audit.lost) == (None, 5)


def test_on_a_full_disk_every_answer_is_recorded_or_counted_in_the_log(small_disk, caplog):
    audit = audit_in(small_disk)
    record(audit, *range(10))
    (small_disk / "other").write_bytes(bytes(shutil.disk_usage(small_disk).free))
    record(audit, *range(10, 22_489))
    assert audit.alert.endswith(
        "20,000 answers wait in memory, of at most 20,000; 2,479 answers went unrecorded"
    )
    asyncio.run(audit.close())
    assert found(small_disk, range(20)) == list(range(10))
    assert re.findall(r"(\d+) answers went unrecorded, from (\S+) to (\S+);", caplog.text) == [
        ("2479", answer_id(20_010), answer_id(22_488)),
        ("20000", answer_id(10), answer_id(20_009)),
    ]


def test_failed_writes_leave_nothing_behind_that_pushes_out_old_files(small_disk, monkeypatch):
    monkeypatch.setattr(
        "concordance.hub.answering.audit_files._ROOM_FOR_EPOCHS_BYTES", -DISK_BYTES * 9
    )
    audit = audit_in(small_disk, files=2)
    record(audit, 0, reply_bytes=DISK_BYTES * 3 // 4)
    for number in range(1, 5):
        record(audit, number, reply_bytes=DISK_BYTES // 2)
    assert audit.alert.startswith("No space left on device; 4 answers wait")
    assert found(small_disk, range(5)) == [0]
