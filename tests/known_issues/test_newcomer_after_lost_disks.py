"""Hubs read the orders from nodes that they doubt only while no other node is linked."""

import time

import pytest

from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.simulation.operated import Operated


@pytest.mark.simulated
@known("the newcomer has none of the orders that know the others' certificates")
def test_a_newcomer_keeps_out_no_hospital_of_an_ended_key(tmp_path, small_workload):
    with Operated(tmp_path, small_workload) as site:
        site.found(replicas=1).rekey("hub-0")
        time.sleep(3)
        site.kill(*(earlier := list(site.nodes)))
        site.lose_disks("hub-0")
        site.install("hub-0")
        site.await_votes("hub-0")

        def linked():
            return sum(each.connected for each in site.status("hub-0").nodes)

        site.start(newcomer := site.join())
        eventually(linked, 60)
        site.start(*earlier)
        time.sleep(10)
        count = linked()
        site.kill(newcomer)
        eventually(lambda: linked() == len(earlier), 60)  # which is the way out
        with the_fault():
            assert count > 1
