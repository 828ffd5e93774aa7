"""What the model scorer costs one node: opening, preparing a catalogue, memory and retrieval.

    python benchmarks/model_cost.py scorer.toml WORKLOAD SNAPSHOT...

`scorer.toml` has node.toml's [scorer] table. Give a snapshot twice to see a restart, or the next
night's to see an update. Retrieval is all of a question's time but for its calls to the servers.
"""

import argparse
import resource
import time
import tomllib
from pathlib import Path

import numpy as np

from concordance.files.catalogue import read_catalogue
from concordance.lab.workload import CATALOGUE
from concordance.measure.node_scoring import read_labelled
from concordance.merge.levels import MOST_NAMED
from concordance.node.models import open_scorer
from concordance.node.models.server import Server
from concordance.wire.catalogue import Condition


class Calls:
    """Counts the texts that are embedded, and the time that is spent in calls."""

    def __init__(self) -> None:
        self.texts, self.spent_s, post = 0, 0.0, Server.post

        def counted(server, kind, **fields):
            began = time.perf_counter()
            reply = post(server, kind, **fields)
            self.texts += len(fields.get("input", ()))
            self.spent_s += time.perf_counter() - began
            return reply

        Server.post = counted

    def timed(self, work, *arguments):
        """Its result, and its seconds outside calls."""
        self.texts, self.spent_s, began = 0, 0.0, time.perf_counter()
        return work(*arguments), time.perf_counter() - began - self.spent_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("scorer", type=Path)
    parser.add_argument("workload", type=Path)
    parser.add_argument("snapshots", nargs="+")
    parser.add_argument("--padding", type=int, default=0, help="further conditions")
    options, calls = parser.parse_args(), Calls()
    settings = tomllib.loads(options.scorer.read_text())["scorer"]["options"]
    conditions = list(read_catalogue(options.workload / CATALOGUE))
    conditions += [Condition(f"unheard {number}") for number in range(options.padding)]
    for snapshot in options.snapshots:
        scorer, opening_s = calls.timed(open_scorer, "", {**settings, "snapshot": snapshot})
        ranker, own_s = calls.timed(scorer.for_catalogue, conditions)
        print(f"Opened in {opening_s:.1f} s, and prepared in {own_s:.1f} s.")
        print(f"Embedded {calls.texts} of {len(conditions)} in {calls.spent_s:.1f} s more.")
        times_s = [
            (calls.timed(ranker.best, each.question, MOST_NAMED)[1], calls.spent_s)
            for each in read_labelled(options.workload / "heldout.jsonl")[:500]
        ]
        p50, p99 = np.quantile(times_s, [0.5, 0.99], axis=0) * 1000
        for at, label in enumerate(["Retrieval", "The servers"]):
            print(f"{label}: p50 {p50[at]:.1f} ms, p99 {p99[at]:.1f} ms.")
        own, child = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
        print(f"Peak: {own.ru_maxrss >> 10} MB, and {child.ru_maxrss >> 10} in a fit.", flush=True)


if __name__ == "__main__":
    main()
