"""Shares out the hub's memory, descriptors and time, so that no caller can take the others'.

A connection belongs to a token once it has shown one, and until then to its address. No limit
here turns a newcomer away, as whoever got there first could then lock everyone out. Whoever uses
the most gives way instead.
"""

import asyncio
import os
import time
from collections import Counter, OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

_SHORTEST_SLICE_S = 0.001
_LONGEST_SLICE_S = 0.01
_SLICE_PER_OTHER_WORK = 1 / 3
_LEAST_STEP_S = 0.0001  # a step may start a reply, which runs later and is not timed
_MOST_HANDSHAKE_THREADS = 4
_HANDSHAKES_PER_THREAD = 8  # enough to keep it busy through a long turn of the loop

Action = Callable[[], None]


class ConnectionBudget:
    """The bytes that a kind of connection may hold in all.

    When they are spent, the owner that holds the most loses its least recently active connection.
    One that holds far less than the owner's others is spared, since closing it would free little.
    """

    def __init__(self, limit_bytes: int, most_connections: int) -> None:
        self._left_bytes = limit_bytes
        self._least_bytes = limit_bytes // most_connections
        # Only an operator's backup is larger, and it must not be closed for its own size.
        self._most_bytes = limit_bytes // 4
        self._connections: dict[str, OrderedDict[Action, int]] = {}
        self._held: Counter[str] = Counter()

    def hold(self, owner: str, close: Action, size_bytes: int) -> None:
        """Note that the connection which `close` ends is active, and holds this much."""
        if owner not in self._connections:
            self._connections[owner] = OrderedDict()
        connections = self._connections[owner]
        size_bytes = max(min(size_bytes, self._most_bytes), self._least_bytes)
        growth = size_bytes - connections.pop(close, 0)
        connections[close] = size_bytes
        self._held[owner] += growth
        self._left_bytes -= growth
        while self._left_bytes < 0:
            largest = max(self._held, key=self._held.__getitem__)
            own = self._connections[largest]
            worth_bytes = self._held[largest] / len(own) / 2
            oldest = next(each for each, held in own.items() if held >= worth_bytes)
            self.release(largest, oldest)
            oldest()

    def release(self, owner: str, close: Action) -> None:
        """Gives back what the connection with this `close` held, if it held anything."""
        connections = self._connections.get(owner)
        if connections and close in connections:
            size_bytes = connections.pop(close)
            self._held[owner] -= size_bytes
            self._left_bytes += size_bytes
            if not connections:
                del self._connections[owner], self._held[owner]


class Turns:
    """Waiting steps. Owners take turns, so one with many delays another by only one."""

    def __init__(self) -> None:
        self._waiting: OrderedDict[str, OrderedDict[Action, None]] = OrderedDict()

    def add(self, owner: str, step: Action, *, first: bool = False) -> None:
        """With `first`, the step goes ahead of that owner's others."""
        steps = self._waiting.setdefault(owner, OrderedDict())
        steps[step] = None
        if first:
            steps.move_to_end(step, last=False)
        self._wake()

    def discard(self, owner: str, step: Action) -> None:
        """Forgets the step, if it is still waiting."""
        if steps := self._waiting.get(owner):
            steps.pop(step, None)
            if not steps:
                del self._waiting[owner]

    def _take(self) -> Action:
        owner, steps = self._waiting.popitem(last=False)
        step, _ = steps.popitem(last=False)
        if steps:
            self._waiting[owner] = steps
        return step

    def _wake(self) -> None:
        raise NotImplementedError


class WorkQueue(Turns):
    """Runs the work that must not delay questions.

    It gets a slice of each turn of the event loop: a third as long as the rest of the turn, within
    limits. So a flood takes a quarter of a busy hub, and delays each turn of an idle one by 1 ms.
    """

    def __init__(self) -> None:
        super().__init__()
        self._is_scheduled = False
        self._ran_s = 0.0

    def _wake(self) -> None:
        if self._waiting and not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_soon(self._run_slice)

    def _run_slice(self) -> None:
        earned_s = (time.monotonic() - self._ran_s) * _SLICE_PER_OTHER_WORK
        left_s = min(max(earned_s, _SHORTEST_SLICE_S), _LONGEST_SLICE_S)
        try:
            while self._waiting and left_s > 0:
                started_s = time.monotonic()
                self._take()()
                left_s -= max(time.monotonic() - started_s, _LEAST_STEP_S)
        finally:
            self._ran_s = time.monotonic()
            self._is_scheduled = False
            self._wake()


class HandshakeQueue(Turns):
    """Keeps the costly part of TLS handshakes off the event loop. OpenSSL needs no GIL for it.

    A step runs when the threads have room, and may then call `in_thread` once.
    """

    def __init__(self) -> None:
        super().__init__()
        threads = min(max((os.cpu_count() or 1) // 2, 1), _MOST_HANDSHAKE_THREADS)
        self._threads = ThreadPoolExecutor(threads, "handshakes")
        self._room = threads * _HANDSHAKES_PER_THREAD

    def in_thread(self, work: Callable[[], object]) -> asyncio.Future[object]:
        """Runs a handshake's computing in a thread, which takes one place until it ends."""
        self._room -= 1
        done = asyncio.get_running_loop().run_in_executor(self._threads, work)
        done.add_done_callback(self._finished)
        return done

    def _finished(self, done: asyncio.Future[object]) -> None:
        self._room += 1
        self._wake()

    def _wake(self) -> None:
        while self._waiting and self._room:
            self._take()()
