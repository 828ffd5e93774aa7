"""The virtual clock, and the threads and processes that take turns under it.

Every thread of every process is a greenlet, and just one runs at a time. It runs until it waits:
for a lock, a socket, a sync or the clock. The clock then jumps to the next event, so computing
takes no time. All delays come from one seed, which thus fixes the order of everything.

A paused process's threads get no turn. A dead one's never run again, not even a `finally`.
"""

import asyncio
import gc
import hashlib
import heapq
import itertools
import os
import random
import sys
from collections import Counter
from functools import partial
from pathlib import Path

from greenlet import getcurrent, greenlet

WALL_AT_START_S = 1_780_000_000  # in May 2026
START_S = 1000.0
TICK_S = 1e-6  # the price of a turn, so that a loop which watches the clock gets on
_WAKING_S = 50e-6  # on average
_PAUSING_S, _MOST_WRITES_UNTIL_PAUSE = 0.005, 16
_TURNS_PER_COLLECTION, _TURNS_PER_WHOLE_COLLECTION = 200_000, 2_000_000


class Host:
    """A machine, which outlives the processes on it."""

    def __init__(self, name):
        self.name = name
        self.shift_s = 0.0  # of its wall clock
        self.sync_s = 0.001  # on average
        self.scoring_s = 0.0  # for each question, with the scorer of plug_in.py
        self.disk_fault = None  # or "hang", or "break"
        self.is_off = False
        self.before_start = tuple  # is called as its hub or node starts


class Process:
    """`namespaces` pairs each of some dictionaries with this process's own values for it."""

    def __init__(self, host, namespaces):
        self.host, self.namespaces = host, namespaces
        self.status = None  # until it has ended
        self.is_paused, self.writes_until_pause = False, None
        self.threads, self.held = {}, []
        self.descriptors = {}  # of the sockets in memory
        self.handlers, self.blocked = {}, set()  # of signals
        self.at_end = []
        self.group, self.folder = None, str(Path.cwd())

    def pause(self):
        """Returns once it stands still. A real pause can fall between two writes of one turn."""
        if world.pauses_between_writes and self is not world.process:
            self.writes_until_pause = world.dice.randrange(_MOST_WRITES_UNTIL_PAUSE)
            world.sleep(_PAUSING_S)
        self.is_paused, self.writes_until_pause = True, None

    def before_write(self):
        if self.writes_until_pause is not None:
            self.writes_until_pause -= 1
            if self.writes_until_pause < 0:
                self.is_paused, self.writes_until_pause = True, None
                world.wake(world.strand)
                world.wait()

    def resume(self):
        self.is_paused = False
        while self.held:
            world.wake(self.held.pop(0))

    def end(self, status):
        """Does not return if the process ends itself."""
        if self.status is None:
            self.status = status
            world.dead.append(self)  # since freeing a greenlet would run its `finally` blocks
            while self.at_end:
                self.at_end.pop()()
        if world.process is self:
            world.wait()


class Strand:
    """One thread."""

    def __init__(self, process, runner):
        self.process, self.runner = process, runner
        self.number = next(world.numbers)
        self.turns = 0
        self.thread = None  # as `threading` knows it
        process.threads[self.number] = self


class Waiters:
    """The threads that wait for one thing."""

    def __init__(self):
        self._strands = []

    def until(self, condition, timeout_s=None):
        """Whether the condition came true in time."""
        until_s = None if timeout_s is None else world.now_s + timeout_s
        while not condition():
            if until_s is not None and world.now_s >= until_s:
                return False
            self._strands.append(strand := world.strand)
            world.wait(until_s)
            if strand in self._strands:
                self._strands.remove(strand)
        return True

    def wake(self):
        while self._strands:
            world.wake(self._strands.pop())


class World:
    """There is one, `world`. The thread that imports this module is its first."""

    def begin(self):
        self.now_s, self.numbers = START_S, itertools.count(1)
        self.hosts, self.dead = {}, []
        self.cuts = Counter()  # by sender and receiver
        self.held_back = []  # the beginnings of messages that wait on their way
        self.latency_s = 0.001  # on average, one way
        self.pauses_between_writes = False  # a scripted story needs its pause to fall at once
        self.reseed(0)
        self._events = []
        self.root = self.process = Process(self.host("caller"), [])
        self.first = self.strand = Strand(self.root, getcurrent())
        self._scheduler = greenlet(self._schedule)
        gc.disable()  # or finalizers would run at times that depend on what was imported

    def reseed(self, seed):
        self.seed, self.trace = seed, hashlib.sha256()
        self.dice, self.entropy = random.Random(f"dice {seed}"), random.Random(f"entropy {seed}")
        random.seed(seed)

    def host(self, name):
        return self.hosts.get(name) or self.hosts.setdefault(name, Host(name))

    def note(self, what):
        """Two runs with one trace did the same things at the same times."""
        self.trace.update(f"{self.now_s} {what}\n".encode())

    def wall_s(self):
        return WALL_AT_START_S + self.now_s - START_S + self.process.host.shift_s

    def spawn(self, process, work, after_s=0.0):
        def run():
            work()
            del process.threads[strand.number]

        strand = Strand(process, greenlet(run, self._scheduler))
        self.wake(strand, after_s)
        return strand

    def at(self, time_s, call):
        """The call belongs to no process, and must not wait."""
        heapq.heappush(self._events, (time_s, next(self.numbers), call, None))

    def wake(self, strand, after_s=0.0):
        time_s = self.now_s + after_s + self.dice.expovariate(1 / _WAKING_S)
        heapq.heappush(self._events, (time_s, next(self.numbers), strand, strand.turns))

    def wait(self, until_s=None):
        """Gives up the turn, until that time or a `wake`."""
        strand, events = self.strand, self._events
        if until_s is not None:
            until_s = max(until_s, self.now_s) + TICK_S
            if not events or until_s < events[0][0]:  # nothing else is due before then
                self.now_s = until_s
                strand.turns += 1
                return
            heapq.heappush(events, (until_s, next(self.numbers), strand, strand.turns))
        if loop := asyncio._get_running_loop():  # these belong to the one real thread
            hooks = sys.get_asyncgen_hooks()
            asyncio._set_running_loop(None)
        self._scheduler.switch()
        if loop:
            asyncio._set_running_loop(loop)
            sys.set_asyncgen_hooks(*hooks)

    def sleep(self, seconds):
        until_s = self.now_s + seconds
        self.wait(until_s)
        while self.now_s < until_s:
            self.wait(until_s)

    def _schedule(self):
        events, turns = self._events, 0
        while events:
            time_s, _, due, turn = heapq.heappop(events)
            if turn is not None and (turn != due.turns or due.process.status is not None):
                continue
            self.now_s = max(self.now_s, time_s)
            if turn is None:
                due()
            elif due.process.is_paused:
                due.process.held.append(due)
            else:
                self._enter(due)
                due.runner.switch()
                if (turns := turns + 1) % _TURNS_PER_COLLECTION == 0:
                    is_whole = turns % _TURNS_PER_WHOLE_COLLECTION == 0
                    self.spawn(self.root, partial(gc.collect, 2 if is_whole else 0))
        self._enter(self.first)
        raise RuntimeError("every thread waits for ever")

    def _enter(self, strand):
        self.strand = strand
        strand.turns += 1
        if (process := strand.process) is not self.process:
            for shared, own in self.process.namespaces:
                for name in own:
                    own[name] = shared[name]
            for shared, own in process.namespaces:
                shared.update(own)
            if process.folder != self.process.folder:
                os.chdir(process.folder)
            self.process = process


world = World()
