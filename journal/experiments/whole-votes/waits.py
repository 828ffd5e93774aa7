"""A hub's real fan-out on a simulated clock, while 1 to 3 of 40 nodes are paused at every moment.

    python journal/experiments/whole-votes/waits.py

It runs with this release or 0.4.0 installed, on the same schedule. The size bound is useful.
"""

import heapq
import itertools
import math
import random
from types import SimpleNamespace

import msgspec
import numpy as np

from concordance.hub.nodes import fanout
from concordance.hub.nodes.outcome import Panel
from concordance.wire import messages

IS_OLD = hasattr(messages, "Receipt")
Report = messages.Receipt if IS_OLD else messages.LoadReport
NAMES, SECONDS, RATE_PER_S = [f"n{seat}" for seat in range(40)], 60, 100
# Each seat's round trip, and a scorer's median time, in seconds.
CASES = {
    "one site": (lambda seat: 0.001, 0.001),
    "5 to 80 ms apart": (lambda seat: (0.005, 0.02, 0.045, 0.08)[seat % 4], 0.001),
    "all 50 ms away": (lambda seat: 0.05, 0.001),
    "plug-ins of 60 ms": (lambda seat: 0.001, 0.06),
}


def pauses(seed):
    """By seat, as benchmarks/stalls.py makes them."""
    found = [[] for _ in NAMES]
    for lane in range(3):
        dice, at_s = random.Random(3 * seed + lane), 2.0
        while at_s < SECONDS:
            seat = dice.choice(range(lane, 40, 3)) if not lane or dice.random() < 0.5 else None
            until_s = at_s + math.exp(dice.uniform(math.log(0.05), math.log(2)))
            if seat is not None:
                found[seat].append((at_s, until_s))
            at_s = until_s
    return found


class World:
    def __init__(self, distance_s, scoring_s, seed):
        self.now_s, self.events, self.order, self.outcomes = 0.0, [], itertools.count(), []
        self.distance_s, self.scoring_s, self.pauses = distance_s, scoring_s, pauses(seed)
        self.dice = random.Random(seed)
        fanout.time = SimpleNamespace(monotonic=lambda: self.now_s, time=lambda: self.now_s)
        fanout.asyncio = SimpleNamespace(get_running_loop=lambda: self)
        by_name = {name: self.link(seat) for seat, name in enumerate(NAMES)}
        self.links = SimpleNamespace(
            present=lambda panel: by_name,
            being_checked=lambda *_: frozenset(),
            without_plugin=set(NAMES) if scoring_s < 0.01 else set(),
            distrusted=frozenset(),
            quarantined=frozenset(),
        )
        doubts = [fanout.Doubts(lambda names: None)] if IS_OLD else []
        self.hub = fanout.Fanout(self.links, *doubts)
        slack = {"spare" if IS_OLD else "slack": 3}
        self.panel = Panel(1, NAMES, [""] * 40, 8, 400, has_useful_bound=True, **slack)

    def call_later(self, delay_s, call, *arguments):
        event = [self.now_s + delay_s, next(self.order), lambda: call(*arguments)]
        heapq.heappush(self.events, event)
        return SimpleNamespace(cancel=lambda: event.__setitem__(2, lambda: None))

    def call_soon(self, call, *arguments):
        return self.call_later(0, call, *arguments)

    def create_future(self):
        return SimpleNamespace(cancelled=lambda: False, set_result=self.outcomes.append)

    def awake_s(self, seat, at_s):
        return next((end for start, end in self.pauses[seat] if start <= at_s < end), at_s)

    def link(self, seat):
        def say(at_s, message):
            delay_s = at_s + self.distance_s(seat) / 2 - self.now_s
            self.call_later(delay_s, self.links.on_messages, NAMES[seat], [message])

        def send_now(message):
            woken_s = self.distance_s(seat) / 2 + self.dice.expovariate(1 / 0.0005)
            read_s = self.awake_s(seat, self.now_s + woken_s)
            if type(message) is messages.Probe:
                return say(read_s, Report(message.number))
            is_expired, call_us = read_s > self.now_s + 0.4, int(self.scoring_s * 1e6)
            capacity = messages.Capacity(6, 64, call_us, *[True][IS_OLD:]) if is_plugin else None
            if number := message.receipt if IS_OLD else message.report:
                say(read_s, Report(number, "expired" if is_expired else "taken", capacity))
            for each in msgspec.msgpack.decode(message.questions, type=list[messages.Question]):
                done_s = read_s + self.scoring_s * self.dice.lognormvariate(0, 0.2)
                if not is_expired:
                    say(self.awake_s(seat, done_s), messages.Reply(each.id, True, bytes(2)))
            return None

        is_plugin = self.scoring_s >= 0.01
        channel = SimpleNamespace(send_now=send_now, allow=lambda *_: None)
        return SimpleNamespace(channel=channel, runs_plugin=is_plugin)

    def run(self):
        for number in range(SECONDS * RATE_PER_S):
            self.call_later(number / RATE_PER_S, self.hub.ask, self.panel, "why", ["x"])
        while self.events:
            self.now_s, _, call = heapq.heappop(self.events)
            call()
        return self.outcomes


for label, case in CASES.items():
    outcomes = [each for seed in range(3) for each in World(*case, seed).run()]
    waits_ms = [each.answer_ms if each.answerable else math.inf for each in outcomes]
    counted = (each.responses.replies if IS_OLD else each.counted for each in outcomes)
    missing = np.mean([each.count(None) for each in counted])
    quantiles = np.quantile(waits_ms, (0.5, 0.99, 0.999), method="inverted_cdf").round(1)
    print(
        f"{label}: mean {np.mean(waits_ms):.1f}, p50 p99 p99.9 {quantiles}, missing {missing:.2f}"
    )
