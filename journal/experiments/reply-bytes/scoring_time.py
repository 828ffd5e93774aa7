"""Times the scoring of a calibration at 250 nodes, and the live answers beside it.

    PYTHONPATH=benchmarks python scoring_time.py FOLDER [NODES] [CASES]

The calibration is given up once its cases are scored. Only the calibrating hub is asked.
"""

import os
import subprocess
import sys
import time
from argparse import Namespace
from pathlib import Path

import national
from msgspec.structs import replace

from concordance.client.profile import read_profile
from concordance.files.questions import read_questions
from concordance.measure.load.run import run_load

folder, nodes, cases = Path(sys.argv[1]), *map(int, (*sys.argv[2:], 250, 15_000)[:2])
options = Namespace(folder=folder, workload=None, nodes=nodes, cases=cases, conditions=5000)


def loop_s(pid):
    stat = Path(f"/proc/{pid}/task/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, stat[11:13])) / os.sysconf("SC_CLK_TCK")


def logged(cluster, words, count):
    """Waits for so many such lines in all, and gives each hub's number of them."""
    for _ in range(2400):
        found = {e: cluster.processes[e].log.read_text().count(words) for e in cluster.hubs}
        if sum(found.values()) >= count:
            return found
        time.sleep(0.05)
    raise TimeoutError(words)


if __name__ == "__main__":
    with national.created(options) as cluster:
        national.start(cluster)
        path, few = cluster.workload / "calibration.jsonl", folder / "few.jsonl"
        rows = (cluster.workload / "heldout.jsonl").read_text().splitlines(keepends=True)
        few.write_text("".join(rows[-800:]))
        catalogue = "--catalogue", cluster.workload / "catalogue.jsonl"
        national.command(cluster, "calibrate", few, *catalogue, "--force")
        asked = read_questions(cluster.workload / "heldout.jsonl", None).questions[:2000]
        asked, profile = [replace(e, candidates=None) for e in asked], read_profile(cluster.profile)
        before = logged(cluster, "calibrating on", 1)
        words = sys.executable, "-m", "concordance", "calibrate", path, *catalogue
        with subprocess.Popen([*words, "--trial", "--profile", cluster.profile]) as calibrating:
            [hub] = [e for e, n in logged(cluster, "calibrating on", 2).items() if n > before[e]]
            pid, began_s = cluster.processes[hub].pid, time.monotonic()
            used_s, arrivals = loop_s(pid), national.arrivals_for([(50, 7)], len(asked))
            load = run_load(profile, asked, arrivals, direct_url=cluster.urls[hub], sets_to_check=0)
            logged(cluster, "scored the questions", 2)
            took_s, used_s = time.monotonic() - began_s, loop_s(pid) - used_s
            calibrating.kill()
        print(
            f"scored in {took_s:.1f} s, loop {used_s:.1f} s; {load.answered}/{load.questions}",
            f"answered, p50 {load.p50_ms:.0f} p99 {load.p99_ms:.0f} ms",
        )
