"""A hospital's pause of its node. It is a file in `data_dir`, so it outlasts a restart.

The command makes the file, and the node renames it once it sends no more scores.
"""

import asyncio
import logging
import os
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from concordance.durable import make_folder, sync_path
from concordance.errors import ConcordanceError
from concordance.node.looking import until_next_look_s
from concordance.node.record.recorder import Recorder
from concordance.node.running import is_running
from concordance.node.threads import in_thread
from concordance.wire.messages import Withdrawal

log = logging.getLogger(__name__)

_ASKED, _HEEDED = "pausing", "paused"
_LOOK_S = 0.5
_PATIENCE_S = 90.0


def pause(data_dir: Path) -> bool:
    """Returns once any running node has stopped sending scores, and says whether there is one."""
    make_folder(data_dir, 0o700)
    (data_dir / _ASKED).touch()
    sync_path(data_dir)
    deadline_s = time.monotonic() + _PATIENCE_S
    while is_running(data_dir):
        if not (data_dir / _ASKED).exists():
            return True
        if time.monotonic() > deadline_s:
            raise ConcordanceError("the node has not confirmed the pause; stop it, to be sure")
        time.sleep(_LOOK_S / 10)
    return False


def resume(data_dir: Path) -> bool:
    """Whether it was paused."""
    if was_paused := has_pause(data_dir):
        for name in (_ASKED, _HEEDED):
            (data_dir / name).unlink(missing_ok=True)
        sync_path(data_dir)
    return was_paused


def has_pause(data_dir: Path) -> bool:
    """Whether the hospital has asked for one."""
    return os.access(f"{data_dir}/{_ASKED}", os.F_OK) or os.access(f"{data_dir}/{_HEEDED}", os.F_OK)


async def follow(
    data_dir: Path,
    recorder: Recorder,
    withdraw: Callable[[Withdrawal], None],
    drain: Callable[[], Awaitable[None]],
) -> None:
    """Keeps the node withdrawn while its hospital wants that. The first look is before any wait."""
    was_paused = is_paused = False
    while True:
        is_asked = False
        with suppress(OSError):  # a disk that fails ends no pause
            is_paused = has_pause(data_dir) or (is_paused and (data_dir / _HEEDED).exists())
            is_asked = is_paused and (data_dir / _ASKED).exists()
        recorder.look(time.monotonic())
        is_unrecorded = recorder.config.required and recorder.is_failing
        withdraw("paused" if is_paused else "unrecorded" if is_unrecorded else "")
        if is_asked:
            await drain()  # so that no scores follow the pause's line
        if is_paused != was_paused:
            was_paused = is_paused
            recorder.note_event("paused" if is_paused else "resumed")
            log.info("the hospital has %s this node", "paused" if is_paused else "resumed")
        if is_asked:
            with suppress(OSError):
                await in_thread(lambda: (data_dir / _ASKED).replace(data_dir / _HEEDED))
        await asyncio.sleep(until_next_look_s(_LOOK_S))
