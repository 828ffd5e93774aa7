"""Coverage when the lowest scores go unconfirmed, with and without paying for them.

Scores are uniform, so a cutoff is its own miss rate.
"""

import numpy as np

from concordance.merge.rank import rank

SAMPLED = 2_500

dice = np.random.default_rng(0)
for unconfirmed in 0, 25, 50, 75, 100:
    known = np.sort(dice.random((4_000, SAMPLED)), axis=1)[:, unconfirmed:]
    ranks = {"unpaid": rank(SAMPLED - unconfirmed), "paid": rank(SAMPLED) - unconfirmed}
    for name, at in ranks.items():
        if at > 0:
            missed = known[:, at - 1]
            print(
                unconfirmed, name, at, f"{1 - missed.mean():.1%}", f"{(missed > 0.05).mean():.1%}"
            )
