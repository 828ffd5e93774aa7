"""Times live muting on a local cluster: how soon it ends the large sets of a flood or a stall.

    python benchmarks/muting_live.py WORKLOAD [--lies flood stall:honest] [--rate 300]

For each lie, a fifth of the nodes restart as liars and the cluster is calibrated. Load then runs
for 30 s with automatic muting on. The reference is the same load with exactly the liars muted by
an operator. `none` runs honest load, with muting on and then off, to show what the watch costs.
"""

import argparse
import random
import tempfile
from pathlib import Path
from statistics import fmean, median

from concordance.client.blocking import Client
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.report import LoadReport
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule
from concordance.wire.api import CalibrationRequest

DURATION_S = 30
TARGET_S = 20


def load(cluster: Cluster, client: Client, rate_per_s: float) -> LoadReport:
    questions = read_questions(cluster.workload / "heldout.jsonl").questions
    arrivals = schedule(Traffic(rate_per_s, DURATION_S), len(questions))
    report = run_load(client.profile, questions, arrivals)
    if report.wrong_sets:
        raise SystemExit(f"sets differ from the rule: {report.wrong_sets}")
    return report


def describe(report: LoadReport) -> str:
    first, late = report.timeline[:2], report.timeline[TARGET_S:]
    last_epoch = max(second.epoch for second in report.timeline)
    settled_s = next(second.second for second in report.timeline if second.epoch == last_epoch)
    return (
        f"size {fmean(each.mean_set_size for each in first):.2f} at first, "
        f"{fmean(each.mean_set_size for each in late):.2f} from {TARGET_S} s; "
        f"median second's p99 {median(each.p99_ms for each in first):.0f} ms at first, "
        f"{median(each.p99_ms for each in late):.0f} ms from {TARGET_S} s; "
        f"p99 {report.p99_ms:.1f} ms; epochs {report.epochs}, the last from {settled_s} s; "
        f"answered {report.answered} of {report.questions}; coverage {report.coverage:.3f}"
    )


def measure(cluster: Cluster, client: Client, lie: str, rate_per_s: float) -> None:
    liars = set(random.Random(0).sample(cluster.nodes, len(cluster.nodes) // 5))
    cluster.restart(*liars, lie=None if lie == "none" else lie)
    client.calibrate(
        CalibrationRequest(read_questions(cluster.workload / "calibration.jsonl").questions)
    )
    client.set_automatic_muting(True)
    print(f"{lie}: {describe(load(cluster, client, rate_per_s))}", flush=True)
    client.set_automatic_muting(False)
    muted = set(client.status().epoch.muted)
    wanted = set() if lie == "none" else liars
    print(f"  muted {len(muted & wanted)} liars and {len(muted - wanted)} others", flush=True)
    if muted == wanted and wanted:
        return
    for name in muted - wanted:
        client.mute(name, lift=True)
    for name in wanted - muted:
        client.mute(name)
    print(f"  reference: {describe(load(cluster, client, rate_per_s))}", flush=True)
    for name in wanted - muted:
        client.mute(name, lift=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--lies", nargs="+", default=["flood", "stall:honest"])
    parser.add_argument("--rate", type=float, default=300)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster.create(Path(folder) / "cluster", Recipe(options.workload)) as cluster,
    ):
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            for lie in options.lies:
                measure(cluster, client, lie, options.rate)


if __name__ == "__main__":
    main()
