"""Times a calibration, mutings and restarts on a whole cluster, and what each does to live answers.

    concordance synth WORKLOAD --documents 200000 --indexed --jobs 30 --heldout 40000
    python benchmarks/calibration.py WORKLOAD lists open --restarts 3
    taskset -c 0-7 python benchmarks/calibration.py WORKLOAD open --questions 4000
    python benchmarks/calibration.py WORKLOAD open --questions 10000 --mutings 3 --live-s 60

The labelled questions are the first held-out ones, and the rest check each epoch. Every setting is
the production default. A run fails if a calibration hears under 99% of any node's replies,
if coverage is under 95%, or if a sampled set differs from the rule's.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from itertools import count, cycle, islice, pairwise
from pathlib import Path
from types import SimpleNamespace
from urllib.request import urlopen

from msgspec.structs import replace

from concordance import Client
from concordance.client.profile import read_profile
from concordance.errors import ConcordanceError
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe

LIVE_PER_S = 300
PRODUCTION_FLOOR = 5


def command(cluster, *arguments):
    words = [sys.executable, "-m", "concordance", *map(str, arguments), "--json"]
    return json.loads(subprocess.check_output([*words, "--profile", cluster.profile]))


def calibrate(cluster, *arguments):
    """Returns the seconds that the command took."""
    started_s = time.monotonic()
    report = command(cluster, "calibrate", *arguments)
    took_s = time.monotonic() - started_s
    assert report["outcome"] == "acknowledged", report
    assert all(node["answered"] >= 0.99 for node in report["nodes"]), report
    for note in report.get("notes", ()):
        print(" ", note)
    return took_s


def stages(cluster):
    """From the hubs' logs: how many seconds ago each stage of the only calibration began."""
    logs = "".join(cluster.processes[hub].log.read_text() for hub in cluster.hubs)
    found = re.findall(r"^(.{23}) INFO (asking|calibrating|scored|built|serving)", logs, re.M)
    ago_s = [(time.time() - datetime.fromisoformat(at).timestamp(), word) for at, word in found]
    return ", ".join(f"{word} {-each:.1f}" for each, word in sorted(ago_s, reverse=True))


def load(cluster, questions, seconds):
    """Asks at the live rate, checks the answers, and describes them."""
    terms = "--rate", LIVE_PER_S, "--duration", seconds, "--check", 10
    report = SimpleNamespace(**command(cluster, "bench", questions, *terms))
    assert report.coverage >= 0.95 - 2 * (0.05 / report.answered) ** 0.5, report.coverage
    assert report.sets_checked
    return (
        f"p50 {report.p50_ms:.0f} p99 {report.answered_p99_ms:.0f} ms, "
        f"{report.answered}/{report.questions} answered, missing {report.mean_missing:.3f}, "
        f"cover {report.coverage:.3f} size {report.mean_set_size:.2f}"
    )


def mute(cluster, name, lift=False):
    """Returns the seconds until the new epoch is acknowledged."""
    with Client.from_profile(cluster.profile) as client:
        started_s = time.monotonic()
        client.mute(name, lift=lift)
        took_s = time.monotonic() - started_s
        assert (name in client.status().epoch.muted) != lift
    return took_s


def changes(names):
    """Each muting ends after the next has begun, so that no epoch can reuse an earlier table."""
    yield names[0], False
    for before, name in pairwise(names):
        yield from ((name, False), (before, True))


def is_ready(url):
    with urlopen(f"{url}/health/ready") as reply:
        return reply.status == 200


def restart(cluster, hub, line):
    """Kills a hub, and returns the seconds from its start until it answers a question itself."""
    alone = replace(read_profile(cluster.profile), hubs=[cluster.urls[hub]])
    labelled = json.loads(line)
    cluster.kill(hub)
    started_s = time.monotonic()
    cluster.restart(hub, wait=False)
    while time.monotonic() - started_s < 60:
        with suppress(OSError, ConcordanceError), Client(alone) as client:
            if is_ready(cluster.urls[hub]):  # the client's own retries would round the time up
                client.ask(labelled["question"], labelled["candidates"])
                return time.monotonic() - started_s
        time.sleep(0.02)
    raise TimeoutError(f"{hub} did not answer")


def beside_traffic(cluster, questions, seconds, actions):
    """Runs actions back to back for as long as the traffic lasts, and describes both."""
    times_s = []
    with ThreadPoolExecutor(1) as thread:
        served = thread.submit(load, cluster, questions, seconds)
        while not served.done():
            times_s.append(next(actions))
    short = "" if len(times_s) > 1 else ", which ended too soon to meet a whole one"
    return f"{listed(times_s)} beside live traffic{short}: {served.result()}"


def listed(times_s):
    return " ".join(f"{each:.1f}" for each in times_s) + " s"


def run(case, options, folder):
    lines = (options.workload / "heldout.jsonl").read_text().splitlines(keepends=True)
    labelled, rest = folder / "labelled.jsonl", folder / "rest.jsonl"
    labelled.write_text("".join(lines[: options.questions]))
    rest.write_text("".join(lines[options.questions :]))
    label = f"{case}, {options.questions} questions:"
    catalogue = ["--catalogue", options.workload / "catalogue.jsonl"] if case == "open" else []

    def calibrations():
        """Each lacks another question, since the same ones would need no new table."""
        for first in count(1):
            labelled.write_text("".join(lines[first : options.questions]))
            yield calibrate(cluster, labelled)

    with Cluster.create(folder / "cluster", Recipe(options.workload)) as cluster:
        for name in cluster.nodes:
            cluster.configure(name, min_patients=PRODUCTION_FLOOR)
        cluster.up()
        print(label, f"calibrated in {calibrate(cluster, labelled, *catalogue):.1f} s", flush=True)
        print(label, stages(cluster), flush=True)
        if options.check:
            print(label, "afterwards", load(cluster, rest, 3), flush=True)
        mutings = (mute(cluster, *each) for each in changes(cluster.nodes))
        if times_s := list(islice(mutings, options.mutings)):
            print(label, "changes of muting took", listed(times_s), flush=True)
        if options.live_s:
            print(label, "usually", load(cluster, rest, options.live_s), flush=True)
            for name, actions in {"calibrations": calibrations(), "mutings": mutings}.items():
                print(label, name, beside_traffic(cluster, rest, options.live_s, actions))
        hubs = islice(cycle(cluster.hubs), options.restarts)
        if times_s := [restart(cluster, hub, lines[-1]) for hub in hubs]:
            print(label, "restarted hubs answered after", listed(times_s))


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("cases", nargs="+", choices=("lists", "open"))
    parser.add_argument("--questions", type=int, default=25_000)
    parser.add_argument("--mutings", type=int, default=1, help="how many changes to time")
    parser.add_argument("--restarts", type=int, default=0, help="how many hubs to kill, in turn")
    parser.add_argument("--live-s", type=float, help="of traffic: alone, then beside each")
    parser.add_argument("--check", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory(dir=options.workload.parent) as folder:
            run(case, options, Path(folder))


if __name__ == "__main__":
    main()
