"""Watches the size of the sets that are served, whatever makes them large."""

from collections import deque
from statistics import fmean

from concordance.epoch.record import EpochRecord

_RECENT = 500
_FEWEST = 100
_TIMES_THE_USUAL = 2
_NEARLY_ALL = 0.9


class SetSizes:
    """The sizes of the latest sets, each with the number of candidates that it was chosen from."""

    def __init__(self) -> None:
        self._recent: deque[tuple[int, int]] = deque(maxlen=_RECENT)

    def add(self, size: int, choices: int) -> None:
        self._recent.append((size, choices))

    def excess(self, record: EpochRecord) -> str | None:
        """A description, if recent sets are far larger than at calibration or hold nearly all."""
        if len(self._recent) < _FEWEST:
            return None
        size, choices = map(fmean, zip(*self._recent, strict=True))
        found = f"live sets average {size:.1f} of {choices:.0f} candidates"
        if size > _TIMES_THE_USUAL * max(record.usual_size, 1) and record.usual_size:
            return f"{found}, against {record.usual_size:.1f} at calibration"
        return found if size > max(_NEARLY_ALL * choices, _TIMES_THE_USUAL) else None
