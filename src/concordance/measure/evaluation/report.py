"""An evaluation as one HTML page, with no script and no outside assets."""

import math
from collections.abc import Iterable, Sequence
from html import escape
from importlib.resources import files
from pathlib import Path

from concordance.measure.evaluation import verdicts
from concordance.measure.evaluation.totals import Evaluation, GroupFigures, NodeFigures
from concordance.measure.figures import percentile
from concordance.wire.promises import as_promised

_MOST_BARS = 25
_LEADING_HEADS = ("Verdict", "Answered", "Refused")


def may_replace(path: Path) -> bool:
    """Whether a report written there would overwrite nothing but an earlier one."""
    if not path.is_file():
        return True
    with path.open("rb") as file:
        start = file.read(1024)
    return not start or b"\n<title>Concordance evaluation: " in start


def render(found: Evaluation, source: str) -> str:
    """`source` names the question file. At least one question must have been answered."""
    style = files(__package__).joinpath("report.css").read_text(encoding="utf-8")
    return f"""<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Concordance evaluation: {escape(source)}</title>
<style>{style}</style>
<h1>Concordance evaluation</h1>
<p class="soft">{escape(source)} · epoch {", ".join(map(str, found.epochs))}</p>
<p class="verdict {verdicts.shown(found)}">{escape(verdicts.overall(found))}</p>
{_headline(found)}
{_call_outs(found)}
{_coverage(found)}
{_strata(found)}
{_set_sizes(found)}
{_nodes(found.nodes)}
</html>
"""


def _headline(found: Evaluation) -> str:
    sizes = [size for size, count in found.set_sizes.items() for _ in range(count)]
    figures = [
        (f"{found.coverage:.1%}", f"coverage<br>95% interval {_span(found.coverage_interval)}"),
        (
            f"{found.mean_set_size:.2f}",
            f"mean set size<br>90% hold {percentile(sizes, 0.9)} or fewer",
        ),
        (f"{found.answered:,}", f"answered<br>of {found.questions:,} distinct questions"),
    ]
    cards = "".join(f"<div><b>{value}</b>{label}</div>" for value, label in figures)
    return f'<section class="figures">{cards}</section>'


def _call_outs(found: Evaluation) -> str:
    lines = verdicts.warnings(found)
    if found.filtered:
        lines.append(f"{found.filtered:,} questions brought a list, which filtered their sets.")
    return "".join(f'<p class="call-out">{escape(line)}</p>' for line in lines)


def _coverage(found: Evaluation) -> str:
    overall = GroupFigures(
        "All questions",
        found.answered,
        found.coverage,
        found.coverage_interval,
        found.mean_set_size,
        found.clearly_under,
        found.verdict,
        sum(found.refusals.values()),
        found.wide_sets,
    )
    groups = [overall, *found.groups]
    lowest = min(
        found.target - 0.05, *(group.coverage_interval[0] for group in groups if group.answered)
    )
    start = max(math.floor(10 * lowest) / 10, 0)
    rows = [
        (
            *_leading_cells(group),
            _number(group.mean_set_size, "{:.2f}"),
            _number(group.coverage, "{:.1%}"),
            _span(group.coverage_interval) if group.answered else "–",
            _interval_plot(group, start, found.target) if group.answered else "",
        )
        for group in groups
    ]
    axis = f'<span class="axis"><span>{start:.0%}</span><span>100%</span></span>'
    return (
        "<h2>Coverage</h2>"
        f'<p class="soft">The dashed line is the promised {as_promised(found.target)}. Coverage '
        "holds if the whole interval is above it, and fails if an exact binomial test, corrected "
        "for the number of groups, puts it under. Otherwise the questions are too few to tell. "
        "With <i>wide sets</i> it holds, but most sets have over half of the candidates.</p>"
        + _table(("Group", *_LEADING_HEADS, "Mean size", "Coverage", "95% interval", axis), rows)
    )


def _leading_cells(group: GroupFigures) -> tuple[str, ...]:
    verdict = f'<b class="{verdicts.shown(group)}">{verdicts.words(group)}</b>'
    return escape(group.name), verdict, f"{group.answered:,}", f"{group.refused:,}"


def _strata(found: Evaluation) -> str:
    if not found.strata:
        return ""
    rows = [
        (
            *_leading_cells(each),
            _number(each.coverage_of_answers, "{:.1%}"),
            _number(each.coverage_of_backed, "{:.1%}"),
            _number(each.coverage, "{:.1%}"),
            _span(each.coverage_interval) if each.answered else "–",
        )
        for each in found.strata
    ]
    heads = (
        "Stratum",
        *_LEADING_HEADS,
        "In the set",
        "Or backed",
        "Or not excluded",
        "95% interval",
    )
    return (
        '<h2>Coverage by stratum</h2><p class="soft">Within a stratum, the promise is for the set '
        "together with the conditions that are not excluded. An answer had "
        f"{found.mean_not_excluded:.1f} of those on average, and {found.mean_backed:.1f} were "
        "backed.</p>" + _table(heads, rows)
    )


def _interval_plot(group: GroupFigures, start: float, target: float) -> str:
    low, high, point, line = (
        f"{1 + 98 * (share - start) / (1 - start):.2f}%"
        for share in (*group.coverage_interval, group.coverage, target)
    )
    return (
        f'<svg class="{"under" if group.clearly_under else ""}" width="100%" height="20">'
        f'<line class="target" x1="{line}" x2="{line}" y1="0" y2="20"/>'
        f'<line x1="{low}" x2="{high}" y1="10" y2="10"/><circle cx="{point}" cy="10" r="4"/></svg>'
    )


def _set_sizes(found: Evaluation) -> str:
    largest = max(found.set_sizes)
    step = largest // _MOST_BARS + 1
    counts = {
        f"{low}–{low + step - 1}" if step > 1 else str(low): sum(
            found.set_sizes.get(size, 0) for size in range(low, low + step)
        )
        for low in range(0, largest + 1, step)
    }
    most = max(counts.values())
    bars = "".join(
        f'<div>{count or ""}<i style="--share:{count / most:.3f}"></i><b>{label}</b></div>'
        for label, count in counts.items()
    )
    return (
        '<h2>Set sizes</h2><p class="soft">The number of questions with a set of each size.</p>'
        f'<div class="histogram">{bars}</div>'
    )


def _nodes(nodes: Sequence[NodeFigures]) -> str:
    most = max((node.support_for_answer for node in nodes), default=math.nan)
    rows = [
        (
            escape(node.name),
            f"<mark>{node.missing:.1%}</mark>" if node.missing else "0%",
            f"{node.muted:.0%}",
            _number(node.wait_p50_ms, "{:,.1f} ms"),
            _number(node.wait_p99_ms, "{:,.1f} ms"),
            _number(node.support_for_answer, "{:.3f}"),
            f'<i class="bar" style="width:{node.support_for_answer / most:.1%}"></i>'
            if most > 0
            else "",
        )
        for node in nodes
    ]
    note = " Waits and contributions need the admin token." if math.isnan(most) else ""
    return (
        '<h2>Nodes</h2><p class="soft">Waits are of the replies that came in time. Contribution '
        f"is a node's mean support for the right answer, from 0 to 1.{note}</p>"
        + _table(("Node", "Missing", "Muted", "Wait p50", "Wait p99", "Contribution", ""), rows)
    )


def _table(heads: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    """Cells are markup already. Each carries its heading, for a screen too narrow for columns."""
    labels = ["" if head.startswith("<") else head for head in heads]

    def cells(row: Sequence[str]) -> str:
        pairs = zip(labels, row, strict=True)
        return "".join(f'<td data-label="{label}">{cell}</td>' for label, cell in pairs)

    head = "".join(f"<th>{cell}</th>" for cell in heads)
    body = "\n".join(f"<tr>{cells(row)}</tr>" for row in rows)
    return f"<table><thead><tr>{head}</tr></thead><tbody>{body}</tbody></table>"


def _span(interval: tuple[float, float]) -> str:
    return f"{100 * interval[0]:.1f}–{interval[1]:.1%}"


def _number(value: float, pattern: str) -> str:
    return "–" if math.isnan(value) else pattern.format(value)
