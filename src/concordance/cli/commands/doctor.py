"""`concordance doctor`."""

from pathlib import Path
from typing import Annotated

import typer

from concordance.cli.app import app
from concordance.cli.terminal import say
from concordance.errors import ConcordanceError


@app.command()
def doctor(config: Annotated[Path, typer.Argument(help="A hub.toml or a node.toml.")]) -> None:
    """Check a hub's or a node's set-up, and name what is wrong. Safe while it runs."""
    from concordance.provision.doctor.examination import examine

    problems = []
    for finding in examine(config):
        say(f"{finding.level:8} {finding.subject:12} {finding.text}")
        if finding.level == "problem":
            problems.append(finding)
    if problems:
        others = f" (and {len(problems) - 1} more)" if len(problems) > 1 else ""
        raise ConcordanceError(f"{problems[0].text}{others}")
