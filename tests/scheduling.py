"""A pytest plug-in. With `--share-cores`, a test starts once the cores that it needs are free.

A large test has cores of its own. All others share the rest, and the longest start first. When no
large test is left, they get its cores too. A failure is printed as it happens.
"""

import math
import os
from collections import deque
from dataclasses import dataclass, field

import pytest

from tests import durations
from tests.lanes import LANE

# Forty nodes keep about 7 cores busy, and twice as many if the machine's host is slow.
CORES_OF = {"large": 14, "small": 2, "computing": 1, "quick": 1}
_UNLISTED_S = 0.1


def pytest_addoption(parser):
    parser.addoption("--share-cores", action="store_true", help="as tests/scheduling.py describes")


@pytest.hookimpl(wrapper=True)  # before xdist reads its options
def pytest_cmdline_main(config):
    if config.getoption("share_cores"):
        if hasattr(config, "workerinput"):
            config.option.loadgroup = True
            config.pluginmanager.register(_Worker())
        else:
            config.option.numprocesses = len(os.sched_getaffinity(0))
            config.option.dist = "loadgroup"
            config.pluginmanager.register(_Controller(config))
    return (yield)


class _Rest(pytest.Item):
    """An xdist worker starts a test only once it has been given the next. This is that next."""

    def runtest(self):
        raise AssertionError("it is never run")


class _Worker:
    @pytest.hookimpl(tryfirst=True)
    def pytest_collection_finish(self, session):
        for item in session.items:  # a group's name is all that xdist tells the scheduler
            item.add_marker(pytest.mark.xdist_group(f" {item.stash[LANE]} "))
        session.items.append(_Rest.from_parent(session, name="rest"))

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtest_protocol(self, item):
        return isinstance(item, _Rest) or None


class _Controller:
    def __init__(self, config):
        self._config = config

    @pytest.hookimpl(wrapper=True)
    def pytest_runtestloop(self, session):
        result = yield
        session.testscollected -= 1  # the rest
        return result

    def pytest_xdist_make_scheduler(self, config):
        return Scheduler(sorted(os.sched_getaffinity(0)), config.option.numprocesses, _pin)

    def pytest_runtest_logreport(self, report):
        if report.failed:
            terminal = self._config.pluginmanager.getplugin("terminalreporter")
            terminal.write_line(f"\nFailed: {report.nodeid}\n{report.longreprtext}")


def _pin(worker, cores):
    os.sched_setaffinity(worker.gateway._rinfo().pid, cores)


@dataclass
class _Turn:
    """The tests that one worker is handed at a time."""

    lane: str
    tests: list[int] = field(default_factory=list)
    seconds: float = 0
    own_cores: list[int] | None = None


def _turns(ids, groups):
    """The longest first. A file's fast tests go together, since each turn has a price."""
    recorded, turns = durations.recorded(), {}
    for index, (test, group) in enumerate(zip(ids, groups, strict=True)):
        _, lane, shared = group.split(" ", 2)
        seconds = recorded.get(durations.name_of(test), _UNLISTED_S)
        together = shared or (test.partition("::")[0] if lane == "quick" else index)
        turn = turns.setdefault((lane, together), _Turn(lane))
        turn.tests.append(index)
        turn.seconds += seconds
    return sorted(turns.values(), key=lambda turn: -turn.seconds)


class Scheduler:
    """Its public methods are those that xdist calls."""

    def __init__(self, cores, workers, pin):
        self._shared, self._workers, self._pin = cores, workers, pin
        self._ids, self._is_planned = None, False
        self._large, self._others, self._free_tracks = deque(), deque(), []
        self._running, self._last_lane = {}, {}
        self.nodes = []

    @property
    def collection_is_completed(self):
        return self._is_planned or len(self._last_lane) >= self._workers

    @property
    def has_pending(self):
        return bool(self._large or self._others or self._running)

    @property
    def tests_finished(self):
        return self._is_planned and not self.has_pending

    def add_node(self, node):
        self.nodes.append(node)

    def add_node_collection(self, node, collection, group_names):
        assert self._ids in (None, collection[:-1]), "the workers collected different tests"
        self._ids, self._groups, self._last_lane[node] = collection[:-1], group_names[:-1], None

    def mark_test_complete(self, node, item_index, duration=0):
        if item_index < len(self._ids):
            self._running[node].tests.remove(item_index)
            if not self._running[node].tests:
                self._end_turn(node)

    def remove_node(self, node):
        """Gives the test that it died in. The rest of its turn goes to another."""
        self.nodes.remove(node)
        self._last_lane.pop(node, None)
        if not (turn := self._running.get(node)):
            return None
        fatal = self._ids[turn.tests.pop(0)]
        if turn.tests:
            (self._large if turn.lane == "large" else self._others).appendleft(turn)
        self._end_turn(node)
        return fatal

    def schedule(self):
        if not self._is_planned:
            self._plan()
        while self._free_tracks and not self._large:
            self._shared = self._shared + self._free_tracks.pop()
        while self._free_tracks and self._large and self._idle():
            self._large[0].own_cores = self._free_tracks.pop()
            self._start(self._large.popleft())
        while self._others and self._idle() and self._has_room_for(self._others[0]):
            self._start(self._others.popleft())

    def _plan(self):
        """Sets aside the fewest cores with which the large tests don't end last."""
        turns, self._is_planned = _turns(self._ids, self._groups), True
        for turn in turns:
            (self._large if turn.lane == "large" else self._others).append(turn)
        if self._large:
            width = min(CORES_OF["large"], len(self._shared))
            whole_s = sum(turn.seconds * CORES_OF[turn.lane] for turn in turns) / len(self._shared)
            wanted = math.ceil(sum(turn.seconds for turn in self._large) / whole_s)
            for _ in range(min(wanted, len(self._shared) // width)):
                self._free_tracks.append(self._shared[:width])
                self._shared = self._shared[width:]

    def _has_room_for(self, turn):
        used = sum(CORES_OF[each.lane] for each in self._running.values() if not each.own_cores)
        return used + CORES_OF[turn.lane] <= len(self._shared) or (self._shared and not used)

    def _idle(self):
        return [
            node for node in self._last_lane if node not in self._running and not node.shutting_down
        ]

    def _start(self, turn):
        """On a worker that last ran this lane, if one is idle, since it has the fixtures."""
        order = {turn.lane: 0, None: 1}
        node = min(self._idle(), key=lambda each: order.get(self._last_lane[each], 2))
        self._running[node], self._last_lane[node] = turn, turn.lane
        self._pin(node, turn.own_cores or self._shared)
        node.send_runtest_some([*turn.tests, len(self._ids)])

    def _end_turn(self, node):
        if cores := self._running.pop(node).own_cores:
            self._free_tracks.append(cores)
        self.schedule()
