"""Widens a bridge's sets by the earlier rules that it serves. epoch/bridge.py says why.

An earlier rule takes each member's reply to the question, if the member's scorer is the same. One
that has been scored again is asked a second time, on its earlier scorer. Any other is missing, and
gets a whole vote. So that second asking bears only on the size of the set, and needs no quorum.
No replay checks an earlier scorer, so a second reply counts only beside a first.
"""

import asyncio
from collections.abc import Sequence

import numpy as np

from concordance.hub.answering.proof import lack_of_proof
from concordance.hub.epochs.prepared import EarlierRule, PreparedEpoch
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.outcome import Outcome
from concordance.merge.errors import OverBudget
from concordance.merge.rule import Decision
from concordance.merge.verdict import Verdict
from concordance.merge.votes import Replies, gather
from concordance.wire.api import BridgedInput

_LEAST_GRACE_S = 0.005

NotExcluded = list[tuple[int, bool]]


class Crossing:
    """One question in a bridge. Make it just before the question is sent, so that it goes first."""

    def __init__(self, epoch: PreparedEpoch, fanout: Fanout, text: str, listed: list[str]) -> None:
        self._text, self._listed = text, listed
        self._rules = [  # one that would have refused the question promises nothing for it
            each for each in epoch.earlier if not lack_of_proof(each.epoch, text, listed)
        ]
        panels = {each.rescored for each in self._rules if each.rescored}
        self._asides = {each: fanout.ask_aside(each, text, listed) for each in panels}

    async def inputs(self, outcome: Outcome) -> list[BridgedInput]:
        """Nodes that have replied once get as long again for their second reply."""
        silent = set(outcome.without_reply())
        if behind := [
            aside.settled
            for panel, aside in self._asides.items()
            if set(panel.names) - aside.replies().keys() - silent
        ]:
            taken_s = outcome.answer_ms / 1000
            grace_s = min(max(taken_s, _LEAST_GRACE_S), outcome.panel.deadline_s - taken_s)
            await asyncio.wait(behind, timeout=max(grace_s, 0))
        return [self._input(each, silent) for each in self._rules]

    def _input(self, earlier: EarlierRule, silent: set[str]) -> BridgedInput:
        again = self._asides[earlier.rescored].replies() if earlier.rescored else {}
        replies = {name: reply for name, reply in again.items() if name not in silent}
        cohort = earlier.epoch.rule.place_for(self._text, self._listed)
        advice = earlier.epoch.rule.at(cohort).advice(self._text, self._listed)
        return BridgedInput(earlier.epoch.record.number, replies, advice, cohort)


def rule_for(epoch: PreparedEpoch, given: BridgedInput) -> EarlierRule:
    """The earlier rule that this is an input to."""
    return next(each for each in epoch.earlier if each.epoch.record.number == given.epoch)


def widened(
    epoch: PreparedEpoch,
    own: tuple[Decision, NotExcluded],
    replies: Replies,
    candidates: int,
    inputs: Sequence[BridgedInput],
) -> tuple[Decision, NotExcluded]:
    """The union of all the rules' sets. What only an earlier one keeps is a precaution."""
    decision, backed = own[0], dict(own[1])
    kept = {at for at, _ in decision.kept}
    firm = kept - decision.precautions
    for given in inputs:
        earlier = rule_for(epoch, given)
        rule = earlier.epoch.rule.at(given.cohort)
        its_replies = earlier.replies(replies, given.replies)
        try:
            its_set = rule.decision(its_replies, candidates, given.advice).kept
            backed = dict(rule.not_excluded(its_replies, its_set, given.advice)) | backed
        except OverBudget:  # it can rule nothing out
            kept.update(range(candidates))
        else:
            kept.update(at for at, _ in its_set)
    if len(kept) > len(decision.kept):
        places, levels = gather(replies, [*kept, candidates])
        counted = levels.take(epoch.rule.table.unmuted, axis=0).tobytes()
        masks = np.isin(places, [*kept]), np.isin(places, [*firm])
        ranked = Verdict(places.tobytes(), counted, *masks).ranked(epoch.record.budget)
        decision = Decision(*ranked, False)
    left = sorted(backed.keys() - kept, key=lambda at: (not backed[at], at))
    return decision._replace(exact=False), [(at, backed[at]) for at in left]
