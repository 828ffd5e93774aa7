"""The clinician's page where the consortium has several services."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import calibrate, labelled
from tests.page.stage import ask, first_rows, names, paste, visit


@pytest.mark.long
def test_the_chosen_service_answers_and_no_other_ever_stands_in(browser, make_cluster):
    cluster = make_cluster(hubs=1)
    calibrate(cluster, catalogue=read_catalogue(cluster.workload / "catalogue.jsonl"))
    case = next(each for each in labelled(cluster) if each.group == "common")
    with Client.from_profile(cluster.profile) as client, visit(browser, cluster) as page:
        expect(page.locator("#service")).to_be_hidden()
        cases = labelled(cluster, "calibration")[:600]
        client.calibrate(CalibrationRequest(cases), service="lists")
        ask(page, case.question)
        expect(names(page, "supported")).to_have_text(first_rows(client.ask(case.question)))

        page.get_by_label("Service").select_option("lists")
        expect(page.locator("#supported")).to_have_count(0)
        expect(page.locator("#search-field")).to_be_hidden()
        page.locator("#clear").click()
        paste(page, "\n".join(case.candidates))
        with page.expect_request("**/v1/services/lists/answers"):
            ask(page, case.question)
        answer = client.ask(case.question, case.candidates, service="lists")
        expect(names(page, "supported")).to_have_text(first_rows(answer))

        token = client.issue_token(TokenRequest("ward", services=("lists",))).token
        with visit(browser, cluster, token=token) as limited:
            expect(limited.locator("#service")).to_be_hidden()
            paste(limited, "\n".join(case.candidates))
            ask(limited, case.question)
            expect(names(limited, "supported")).to_have_text(first_rows(answer))

        client.remove_service("lists")
        ask(page, f"{case.question} ")
        expect(page.locator("#outcome")).to_contain_text("The service lists has ended")
