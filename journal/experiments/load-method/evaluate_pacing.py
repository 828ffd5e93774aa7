"""Fixed windows against the paced one that `evaluate` uses, with and without stalling liars.

Usage: taskset -c 0,1 python evaluate_pacing.py WORKLOAD
"""

import sys
import tempfile
import time
from pathlib import Path

from concordance.client.blocking import Client
from concordance.client.profile import Profile
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.evaluation import asking, pacing
from concordance.wire.api import CalibrationRequest


def fixed(count):
    class Fixed(pacing.Window):
        size = count
        spacing_s = 0

    return Fixed


def measure(label, profile, questions, window, liars):
    asking.Window = window
    started_s = time.monotonic()
    found = asking.evaluate(profile, questions)
    honest = [node for node in found.nodes if node.name not in liars]
    print(
        f"{label:18} {time.monotonic() - started_s:5.1f} s, refused {found.refusals},",
        f"honest nodes missing {sum(node.missing for node in honest):.3f} a question,",
        f"worst p99 {max(node.wait_p99_ms for node in honest):.0f} ms",
        flush=True,
    )


def main(workload):
    questions = read_questions(workload / "heldout.jsonl").questions
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster.create(Path(folder), Recipe(workload)) as cluster,
    ):
        for hub in cluster.hubs:
            cluster.configure(hub, automatic_muting=False)
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            labelled = read_questions(workload / "calibration.jsonl").questions
            client.calibrate(CalibrationRequest(questions=labelled))
        profile = client.profile
        for liars in ([], cluster.nodes[:8]):
            if liars:
                cluster.restart(*liars, lie="stall")
            print(f"{len(liars)} stalling liars")
            for count in (16, 256):
                measure(f"{count} in flight", profile, questions, fixed(count), liars)
            measure("paced", profile, questions, pacing.Window, liars)
            blind = Profile(profile.hubs, profile.token)
            measure("paced, ask token", blind, questions, pacing.Window, liars)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
