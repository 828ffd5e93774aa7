"""`concordance health`."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import app
from concordance.cli.terminal import say


@app.command()
def health(kit: Annotated[Path, typer.Argument(help="The folder of a hub or a node.")]) -> None:
    """Fail unless the hub or node of this kit is running, for a container's health check."""
    from concordance.provision.health import check_health

    say(check_health(kit))
