"""An epoch that hubs proved on confirmed cases has no way back to leads."""

import pytest

from tests.clusters import eventually
from tests.known_issues.showing import known, the_fault
from tests.simulation.test_proving import pilot  # noqa: F401

pytestmark = [pytest.mark.simulated, pytest.mark.long]


@known("the drawn cases were dropped, and the confirmed ones no longer leave a rank")
def test_a_proven_window_can_be_calibrated_again_after_a_few_erasures(pilot):  # noqa: F811
    with pilot.client() as client:
        cases = pilot.live[:300]
        ids = [client.ask(each.question, accept_unproven=True).answer_id for each in cases]
        for id, case in zip(ids, cases, strict=True):
            client.confirm(id, case.question, case.answer)
        eventually(lambda: not client.status().epoch.unproven, 300)
    for id in ids[10:14]:
        pilot.command("confirm", id, "--erase")
    done = pilot.command("calibrate", check=False)
    assert not done.returncode or "no run of confirmed cases" in " ".join(done.stderr.split())
    with the_fault():
        assert not done.returncode
