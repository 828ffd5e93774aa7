"""Notices a node that is linked and is asked, but gives no scores. It knows no clock.

Its heartbeats say nothing of the model server behind its plug-in, so only questions can show this.
Only readiness and status read it. The node is still asked, and its first valid reply clears it.
"""

from collections import Counter
from collections.abc import Mapping
from typing import NamedTuple
from weakref import WeakKeyDictionary

from concordance.hub.nodes.links import Link
from concordance.hub.nodes.outcome import NodeState, Outcome

IN_A_ROW = 5
_REMEMBERED_S = 600.0  # at a hub that gets no more questions, and so can't see the node recover
_BRIEFLY_S = 20.0  # likewise, for a delay that may be a passing one, or the hub's own


class _Run(NamedTuple):
    epoch: int  # in a switch, sound nodes decline the old one's questions
    questions: int
    last_s: float
    remembered_s: float


class Failing:
    """Each link's run of live questions with no scores."""

    def __init__(self, links: Mapping[str, Link]) -> None:
        self._links = links
        self._runs = WeakKeyDictionary[Link, _Run]()
        self._suspects: set[str] = set()  # the nodes that may have one, as that is slow to look up
        # By service, of questions that enough nodes were asked, and had room for.
        self.refusals = Counter[str]()
        self.last_s = 0.0  # when a question last closed

    def is_undecided(self, link: Link) -> bool:
        """Whether it failed its last question, but too few to tell."""
        return link in self._runs and self._runs[link].questions < IN_A_ROW

    def observe(self, outcome: Outcome, now_s: float) -> None:
        """Takes a closed question."""
        self.last_s, count = now_s, outcome.states.count
        if not outcome.answerable:
            unasked = count(NodeState.AWAY) + count(NodeState.QUARANTINED)
            failed = count(NodeState.PENDING) + count(NodeState.FAILED) + count(NodeState.LOST)
            panel = outcome.panel
            self.refusals[panel.service] += unasked <= panel.may_lack < unasked + failed
        if not self._runs and None not in outcome.replies:
            return
        panel, suspects = outcome.panel, self._suspects
        epoch = panel.epoch
        for name in suspects.union(panel.silent_in(outcome.replies)):
            if name not in panel.seats or not (link := self._links.get(name)):
                continue
            if (state := outcome.states[panel.seats[name]]) is NodeState.REPLIED:
                suspects.discard(name)
                self._runs.pop(link, None)
            elif remembered_s := _remembered_s(link, state, outcome):
                suspects.add(name)
                run = self._runs.get(link)
                before = run.questions if run and run.epoch == epoch else 0
                self._runs[link] = _Run(epoch, before + 1, now_s, remembered_s)
            elif state is NodeState.PENDING and not link.channel.responsive:
                self._runs.pop(link, None)  # its heartbeats show both a pause and its end

    def questions(self, link: Link, epoch: int, now_s: float) -> int:
        """How many in a row it has just failed, or 0 if those are too few to tell."""
        run = self._runs.get(link)
        if run is None or run.epoch != epoch or now_s - run.last_s > run.remembered_s:
            return 0
        return run.questions if run.questions >= IN_A_ROW else 0


def _remembered_s(link: Link, state: NodeState, outcome: Outcome) -> float:
    """For how long this question counts against the node. A refusal may come before it is asked."""
    if state is NodeState.FAILED:
        return _REMEMBERED_S
    if link.runs_plugin and outcome.answerable and state in (NodeState.PENDING, NodeState.BUSY):
        return _REMEMBERED_S
    is_late = state is NodeState.PENDING and (outcome.answerable or outcome.expired)
    return _BRIEFLY_S if is_late and link.channel.responsive else 0
