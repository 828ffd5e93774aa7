"""The note by which a running hub tells `hub backup` whether it may be behind the others.

A hub that can't write, or is paused, can leave no word of that. So a backup first writes the worst
into the note, and trusts the disk only once the hub has corrected it. A hub that has just woken
still counts its dead links as up, so it catches up afresh before it clears that note.

It then looks at its own files, which may have been put back from an older copy while it ran.
"""

import asyncio
import os
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import count
from pathlib import Path

from concordance.durable import write_durably
from concordance.epoch.store import Damaged, DiskError, Store
from concordance.hub import disk
from concordance.hub.ledger.standing import FILE, StandingOrders
from concordance.hub.refusal import HubRefusal
from concordance.hub.waiting import to_next_tick_s
from concordance.wire.channel import QUIET_TICKS, TICK_S

NOTE_FILE = "behind"  # in `data_dir`
_EVERY_S = 0.1
_TICKS_BETWEEN_LOOKS = 5  # while all is well and nobody asks, since `lag` holds the loop up
_NOTICE_S = (QUIET_TICKS + 2) * TICK_S  # for a hub to notice that it has just been cut off
_INDEX_S = 2.5  # as long, and for the others to index the last summaries of a hub that has died
_REPLY_S = 10.0
_NO_REPLY = "it did not confirm that it was current: it may be paused, or unable to write"
_OTHERS_ANSWER = "it was stopped or paused, and answering-only hubs may have answered meanwhile"
_ROLLED_BACK = "its files no longer hold all that the running hub wrote to them"


async def keep_note(
    data_dir: Path,
    orders: StandingOrders,
    lag: Callable[[], str | None],
    catch_up: Callable[[], Awaitable[str | None]],
    is_rolled_back: Callable[[], bool] = lambda: False,
) -> None:
    """Keeps in the note why the hub may be behind, or nothing, until cancelled.

    `is_rolled_back` blocks, and is called only when a backup asks.
    """
    path, found, is_asked = data_dir / NOTE_FILE, "", False
    for tick in count():
        await asyncio.sleep(to_next_tick_s(_EVERY_S) if tick else 0)
        noted = await asyncio.to_thread(_read, path)
        if noted == "" and not is_asked and tick % _TICKS_BETWEEN_LOOKS:
            continue
        is_asked |= noted == _NO_REPLY  # until it is answered in full, though a lag is noted first
        with suppress(OSError, DiskError, HubRefusal):  # the hub's alerts report these
            if is_asked and not lag():
                doubt = await catch_up() or ""
                try:
                    found = _ROLLED_BACK if await asyncio.to_thread(is_rolled_back) else doubt
                except DiskError as error:
                    found = str(error)
                is_asked = False
            if (cause := lag() or found) != noted:
                if not (cause or orders.entries or has_orders_file(data_dir)):
                    await disk.write(orders.write_empty)  # or that would be like a lost file
                await disk.write(write_durably, path, cause.encode())


def why_behind(store: Store, *, is_only_replica: bool, others_answer: bool = False) -> str | None:
    """Why this disk may lack something that was acknowledged before the call. It blocks.

    Raises `Damaged` if the hub finds that its files were rolled back.
    """
    path = store.folder.parent / NOTE_FILE
    if is_only_replica:
        # A hub whose folder was swapped for another runs on without the lock.
        wait_s = _REPLY_S if store.is_locked() else _NOTICE_S
        return _ask_only_replica(path, wait_s, _OTHERS_ANSWER if others_answer else None)
    if not store.is_locked():
        _refuse_if_rolled_back(path, _read(path))
        return "it was stopped, and knew nothing of what had happened since"
    if _ask(path) == _NO_REPLY:
        return _NO_REPLY
    time.sleep(_INDEX_S)  # only now is the hub known to be awake, and so able to notice
    return _ask(path)


def second_look(store: Store, *, is_only_replica: bool) -> Callable[[], str | None]:
    """Call before a backup copies. The result asks a hub that is running now again, afterwards."""
    if not store.is_locked():
        return lambda: None
    path = store.folder.parent / NOTE_FILE
    return lambda: _ask_only_replica(path, _REPLY_S) if is_only_replica else _ask(path)


def _ask_only_replica(path: Path, wait_s: float, if_silent: str | None = None) -> str | None:
    """No write is acknowledged without its disk, so its silence matters only if others answer."""
    noted = _read(path)
    if noted is not None and os.access(path.parent, os.W_OK):
        if (reply := _ask(path, wait_s)) != _NO_REPLY:
            return reply
        with suppress(OSError):
            write_durably(path, noted.encode())
    _refuse_if_rolled_back(path, noted)
    return noted if noted and noted != _NO_REPLY else if_silent


def _ask(path: Path, wait_s: float = _REPLY_S) -> str:
    try:
        if path.exists():
            write_durably(path, _NO_REPLY.encode())
    except OSError as error:
        return f"cannot write to {path.parent}: {error.strerror}"
    deadline_s = time.monotonic() + wait_s
    while (cause := _read(path)) in (None, _NO_REPLY) and time.monotonic() < deadline_s:
        time.sleep(_EVERY_S)
    _refuse_if_rolled_back(path, cause)
    return _NO_REPLY if cause is None else cause


def _refuse_if_rolled_back(path: Path, cause: str | None) -> None:
    if cause == _ROLLED_BACK:
        raise Damaged(
            f"{path.parent} no longer holds all that the running hub wrote there; restart it and "
            "wait until it votes, or if it is the only replica, stop it and restore a backup"
        )


def forget_rollback(data_dir: Path) -> None:
    """For a restore, which has given the stopped hub's files what they can get back."""
    if _read(path := data_dir / NOTE_FILE) == _ROLLED_BACK:
        write_durably(path, b"")


def has_orders_file(folder: Path) -> bool:
    """Whether the folder's map of orders was ever written, even if with none."""
    return (path := folder / FILE).exists() and path.stat().st_size > 0


def _read(path: Path) -> str | None:
    try:
        return path.read_text(errors="replace")
    except OSError:
        return None
