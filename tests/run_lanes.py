"""Runs every test. With enough cores the lanes run side by side, each pinned to its own.

Usage: python -m tests.run_lanes [PYTEST_OPTION...]. It exits with 1 if any lane fails.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from tests.lanes import LARGE_CORES

_NOT_PASSED = re.compile(r"^(?:FAILED|ERROR|SKIPPED) tests/.{0,200}", re.MULTILINE)


class Lane(NamedTuple):
    marks: str
    share: float  # of the cores, when the lanes run side by side
    cores_per_worker: float
    options: tuple[str, ...] = ()


# The large lane ends first, and its cores then take these of the small tests.
AFTER_LARGE = Lane("small", 0, 2, ("tests/end_to_end", "tests/page"))
LANES = (
    Lane("large", 16 / 32, LARGE_CORES, ("--own-cores",)),
    Lane("small", 12 / 32, 2, tuple(f"--ignore={each}" for each in AFTER_LARGE.options)),
    Lane("quick or computing", 4 / 32, 1),
)


def plan(cores):
    """The lanes that run at once, each with its cores. Large tests decide how many that can be."""
    if len(cores) * LANES[0].share < LARGE_CORES:
        return [[(lane, cores)] for lane in reversed(LANES)]
    together, first = [], 0
    for lane in LANES:
        count = round(len(cores) * lane.share)
        together.append((lane, cores[first : first + count]))
        first += count
    return [together]


def run(lane, cores):
    """Its output comes in one piece, when it ends. Returns whether it failed, and its summary."""
    workers = max(int(len(cores) / lane.cores_per_worker), 1)
    command = [
        *("taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-m", "pytest"),
        *("-m", lane.marks, "--numprocesses", str(workers), "--dist", "loadgroup"),
        *("--durations", "15", "-rfEs", "--no-fold-skipped", *lane.options, *sys.argv[1:]),
    ]
    started_s = time.monotonic()
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    minutes = (time.monotonic() - started_s) / 60
    verdict = "failed" if done.returncode else "passed"
    ending = f"Lane `{lane.marks}` {verdict}: {minutes:.1f} min on {len(cores)} cores."
    print(f"{done.stdout}{ending}\n", flush=True)
    failed, summary = run(AFTER_LARGE, cores) if lane is LANES[0] else (False, [])
    return failed or bool(done.returncode), [*_NOT_PASSED.findall(done.stdout), ending, *summary]


if __name__ == "__main__":
    with ThreadPoolExecutor(len(LANES)) as threads:
        results = [
            result
            for together in plan(sorted(os.sched_getaffinity(0)))
            for result in threads.map(run, *zip(*together, strict=True))
        ]
    print("Each lane, after any test of it that failed or was skipped:")
    print(*(line for _, summary in results for line in summary), sep="\n")
    sys.exit(any(failed for failed, _ in results))
