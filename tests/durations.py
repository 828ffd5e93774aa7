"""How long each slow test took on a quiet machine. The figures only choose its lane and its turn.

`make test-all ARGS=--record-durations` writes them again. A test that is not listed counts as fast.
"""

import fcntl
import json
from collections import Counter
from pathlib import Path

_FILE = Path(__file__).with_suffix(".json")
_LEAST_S = 0.6


def name_of(node_id):
    """Without its parameters or its group, so all of a test's cases share one figure."""
    return node_id.partition("[")[0].partition("@")[0].removeprefix("tests/")


def recorded():
    """The mean seconds for one case of each slow test."""
    return json.loads(_FILE.read_text())


class Recorder:
    """A pytest plug-in. Runs that go side by side each replace their own tests' figures."""

    def __init__(self):
        self._seconds, self._cases = Counter(), Counter()

    def pytest_runtest_logreport(self, report):
        self._seconds[name_of(report.nodeid)] += report.duration
        self._cases[name_of(report.nodeid)] += report.when == "setup"

    def pytest_sessionfinish(self):
        means = {name: round(self._seconds[name] / cases, 1) for name, cases in self._cases.items()}
        with _FILE.open("r+") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            every = sorted((json.load(file) | means).items())
            slow = {name: each for name, each in every if each >= _LEAST_S and _exists(name)}
            file.seek(0)
            file.write(json.dumps(slow, indent=0) + "\n")
            file.truncate()


def _exists(name):
    path, *_, function = name.split("::")
    return (file := _FILE.parent / path).exists() and f"def {function}(" in file.read_text()
