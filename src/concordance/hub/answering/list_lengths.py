"""Watches the length of live candidate lists. Longer lists dilute support, and so coverage."""

from statistics import fmean, pstdev

from concordance.hub.answering.recent import Recent
from concordance.hub.epochs.prepared import PreparedEpoch
from concordance.hub.nodes.outcome import Asked, Outcome

_FEWEST = 30
_STANDARD_ERRORS = 4
_MARGIN = 1.05


class ListLengths:
    """The lengths of the latest lists."""

    def __init__(self) -> None:
        self._recent = Recent()

    def observe(self, epoch: PreparedEpoch, asked: Asked, served: Outcome) -> None:
        """Notes the length of a question's list. Open epochs have none."""
        if epoch.panel.catalogue is None:
            self._recent.add(served.candidates)

    def excess(self, epoch: PreparedEpoch) -> str | None:
        """A description of the excess, if recent lists are clearly longer than at calibration."""
        lengths, then = self._recent.values, epoch.mean_list_length
        if len(lengths) < _FEWEST or epoch.panel.catalogue:
            return None
        mean, limit = fmean(lengths), then * _MARGIN
        error = pstdev(lengths) / len(lengths) ** 0.5
        if mean - _STANDARD_ERRORS * error <= limit or not self._recent.is_still_over(limit):
            return None
        return f"live lists average {mean:.1f} candidates, against {then:.1f} at calibration"
