"""What keeps a running node from counting. It is a file, so that `doctor` can read it.

`doctor` opens a scorer of its own, which may work where the running one does not.
"""

import asyncio
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from pathlib import Path

from concordance.durable import write_durably
from concordance.errors import ConcordanceError
from concordance.node.looking import until_next_look_s
from concordance.node.running import is_running
from concordance.node.threads import in_thread

_FILE_NAME = "troubles"
_LOOK_S = 0.5


class Quotable(ConcordanceError):
    """A scorer's error that is known to quote no question, so that its message may be logged."""


def read(data_dir: Path) -> list[str]:
    """None unless a node is running there."""
    with suppress(FileNotFoundError):
        if is_running(data_dir):
            return (data_dir / _FILE_NAME).read_text("utf-8", "replace").splitlines()
    return []


async def keep_written(data_dir: Path, troubles: Callable[[], Iterable[str]]) -> None:
    """Keeps the file in step with these lines, until it is cancelled."""
    written = None
    while True:
        if (text := "\n".join(troubles())) != written:
            with suppress(OSError):
                await in_thread(partial(_write, data_dir / _FILE_NAME, text))
                written = text
        await asyncio.sleep(until_next_look_s(_LOOK_S))


def _write(path: Path, text: str) -> None:
    if text:
        write_durably(path, text.encode(errors="replace"), private=True)
    else:
        path.unlink(missing_ok=True)
