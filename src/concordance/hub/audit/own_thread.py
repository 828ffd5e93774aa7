"""One thread for work that an answer waits for.

A thread pool's futures, locks and semaphores cost more than the sync that they would carry.
"""

import asyncio
import threading
import weakref
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress
from queue import SimpleQueue
from typing import Any

_Call = tuple[Callable[..., object], tuple[object, ...], asyncio.Future[object]]


class OwnThread(Executor):
    """Runs calls in order. It is only for `run_in_executor`, as its futures are the loop's own."""

    def __init__(self, name: str) -> None:
        self._calls = SimpleQueue[_Call | None]()
        threading.Thread(target=_serve, args=[self._calls], name=name, daemon=True).start()
        weakref.finalize(self, self._calls.put, None)

    def submit(self, function: Callable[..., object], /, *arguments: object, **_: object) -> Any:
        """Queues a call, and gives a future for its result."""
        done = asyncio.get_running_loop().create_future()
        self._calls.put((function, arguments, done))
        return done


def _serve(calls: SimpleQueue[_Call | None]) -> None:
    while call := calls.get():
        _run(*call)
        del call  # or it would keep its owner, and so this thread


def _run(
    function: Callable[..., object], arguments: tuple[object, ...], done: asyncio.Future[object]
) -> None:
    result, error = None, None
    try:
        result = function(*arguments)
    except Exception as raised:
        error = raised
    with suppress(RuntimeError):  # the loop has closed
        done.get_loop().call_soon_threadsafe(_finish, done, result, error)


def _finish(done: asyncio.Future[object], result: object, error: Exception | None) -> None:
    if done.cancelled():
        return
    if error:
        done.set_exception(error)
    else:
        done.set_result(result)
