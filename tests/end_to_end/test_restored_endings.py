"""Revocations and erasures that are newer than the backup from which every hub was restored."""

from msgspec.structs import replace

from concordance import Client
from concordance.client.profile import read_profile
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, FILE
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, eventually, labelled
from tests.end_to_end.test_restoring import back_up, list_at, lose_the_disk_and_restore
from tests.faults.test_orders import call


def test_revoked_tokens_stay_so(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1), 200)
    with Client(replace(read_profile(cluster.profile), token=None)) as client:
        leaked, kept = (client.issue_token(TokenRequest(e, "admin")) for e in ("leaked", "kept"))
        with Client.from_profile(cluster.profile) as caller:
            case = labelled(cluster)[0]
            answer_id = caller.ask(case.question, case.candidates).answer_id
            caller.confirm(answer_id, case.question, case.answer)
        back_up(cluster, tmp_path)
        client.revoke_token("leaked")
        client.revoke_token("ask")  # which is in hub.toml
        eventually(list_at(cluster, cluster.nodes[0]).exists)
        lose_the_disk_and_restore(cluster, tmp_path)
        tokens = leaked.token, cluster.token, kept.token
        assert [call(cluster, "hub-0", each) for each in tokens] == [401, 401, 200]
        assert {each.name for each in client.tokens()} == {"admin", "kept"}
        client.revoke_token("ask")
        again = client.issue_token(TokenRequest("leaked", "admin"))
        namesake = client.issue_token(TokenRequest("ask"))
    assert call(cluster, "hub-0", again.token) == 200
    assert call(cluster, "hub-0", namesake.token, path=f"/v1/confirmations/{answer_id}") == 403


def test_an_erased_diagnosis_is_erased_again_even_if_every_node_restarts(make_cluster, tmp_path):
    calibrate(cluster := make_cluster(hubs=1), 200)
    stored = cluster.config("hub-0").data_dir / CONFIRMATIONS_FOLDER / FILE
    with Client.from_profile(cluster.profile) as client:

        def confirmed(case, diagnosis):
            answer = client.ask(case.question, case.candidates)
            return client.confirm(answer.answer_id, case.question, diagnosis).answer_id

        erased, kept = map(confirmed, labelled(cluster), ("pellagra", "scurvy"))
        back_up(cluster, tmp_path)
        client.erase_confirmation(erased)
        eventually(list_at(cluster, cluster.nodes[0]).exists)
        cluster.stop("hub-0")
        cluster.restart(*cluster.nodes, wait=False)
        lose_the_disk_and_restore(cluster, tmp_path)
        eventually(lambda: client.confirmation(erased).erased)
        assert client.confirmation(kept).answer.text == "scurvy"
    eventually(lambda: b"pellagra" not in (data := stored.read_bytes()) and b"scurvy" in data)
