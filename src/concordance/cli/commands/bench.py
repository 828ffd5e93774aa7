"""`concordance bench`."""

import math
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import JsonOption, ProfileOption, ServiceOption, app
from concordance.cli.terminal import progress, say, say_json, say_table
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.measure.load.report import LoadReport


@app.command()
def bench(
    file: Annotated[Path, typer.Argument(help="Labelled questions, such as heldout.jsonl.")],
    rate: Annotated[float, typer.Option(help="Questions a second.")] = 300,
    duration: Annotated[float, typer.Option(help="Seconds.")] = 60,
    poisson: Annotated[
        bool, typer.Option("--poisson/--even", help="How arrivals are spaced.")
    ] = True,
    hot_share: Annotated[
        float, typer.Option(min=0, max=1, help="The share of traffic on the hot questions.")
    ] = 0,
    hot_questions: Annotated[int, typer.Option(min=1)] = 20,
    bursts: Annotated[
        float, typer.Option(min=1, help="Multiply the rate by this in one second of every ten.")
    ] = 1,
    # Off by default: see Traffic in measure/load/schedule.py.
    no_repeats: Annotated[
        bool, typer.Option("--no-repeats", help="Fail unless only hot questions would repeat.")
    ] = False,
    traffic: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Replay traffic.jsonl, in place of the options above."),
    ] = None,
    hub: Annotated[
        int | None,
        typer.Option(min=0, help="Send straight to the profile's hub N, from 0, with no retry."),
    ] = None,
    processes: Annotated[int | None, typer.Option(min=1, help="Default: by the rate.")] = None,
    check: Annotated[int, typer.Option(min=0, help="Sets to check against the rule.")] = 100,
    seed: int = 0,
    # --no-lists is off by default: see evaluate.py.
    with_lists: Annotated[
        bool,
        typer.Option(
            "--lists/--no-lists", help="In an open epoch, whether rows' lists filter sets."
        ),
    ] = True,
    as_json: JsonOption = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
) -> None:
    """Offer open-loop load, and report waits, refusals, coverage and set size.

    A wait runs from when the question was due. A refused or lost question waits for ever.
    """
    from concordance.client.blocking import Client
    from concordance.measure.asked_questions import read_for_epoch
    from concordance.measure.load.run import run_load
    from concordance.measure.load.schedule import Traffic, read_traffic, schedule

    with Client.from_profile(profile, service) as client:
        labelled = read_for_epoch(client, file, with_lists)
    urls = client.profile.hubs
    if hub is not None and hub >= len(urls):
        raise ConcordanceError(f"--hub counts from 0, and the profile has {len(urls)} hubs")
    if traffic:
        arrivals = read_traffic(traffic, labelled.rows)
    else:
        shape = Traffic(rate, duration, poisson, hot_share, hot_questions, bursts, no_repeats, seed)
        arrivals = schedule(shape, len(labelled.questions))
    with progress("Sending") as show:
        report = run_load(
            client.profile,
            labelled.questions,
            arrivals,
            direct_url=None if hub is None else urls[hub].rstrip("/"),
            processes=processes,
            sets_to_check=check,
            progress=show,
        )
    if as_json:
        say_json(report)
    else:
        _say_report(report)
    if report.wrong_sets:
        raise ConcordanceError(f"sampled sets break the rule, first {report.wrong_sets[0]}")
    if not report.answered:
        raise ConcordanceError(f"no question was answered: {', '.join(report.refusals)}")


def _say_report(report: "LoadReport") -> None:
    waits = {"p50": report.p50_ms, "p99": report.p99_ms, "p99.9": report.p999_ms}
    waits["max"] = report.max_ms
    rows = [
        ("Offered", f"{report.questions:,} questions, {report.offered_per_s:,.0f} a second"),
        ("Answered", f"{report.answered:,}, {report.answered_per_s:,.0f} a second"),
        ("Wait", ", ".join(f"{name} {_wait(wait_ms)}" for name, wait_ms in waits.items())),
    ]
    rows += [
        (
            "Not answered",
            f"{each.count:,} {code}, p50 {_wait(each.p50_ms)}, p99 {_wait(each.p99_ms)}",
        )
        for code, each in report.refusals.items()
    ]
    if report.answered:
        rows += [
            (
                "Coverage",
                f"{report.coverage:.1%} of {report.distinct_questions:,} distinct questions",
            ),
            ("Mean set size", f"{report.mean_set_size:.2f}"),
            ("Mean missing", f"{report.mean_missing:.2f} nodes"),
            ("Epoch", ", ".join(map(str, report.epochs))),
            ("Sets checked", f"{report.sets_checked}, {len(report.wrong_sets)} wrong"),
        ]
    rows.append(("Generator", f"{report.processes} processes, p99 lag {_wait(report.lag_p99_ms)}"))
    say_table(rows)
    if report.generator_lagged:
        say(
            "The generator itself lagged, which adds to the waits: give it more processes or cores."
        )


def _wait(wait_ms: float) -> str:
    return "infinite" if math.isinf(wait_ms) else f"{wait_ms:,.1f} ms"
