"""A child process for a hub's slow Python, which in a thread would hold the GIL against answers.

Calls and results cross a socket as parcels. The child runs at a low priority, and ends as soon as
its standard input closes, so it can't outlive a hub that was killed.
"""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any, Literal, TypeVar

from concordance.hub.parcels import packed, room_for, unpacked

Result = TypeVar("Result")
Mode = Literal["run", "hold", "ask"]

_LENGTH_BYTES = 8
_NICENESS = 5  # a third of the usual share, so that a busy machine still changes epoch


class Worker:
    """Takes one call at a time. If the child dies, that call fails and the next starts another."""

    def __init__(self, niceness: int = _NICENESS) -> None:
        self._niceness = niceness
        self._child: _Child | None = None
        self._holder: _Child | None = None  # the child that made the last object
        self._thread = ThreadPoolExecutor(1, "worker")

    @property
    def is_running(self) -> bool:
        """If not, the next call starts a child that holds nothing."""
        return self._child is not None and self._child.process.poll() is None

    @property
    def is_holding(self) -> bool:
        """Whether the child that made the last object still runs."""
        return self.is_running and self._child is self._holder

    async def run(self, function: Callable[..., Result], *arguments: object) -> Result:
        """Calls the function in the child. It, its arguments and its result must pickle."""
        result: Result = await self._call("run", function, arguments)
        return result

    async def hold(self, factory: Callable[..., object], *arguments: object) -> None:
        """Make an object that stays in the child, in place of the last."""
        self._holder = None
        await self._call("hold", factory, arguments)
        self._holder = self._child

    async def ask(self, method: Callable[..., Result], *arguments: object) -> Result:
        """Call a method of the object that the child holds."""
        result: Result = await self._call("ask", method, arguments)
        return result

    async def aclose(self) -> None:
        """Kills the child, with any state that it holds, and waits for it to end."""
        if self._child is not None:
            child, self._child = self._child, None
            child.process.kill()
            await asyncio.shield(asyncio.wrap_future(self._thread.submit(child.close)))

    async def _call(self, mode: Mode, function: object, arguments: tuple[object, ...]) -> Any:
        if not self.is_running:
            await self.aclose()
        if mode == "ask" and (self._child is None or self._child is not self._holder):
            raise EOFError("the hub's child process has ended")
        child = self._child = self._child or _Child(self._niceness)
        try:
            exchange = self._thread.submit(child.exchange, (mode, function, arguments))
            result, error = await asyncio.wrap_future(exchange)
        except BaseException:
            await self.aclose()  # half a message may be under way
            raise
        if error is not None:
            raise error
        return result


class _Child:
    """Its methods block. The event loop's own way to start a process would copy the hub's pages."""

    def __init__(self, niceness: int) -> None:
        self._link, theirs = socket.socketpair()
        with theirs:
            self.process = start_child(__name__, theirs)
        own = os.getpriority(os.PRIO_PROCESS, 0)  # set from here, so that its imports count too
        os.setpriority(os.PRIO_PROCESS, self.process.pid, own + niceness)

    def exchange(self, call: object) -> Any:
        _send(self._link, call)
        return _receive(self._link)

    def close(self) -> None:
        self._link.close()
        self.process.communicate()


def start_child(module: str, link: socket.socket) -> subprocess.Popen[bytes]:
    """Runs the module, whose one argument is the link's descriptor. It blocks."""
    with _deaf_to_stops():
        return subprocess.Popen(
            [sys.executable, "-P", "-m", module, str(link.fileno())],
            stdin=subprocess.PIPE,
            pass_fds=[link.fileno()],
            # Its matrices are small, so more threads would only take cores from answers.
            # With an arena each, a build's threads would keep hundreds of megabytes for good.
            env={**os.environ, "OPENBLAS_NUM_THREADS": "1", "MALLOC_ARENA_MAX": "1"},
        )


@contextmanager
def _deaf_to_stops() -> Iterator[None]:
    """A child that starts in it stays so, even while it loads. A hub that drains may need it."""
    before = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT, signal.SIGTERM])
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, before)


def _send(link: socket.socket, value: object) -> None:
    pieces = packed(value)
    for piece in (sum(map(len, pieces)).to_bytes(_LENGTH_BYTES), *filter(None, pieces)):
        link.sendall(piece)


def _receive(link: socket.socket) -> Any:
    return unpacked(_read(link, int.from_bytes(_read(link, _LENGTH_BYTES))))


def _read(link: socket.socket, size_bytes: int) -> memoryview:
    rest = whole = room_for(size_bytes)
    while rest:
        if not (count := link.recv_into(rest, 0, socket.MSG_WAITALL)):
            raise EOFError("the hub's child process has ended")
        rest = rest[count:]
    return whole


def _end_with_the_hub() -> None:
    os.read(sys.stdin.fileno(), 1)
    os._exit(0)


def _serve(link: socket.socket) -> None:
    threading.Thread(target=_end_with_the_hub, daemon=True).start()
    held = None
    with suppress(EOFError, ConnectionError):
        while True:
            mode, function, arguments = _receive(link)
            result, error = None, None
            try:
                if mode == "hold":
                    held = None  # so that there are never two in memory
                    held = function(*arguments)
                else:
                    result = function(held, *arguments) if mode == "ask" else function(*arguments)
            except Exception as raised:
                error = raised
            _send(link, (result, error))
            del arguments, result  # either may be large


if __name__ == "__main__":
    _serve(socket.socket(fileno=int(sys.argv[1])))
