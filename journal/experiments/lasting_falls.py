"""Could a hub catch a noisy node's small falls on a few cases, if it had endless replays?

It would then know each case's true mean, and be left with the error of the recorded replies. The
test counts the cases that are too far under their record. It is given the limits that catch the
most changed nodes while flagging at most 1 unchanged node in 100.
"""

import numpy as np

NODES, FALLEN, FALL = 4_000, 4, 2  # the last is in noises
dice = np.random.default_rng(0)

for cases in 300, 1_000:
    for tails in None, 3:
        for records in 1, 2:
            shape = records, NODES, cases
            draws = dice.standard_t(tails, shape) / 3**0.5 if tails else dice.normal(size=shape)
            unchanged = draws.mean(axis=0) / 2**0.5  # a noise is that of two replies' difference
            changed = unchanged + FALL * (np.arange(cases) < FALLEN)
            caught = max(
                (
                    (changed > far).sum(axis=1) > np.quantile((unchanged > far).sum(axis=1), 0.99)
                ).mean()
                for far in np.arange(0.5, 4, 0.05)
            )
            print(f"{cases} cases, tails {tails}, {records} on record: {caught:.0%} caught")
