"""What the best flood can do, by asking the rule for the price of every candidate."""

import numpy as np


def largest_set(merger, levels, liars, ramp, answer):
    """Its size, if the liars all buy the cheapest wrong candidates, and give `answer` nothing."""
    table = np.array([*ramp, 0])
    cast, prices = table.take(levels, mode="clip"), np.full(levels.shape[1], np.inf)
    for level, vote in enumerate(table):
        cast[liars] = vote
        prices[merger.keep(cast)] = 2 ** (-level / 8) if vote else 0
    return (np.sort(np.delete(prices, answer)).cumsum() <= 1).sum() + (prices[answer] == 0)
