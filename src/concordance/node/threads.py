"""Work that may block for long, such as a plug-in's or a hung disk's."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


async def in_thread(work: Callable[[], Result]) -> Result:
    """Like `asyncio.to_thread`, but work that takes long can't delay the process's exit."""
    return await asyncio.wrap_future(started(work))


def started(work: Callable[[], Result]) -> Future[Result]:
    """Begins the work in a thread that the process need not wait for."""
    result: Future[Result] = Future()

    def run() -> None:
        try:
            result.set_result(work())
        except Exception as error:
            result.set_exception(error)

    result.set_running_or_notify_cancel()
    threading.Thread(target=run, daemon=True).start()
    return result
