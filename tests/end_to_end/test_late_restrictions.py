"""What a restriction or a token may not reach back to."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

from concordance import Client
from concordance.client.errors import Conflict, Forbidden, NotSaved, Unreachable
from concordance.client.hubs import Hubs
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, eventually, labelled, node_status
from tests.faults.test_orders import call as over_http


def test_a_restriction_that_got_no_majoritys_revision_undoes_no_later_grant(
    make_cluster, monkeypatch
):
    cluster, held, send = make_cluster(hubs=1), [], Hubs._at
    calibrate(cluster, 200)
    name = cluster.nodes[0]

    async def hold_up(self, hub, request, *limits):
        if request.method not in ("PUT", "DELETE"):
            return await send(self, hub, request, *limits)
        held.append((self, hub, request, *limits))
        raise Unreachable("silent")

    async def deliver(*_):
        return await send(*held.pop())

    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("ward"))
        monkeypatch.setattr("concordance.client.asynchronous._URGENT_REVISION_S", 0)
        with monkeypatch.context() as patch, suppress(Unreachable):
            patch.setattr(Hubs, "_at", hold_up)
            client.quarantine(name)
            client.revoke_token("ward")
        client.quarantine(name)
        assert node_status(cluster, name).missing
        client.quarantine(name, lift=True)
        client.revoke_token("ward")
        client.issue_token(TokenRequest("ward"))
        assert len(held) == 2
        while held:
            with pytest.raises(Conflict):
                client._run(deliver())
        assert "ward" in [each.name for each in client.tokens()]
    assert "quarantined" not in (node_status(cluster, name).missing or "")


def test_a_held_up_restriction_with_no_revision_undoes_no_later_grant(make_cluster):
    calibrate(cluster := make_cluster(hubs=1), 200)
    name = cluster.nodes[0]

    def send_both():
        requests = ("PUT", f"/v1/quarantines/{name}"), ("DELETE", "/v1/tokens/ward")
        return [over_http(cluster, "hub-0", cluster.admin_token, *each) for each in requests]

    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("ward"))
        assert send_both() == send_both() == [200, 200]
        client.quarantine(name, lift=True)
        client.issue_token(TokenRequest("ward"))
        assert send_both() == [409, 409]
        assert "ward" in [each.name for each in client.tokens()]
        assert not node_status(cluster, name).quarantined
        client.quarantine(name)
        assert node_status(cluster, name).quarantined


def test_a_caller_who_asked_in_vain_for_a_revision_can_still_take_trust_away(make_cluster):
    calibrate(cluster := make_cluster(), 200)
    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("ward"))
        client.revoke_token("ward")
        token = client.issue_token(TokenRequest("ward")).token
    eventually(lambda: over_http(cluster, "hub-0", token) == 200)
    cluster.stop("hub-1", "hub-2")
    asking = "POST", "/v1/order-revisions?for=restriction"
    assert over_http(cluster, "hub-0", cluster.admin_token, *asking) == 503
    with Client.from_profile(cluster.profile) as client, pytest.raises(NotSaved):
        client.revoke_token("ward")
    assert over_http(cluster, "hub-0", token) == 401


def test_a_caller_who_asked_in_vain_for_a_revision_lets_no_held_up_restriction_in(make_cluster):
    calibrate(cluster := make_cluster(), 200)
    name = cluster.nodes[0]
    with Client.from_profile(cluster.profile) as client:
        client.issue_token(TokenRequest("ward"))
        client.quarantine(name)
        client.quarantine(name, lift=True)
        eventually(lambda: not node_status(cluster, name).quarantined)
        cluster.stop("hub-1", "hub-2")
        with pytest.raises(NotSaved):
            client.revoke_token("ward")
    over_http(cluster, "hub-0", cluster.admin_token, "POST", "/v1/order-revisions?for=restriction")
    assert over_http(cluster, "hub-0", cluster.admin_token, "PUT", f"/v1/quarantines/{name}") == 409
    assert not node_status(cluster, name).quarantined


def test_a_token_with_a_revoked_ones_name_reads_and_erases_only_its_own(make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, 200)
    case = labelled(cluster)[0]

    def confirmed_by(client):
        answer = client.ask(case.question, case.candidates)
        return client.confirm(answer.answer_id, case.question, case.answer).answer_id

    with Client.from_profile(cluster.profile) as admin:

        def ward():
            token = admin.issue_token(TokenRequest("ward")).token
            return Client(replace(admin.profile, token=token, admin_token=None))

        with ward() as first:
            earlier = confirmed_by(first)
        admin.revoke_token("ward")
        with ward() as second:
            for call in second.confirmation, second.erase_confirmation:
                with pytest.raises(Forbidden, match="an earlier token"):
                    call(earlier)
            assert second.confirm(earlier, case.question, case.answer)
            assert second.confirmation(confirmed_by(second)).answer
        assert admin.confirmation(earlier).answer
