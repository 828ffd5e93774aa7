"""Planes, tables and the readers of replies, against brute force on random input."""

import time
from itertools import combinations

import numpy as np

from concordance.hub.nodes.outcome import Panel
from concordance.merge.levels import FULL_REACH, entries, reply_of, reply_to
from concordance.merge.ramps import capped, sloped
from concordance.merge.rule import Rule
from concordance.merge.verdict import Judge

dice, until = np.random.default_rng(0), time.monotonic() + 20
rules = sets = lacking = inexact = 0
while time.monotonic() < until:
    nodes, cases = dice.integers(4, 13), dice.integers(140, 300)
    budget, rank = int(dice.integers(0, (nodes - 1) // 3 + 1)), int(dice.integers(1, 15))
    ramp = (capped(1.0), capped(1 / 8), capped(1 / 512), sloped(60, 8))[dice.integers(4)]
    skill, knows = dice.uniform(0, 6, nodes), dice.random((nodes, 30)) < dice.uniform(0.3, 1)

    def ask(answer, nodes=nodes, skill=skill, knows=knows):
        logs = dice.normal(0, 2, (nodes, 30))
        logs[:, answer] += skill
        return [reply_to(range(30), each.tolist()) for each in np.exp(logs) * knows + 1e-9]

    def cast(replies, ramp=ramp):
        levels = [dict(entries(each)) for each in replies]
        table = dict(enumerate(ramp))
        return np.array([[table.get(e.get(at), 0) for at in range(30)] for e in levels], np.uint16)

    answers = np.array([cast(ask(at))[:, at] for at in dice.integers(30, size=cases)]).T
    muted = dice.permutation(nodes)[: dice.integers(budget + 1)].tolist()
    live = [each for each in range(nodes) if each not in muted]
    sizes = range(len(live) - budget, len(live) + 1)
    groups = np.array([np.isin(range(nodes), e) for n in sizes for e in combinations(live, n)], int)
    cutoffs = np.sort(groups @ answers)[:, [rank - 1]]
    for table in (True, False):
        judge = Judge(Rule(answers, budget=budget, rank=rank, muted=muted, table=table), ramp)
        rules += 1
        for answer in range(30):
            votes = cast(replies := ask(answer))
            sent = [reply_of(e for e in entries(each) if e[1] < len(ramp)) for each in replies]
            for seat in dice.permutation(nodes)[: dice.integers(budget + 1)]:
                sent[seat], votes[seat] = None, 1024
            plain = {*np.flatnonzero((groups @ votes >= cutoffs).any(axis=0))}
            kept = dict(judge.verdict(sent, 30).ranked(budget)[0]).keys()
            sets, lacking = sets + 1, lacking + (not plain <= kept)
            inexact += table and plain != kept
print(f"{rules} rules, {sets} sets: {lacking} lack a candidate, {inexact} of a table differ")

taken = bad = 0
for is_open in (False, True):
    panel = Panel(1, ["old", "new"], ["", ""], 0, 100, reaches=[0, FULL_REACH])
    panel.catalogue_digest = b"x" * is_open
    for _ in range(100_000):
        sent = bytes(
            dice.choice([0, 0, 0, 1, 2, 9, 29, 30, 159, 160, 255], dice.integers(13)).tolist()
        )
        if (reply := panel.read(dice.integers(2), sent, 30)) is not None:
            places = [place for place, _ in entries(reply)]
            total = sum(2 ** (-level / 8) for _, level in entries(reply))
            taken += 1
            bad += places != sorted({*places} & {*range(30)}) or total > 1.001
print(f"200,000 random replies: {taken} taken, {bad} of them malformed")
