"""A hub with an eighth of a core only just replies within a second, and a slower one doesn't."""

import os
import subprocess
import sys
from collections import Counter
from pathlib import Path

import pytest
import uvloop

from concordance.wire.api import DEFAULT_DEADLINE_MS
from concordance.wire.service import raise_descriptor_limit
from tests.clusters import calibrate, labelled
from tests.faults.test_starved_hub import replies
from tests.known_issues.showing import known, the_fault


@pytest.mark.long
@pytest.mark.large
@pytest.mark.parametrize(
    "shares",
    [
        pytest.param(8, marks=known("it passes unless the core is slow", strict=False)),
        pytest.param(48, marks=known("refusals alone take more time than it has")),
    ],
)
def test_a_hub_with_a_share_of_a_core_replies_within_a_second(make_cluster, shares):
    raise_descriptor_limit()
    cluster = make_cluster(hubs=1, deadline_ms=DEFAULT_DEADLINE_MS)
    calibrate(cluster)
    busy = [sys.executable, "-c", "while True: pass"]
    loops = [subprocess.Popen(busy, start_new_session=True) for _ in range(shares - 1)]
    try:
        threads = Path(f"/proc/{cluster.processes['hub-0'].pid}/task").iterdir()
        for task in *(int(each.name) for each in threads), *(each.pid for each in loops):
            os.sched_setaffinity(task, [max(os.sched_getaffinity(0))])
        got = uvloop.run(replies(cluster, labelled(cluster), 900, 12))
    finally:
        for each in loops:
            each.kill()
            each.wait()
    p99_s = sorted(wait_s for _, wait_s in got)[len(got) * 99 // 100]
    print(f"p99 {p99_s:.2f} s of", Counter(status for status, _ in got))
    with the_fault():
        assert p99_s <= 1
    assert {status for status, _ in got} - {None} == {200, 503}
