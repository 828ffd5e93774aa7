"""What `status` says is left to do after an upgrade."""

from types import SimpleNamespace

from concordance.hub.http.upgrading import steps_after_upgrade
from concordance.version import FIRST_VERSION, __version__
from concordance.wire.api import NodeStatus, ReplicaStatus


def steps(hub, node, is_old_epoch=True):
    north = NodeStatus(name="north", connected=True, member=True, next_member=True, version=node)
    left = NodeStatus(name="left", connected=False, member=True, next_member=False)
    status = SimpleNamespace(replicas=[ReplicaStatus("hub-1", True, hub)], nodes=[north, left])
    return " ".join(steps_after_upgrade(status, is_old_epoch=is_old_epoch))


def test_the_calibration_is_due_once_every_hub_is_upgraded_and_after_each_few_nodes():
    assert "First upgrade hub-1. Then run" in steps("0.2.0", FIRST_VERSION)
    assert "First bring back hub-1. Then" in steps(None, FIRST_VERSION)
    assert "calibrate after each few" in steps(__version__, "0.2.0")
    assert steps(__version__, "0.2.0").endswith("older or away: north.")
    assert "north" not in steps(__version__, __version__)
    assert "It is time to run `concordance calibrate` with no" in steps(__version__, __version__)
    assert not steps(__version__, __version__, is_old_epoch=False)
