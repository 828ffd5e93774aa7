"""What the best flood can do, by asking the rule for the price of every candidate."""

import numpy as np


def largest_set(merger, support, liars, vote, answer):
    """Its size, if the liars all buy the cheapest wrong candidates, and give `answer` nothing."""
    support = support.clip(max=vote)
    low, high = np.full(support.shape[1], -1), np.full(support.shape[1], vote + 1)
    while (high - low > 1).any():
        support[liars] = middle = (low + high + 1) // 2
        kept = merger.keep(support)
        low, high = np.where(kept, low, middle), np.where(kept, middle, high)
    wrong = np.sort(np.delete(high, answer))
    return (wrong[wrong <= vote].cumsum() <= 1024).sum() + (high[answer] == 0)
