"""`concordance node join`, which with notes goes all the way to a running node.

Each step is the command that a hospital could run by hand, and each may be run again. So the whole
may be too, after a failure at any point. Only a draw is never repeated, as its file may have been
reviewed since.
"""

import os
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer
from typer import Argument, Option

from concordance.cli.app import HeaderOption, node_app
from concordance.cli.commands import index as steps
from concordance.cli.terminal import say, warn
from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.files.documents import ReadOptions
    from concordance.files.exclusions import Exclusions
    from concordance.node.config import NodeConfig

_PASSING = "link", "state"  # a node outlives these problems, as when one hub is down


@node_app.command()
def join(
    directory: Annotated[Path, Argument(metavar="DIR", help="The node's folder.")],
    invitation: Annotated[Path, Argument(help="The file that the operator sent.")],
    notes: Annotated[
        list[Path] | None, Argument(help="Files or folders, as for `node index`.")
    ] = None,
    proxy: Annotated[str | None, Option(metavar="URL", help="As in node.toml.")] = None,
    run: Annotated[bool, Option(help="Whether to run the node once its notes are indexed.")] = True,
    # Gives a pilot its first cases. Off because they leave the hospital, and prove no coverage.
    # Give it when the operator asks for them. See journal/one-command.md.
    draw_cases: Annotated[
        Path | None,
        Option(metavar="FILE", help="First draw cases into this, as `node cases` does."),
    ] = None,
    catalogue: steps.CasesCatalogue = None,
    count: steps.Count = None,
    words: steps.Words = steps.USUAL_WORDS,
    reference: steps.Reference = None,
    exclude_patients: steps.ExcludePatients = None,
    exclude_notes: steps.ExcludeNotes = None,
    exclude: steps.Exclude = None,
    id_column: steps.IdColumn = "id",
    text_column: steps.TextColumn = "text",
    patient_column: steps.PatientColumn = None,
    diagnoses_column: steps.DiagnosesColumn = None,
    quotes: steps.Quotes = None,
    skip_without_patient: steps.SkipWithoutPatient = False,
    lag_days: steps.LagDays = 0,
    header: HeaderOption = None,
    offline: steps.Offline = False,
) -> None:
    """Join a consortium. With notes, also index them, check the set-up and run the node.

    It reads the notes before it spends the invitation. If it stops, run it again.
    """
    from concordance.files.plain import Columns
    from concordance.node import first_cases
    from concordance.node.exclusions_file import ExclusionsFile
    from concordance.provision.joining import NODE_CONFIG

    config, lists = directory / NODE_CONFIG, (exclude_patients, exclude_notes, exclude)
    columns = Columns(id_column, text_column, patient_column, diagnoses_column)
    if not draw_cases and (catalogue or count or words != steps.USUAL_WORDS):
        raise typer.BadParameter("that option is for drawing cases, so it needs --draw-cases")
    if not notes and (draw_cases or not reference):
        others = draw_cases, *lists, lag_days, skip_without_patient, quotes is not None
        if any(others) or columns != Columns():
            raise typer.BadParameter("that option is about notes, so name them too")
        _spend(directory, invitation, proxy)
        return say(
            "The key stays here, and the running node renews it. "
            "The invitation is spent: delete it."
        )

    notes, reference = notes or [], reference or []
    _require_files([*notes, *reference, *(path for each in lists for path in each or ())])
    conditions = steps.conditions_in(catalogue, header)
    settings = _settings(directory, invitation, proxy)
    options = steps.read_options(settings, columns, quotes, skip_without_patient)
    if draw_cases and first_cases.is_drawn(draw_cases, ExclusionsFile.of(settings)):
        say(f"{draw_cases} was drawn earlier, and stays as it is.")
        draw_cases = None
    elif draw_cases:
        first_cases.check_out(draw_cases, notes)
    listed = steps.listed_ids(*lists)
    if invitation.exists():
        lagged, _ = steps.lagging(options, lag_days)
        coded = _rehearse(settings, notes, reference, listed, lagged)
        if draw_cases and not coded:
            raise ConcordanceError(
                "no note has a coded diagnosis to draw a case from; leave out --draw-cases"
            )
        _spend(directory, invitation, proxy)
        settings = _settings(directory, invitation, proxy)  # a hub's address may have changed
        if _is_new(settings):
            steps.init(config)  # with no list, which would overrule any that the hubs know of
    if draw_cases:
        terms = options, conditions, count, words
        steps.draw(settings, notes, draw_cases, *terms, listed=listed, offline=offline)
    steps.index(
        config,
        notes,
        reference,
        *lists,
        id_column=id_column,
        text_column=text_column,
        patient_column=patient_column,
        diagnoses_column=diagnoses_column,
        quotes=quotes,
        skip_without_patient=skip_without_patient,
        lag_days=lag_days,
        offline=offline,
    )
    _examine(config)
    say(f"The node is set up. Delete the invitation. `concordance node run {config}` starts it.")
    if run:
        say("It runs now, until Ctrl-C.")
        _become_node(config)
    return None


def _require_files(paths: list[Path]) -> None:
    for path in paths:
        if str(path) == "-" or (path.exists() and not (path.is_file() or path.is_dir())):
            raise ConcordanceError(
                f"{path} can be read only once. Save it in a file, or join with no notes, and "
                "then run `concordance node init` and `concordance node index`"
            )


def _settings(directory: Path, invitation: Path, proxy: str | None) -> "NodeConfig":
    """A node that has joined needs its invitation no more."""
    from concordance.files.settings import read_settings
    from concordance.node.config import NodeConfig
    from concordance.node.running import is_running
    from concordance.provision import inviting
    from concordance.provision.joining import NODE_CONFIG

    path = directory / NODE_CONFIG
    old = read_settings(path, NodeConfig) if path.exists() else None
    if old and is_running(old.data_dir):
        raise ConcordanceError(
            f"{old.name} is running already. `concordance node index {path}` gives it new notes, "
            "and `node join` with no notes takes a new invitation"
        )
    if not (old and old.tls.key.exists()) or invitation.exists():
        return inviting.prepare(directory, invitation, proxy)
    if proxy and proxy != old.proxy:
        raise ConcordanceError(f"{old.name} has joined already, so set `proxy` in {path}")
    say(f"There is no {invitation}, but {old.name} has joined already.")
    return old


def _rehearse(
    settings: "NodeConfig",
    notes: list[Path],
    reference: list[Path],
    exclusions: "Exclusions",
    options: "ReadOptions",
) -> int:
    """Returns how many notes are coded."""
    from rich.console import Console

    from concordance.files.omissions import Omissions
    from concordance.node import snapshots

    omissions = Omissions()
    try:
        with Console(stderr=True).status("Checking the notes"):
            terms = exclusions, options, omissions
            return snapshots.rehearse(settings.data_dir, notes, reference, *terms)
    except ConcordanceError:  # what was left out often explains a failure
        for line in omissions.lines():
            say(line)
        raise


def _spend(directory: Path, invitation: Path, proxy: str | None) -> None:
    from concordance.provision import inviting
    from concordance.provision.joining import NODE_CONFIG

    name, verdict = inviting.join(directory, invitation, proxy)
    say(f"{name} has joined, with its settings in {directory / NODE_CONFIG}.")
    if not verdict.is_member:
        say(f"It was removed earlier, so the operator must run `concordance member add {name}`.")


def _is_new(settings: "NodeConfig") -> bool:
    """Only a person can say that any other node has lost no exclusions."""
    from concordance.node import snapshots
    from concordance.node.exclusions_file import ExclusionsFile

    return not (snapshots.listed(settings.data_dir) or ExclusionsFile.of(settings).found().ids)


def _examine(config: Path) -> None:
    from concordance.provision.doctor.examination import examine

    for finding in examine(config):
        if finding.level == "problem" and finding.subject not in _PASSING:
            raise ConcordanceError(finding.text)
        if finding.level != "ok":
            warn(f"warning: {finding.text}")


def _become_node(config: Path) -> NoReturn:
    """The same process id, with none of the memory that indexing took."""
    command = [sys.executable, "-P", "-m", "concordance", "node", "run", "--", str(config)]
    os.execv(sys.executable, command)
