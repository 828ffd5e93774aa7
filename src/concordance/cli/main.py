"""The entry point: loads the commands, and turns every failure into one line on stderr."""

import gc
import pkgutil
import sys
from importlib import import_module
from typing import NoReturn

import typer

from concordance.cli import commands
from concordance.cli.app import app
from concordance.cli.terminal import warn
from concordance.errors import ConcordanceError

_INTERRUPTED = 130
_OBJECTS_PER_COLLECTION = 50_000  # at the usual 700, collecting takes a sixth of a start


def main() -> None:
    """Runs one command and exits: with 0, with 2 for a usage error, or with 1 for a failure."""
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
    for module in pkgutil.iter_modules(commands.__path__):
        import_module(f"{commands.__name__}.{module.name}")
    try:
        status = app(prog_name="concordance", standalone_mode=False)
    except typer.TyperException as error:
        _fail(_usage_line(error), error.exit_code)
    except (ConcordanceError, OSError) as error:
        _fail(str(error), 1)
    except typer.Abort:
        _fail("cancelled", 1)
    if status == _INTERRUPTED:
        _fail("interrupted", status)
    sys.exit(status if isinstance(status, int) else 0)


def _usage_line(error: typer.TyperException) -> str:
    message = error.format_message()
    if message.startswith("Usage:"):  # a group with no command after it: show what it offers
        typer.echo(message)
        return "a command is needed"
    context = getattr(error, "ctx", None)
    return f"{message} (see `{context.command_path} --help`)" if context else message


def _fail(message: str, status: int) -> NoReturn:
    warn(f"concordance: {' '.join(message.splitlines())}")
    sys.exit(status)
