"""What a killed or paused hub costs callers of the client library, at 80% of the highest rate.

    python benchmarks/lost_hub.py WORKLOAD [--highest RATE] [--seconds 30] [--repeats 3]

The epoch is open. Without `--highest`, the rate is raised by a quarter at a time until p99 passes
100 ms. The hub is lost a third of the way into each run, and stays away to its end.
"""

import argparse
import tempfile
import time
from pathlib import Path

from msgspec.structs import replace

from concordance import Client
from concordance.client.profile import read_profile
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.measure.load.run import run_load
from concordance.measure.load.schedule import Traffic, schedule
from concordance.wire.api import CalibrationRequest, TokenRequest

LIMIT_MS = 100
FIRST_RATE_PER_S, STEP, STEP_S = 500, 1.25, 5
LOST = "hub-1"


def offer(profile, questions, rate_per_s, seconds, name, fault=None):
    faults = [fault] if fault else []

    def progress(done, total):
        if faults and done >= seconds / 3:
            faults.pop()(LOST)

    arrivals = schedule(Traffic(rate_per_s, seconds), len(questions))
    found = run_load(profile, questions, arrivals, progress=progress)
    refusals = {code: each.count for code, each in found.refusals.items()}
    print(
        f"{name:9}{rate_per_s:6.0f} a second: {found.questions - found.answered} of "
        f"{found.questions} unanswered {refusals or ''}, p50 {found.p50_ms:.0f} ms, "
        f"p99 {found.p99_ms:.0f}, max {found.max_ms:.0f}, the worst second's p99 "
        f"{max(each.p99_ms for each in found.timeline):.0f}, {len(found.wrong_sets)} of "
        f"{found.sets_checked} sets wrong, senders' lag {found.lag_p99_ms:.0f} ms",
        flush=True,
    )
    return found


def highest_rate(profile, questions):
    rate_per_s = FIRST_RATE_PER_S
    while offer(profile, questions, rate_per_s, STEP_S, "climbing").p99_ms <= LIMIT_MS:
        rate_per_s *= STEP
    if rate_per_s == FIRST_RATE_PER_S:
        raise SystemExit("even the first rate is too much for this machine: give --highest")
    return rate_per_s / STEP


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--highest", type=float, help="questions a second")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--stalled", type=int, default=2, help="nodes that are paused throughout")
    parser.add_argument("--answering-hubs", type=int, default=0)
    options = parser.parse_args()
    labelled, questions = (
        [replace(each, candidates=None) for each in read_questions(path).questions]
        for path in (options.workload / "calibration.jsonl", options.workload / "heldout.jsonl")
    )
    catalogue = read_catalogue(options.workload / "catalogue.jsonl")
    recipe = Recipe(options.workload, answering_hubs=options.answering_hubs)
    with tempfile.TemporaryDirectory() as folder, Cluster.create(Path(folder), recipe) as cluster:
        cluster.up()
        profile = read_profile(cluster.profile)
        with Client(profile) as client:
            client.calibrate(CalibrationRequest(labelled, catalogue=catalogue))
            token = client.issue_token(TokenRequest("load", rate_per_s=1_000_000)).token
        profile = replace(profile, token=token)
        stalled = cluster.nodes[: options.stalled]
        for node in stalled:
            cluster.pause(node)
        offer(profile, questions, FIRST_RATE_PER_S, STEP_S, "warming")
        rate_per_s = 0.8 * (options.highest or highest_rate(profile, questions))
        for _ in range(options.repeats):
            for name, fault in [
                ("no fault", None),
                ("killed", cluster.kill),
                ("paused", cluster.pause),
            ]:
                offer(profile, questions, rate_per_s, options.seconds, name, fault)
                if fault:
                    cluster.kill(LOST)
                    cluster.restart(LOST, wait=False)
                    wait_until_serving(
                        profile, cluster.urls[LOST], len(cluster.nodes) - len(stalled)
                    )


def wait_until_serving(profile, url, nodes):
    with Client(profile) as client:
        while True:
            status = client.statuses()[url]
            is_up = getattr(status, "voting", False) and status.table_checksum
            if is_up and sum(not each.missing for each in status.nodes) >= nodes:
                return
            time.sleep(0.2)


if __name__ == "__main__":
    main()
