"""`concordance node index`."""

from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer
from typer import Option

from concordance.cli.app import node_app
from concordance.cli.terminal import say


@node_app.command()
def index(
    config: Annotated[Path, typer.Argument(help="The node's configuration file.")],
    sources: Annotated[
        list[Path],
        typer.Argument(
            help="JSON Lines, CSV or Parquet files, FHIR or OMOP exports, folders of .txt files, "
            "or - for standard input."
        ),
    ],
    exclude_patients: Annotated[
        list[Path] | None, Option(help="A file of patients to leave out, one id on each line.")
    ] = None,
    exclude_notes: Annotated[
        list[Path] | None, Option(help="A file of notes to leave out, one id on each line.")
    ] = None,
    exclude: Annotated[
        list[Path] | None, Option(help="A file of both kinds of id. None may name one of each.")
    ] = None,
    forget_exclusions: Annotated[
        bool, Option("--forget-exclusions", help="Drop the ids that earlier runs excluded.")
    ] = False,
    id_column: Annotated[str, Option(help="The column or JSON key of a note's id.")] = "id",
    text_column: Annotated[str, Option(help="That of its text.")] = "text",
    patient_column: Annotated[
        str | None, Option(help="That of its patient.", show_default="patient")
    ] = None,
    diagnoses_column: Annotated[
        str | None, Option(help="That of its coded diagnoses.", show_default="diagnoses")
    ] = None,
    quotes: Annotated[
        bool | None,
        Option(help="Whether double quotes in CSV and TSV enclose cells, or are ordinary text."),
    ] = None,
    skip_without_patient: Annotated[
        bool, Option("--skip-without-patient", help="Leave out notes that name no patient.")
    ] = False,
    allow_shrink: Annotated[
        bool,
        Option(
            "--allow-shrink",
            help="Accept under half of the last snapshot's documents, patients or coded documents.",
        ),
    ] = False,
) -> None:
    """Index all of the hospital's documents as a new snapshot. The node may keep running."""
    from rich.console import Console

    from concordance.files.exclusions import Exclusions, read_ids
    from concordance.files.omissions import Omissions
    from concordance.files.plain import Columns
    from concordance.files.settings import read_settings
    from concordance.files.streams import STANDARD_INPUT
    from concordance.node import snapshots
    from concordance.node.config import NodeConfig
    from concordance.node.search.manifest import read_manifest

    def ids(paths: list[Path] | None) -> frozenset[str]:
        lists = {path: read_ids(path) for path in paths or ()}
        for path in (path for path, listed in lists.items() if not listed):
            say(f"{path} lists no ids to exclude.")
        return frozenset().union(*lists.values())

    settings = read_settings(config, NodeConfig)
    columns = Columns(id_column, text_column, patient_column, diagnoses_column)
    options = replace(settings.reading, columns=columns, quoted=quotes)
    if skip_without_patient:
        options = replace(options, without_patient="skip")
    exclusions = Exclusions(
        patients=ids(exclude_patients), notes=ids(exclude_notes), either=ids(exclude)
    )
    omissions = Omissions()
    try:
        with Console(stderr=True).status("Reading") as status:
            snapshot = snapshots.build(
                settings.data_dir,
                [STANDARD_INPUT if str(source) == "-" else source for source in sources],
                exclusions,
                lambda count: status.update(f"{count:,} documents read"),
                options=options,
                omissions=omissions,
                tell=say,
                forget_exclusions=forget_exclusions,
                allow_shrink=allow_shrink,
            )
    finally:  # what was left out often explains a failure
        for line in omissions.lines():
            say(line)
    manifest = read_manifest(snapshot)
    say(
        f"Snapshot {snapshot.name} holds {manifest.documents:,} documents. "
        "It serves from the next calibration."
    )
    if manifest.without_patient:
        say(f"{manifest.without_patient:,} name no patient, so each counts as its own.")
