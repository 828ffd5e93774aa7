"""Spreads the lab's heavy arithmetic over a few worker processes."""

import multiprocessing
import os
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor, as_completed
from typing import TypeVar

from concordance.merge.workers import usable_cores

Result = TypeVar("Result")

_MOST_WORKERS = 8  # each may hold a cutoff table or two


def in_parallel(
    work: Callable[..., Result],
    tasks: Sequence[tuple[object, ...]],
    progress: Callable[[int, int], None] = lambda done, total: None,
    workers: int | None = None,
) -> list[Result]:
    """Calls `work` with each task's arguments, and returns the results in the tasks' order."""
    # Workers inherit this. Without it, each would start a thread for every core.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Forking would copy the locks of other threads.
    context = multiprocessing.get_context("spawn")
    workers = workers or min(usable_cores(), _MOST_WORKERS)
    pool = ProcessPoolExecutor(min(workers, len(tasks)), context)
    try:
        futures = [pool.submit(work, *task) for task in tasks]
        for done, future in enumerate(as_completed(futures), 1):
            future.result()
            progress(done, len(tasks))
        return [future.result() for future in futures]
    finally:
        pool.shutdown(cancel_futures=True)
