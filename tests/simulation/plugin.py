"""A pytest plug-in that runs each test marked `simulated` on the simulated machine.

That takes an interpreter of its own, which is given the one test. Its fixtures are made there.

A test whose verdict depends on the host's speed is marked `speed_bound`, with a bug of plants.py
that it finds both here and on real processes. It is simulated too, except with `--for-real`.
"""

import os
import subprocess
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from tests.known_issues.showing import Shown
from tests.simulation import machine
from tests.simulation.plants import PLANTS

INSIDE = "tests.simulation.inside"
_LIMIT_S = 4200  # of real time


def pytest_addoption(parser):
    parser.addoption("--for-real", action="store_true", help="don't simulate `speed_bound` tests")


def pytest_configure(config):
    config.addinivalue_line("markers", "speed_bound(plant): simulated, except with --for-real")
    config.addinivalue_line("markers", "simulated: runs on a virtual clock, network and disks")


def pytest_itemcollected(item):
    if bound := item.get_closest_marker("speed_bound"):
        assert bound.args[0] in PLANTS, f"{item.name} names no plant"
        if not item.config.getoption("for_real"):
            item.add_marker(pytest.mark.simulated)
    if item.get_closest_marker("simulated") and not machine.is_on:
        item.setup, item.runtest = tuple, partial(must_pass, item.nodeid)
        item.add_marker(pytest.mark.timeout(0))  # `run_module` has the limit


def pytest_runtest_setup(item):
    if machine.is_on:
        from tests.simulation.machine.scheduler import world

        world.pauses_between_writes = bool(item.get_closest_marker("speed_bound"))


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
    if f"{Shown.__module__}.{Shown.__name__}: " in output and "\nERROR " not in output:
        raise Shown(output)  # a known issue's fault, and no other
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
