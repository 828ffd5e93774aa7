"""A hub's disk hangs with no error, or refuses every write."""

import resource
import signal
import time

import pytest

from concordance import Client
from concordance.client.errors import NotSaved
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled
from tests.shims import HANGING_SYNCS, preloading

pytestmark = pytest.mark.long

# So do looks at the free space, and lines of the log.
ALL_HANGING = (
    HANGING_SYNCS
    + """
#include <dlfcn.h>
int statvfs64(const char *path, void *out) {
    hang();
    return ((int (*)(const char *, void *))dlsym((void *)-1, "statvfs64"))(path, out);
}
int statvfs(const char *path, void *out) { return statvfs64(path, out); }
ssize_t write(int file, const void *data, size_t size) {
    if (file == 2) hang();
    return syscall(SYS_write, file, data, size);
}
"""
)


def test_one_hung_disk_stops_no_operator(make_cluster, tmp_path):
    cluster, hung = make_cluster(start=False), tmp_path / "hung"
    shim = preloading(HANGING_SYNCS, tmp_path) | {"HANG_WHILE": str(hung)}
    cluster.set_environment("hub-0", shim)
    cluster.up()
    calibrate(cluster, 300)
    case, cases = labelled(cluster)[0], labelled(cluster, "calibration")

    hung.touch()
    eventually(lambda: not cluster.status("hub-0").voting)  # though it had nothing to write
    assert any(each.startswith("disk_stalled: hub-0") for each in cluster.status("hub-0").alerts)
    hung.unlink()
    eventually(lambda: cluster.status("hub-0").voting)

    hung.touch()
    for number in range(12):  # each client starts at a random hub, and the first know of no stall
        with Client.from_profile(cluster.profile) as client:
            client.issue_token(TokenRequest(f"ward-{number}"))
    with client_of(cluster, "hub-0") as client:
        with pytest.raises(NotSaved, match="the disk of hub-0 is hung"):
            client.calibrate(CalibrationRequest([e for e in cases if e.group != "rare"][:300]))
        assert client.ask(case.question, case.candidates).answer_id.startswith("hub-0")
    started_s = time.monotonic()
    assert calibrate(cluster, 400).outcome == "acknowledged"
    assert time.monotonic() - started_s < 15  # which is the wait for a replica's table
    assert [cluster.status(hub).voting for hub in cluster.hubs] == [False, True, True]
    assert "disk stalled" in concordance("status", "--profile", cluster.profile, check=False).stdout

    cluster.processes["hub-0"].send(signal.SIGTERM)
    eventually(lambda: not cluster.processes["hub-0"].running)
    hung.write_bytes(b"")
    cluster.restart("hub-0", wait=False)
    eventually(hung.read_bytes)  # its start is stuck too
    cluster.processes["hub-0"].send(signal.SIGTERM)
    eventually(lambda: not cluster.processes["hub-0"].running)
    hung.unlink()
    cluster.restart("hub-0")
    with client_of(cluster, "hub-0") as client:
        assert len([each for each in client.tokens() if each.name.startswith("ward-")]) == 12
        assert client.ask(case.question, case.candidates).epoch == 2


def test_a_hub_whose_log_hangs_with_its_disk_says_so_and_ends_on_a_signal(make_cluster, tmp_path):
    cluster, hung = make_cluster(hubs=1, start=False), tmp_path / "hung"
    cluster.set_environment("hub-0", preloading(ALL_HANGING, tmp_path) | {"HANG_WHILE": str(hung)})
    cluster.up()
    hung.touch()
    try:
        cluster.kill(cluster.nodes[0])  # which the hub logs
        eventually(lambda: "disk_stalled" in str(cluster.status("hub-0")))
        cluster.processes["hub-0"].send(signal.SIGTERM)
        eventually(lambda: not cluster.processes["hub-0"].running)
    finally:
        hung.unlink()


def test_no_epoch_waits_for_a_replica_whose_disk_takes_no_writes(make_cluster):
    cluster = make_cluster()
    calibrate(cluster, 200)
    limit = 0, resource.RLIM_INFINITY
    resource.prlimit(cluster.processes["hub-2"].pid, resource.RLIMIT_FSIZE, limit)
    with client_of(cluster, "hub-0") as client:
        client.issue_token(TokenRequest("ward"))
    eventually(lambda: not cluster.status("hub-2").voting)
    started_s = time.monotonic()
    assert calibrate(cluster, 210).outcome == "acknowledged"
    assert time.monotonic() - started_s < 15  # which is the wait for a replica's table
