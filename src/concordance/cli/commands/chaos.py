"""`concordance chaos`."""

from collections.abc import Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import HeaderOption, JsonOption, app
from concordance.cli.signals import interrupt_on_signals
from concordance.cli.terminal import say, say_json, say_table, warn
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.lab.chaos.report import ChaosReport


@app.command()
def chaos(
    directory: Annotated[
        Path, typer.Argument(metavar="DIR", help="A new folder, for the logs and the history.")
    ],
    workload: Annotated[
        Path | None, typer.Option(help="A folder from `synth`. Without it, DIR is checked again.")
    ] = None,
    seed: Annotated[int, typer.Option(min=0)] = 0,
    duration: Annotated[float, typer.Option(min=1, max=1800, help="Seconds of faults.")] = 180,
    rate: Annotated[float, typer.Option(min=10, max=1000, help="Questions a second.")] = 300,
    # Off by default: see `slack` in lab/chaos/run.py.
    slack: Annotated[
        bool,
        typer.Option(
            "--slack", help="Test P6: stalls, failures and a whole budget of tricky liars."
        ),
    ] = False,
    hubs: Annotated[int, typer.Option(min=2, max=9, help="Replicas.")] = 3,
    answering_hubs: Annotated[int, typer.Option(min=0, max=32, help="Answering-only hubs.")] = 0,
    budget: Annotated[int | None, typer.Option(help="[default: a fifth of the hospitals]")] = None,
    liars: Annotated[
        int | None,
        typer.Option(min=0, help="[default: five eighths of the budget; with --slack, all]"),
    ] = None,
    lie: Annotated[
        str | None,
        typer.Option(metavar="STRATEGY", help="[default: chosen by the seed; with --slack, hide]"),
    ] = None,
    deadline_ms: Annotated[int, typer.Option(min=5, max=10_000)] = 400,
    catalogue: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Run in open epochs, with no lists.")
    ] = None,
    min_patients: Annotated[int, typer.Option(min=1, help="Every node's privacy floor.")] = 1,
    as_json: JsonOption = False,
    header: HeaderOption = None,
) -> None:
    """Break a test cluster under load, with seeded faults, and check P1 to P6. Linux only."""
    from concordance.files.catalogue import read_catalogue
    from concordance.lab.chaos.history import load
    from concordance.lab.chaos.report import report_on
    from concordance.lab.chaos.run import BRIDGE_S, HISTORY_FILE, Settings, run_chaos
    from concordance.lab.cluster.layout import Recipe
    from concordance.wire.catalogue import Catalogue

    if workload:
        interrupt_on_signals()
        recipe = Recipe(
            workload,
            hubs,
            budget,
            deadline_ms,
            None,
            min_patients,
            answering_hubs,
            bridge_s=BRIDGE_S,
        )
        conditions = Catalogue(read_catalogue(catalogue, header=header)) if catalogue else None
        settings = Settings(seed, duration, rate, lie, liars, catalogue=conditions, slack=slack)
        history = run_chaos(directory, recipe, settings, warn)
    elif (directory / HISTORY_FILE).is_file():
        history = load(directory / HISTORY_FILE)
    else:
        raise ConcordanceError(f"{directory} holds no history to check; give --workload to run")
    report = report_on(history)
    if as_json:
        say_json(report)
    else:
        _say_report(report)
    if report.violations:
        broken = dict.fromkeys(violation.promise for violation in report.violations)
        raise ConcordanceError(f"the run broke {', '.join(broken)}; its record is in {directory}")


def _say_report(report: "ChaosReport") -> None:
    slack = f"{report.slack_coverage:.1%} of {report.slack_questions:,} got no wrong set"
    say_table(
        [
            ("Duration", f"{report.duration_s:.0f} s"),
            ("Liars", _counts(report.lies)),
            ("Faults", _counts(report.faults)),
            ("Tricks", _counts(report.tricks)),
            ("Standing orders", _counts(report.orders)),
            ("Calibrations", _counts(report.calibrations)),
            ("Epochs served", str(report.epochs)),
            ("Client library", _counts(report.library_calls)),
            ("Needlessly refused", f"{report.needlessly_unanswered:,}"),
            ("Plain HTTP", _counts(report.plain_calls)),
            ("Sound node missing", f"in {report.short_of_sound_nodes:,} answers"),
            ("Coverage", f"{report.coverage:.1%} of {report.judged_questions:,} within the budget"),
            ("Past the budget", slack if report.slack_questions else "none"),
            ("Mean set size", f"{report.mean_set_size:.2f}"),
            (
                "Sets checked",
                f"{report.traced_sets:,} here, {report.recomputed_sets:,} on replicas",
            ),
            ("Callers' own lag", f"p99 {report.lag_p99_ms:,.0f} ms"),
            ("Slowest recovery", f"{report.slowest_recovery_s:.1f} s"),
        ]
    )
    if earlier := report.epochs_of_an_earlier_rule:
        warn(f"The sets of {earlier} epochs were not checked, since an earlier rule gave them.")
    for violation in report.violations:
        say(f"{violation.promise}: {violation.detail}")
    if not report.violations:
        say("No promise was broken.")


def _counts(counts: Mapping[str, int]) -> str:
    return ", ".join(f"{count:,} {name}" for name, count in sorted(counts.items())) or "none"
