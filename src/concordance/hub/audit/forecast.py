"""Says in how many days a disk will be full, from how its room has shrunk in the last day.

That counts whatever fills it, the hub or not. Summaries are deleted a day at a time, so over a
whole day a record that has reached its retention shows no growth.
"""

import asyncio
import math
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from concordance.hub.audit.blocks import DAY_S

WARNING_DAYS = 7
_EVERY_S = 3_600
_FEWEST_READINGS = 7  # or one calibration would pass for a trend


class Forecast:
    """`room_bytes` gives what may yet be filled. It blocks, and may raise OSError."""

    def __init__(self, room_bytes: Callable[[], int]) -> None:
        self._room_bytes = room_bytes
        self._readings = deque[tuple[float, int]](maxlen=DAY_S // _EVERY_S + 1)

    @property
    def days_left(self) -> float | None:
        """None if the disk is not filling, or the hub has run for under seven hours."""
        if len(self._readings) < _FEWEST_READINGS:
            return None
        (first_s, first_bytes), (last_s, last_bytes) = self._readings[0], self._readings[-1]
        if last_bytes >= first_bytes:
            return None
        days = max(last_bytes, 0) / (first_bytes - last_bytes) * (last_s - first_s) / DAY_S
        return math.floor(10 * days) / 10

    @property
    def alert(self) -> str | None:
        """Says so if the disk will be full within a week."""
        if (days := self.days_left) is None or days >= WARNING_DAYS:
            return None
        return f"at the last day's rate, the audit record's disk will be full in {days} days"

    async def run(self) -> None:
        """Takes readings until it is cancelled. The first waits for a catching up to end."""
        while True:
            await asyncio.sleep(_EVERY_S)
            with suppress(OSError):
                room_bytes = await asyncio.to_thread(self._room_bytes)
                self._readings.append((asyncio.get_running_loop().time(), room_bytes))
