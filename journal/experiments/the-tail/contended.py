"""Offers one hub more than it can answer, while busy loops share its core.

    python contended.py WORKLOAD FOLDER contended --seconds 5 --rates 300 600 1200

$LOOPS is their number. Every other process is kept off that core.
"""

import os
import subprocess
import sys
from pathlib import Path

from tail import path


def pin(pid, cores):
    for task in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(task.name), cores)


def contended(bench):
    *others, own = sorted(os.sched_getaffinity(0))
    busy = ["taskset", "-c", str(own), sys.executable, "-c", "while True: pass"]
    for name, process in bench.cluster.processes.items():
        pin(process.pid, [own] if name == "hub-0" else others)
    pin(os.getpid(), others)
    count = int(os.environ.get("LOOPS", 3))
    loops = [subprocess.Popen(busy, start_new_session=True) for _ in range(count)]
    try:
        for rate in bench.options.rates:
            bench.run("contended", hub="hub-0", rate_per_s=rate)
    finally:
        for each in loops:
            each.kill()


path.CASES["contended"] = contended
if __name__ == "__main__":
    path.main()
