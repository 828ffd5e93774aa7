"""`concordance evaluate`."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import JsonOption, ProfileOption, app
from concordance.cli.terminal import progress, say, say_json, say_table
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.measure.evaluation.totals import Evaluation


@app.command()
def evaluate(
    file: Annotated[Path, typer.Argument(help="Labelled questions, not used for calibration.")],
    report: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Also write an HTML page.")
    ] = None,
    as_json: JsonOption = False,
    profile: ProfileOption = None,
) -> None:
    """Ask labelled questions, and measure coverage and set size."""
    from concordance.client.blocking import Client
    from concordance.files.questions import read_questions
    from concordance.measure.evaluation import asking
    from concordance.measure.evaluation.report import render

    if report and (report.is_dir() or not report.parent.is_dir()):
        raise ConcordanceError(f"--report {report}: not a file in a folder that exists")
    if report and report.resolve() == file.resolve():
        raise ConcordanceError(f"--report {report} would overwrite the questions")
    with Client.from_profile(profile) as client:
        labelled = read_questions(file, client.default_candidates())
    with progress("Asking") as show:
        found = asking.evaluate(client.profile, labelled.questions, show)
    found.repeats = labelled.repeats
    if as_json:
        say_json(found)
    elif found.answered:
        _say_findings(found)
    if not found.answered:
        raise ConcordanceError(f"no question was answered: {found.first_refusal}")
    if report:
        report.write_text(render(found, file.name), encoding="utf-8")


def _say_findings(found: "Evaluation") -> None:
    low, high = found.coverage_interval
    rows = [
        ("Answered", f"{found.answered:,} of {found.questions:,} questions"),
        ("Coverage", f"{found.coverage:.1%} (95% interval {low:.1%} to {high:.1%})"),
        ("Mean set size", f"{found.mean_set_size:.2f}"),
        ("Epoch", ", ".join(map(str, found.epochs))),
    ]
    rows += [("Refused", f"{count:,} {code}") for code, count in found.refusals.items()]
    if found.repeats:
        rows.append(("Repeats", f"{found.repeats:,}, each counted once"))
    say_table(rows)
    if found.first_refusal:
        say(f"The first refusal: {found.first_refusal}")
    for group in found.groups:
        if group.clearly_under:
            say(
                f"Clearly under {found.target * 100:g}%: {group.name}, "
                f"with {group.coverage:.1%} of {group.answered:,}"
            )
