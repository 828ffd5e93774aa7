"""With only its founding kit, a replica can't tell a lost disk from its first start."""

import time

import pytest

from concordance.wire.addresses import AddressBook
from tests.known_issues.showing import known, the_fault
from tests.simulation.operated import Operated
from tests.simulation.test_two_replicas import works


@pytest.mark.simulated
@known("nothing on its host tells of the others, and nobody reaches it")
def test_the_first_replica_waits_for_those_added_since(tmp_path, small_workload, monkeypatch):
    monkeypatch.setattr(AddressBook, "can_write_kit", False)
    with Operated(tmp_path, small_workload) as site:
        site.found(replicas=1, hospitals=0, calibrate=False).add("hub-1")
        site.kill("hub-1")
        site.lose_disks("hub-0")
        site.start("hub-0")
        time.sleep(10)
        with the_fault():
            assert not works(lambda: site.tokens("hub-0"))
