"""A comparison as a picture: a row for each rule, and a dot for each attack."""

from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import NullFormatter, PercentFormatter, ScalarFormatter

from concordance.lab.compare.study import PROMISED_COVERAGE, Figures, RuleComparison

_WORST, _CALM, _OTHER = "#c0392b", "#1f6fb2", "#9aa5ad"


def draw(comparison: RuleComparison, path: Path) -> None:
    """Plots coverage and set size side by side, in the format that the path's suffix names."""
    figure = Figure(figsize=(11, 1.6 + 0.42 * len(comparison.headlines)), layout="constrained")
    coverage, size = figure.subplots(1, 2, sharey=True)
    for row, line in enumerate(comparison.headlines):
        tried = [figures for figures in comparison.survey if figures.rule == line.rule]
        _row(coverage, row, "coverage", tried, line.calm, line.least_covering)
        _row(size, row, "mean_set_size", tried, line.calm, line.largest)
    coverage.set_yticks(range(len(comparison.headlines)), [x.rule for x in comparison.headlines])
    coverage.set_ylim(len(comparison.headlines) - 0.5, -0.8)
    coverage.axvline(PROMISED_COVERAGE, color="black", linewidth=0.8, linestyle="--")
    coverage.xaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    coverage.set_xlabel("Coverage (dashed: the 95% promised)")
    size.set_xscale("log", base=2)
    size.xaxis.set_major_formatter(ScalarFormatter())
    size.xaxis.set_minor_formatter(NullFormatter())
    size.set_xlabel("Mean set size")
    handles, labels = size.get_legend_handles_labels()
    figure.legend(handles[:3], labels[:3], loc="outside lower center", ncols=3, frameon=False)
    figure.suptitle(f"{comparison.nodes} nodes, of which {comparison.liars} lie")
    figure.savefig(path, dpi=110)


def _row(
    axes: Axes, row: int, measure: str, tried: list[Figures], calm: Figures, worst: Figures
) -> None:
    values = [getattr(figures, measure) for figures in tried]
    axes.scatter(values, [row] * len(values), 12, _OTHER, label="each attack")
    axes.scatter(getattr(calm, measure), row, 40, _CALM, marker="s", label="no attack")
    axes.scatter(getattr(worst, measure), row, 40, _WORST, label="the rule's worst attack")
    axes.annotate(
        worst.attack,
        (getattr(worst, measure), row),
        xytext=(0, 6),
        textcoords="offset points",
        horizontalalignment="center",
        fontsize=7,
        color=_WORST,
    )
    axes.grid(True, axis="x", color="#e5e5e5")
    axes.set_axisbelow(True)
    axes.margins(x=0.07)
