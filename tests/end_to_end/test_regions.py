"""The steps of a run on many machines, with a folder for each machine."""

import json
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from concordance.lab.cluster.ports import HOST, claim_port
from concordance.lab.cluster.process import Process, kill_all
from tests.clusters import eventually

SCRIPT = Path(__file__).parents[2] / "benchmarks" / "regions.py"


def regions(*words, script=SCRIPT):
    done = subprocess.run(
        map(str, [sys.executable, script, *words]), capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.mark.long
def test_a_run_with_a_crash_is_recorded_and_judged(tmp_path):
    def on(machine, steps, *options):
        own = tmp_path / str(machine)
        folders = "--machine", machine, "--data", own, "--out", own / "out"
        return regions(*steps.split(), tmp_path / "plan", *folders, *options)

    with ExitStack() as stack:
        link, http = (f"{HOST}:{stack.enter_context(claim_port()).getsockname()[1]}" for _ in "12")
        sizes = "--hospitals", 4, "--node-machines", 1, "--cases", 600, "--conditions", 1_000
        regions(
            "plan",
            tmp_path / "plan",
            *sizes,
            "--hubs",
            f"{HOST},link_listen={link},http_listen={http}",
        )
        for machine in 0, 1, 2:
            stack.callback(on, machine, "stop")
            on(machine, "watch prepare start" if machine else "watch")
        assert "acknowledged" in on(0, "prepare calibrate")
        hub = Process(tmp_path / "1", "hub-0")
        with ThreadPoolExecutor() as thread:
            recording = thread.submit(on, 0, "record", "--rates", 10, "--seconds", 20)
            eventually(lambda: recording.done() or hub.log.read_text().count("token-") > 16, 120)
            began_s = time.time()
            kill_all([hub])
            on(1, "start")
            fault = "--fault", "kill", 1, began_s, time.time()
        recording.result()
        assert "'violations': []" in on(0, "judge", *fault)

        for machine in 0, 1, 2:
            on(machine, "usage")
        folders = (tmp_path / str(machine) / "out" for machine in (0, 1, 2))
        table = regions(*folders, script=SCRIPT.with_name("breakdown.py"))
        assert re.search(r"hub-0 typical \d+ ms: .* of [1-9]\d+ answers", table)
        assert re.search(r"the rest: [1-9]\d* batches a second", table)
        assert re.search(r"answered in each second:[ \d]* [1-9]", table)

        orders = tmp_path / "0" / "tokens.json"
        orders.write_text(json.dumps(json.loads(orders.read_text()) | {"lost": True}))
        with pytest.raises(AssertionError, match=r"'undone_orders': \['lost'\]"):
            on(0, "judge", *fault)
