"""`concordance evaluate`."""

import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from concordance.cli.app import (
    JsonOption,
    NamedDiagnosesOption,
    ProfileOption,
    ServiceOption,
    UnprovenOption,
    app,
)
from concordance.cli.terminal import progress, say, say_json, say_table, warn
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.client.blocking import Client
    from concordance.measure.evaluation.totals import Evaluation

_LOOK_S, _MOST_LOOKS = 0.5, 600  # with most replicas down, a bridge does not end


@app.command()
def evaluate(
    file: Annotated[Path, typer.Argument(help="Labelled questions, not used for calibration.")],
    report: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Also write an HTML page.")
    ] = None,
    # --no-lists measures the sets that a clinician with no list sees; the gain was not measured.
    # Off because it ignores what the file says. Turn it on in an open epoch whose callers send no
    # lists. See journal/open-attacks.md.
    with_lists: Annotated[
        bool,
        typer.Option(
            "--lists/--no-lists", help="In an open epoch, whether rows' lists filter sets."
        ),
    ] = True,
    # Off by default: see CalibrationRequest in wire/api.py.
    allow_named_diagnoses: NamedDiagnosesOption = False,
    accept_unproven: UnprovenOption = False,
    as_json: JsonOption = False,
    service: ServiceOption = None,
    profile: ProfileOption = None,
) -> None:
    """Ask labelled questions, and measure coverage and set size."""
    from concordance.client.blocking import Client
    from concordance.measure.asked_questions import read_for_epoch, require_same_catalogue
    from concordance.measure.evaluation import asking, verdicts
    from concordance.measure.evaluation.report import render

    if report:
        check_report(report, file)
    with Client.from_profile(profile, service) as client:
        labelled = read_for_epoch(
            client, file, with_lists, allow_named_diagnoses, skips_lacking=True
        )
        _wait_for_any_bridge(client)
        with progress("Asking") as show:
            questions, repeats = labelled.questions, labelled.repeats
            found = asking.evaluate(
                client.profile, questions, show, repeats=repeats, accept_unproven=accept_unproven
            )
        if found.epochs:
            require_same_catalogue(client, labelled, max(found.epochs))
    source = f"{file.name}, in the service {service}" if service else file.name
    found.lacking = labelled.lacking
    if report and found.answered:  # first, since a closed pipe ends the command
        report.write_text(render(found, source), encoding="utf-8")
    if as_json:
        say_json(found)
    elif found.answered:
        _say_findings(found)
    elif found.leads:
        say(*verdicts.on_leads(found))
    if not (found.answered or found.leads):
        raise ConcordanceError(f"no question was answered: {found.first_refusal}")
    if report and not found.answered:
        warn(f"No report was written to {report}, since no question got a set.")


def _wait_for_any_bridge(client: "Client") -> None:
    """A bridge also keeps the last epoch's sets, which would flatter this one's coverage."""
    for look in range(_MOST_LOOKS):
        if not ((epoch := client.summary()) and epoch.bridges):
            return
        if not look:
            warn("Waiting about a minute, until sets no longer hold those of the last epoch too.")
        time.sleep(_LOOK_S)


def check_report(report: Path, questions: Path) -> None:
    """Refuses a place where the report could not be written, or would replace something else."""
    from concordance.measure.evaluation.report import may_replace

    if report.is_dir() or not report.parent.is_dir():
        raise ConcordanceError(f"--report {report}: not a file in a folder that exists")
    if report.resolve() == questions.resolve():
        raise ConcordanceError(f"--report {report} would overwrite the questions")
    if not may_replace(report):
        raise ConcordanceError(f"--report {report} exists and is not a report; name another file")


def _say_findings(found: "Evaluation") -> None:
    from concordance.measure.evaluation import verdicts

    low, high = found.coverage_interval
    rows = [
        ("Answered", f"{found.answered:,} of {found.questions:,} questions"),
        ("Coverage", f"{found.coverage:.1%} (95% interval {low:.1%} to {high:.1%})"),
        ("Mean set size", f"{found.mean_set_size:.2f}"),
        ("Epoch", ", ".join(map(str, found.epochs))),
    ]
    if found.filtered:
        rows.append(("Filtered", f"{found.filtered:,} sets, by their lists; see --no-lists"))
    if found.mean_not_excluded:
        means = f"{found.mean_not_excluded:.1f} on average, of which {found.mean_backed:.2f} backed"
        rows.append(("Not excluded", means))
    rows += [
        (
            f"Stratum {each.name}",
            f"{verdicts.words(each)}: {each.coverage:.1%} of {each.answered:,} with not_excluded, "
            f"{each.coverage_of_backed:.1%} with the backed, {each.coverage_of_answers:.1%} alone"
            if each.answered
            else f"all {each.refused:,} refused",
        )
        for each in found.strata
    ]
    rows += [("Refused", f"{count:,} {code}") for code, count in found.refusals.items()]
    if found.repeats:
        rows.append(("Copies", f"{found.repeats:,} rows, left out"))
    groups = [
        (
            each.name,
            verdicts.words(each),
            f"{each.answered:,}",
            f"{each.refused:,}",
            f"{each.coverage:.1%}" if each.answered else "-",
        )
        for each in found.groups
    ]
    say_table(rows)
    if found.groups:
        say()
        say_table([("Group", "Verdict", "Answered", "Refused", "Coverage"), *groups])
    say()
    for line in (verdicts.overall(found), *verdicts.warnings(found)):
        say(line)
