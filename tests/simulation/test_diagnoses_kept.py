"""No fault makes a caller drop a diagnosis that hubs could take, or undoes an erasure."""

import time

import pytest

from concordance.lab.chaos.history import Fault
from concordance.wire.api import CalibrationRequest
from tests.clusters import eventually
from tests.simulation.calls import send
from tests.simulation.test_resuming import restore_every_hub

pytestmark = [pytest.mark.simulated, pytest.mark.long]


def confirm(consortium, hub, answer_id):
    case = consortium.history.questions[0]
    body = {"answer_id": answer_id, "question": case.question, "answer": case.answer}
    return send(consortium, hub, "POST", "/v1/confirmations", body)[0]


def test_no_hub_disowns_an_answer_whose_second_disk_is_out_of_reach(make_consortium):
    (consortium := make_consortium(budget=1)).first_epoch()  # so that two replicas form a view
    cluster = consortium.cluster
    away = consortium.inject(consortium.apart(["hub-1"], ["hub-2"]))
    with consortium.during(consortium.apart(["hub-0"], ["hub-2"])):
        time.sleep(3)
        answer_id = consortium.ask("hub-0").answer_id
        wiped = consortium.inject(Fault("wipe", ("hub-0",)))
    with consortium.during(consortium.apart(["hub-1"], ["hub-0"])):
        consortium.mend(wiped)
        cluster.wait_ready("hub-2")
        eventually(lambda: send(consortium, "hub-2", "POST", "/v1/order-revisions")[0] == 200, 90)
        time.sleep(10)
        assert [confirm(consortium, hub, answer_id) for hub in ("hub-0", "hub-2")] == [503, 503]
    consortium.mend(away)
    eventually(lambda: confirm(consortium, "hub-2", answer_id) == 200)
    eventually(lambda: confirm(consortium, "hub-2", f"{answer_id}0") == 404)


@pytest.mark.parametrize("service", ["drugs", "default"])
def test_a_removed_services_answers_can_be_confirmed_and_corrected(consortium, service):
    case, catalogue = consortium.history.questions[0], consortium.history.catalogue
    with consortium.client() as client:
        request = CalibrationRequest(consortium.cases[:300], catalogue=catalogue)
        client.calibrate(request, service="drugs")
        answer = client.ask(case.question, service=service)
        held, missed = answer.answers[0], next(e for e in catalogue if not answer.holds(e.text))
        client.remove_service(service)
        saved = client.confirm(answer.answer_id, case.question, missed.id)
        assert (saved.answer.text, saved.covered) == (missed.text, False)
        client.prune(1)
    consortium.cluster.restart(*consortium.hubs)
    with consortium.client() as client:
        for each, covered in (held, True), (missed, False):
            eventually(lambda: consortium.cluster.status("hub-0").voting)
            assert client.confirm(answer.answer_id, case.question, each.id).covered == covered


def test_an_erasure_of_an_unconfirmed_answer_outlasts_a_restore_after_six_seconds(
    consortium, tmp_path
):
    cluster, answers = consortium.cluster, (consortium.ask("hub-0") for _ in range(99))
    ids = [next(e.answer_id for e in answers if e.sampled == wanted) for wanted in (True, False)]
    consortium.command("hub", "backup", cluster.config_path("hub-0"), tmp_path / "backup.zip")
    for each, wait_s in zip(ids, (0.7, 6), strict=True):
        assert send(consortium, "hub-0", "DELETE", f"/v1/confirmations/{each}")[0] == 200
        time.sleep(wait_s)
    restore_every_hub(cluster, tmp_path / "backup.zip")
    cluster.wait_ready(*consortium.hubs)
    for each in ids:
        eventually(lambda each=each: confirm(consortium, "hub-1", each) != 503)
        assert confirm(consortium, "hub-1", each) == 409
        assert send(consortium, "hub-2", "GET", f"/v1/confirmations/{each}")[1]["erased"]
