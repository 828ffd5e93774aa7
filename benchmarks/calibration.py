"""Times `concordance calibrate` on a whole cluster, from reading the file to acknowledged.

    concordance synth WORKLOAD --documents 200000 --indexed --jobs 30 --heldout 40000
    python benchmarks/calibration.py WORKLOAD lists open

The labelled questions are the first held-out ones, and the rest check each epoch. Every setting is
the production default. A run fails if a calibration mutes a node or hears under 99% of its replies,
if coverage is under 95%, or if a sampled set differs from the rule's.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

from concordance import Client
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
    assert all(node["answered"] >= 0.99 and not node["muted"] for node in report["nodes"]), report
    for note in report.get("notes", ()):
        print(" ", note)
    return took_s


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


def time_mutings(cluster, count):
    """Mutes one node after another. Each call returns once its epoch is acknowledged."""
    times_s = []
    with Client.from_profile(cluster.profile) as client:
        for name in cluster.nodes[:count]:
            started_s = time.monotonic()
            client.mute(name)
            times_s.append(time.monotonic() - started_s)
            assert name in client.status().epoch.muted
    return " ".join(f"{each:.1f}" for each in times_s)


def run(case, options, folder):
    lines = (options.workload / "heldout.jsonl").read_text().splitlines(keepends=True)
    labelled, rest = folder / "labelled.jsonl", folder / "rest.jsonl"
    labelled.write_text("".join(lines[: options.questions]))
    rest.write_text("".join(lines[options.questions :]))
    label = f"{case}, {options.questions} questions:"
    catalogue = ["--catalogue", options.workload / "catalogue.jsonl"] if case == "open" else []
    with Cluster.create(folder / "cluster", Recipe(options.workload)) as cluster:
        for name in cluster.nodes:
            cluster.configure(name, min_patients=PRODUCTION_FLOOR)
        cluster.up()
        print(label, f"calibrated in {calibrate(cluster, labelled, *catalogue):.1f} s", flush=True)
        if options.check:
            print(label, "afterwards", load(cluster, rest, 3), flush=True)
        if options.live_s:
            with ThreadPoolExecutor(1) as thread:
                again = thread.submit(calibrate, cluster, labelled)
                served = load(cluster, rest, options.live_s)
            print(label, f"again in {again.result():.1f} s beside live traffic: {served}")
        if options.mutings:
            print(label, f"mutings took {time_mutings(cluster, options.mutings)} s", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("cases", nargs="+", choices=("lists", "open"))
    parser.add_argument("--questions", type=int, default=25_000)
    parser.add_argument("--mutings", type=int, default=1, help="how many nodes to mute, in turn")
    parser.add_argument("--live-s", type=float, help="calibrate again, beside this much traffic")
    parser.add_argument("--check", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory(dir=options.workload.parent) as folder:
            run(case, options, Path(folder))


if __name__ == "__main__":
    main()
