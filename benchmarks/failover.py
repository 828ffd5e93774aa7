"""What dead and paused processes cost callers of the client library, at 300 questions a second.

    python benchmarks/failover.py WORKLOAD [--repeats 3]

Every link passes through a relay, which adds a little to each wait.
"""

import argparse
import math
import tempfile
import time
from pathlib import Path

from concordance.files.questions import read_questions
from concordance.lab.chaos.callers import calling
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import Rig, two_way
from concordance.lab.cluster.layout import Recipe
from concordance.measure.figures import percentile
from concordance.wire.api import CalibrationRequest

RATE_PER_S = 300
BEFORE_S, HELD_S, AFTER_S = 2, 6, 6  # held for longer than a silent link is kept open
VANISHING = 14


def cases(cluster):
    gone = tuple(cluster.nodes[:VANISHING])
    return {
        "no fault": Fault("pause"),
        "a hub killed": Fault("kill", ("hub-0",)),
        "a hub paused": Fault("pause", ("hub-1",)),
        "two of three hubs killed": Fault("kill", ("hub-1", "hub-2")),
        "14 nodes cut off": Fault("partition", cuts=two_way(gone, cluster.hubs)),
        "14 nodes paused": Fault("pause", gone),
        "14 nodes killed": Fault("kill", gone),
    }


def measure(rig, fault):
    rig.history.calls = calls = []
    with calling(rig.cluster, rig.history, RATE_PER_S, ("library",)):
        time.sleep(BEFORE_S)
        injection = rig.inject(fault)
        time.sleep(HELD_S)
        rig.mend(injection)
        time.sleep(AFTER_S)
    rig.cluster.wait_ready(*rig.cluster.processes)
    waits_ms = sorted(1000 * (c.returned_s - c.due_s) if c.answer else math.inf for c in calls)
    lost, back_s = waits_ms.count(math.inf), normal_after_s(calls, injection.mended_s)
    return (
        f"{lost:5} of {len(calls)} unanswered, p99 {percentile(waits_ms, 0.99):5.0f} ms, "
        f"max {waits_ms[-1]:5.0f} ms, normal after {back_s:.2f} s"
    )


def normal_after_s(calls, mended_s):
    """Until the last question that was refused, or answered with a node missing, came back."""
    abnormal = [call for call in calls if not call.answer or call.answer.missing]
    return max([0, *((call.returned_s or math.inf) - mended_s for call in abnormal)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as folder,
        Rig(Path(folder), Recipe(options.workload)) as rig,
    ):
        rig.history.questions = read_questions(options.workload / "heldout.jsonl").questions
        labelled = read_questions(options.workload / "calibration.jsonl").questions
        rig.cluster.up()
        calibrated = rig.calibrate("hub-0", CalibrationRequest(labelled))
        assert calibrated.outcome == "acknowledged", calibrated
        for _ in range(options.repeats):
            for name, fault in cases(rig.cluster).items():
                print(f"{name:25}{measure(rig, fault)}", flush=True)


if __name__ == "__main__":
    main()
