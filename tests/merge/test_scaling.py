import struct
import subprocess
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from concordance import scale
from concordance.merge.scaling import packed_support

seeded = settings(derandomize=True, deadline=None, database=None)


@seeded
@given(st.lists(st.floats(0, allow_infinity=False), min_size=1, max_size=60), st.randoms())
def test_p5_support_is_at_most_one_unit_and_ignores_order(weights, dice):
    order = dice.sample(range(len(weights)), len(weights))
    support = scale(weights)
    assert scale([weights[index] for index in order]) == [support[index] for index in order]
    assert 1024 - len(weights) <= sum(support) <= 1024 or not any(weights)


@seeded
@given(st.lists(st.integers(0, 10**6), min_size=1, max_size=60).filter(any))
def test_whole_weights_scale_to_the_exact_floor(weights):
    assert scale(weights) == [1024 * weight // sum(weights) for weight in weights]


def test_extreme_weights():
    assert scale([0, 0]) == [0, 0]
    assert scale([1.7e308, 1.7e308]) == scale([5e-324, 5e-324]) == [512, 512]
    assert scale(np.array([1, 3], np.float32)) == [256, 768]


@pytest.mark.parametrize("others", [[], [1.0], [1.7e308] * 2, [-1.7e308] * 2, [float("inf")]])
@pytest.mark.parametrize("bad", [float("nan"), float("inf"), float("-inf"), -5e-324])
def test_a_bad_weight_is_refused(others, bad):
    with pytest.raises(ValueError, match="finite and not negative"):
        scale([*others, bad])


def test_an_older_hub_gets_support_in_steps():
    assert packed_support([9, 2, 4], [1, 0, 2], step=3) == struct.pack("<4H", 4, 682, 9, 340)
    assert packed_support(None, [1, 2], step=8) == struct.pack("<2H", 336, 680)


@pytest.mark.parametrize(
    ("support", "rounded"),
    [(1, 1), (7, 7), (11, 11), (31, 31), (33, 32), (63, 62), (67, 64), (127, 124), (1023, 1016)],
)
def test_small_support_is_exact_and_steps_grow_from_there(support, rounded):
    assert packed_support(None, [support, 1024 - support], step=8)[:2] == struct.pack("<H", rounded)


def test_scaling_loads_no_numpy():
    code = "import sys; from concordance import scale; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
