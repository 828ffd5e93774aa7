"""What hubs and commands say of themselves, where it is not so."""

import asyncio
from unittest import mock

import pytest

from concordance.epoch.store import DiskError
from concordance.hub.audit.store import SummaryStore
from tests.hub.test_audit_journal import ask
from tests.hub.test_audit_summaries import story
from tests.known_issues.showing import known, the_fault
from tests.simulation.calls import send


@pytest.mark.simulated
@pytest.mark.long
@known("an entry's `listed` is not checked")
def test_a_malformed_entry_is_refused_as_the_callers_fault(consortium):
    answer_id = consortium.ask("hub-0").answer_id
    status, entry = send(consortium, "hub-0", "GET", f"/v1/answers/{answer_id}")
    assert status == 200
    status, _ = send(consortium, "hub-0", "POST", "/v1/explanations", entry | {"listed": [10**6]})
    for process in consortium.cluster.processes.values():
        process.log.write_text("")  # or the fault's traceback would fail the clean-up
    with the_fault():
        assert 400 <= status < 500


@known("only a later page that is copied from another hub clears it")
@story()
async def test_a_full_disks_alert_ends_once_there_is_room(a, b, c):
    a.fill_disk()
    await ask(a)
    await asyncio.sleep(4)
    assert "full" in a.audit.alert
    a.fill_disk(False)
    given = await ask(a)
    await asyncio.sleep(120)
    assert given <= await a.held()
    with the_fault():
        assert not a.audit.alert


@known("`MemoryError` is among the errors that a damaged value can raise")
def test_running_out_of_memory_is_not_called_damage(tmp_path):
    with (
        mock.patch("sqlite3.connect", side_effect=MemoryError),
        pytest.raises((DiskError, MemoryError)) as raised,
        SummaryStore(tmp_path, tmp_path)._reading(),
    ):
        pass
    with the_fault():
        assert "is damaged" not in str(raised.value)
