"""A comparison as tables for a terminal. They are valid Markdown too."""

from collections.abc import Callable, Sequence

from concordance.lab.compare.study import Figures, RuleComparison


def render(comparison: RuleComparison) -> str:
    """The survey's coverage and sizes, and then each rule's headline."""
    survey_draws = comparison.survey[0].draws
    draws = comparison.headlines[0].least_covering.draws
    open_note = (
        f" They choose from {comparison.conditions:,} conditions, with no list."
        if comparison.conditions
        else ""
    )
    return "\n\n".join(
        [
            f"{comparison.nodes} nodes, of which {comparison.liars} lie. Each draw picks them, "
            f"{comparison.calibration_questions:,} calibration questions and "
            f"{comparison.heldout_questions:,} held-out ones.{open_note}",
            f"Coverage under every attack, mean of {survey_draws} draws:",
            _by_attack(comparison, lambda figures: f"{figures.coverage:.1%}"),
            f"Set size under every attack, mean of {survey_draws} draws:",
            _by_attack(comparison, lambda figures: f"{figures.mean_set_size:.1f}"),
            f"Each rule under its own worst attacks, on {draws} fresh draws:",
            _headlines(comparison),
        ]
    )


def _headlines(comparison: RuleComparison) -> str:
    header = ["rule", "size, no attack", "worst coverage", "draws below 95%", "worst size"]
    rows = [
        [
            line.rule,
            f"{line.calm.mean_set_size:.1f}",
            f"{line.least_covering.coverage:.1%} ({line.least_covering.attack})",
            f"{line.least_covering.share_below_promise:.0%}",
            f"{line.largest.mean_set_size:.1f} ({line.largest.attack})",
        ]
        for line in comparison.headlines
    ]
    return _table(header, rows)


def _by_attack(comparison: RuleComparison, cell: Callable[[Figures], str]) -> str:
    rows: dict[str, list[str]] = {}
    for figures in comparison.survey:
        rows.setdefault(figures.attack, [figures.attack]).append(cell(figures))
    return _table(["attack", *(line.rule for line in comparison.headlines)], list(rows.values()))


def _table(header: Sequence[str], rows: Sequence[Sequence[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(header, *rows, strict=True)]
    lines = [header, ["-" * width for width in widths], *rows]
    return "\n".join(f"| {' | '.join(map(str.ljust, line, widths))} |" for line in lines)
