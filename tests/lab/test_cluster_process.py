"""The cluster's hold on its processes and ports, tried on stand-ins that start at once."""

import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from concordance.lab.cluster.layout import read_layout
from concordance.lab.cluster.ports import claim_port
from concordance.lab.cluster.process import Process, stop_all
from tests.clusters import eventually

SLEEPER = [sys.executable, "-S", "-c", "import time; time.sleep(600)"]


@pytest.fixture
def process(tmp_path):
    process = Process(tmp_path, "sleeper")
    process.start(SLEEPER, tmp_path, os.environ, [])
    yield process
    stop_all([process])


def test_a_zombie_is_not_running(process):
    assert process.running
    os.kill(process.pid, signal.SIGKILL)
    eventually(lambda: not process.running)
    os.kill(process.pid, 0)  # not reaped, so the pid alone would say that it lives


def test_a_paused_process_ends_on_request_and_not_by_force(process):
    process.send(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)
    stop_all([Process(process.log.parents[1], "sleeper")])
    assert os.waitid(os.P_PID, process.pid, os.WEXITED | os.WNOWAIT).si_status == signal.SIGTERM


def test_a_recycled_pid_is_never_signalled(process, tmp_path):
    stop_all([process])
    with subprocess.Popen(SLEEPER, start_new_session=True) as stranger:
        (tmp_path / "run" / "sleeper.pid").write_text(str(stranger.pid))
        stop_all([process])
        stranger.send_signal(signal.SIGUSR1)
        assert stranger.wait() == -signal.SIGUSR1


def test_a_claimed_port_can_be_listened_on_but_not_claimed_again(monkeypatch):
    with claim_port() as first, claim_port() as second:
        taken, free = first.getsockname(), second.getsockname()
        socket.create_server(taken).close()
        second.close()
        monkeypatch.setattr("random.SystemRandom.sample", lambda *_: [taken[1], free[1]])
        with claim_port() as third:
            assert third.getsockname() == free


def test_the_saved_sample_of_a_clusters_layout_opens():
    layout = read_layout(Path(__file__).parents[1] / "samples" / "cluster-1")
    assert (layout.nodes, layout.recipe.budget) == (["hospital-00", "hospital-01"], None)


def test_no_port_is_one_that_browsers_refuse(monkeypatch):
    """The Fetch standard's list of bad ports ends at 10,080."""

    def nearest_first(_, ports, count):
        return sorted(ports, key=lambda port: abs(port - 10_080))[:count]

    monkeypatch.setattr("random.SystemRandom.sample", nearest_first)
    with claim_port() as marker:
        assert marker.getsockname()[1] > 10_080
