"""The entry point: loads the commands, and turns a failure into one line on stderr."""

import pkgutil
import sys
from importlib import import_module

from concordance.cli import commands
from concordance.cli.app import app
from concordance.errors import ConcordanceError


def main() -> None:
    for module in pkgutil.iter_modules(commands.__path__):
        import_module(f"{commands.__name__}.{module.name}")
    try:
        app(prog_name="concordance")
    except (ConcordanceError, OSError) as error:
        sys.exit(f"concordance: {error}")
