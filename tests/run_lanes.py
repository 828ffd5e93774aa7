"""Runs every test. With enough cores, those that start no cluster run beside the rest.

Usage: python -m tests.run_lanes [PYTEST_OPTION...]. It exits with 1 if any lane fails.
"""

import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

_NOT_PASSED = re.compile(r"^(?:FAILED|ERROR|SKIPPED) tests/.{0,200}", re.MULTILINE)


class Lane(NamedTuple):
    marks: str
    cores_per_worker: float
    options: tuple[str, ...] = ()


# Forty nodes keep about 7 cores busy, and twice as many if the machine's host is slow.
CLUSTERS = Lane("large", 14, ("--own-cores",)), Lane("small", 2)
OTHERS = Lane("quick or computing", 1)
_CORES_FOR_OTHERS = 4


def plan(cores):
    """The runs of lanes that go side by side, each with its cores."""
    if len(cores) < _CORES_FOR_OTHERS + CLUSTERS[0].cores_per_worker:
        return [((OTHERS, *CLUSTERS), cores)]
    return [(CLUSTERS, cores[:-_CORES_FOR_OTHERS]), ((OTHERS,), cores[-_CORES_FOR_OTHERS:])]


def run(lane, cores):
    """Its output comes in one piece, when it ends. Returns whether it failed, and its summary."""
    workers = max(int(len(cores) / lane.cores_per_worker), 1)
    command = [
        *("taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-m", "pytest"),
        *("-m", lane.marks, "--numprocesses", str(workers), "--dist", "loadgroup"),
        "--no-loadscope-reorder",
        *("--durations", "15", "-rfEs", "--no-fold-skipped", *lane.options, *sys.argv[1:]),
    ]
    started_s = time.monotonic()
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    minutes = (time.monotonic() - started_s) / 60
    verdict = "failed" if done.returncode else "passed"
    ending = f"Lane `{lane.marks}` {verdict}: {minutes:.1f} min on {len(cores)} cores."
    print(f"{done.stdout}{ending}\n", flush=True)
    return bool(done.returncode), [*_NOT_PASSED.findall(done.stdout), ending]


def run_in_turn(lanes, cores):
    return [run(lane, cores) for lane in lanes]


if __name__ == "__main__":
    with ThreadPoolExecutor() as threads:
        runs = [
            threads.submit(run_in_turn, *each) for each in plan(sorted(os.sched_getaffinity(0)))
        ]
    results = [result for each in runs for result in each.result()]
    print("Each lane, after any test of it that failed or was skipped:")
    print(*(line for _, summary in results for line in summary), sep="\n")
    sys.exit(any(failed for failed, _ in results))
