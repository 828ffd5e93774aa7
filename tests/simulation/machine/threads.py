"""Threads and locks that take turns. The standard library builds its queues and pools on these."""

import concurrent.futures
import queue
import threading
import traceback

from tests.simulation.machine.scheduler import Waiters, world


class Lock:
    def __init__(self):
        self._is_held, self._waiters = False, Waiters()

    def acquire(self, blocking=True, timeout=-1):
        if self._is_held:
            timeout_s = 0 if not blocking else None if timeout < 0 else timeout
            if not self._waiters.until(lambda: not self._is_held, timeout_s):
                return False
        self._is_held = True
        return True

    def release(self, *_):
        if not self._is_held:
            raise RuntimeError("release unlocked lock")
        self._is_held = False
        self._waiters.wake()

    def locked(self):
        return self._is_held

    def _at_fork_reinit(self):
        self._is_held = False

    __enter__, __exit__ = acquire, release


class Thread:
    def __init__(self, group=None, target=None, name=None, args=(), kwargs=None, *, daemon=None):
        self._call = target, args, kwargs or {}
        self.name, self.daemon, self.ident = name or "thread", bool(daemon), None
        self._is_alive, self._joiners = False, Waiters()

    def start(self):
        strand = world.spawn(world.process, self._live)
        strand.thread, self.ident, self._is_alive = self, strand.number, True

    def run(self):
        (target, arguments, named), self._call = self._call, None
        target(*arguments, **named)

    def join(self, timeout=None):
        self._joiners.until(lambda: not self._is_alive, timeout)

    def is_alive(self):
        return self._is_alive

    def _live(self):
        try:
            self.run()
        except SystemExit:
            pass
        except BaseException:
            traceback.print_exc()
        self._is_alive = False
        self._joiners.wake()


def _current_thread():
    strand = world.strand
    strand.thread = strand.thread or Thread()
    return strand.thread


def install():
    world.first.thread = threading.main_thread()
    threading.Thread, threading.current_thread = Thread, _current_thread
    threading.get_ident = lambda: world.strand.number
    threading.Lock = threading._allocate_lock = Lock
    threading.RLock = threading._PyRLock
    threading._time = queue.time = lambda: world.now_s
    queue.SimpleQueue = queue._PySimpleQueue
    from _threading_local import local  # which keeps its values by `current_thread`

    threading.local = local
    concurrent.futures.ThreadPoolExecutor  # noqa: B018 (loads it, with these locks)
