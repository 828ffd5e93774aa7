"""How far a model trusts each kind of evidence.

The *blend* has a number for each `Kind` of evidence and each *trait* of a condition. A condition's
gains are its traits times the blend.

It is the same in every hospital. A blend fitted to patients would show how well their notes match
their own conditions' names, and an admin who chooses those names could read a diagnosis from it.
"""

import numpy as np

from concordance.node.search.arithmetic import Floats, log
from concordance.node.search.model import Kind

_FEW = 20, 200  # patients: each gives a trait that is 1/2 at so many
_PREVALENCE = 0.92
# A row for each trait: every condition, being rare, being uncommon, and being unknown.
# journal/bugs/fixed-blend-filled-sets.md says how these were chosen.
_BLEND = np.array(
    [
        [0.16, 0.98, -0.12, 0.14, 0, 0],
        [0.36, -0.42, 0.25, -0.04, 1.55, 3.39],
        [0.12, -0.38, 0.37, -0.02, 0.28, 1.07],
        [-0.11, 0, 0.13, -0.02, -1.75, 0.86],
    ]
)


def gains_of(patients: Floats, floor: int) -> Floats:
    """A row for each `Kind`. An unknown condition has 0 patients, taken as a third of the floor."""
    scarcities = [few / (few + patients) for few in _FEW]
    traits = np.stack([np.ones(len(patients)), *scarcities, patients == 0])
    gains: Floats = (_BLEND[:, :, None] * traits[:, None]).sum(axis=0)
    gains[Kind.CONSTANT] += _PREVALENCE * log(np.maximum(patients, floor / 3))
    return gains
