"""The lock that a running node holds on its folder, and its word to `node index`."""

import logging
import os
import time
from contextlib import suppress
from pathlib import Path

from concordance.durable import make_folder, write_durably
from concordance.errors import ConcordanceError

log = logging.getLogger(__name__)

_LOCK = "node.lock"
_OPENED = "opened"  # in a snapshot: empty, or why the running node could not open it
_LOOK_S = 0.05


class NotOpened(ConcordanceError):
    """A new snapshot has failed to open several times, or is gone."""


def lock(data_dir: Path) -> None:
    """Holds the folder until this process ends. A child that a plug-in forks does not hold it."""
    try:
        make_folder(data_dir, 0o700)
        descriptor = os.open(data_dir / _LOCK, os.O_RDWR | os.O_CREAT, 0o600)
    except OSError as error:  # a node can serve from a disk that takes no writes
        log.warning("a second node on this folder would not be refused: %s", error)
        return
    try:
        os.lockf(descriptor, os.F_TLOCK, 0)
    except (BlockingIOError, PermissionError):
        os.close(descriptor)
        raise ConcordanceError(f"cannot use {data_dir}: a node is running on it") from None


def is_running(data_dir: Path) -> bool:
    """Whether a node holds the folder. A node that asked would let go of its lock."""
    with suppress(FileNotFoundError), (data_dir / _LOCK).open("rb") as file:
        try:
            os.lockf(file.fileno(), os.F_TEST, 0)
        except (BlockingIOError, PermissionError):
            return True
    return False


def tell_opened(snapshot: Path, failure: str = "") -> None:
    """For `await_opened`. The snapshot may be gone, or its disk full."""
    with suppress(OSError):
        write_durably(snapshot / _OPENED, failure.encode(errors="replace"), private=True)


def await_opened(data_dir: Path, snapshot: Path, limit_s: float) -> None:
    """Returns once any running node offers the snapshot, so that a calibration will use it."""
    deadline_s = time.monotonic() + limit_s
    while not (snapshot / _OPENED).exists():
        if not is_running(data_dir):
            return
        if not snapshot.exists():
            raise NotOpened(f"snapshot {snapshot.name} was deleted before the node opened it")
        if time.monotonic() > deadline_s:
            raise ConcordanceError(
                f"snapshot {snapshot.name} is written, but the node has not opened it in "
                f"{limit_s:.0f} s; calibrate only once `status` shows that it has"
            )
        time.sleep(_LOOK_S)
    if failure := (snapshot / _OPENED).read_text():
        raise NotOpened(f"the node could not open snapshot {snapshot.name}: {failure}")
