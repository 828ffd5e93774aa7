"""Times the main job: general hospitals, three replicas, an open epoch, and 30% hot questions.

    python benchmarks/path.py WORKLOAD FOLDER calm stalls ladder liars faults overload

WORKLOAD needs a catalogue. The cluster's files stay in FOLDER, so that a later run need not index
again. Settings are production's defaults, and the lines are as in cluster.py. `--guide` needs a
FOLDER that has never calibrated, since only then are the cases secret from the guide.
"""

import argparse
import socket
import time
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from cluster import PRIVACY, Bench
from msgspec.structs import replace

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.provision.authority import Authority
from concordance.wire.consortium import split_address


class HotBench(Bench):
    def run(self, label, **traffic):
        return super().run(label, hot_share=0.3, **traffic)


def liars(bench):
    bench.set_liars(len(bench.cluster.nodes) // 5)
    bench.run("liars, just begun", duration_s=5)
    bench.run("liars and stalls", slow=True)
    bench.set_liars(0)


def faults(bench):
    """At the rate of `--peak`: no fault, and then each in turn, a third of the way in."""
    cluster = bench.cluster
    run = partial(bench.run, rate_per_s=bench.options.peak)
    run("no fault")
    run("hub paused", event=lambda: cluster.pause("hub-1"))
    cluster.resume("hub-1")
    cluster.wait_ready("hub-1")
    run("hub killed", event=lambda: cluster.kill("hub-2"))
    cluster.restart("hub-2")
    with Client.from_profile(cluster.profile) as client:
        longer_s = 2 * bench.options.seconds  # since the hubs first build its tables
        run("new epoch", duration_s=longer_s, event=lambda: client.mute(cluster.nodes[-1]))


def overload(bench):
    """Each of `--rates`, whatever became of the last."""
    for rate in bench.options.rates:
        bench.run("offered", rate_per_s=rate)
        time.sleep(2)


CASES = {
    "calm": lambda bench: bench.run("calm"),
    "stalls": lambda bench: bench.run("stalls", slow=True),
    "ladder": lambda bench: bench.ladder("ladder"),
    "liars": liars,
    "faults": faults,
    "overload": overload,
}


def calibrate(bench):
    """A guide that was asked for may go unused, so this prints what the epoch does."""
    options, cluster = bench.options, bench.cluster
    cases = read_questions(options.workload / "calibration.jsonl").questions
    catalogue = read_catalogue(options.workload / "catalogue.jsonl")
    started_s = time.monotonic()
    bench.calibrate(questions=cases, catalogue=catalogue, guide=options.guide)
    took_s = time.monotonic() - started_s
    with Client.from_profile(cluster.profile) as client:
        epoch = client.status().epoch
    print(
        f"calibrated on {len(cases)} cases in {took_s:.1f} s:",
        f"epoch {epoch.number}, guide {epoch.guide}, bridges {len(epoch.bridges)}",
        flush=True,
    )


def reopened(folder, stack):
    """Another program may have taken a port meanwhile, and the nodes must not dial that."""
    cluster = Cluster(folder)
    for hub in Authority(folder).book.hubs.values():
        for address in map(split_address, (hub.link_address, urlsplit(hub.url).netloc)):
            stack.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind(address)
            socket.create_server(address).close()
    return cluster


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--rates", type=int, nargs="+", default=[1000, 2000, 3000, 5000, 8000])
    parser.add_argument("--peak", type=int, default=4000, help="80%% of the highest rate")
    parser.add_argument("--answering-hubs", type=int, default=0, help="for a new FOLDER")
    parser.add_argument("--guide", action="store_true", help="calibrate with the guide")
    parser.set_defaults(slow=False)
    options = parser.parse_args()
    bench, workload, folder = HotBench(options), options.workload, options.folder
    bench.heldout = [replace(each, candidates=None) for each in bench.heldout]
    ports, recipe = ExitStack(), Recipe(workload, answering_hubs=options.answering_hubs)
    cluster = reopened(folder, ports) if folder.exists() else Cluster.create(folder, recipe)
    with ports, cluster as bench.cluster:
        for name in cluster.nodes:
            cluster.configure(name, **PRIVACY)
        cluster.up()
        calibrate(bench)
        bench.run("warming up", duration_s=3)
        for case in options.cases:
            CASES[case](bench)


if __name__ == "__main__":
    main()
