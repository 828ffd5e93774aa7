"""Writing to a terminal, in such a way that users' text stays text."""

import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import TYPE_CHECKING

import typer

from concordance.errors import ConcordanceError

if TYPE_CHECKING:
    from concordance.wire.api import Done


def printable(text: str) -> str:
    """Spells out control characters, which could otherwise move the cursor or fake a line."""
    return "".join(
        each if each.isprintable() or each == "\xa0" else ascii(each)[1:-1] for each in text
    )


def say(line: str = "") -> None:
    """Prints a line on stdout, with any control characters made harmless."""
    typer.echo(printable(line))


def warn(line: str) -> None:
    """Prints a line on stderr, with any control characters made harmless."""
    typer.echo(printable(line), err=True)


def say_orders(orders: Iterable["Done"], *, as_json: bool = False) -> None:
    """Prints each order's message. If any is not acknowledged, the command then fails."""
    remark = None
    for order in orders:
        if as_json:
            say_json(order)
        else:
            say(order.message)
        remark = remark or order.remark
    if remark:
        raise ConcordanceError(f"not acknowledged: {remark}")


def say_json(value: object) -> None:
    """Prints the value on stdout as one line of JSON."""
    import msgspec

    typer.echo(msgspec.json.encode(value))


def say_table(rows: Sequence[Sequence[str]]) -> None:
    """Prints rows of equal length as columns, aligned on the left."""
    cells = [[printable(cell) for cell in row] for row in rows]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    for row in cells:
        typer.echo("  ".join(map(str.ljust, row, widths)).rstrip())


@contextmanager
def progress(label: str, *, in_logs: bool = False) -> Iterator[Callable[[int, int], None]]:
    """Gives a function of (done, total), which draws a bar on a terminal.

    With `in_logs`, it writes a line for each thousand where there can be no bar.
    """

    def log(done: int, total: int) -> None:
        if in_logs and done % 1_000 == 0:
            warn(f"{label}: {done:,} of {total:,}")

    if not sys.stderr.isatty() or (in_logs and sys.stdout.isatty()):
        yield log
        return
    from rich.console import Console
    from rich.progress import Progress

    with Progress(console=Console(stderr=True), transient=True, redirect_stdout=False) as bar:
        task = bar.add_task(label, total=None)
        yield lambda done, total: bar.update(task, completed=done, total=total)
