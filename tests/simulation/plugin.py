"""A pytest plug-in that runs each test marked `simulated` on the simulated machine.

That takes an interpreter of its own, which is given the one test. Its fixtures are made there.
"""

import subprocess
import sys
from contextlib import ExitStack
from functools import partial

import pytest

from tests.simulation import machine


def pytest_configure(config):
    config.addinivalue_line("markers", "simulated: runs on a virtual clock, network and disks")


def pytest_itemcollected(item):
    if item.get_closest_marker("simulated") and not machine.is_on:
        item.setup, item.runtest = tuple, partial(run_inside, item.nodeid, item.config.rootpath)


def run_inside(test, root):
    command = [sys.executable, "-m", "tests.simulation.inside", test]
    done = subprocess.run(command, cwd=root, capture_output=True, text=True)
    if done.returncode:
        pytest.fail(f"{done.stdout}{done.stderr}\nTo repeat it: {' '.join(command)}", pytrace=False)


@pytest.fixture
def make_consortium(tmp_path_factory, small_workload):
    """Starts uncalibrated consortia. Keywords are `Recipe`'s fields."""
    assert machine.is_on, "mark the test `simulated`"
    from tests.simulation.consortium import Consortium

    with ExitStack() as stack:

        def make(workload=small_workload, **recipe):
            folder = tmp_path_factory.mktemp("consortium")
            return stack.enter_context(Consortium(folder, workload, **recipe)).up()

        yield make


@pytest.fixture
def consortium(make_consortium):
    """3 hubs and 7 hospitals with a budget of 2, calibrated with a catalogue."""
    consortium = make_consortium()
    consortium.first_epoch()
    return consortium
