"""`concordance demo --small`: its report, and that it leaves only what it is asked to."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from concordance import Client
from concordance.lab.cluster.cluster import Cluster
from tests.clusters import concordance, labelled, whole_answer


@pytest.mark.long
def test_p1_the_demo_covers_where_averaging_fails_and_can_be_kept(tmp_path):
    output = concordance("demo", "--small", "--keep", env={"TMPDIR": str(tmp_path)}).stdout
    with Cluster(Path(re.search(r"cluster down (.*)", output)[1])) as cluster:
        coverage, averaging = re.search(r"2 liars +([\d.]+)%.* ([\d.]+)%", output).groups()
        assert float(coverage) >= 95 > float(averaging)
        cut_off = re.search(r"And 1 cut off +([\d.]+)% +([\d.]+) .* ([\d.]+)%", output)
        coverage, size, averaging = map(float, cut_off.groups())
        assert coverage >= 95 > averaging and size < 25  # of 125 conditions
        assert re.search(r'"chest pain and fever" keeps \d+, with the same 95%', output)
        for kind, most in ("Typed questions", 40), ("Cards", 40), ("Documents", 15):
            row = re.search(rf"{kind} +([\d.]+)% +([\d.]+) +(\d+) of", output)
            coverage, size, answered = map(float, row.groups())
            assert coverage >= 95 and size < most and answered >= 350
        assert re.search(r'Its card says "Diagnoses to consider: \d+', output)
        assert output.count("It uses a guide") == 3
        assert "Refused with too_many_missing" in output
        assert f"{cluster.urls['hub-0']}/#token={cluster.token}" in output
        assert cluster.config(cluster.nodes[0]).min_patients == 5
        first = labelled(cluster)[0]
        with Client.from_profile(cluster.profile) as client:
            whole_answer(client.status, lambda: client.ask(first.question))


@pytest.mark.parametrize(
    "ending", [signal.SIGINT, pytest.param(signal.SIGTERM, marks=pytest.mark.long)]
)
def test_an_interrupted_demo_leaves_nothing(tmp_path, ending):
    command = [sys.executable, "-m", "concordance", "demo", "--small"]
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as demo:
        next(line for line in demo.stdout if line.startswith("Calibrating"))
        [directory] = tmp_path.glob("*/cluster")
        pids = [process.pid for process in Cluster(directory).processes.values()]
        demo.send_signal(ending)
        assert demo.wait() != 0
    assert not any(tmp_path.iterdir())
    for pid in pids:
        with pytest.raises(ProcessLookupError):
            os.kill(pid, 0)
