"""As many nodes as there are spare places can still be cut off for each question."""

import numpy as np
import pytest

from tests.hub.test_cut_off import coverage_when_cut_off


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an ordinary stall")
def test_p1_sets_cover_when_a_few_of_the_best_informed_nodes_are_cut_off_for_each_question():
    assert coverage_when_cut_off(np.random.default_rng(0), cut=2, liars=3) >= 0.95
