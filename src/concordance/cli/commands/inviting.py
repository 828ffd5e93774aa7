"""`concordance consortium invite`."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.commands.consortium import Directory, consortium_app
from concordance.cli.terminal import say
from concordance.errors import ConcordanceError


@consortium_app.command()
def invite(
    directory: Directory,
    names: Annotated[list[str] | None, typer.Argument(metavar="[NAME]...")] = None,
    file: Annotated[Path | None, typer.Option(help="More names, one on each line.")] = None,
    days: Annotated[int, typer.Option(min=1, max=90, help="How long it can be used.")] = 14,
    # Off by default: see `invite` in provision/inviting.py.
    again: Annotated[bool, typer.Option("--again", help="Accept names that are known.")] = False,
) -> None:
    """Write a one-time invitation for each hospital."""
    from concordance.files.lists import list_items
    from concordance.files.streams import read_text
    from concordance.provision import inviting
    from concordance.provision.authority import Authority

    listed = list_items(file, read_text(file)) if file else []
    if listed and listed[0][1].lower().removesuffix("s") in ("hospital", "member", "node", "site"):
        del listed[0]  # a header
    if not (names := [*(names or ()), *(name for _, name in listed)]):
        raise ConcordanceError("name a hospital, or a --file that lists some")
    for path in inviting.invite(Authority(directory), names, days, again=again):
        say(str(path))
    say(f"Send each to its hospital in private. Its first user within {days} days takes that seat.")
