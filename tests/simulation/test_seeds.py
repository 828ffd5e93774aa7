"""Fixed seeds of the random story. Every seed must pass, so a failure here is a bug."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.simulation.plugin import run_module

pytestmark = pytest.mark.long


def told(seed):
    status, output = run_module("tests.simulation", seed)
    assert not status, f"{output}\nTo repeat it: python -m tests.simulation {seed} --keep DIR"
    return next(line for line in output.splitlines() if line.startswith(f"seed {seed} passed"))


@pytest.mark.parametrize("seed", [1, 2, 3, 1001])  # in the last, replicas vote in views
def test_every_promise_is_kept(seed):
    told(seed)


def test_a_seed_repeats_its_trace():
    with ThreadPoolExecutor(2) as threads:
        first, second = threads.map(told, [4, 4])
    assert first == second
