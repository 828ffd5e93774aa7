"""Widens a bridge's sets by the earlier rules that it serves. epoch/bridge.py says why.

An earlier rule takes each member's reply to the question, if the scorer, the catalogue and the
vocabulary are the same. Otherwise the member is asked a second time, with the earlier ones. One
that can't be is missing, and gets a whole vote. So that bears only on size, and needs no quorum.
No replay checks an earlier scorer, so a second reply counts only beside a first.
"""

import asyncio
from collections.abc import Sequence

import numpy as np

from concordance.hub.answering.candidates import Given, choices_in
from concordance.hub.answering.proof import lack_of_proof
from concordance.hub.epochs.prepared import EarlierRule, PreparedEpoch
from concordance.hub.nodes.fanout import Fanout
from concordance.hub.nodes.inflight import Stay
from concordance.hub.nodes.outcome import Outcome
from concordance.hub.refusal import HubRefusal
from concordance.merge.errors import OverBudget
from concordance.merge.rule import Decision
from concordance.merge.verdict import Verdict
from concordance.merge.votes import Replies, gather
from concordance.reading.identifiers import identifiers_in
from concordance.wire.api import BridgedInput
from concordance.wire.cohorts import are_scored

_LEAST_GRACE_S = 0.005

NotExcluded = list[tuple[int, bool]]


class Crossing:
    """One question in a bridge. Make it just before the question is sent, so that it goes first."""

    def __init__(
        self,
        epoch: PreparedEpoch,
        fanout: Fanout,
        stay: Stay,
        text: str,
        listed: list[str],
        given: Given | None,
    ) -> None:
        """`text` and `given` are the caller's, and `listed` what the bridge's nodes are asked."""
        self._texts = texts = {e.epoch: e.epoch.vocabulary.reworded(text) for e in epoch.earlier}
        self._rules = [
            (each, its_list)
            for each in epoch.earlier
            if (its_list := _list_for(each.epoch, listed, given)) is not None
            # One that would have refused promises nothing, unless it stands in for another.
            if not (lack_of_proof(each.epoch, texts[each.epoch], its_list) and each.counts_anyone)
        ]
        panels = {e.rescored: (texts[e.epoch], its) for e, its in self._rules if e.rescored}
        self._asides = {each: fanout.ask_aside(each, *panels[each], stay) for each in panels}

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
        return [self._input(*each, silent) for each in self._rules]

    def _input(self, earlier: EarlierRule, listed: list[str], silent: set[str]) -> BridgedInput:
        aside = self._asides[earlier.rescored] if earlier.rescored else None
        again, id = (aside.replies(), aside.question.id) if aside else ({}, 0)
        replies = {name: reply for name, reply in again.items() if name not in silent}
        cohort = earlier.epoch.rule.place_for(self._texts[earlier.epoch], listed)
        advice = earlier.epoch.rule.at(cohort).advice(self._texts[earlier.epoch], listed)
        own_list = [] if earlier.heirs.are_the_same else listed
        return BridgedInput(earlier.epoch.record.number, replies, advice, cohort, own_list, id)


def _list_for(earlier: PreparedEpoch, listed: list[str], given: Given | None) -> list[str] | None:
    """What that epoch would have asked the nodes to score, or None if it is no question of its."""
    if earlier.calibration.catalogue:
        return []
    if listed or not given:
        return listed or None
    try:
        choices = choices_in(earlier, given)
    except HubRefusal:
        return None
    return None if identifiers_in("", choices.unnumbered) else choices.asked


def list_of(earlier: EarlierRule, given: BridgedInput, listed: list[str]) -> list[str]:
    """What that rule's nodes scored, if the bridge's scored `listed`."""
    return listed if earlier.heirs.are_the_same else given.candidates


def rule_for(epoch: PreparedEpoch, given: BridgedInput) -> EarlierRule:
    """The earlier rule that this is an input to."""
    return next(each for each in epoch.earlier if each.epoch.record.number == given.epoch)


def widened(
    epoch: PreparedEpoch,
    own: tuple[Decision, NotExcluded],
    replies: Replies,
    listed: list[str],
    inputs: Sequence[BridgedInput],
) -> tuple[Decision, NotExcluded]:
    """The union of all the rules' sets. What only an earlier one keeps is a precaution."""
    decision, backed, candidates = own[0], dict(own[1]), epoch.panel.choices(listed)
    kept = {at for at, _ in decision.kept}
    firm = kept - decision.precautions
    for given in inputs:
        earlier = rule_for(epoch, given)
        rule = earlier.epoch.rule.at(given.cohort)
        its_replies, its_list = (
            earlier.replies(replies, given.replies),
            list_of(earlier, given, listed),
        )
        # Whole votes are sound however many are missing. But where a hub of 0.7.0 may have
        # answered, every replica must give and explain the set that it did.
        goes_on = earlier.counts_anyone and are_scored(epoch.record.cohorts)
        try:
            choices = earlier.epoch.panel.choices(its_list)
            its_set = rule.decision(its_replies, choices, given.advice, past_budget=goes_on).kept
            not_excluded = rule.not_excluded(
                its_replies, its_set, given.advice, past_budget=goes_on
            )
        except OverBudget:  # it can rule nothing out
            kept.update(range(candidates))
        else:
            kept |= earlier.heirs.of([at for at, _ in its_set], its_list, listed)
            for is_backed in True, False:
                its_own = [at for at, each in not_excluded if each == is_backed]
                heirs = earlier.heirs.of(its_own, its_list, listed)
                in_strata = heirs & epoch.as_not_excluded[False].keys()
                backed = dict.fromkeys(in_strata, is_backed) | backed
    if len(kept) > len(decision.kept):
        places, levels = gather(replies, [*kept, candidates])
        counted = levels.take(epoch.rule.table.unmuted, axis=0).tobytes()
        masks = np.isin(places, [*kept]), np.isin(places, [*firm])
        ranked = Verdict(places.tobytes(), counted, *masks).ranked(epoch.record.budget)
        decision = Decision(*ranked, False)
        if epoch.rule.guided:
            decision = decision.led_by([at for at, _ in own[0].kept])
    left = sorted(backed.keys() - kept, key=lambda at: (not backed[at], at))
    return decision._replace(exact=False), [(at, backed[at]) for at in left]
