"""One hub of a large consortium, at its third of 300 a second, with each of some source trees.

python journal/experiments/question-path/gathering.py WORKLOAD SRC...
"""

import sys
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

sys.path.insert(0, "benchmarks")
from cluster import Bench, Cluster, Recipe, read_questions

workload = Path(sys.argv[1])
bench = Bench(SimpleNamespace(workload=workload, seed=0, seconds=8, slow=False))
recipe = Recipe(workload, hubs=1, budget=4)
with tempfile.TemporaryDirectory() as folder, Cluster.create(Path(folder, "c"), recipe) as cluster:
    bench.cluster = cluster
    cluster.up()
    cases = read_questions(workload / "calibration.jsonl").questions[:500]
    bench.calibrate(questions=cases, force=True)
    for source in sys.argv[2:]:
        cluster.set_environment("hub-0", {"PYTHONPATH": source})
        cluster.restart("hub-0")
        time.sleep(2)
        bench.run(Path(source).name, rate_per_s=100)
