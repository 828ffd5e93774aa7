"""`token sign` and `hub resume`: what the authority can do while hubs trust no other token."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import ProfileOption, hub_app
from concordance.cli.commands.access import token_app
from concordance.cli.terminal import say, warn
from concordance.errors import ConcordanceError

Directory = Annotated[Path, typer.Argument(metavar="DIR", help="The operator's folder.")]


@token_app.command("sign")
def sign_token(directory: Directory) -> None:
    """Print an admin token that the authority has signed. No order ends it, but 4 hours do."""
    from concordance.provision.authority import Authority

    typer.echo(Authority(directory).admin_token())


@hub_app.command()
def resume(
    directory: Directory,
    # Gets past nodes that show a mark which was sealed with a lost secret. Off because they also
    # forget the orders that they keep. See journal/nodes-remember.md.
    clear_pins: Annotated[
        bool, typer.Option("--clear-pins", help="Also have nodes forget the hubs' past.")
    ] = False,
    profile: ProfileOption = None,
) -> None:
    """Have replicas that wait for nodes go on without them, and without any orders they keep."""
    from concordance.client.blocking import Client
    from concordance.client.hubs import successes
    from concordance.provision.authority import Authority

    authority = Authority(directory)
    clearance = authority.clearance() if clear_pins else None
    with Client.from_profile(profile) as client:
        outcomes = client.resume(authority.admin_token(), clearance)
    for url, outcome in outcomes.items():
        if isinstance(outcome, ConcordanceError):
            warn(f"{url}: {outcome}")
    for done in successes(outcomes).values():
        say(done.message)
