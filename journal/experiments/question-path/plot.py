"""Plots wait against rate from lines that cluster.py printed.

python plot.py ladder.txt ../../wait-against-rate.png
"""

import re
import sys
from pathlib import Path

from matplotlib.figure import Figure

CEILING_MS = 3000
LINE = re.compile(r"(\S+) .*?(\d+)/s: p50 (\S+) p99 ([\w.]+)")

source, target = sys.argv[1:]
runs = LINE.findall(Path(source).read_text())
figure = Figure(figsize=(7, 4), layout="constrained")
axes = figure.subplots()
for version, label, style in (
    ("lists", "Lists, with stalls", {"marker": "o", "color": "tab:blue"}),
    ("open", "Open epoch, with stalls", {"marker": "^", "color": "tab:red"}),
    ("0.1.0", "0.1.0, calm", {"marker": "x", "color": "black"}),
):
    own = [run for run in runs if run[0] == version]
    waits_ms = [min(float(run[3]), CEILING_MS) for run in own]
    axes.scatter([int(run[1]) for run in own], waits_ms, label=label, alpha=0.7, **style)
axes.axhline(100, color="grey", linestyle=":")
axes.set(yscale="log", xlabel="Questions a second", ylabel="p99 wait, ms")
axes.set_yticks([10, 100, 1000, CEILING_MS], ["10", "100", "1,000", "refused"])
axes.set_title("80 million documents on one 32-core machine; each point is one run")
axes.legend(loc="lower right")
figure.savefig(target, dpi=110)
