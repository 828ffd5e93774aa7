import subprocess
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from concordance import scale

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


def test_scaling_loads_no_numpy():
    code = "import sys; from concordance import scale; sys.exit('numpy' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0
