"""Keeps on disk what a hub has found out about its nodes, so that a restart clears none of them."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from concordance.durable import write_durably
from concordance.hub import disk

log = logging.getLogger(__name__)

SUSPECTS_FILE = "suspects.json"  # in `data_dir`
_EVERY_S = 0.1


class Catch(msgspec.Struct, frozen=True):
    """A node's latest failure of the replay check."""

    replay_key: bytes
    run_length: int  # of the replays that it must then get right


class Suspects(msgspec.Struct, frozen=True):
    """The file's content."""

    in_doubt: list[str] = []
    caught: dict[str, Catch] = {}
    cleared: dict[str, bytes] = {}  # each node's process, once it has passed its first replays
    format_version: Literal[1] = 1


def read_suspects(data_dir: Path) -> Suspects:
    """A hub can find all this out again, so it starts without a file that it can't read."""
    path = data_dir / SUSPECTS_FILE
    try:
        return msgspec.json.decode(path.read_bytes(), type=Suspects)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        log.warning("starting with no node under suspicion, as %s can't be read: %s", path, error)
    return Suspects()


async def keep_suspects(data_dir: Path, saved: Suspects, current: Callable[[], Suspects]) -> None:
    """Saves each change until cancelled, and then any last one."""

    def save(suspects: Suspects) -> None:
        nonlocal saved
        with suppress(OSError):  # it is tried again
            write_durably(data_dir / SUSPECTS_FILE, msgspec.json.encode(suspects))
            saved = suspects

    writing: asyncio.Future[None] | None = None
    try:
        while True:
            await asyncio.sleep(_EVERY_S)
            if (suspects := current()) != saved:
                writing = asyncio.ensure_future(disk.write(save, suspects))
                await asyncio.shield(writing)
    finally:
        if writing:
            await writing
        if (suspects := current()) != saved:
            await disk.write(save, suspects)
