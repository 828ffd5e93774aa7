"""`concordance demo`."""

from typing import Annotated

import typer

from concordance.cli.app import app
from concordance.cli.signals import interrupt_on_signals
from concordance.cli.terminal import progress, say


@app.command()
def demo(
    small: Annotated[bool, typer.Option("--small", help="7 hospitals in place of 40.")] = False,
    keep: Annotated[
        bool, typer.Option("--keep", help="Leave the cluster up, and print the page's address.")
    ] = False,
) -> None:
    """Make data, start hubs and nodes, calibrate, attack, report and stop."""
    from concordance.lab.demo import FULL, SMALL, run_demo

    def say_lines(text: str) -> None:
        for line in text.split("\n"):
            say(line)

    interrupt_on_signals()
    run_demo(SMALL if small else FULL, keep, say_lines, progress)
