"""`concordance prune`."""

from typing import Annotated

import typer

from concordance.cli.app import ProfileOption, app
from concordance.cli.terminal import say_orders


@app.command()
def prune(
    keep: Annotated[int, typer.Option(min=1, help="How many to keep, counting the one in use.")],
    service: Annotated[
        str | None,
        typer.Option(metavar="NAME", help="Only its calibrations. Default: each service's."),
    ] = None,
    profile: ProfileOption = None,
) -> None:
    """Delete old calibrations from every hub. Answers in their epochs can't be explained again."""
    from concordance.client.blocking import Client

    with Client.from_profile(profile, service) as client:
        say_orders([client.prune(keep)])
