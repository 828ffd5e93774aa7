"""Where an honest node is missing, liars can get a question refused and taken to another hub."""

import asyncio
from contextlib import suppress

import numpy as np

from concordance.client.errors import TooManyMissing
from concordance.epoch.record import Calibration
from concordance.epoch.rule import EpochRule
from concordance.hub.nodes.outcome import Panel
from concordance.lab.first_epoch import first_epoch
from concordance.wire import api
from concordance.wire.messages import Decline
from tests.client.scripted_hub import problem, scripted
from tests.hub.test_cut_off import CANDIDATES, question, through_the_wait

NAMES, LIARS, KNOWING, QUESTIONS = [f"node-{number}" for number in range(10)], 2, 7, 1_000


def hub_set(rule, panel, scored, absent, liars_decline):
    """Through a hub's wait and rule, or None if it refuses. The first nodes are the liars."""
    lie = Decline(1, "failed") if liars_decline else b""
    sent = enumerate([lie] * LIARS + list(scored.replies[LIARS:]))
    outcome = through_the_wait(panel, {seat: each for seat, each in sent if seat != absent})
    if not outcome.answerable:
        return None
    return [at for at, _ in rule.decision(outcome.counted, len(CANDIDATES)).kept]


def share_missed(liars_choose):
    """Each of three hubs lacks another honest node. A refused question is not a miss."""
    dice = np.random.default_rng(0)
    cases = [question(dice, len(NAMES), KNOWING)[0] for _ in range(2_000 + QUESTIONS)]
    calibration = Calibration(tuple(cases[QUESTIONS:]))
    record = first_epoch(calibration, LIARS)
    terms = (EpochRule(record, calibration), Panel(1, NAMES, [""] * 10, LIARS, 400))
    absents = range(LIARS, LIARS + 3)

    def hub_without(absent):
        async def reply(body):
            case = cases[int(body["question"])]
            misses = [
                a for a in absents if case.asked.answer not in hub_set(*terms, case, a, False)
            ]
            kept = hub_set(*terms, case, absent, liars_choose and misses and absent not in misses)
            if kept is None:
                return problem("too_many_missing")
            answers = [api.KeptCandidate(CANDIDATES[at], 0.0) for at in kept]
            return api.Answer("id", 1, 0.95, True, answers, [NAMES[absent]], [])

        return reply

    async def run():
        missed = 0
        async with scripted() as (client, hubs):
            for hub, absent in zip(hubs, absents, strict=True):
                hub.reply = hub_without(absent)
            for number, case in enumerate(cases[:QUESTIONS]):
                with suppress(TooManyMissing):
                    kept = (await client.ask(str(number), CANDIDATES)).answers
                    missed += CANDIDATES[case.asked.answer] not in [each.text for each in kept]
        return missed / QUESTIONS

    return asyncio.run(run())


def test_p6_liars_that_force_retries_cannot_choose_among_the_hubs_sets():
    assert share_missed(liars_choose=True) <= 0.05
