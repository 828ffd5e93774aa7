"""The journal on its native thread, with a real loop and real files."""

import asyncio
import errno
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from concordance.hub import disk
from concordance.hub.audit.appender import MOST_ORDERS, Appender
from concordance.hub.audit.blocks import StoredSummary
from concordance.hub.audit.frames import Frames, lots_of, pending_of
from concordance.hub.audit.journal import Journal
from concordance.hub.audit.journal_file import JournalFile, journal_files, read
from tests.shims import KEEPING_SYNCED_BYTES, preloading

CATALOGUES = [bytes([number]) * 5_000 for number in range(20)]


def pending(number, catalogue=b"", size_bytes=10):
    entry = random.Random(number).randbytes(size_bytes)
    return [(catalogue, StoredSummary(f"id-{number}", number, "a", 1, b"", [1], [], entry=entry))]


def add(journal, some, synced):
    journal.add(lots_of(some), len(some), lambda: synced.extend(some))


def on_disk(folder):
    found = (each for path in journal_files(folder) for each in read(path))
    return sorted(found, key=lambda each: each[1].time_ms)


def test_every_write_is_in_its_file_by_the_time_that_it_is_reported(tmp_path):
    async def main():
        journal, dice, given, synced = Journal(tmp_path, tmp_path, int), random.Random(1), [], []
        for number in range(600):
            some = pending(number, dice.choice(CATALOGUES[:3]), dice.choice([9, 6_000, 200_000]))
            given += some
            add(journal, some, synced)
            if number % (3 * MOST_ORDERS) == 0:
                await asyncio.sleep(0.01)
                reported = len(synced)
                assert on_disk(tmp_path)[:reported] == synced[:reported]
        await journal.end_files()
        assert synced == given == on_disk(tmp_path)

    asyncio.run(main())


async def cut_the_power_at_each_report(folder, synced_folder):
    """Runs under the shim, since no mock reaches the thread."""
    journal, dice, reported, lost = Journal(folder, folder, int), random.Random(3), [], []

    def report(some):
        reported.extend(some)
        lost.extend(each for each in some if each not in on_disk(synced_folder))

    for number in range(100):
        some = pending(number, size_bytes=dice.choice([9, 6_000]))
        journal.add(lots_of(some), 1, lambda some=some: report(some))
        await asyncio.sleep(dice.choice([0, 0.002]))
    await journal.end_files()
    assert (len(reported), len(lost)) == (100, 0)


def test_a_power_cut_loses_no_write_that_the_real_thread_has_reported(tmp_path):
    for each in (folders := [tmp_path / "data", tmp_path / "synced"]):
        each.mkdir()
    code = "from tests.hub.test_audit_writer import *\n"
    code += "asyncio.run(cut_the_power_at_each_report(*map(Path, sys.argv[1:])))"
    shim = preloading(KEEPING_SYNCED_BYTES, tmp_path) | {"SYNCED": str(folders[1])}
    root = Path(__file__).parents[2]
    subprocess.run([sys.executable, "-c", code, *folders], env=shim, cwd=root, check=True)


def test_a_failed_write_hides_no_later_one_from_a_reader(tmp_path):
    async def main():
        journal, synced = Journal(tmp_path, tmp_path, int), []

        async def write(*numbers):
            for number in numbers:
                add(journal, pending(number, CATALOGUES[min(number, 1)]), synced)
            while journal._unsynced or journal._growing:
                await asyncio.sleep(0.001)

        await write(0)
        file = journal._file
        sound = os.dup(file.descriptor)
        with file.path.open() as unwritable:
            os.dup2(unwritable.fileno(), file.descriptor)
        await write(1, 2)
        assert os.strerror(errno.EBADF) in journal.problem
        os.dup2(sound, file.descriptor)
        os.close(sound)
        await write(3, 4)
        assert [each.time_ms for _, each in synced] == [0, 3, 4]
        assert on_disk(tmp_path) == synced

    asyncio.run(main())


def test_a_write_is_watched_and_counts_only_with_its_sync(tmp_path):
    async def main():
        appender, errors = Appender(), asyncio.Queue()
        for each in unsyncable, file:
            appender.append(each.fileno(), b"abc", 2, errors.put_nowait)
        assert appender in disk._since_s
        assert [bool(await errors.get()) for _ in range(2)] == [True, False]
        assert appender not in disk._since_s

    with Path(os.devnull).open("wb") as unsyncable, (tmp_path / "file").open("wb") as file:
        asyncio.run(main())
    assert (tmp_path / "file").read_bytes() == b"\0\0abc"


@pytest.mark.parametrize(("catalogues", "recalls"), [(4, True), (20, True), (4, False)])
def test_catalogues_that_interleave_go_once_if_they_are_few(catalogues, recalls):
    dice = random.Random(2)
    given = [e for n in range(200) for e in pending(n, dice.choice(CATALOGUES[:catalogues]))]
    writer, reader = Frames(recalls=recalls), Frames()
    sent = [writer.of(lots_of([each])) for each in given]
    assert [each for data in sent for each in pending_of(reader.lots_in(data))] == given
    assert (sum(len(data) > 5_000 for data in sent) == 4) == (catalogues == 4 and recalls)


def test_the_sample_of_the_format_opens():
    found = read(Path(__file__).parents[1] / "samples/summaries-2.pending")
    assert list(found) == [e for n in range(4) for e in pending(n, [b"one", b"two"][n % 2])]


def test_making_room_does_not_use_up_the_disks_report_of_a_lost_write(tmp_path, monkeypatch):
    """Linux tells each opening of a file once that a write has failed, at its next sync."""
    told = set()

    def sync(descriptor):
        if descriptor not in told:
            told.add(descriptor)
            raise OSError(errno.EIO, os.strerror(errno.EIO))

    file = JournalFile(tmp_path, 0)
    file.make_room(0, 4096, True, lambda size_bytes: None)
    os.pwrite(file.descriptor, b"an answer's record", 0)
    monkeypatch.setattr(os, "fdatasync", sync)
    with pytest.raises(OSError):
        file.make_room(4096, 8192, True, lambda size_bytes: None)
    with pytest.raises(OSError):
        os.fdatasync(file.descriptor)
    os.lseek(file.descriptor, 7, os.SEEK_SET)  # a mere copy of the descriptor would move too
    assert sorted(os.lseek(each, 0, os.SEEK_CUR) for each in told) == [0, 7]
