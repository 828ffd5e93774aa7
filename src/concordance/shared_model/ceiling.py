"""How high each condition's bar may be, if liars are to take little from those of their choice.

Where few hospitals know a condition, liars can hold much of what is known of it, and the cases may
never show their lie. That does most harm where the model is sure of itself, since the bar is then
high. But sets are then small too, so there is room to give such conditions a lower bar.
"""

import numpy as np

from concordance.shared_model.features import Floats
from concordance.shared_model.pool import Pool

_MISSED = 0.035  # about the share of the answers that a bar leaves out
_ROOM = 5  # the mean size that sets may grow to
_DEPTH = 20  # in log chances, for a share of 1 beyond that of the seats
_MOST_LOWERED = np.linspace(6, 0, 25)  # no bar saves a condition that only the liars know


def ceilings_for(logs: Floats, pool: Pool) -> Floats:
    """Log chances, given those for the teaching cases. 0 leaves a condition's bar as it is."""
    counted = np.sort(pool.counted, axis=0)[::-1]
    shares = counted[: pool.budget].sum(axis=0) / counted.sum(axis=0).clip(1e-9)
    excess: Floats = (shares - pool.budget / len(counted)).clip(0)
    if not len(logs):
        return np.zeros_like(excess)
    rising = np.sort(logs, axis=None)
    usual = rising[np.exp(rising, dtype=float).cumsum().searchsorted(_MISSED * len(logs))]
    for most in _MOST_LOWERED:
        ceilings: Floats = (usual - (_DEPTH * excess).clip(max=most)).astype(np.float32)
        if np.count_nonzero(logs >= ceilings) <= _ROOM * len(logs):
            break
    ceilings[ceilings >= usual] = 0
    return ceilings
