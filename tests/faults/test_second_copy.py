"""One node's kit, run twice."""

import shutil

import pytest
from msgspec.structs import replace

from concordance.provision.storage import write_settings
from tests.clusters import eventually, node_status
from tests.provision.test_invitations import await_votes, running

pytestmark = pytest.mark.long


def test_two_copies_of_one_node_show(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, start=False)
    cluster.restart("hub-0", name := cluster.nodes[0], wait=False)
    await_votes(cluster)
    eventually(lambda: node_status(cluster, name).connected, 120)
    config = cluster.config(name)
    drafts = shutil.ignore_patterns("*.unfinished")  # which may vanish as they are copied
    data_dir = shutil.copytree(config.data_dir, tmp_path / "data", ignore=drafts)
    write_settings(tmp_path / "node.toml", replace(config, data_dir=data_dir))
    assert "second copy" not in str(cluster.status("hub-0"))
    with running(tmp_path):
        eventually(lambda: "second copy" in cluster.processes["hub-0"].log.read_text(), 120)
        assert f"second copy of {name}" in str(cluster.status("hub-0").alerts)
