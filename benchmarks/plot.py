"""Plots wait against rate from lines that cluster.py printed.

python benchmarks/plot.py benchmarks/ladder.txt docs/wait-against-rate.png
"""

import re
import sys
from pathlib import Path

from matplotlib.figure import Figure

CEILING_MS = 1000
LINE = re.compile(r"(\w+) .*?(\d+)/s: p50 (\S+) p99 ([\w.]+)")

source, target = sys.argv[1:]
runs = LINE.findall(Path(source).read_text())
figure = Figure(figsize=(7, 4), layout="constrained")
axes = figure.subplots()
for version, column, label, style in (
    ("current", 2, "p50", {"marker": "o", "color": "tab:blue"}),
    ("current", 3, "p99", {"marker": "^", "color": "tab:red"}),
    ("baseline", 3, "p99 of baseline", {"marker": "x", "color": "black"}),
):
    own = [run for run in runs if run[0] == version]
    waits_ms = [min(float(run[column]), CEILING_MS) for run in own]
    axes.scatter([int(run[1]) for run in own], waits_ms, label=label, alpha=0.7, **style)
axes.axhline(100, color="grey", linestyle=":")
axes.set(yscale="log", xlabel="Questions a second", ylabel="Wait, ms")
axes.set_yticks([10, 100, CEILING_MS], ["10", "100", "refused"])
axes.set_title("80 million documents on one 32-core machine; each point is one run")
axes.legend(loc="lower right")
figure.savefig(target, dpi=110)
