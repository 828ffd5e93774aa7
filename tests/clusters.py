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
# A hub may pass over a node that is a fortieth of the deadline late. This is for tests that compare
# answers, and so need the same replies each time.
LONGEST_DEADLINE_MS = 60_000


def labelled(cluster, part="heldout"):
    """The workload's `heldout` or `calibration` questions."""
    return read_questions(cluster.workload / f"{part}.jsonl").questions


def at_length(question):
    """With words that a workload's cases use, since hubs refuse questions with far fewer."""
    return (
        f"{question.rstrip('.')}. Wheals for 2 days, 3 weeks or 4 months. What is the likely cause?"
    )


def calibrate(cluster, questions=500, terse=False, **settings):
    """Calibrate on the first few questions that some hospital can answer."""
    known = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    if terse:  # as many again, of a few words of their own, which prove any short question
        for at, each in enumerate(known[questions : 2 * questions]):
            each.question = " ".join(f"w{at}x{word}" for word in range(1 + at % 5))
        questions *= 2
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
    """One answer, which must lack no node. `status()` must count them all before it."""
    members = [each for each in status().nodes if each.member]
    assert {each.name: each.missing for each in members if each.missing} == {}
    answer = ask()
    assert answer.missing == []
    return answer


def freeze(cluster, name):
    """Pauses it, and waits until each thread has stopped, so that none of its files can change."""
    cluster.pause(name)
    os.waitid(os.P_PID, cluster.processes[name].pid, os.WSTOPPED | os.WNOWAIT)
