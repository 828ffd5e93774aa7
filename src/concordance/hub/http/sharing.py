"""Shares out the hub's memory, descriptors and threads, so that no caller can take the others'.

A connection belongs to a token once it has shown one, and until then to its address. No limit
here turns a newcomer away, as whoever got there first could then lock everyone out. Whoever uses
the most gives way instead.
"""

import asyncio
import os
from collections import Counter, OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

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
        connections = self._connections.get(owner)
        if connections is None:
            connections = self._connections[owner] = OrderedDict()
        elif size_bytes <= self._least_bytes == connections.get(close):
            connections.move_to_end(close)
            return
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


class HandshakeQueue:
    """Keeps the costly part of TLS handshakes off the event loop. OpenSSL needs no GIL for it.

    Addresses take turns. A step runs when the threads have room, and may then call `in_thread`.
    """

    def __init__(self) -> None:
        threads = min(max((os.cpu_count() or 1) // 2, 1), _MOST_HANDSHAKE_THREADS)
        self._threads = ThreadPoolExecutor(threads, "handshakes")
        self._room = threads * _HANDSHAKES_PER_THREAD
        self._waiting: OrderedDict[str, OrderedDict[Action, None]] = OrderedDict()

    def add(self, owner: str, step: Action) -> None:
        """Runs the step now, or in its turn."""
        self._waiting.setdefault(owner, OrderedDict())[step] = None
        self._wake()

    def discard(self, owner: str, step: Action) -> None:
        """Forgets the step, if it is still waiting."""
        if steps := self._waiting.get(owner):
            steps.pop(step, None)
            if not steps:
                del self._waiting[owner]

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
            owner, steps = self._waiting.popitem(last=False)
            step, _ = steps.popitem(last=False)
            if steps:
                self._waiting[owner] = steps
            step()
