"""What `status` and `member may-stop` don't know."""

import shutil

import pytest
from msgspec.structs import replace

from concordance.provision.storage import write_settings
from tests.clusters import eventually, node_status
from tests.faults.test_readiness import may_stop
from tests.known_issues.showing import known, the_fault
from tests.provision.test_invitations import await_votes, running

pytestmark = pytest.mark.long


@known("a yes reserves nothing")
def test_no_more_than_the_budget_are_told_that_they_may_stop(shared_cluster):
    told = [may_stop(shared_cluster, name).returncode == 0 for name in shared_cluster.nodes[:3]]
    with the_fault():
        assert not all(told)


@known("only a hub's log says so")
def test_two_copies_of_one_node_show(make_cluster, tmp_path):
    cluster = make_cluster(hubs=1, start=False)
    cluster.restart("hub-0", name := cluster.nodes[0], wait=False)
    await_votes(cluster)
    eventually(lambda: node_status(cluster, name).connected, 120)
    config = cluster.config(name)
    data_dir = shutil.copytree(config.data_dir, tmp_path / "data")
    write_settings(tmp_path / "node.toml", replace(config, data_dir=data_dir))
    with running(tmp_path):
        eventually(lambda: "second copy" in cluster.processes["hub-0"].log.read_text(), 120)
        status = str(cluster.status("hub-0"))
    with the_fault():
        assert "second copy" in status
