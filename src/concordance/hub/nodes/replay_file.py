"""Keeps on disk what a hub has seen of the nodes, so that a restart clears none of them."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal

import msgspec

from concordance.durable import write_durably
from concordance.hub import disk
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.messages import Catch, Pass

log = logging.getLogger(__name__)

REPLAYS_FILE = "replays.json"  # in `data_dir`
_EVERY_S = 0.1


class Replays(msgspec.Struct, frozen=True):
    """The file's content."""

    caught: dict[str, tuple[Catch, ...]] = {}  # see catches.py
    cleared: dict[str, bytes] = {}  # by node and service, a process that has passed its replays
    exclusion_marks: dict[str, list[int]] = {}  # see exclusion_marks.py
    passed: dict[str, tuple[Pass, ...]] = {}  # see passes.py
    format_version: Literal[2] = 2


def read_replays(data_dir: Path) -> Replays:
    """Nodes and calibrations show this again, so a hub starts without an unreadable file."""
    path = data_dir / REPLAYS_FILE
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=dict[str, Any])
        if stored.get("format_version") == 1:  # one catch for each member, which names no cases
            caught = msgspec.convert(stored.get("caught", {}), dict[str, dict[str, Any]])
            kept = {n: [each | {"row": each.get("replay_key")}] for n, each in caught.items()}
            stored |= {"format_version": 2, "caught": kept}
        return msgspec.convert(stored, Replays)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        log.warning("checking every node afresh, as %s can't be read: %s", path, error)
    return Replays()


async def keep_replays(
    data_dir: Path,
    saved: Replays,
    current: Callable[[], Replays],
    on_saved: Callable[[Replays], None] = lambda saved: None,
) -> None:
    """Saves each change until cancelled, and then any last one."""

    def save(replays: Replays) -> None:
        nonlocal saved
        with suppress(OSError):  # it is tried again
            write_durably(data_dir / REPLAYS_FILE, msgspec.json.encode(replays))
            saved = replays

    writing: asyncio.Future[None] | None = None
    try:
        while True:
            await asyncio.sleep(to_next_tick_s(_EVERY_S))
            if (replays := current()) != saved:
                writing = asyncio.ensure_future(disk.write(save, replays))
                await asyncio.shield(writing)
            on_saved(saved)
    finally:
        if writing:
            await writing
        if (replays := current()) != saved:
            await disk.write(save, replays)
