"""What the groups' means of age and sex give a snooper who reads them outright.

It also knows each condition's true means, and each group's size. It is a simulation of traits.py,
with a made-up general hospital's sizes of groups. Chance is 20%.
"""

import numpy as np

dice, TRIES = np.random.default_rng(0), 200_000
weights = np.exp(dice.normal(0, 1.6, 1000))
for patients in 2_500, 25_000, 250_000:
    sizes = dice.poisson(patients * weights / weights.sum())
    sizes = dice.choice(sizes[sizes >= 5], (TRIES, 5))
    counted, scores = np.minimum(0.75 * sizes, 400), 0
    is_in = (np.arange(5) == 0) * (dice.random((TRIES, 1)) < counted / sizes)
    # In units of the spread within a condition. The target is from another, so lies further off.
    for hospital, target in (1.27, 1.6), (1.06, 1.1):
        own = dice.normal(0, target, (TRIES, 5))
        means = dice.normal(0, counted**-0.5) + is_in * own / counted
        step = 2 * hospital / np.sqrt(counted)
        offset = dice.random(own.shape) * step
        shown = step * np.floor((means + offset) / step + dice.random(own.shape)) - offset
        variance, shift = 1 / counted + step**2 / 6, own / sizes
        scores += (sizes >= 20) * (shown * shift - shift**2 / 2) / variance
    guesses = (scores + dice.normal(0, 1e-9, scores.shape)).argmax(axis=1)
    print(f"{patients:,} patients: {np.mean(guesses == 0):.1%}")
