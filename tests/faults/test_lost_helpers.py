"""A hub with helpers gives the same sets, and records each, while those are paused and killed."""

import os
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.profile import read_profile
from tests.clusters import calibrate, eventually, labelled

ALWAYS_BUSY = """
from concordance.hub.answering import helpers
helpers._BUSY_FROM = helpers._BUSY_UNTIL = -1
"""


def helpers_of(pid):
    tasks = Path(f"/proc/{pid}/task").iterdir()
    children = [int(each) for task in tasks for each in (task / "children").read_text().split()]
    return [e for e in children if "answering.helper" in Path(f"/proc/{e}/cmdline").read_text()]


def has_epoch(pid):
    return "memfd:epoch" in Path(f"/proc/{pid}/maps").read_text()


def is_running(pid):
    status = Path(f"/proc/{pid}/stat")
    return status.exists() and status.read_text().rpartition(") ")[2][0] != "Z"


@pytest.mark.skipif(sys.platform != "linux", reason="helpers need Linux")
def test_no_answer_or_record_depends_on_a_helper(make_cluster, tmp_path):
    cluster = make_cluster(start=False)
    (tmp_path / "sitecustomize.py").write_text(ALWAYS_BUSY)
    path = os.pathsep.join(filter(None, [str(tmp_path), os.environ.get("PYTHONPATH")]))
    cluster.set_environment("hub-0", {"PYTHONPATH": path})
    for hub, most in ("hub-0", 1), ("hub-1", 0):
        cluster.configure(hub, helpers=most)
    cluster.up()
    calibrate(cluster, 300)
    cases, pid, ids = labelled(cluster)[:60], cluster.processes["hub-0"].pid, set()

    def sets_at(hub, fault=None):
        profile = replace(read_profile(cluster.profile), hubs=[cluster.urls[hub]])
        with Client(profile) as client, ThreadPoolExecutor(8) as threads:

            def ask(case):
                if fault and case is cases[20]:
                    os.kill(helpers_of(pid)[0], fault)
                return client.ask(case.question, case.candidates)

            answers = list(threads.map(ask, cases))
        ids.update(each.answer_id for each in answers)
        return [(each.answers, each.reading, each.missing) for each in answers]

    expected = sets_at("hub-1")
    for fault in None, signal.SIGKILL, signal.SIGSTOP:
        eventually(lambda: sets_at("hub-0") and any(map(has_epoch, helpers_of(pid))), 60)
        assert sets_at("hub-0", fault) == expected
    last = helpers_of(pid)
    cluster.stop("hub-0")
    assert not any(map(is_running, last))
    with Client.from_profile(cluster.profile) as client:
        assert ids <= {each.answer_id for each in client.audit().answers}
