"""A minute at 300 questions a second through the client, with a hub lost from 20 s to the end.

Usage: python lost_hub.py WORKLOAD
"""

import os
import sys
import tempfile
import threading
from pathlib import Path

from concordance.client.blocking import Client
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.lab.load.run import run_load
from concordance.lab.load.schedule import Traffic, schedule
from concordance.wire.api import CalibrationRequest


def main(workload):
    questions = read_questions(workload / "heldout.jsonl").questions
    with (
        tempfile.TemporaryDirectory() as folder,
        Cluster.create(Path(folder), Recipe(workload)) as cluster,
    ):
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            labelled = read_questions(workload / "calibration.jsonl").questions
            client.calibrate(CalibrationRequest(questions=labelled))
        for fault in (cluster.pause, cluster.kill):
            threading.Timer(21, fault, ["hub-1"]).start()  # the senders take 1 s to start
            report = run_load(client.profile, questions, schedule(Traffic(), len(questions)))
            print(
                f"{fault.__name__}: {report.answered} of {report.questions} answered,",
                f"p50 {report.p50_ms:.1f} p99 {report.p99_ms:.1f} max {report.max_ms:.0f} ms,",
                f"p99 around the fault {[round(s.p99_ms, 0) for s in report.timeline[18:24]]},",
                f"{report.sets_checked} sets checked, {len(report.wrong_sets)} wrong,",
                f"machine load {os.getloadavg()[0]:.0f}",
                flush=True,
            )
            cluster.kill("hub-1")
            cluster.restart("hub-1")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
