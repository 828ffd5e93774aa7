"""Hubs of 0.7.0 kept no record of whose key they signed, until its node linked."""

import time

import pytest

from concordance.hub.nodes.enrolling import Enrolling
from tests.known_issues.showing import known, the_fault
from tests.simulation.operated import Operated


@pytest.mark.simulated
@known("nothing tells its certificate from one that a thief signed with the ended key")
def test_a_hospital_that_joined_under_0_7_outlasts_its_signer(
    tmp_path, small_workload, monkeypatch
):
    spending = Enrolling._spending

    def as_0_7_did(*given):
        return {key: e for key, e in spending(*given).items() if not key.startswith("signed-key/")}

    monkeypatch.setattr(Enrolling, "_spending", as_0_7_did)
    with Operated(tmp_path, small_workload) as site:
        late = site.found(replicas=1, hospitals=0, calibrate=False).join()
        site.rekey("hub-0")
        site.start(late)
        time.sleep(10)
        nodes = site.status("hub-0").nodes
        with the_fault():
            assert any(each.connected for each in nodes)
