"""A pytest plug-in that marks each test with its lane, by what it needs of the machine.

quick      Suits two cores. `make test` runs these. A few cluster tests ask to be among them.
computing  Starts no real cluster, but is marked `long` or is among the slow ones in durations.json.
small      Starts a small cluster or a browser.
large      Needs `LARGE_CORES` of its own, for 40 nodes or a flood. It must say so itself.
"""

import compileall
import gc
import sys
from collections import Counter

import pytest

import concordance
from concordance.merge.workers import usable_cores
from tests import durations

LARGE_CORES = 8
LANE = pytest.StashKey[str]()
_LONG_LIMIT_S = 1800
_OBJECTS_PER_COLLECTION = 20_000  # as in a node
_CLUSTER_FIXTURES = {"make_cluster", "make_rig", "shared_cluster"}
_CLUSTER_FOLDERS = {"end_to_end", "faults", "page"}


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help="in tests/durations.json")


def pytest_configure(config):
    # Tests start thousands of processes. Where none may cache its bytecode, each takes 2 s longer.
    sys.dont_write_bytecode = False
    gc.set_threshold(_OBJECTS_PER_COLLECTION)
    if not hasattr(config, "workerinput"):
        compileall.compile_dir(concordance.__path__[0], quiet=1)
        if config.getoption("record_durations"):
            config.pluginmanager.register(durations.Recorder())


@pytest.hookimpl(tryfirst=True)  # before `-m` and xdist read the marks
def pytest_collection_modifyitems(items):
    recorded = durations.recorded()
    seconds = {item: recorded.get(durations.name_of(item.nodeid), 0) for item in items}
    for item in items:
        item.add_marker(lane := _lane(item, is_slow=bool(seconds[item])))
        item.stash[LANE] = lane
        if item.get_closest_marker("long") and not item.get_closest_marker("simulated"):
            item.add_marker(pytest.mark.timeout(_LONG_LIMIT_S))
        if _shares_a_module_fixture(item):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}-{item.path.stem}"))
        if lane == "large" and usable_cores() < LARGE_CORES:
            item.add_marker(pytest.mark.skip(reason=f"needs {LARGE_CORES} cores"))
    # The longest start first, so that the workers end together. A group keeps its order.
    totals = Counter()
    for item in items:
        totals[_unit(item)] += seconds[item]
    items.sort(key=lambda item: (-totals[_unit(item)], item.path))


def pytest_collection_finish():
    gc.freeze()  # or each whole collection would walk thousands of tests


def _unit(item):
    """What one worker is handed at a time."""
    group = item.get_closest_marker("xdist_group")
    return group.args[0] if group else item


def _lane(item, is_slow):
    marks = {mark.name for mark in item.iter_markers()}
    if {"speed_bound", "simulated"} <= marks:
        return "computing"
    if "large" in marks:
        return "large"
    if "quick" in marks:
        return "quick"
    in_folder = item.path.parent.name in _CLUSTER_FOLDERS
    if "small" in marks or in_folder or _CLUSTER_FIXTURES & {*item.fixturenames}:
        return "small"
    return "computing" if is_slow or "long" in marks else "quick"


def _shares_a_module_fixture(item):
    """Such tests go to one worker, in order. The others go to whichever is free."""
    definitions = item._fixtureinfo.name2fixturedefs
    return any(
        found[-1].scope == "module" and not name.startswith("_")
        for name, found in definitions.items()
    )
