"""Files are real. Syncs, locks and power cuts are simulated.

A sync takes a seeded time, and notes what a power cut must spare: a file's bytes, or a folder's
names. Whatever else has changed may be kept, lost or torn. SQLite syncs where Python can't see it,
so its files stay as last committed.
"""

import errno
import fcntl
import os
import shutil
import sqlite3
import stat
from contextlib import suppress
from functools import partial
from pathlib import Path
from time import time as real_time

from tests import unsynced
from tests.simulation.machine.scheduler import world

_POLL_S = 0.01
_DAY_S = 86_400
_KEPT, _TORN = 0.25, 0.25  # the chances, for what was not synced
_MOST_OPEN = 500
_BESIDE_SQLITE = "-wal", "-shm", "-journal"
_flock = fcntl.flock
_disks = {}  # by host
_flocks = {}  # by descriptor: who locked it last, and which file it was then
_lockfs = {}  # by file: the process


def _is_sqlite(path):
    with suppress(OSError), path.open("rb") as file:
        return path.name.endswith(_BESIDE_SQLITE) or file.read(6) == b"SQLite"
    return False


class Disk:
    """What is sure to be in a folder after a power cut. It begins as all that is there now."""

    def __init__(self, host, folder):
        self._folder, self._open, self._saved = folder, {}, {}  # both by inode
        if former := _disks.get(host):
            former._forget(set(former._open))
        _disks[host] = self
        folder.mkdir(0o700, parents=True, exist_ok=True)
        for path in (folder, *folder.rglob("*")):
            self._save(self._hold(path))

    def note_sync(self, descriptor):
        if (path := Path(f"/proc/self/fd/{descriptor}").readlink()).is_relative_to(self._folder):
            with suppress(FileNotFoundError):  # one with no name is lost in any case
                self._save(self._hold(path))
        if len(self._open) > _MOST_OPEN:
            named = {n for e in self._saved.values() if isinstance(e, dict) for n in e.values()}
            self._forget({n for n, e in self._open.items() if not os.fstat(e).st_nlink} - named)

    def cut_power(self, by_chance):
        """Call it once the host's processes are dead. Unless `by_chance`, it spares nothing."""
        self._luck = world.dice.random if by_chance else lambda: 1.0
        left = dict(self._left_of(self._folder, self._hold(self._folder)))
        for path in sorted(self._folder.rglob("*")):
            if path not in left and path.exists():
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path, (content, status) in left.items():
            if stat.S_ISDIR(status.st_mode):
                path.mkdir(stat.S_IMODE(status.st_mode), exist_ok=True)
            elif content is not None and not (path.exists() and path.read_bytes() == content):
                path.write_bytes(content)
                path.chmod(stat.S_IMODE(status.st_mode))
                os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))

    def _left_of(self, path, inode):
        status, now = os.fstat(self._open[inode]), self._read(inode)
        if isinstance(now, dict):
            yield path, (None, status)
            saved = self._saved.get(inode, {})
            names = now if now == saved or self._luck() < _KEPT else saved
            names = {name: e for name, e in names.items() if not name.endswith(_BESIDE_SQLITE)}
            names |= {name: e for name, e in now.items() if _is_sqlite(path / name)}
            for name in sorted(names):
                yield from self._left_of(path / name, names[name])
        elif _is_sqlite(path):
            yield path, (None, status)
        elif now == (saved := self._saved.get(inode, b"")) or (luck := self._luck()) < _KEPT:
            yield path, (now, status)
        else:
            reached = int(world.dice.random() * len(now)) if luck < _KEPT + _TORN else 0
            yield path, (now[:reached] + saved[reached:], status)

    def _hold(self, path):
        """While it is open, no other file can get its number."""
        if (inode := path.stat().st_ino) not in self._open:
            self._open[inode] = os.open(path, os.O_PATH)  # which no lock of SQLite's notices
        return inode

    def _read(self, inode):
        path = Path(f"/proc/self/fd/{self._open[inode]}")
        if path.is_dir():
            return {each.name: self._hold(each) for each in path.iterdir() if each.exists()}
        return path.read_bytes()

    def _save(self, inode):
        self._saved[inode] = self._read(inode)

    def _forget(self, inodes):
        for inode in inodes:
            os.close(self._open.pop(inode))
            self._saved.pop(inode, None)


def _sync(descriptor):
    host = world.process.host
    world.sleep(world.dice.expovariate(1 / host.sync_s))
    while host.disk_fault == "hang":
        world.sleep(10 * _POLL_S)
    if host.disk_fault:
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    if abs(os.fstat(descriptor).st_mtime - real_time()) < _DAY_S:  # some dates are sent to peers
        os.utime(descriptor, (world.wall_s(), world.wall_s()))
    for disk in [_disks[host]] if host in _disks else _disks.values():
        disk.note_sync(descriptor)


def _lock_whole(file, operation):
    """The kernel's own lock, which tells descriptors apart. A process's end must undo it."""
    descriptor = file if isinstance(file, int) else file.fileno()
    while True:
        try:
            _flock(descriptor, operation | fcntl.LOCK_NB)
            break
        except BlockingIOError:
            if operation & fcntl.LOCK_NB:
                raise
            world.sleep(_POLL_S)
    _flocks[descriptor] = held = world.process, os.fstat(descriptor).st_ino
    if world.process is not world.root:
        world.process.at_end.append(partial(_unlock, descriptor, held))


def _unlock(descriptor, held):
    with suppress(OSError):
        if _flocks[descriptor] is held and os.fstat(descriptor).st_ino == held[1]:
            _flock(descriptor, fcntl.LOCK_UN)


def _lock_for_process(descriptor, command, length):
    holder = _lockfs.get(inode := os.fstat(descriptor).st_ino)
    if holder and holder is not world.process and holder.status is None:
        raise BlockingIOError(errno.EAGAIN, "another process holds the lock")
    if command != os.F_TEST:
        _lockfs[inode] = None if command == os.F_ULOCK else world.process


def _open_database(*arguments, **named):
    database = unsynced.open_database(*arguments, **named)
    world.process.at_end.append(partial(_close, database))
    return database


def _close(database):
    with suppress(sqlite3.Error):
        database.close()


def install():
    os.fsync = os.fdatasync = _sync
    fcntl.flock, os.lockf, sqlite3.connect = _lock_whole, _lock_for_process, _open_database
