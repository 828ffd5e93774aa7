"""Turns candidates' similarities to a question into their weights. weighing.h has the loops.

A *level* is the logarithm of a weight, in 64ths. A candidate's level comes from its similarity and
its prior, and its weight from its *shortfall*: how many levels it is below the best. None is zero.

A known candidate shares something with most questions by chance, and more with long ones. An
unknown one has little to share, so it is credited with about the known ones' mean. The credit has a
limit, since in a short list that mean may come from true matches.
"""

import struct

import numpy as np

from concordance.node.search.profiles import ConditionProfile
from concordance.node.search.vectors import ENTRY

_SHARPNESS = 20.0  # a similarity higher by 1 multiplies the weight by e to this power
_MOST_CREDIT = 77  # in levels, which is a similarity of 0.06

_LEVELS_PER_E = 64
_WEIGHT_OF_SHORTFALL = np.cumprod([1.0] + [1 - 1 / _LEVELS_PER_E] * 40 * _LEVELS_PER_E)
SCALE = _SHARPNESS * _LEVELS_PER_E, _MOST_CREDIT, _WEIGHT_OF_SHORTFALL.tobytes()

# As in weighing.h.
_PRIOR = struct.Struct("=dII")
_ENTRY = np.dtype([("feature", np.uint64), ("weight", np.float32)])


def packed_prior(profile: ConditionProfile, place: int = 0) -> bytes:
    """A candidate's level before any question is read, whether it is unknown, and its place."""
    return _PRIOR.pack(profile.log_prior * _LEVELS_PER_E, not profile.is_known, place)


def packed_profile(profile: ConditionProfile) -> bytes:
    """What `weigh_list` takes for one candidate."""
    entries = np.frombuffer(profile.vector, ENTRY)
    tags = (entries["feature"] ^ entries["feature"] >> np.uint64(40)).astype(np.uint16)
    return b"".join([packed_prior(profile), tags.tobytes(), entries.astype(_ENTRY).tobytes()])
