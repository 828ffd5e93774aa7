"""Every write of a running hub goes through here, so that a disk that hangs is always noticed.

A hung write raises nothing, and can't be cancelled. So writes have threads of their own, which no
search or table needs, and each is timed. A small trial write is timed too. It finds a hung disk
while the hub is idle, and tells one from a write that is merely large.

    slow      Most writes take over 0.1 s. That only raises an alert.
    stalled   Some write has taken 3 s. The hub says that it does not vote, so that commands choose
              another, and tells the other hubs, so that they don't wait for it.
    hung      The trial has taken 6 s. Requests that save something are given up.

The state belongs to the process, as the threads do.
"""

import asyncio
import logging
import os
import signal
import tempfile
import threading
import time
from collections.abc import Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import ParamSpec, TypeVar

from concordance.epoch.store import DiskError
from concordance.hub.refusal import HubRefusal
from concordance.hub.slowness import Slowness

log = logging.getLogger(__name__)

Result = TypeVar("Result")
Arguments = ParamSpec("Arguments")

_SLOW_S = 0.1
_STALLED_S = 3.0
_HUNG_S = 6.0  # before any wait for a majority ends, which would blame the other hubs
_EVERY_S = 1.0
_TRIAL = object()

_threads = ThreadPoolExecutor(64, "disk")
_since_s: dict[object, float] = {}  # of each write that is running
slowness = Slowness(_SLOW_S)


async def write(
    function: Callable[Arguments, Result], *arguments: Arguments.args, **named: Arguments.kwargs
) -> Result:
    """Calls a function that writes, in a thread. If this is cancelled, the write may go on."""
    work = partial(_timed, function, *arguments, **named)
    return await asyncio.get_running_loop().run_in_executor(_threads, work)


def begin(key: object) -> None:
    """For a write on a thread that its owner keeps."""
    _since_s[key] = time.monotonic()


def end(key: object, took_s: float | None = None) -> None:
    """Unless it is told how long that write took, it took from its `begin` until now."""
    began_s, now_s = _since_s.pop(key), time.monotonic()
    slowness.note(now_s - began_s if took_s is None else took_s, now_s)


@contextmanager
def watched() -> Iterator[None]:
    """For work with no sync, which may hang but says nothing of the disk's speed."""
    begin(key := object())
    try:
        yield
    finally:
        del _since_s[key]


def stalled() -> str | None:
    """Says so in plain words, for as long as some write is far too slow."""
    is_so = time.monotonic() - min(list(_since_s.values()), default=float("inf")) >= _STALLED_S
    return f"its disk has left a write unfinished for over {_STALLED_S:.0f} s" if is_so else None


async def unless_hung(name: str, work: Awaitable[Result]) -> Result:
    """Cancels the work and raises `not_saved` if the disk of this hub, `name`, is hung.

    A write that fails is `not_saved` too, even one that was only to copy what the work must read.
    The work always gets a second, in which an order that needs no disk takes effect.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def look() -> None:
        nonlocal timer
        if time.monotonic() - _since_s.get(_TRIAL, float("inf")) >= _HUNG_S:
            limit.reschedule(0)
        else:
            timer = loop.call_later(_EVERY_S, look)

    timer = loop.call_later(_EVERY_S, look)
    try:
        async with asyncio.timeout(None) as limit:
            return await work
    except TimeoutError:
        if not limit.expired():
            raise
        detail = f"the disk of {name} is hung, so use another hub; it may still take effect"
        raise HubRefusal("not_saved", detail) from None
    except DiskError as error:
        detail = f"{error}, so use another hub; it may still take effect"
        raise HubRefusal("not_saved", detail) from error
    finally:
        timer.cancel()


async def watch(
    folder: Path, tell: Callable[[bool], None], refuses_writes: Callable[[], object]
) -> None:
    """Keeps a trial write going, and tells of a stall or an error each second, and of its end."""
    trial: asyncio.Task[None] | None = None
    was_stalled, was_unable = None, False
    while True:
        if trial is None or trial.done():
            trial = asyncio.create_task(write(_try_writing, folder))
        await asyncio.sleep(_EVERY_S)
        if (cause := stalled()) and not was_stalled:
            log.error("this hub stops voting, since %s", cause)
        if (is_unable := bool(cause or refuses_writes())) or was_unable:
            tell(is_unable)
        was_stalled, was_unable = cause, is_unable


@contextmanager
def ended_by_signals() -> Iterator[None]:
    """For a start, which writes before the event loop can act on a signal."""
    numbers = signal.SIGTERM, signal.SIGINT
    handlers = {number: signal.signal(number, signal.SIG_DFL) for number in numbers}
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)


def exit_if_stalled() -> None:
    """Call it as the process stops. From then on, a stalled write ends the process.

    Python would wait for that write for ever. What is left undone is what a kill leaves undone.
    """

    def look() -> None:
        time.sleep(_STALLED_S)
        while not (cause := stalled()):
            time.sleep(_EVERY_S)
        signal.alarm(1)  # which ends the process, should the log be on that disk too
        os.write(2, f"stopping at once, since {cause}\n".encode())
        os._exit(1)

    threading.Thread(target=look, daemon=True).start()


def _timed(
    function: Callable[Arguments, Result], *arguments: Arguments.args, **named: Arguments.kwargs
) -> Result:
    begin(key := _TRIAL if function is _try_writing else object())
    try:
        return function(*arguments, **named)
    finally:
        end(key)


def _try_writing(folder: Path) -> None:
    """A write that fails is reported by its owner."""
    with suppress(OSError), tempfile.TemporaryFile(dir=folder) as file:
        os.fsync(file.fileno())
