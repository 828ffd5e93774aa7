"""Confirmations and other writes on real processes, with hubs that are cut off or hear late."""

import json
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import pytest

from concordance import Client
from concordance.client.errors import NotFound, NotSaved
from concordance.hub.http.places import AT_ONCE
from concordance.lab.chaos.history import Fault
from concordance.lab.chaos.rig import two_way
from concordance.lab.chaos.sightings import client_of
from concordance.wire.api import TokenRequest
from tests.clusters import concordance, eventually
from tests.faults.test_orders import A, B, C, ask_with, call, cut_from_hubs
from tests.faults.trials import new_epoch

pytestmark = pytest.mark.long


def answered(rig, hub):
    asked = rig.history.questions[0]
    with client_of(rig.cluster, hub) as client:
        return client.ask(asked.question, asked.candidates).answer_id, asked.question


def test_a_cut_off_hub_is_no_reason_for_a_404_or_a_stale_diagnosis(make_rig):
    rig = make_rig()
    new_epoch(rig)
    cluster, old = rig.cluster, answered(rig, A)
    with Client.from_profile(cluster.profile) as every, client_of(cluster, A) as client:
        client.confirm(*old, "asthma")
        with client_of(cluster, C) as last:
            eventually(lambda: last.audit_summary(old[0]))
        with rig.during(cut_from_hubs(C)):
            eventually(lambda: not all(each.connected for each in cluster.status(C).replicas))
            client.confirm(*old, "gout")
            page = every.audit()
            [listed] = [each for each in page.answers if each.answer_id == old[0]]
            assert listed.diagnosis.text == "gout"
            with rig.during(Fault("partition", cuts=two_way([A, B], cluster.nodes))):
                eventually(lambda: ask_with(rig, C, cluster.token) == 200)  # since no other can
                new = answered(rig, C)
                printed = concordance("audit", "--profile", cluster.profile)
                assert "may be outdated" in printed.stderr
                with pytest.raises(NotSaved, match=f"{C} is out of reach"):
                    client.confirm(*new, "gout")
                with pytest.raises(NotSaved, match=f"{C} is out of reach"):  # it may hold any
                    client.confirm(old[0] + "0", old[1], "gout")
        eventually(lambda: all(each.connected for each in cluster.status(A).replicas))
        assert client.confirm(*new, "gout").answer.text == "gout"
        eventually(lambda: not client.audit().unread_hubs)
        with pytest.raises(NotFound):
            client.confirm(old[0] + "0", old[1], "gout")


def test_a_late_copy_of_a_write_undoes_no_later_one(make_rig):
    rig = make_rig()
    new_epoch(rig)
    cluster, (answer_id, question), node = rig.cluster, answered(rig, A), rig.cluster.nodes[0]
    body = {"answer_id": answer_id, "question": question, "answer": "asthma"}
    with client_of(cluster, A) as client:
        token = client.issue_token(TokenRequest("ward"))
        writes = [
            (
                "POST",
                "/v1/confirmations",
                body,
                lambda: client.confirm(answer_id, question, "gout"),
            ),
            ("PUT", f"/v1/quarantines/{node}", None, lambda: client.quarantine(node, lift=True)),
            ("PUT", f"/v1/mutes/{node}", None, lambda: client.mute(node, lift=True)),
            ("POST", "/v1/tokens", {"name": token.name}, lambda: client.revoke_token(token.name)),
        ]
        for method, path, sent, later in writes:
            kind = "confirmation" if sent is body else "order"
            request = urllib.request.Request(
                f"{cluster.urls[B]}/v1/{kind}-revisions",
                b"",
                {"Authorization": f"Bearer {cluster.admin_token}"},
            )
            with urllib.request.urlopen(request) as reply:
                path += f"?revision={json.load(reply)['revision']}"
            later()
            assert call(cluster, C, cluster.admin_token, method, path, sent) == 409, path
        assert client.audit_summary(answer_id).diagnosis.text == "gout"
        assert not any(each.quarantined or each.muted for each in client.status().nodes)


def test_a_flood_of_erasures_of_unknown_answers_is_refused_and_not_worked_through(make_rig):
    cluster = make_rig().cluster
    path = f"/v1/confirmations/{A}-1a2e7282337-2b2cd626e8"  # each search for it takes 2 s

    def erase(_):
        return call(cluster, A, cluster.token, "DELETE", path)

    with ThreadPoolExecutor(5 * AT_ONCE) as threads:
        assert set(threads.map(erase, range(5 * AT_ONCE))) == {404, 429}


def test_a_hub_that_cannot_write_an_order_says_that_it_does_not_vote(make_rig):
    cluster = make_rig().cluster
    path = cluster.processes[C].data_dir / "orders.sqlite"
    with client_of(cluster, C) as alone, Client.from_profile(cluster.profile) as every:
        alone.issue_token(TokenRequest("first"))
        path.unlink()
        path.mkdir()
        with pytest.raises(NotSaved, match="cannot write"):
            alone.issue_token(TokenRequest("second"))
        assert not cluster.status(C).voting
        for number in range(3):
            assert every.issue_token(TokenRequest(f"ward-{number}")).token
