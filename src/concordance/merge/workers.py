"""The threads that all parts of one build share."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from concordance.merge.errors import RuleError

Item = TypeVar("Item")
Result = TypeVar("Result")

_MOST_FOR_A_HUB = 16


def usable_cores() -> int:
    """How many cores this process may run on."""
    affinity = getattr(os, "sched_getaffinity", None)
    return len(affinity(0)) if affinity else os.cpu_count() or 1


def threads_for_a_hub() -> int:
    """Its builder has a low priority, and so can take every core that nothing else wants."""
    return min(usable_cores(), _MOST_FOR_A_HUB)


class BuildThreads(ThreadPoolExecutor):
    """Runs the heavy steps of a build, at most `count` at once. No step may wait for another."""

    def __init__(self, count: int) -> None:
        if count < 1:
            raise RuleError(f"a build needs at least 1 thread, not {count}")
        super().__init__(count, "cutoffs")
        self.count = count


def side_by_side(part: Callable[[Item], Result], items: Sequence[Item]) -> list[Result]:
    """Runs parts that mostly wait for the workers, each in a thread of its own."""
    with ThreadPoolExecutor(len(items), "cutoffs") as threads:
        return list(threads.map(part, items))
