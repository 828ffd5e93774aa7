"""What a bridge costs: sets, waits and processor time before, during and after three changes.

    python benchmarks/bridge.py WORKLOAD [--questions 300] [--bridge-s 60]

It starts one hub and a node for each hospital, in an open epoch, and asks one question at a time.
"""

import argparse
import random
import statistics
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.documents import read_documents
from concordance.files.exclusions import Exclusions
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.workload import CATALOGUE
from concordance.node import snapshots
from concordance.node.exclusions_file import ExclusionsFile
from concordance.wire.api import BRIDGE_S, CalibrationRequest
from concordance.wire.catalogue import Condition

DEADLINE_MS = 2_000  # so that no node is missing, even on a busy host


def processor_s(cluster, names):
    paths = (Path(f"/proc/{cluster.processes[name].pid}/schedstat") for name in names)
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure(label, cluster, client, questions, *, is_bridge):
    before_s = [processor_s(cluster, names) for names in (cluster.hubs, cluster.nodes)]
    sizes, waits_ms, covered = [], [], 0
    for each in questions:
        started_s = time.monotonic()
        answer = client.ask(each.question, question_id="test")
        waits_ms.append(1000 * (time.monotonic() - started_s))
        assert answer.bridged == is_bridge, "the bridge ended too soon; raise --bridge-s"
        sizes.append(len(answer.answers))
        covered += answer.holds(each.answer)
    after_s = [processor_s(cluster, names) for names in (cluster.hubs, cluster.nodes)]
    hub_ms, nodes_ms = (1000 * (b - a) / len(sizes) for a, b in zip(before_s, after_s, strict=True))
    waits = statistics.quantiles(waits_ms, n=100)
    print(
        f"{label:32}{statistics.fmean(sizes):8.2f}{covered / len(sizes):9.1%}"
        f"{waits[49]:8.1f}{waits[98]:8.1f}{hub_ms:8.2f}{nodes_ms:9.2f}",
        flush=True,
    )


def index_again(cluster, client):
    """Every hospital leaves a hundredth of its notes out."""
    dice = random.Random(0)
    for name in cluster.nodes:
        corpus, config = cluster.workload / f"{name}.jsonl", cluster.config(name)
        left_out = frozenset(e.id for e in read_documents([corpus]) if dice.random() < 0.01)
        kept = ExclusionsFile.of(config)
        snapshots.build(config.data_dir, [corpus], Exclusions(notes=left_out), kept=kept)
    while not all(each.new_snapshot for each in client.status().nodes):
        time.sleep(0.5)
    client.calibrate(CalibrationRequest())


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--questions", type=int, default=300)
    parser.add_argument("--bridge-s", type=float, default=BRIDGE_S)
    options = parser.parse_args()
    workload = options.workload.resolve()
    cases, heldout = (
        [replace(e, candidates=None) for e in read_questions(workload / f"{part}.jsonl").questions]
        for part in ("calibration", "heldout")
    )
    recipe = Recipe(workload, hubs=1, deadline_ms=DEADLINE_MS, bridge_s=options.bridge_s)
    with tempfile.TemporaryDirectory() as folder, Cluster.create(Path(folder), recipe) as cluster:
        cluster.configure("hub-0", automatic_muting=False)
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            catalogue = read_catalogue(workload / CATALOGUE)
            client.calibrate(CalibrationRequest(cases[::2], catalogue=catalogue))
            edition = CalibrationRequest(catalogue=[*catalogue, Condition("New")], no_splits=True)
            terms = cluster, client, heldout[: options.questions]
            print(f"{'':32}{'Size':>8}{'Covered':>9}{'p50 ms':>8}{'p99 ms':>8}  Hub ms Nodes ms")
            measure("At first", *terms, is_bridge=False)
            for label, change in {
                "Other cases": lambda: client.calibrate(CalibrationRequest(cases[1::2])),
                "Every node indexed": lambda: index_again(cluster, client),
                "A new edition": lambda: client.calibrate(edition),
                "One node muted": lambda: client.mute(cluster.nodes[0]),
            }.items():
                change()
                measure(f"{label}: the bridge", *terms, is_bridge=True)
                while client.status().epoch.bridges:
                    time.sleep(0.5)
                time.sleep(2)  # for nodes to delete what they no longer need
                measure(f"{label}: after it", *terms, is_bridge=False)


if __name__ == "__main__":
    main()
