"""`concordance consortium invite` and `concordance node join`."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import node_app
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


@node_app.command()
def join(
    directory: Annotated[Path, typer.Argument(metavar="DIR", help="The node's folder.")],
    invitation: Annotated[Path, typer.Argument(help="The file that the operator sent.")],
    proxy: Annotated[str | None, typer.Option(metavar="URL", help="As in node.toml.")] = None,
) -> None:
    """Join a consortium: make this hospital's key, and get its certificate and settings."""
    from concordance.provision import inviting
    from concordance.provision.joining import NODE_CONFIG

    name, verdict = inviting.join(directory, invitation, proxy)
    say(f"{name} has joined, with its settings in {directory / NODE_CONFIG}.")
    say("The key stays here, and the running node renews it. The invitation is spent: delete it.")
    if not verdict.is_member:
        say(f"It was removed earlier, so the operator must run `concordance member add {name}`.")
