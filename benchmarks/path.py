"""Times the main job: general hospitals, three replicas, an open epoch, and 30% hot questions.

    python benchmarks/path.py WORKLOAD FOLDER calm stalls ladder liars

WORKLOAD needs a catalogue. The cluster's files stay in FOLDER, so that a later run need not index
again. Settings are production's defaults, and the lines are as in cluster.py.
"""

import argparse
import time
from pathlib import Path

from cluster import PRIVACY, Bench
from msgspec.structs import replace

from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe


class HotBench(Bench):
    def run(self, label, **traffic):
        return super().run(label, hot_share=0.3, **traffic)


def liars(bench):
    bench.set_liars(len(bench.cluster.nodes) // 5)
    bench.run("liars, just begun", duration_s=5)
    bench.run("liars and stalls", slow=True)
    bench.set_liars(0)


CASES = {
    "calm": lambda bench: bench.run("calm"),
    "stalls": lambda bench: bench.run("stalls", slow=True),
    "ladder": lambda bench: bench.ladder("ladder"),
    "liars": liars,
}


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--rates", type=int, nargs="+", default=[1000, 2000, 3000, 5000, 8000])
    parser.set_defaults(slow=False)
    options = parser.parse_args()
    bench, workload, folder = HotBench(options), options.workload, options.folder
    bench.heldout = [replace(each, candidates=None) for each in bench.heldout]
    cluster = Cluster(folder) if folder.exists() else Cluster.create(folder, Recipe(workload))
    with cluster as bench.cluster:
        for name in cluster.nodes:
            cluster.configure(name, **PRIVACY)
        cluster.up()
        cases, started_s = (
            read_questions(workload / "calibration.jsonl").questions,
            time.monotonic(),
        )
        bench.calibrate(questions=cases, catalogue=read_catalogue(workload / "catalogue.jsonl"))
        print(f"calibrated on {len(cases)} cases in {time.monotonic() - started_s:.1f} s")
        bench.run("warming up", duration_s=3)
        for case in options.cases:
            CASES[case](bench)


if __name__ == "__main__":
    main()
