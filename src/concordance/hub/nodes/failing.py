"""Notices a node that is linked and is asked, but gives no scores. It knows no clock.

Its heartbeats say nothing of the model server behind its plug-in, so only questions can show this.
Status alone reads it. The node is still asked, and its first valid reply clears it.
"""

from collections.abc import Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

from concordance.hub.nodes.links import Link
from concordance.hub.nodes.outcome import NodeState, Outcome

_IN_A_ROW = 5
_REMEMBERED_S = 600.0  # at a hub that gets no more questions, and so can't see the node recover


class _Run(NamedTuple):
    epoch: int  # in a switch, sound nodes decline the old one's questions
    questions: int
    last_s: float


class Failing:
    """Each link's run of live questions with no scores."""

    def __init__(self, links: Mapping[str, Link]) -> None:
        self._links = links
        self._runs = WeakKeyDictionary[Link, _Run]()
        self._suspects: set[str] = set()  # the nodes that may have one, as that is slow to look up

    def observe(self, outcome: Outcome, now_s: float) -> None:
        """Takes a closed question."""
        if not self._runs and None not in outcome.replies:
            return
        epoch = outcome.panel.epoch
        replied, suspects = NodeState.REPLIED, self._suspects
        for name, state in zip(outcome.panel.names, outcome.states, strict=True):
            if (state is replied and name not in suspects) or not (link := self._links.get(name)):
                continue
            if state is replied:
                suspects.remove(name)
                self._runs.pop(link, None)
            elif state is NodeState.FAILED or (link.runs_plugin and _is_its_delay(state, outcome)):
                suspects.add(name)
                run = self._runs.get(link)
                before = run.questions if run and run.epoch == epoch else 0
                self._runs[link] = _Run(epoch, before + 1, now_s)

    def questions(self, link: Link, epoch: int, now_s: float) -> int:
        """How many in a row it has just failed, or 0 if those are too few to tell."""
        run = self._runs.get(link)
        if run is None or run.epoch != epoch or now_s - run.last_s > _REMEMBERED_S:
            return 0
        return run.questions if run.questions >= _IN_A_ROW else 0


def _is_its_delay(state: NodeState, outcome: Outcome) -> bool:
    """If too few replied for an answer, the delay may be the hub's own."""
    return outcome.answerable and state in (NodeState.PENDING, NodeState.BUSY)
