"""Coverage on a running consortium while the nodes that know each answer best are cut off.

    python benchmarks/cut_off.py WORKLOAD [--min-patients 1] [--lie hide] [--rate 300] [--guide]

It starts 3 hubs and a node for each hospital, with default settings, and calibrates an open epoch.
A budget of nodes lie. Each held-out question is asked once in each row, open loop.
With --guide, they lie from the start, but give true counts. --no-floor waives its floor.
"""

import argparse
import random
import tempfile
from pathlib import Path

from msgspec.structs import replace

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.chaos.cutting_off import NODE_PROGRAM, best_informed_cut_off
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Arrival
from concordance.merge.limits import default_budget, slack_of
from concordance.wire.api import CalibrationRequest
from concordance.wire.catalogue import Catalogue


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--min-patients", type=int, default=1)
    parser.add_argument("--lie", default="hide")
    parser.add_argument("--rate", type=float, default=300)
    parser.add_argument("--seed", type=int, default=0, help="chooses the liars")
    parser.add_argument("--guide", action="store_true")
    parser.add_argument("--no-floor", dest="floor", action="store_false")
    options = parser.parse_args()
    recipe = Recipe(options.workload, min_patients=options.min_patients)
    with tempfile.TemporaryDirectory() as folder, Cluster.create(Path(folder), recipe) as cluster:
        cluster.set_node_program(NODE_PROGRAM)
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            attack(cluster, client, options)


def attack(cluster, client, options):
    conditions = read_catalogue(cluster.workload / "catalogue.jsonl")
    cases, heldout = (
        [replace(each, candidates=None) for each in read_questions(path).questions]
        for path in (cluster.workload / "calibration.jsonl", cluster.workload / "heldout.jsonl")
    )
    arrivals = [Arrival(index / options.rate, index) for index in range(len(heldout))]

    def measure(label):
        load = run_load(client.profile, heldout, arrivals)
        print(
            f"{label:28} answered {load.answered} of {load.questions}, "
            f"coverage {load.coverage:.1%}, size {load.mean_set_size:.1f} of {len(conditions)}, "
            f"missing {load.mean_missing:.2f}, muted {len(client.status().epoch.muted)}, "
            f"p50 {load.p50_ms:.0f} ms, p99 {load.p99_ms:.0f} ms, "
            f"{len(load.wrong_sets)} of {load.sets_checked} sets off the rule",
            flush=True,
        )

    budget = default_budget(len(cluster.nodes))
    liars, cut = random.Random(options.seed).sample(cluster.nodes, budget), slack_of(budget)
    request = CalibrationRequest(cases, catalogue=conditions, guide=options.guide)
    request.floor = options.floor
    if not options.guide:
        client.calibrate(request)
        measure("calm")
    cluster.record_for(options.lie, [Catalogue(conditions)])
    cluster.restart(*liars, lie=options.lie)
    print(*client.calibrate(request).notes, sep="\n")
    measure(f"{budget} {options.lie}")
    with best_informed_cut_off(cluster, liars, cut, Catalogue(conditions)):
        measure(f"{budget} {options.lie}, {cut} cut off")


if __name__ == "__main__":
    main()
