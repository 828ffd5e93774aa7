"""Hubs take a confirmed diagnosis on trust."""

import time

import pytest

from tests.known_issues.showing import known, the_fault
from tests.simulation.test_proving import pilot as pilot


@pytest.mark.simulated
@pytest.mark.long
@known("hubs prove an epoch by themselves, whoever confirmed its cases")
def test_one_token_that_confirms_each_first_lead_proves_no_epoch(pilot):
    with pilot.client() as client:
        for case in pilot.live[:300]:
            leads = client.ask(case.question, accept_unproven=True)
            first = leads.leads[0].text if leads.leads else case.answer
            client.confirm(leads.answer_id, case.question, first)
        for _ in range(60):
            time.sleep(5)
            unproven = client.status().epoch.unproven
            with the_fault():
                assert unproven
