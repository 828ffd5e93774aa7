"""One node runs on a folder at a time."""

import subprocess
import sys

from tests.clusters import node_status


def test_a_second_node_on_one_folder_is_refused_and_a_killed_one_frees_it(make_cluster):
    cluster = make_cluster()
    command = [
        sys.executable,
        "-m",
        "concordance",
        "node",
        "run",
        cluster.config_path("hospital-00"),
    ]
    second = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert second.returncode == 1
    assert "a node is running on it" in second.stderr
    cluster.kill("hospital-00")
    cluster.restart("hospital-00")
    assert node_status(cluster, "hospital-00").connected
