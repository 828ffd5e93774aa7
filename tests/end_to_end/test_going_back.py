"""A revert, a calibration or a pruning undoes no other command, however late it comes."""

import json
import urllib.error
import urllib.request

from concordance import Client
from concordance.client.hubs import Hubs
from concordance.wire.api import CalibrationRequest
from tests.clusters import calibrate, labelled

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

        removed = client.cases(2)[0]
        calls = {
            "revert": lambda: client.calibrate(REVERT),
            "prune": lambda: client.prune(1),
            "deadline": calibrating(deadline_ms=2500),
            "file": calibrating(questions=cases[10:310]),
        }
        late = {name: held_up(monkeypatch, call) for name, call in calls.items()}
        adding_again = held_up(monkeypatch, calibrating(questions=[removed.case], add=True))
        harmless = held_up(monkeypatch, calibrating(questions=cases[340:345], add=True))

        later = calibrating(questions=cases[320:340], add=True, deadline_ms=3000)()
        outcomes = {name: deliver() for name, deliver in late.items()}
        assert outcomes == dict.fromkeys(calls, "conflict")
        assert client.cases(1)
        calibrating(remove=[removed.id])()
        assert (adding_again(), harmless()) == ("conflict", 200)
        epoch = client.status().epoch
        assert (epoch.questions, epoch.deadline_ms) == (later.questions + 4, 3000)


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
