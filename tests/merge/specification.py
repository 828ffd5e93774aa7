"""The rule by brute force. Whatever the fast code does, it must give these answers."""

from itertools import combinations

import numpy as np


def keep(calibration, support, budget, rank, missing=(), strict=False):
    calibration, support = np.array(calibration, int), np.array(support, int)
    support[list(missing)] = 1024 if strict else 0
    replied = [node for node in range(len(support)) if node not in missing]
    kept = np.zeros(support.shape[1], bool)
    for size in range(len(support) - budget, len(replied) + 1):
        for chosen in combinations(replied, size):
            group = [*chosen, *missing] if strict else list(chosen)
            cutoff = np.sort(calibration[group].sum(axis=0))[rank - 1]
            kept |= support[group].sum(axis=0) >= cutoff
    return kept


def keep_with_spare(
    calibration, support, budget, rank, spare, absent, unfinished, quarantined, cap=1024
):
    calibration, support = (np.minimum(np.array(e, int), cap) for e in (calibration, support))
    support[list(unfinished)] = cap
    counted = [node for node in range(len(support)) if node not in [*absent, *quarantined]]
    kept = np.zeros(support.shape[1], bool)
    for size in range(len(support) - budget - min(spare, len(absent)), len(counted) + 1):
        for group in map(list, combinations(counted, size)):
            cutoff = np.sort(calibration[group].sum(axis=0))[rank - 1]
            kept |= support[group].sum(axis=0) >= cutoff
    return kept
