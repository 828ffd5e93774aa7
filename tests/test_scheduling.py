"""Every test runs once, with the room that its lane has, and a failure fails the run."""

import os
import random
import subprocess
import sys
from pathlib import Path

import pytest

from tests.scheduling import CORES_OF, Scheduler


class Worker:
    shutting_down = False

    def __init__(self):
        self.tests, self.cores = [], None

    def send_runtest_some(self, tests):
        self.tests += tests[:-1]


@pytest.mark.parametrize("cores", [1, 2, 8, 18, 32, 64])
def test_each_test_runs_once_and_no_core_is_given_twice_or_left_idle(cores):
    draw, workers = random.Random(cores), [Worker() for _ in range(cores)]
    lanes = draw.choices(list(CORES_OF), [1, 5, 5, 5], k=400)
    ids = [f"tests/{index % 50}.py::test_{index}" for index in range(len(lanes))]
    scheduler = Scheduler(list(range(cores)), cores, lambda each, to: setattr(each, "cores", to))
    for worker in workers:
        scheduler.add_node(worker)
        scheduler.add_node_collection(worker, [*ids, ""], [*(f" {x} " for x in lanes), None])
    scheduler.schedule()
    done = []
    while not scheduler.tests_finished:
        busy = {worker: lanes[worker.tests[0]] for worker in workers if worker.tests}
        for worker in (each for each in busy if busy[each] == "large"):
            assert len(worker.cores) == min(CORES_OF["large"], cores)
            assert not any({*worker.cores} & {*each.cores} for each in busy if each is not worker)
        used = sum(min(CORES_OF[lane], cores) for lane in busy.values())
        begun = {*done, *(test for worker in busy for test in worker.tests)}
        are_waiting = any(lanes[test] != "large" for test in {*range(len(ids))} - begun)
        assert are_waiting * (cores - 1) <= used <= cores
        worker = draw.choice(list(busy))
        done.append(worker.tests.pop(0))
        scheduler.mark_test_complete(worker, done[-1])
    assert sorted(done) == list(range(len(ids)))


def test_a_failure_and_a_dead_worker_fail_the_run_and_lose_no_other_test(tmp_path):
    (tmp_path / "test_few.py").write_text(
        "import os\n"
        "def test_dies(): os._exit(1)\n"
        "def test_fails(): assert 1 == 2\n"
        "def test_passes(): pass\n"
    )
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    command = ["taskset", "--cpu-list", cores, sys.executable, "-m", "pytest", "--share-cores"]
    done = subprocess.run(
        [
            *command,
            "-pxdist.plugin",
            "-ptests.lanes",
            "-ptests.scheduling",
            f"--basetemp={tmp_path}/t",
        ],
        cwd=tmp_path,
        env=os.environ
        | {"PYTHONPATH": str(Path(__file__).parents[1]), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"},
        capture_output=True,
        text=True,
    )
    assert done.returncode == pytest.ExitCode.TESTS_FAILED, done.stdout
    assert "2 failed, 1 passed" in done.stdout
    assert "Failed: test_few.py::test_fails" in done.stdout
