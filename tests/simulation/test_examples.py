"""Directed stories on the simulated machine. Copy one to begin another."""

import time

import pytest

from concordance.client.errors import Refusal
from concordance.lab.chaos.history import Fault
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.faults.trials import load, recovers

pytestmark = pytest.mark.simulated


@pytest.mark.quick
def test_an_epoch_and_an_answers_summary_outlive_a_power_cut_everywhere(consortium):
    answer = consortium.ask()
    consortium.mend(consortium.cut_power(*consortium.hubs, *consortium.nodes))
    consortium.cluster.wait_ready(*consortium.hubs, *consortium.nodes)
    assert consortium.ask().epoch == answer.epoch
    assert answer.answer_id in consortium.command("audit").stdout


@pytest.mark.long
def test_a_hub_that_was_paused_across_an_epoch_never_answers_in_the_old_one(consortium):
    with load(consortium, rate_per_s=10):  # the checker judges every call
        with consortium.during(Fault("pause", ("hub-2",))):
            assert consortium.calibrate("hub-0", CalibrationRequest()).outcome == "acknowledged"
            injection = consortium.inject(consortium.apart(["hub-2"], ["hub-0", "hub-1"]))
        time.sleep(5)
        with pytest.raises(Refusal):
            consortium.ask("hub-2")
        consortium.mend(injection)
        recovers(consortium)


@pytest.mark.long
def test_a_hung_disk_stops_only_its_own_hub_voting(consortium):
    status = consortium.cluster.status
    with consortium.hung_disk("hub-1"):
        eventually(lambda: not status("hub-1").voting)
        assert status("hub-0").voting and status("hub-2").voting
        consortium.command("token", "issue", "ward")
    eventually(lambda: status("hub-1").voting)
