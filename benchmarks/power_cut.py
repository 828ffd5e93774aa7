"""Times the return of a national consortium whose every process was killed under load.

    python benchmarks/power_cut.py FOLDER [--nodes 250] [--services 2] [--rate 100] [--only-hubs]

A new FOLDER is calibrated first. Times are from the start of the hubs, which come back after the
nodes. Questions keep coming, and a refusal counts as an endless wait. A kill keeps what was not
synced, so tests/hub/test_tables.py checks that tables are. Nodes share one process for each
core, since 250 processes would need many more.
"""

import argparse
import asyncio
import json
import math
import os
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import cycle, product
from pathlib import Path

from national import DIRECT, calibrate, created, on_cores, processor_s, services_of
from path import reopened

from concordance.files.settings import read_settings
from concordance.node.config import NodeConfig
from concordance.node.process import Node
from concordance.wire.service import run_service, start_logging

WATCHED_S = 30


async def run_nodes(stopping):
    nodes = [Node(read_settings(Path(each), NodeConfig)) for each in sys.argv[2:]]
    running = asyncio.gather(*(each.run(stopping) for each in nodes))
    await asyncio.sleep(0)
    print("started", flush=True)
    await running


@contextmanager
def nodes_running(cluster):
    """From when they have started, to when they are killed."""
    configs = list(map(cluster.config_path, cluster.nodes))
    with on_cores(cluster, of_hubs=False), (cluster.directory / "nodes.log").open("ab") as log:
        count = min(len(os.sched_getaffinity(0)), len(configs))
        commands = ([sys.executable, __file__, "--run", *configs[at::count]] for at in range(count))
        hosts = [subprocess.Popen(each, stdout=subprocess.PIPE, stderr=log) for each in commands]
    try:
        assert all(each.stdout.readline() for each in hosts)
        time.sleep(3)
        yield
    finally:
        for each in hosts:
            each.kill()
        for each in hosts:
            each.communicate()


def start_hubs(cluster):
    with on_cores(cluster, of_hubs=True):
        cluster.restart(*cluster.hubs, wait=False)


def refusal_of(cluster, hub, service, number):
    """Or None, if the question is answered."""
    headers = {"Authorization": f"Bearer {cluster.token}", "Content-Type": "application/json"}
    body = json.dumps({"question": f"finding1, like {number}", "accept_unproven": True}).encode()
    url = cluster.urls[hub] + (f"/v1/services/{service}/answers" if service else "/v1/answers")
    try:
        DIRECT.open(urllib.request.Request(url, body, headers), timeout=5).read()
    except urllib.error.HTTPError as error:
        return json.load(error)["code"]
    except OSError:
        return "unreached"
    return None


def offer(cluster, options, seconds):
    """Asks each hub and service in turn. Gives each one's two times, and any refusal."""
    targets, began_s = cycle(product(services_of(options), cluster.hubs)), time.monotonic()

    def ask(number, service, hub):
        refusal = refusal_of(cluster, hub, service, number)
        return number / options.rate, math.inf if refusal else time.monotonic() - began_s, refusal

    with ThreadPoolExecutor(5 * options.rate) as threads:
        asked = []
        for number in range(seconds * options.rate):
            time.sleep(max(began_s + number / options.rate - time.monotonic(), 0))
            asked.append(threads.submit(ask, number, *next(targets)))
    return [each.result() for each in asked]


def wait_for_all(cluster):
    def is_whole(hub):
        with suppress(OSError):
            status = cluster.status(hub)
            fit = [e for e in status.nodes if e.connected and not (status.epoch and e.missing)]
            return len(fit) == len(cluster.nodes)
        return False

    limit_s = time.monotonic() + 300
    while not all(map(is_whole, cluster.hubs)):
        assert time.monotonic() < limit_s, "some nodes are still missing"
        time.sleep(2)


def report_return(cluster, options):
    start_hubs(cluster)
    asked = offer(cluster, options, WATCHED_S)
    lost = [due_s for due_s, _, refusal in asked if refusal]
    slow = [due_s for due_s, done_s, _ in asked if done_s > due_s + 1]
    refusals = {refusal: round(due_s, 1) for due_s, _, refusal in asked if refusal}
    print(
        f"first answer {min(done_s for _, done_s, _ in asked):.1f} s,",
        f"all answered from {max(lost):.1f} s, and within a second from {max(slow):.1f} s;",
        f"{len(lost)} of {len(asked)} lost, the last of each kind at {refusals}; a hub used",
        f"{processor_s(cluster, cluster.hubs) / len(cluster.hubs):.1f} s in {WATCHED_S}",
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--only-hubs", action="store_true", help="the nodes keep their power")
    numbers = {"nodes": 250, "cases": 25_000, "conditions": 5_000, "services": 2, "rate": 100}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.set_defaults(workload=None, guide=False)
    options = parser.parse_args()
    paths = str(Path(__file__).parent.resolve()), os.environ.get("PYTHONPATH")
    os.environ.update(PYTHONPATH=os.pathsep.join(filter(None, paths)), OPENBLAS_NUM_THREADS="1")
    is_new, ports = not (folder := options.folder / "cluster").exists(), ExitStack()
    with ports, created(options) if is_new else reopened(folder, ports) as cluster:
        with nodes_running(cluster):
            start_hubs(cluster)
            wait_for_all(cluster)
            if is_new:
                calibrate(cluster, options)
            while any(refusal_of(cluster, each, None, 0) for each in cluster.hubs):
                time.sleep(1)
            wait_for_all(cluster)
            offer(cluster, options, 6)
            cluster.kill(*cluster.hubs)
            if options.only_hubs:
                return report_return(cluster, options)
        with nodes_running(cluster):
            return report_return(cluster, options)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--run"]:
        start_logging()
        run_service(run_nodes)
    else:
        main()
