"""Helpers for tests that run real processes. The fixtures are in conftest.py."""

import os
import subprocess
import sys
import time

from concordance.client.blocking import Client
from concordance.files.questions import read_questions
from concordance.wire.api import CalibrationRequest

# Long enough that a busy machine makes no honest node late. A paused node costs this much.
PATIENT_DEADLINE_MS = 2000


def labelled(cluster, part="heldout"):
    """The workload's `heldout` or `calibration` questions."""
    return read_questions(cluster.workload / f"{part}.jsonl").questions


def calibrate(cluster, questions=500, **settings):
    """Calibrate on the first few questions that some hospital can answer."""
    known = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    with Client.from_profile(cluster.profile) as client:
        return client.calibrate(CalibrationRequest(questions=known[:questions], **settings))


def concordance(*arguments, check=True, cwd=None, env=None):
    """Run the command as a user would."""
    command = [sys.executable, "-P", "-m", "concordance", *map(str, arguments)]
    environment = {**os.environ, **(env or {})}
    done = subprocess.run(command, capture_output=True, text=True, cwd=cwd, env=environment)
    assert not check or done.returncode == 0, done.stderr
    return done


def eventually(condition, limit_s=30):
    """Return the first true result of `condition()`."""
    deadline_s = time.monotonic() + limit_s
    while not (result := condition()):
        assert time.monotonic() < deadline_s, f"still false after {limit_s} s"
        time.sleep(0.05)
    return result


def node_status(cluster, name, hub="hub-0"):
    return next(node for node in cluster.status(hub).nodes if node.name == name)


def whole_answer(status, ask):
    """An answer that lacks no node. `status()` must count them all, before every answer.

    The first answer must be whole, unless the hub waited out a receipt timer for it: with a spare
    place, it rightly passes over a node that a busy machine holds up for so long.
    """
    for tries in range(3):
        view = status()
        assert {
            each.name: each.missing for each in view.nodes if each.member and each.missing
        } == {}
        began_s = time.monotonic()
        if not (answer := ask()).missing:
            return answer
        timer_s = view.epoch.deadline_ms / 1000 / 40
        assert tries or time.monotonic() - began_s >= timer_s, f"{answer.missing} got no time"
        assert (answer.unfinished, answer.liars_tolerated) == ([], view.epoch.budget)
    raise AssertionError(f"{answer.missing} were passed over again and again")
