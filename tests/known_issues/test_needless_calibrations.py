"""A restore or a `revert` that ought to work, and needs a calibration."""

import shutil
import time

import pytest

from concordance.client.errors import Conflict, EpochNotReady
from concordance.node import snapshots
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.simulation.test_bridges import recalibrate, wait_for_its_end
from tests.simulation.test_resuming import restore_every_hub
from tests.simulation.test_services import add_lists, index_again, summaries

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@known("it lacks the epoch that ended the bridge, which nodes have pinned")
def test_a_backup_from_a_bridge_restores_to_hubs_that_answer(make_consortium, tmp_path):
    consortium, backup = make_consortium(bridge_s=20), tmp_path / "backup.zip"
    cluster = consortium.cluster
    consortium.first_epoch()
    recalibrate(consortium, force=True)
    consortium.command("hub", "backup", cluster.config_path("hub-0"), backup)
    assert consortium.ask("hub-0").bridged
    wait_for_its_end(consortium)
    time.sleep(2)
    restore_every_hub(cluster, backup)
    time.sleep(40)
    assert cluster.status("hub-0").voting
    with the_fault(EpochNotReady):
        consortium.ask("hub-0")


@known("the other service would have to go back too, and an operator has changed it since")
def test_one_service_goes_back_after_a_member_was_taken_back(consortium):
    cluster = consortium.cluster
    wanted = add_lists(consortium).epoch
    cluster.kill(name := consortium.nodes[0])
    recalibrate(consortium, force=True)
    add_lists(consortium, first=0, force=True)
    index_again(consortium, name)
    shutil.rmtree(snapshots.listed(cluster.config(name).data_dir)[0])
    cluster.restart(name)
    assert cluster.status("hub-0").epoch.muted
    eventually(lambda: not any(each.muted for each in summaries(consortium).values()), 120)
    with consortium.client("hub-0") as client, the_fault(Conflict):
        client.calibrate(CalibrationRequest(back_to=wanted))
