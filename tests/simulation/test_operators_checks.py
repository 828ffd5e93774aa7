"""What an operator's commands check, when one hub sees less than the others."""

import time

import pytest

from concordance.lab.chaos.history import Fault

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@pytest.mark.parametrize("are_dead", [False, True], ids=["quarantined", "dead"])
def test_a_hub_that_lacks_a_node_lets_no_quarantine_past_the_budget(consortium, are_dead):
    *others, last = consortium.nodes[:3]
    for name in others:
        consortium.cluster.kill(name) if are_dead else consortium.command("quarantine", name)
    with consortium.during(consortium.apart([last], ["hub-2"])):
        time.sleep(10)
        refused = consortium.command("quarantine", last, check=False)
        assert refused.returncode and "over the budget of 2" in refused.stderr
        assert consortium.ask("hub-0")
    consortium.command("quarantine", others[0])  # which is missing anyway


@pytest.mark.parametrize("answering_hubs", [0, 1])
def test_a_stopped_lone_replicas_backup_warns_if_others_may_have_answered(
    make_consortium, tmp_path, answering_hubs
):
    consortium = make_consortium(hubs=1, answering_hubs=answering_hubs)
    consortium.first_epoch()
    time.sleep(5)
    command = "hub", "backup", consortium.cluster.config_path("hub-0"), tmp_path
    assert not consortium.command(*command).stderr
    with consortium.during(Fault("kill", ("hub-0",))):
        warned = consortium.command(*command).stderr
    assert ("answering-only hubs may have" in " ".join(warned.split())) == bool(answering_hubs)
