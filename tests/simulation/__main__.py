"""Runs the stories of these seeds, and says how to repeat any that fails.

python -m tests.simulation 100-199      many seeds, a line for each
python -m tests.simulation 137 --keep DIR      one, told step by step, with its logs left in DIR
"""

import argparse
import os
import subprocess
import sys
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import process_time

from tests.simulation import machine


def _run_here(seed, folder):
    scratch = machine.switch_on()
    from tests.simulation.machine.scheduler import world
    from tests.simulation.story import Story

    world.reseed(seed)
    with scratch as place:
        story = Story(Path(folder or place).resolve(), seed)
        try:
            broken = story.broken_promises()
        except Exception as error:
            traceback.print_exc()
            broken = [repr(error)[:1000]]
    for each in broken:
        print(each)
    counts = ", ".join(f"{count} {what}" for what, count in story.counts.items())
    verdict = f"FAILED, {broken[0]}" if broken else "passed"
    print(f"seed {seed} {verdict} ({counts}; trace {world.trace.hexdigest()[:12]})", flush=True)
    print(f"{process_time():.0f} s of processor time", flush=True)
    os._exit(bool(broken))  # the threads that still wait must not be woken


def _run_many(seeds, jobs):
    from tests.simulation.plugin import run_module

    def run(seed):
        try:
            status, output = run_module("tests.simulation", seed)
        except subprocess.TimeoutExpired:
            status, output = 1, f"seed {seed} FAILED, it did not end"
        print(*output.splitlines()[-2:], sep="; ", flush=True)
        return not status

    with ThreadPoolExecutor(jobs) as threads:
        failed = [seed for seed, ok in zip(seeds, threads.map(run, seeds), strict=True) if not ok]
    for seed in failed:
        print(f"To repeat it: python -m tests.simulation {seed} --keep DIR")
    sys.exit(bool(failed))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("seeds", help="one, or a range such as 100-199")
    parser.add_argument("--keep", metavar="DIR", help="a new folder for one seed's files and logs")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    given = parser.parse_args()
    first, _, last = given.seeds.partition("-")
    if last:
        _run_many(range(int(first), int(last) + 1), given.jobs)
    else:
        _run_here(int(first), given.keep)
