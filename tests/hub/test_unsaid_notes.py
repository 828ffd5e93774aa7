"""A scorer with no snapshot may hold any patient from before hubs first saw it."""

from types import SimpleNamespace
from unittest import mock

from concordance.epoch.record import Member
from concordance.hub.calibration.panel import indexed_by
from concordance.hub.calibration.planning import Planner
from concordance.hub.consensus.archive import Epoch
from concordance.hub.nodes.outcome import Panel
from tests.hub.made_up_epochs import record_for
from tests.hub.test_calibration_questions import as_stored
from tests.hub.test_editions import reopened
from tests.hub.test_extra_cases import FILE
from tests.hub.test_later_editions import plan_for
from tests.hub.test_stored_cases import OLD, after


def test_p1_a_changed_plug_in_is_silent_on_earlier_confirmed_cases_from_then_on():
    links = SimpleNamespace(by_name=dict.fromkeys("ab", SimpleNamespace(snapshots=[])))
    panel = Panel(0, [*"ab"], ["old", "new"], 1, 400)
    stored = after(None, questions=FILE, catalogue=OLD)
    for calibrated in "old", "new":  # the second time at a hub that has just started
        members = Member("a", "old", True), Member("b", calibrated, True)
        planner = Planner(None, None, mock.Mock(), links, None)
        changed_ms = planner._changed_ms(panel, Epoch(record_for(stored, members=members), stored))
        indexed = indexed_by(links, panel, changed_ms)
        assert (indexed.silent_on(1), indexed.silent_on(changed_ms["b"])) == ((1,), ())
        stored = reopened(as_stored(plan_for(stored).with_changes(changed_ms, 0)))
        assert plan_for(stored).are_those_of(stored)
