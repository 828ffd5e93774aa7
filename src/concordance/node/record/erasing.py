"""Takes erased questions' texts out of the record, and leaves their lengths.

A hub gives only the time of each, since a hacked node must not learn whose question it was. So all
texts of that time go, and with them the copies that a caller sent through other hubs.

A line has the asking hub's time too, if the clocks differed. A line that version 0.5.0 wrote or
asked for is *undated*: nothing says what the hub's clock read. It may be the erased question's, so
the first erasure takes every such text.
"""

import asyncio
import logging
import math
import time
from bisect import bisect_left
from collections.abc import Iterable
from functools import partial

from msgspec.structs import replace

from concordance.errors import ConcordanceError
from concordance.node.looking import until_next_look_s
from concordance.node.record.entries import Asked, Entry
from concordance.node.record.files import RecordFiles
from concordance.node.threads import in_thread

log = logging.getLogger(__name__)

_AROUND_S = 90.0  # more than the longest deadline, within which a question gets its line
ALIKE_S = 10.0  # clocks that differ by less count as one
_LOOK_S = 0.5
_RETRY_S = 10.0


class Eraser:
    """Every new link tells of all erasures, so none need outlast a restart here."""

    def __init__(self, files: RecordFiles) -> None:
        self._files = files
        self._heard: set[tuple[int, int]] = set()  # each time, and its teller's rough offset
        self._due: list[tuple[float, float]] = []  # when to erase around which time

    def hear(self, times_s: Iterable[int], hub_now_s: float) -> None:
        """Each time is on the clock of the hub that answered, which may be any that tells it."""
        now_s, offset = time.monotonic(), round((hub_now_s - time.time()) / ALIKE_S)
        for each in {each for each in times_s if (each, offset) not in self._heard}:
            self._heard.add((each, offset))
            age_s = hub_now_s - each
            for wait_s in {0, max(_AROUND_S - age_s, 0)}:  # its line may be yet to come
                self._due += (now_s + wait_s, each), (now_s + wait_s, time.time() - age_s)

    async def run(self) -> None:
        """Erases until it is cancelled."""
        while True:
            await asyncio.sleep(until_next_look_s(_LOOK_S))
            now_s = time.monotonic()
            if times_s := sorted(each for due_s, each in self._due if due_s <= now_s):
                self._due = [each for each in self._due if each[0] > now_s]
                try:
                    await in_thread(partial(_erase, self._files, times_s))
                except (OSError, ConcordanceError) as error:
                    log.error("an erased question's text is still in the record: %s", error)
                    self._due += [(now_s + _RETRY_S, each) for each in times_s]


def _erase(files: RecordFiles, times_s: list[float]) -> None:
    """A line that is found by its hub's time shows when any copies came through other hubs."""
    own_s: set[float] = set()

    def by_either_time(entry: Entry) -> Entry:
        if isinstance(entry, Asked) and entry.hub_s and (near_s := _near(times_s, entry.hub_s)):
            own_s.update(round(each + entry.time_s - entry.hub_s) for each in near_s)
            return _blank(entry)
        return _by_own_time(times_s, entry)

    files.revise(partial(_may_be_near, times_s), by_either_time, _if_undated)
    if more_s := sorted(each for each in own_s if not _near(times_s, each, ALIKE_S)):
        files.revise(partial(_may_be_near, more_s), partial(_by_own_time, more_s), _if_undated)


def _near(times_s: list[float], at_s: float, within_s: float = _AROUND_S) -> list[float]:
    return times_s[bisect_left(times_s, at_s - within_s) : bisect_left(times_s, at_s + within_s)]


def _may_be_near(times_s: list[float], frame_s: float) -> bool:
    return frame_s == math.inf or bool(_near(times_s, frame_s))


def _by_own_time(times_s: list[float], entry: Entry) -> Entry:
    return _blank(entry) if isinstance(entry, Asked) and _near(times_s, entry.time_s) else entry


def _if_undated(entry: Entry) -> Entry:
    """Hubs have sent their time for just as long as they have sealed callers' names."""
    is_undated = isinstance(entry, Asked) and not (entry.hub_s or any(entry.callers))
    return _blank(entry) if isinstance(entry, Asked) and is_undated else entry


def _blank(entry: Asked) -> Asked:
    return replace(entry, texts=[e if isinstance(e, int) else len(e) for e in entry.texts])
