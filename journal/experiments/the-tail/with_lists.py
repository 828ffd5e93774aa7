"""The main job with lists of 50, since the first release has no open epochs.

    cd CHECKOUT && .venv/bin/python PATH/TO/with_lists.py WORKLOAD SECONDS

It uses that checkout's own benchmarks/cluster.py, and its default deadline.
"""

import sys
import time
from pathlib import Path
from types import SimpleNamespace

sys.path[:0] = "benchmarks", str(Path(__file__).resolve().parents[3] / "benchmarks")
from cluster import Bench  # noqa: E402
from stalls import stalling  # noqa: E402

from concordance.wire import api  # noqa: E402


class Timed(Bench):
    def calibrate(self, **settings):
        began_s = time.monotonic()
        super().calibrate(**settings)
        print(f"{len(settings['questions'])} listed cases took {time.monotonic() - began_s:.1f} s")


options = SimpleNamespace(workload=Path(sys.argv[1]).resolve(), seconds=float(sys.argv[2]))
vars(options).update(seed=int(time.time()), muting=True, audit=True, slow=False, answering_hubs=0)
options.deadline_ms = getattr(api, "DEFAULT_DEADLINE_MS", 80)
with (bench := Timed(options)).running():
    nodes = bench.cluster.nodes
    bench.run("warming up", hot_share=0.3, duration_s=3)
    bench.run("calm", hot_share=0.3)
    bench.set_liars(liars := len(nodes) // 5)
    bench.run("liars, just begun", hot_share=0.3, duration_s=3)
    with stalling([bench.cluster.processes[name].pid for name in nodes[liars:]]):
        bench.run("liars and stalls", hot_share=0.3)
