"""How often one window of replays shows a shared fall, with 8 of 40 nodes lying either way."""

import math
from types import SimpleNamespace

import numpy as np

from concordance.hub.nodes.noise import NoiseWatch

dice = np.random.default_rng(1)
for name, share, fall, lie in (
    ("no drift, liars fall", 0, 0, 3),
    ("hardest 12.5% fall by 2, liars rise", 1, 2, -3),
    ("hardest 10% fall by 1, liars rise", 0.8, 1, -3),
    ("hardest 6% fall by 2, liars rise", 0.48, 2, -3),
):
    caught = 0
    for _ in range(500):
        counts = dice.binomial(64, 0.125, 32)
        falls = [
            (dice.normal(size=n) + fall * (dice.random(n) < share)).clip(-3, 3) for n in counts
        ]
        nodes = [SimpleNamespace(hard_falls=e.tolist()) for e in falls + [np.full(64, lie)] * 8]
        worst = max(nodes[:32], key=lambda e: sum(e.hard_falls) - len(e.hard_falls) / 2)
        caught += NoiseWatch.falls_with(worst, nodes, 8)
    print(name, caught / 500)
chances = (
    sum(math.comb(h, k) * 0.0062**k * 0.9938 ** (h - k) for k in range(4 + n // 16, h + 1))
    for n, h in ((n, n - n // 5) for n in range(5, 251))
)
print("the largest chance of a false count, for 5 to 250 nodes:", max(chances))
