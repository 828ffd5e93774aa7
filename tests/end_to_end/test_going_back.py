"""A revert, a calibration or a pruning undoes no other command, however late it comes."""

import asyncio
import json
import urllib.error
import urllib.request
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.hubs import Hubs
from concordance.epoch.record import ConfirmedCases, History
from concordance.hub.calibration.going_back import _before_the_last_change
from concordance.hub.consensus.archive import Epoch
from concordance.hub.epochs.late_requests import epoch_seen, refuse_to_undo
from concordance.hub.refusal import HubRefusal
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, labelled
from tests.epoch.builders import make_calibration, make_draft

REVERT = CalibrationRequest(back_to=0)


class HeldUp(Exception):
    pass


def held_up(monkeypatch, call):
    """Keeps back the write that the client sends. Returns a function that delivers it."""

    async def once(self, hub, request, *_):
        raise HeldUp(hub.url, request)

    with monkeypatch.context() as patch:
        patch.setattr(Hubs, "once", once)
        try:
            call()
        except HeldUp as held:
            url, request = held.args

    def deliver():
        headers = {"Authorization": f"Bearer {request.token}", "Content-Type": "application/json"}
        late = urllib.request.Request(url + request.path, request.body, headers)
        try:
            with urllib.request.urlopen(late, timeout=120) as reply:
                return reply.status
        except urllib.error.HTTPError as refusal:
            return json.load(refusal)["code"]

    return deliver


def test_a_request_that_was_held_up_undoes_no_later_calibration(make_cluster, monkeypatch):
    cluster = make_cluster(hubs=1)
    cases = [each for each in labelled(cluster, "calibration") if each.group != "rare"]
    calibrate(cluster, 300, force=True)
    calibrate(cluster, 320, force=True)
    with Client.from_profile(cluster.profile) as client:

        def calibrating(**settings):
            return lambda: client.calibrate(CalibrationRequest(force=True, **settings))

        calls = {
            "revert": lambda: client.calibrate(REVERT),
            "prune": lambda: client.prune(1),
            "deadline": calibrating(deadline_ms=2500),
            "add": calibrating(questions=cases[320:340], add=True),
            "file": calibrating(questions=cases[10:310]),
        }
        late = {name: held_up(monkeypatch, call) for name, call in calls.items()}

        calibrating(questions=cases[320:340], add=True, deadline_ms=3000)()
        last = client.calibrate(REVERT)  # so all is as the senders saw it
        outcomes = {name: deliver() for name, deliver in late.items()}
        assert outcomes == dict.fromkeys(calls, "conflict")
        assert client.cases(1) and client.status().epoch.number == last.epoch


def test_a_calibration_that_is_under_way_undoes_no_setting_and_no_removal():
    calibration = make_calibration("case")
    first = Epoch(make_draft(calibration, ["a", "b", "c", "d"], 1), calibration)
    fewer = replace(calibration, cutoff=calibration.cutoff[1:], history=History(heeded=(7,)))
    changes = {
        "deadline": Epoch(replace(first.record, deadline_ms=9), calibration),
        "cases": Epoch(make_draft(fewer, ["a", "b", "c", "d"], 1), fewer),
    }
    for what, newest in changes.items():
        refuse_to_undo(first, first, newest, newest)
        with pytest.raises(HubRefusal, match=f"changed the {what}"):
            refuse_to_undo(first, first, newest, first)


def test_an_operators_muting_outlasts_a_revert_to_an_epoch_without_its_node(make_cluster):
    cluster = make_cluster(hubs=1, budget=1)
    newcomer = cluster.nodes[-1]
    with Client.from_profile(cluster.profile) as client:

        def is_muted(report):
            return bool(next(node for node in report.nodes if node.name == newcomer).muted)

        client.remove_member(newcomer)
        calibrate(cluster, force=True)
        client.add_member(newcomer)
        calibrate(cluster, force=True)
        client.mute(newcomer)
        assert newcomer not in [node.name for node in client.calibrate(REVERT).nodes]
        assert is_muted(client.calibrate(CalibrationRequest(if_changed=True, force=True)))

        assert any(newcomer in note for note in client.calibrate(REVERT).notes)
        client.mute(newcomer, lift=True)
        assert not is_muted(calibrate(cluster, force=True))


@pytest.mark.parametrize(
    ("line", "is_revert"),
    [
        ([("night", 1, 0), ("own", 0, 1), ("night", 1, 0)], True),
        ([("own", 0, 1), ("pruned night", 1, 0)], True),
        ([("night", 1, 0), ("own", 0, 0), ("night", 1, 0)], True),
        ([("night", 1, 0), ("own", 0, 1), ("next night", 1, 1)], False),
    ],
)
def test_a_held_up_calibration_undoes_no_revert_to_a_nights_epoch(line, is_revert):
    draft = make_draft(make_calibration("case"), ["a", "b", "c", "d"], 1)
    records = [
        replace(draft, number=n, calibration_digest=name.encode(), rescored=r, tries_before=t)
        for n, (name, r, t) in enumerate(line, 1)
    ]

    async def history(newest):
        for each in reversed(records[: newest.number]):
            yield each

    epochs = Mock(history=history, whole=Mock(newest_stored=len(line)), load=AsyncMock())
    with pytest.raises(HubRefusal, match="later epoch") if is_revert else nullcontext():
        asyncio.run(epoch_seen(epochs, len(line) - 1, Epoch(records[-1], None)))


def test_a_change_of_only_what_unconfirmed_answers_cost_is_a_calibration():
    draft = make_draft(calibration := make_calibration("case"), ["a", "b", "c", "d"], 1)
    periods = ConfirmedCases(0, 9, True), ConfirmedCases(0, 9, False, unconfirmed=6)
    stated, withdrawn = (
        replace(draft, number=n + 1, parent=n, confirmed=each) for n, each in enumerate(periods)
    )

    async def history(_):
        yield withdrawn
        yield stated

    epochs = Mock(history=history, whole=Mock(newest_stored=2), load=AsyncMock())
    assert asyncio.run(_before_the_last_change(epochs, withdrawn)) == 1
    seen, newest = Epoch(stated, calibration), Epoch(withdrawn, calibration)
    with pytest.raises(HubRefusal, match="later epoch"):
        asyncio.run(epoch_seen(epochs, 1, newest))
    with pytest.raises(HubRefusal, match="later epoch"):
        refuse_to_undo(seen, seen, newest, seen)
