"""Notices a node that is linked and is asked, but gives no scores. It knows no clock.

Its heartbeats say nothing of the model server behind its plug-in, so only questions can show this.
Only readiness and status read it. The node is still asked, and its first valid reply clears it.
"""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass

from concordance.hub.nodes.links import Link
from concordance.hub.nodes.outcome import NodeState, Outcome
from concordance.wire.api import DEFAULT_SERVICE

IN_A_ROW = 5
_REMEMBERED_S = 600.0  # at a hub that gets no more questions, and so can't see the node recover
_BRIEFLY_S = 20.0  # likewise, for a delay that may be a passing one, or the hub's own
_PENDING, _REPLIED, _FAILED = NodeState.PENDING, NodeState.REPLIED, NodeState.FAILED  # quicker so


@dataclass(slots=True)
class _Run:
    link: Link
    epoch: int  # in a switch, sound nodes decline the old one's questions
    questions: int = 0
    last_s: float = 0
    remembered_s: float = 0


class Failing:
    """Each link's run of live questions with no scores, in each service."""

    def __init__(self, links: Mapping[str, Link]) -> None:
        self._links = links
        self._runs = defaultdict[str, dict[str, _Run]](dict)  # by service, and then by node
        # By service, of questions that enough nodes were asked, and had room for.
        self.refusals = Counter[str]()
        self.last_s = 0.0  # when a question last closed

    def is_undecided(self, link: Link, service: str) -> bool:
        """Whether it failed its last question, but too few to tell."""
        run = self._run_of(link, service)
        return run is not None and run.questions < IN_A_ROW

    def observe(self, outcome: Outcome, now_s: float) -> None:
        """Takes a closed question."""
        self.last_s, count = now_s, outcome.states.count
        if not outcome.answerable:
            unasked = count(NodeState.AWAY) + count(NodeState.QUARANTINED)
            failed = count(NodeState.PENDING) + count(NodeState.FAILED) + count(NodeState.LOST)
            panel = outcome.panel
            self.refusals[panel.service] += unasked <= panel.may_lack < unasked + failed
        panel, runs = outcome.panel, self._runs[outcome.panel.service]
        if not runs and None not in outcome.replies:
            return
        for name in runs.keys() | panel.silent_in(outcome.replies):
            if name not in panel.seats or not (link := self._links.get(name)):
                continue
            if (state := outcome.states[panel.seats[name]]) is _REPLIED:
                runs.pop(name, None)
            elif remembered_s := _remembered_s(link, state, outcome):
                run = runs.get(name)
                if run is None or run.link is not link or run.epoch != panel.epoch:
                    run = runs[name] = _Run(link, panel.epoch)
                run.questions, run.last_s, run.remembered_s = run.questions + 1, now_s, remembered_s
            elif state is _PENDING and not link.channel.responsive:
                runs.pop(name, None)  # its heartbeats show both a pause and its end

    def questions(
        self, link: Link, epoch: int, now_s: float, service: str = DEFAULT_SERVICE
    ) -> int:
        """How many in a row it has just failed, or 0 if those are too few to tell."""
        run = self._run_of(link, service)
        if run is None or run.epoch != epoch or now_s - run.last_s > run.remembered_s:
            return 0
        return run.questions if run.questions >= IN_A_ROW else 0

    def _run_of(self, link: Link, service: str) -> _Run | None:
        run = self._runs[service].get(link.channel.peer.name)
        return run if run and run.link is link else None


def _remembered_s(link: Link, state: NodeState, outcome: Outcome) -> float:
    """For how long this question counts against the node. A refusal may come before it is asked."""
    if state is _FAILED:
        return _REMEMBERED_S
    if link.runs_plugin and outcome.answerable and state in (NodeState.PENDING, NodeState.BUSY):
        return _REMEMBERED_S
    is_late = state is _PENDING and (outcome.answerable or outcome.expired)
    return _BRIEFLY_S if is_late and link.channel.responsive else 0
