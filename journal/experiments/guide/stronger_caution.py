"""The caution raised to a power, so that it does more where the guide leans on a few nodes.

python -m journal.experiments.guide.stronger_caution WORKLOAD FLOOR SEED...
"""

import sys
from argparse import Namespace
from contextlib import redirect_stdout
from io import StringIO
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from benchmarks import guide as benchmark
from concordance.epoch.guide import CERTAIN

POWERS = 1, 1.25, 1.5
COSTLY = "back any 30", "back a few often", "back those for rare words"


class Trial(benchmark.Trial):
    def row(self, name, logs):
        with redirect_stdout(StringIO()):
            guide = super().row(name, logs)
        with redirect_stdout(said := StringIO()):
            for power in POWERS:
                other = replace(guide, caution=int(CERTAIN * (guide.caution / CERTAIN) ** power))
                with mock.patch.object(benchmark, "fitted", return_value=other):
                    super().row("", None)
        cells = (" ".join(line.split()[1:]) for line in said.getvalue().splitlines())
        print(f"{name:28} {guide.caution / CERTAIN:.3f}", *cells, sep=" | ", flush=True)
        return guide


workload, floor, *seeds = sys.argv[1:]
for seed in seeds:
    trial = Trial(Namespace(workload=Path(workload), min_patients=int(floor), seed=int(seed)))
    trial.with_hardest_patients(trial.row("are honest", None))
    for name, logs in trial.poisons():
        if name in COSTLY:
            trial.row(name, 3 * logs)
