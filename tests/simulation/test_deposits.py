"""A lone hub's deposits, where they meet epochs and restarts."""

import shutil
import time

import pytest

from concordance.lab.chaos.history import Fault
from tests.faults.trials import load
from tests.simulation.audits import unmet
from tests.simulation.test_stories import come_back, new_epoch

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def listed(consortium, answer, hub):
    with consortium.client(hub) as client:
        return [each.text for each in client.audit_summary(answer.answer_id).answers]


def test_hubs_that_lack_a_deposits_epoch_lose_no_names_of_its_conditions(make_consortium):
    consortium = make_consortium(answering_hubs=1)
    consortium.first_epoch()
    time.sleep(5)
    apart = consortium.inject(consortium.apart(["hub-2", "answering-0"], ["hub-0", "hub-1"]))
    time.sleep(5)
    new_epoch(consortium)
    with consortium.during(Fault("kill", ("hub-1",))):
        time.sleep(5)
        answer = consortium.ask("hub-0")
        time.sleep(10)
        loss = consortium.inject(Fault("wipe", ("hub-0",)))
    consortium.mend(apart)
    come_back(consortium, loss)
    time.sleep(10)
    assert answer.answers
    assert listed(consortium, answer, "hub-1") == [each.text for each in answer.answers]
    with consortium.client() as client:
        assert client.explain(answer.answer_id).matches


def test_a_power_cut_everywhere_and_the_lone_hubs_disk_lose_no_answer(consortium):
    consortium.inject(others := Fault("kill", ("hub-1", "hub-2")))
    time.sleep(5)
    answer = consortium.ask("hub-0")
    consortium.cut_power("hub-0", *consortium.nodes)
    consortium.mend(consortium.inject(Fault("wipe", ("hub-0",))))
    for name in (*others.names, *consortium.nodes):
        consortium.cluster.restart(name, wait=False)
    time.sleep(30)
    assert listed(consortium, answer, "hub-1") == [each.text for each in answer.answers]
    with consortium.client() as client:
        assert client.explain(answer.answer_id).matches


def test_the_judge_of_the_audit_record_notices_lost_replies_and_summaries(consortium):
    with load(consortium, rate_per_s=10):
        time.sleep(2)
    assert not list(unmet(consortium))
    cluster = consortium.cluster
    for lost in "replies", "summary":
        cluster.stop(*consortium.hubs)
        for folder in (cluster.config(hub).data_dir / "audit" for hub in consortium.hubs):
            for path in [*folder.glob("*.audit"), *folder.glob("*.pending")]:
                path.unlink()
            if lost == "summary":
                shutil.rmtree(folder)
        for hub in consortium.hubs:
            cluster.restart(hub, wait=False)
        cluster.wait_ready()
        assert {each.split()[-1] for each in unmet(consortium)} == {lost}
