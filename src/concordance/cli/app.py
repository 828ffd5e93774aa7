"""The command tree. Modules in `commands/` hang their commands on it."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.version import __version__

app = typer.Typer(
    help="Small answer sets with a coverage guarantee, from hospitals that cannot pool records.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,
)


def _say_version(is_wanted: bool) -> None:
    if is_wanted:
        typer.echo(f"concordance {__version__}")
        raise typer.Exit


@app.callback()
def _options(
    version: Annotated[
        bool, typer.Option("--version", callback=_say_version, help="Print the version.")
    ] = False,
) -> None:
    pass


def group(name: str, summary: str) -> typer.Typer:
    """Add a command that has commands of its own."""
    commands = typer.Typer(help=summary, no_args_is_help=True, rich_markup_mode=None)
    app.add_typer(commands, name=name)
    return commands


hub_app = group("hub", "Run and look after a hub replica.")
node_app = group("node", "Run and look after a hospital's node.")

ProfileOption = Annotated[
    Path | None,
    typer.Option("--profile", metavar="FILE", help="Default: the file in CONCORDANCE_PROFILE."),
]
ServiceOption = Annotated[
    str | None,
    typer.Option("--service", metavar="NAME", help="Default: the profile's, or else `default`."),
]
UnprovenOption = Annotated[  # off by default: see `accept_unproven` in wire/api.py
    bool,
    typer.Option("--accept-unproven", help="Take leads, which claim nothing, for `not_proven`."),
]
SpansOption = Annotated[  # off by default: see `spans_to` in hub/config.py
    str | None,
    typer.Option("--spans-to", metavar="URL", help="Send OpenTelemetry spans to this collector."),
]
NamedDiagnosesOption = Annotated[
    bool,
    typer.Option(
        "--allow-named-diagnoses", help="Live questions name their diagnosis as often as these do."
    ),
]
HeaderOption = Annotated[
    bool | None,
    typer.Option(help="Whether a plain list's first line is a title."),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON object.")]


FindingsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--finding",
        "-f",
        metavar="MARK:TEXT",
        help="A finding as data, marked present, absent, relative or sought. Repeat it.",
    ),
]
PhenopacketOption = Annotated[
    Path | None,
    typer.Option(metavar="FILE", help="A GA4GH Phenopacket. Only its findings are sent."),
]


def with_findings(
    question: str | None, options: list[str] | None, packet: Path | None = None
) -> str | None:
    """The whole question, given the values of a `FindingsOption` and a `PhenopacketOption`."""
    from msgspec import convert

    from concordance.files.phenopackets import read_phenopacket
    from concordance.reading.findings import Finding, as_question

    if not (options or packet):
        return question
    own = read_phenopacket(packet).findings() if packet else []
    parts = (each.split(":", 1) for each in options or ())
    fields = [dict(zip(("mark", "text"), each, strict=False)) for each in parts]
    try:
        return as_question(own + convert(fields, list[Finding]), question or "")
    except ValueError:
        marks = "present, absent, relative or sought"
        raise typer.BadParameter(f'give --finding as in "absent:fever", with {marks}') from None
