"""The local day of each of an export's dates, though it gives some in UTC and some in local time.

A time in UTC is moved by the offset that the export's other times have on that day, or the one
before or after. With none, it keeps its own date. So does midnight.
"""

import re
from contextlib import suppress
from datetime import date, datetime, timedelta
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from concordance.files.rows import NULLS

_MINUTES = 24 * 60
_LAST_YEAR = 4000  # its minutes still fit in 32 bits
# What databases store where a date is required but not known.
_NO_DAYS = frozenset({10101, 17530101, 18991230, 18991231, 19000101, 19700101, 99991231})


class Days:
    """Numbers dates as they come, and settles their days once all have come."""

    def __init__(self) -> None:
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
        return day if offset or is_date or not time.tzinfo else -(day * _MINUTES + minute)

    def local(self, numbers: NDArray[np.int32]) -> NDArray[np.int32]:
        """The day for each of those numbers."""
        days = np.where(numbers < 0, -numbers // _MINUTES, numbers)
        if not self._offsets:
            return days
        offsets = np.zeros(366 * _LAST_YEAR, np.int16)
        for shift in (-1, 1, 0):
            offsets[np.array([*self._offsets]) + shift] = [*self._offsets.values()]
        return np.where(numbers < 0, (offsets[days] - numbers) // _MINUTES, days)


@lru_cache(1 << 16)
def _day(written: str) -> int | None:
    if found := re.match(r"\s*(\d{4})[-/]?(\d\d)[-/]?(\d\d)", written):
        if int("".join(found.groups())) in _NO_DAYS or not 0 < int(found[1]) < _LAST_YEAR:
            return 0
        with suppress(ValueError):
            return date(*map(int, found.groups())).toordinal()
    return 0 if written.strip() in NULLS or re.fullmatch(r"\d{4}(-\d\d)?", written) else None
