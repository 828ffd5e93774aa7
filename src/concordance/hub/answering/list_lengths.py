"""Watches the length of live candidate lists. Longer lists dilute support, and so coverage."""

from collections import deque
from statistics import fmean, pstdev

from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.tally import Asked, Tally

_RECENT = 500
_FEWEST = 30
_STANDARD_ERRORS = 4
_MARGIN = 1.05


class ListLengths:
    """The lengths of the latest lists."""

    def __init__(self) -> None:
        self._recent: deque[int] = deque(maxlen=_RECENT)

    def observe(self, epoch: PreparedEpoch, asked: Asked, tally: Tally) -> None:
        if tally.panel.catalogue is None:
            self._recent.append(tally.candidates)

    def excess(self, epoch: PreparedEpoch) -> str | None:
        """A description of the excess, if recent lists are clearly longer than at calibration."""
        if len(self._recent) < _FEWEST or epoch.panel.catalogue:
            return None
        mean, then = fmean(self._recent), epoch.mean_list_length
        error = pstdev(self._recent) / len(self._recent) ** 0.5
        if mean - _STANDARD_ERRORS * error <= then * _MARGIN:
            return None
        return f"live lists average {mean:.1f} candidates, against {then:.1f} at calibration"
