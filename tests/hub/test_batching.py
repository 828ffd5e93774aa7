"""When questions reach a node, through the real fan-out on a simulated clock."""

import asyncio
import time
from collections import Counter
from random import Random

import pytest

from concordance.hub.nodes.outcome import Panel
from tests.epoch.clock import SimulatedLoop
from tests.hub.benches import NAMES, make_bench


@pytest.fixture
def offer(tmp_path, monkeypatch):
    """Asks for a second at each rate. Gives the longest wait and mean batch of the last half."""

    async def run(rates_per_s, names):
        now_s = asyncio.get_running_loop().time
        monkeypatch.setattr(time, "monotonic", now_s)
        bench, panel = make_bench(tmp_path), Panel(1, names, [""] * len(names), 1, 400)
        asked_s, arrived_s = {}, {}

        def support(question):
            arrived_s.setdefault(question.text, now_s())
            return b""

        for name in names:
            bench.connect(name, support)
        for second, rate_per_s in enumerate(rates_per_s):
            asked_s.clear()
            for number in range(rate_per_s):
                asked_s[text := f"{second} {number}"] = now_s()
                last = bench.fanout.ask(panel, text, ["x"])
                await asyncio.sleep(1 / rate_per_s)
        await last
        later = list(asked_s)[len(asked_s) // 2 :]
        sends = Counter(arrived_s[text] for text in later)
        return max(arrived_s[text] - asked_s[text] for text in later), len(later) / len(sends)

    def simulate(*rates_per_s, names=NAMES):
        with asyncio.Runner(loop_factory=lambda: SimulatedLoop(Random(0))) as runner:
            return runner.run(run(rates_per_s, names))

    return simulate


@pytest.mark.parametrize("rates_per_s", [(100,), (5_000, 100)])
def test_a_quiet_hub_sends_each_question_at_once(offer, rates_per_s):
    assert offer(*rates_per_s) == (pytest.approx(0, abs=1e-5), 1)


@pytest.mark.parametrize(("rate_per_s", "fewest"), [(800, 3), (5_000, 50)])
def test_a_busy_hub_sends_questions_together_and_holds_none_for_long(offer, rate_per_s, fewest):
    longest_wait_s, in_a_send = offer(100, rate_per_s)
    assert in_a_send >= fewest
    assert longest_wait_s < 0.025


def test_a_hub_with_many_nodes_sends_questions_together_at_a_lower_rate(offer):
    longest_wait_s, in_a_send = offer(100, names=[f"node-{number}" for number in range(220)])
    assert in_a_send >= 2.5
    assert longest_wait_s < 0.035
