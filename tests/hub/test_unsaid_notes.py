"""A plug-in may hold any patient from before hubs first saw it."""

import asyncio
from types import SimpleNamespace
from unittest import mock

import pytest

from concordance.epoch.record import Member
from concordance.hub.calibration.panel import indexed_by
from concordance.hub.calibration.planning import Planner
from concordance.hub.consensus.archive import Epoch
from concordance.hub.nodes.outcome import Panel
from concordance.node.config import ScorerConfig
from concordance.node.scorer import OpenScorer
from concordance.node.search.scorer import ProfileScorer
from concordance.wire.messages import SnapshotFacts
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
        parent = Epoch(record_for(stored, members=members), stored)
        changed_ms = asyncio.run(planner._changed_ms(panel, parent))
        indexed = indexed_by(links, panel, changed_ms)
        assert (indexed.silent_on(1), indexed.silent_on(changed_ms["b"])) == ((1,), ())
        stored = reopened(as_stored(plan_for(stored).with_changes(changed_ms, 0)))
        assert plan_for(stored).are_those_of(stored)


def dated(is_all, *fingerprints, version=7, samples=()):
    """The time of a node's notes, whose snapshot is of second 5. Its epochs come newest first."""
    facts = [SnapshotFacts("new", 5, False, is_all=is_all)]
    links = SimpleNamespace(by_name={"a": SimpleNamespace(snapshots=facts)})
    panel, stored = Panel(0, ["a"], ["new"], 0, 400), after(None, questions=FILE, catalogue=OLD)
    terms = ({"members": (Member("a", e, True),), "format_version": version} for e in fingerprints)
    records = [record_for(stored, **each) for each in terms]

    async def history(record):
        for each in records:
            yield each

    confirmations = mock.Mock(
        read_majority=mock.AsyncMock(), **{"sample.answers": lambda _: samples}
    )
    planner = Planner(None, None, mock.Mock(history=history), links, confirmations)
    changed_ms = asyncio.run(
        planner._changed_ms(panel, Epoch(records[0], stored) if records else None)
    )
    return indexed_by(links, panel, changed_ms).since_ms


def test_p1_a_snapshot_dates_only_a_scorer_that_has_no_other_records():
    assert dated(True, "old") == dated(False, "new") == 5_000 < dated(False, "old")


def test_p1_a_change_that_the_last_release_dated_by_a_snapshot_is_dated_again():
    for version in 6, 7:  # the second is from a night when only the hubs had been upgraded
        assert dated(False, "new", "new", version=version) == 5_000
        assert dated(False, "new", "old", version=version) > 5_000


def test_p1_a_service_that_is_made_again_takes_no_earlier_confirmed_case():
    assert dated(True) == 5_000 < dated(True, samples=[("an answer",)])


@pytest.mark.parametrize(
    ("bases", "members", "has_only_snapshot"),
    [
        ((ProfileScorer,), {}, True),
        ((ProfileScorer,), {"score": print}, False),
        ((), {"score": print}, False),
        ((), {"score": print, "only_snapshot": True}, True),
    ],
)
def test_a_plug_in_must_itself_say_that_it_has_only_the_snapshot(bases, members, has_only_snapshot):
    scorer = object.__new__(type("PlugIn", bases, members))
    assert OpenScorer(scorer, None, "", ScorerConfig()).has_only_snapshot == has_only_snapshot
