"""Upgrades a running cluster from an earlier release, one process at a time, under load.

    python benchmarks/upgrade.py WORKLOAD OLD_PYTHON [--hubs 3] [--nodes-first] [--scorer M:F]

OLD_PYTHON is an interpreter that has the earlier release installed. Callers use that release's
client library throughout. It prints what they got, and exits with 1 if any question failed.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from urllib.request import urlopen

from concordance import Client
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.wire.api import CalibrationRequest, LabelledQuestion

_COMPARED = 200
CALLER = """
import asyncio, json, sys, time
from pathlib import Path
from concordance import AsyncClient

async def main(profile, cases, stop):
    async def ask(case):
        started_s, told = time.monotonic(), {}
        try:
            answer = await client.ask(case["question"], case.get("candidates"))
            told = {"id": answer.answer_id, "epoch": answer.epoch, "missing": len(answer.missing)}
        except Exception as error:
            told = {"error": repr(error)}
        print(json.dumps(told | {"wait_s": time.monotonic() - started_s}), flush=True)

    cases = [json.loads(line) for line in Path(cases).read_text().splitlines()]
    async with AsyncClient.from_profile(Path(profile)) as client, asyncio.TaskGroup() as tasks:
        for number in range(10**9):
            if Path(stop).exists():
                return
            tasks.create_task(ask(cases[number % len(cases)]))
            await asyncio.sleep(0.02)

asyncio.run(main(*sys.argv[1:]))
"""


def is_ready(url: str) -> bool:
    with suppress(OSError), urlopen(f"{url}/health/ready", timeout=5):
        return True
    return False


def roll(cluster: Cluster, nodes_first: bool) -> None:
    """Half of the nodes go first or last, so that both releases' nodes meet both releases' hubs."""
    early = cluster.nodes if nodes_first else cluster.nodes[::2]
    for name in [*early, *cluster.hubs, *(each for each in cluster.nodes if each not in early)]:
        started_s = time.monotonic()
        before = cluster.hubs.index(name) if name in cluster.hubs else 0
        # Once the new epoch is saved, a replica that starts can't vote until the last is upgraded.
        cluster.restart(name, wait=before <= len(cluster.replicas) // 2)
        if name in cluster.hubs:
            while 2 * (before + 1) > len(cluster.replicas) and not is_ready(cluster.urls[name]):
                time.sleep(0.1)
            status = cluster.status(name)
            print(f"{name} took {time.monotonic() - started_s:.1f} s", *status.to_do, flush=True)
            time.sleep(3)


def sets_of(cluster: Cluster, cases: list[LabelledQuestion]) -> list[list[str]]:
    with Client.from_profile(cluster.profile) as client:
        answers = (client.ask(each.question, each.candidates) for each in cases)
        return [[kept.text for kept in each.answers] for each in answers]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("old_python")
    parser.add_argument("--hubs", default="3")
    parser.add_argument("--nodes-first", action="store_true")
    parser.add_argument("--scorer")
    options = parser.parse_args()
    old = [options.old_python, "-P", "-m", "concordance"]
    with tempfile.TemporaryDirectory() as folder:
        place, stop, log = (Path(folder) / name for name in ("cluster", "stop", "calls"))
        recipe = ["--workload", options.workload, "--hubs", options.hubs]
        recipe += ["--scorer", options.scorer] if options.scorer else []
        subprocess.run([*old, "cluster", "up", place, *recipe], check=True)
        with Cluster(place) as cluster, log.open("w") as output:
            cases, profile = options.workload / "calibration.jsonl", ["--profile", cluster.profile]
            subprocess.run([*old, "calibrate", cases, "--force", *profile], check=True)
            labelled = read_questions(cases).questions
            before = sets_of(cluster, compared := labelled[:_COMPARED])
            asked = cluster.profile, options.workload / "heldout.jsonl", stop
            with subprocess.Popen([options.old_python, "-P", "-c", CALLER, *asked], stdout=output):
                try:
                    time.sleep(3)
                    roll(cluster, options.nodes_first)
                finally:
                    stop.touch()
            calls = [json.loads(line) for line in log.read_text().splitlines()]
            answers = [each for each in calls if "id" in each]
            with Client.from_profile(cluster.profile) as client:
                explained = [client.explain(each["id"]) for each in answers[::25]]
                are_same = [sets_of(cluster, compared) == before]
                client.calibrate(CalibrationRequest(labelled[::2], force=True), service="second")
                are_same.append(sets_of(cluster, compared) == before)
            logs = (each.log.read_text() for each in cluster.processes.values())
            tracebacks = sum(each.count("Traceback") for each in logs)
    failures = Counter(each["error"] for each in calls if "error" in each)
    served = Counter((each["id"].rsplit("-", 2)[0], each["epoch"]) for each in answers)
    print("Answers by hub and epoch:", dict(served))
    print("Answers by missing nodes:", dict(Counter(each["missing"] for each in answers)))
    print(f"Longest wait: {max(each['wait_s'] for each in calls):.2f} s. Failed: {dict(failures)}")
    verdicts = Counter((each.is_recomputed, each.matches) for each in explained)
    print(f"Explained, by (recomputed, matches): {dict(verdicts)}. Tracebacks: {tracebacks}")
    print(f"The same {_COMPARED} sets after the upgrade, and beside a second service: {are_same}")
    is_sound = all(are_same) and all(each.matches for each in explained)
    sys.exit(bool(failures or tracebacks) or not is_sound)


if __name__ == "__main__":
    main()
