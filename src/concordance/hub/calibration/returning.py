"""Takes back, with no operator, the members that are there but have no row that they can serve.

Such a node was down or too slow at the calibration, or has lost the scorer that was calibrated, as
in an upgrade. A liar can feign either, so each node waits longer for each further turn. One that
still has its old snapshot goes on counting from that, and is left to the next `calibrate`.
"""

import asyncio
import logging
import time
from collections import defaultdict
from collections.abc import Mapping

from concordance.errors import ConcordanceError
from concordance.hub.calibration.calibrator import Calibrator
from concordance.hub.calibration.panel import may_calibrate_alone, without_a_row
from concordance.hub.calibration.worsening import HeldBack
from concordance.hub.consensus.peers import Peers
from concordance.hub.epochs.lifecycle import Epochs
from concordance.hub.epochs.service_epochs import ServiceEpochs
from concordance.hub.faults import contained
from concordance.hub.nodes.links import NodeLinks

log = logging.getLogger(__name__)

_POLL_S = 0.25
_DEFER_S = 120.0  # to each linked replica with a lower name, which may not reach the node
_PAUSES_S = (1, 5, 60, 600, 3_600, 6 * 3_600)  # after each of a node's turns
_FORGIVEN_S = 24 * 3_600


class Turns:
    """When each node may next be scored. It knows no clock."""

    def __init__(self) -> None:
        self._ready_s: dict[str, float] = {}
        self._last: dict[str, tuple[int, float]] = {}  # its turns, and when the last one ended
        self._suspects: frozenset[str] = frozenset()

    def due(self, ready: set[str], wait_s: float, now_s: float) -> frozenset[str]:
        """Those of the nodes that have been ready for so long, and have had their pause."""
        self._ready_s = {name: self._ready_s.get(name, now_s) for name in ready}
        self._last = {n: each for n, each in self._last.items() if now_s < each[1] + _FORGIVEN_S}
        due = frozenset(
            name
            for name, since_s in self._ready_s.items()
            if now_s >= max(since_s + wait_s, self._rests_until_s(name))
        )
        in_order = sorted(due, key=lambda name: (self._rests_until_s(name), name))
        return due - self._suspects or frozenset(in_order[:1])

    def note(self, names: frozenset[str], now_s: float, *, held_back: bool = False) -> None:
        """These have just had a turn. If one may have spoilt it, each has its next alone."""
        self._suspects = self._suspects | names if held_back else self._suspects - names
        self._last |= {name: (self._last.get(name, (0, 0))[0] + 1, now_s) for name in names}

    def _rests_until_s(self, name: str) -> float:
        turns, ended_s = self._last.get(name, (0, 0.0))
        return ended_s + _PAUSES_S[min(turns, len(_PAUSES_S)) - 1] if turns else 0.0


async def take_back_members(
    epochs: Epochs, links: NodeLinks, peers: Peers, calibrators: Mapping[str, Calibrator]
) -> None:
    """Gives each such member its turn, in one service after another, until cancelled."""
    turns = defaultdict[str, Turns](Turns)
    while True:
        await asyncio.sleep(_POLL_S)
        wait_s = _DEFER_S * sum(peer < peers.own_name for peer in peers.linked())
        for service in list(epochs.served):
            calibrator, ready = calibrators[service], _ready(ServiceEpochs(epochs, service), links)
            names = turns[service].due(ready, wait_s, time.monotonic())
            if names and not calibrator.is_busy and epochs.voting and peers.reach_majority:
                held_back = await _is_held_back(calibrator, names)
                turns[service].note(names, time.monotonic(), held_back=held_back)


async def _is_held_back(calibrator: Calibrator, names: frozenset[str]) -> bool:
    log.info("taking back %s", listed := ", ".join(sorted(names)))
    with contained("taking back members"):  # a turn that fails still counts
        try:
            await calibrator.take_back(names)
        except (ConcordanceError, EOFError, OSError) as error:  # the last two from the child
            log.warning("could not take back %s: %s", listed, error)
            return isinstance(error, HeldBack)
    return False


def _ready(epochs: ServiceEpochs, links: NodeLinks) -> set[str]:
    epoch = epochs.answering()
    if epoch is None or not may_calibrate_alone(epochs, links, epoch.record):
        return set()
    return {
        name
        for name in without_a_row(links, epoch.record)
        if not links.absence(name, "", None, epoch.panel.catalogue_digest)
    }
