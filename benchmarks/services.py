"""What four services cost a hub, and what changing or flooding one does to another's waits.

    python benchmarks/services.py WORKLOAD [--rate 100] [--flood 3000] [--rounds 3] [--memory-only]

It starts one hub and a node for each hospital. Two services have catalogues and two have lists.
`default` is asked at a steady rate, in open loop, while another is calibrated, reverted or flooded
by the same token, which has no limit, and then by one with the default rate. A refusal counts as an
endless wait. Memory is the hub's proportional set size with its child processes.
"""

import argparse
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from msgspec.structs import replace

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.workload import CATALOGUE
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule
from concordance.provision.storage import write_settings
from concordance.wire.api import CalibrationRequest, TokenRequest
from concordance.wire.catalogue import Condition

CASES = 1_000


def memory_mb(pid):
    with suppress(OSError):
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        own_kb = sum(int(each.split()[1]) for each in lines if each.startswith("Pss:"))
        children = " ".join(e.read_text() for e in Path(f"/proc/{pid}/task").glob("*/children"))
        return own_kb * 1.024e-3 + sum(map(memory_mb, children.split()))
    return 0


@contextmanager
def watching_memory(label, cluster):
    pid, seen, has_ended = cluster.processes["hub-0"].pid, [], threading.Event()

    def watch():
        while not has_ended.wait(0.2):
            seen.append(memory_mb(pid))

    (thread := threading.Thread(target=watch)).start()
    started_s = time.monotonic()
    try:
        yield
    finally:
        has_ended.set()
        thread.join()
    took_s, now_mb = time.monotonic() - started_s, memory_mb(pid)
    print(
        f"{label:34}{took_s:6.0f} s {max([*seen, now_mb]):8,.0f} MB {now_mb:8,.0f} MB", flush=True
    )


def until_no_bridge(client):
    while any(each.bridges for each in client.services()):
        time.sleep(0.5)


def add_services(cluster, client, cases, heldout):
    catalogue = read_catalogue(cluster.workload / CATALOGUE)
    typed = [replace(each, candidates=None) for each in cases]
    requests = {
        "default": CalibrationRequest(typed[:CASES], catalogue=catalogue),
        "lists": CalibrationRequest(cases[:CASES]),
        "other": CalibrationRequest(typed[-CASES:], catalogue=[*catalogue, Condition("New")]),
        "other-lists": CalibrationRequest(cases[-CASES:]),
    }
    print(f"{'':34}{'Took':>8} {'Highest':>11} {'After':>11}")
    for name, request in requests.items():
        with watching_memory(f"Adding {name}", cluster):
            client.calibrate(replace(request, force=True), service=name)
    with watching_memory("Asking all four", cluster):
        sizes = dict.fromkeys(requests, 0)
        for case in heldout[:200]:
            for name in sizes:
                listed = None if requests[name].catalogue else case.candidates
                sizes[name] += len(client.ask(case.question, listed, service=name).answers) / 200
    print("Mean sets:", ", ".join(f"{name} {size:.2f}" for name, size in sizes.items()))
    with watching_memory("Muting a node in all, and bridges", cluster):
        client.mute(cluster.nodes[0])
        until_no_bridge(client)
    with watching_memory("Removing a member, and bridges", cluster):
        client.mute(cluster.nodes[0], lift=True)
        until_no_bridge(client)
        client.remove_member(cluster.nodes[-1])
        client.calibrate(CalibrationRequest(force=True))
        until_no_bridge(client)


def measure_waits(cluster, client, heldout, options):
    typed = [replace(each, candidates=None) for each in heldout]
    arrivals = schedule(Traffic(options.rate, options.seconds, True), len(typed))
    command = [sys.executable, "-m", "concordance"]
    token = client.issue_token(TokenRequest("flood")).token
    write_settings(
        limited := cluster.directory / "flood.toml", replace(client.profile, token=token)
    )
    flood = "--rate", options.flood, "--duration", options.seconds + 2, "--no-lists", "--check", 0
    flood = "bench", cluster.workload / "heldout.jsonl", *flood
    cap = "--cap", 0.5, "--force"  # so that there is something to revert
    for _ in range(options.rounds):
        for label, words in {
            "Calm": None,
            "Calibrating another": ("calibrate", *cap),
            "Reverting another": ("revert",),
            "Flooding another": flood,
            "At a token's rate": flood,
        }.items():
            where = (
                "--service",
                "other",
                "--profile",
                limited if "rate" in label else cluster.profile,
            )
            words = words and [*command, *map(str, (*words, *where))]
            other = words and subprocess.Popen(words, stdout=subprocess.DEVNULL)
            report = run_load(client.profile, typed, arrivals, sets_to_check=0)
            assert not other or other.wait() == 0 or "bench" in words, label
            print(
                f"{label:22} p50 {report.p50_ms:6.1f} ms, p99 {report.p99_ms:6.1f} ms, answered "
                f"{report.answered} of {report.questions}, sets {report.mean_set_size:.3f}, "
                f"missing {report.mean_missing:.3f}",
                *report.refusals,
                flush=True,
            )
            until_no_bridge(client)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--rate", type=float, default=100)
    parser.add_argument("--flood", type=float, default=3_000)
    parser.add_argument("--seconds", type=float, default=15)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--bridge-s", type=float, default=5)
    parser.add_argument("--memory-only", action="store_true")
    options = parser.parse_args()
    workload = options.workload.resolve()
    cases, heldout = (
        read_questions(workload / f"{part}.jsonl").questions for part in ("calibration", "heldout")
    )
    recipe = Recipe(workload, hubs=1, bridge_s=options.bridge_s)
    with tempfile.TemporaryDirectory() as folder, Cluster.create(Path(folder), recipe) as cluster:
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            add_services(cluster, client, cases, heldout)
            if not options.memory_only:
                measure_waits(cluster, client, heldout, options)


if __name__ == "__main__":
    main()
