"""A pytest plug-in that runs each test marked `simulated` on the simulated machine.

That takes an interpreter of its own, which is given the one test. Its fixtures are made there.
"""

import os
import subprocess
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from tests.simulation import machine

INSIDE = "tests.simulation.inside"
_LIMIT_S = 1800  # of real time


def pytest_configure(config):
    config.addinivalue_line("markers", "simulated: runs on a virtual clock, network and disks")


def pytest_itemcollected(item):
    if item.get_closest_marker("simulated") and not machine.is_on:
        item.setup, item.runtest = tuple, partial(must_pass, item.nodeid)


def run_module(module, *arguments, **environment):
    """In an interpreter of its own. Gives its exit status, and all that it printed."""
    done = subprocess.run(
        [sys.executable, "-m", module, *map(str, arguments)],
        cwd=Path(__file__).parents[2],
        env=os.environ | machine.ENVIRONMENT | environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=_LIMIT_S,
    )
    return done.returncode, done.stdout


def must_pass(test):
    status, output = run_module(INSIDE, test)
    if status:
        pytest.fail(f"{output}\nTo repeat it: python -m {INSIDE} '{test}'", pytrace=False)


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
