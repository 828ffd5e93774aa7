"""Lets one model be fitted at a time, since each can take gigabytes, and ends a fit that is stuck.

A fit that no hub wants runs on while it is in nobody's way, since a calibration that has given up
on it is often tried again. It ends as soon as a wanted fit of another model is waiting.
"""

import logging
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from pathlib import Path
from subprocess import PIPE, CompletedProcess, Popen
from typing import NamedTuple, TypeVar

from concordance.errors import ConcordanceError

log = logging.getLogger(__name__)

_LOOK_S = 0.2
_MOST_IDLE_LOOKS = 300  # counted and not timed, so a pause of the whole node ends nothing

Result = TypeVar("Result")


class _Fit(NamedTuple):
    model: Path
    unwanted: threading.Event


_ONE_FIT = threading.Lock()
_WAITING: list[_Fit] = []
_UNWANTED = ContextVar[threading.Event]("unwanted")


def unless(unwanted: threading.Event, work: Callable[[], Result]) -> Result:
    """Does work whose fits may be ended once `unwanted` is set, even from inside a plug-in."""
    token = _UNWANTED.set(unwanted)
    try:
        return work()
    finally:
        _UNWANTED.reset(token)


@contextmanager
def turn_for(model: Path) -> Iterator[Callable[[], bool]]:
    """Waits until no other fit runs. It gives a test of whether this one must make way."""
    fit = _Fit(model, _UNWANTED.get(threading.Event()))

    def must_make_way() -> bool:
        wanted = {each.model for each in _WAITING.copy() if not each.unwanted.is_set()}
        return fit.unwanted.is_set() and bool(wanted) and model not in wanted

    _WAITING.append(fit)
    try:
        while not _ONE_FIT.acquire(timeout=_LOOK_S):
            if fit.unwanted.is_set():
                raise ConcordanceError("no hub wants the fit any more")
    finally:
        _WAITING.remove(fit)
    try:
        yield must_make_way
    finally:
        _ONE_FIT.release()


def run_watched(
    command: list[str], given: bytes, must_make_way: Callable[[], bool]
) -> CompletedProcess[bytes]:
    """Runs a fit in a child, which is killed if it must make way or has stopped computing."""
    ended, verdicts = threading.Event(), list[str]()

    def watch() -> None:
        if verdict := _why_to_end(child.pid, ended, must_make_way):
            verdicts.append(verdict)
            child.kill()

    with Popen(command, stdin=PIPE, stdout=PIPE, stderr=PIPE) as child:
        threading.Thread(target=watch, daemon=True).start()
        try:
            output, errors = child.communicate(given)
        finally:
            ended.set()
            child.kill()
    if verdicts:
        log.info("a fit was ended, as %s", verdicts[0])
        raise ConcordanceError(f"the fit was ended, as {verdicts[0]}")
    return CompletedProcess(command, child.returncode, output, errors)


def _why_to_end(pid: int, ended: threading.Event, must_make_way: Callable[[], bool]) -> str | None:
    ticks, idle_looks = None, 0
    while not ended.wait(_LOOK_S):
        if must_make_way():
            return "the hubs want another in its place"
        before, ticks = ticks, _ticks_of(pid)
        idle_looks = idle_looks + 1 if ticks is not None and ticks == before else 0
        if idle_looks >= _MOST_IDLE_LOOKS:
            return "it had stopped computing"
    return None


def _ticks_of(pid: int) -> int | None:
    """The processor time of its main thread. Only Linux tells."""
    try:
        fields = Path(f"/proc/{pid}/task/{pid}/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return None
    return sum(map(int, fields[11:13]))
