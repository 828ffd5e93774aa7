"""A Python plug-in that computes in many threads makes every call late under load."""

import asyncio
import time

import pytest

from tests.node.test_computing_scorers import Node, compute

CALL_S, BURST = 0.1, 32
SHARES_THE_GIL = pytest.mark.xfail(raises=AssertionError, reason="all calls run by turns")


@pytest.mark.parametrize("concurrency", [1, pytest.param(32, marks=SHARES_THE_GIL)])
def test_a_plug_in_that_computes_finishes_the_first_of_a_burst_in_time(concurrency):
    """By the processor's clock, so that a busy machine changes nothing."""
    ended_s = []

    def score(question, candidates):
        if question == "wait":
            time.sleep(CALL_S)
            return [1]
        weights = compute(CALL_S)
        ended_s.append(time.process_time())
        return weights

    async def run():
        node = Node(score, concurrency)
        await node.ask("wait", concurrency)  # so that the threads have started
        await node.ask("why")
        await node.ask("why", BURST)

    asyncio.run(run())
    in_half_the_time = sum(each - ended_s[0] < CALL_S * BURST / 2 for each in ended_s[1:])
    assert in_half_the_time >= BURST / 4
