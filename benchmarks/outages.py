"""For how long each outage stops the answers, on real processes. It gives the manual's table.

    python benchmarks/outages.py FOLDER [--nodes 10] [--cases 2000] [--only suspension ...]

A caller of the client library asks five times a second. Each figure is its longest wait from one
answer to the next, counted from the moment that the row names. FOLDER must be new, and keeps the
logs. The workload and the scorers are those of `national.py`.
"""

import argparse
import os
import threading
import time
from contextlib import contextmanager, suppress
from itertools import pairwise
from pathlib import Path

from national import command, start, write_workload
from outages_scorer import QUESTION_S

from concordance import Client
from concordance.errors import ConcordanceError
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.merge.limits import default_budget, slack_of
from concordance.node.config import ScorerConfig
from concordance.wire.api import TokenRequest

FACTORY = "outages_scorer:Model"
EVERY_S, WATCHED_S, LIMIT_S = 0.2, 6, 400


class Bench:
    def __init__(self, cluster, options):
        self.cluster, self.options, self.answers = cluster, options, []
        self.budget = default_budget(len(cluster.nodes))

    def keep_asking(self, done):
        with Client.from_profile(self.cluster.profile) as client:
            while not done.wait(EVERY_S):
                with suppress(ConcordanceError):
                    answer = client.ask(f"{'finding, ' * 10}like {len(self.answers) % 100}")
                    self.answers.append((time.monotonic(), answer))

    @contextmanager
    def row(self, title, since_s=None, until=lambda answer: True):
        """From the block's start, until some seconds after an answer of the kind that ends it."""
        since_s = since_s or time.monotonic()
        yield
        ended_s = max(time.monotonic(), since_s)
        self.wait(lambda: any(at_s > ended_s and until(each) for at_s, each in self.answers))
        time.sleep(WATCHED_S)
        times_s = [since_s, *(at_s for at_s, _ in self.answers if at_s > since_s), time.monotonic()]
        print(f"{title} | {max(b - a for a, b in pairwise(times_s)):.1f} s", flush=True)

    def wait(self, condition):
        limit_s = time.monotonic() + LIMIT_S
        while not condition():
            assert time.monotonic() < limit_s, "it did not end"
            time.sleep(EVERY_S)

    def begin(self, *names):
        self.cluster.restart(*names, wait=False)

    def settle(self):
        self.cluster.wait_ready(*self.cluster.processes, limit_s=LIMIT_S)

    def hubs(self):
        for title, lost in ("One hub dies", 1), ("Two of three hubs die", 2):
            with self.row(title):
                self.cluster.kill(*self.cluster.hubs[:lost])
            self.begin(*self.cluster.hubs[:lost])
            self.settle()

    def nodes(self):
        nodes = self.cluster.nodes
        with self.row("The budget's worth of nodes die"):
            self.cluster.kill(*nodes[: self.budget])
        self.cluster.kill(*nodes[: len(nodes) // 3])
        with self.row("A third of the nodes die, from their start"):
            self.begin(*nodes[: len(nodes) // 3])

    def power(self):
        self.cluster.kill(*self.cluster.processes)
        with self.row("Everything dies, from its start"):
            self.begin(*self.cluster.processes)

    def save(self, title, since_s):
        """Prints when an order is first saved."""

        def is_saved():
            with suppress(ConcordanceError), Client.from_profile(self.cluster.profile) as client:
                return client.issue_token(TokenRequest(f"token-{time.time_ns()}"))

        self.wait(is_saved)
        print(f"{title}, until an order is saved | {time.monotonic() - since_s:.1f} s", flush=True)

    def two(self):
        first, second, third = (cluster := self.cluster).hubs[:3]
        cluster.kill(*cluster.processes)
        self.begin(first, *cluster.nodes)
        time.sleep(30)
        with self.row(title := "After a power cut, from the second hub's start"):
            began_s = time.monotonic()
            self.begin(second)
            self.save(title, began_s)
        with self.row("With one replica away, all the rest restart in turn"):
            for name in first, second, *cluster.nodes:
                cluster.restart(name)
                time.sleep(2)
        self.begin(third)

    def replace(self):
        cluster = self.cluster
        with self.row("A replica is added, and another is removed as stolen"):
            command(cluster, "hub", "add", cluster.directory, cluster.place_for("new"), "--replica")
            cluster.welcome("new")
            cluster.restart("new")
            command(cluster, "hub", "remove", cluster.directory, cluster.hubs[0], "--stolen")

    def patch(self):
        for name in self.cluster.nodes:
            self.cluster.set_environment(name, {QUESTION_S: "0.04"})
        self.cluster.stop(*self.cluster.nodes)
        with self.row("Every node restarts with a model of 40 ms, from their start"):
            self.begin(*self.cluster.nodes)
        self.settle()
        for name in self.cluster.nodes:
            self.cluster.set_environment(name, {})
        self.begin(*self.cluster.nodes)

    def suspension(self):
        cluster, after_s = self.cluster, self.options.after
        command(cluster, "automatic-suspension", after_s)
        (hub,), nodes = cluster.region(2)
        chain = cluster.nodes[: slack_of(self.budget) + 1]
        for title, dark in ("A region dies", [hub, *nodes]), ("A chain dies", chain):
            cluster.kill(*dark)
            due_s = time.monotonic() + after_s
            with self.row(f"{title}, from the time for suspension", due_s, lambda e: e.suspended):
                pass
            with self.row("It returns", until=lambda each: not each.suspended):
                self.begin(*dark)
            self.settle()
        command(cluster, "automatic-suspension", "off")

    def retire(self):
        (hub,), nodes = self.cluster.region(2)
        self.cluster.kill(hub, *nodes)
        time.sleep(WATCHED_S)
        with self.row("A region dies, from `member retire`"):
            command(self.cluster, "member", "retire", *nodes)


# The last two are for good, so run "replace" by itself.
OUTAGES = "hubs", "nodes", "power", "two", "patch", "suspension", "retire", "replace"


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument("--cases", type=int, default=2_000)
    parser.add_argument("--conditions", type=int, default=1_000)
    parser.add_argument("--after", type=int, default=30, help="seconds until a suspension")
    parser.add_argument("--only", nargs="+", choices=OUTAGES, default=OUTAGES[:-1])
    options = parser.parse_args()
    workload = options.folder / "workload"
    write_workload(workload, options.nodes, options.cases, options.conditions)
    os.environ["PYTHONPATH"] = str(Path(__file__).parent.resolve())
    recipe = Recipe(workload, scorer=FACTORY, deadline_ms=1_000, bridge_s=10)
    with Cluster.create(options.folder / "cluster", recipe) as cluster:
        for name in cluster.nodes:
            cluster.configure(name, scorer=ScorerConfig(FACTORY))  # one call at a time
        start(cluster)
        files = workload / "calibration.jsonl", "--catalogue", workload / "catalogue.jsonl"
        command(cluster, "calibrate", *files, "--force")
        bench, done = Bench(cluster, options), threading.Event()
        threading.Thread(target=bench.keep_asking, args=(done,), daemon=True).start()
        for name in filter(options.only.__contains__, OUTAGES):
            bench.settle()
            getattr(bench, name)()
        done.set()


if __name__ == "__main__":
    main()
