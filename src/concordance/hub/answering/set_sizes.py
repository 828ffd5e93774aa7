"""Watches the size of the sets that are served, whatever makes them large."""

from statistics import fmean

from concordance.epoch.record import EpochRecord
from concordance.hub.answering.recent import Recent

_FEWEST = 100
_TIMES_THE_USUAL = 2
_NEARLY_ALL = 0.9


class SetSizes:
    """The sizes of the latest sets, each with the number of candidates that it was chosen from."""

    def __init__(self) -> None:
        self._sizes, self._choices = Recent(), Recent()

    def add(self, size: int, choices: int) -> None:
        """Note one served set."""
        self._sizes.add(size)
        self._choices.add(choices)

    def excess(self, record: EpochRecord) -> str | None:
        """A description, if recent sets are far larger than at calibration or hold nearly all."""
        if len(self._sizes.values) < _FEWEST:
            return None
        size, choices = fmean(self._sizes.values), fmean(self._choices.values)
        found = f"live sets average {size:.1f} of {choices:.0f} candidates"
        limit = max(_NEARLY_ALL * choices, _TIMES_THE_USUAL)
        if record.usual_size:
            found += f", against {record.usual_size:.1f} at calibration"
            limit = min(limit, _TIMES_THE_USUAL * max(record.usual_size, 1))
        return found if size > limit and self._sizes.is_still_over(limit) else None
