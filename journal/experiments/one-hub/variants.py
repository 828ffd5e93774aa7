"""One hub or three in turn, and how long to gather, at 300 a second. Runs at commit 6d8b290.

python journal/experiments/one-hub/variants.py WORKLOAD honest --seconds 8
"""

import os
import signal
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[3] / "benchmarks"))
import cluster

VARIANTS = {"in turn": "0 0", "one hub": "1 0", "one hub, 5 ms": "1 5", "one hub, 8 ms": "1 8"}


def compare(bench):
    for _ in range(3):
        for name, setting in VARIANTS.items():
            Path(file.name).write_text(setting)
            for hub in bench.cluster.hubs:
                os.kill(bench.cluster.processes[hub].pid, signal.SIGUSR1)
            bench.run(name)


with tempfile.NamedTemporaryFile() as file:
    os.environ |= {"VARIANT_FILE": file.name, "PYTHONPATH": str(Path(__file__).parent.resolve())}
    cluster.CASES["honest"] = compare, None
    cluster.main()
