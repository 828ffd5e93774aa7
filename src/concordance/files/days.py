"""The local day of each of an export's dates, though it gives some in UTC and some in local time.

A time in UTC is moved to the hospital's zone, if that is set. Otherwise it takes the offset that
the export's other times have on that day, or the one before or after. With none, its day is unsure.
Midnight keeps its own date.
"""

import re
from contextlib import suppress
from datetime import date, datetime, timedelta
from functools import lru_cache
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import numpy as np
from numpy.typing import NDArray

from concordance.files.rows import NULLS
from concordance.files.streams import UnreadableFile

NO_ZONE = (
    "the export has times in UTC, and some notes can be tied to their diagnoses only by the day, "
    'which depends on the hospital\'s zone. Set that, as in `time_zone = "America/New_York"`, in '
    "the node's configuration, or give `cluster up` the option of that name"
)
_MINUTES = 24 * 60
_YEAR_OR_MONTH = r"\d{4}(-\d\d)?"
_LAST_YEAR = 4000  # its minutes still fit in 32 bits
# What databases store where a date is required but not known.
_NO_DAYS = frozenset({10101, 17530101, 18991230, 18991231, 19000101, 19700101, 99991231})


class Days:
    """Numbers dates as they come, and settles their days once all have come."""

    def __init__(self, time_zone: str | None) -> None:
        try:
            self._zone = ZoneInfo(time_zone) if time_zone else None
        except (ZoneInfoNotFoundError, ValueError, OSError):
            raise UnreadableFile(
                f'this system knows no `time_zone` {time_zone!r}. Give a name like "Europe/Paris", '
                "or else install the package tzdata"
            ) from None
        self.has_utc = False  # that no zone has placed
        self._offsets: dict[int, int] = {}  # minutes east of UTC, by day

    def number(self, written: str) -> int | None:
        """A day's number, or minus a minute's for a time in UTC. 0 is for no date.

        None is for another form, such as 01/02/2030, which could be either of two days.
        """
        if not (day := _day(written[:10])) or len(written) <= len("2030-01-02"):
            return day
        try:
            time = datetime.fromisoformat(written)
        except ValueError:
            return day
        if offset := time.utcoffset():
            self._offsets.setdefault(day, offset // timedelta(minutes=1))
        minute = 60 * time.hour + time.minute
        is_date = not (minute or time.second)  # that a database has cast to a timestamp
        if offset or is_date or not time.tzinfo:
            return day
        if self._zone:
            return time.astimezone(self._zone).toordinal()
        self.has_utc = True
        return -(day * _MINUTES + minute)

    def is_unsure(self, numbers: NDArray[np.int32]) -> NDArray[np.bool_]:
        """Which of those numbers are times in UTC with no offset to go by."""
        known = [day + shift for day in self._offsets for shift in (-1, 0, 1)]
        return (numbers < 0) & ~np.isin(-numbers // _MINUTES, known)

    def local(self, numbers: NDArray[np.int32]) -> NDArray[np.int32]:
        """The day for each of those numbers."""
        days = np.where(numbers < 0, -numbers // _MINUTES, numbers)
        if not self._offsets:
            return days
        offsets = np.zeros(366 * _LAST_YEAR, np.int16)
        for shift in (-1, 1, 0):
            offsets[np.array([*self._offsets]) + shift] = [*self._offsets.values()]
        return np.where(numbers < 0, (offsets[days] - numbers) // _MINUTES, days)


def refuse_later(note: str, last: date | None, *written: str) -> None:
    """For a note's dates, if the operator has stated that none is after the `last` day."""
    if last is None:
        return
    for each in map(str.strip, written):
        if (day := _day(each[:10])) is None:
            raise UnreadableFile(
                f"the note {note!r} is dated {each[:40]!r}, which --lag-days can't be checked "
                "against. Export dates as YYYY-MM-DD"
            )
        is_partial = re.fullmatch(_YEAR_OR_MONTH, each)
        if day > last.toordinal() or (is_partial and each >= str(last)[: len(each)]):
            raise UnreadableFile(
                f"the note {note!r} is dated {each[:10]}, but --lag-days says that none is after "
                f"{last}. Leave the later notes out of the export, or give fewer days"
            )


@lru_cache(1 << 16)
def _day(written: str) -> int | None:
    if found := re.match(r"\s*(\d{4})[-/]?(\d\d)[-/]?(\d\d)", written):
        if int("".join(found.groups())) in _NO_DAYS or not 0 < int(found[1]) < _LAST_YEAR:
            return 0
        with suppress(ValueError):
            return date(*map(int, found.groups())).toordinal()
    return 0 if written.strip() in NULLS or re.fullmatch(_YEAR_OR_MONTH, written) else None
