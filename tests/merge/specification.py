"""The rules by brute force. Whatever the fast code does, it must give these answers."""

from itertools import combinations

import numpy as np


def keep(calibration, support, budget, rank, missing=()):
    """The plain rule."""
    calibration, support = np.array(calibration, int), np.array(support, int)
    replied = [node for node in range(len(support)) if node not in missing]
    kept = np.zeros(support.shape[1], bool)
    for size in range(len(support) - budget, len(replied) + 1):
        for group in map(list, combinations(replied, size)):
            cutoff = np.sort(calibration[group].sum(axis=0))[rank - 1]
            kept |= support[group].sum(axis=0) >= cutoff
    return kept


def served(calibration, support, budget, rank, missing=()):
    """The plain rule on votes, where each missing node has a whole one."""
    calibration, support = (np.array(e, int) for e in (calibration, support))
    support[list(missing)] = 1024
    return keep(calibration, support, budget, rank)
