"""Changes to the levels that a hub could make. None is served.

python -m journal.experiments.discount.offsets LEVELS
"""

import sys

import numpy as np

from journal.experiments.discount.harness import Scores

SET_ASIDE = 2500
scores = Scores(sys.argv[1])
known, heldout = scores.known, scores.heldout
chances = np.where(np.arange(256) < 160, 2.0 ** (np.arange(256) / -8), 0).astype(np.float32)


def by_condition(name, offsets, skipped=0):
    offsets = np.broadcast_to(offsets, (40, scores.conditions)).astype(np.float32)
    answers = (scores.answers + offsets[:, known.answers])[:, skipped:]
    columns = scores.columns + offsets[:, scores.places]
    scores.report(name, answers, columns, scores.later + offsets[:, heldout.answers])


for rank in (500, 414):
    mean, cutoff = chances[scores.columns].mean(0), np.sort(chances[scores.answers].mean(0))[rank]
    print(f"the mean chance at rank {rank}: {scores.weights @ (mean >= cutoff):.1f}")
by_condition("as served", 0)
by_condition("cases set aside", 0, SET_ASIDE)

levels = known.levels[:5000].clip(max=130)
median = np.median(levels, axis=1)
cases, places = (abs(median - 76) < 16).nonzero()
errors = levels[cases, :, places].T - median[cases, places]
by_condition("ideal, by node", -errors.mean(axis=1, keepdims=True))
sums = np.array([np.bincount(places, each, scores.conditions) for each in errors])
counts = np.bincount(places, minlength=scores.conditions)
by_condition("ideal, by node and condition", -sums / (counts + 3))

labels = np.bincount(known.answers[:SET_ASIDE], minlength=scores.conditions) + 1
mass = chances[known.levels[:SET_ASIDE]].sum(axis=0) + 1
by_condition("own chances against labels", 8 * np.log2(mass / labels), SET_ASIDE)
by_condition("favouring common conditions", -2 * np.log2(labels), SET_ASIDE)

for power in (0.8, 0.65, 0.5):
    early, late = (
        np.array([8 / power * np.log2((chances**power)[e.levels[:, n]].sum(1)) for n in range(40)])
        for e in (known, heldout)
    )
    columns = scores.columns + late[:, scores.questions]
    scores.report(f"chances ** {power}", scores.answers + early, columns, scores.later + late)
