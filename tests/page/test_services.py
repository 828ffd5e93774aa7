"""The clinician's page where the consortium has several services."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.reading.findings import as_question
from concordance.reading.questions import READER, read_question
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


@pytest.mark.long
def test_no_click_gives_a_typed_question_the_proof_of_charts(browser, make_cluster):
    def as_data(case):
        return as_question(read_question(case.question, READER).findings)

    cluster = make_cluster(hubs=1)
    charts = [replace(e, question=as_data(e)) for e in labelled(cluster, "calibration")[:600]]
    catalogue = read_catalogue(cluster.workload / "catalogue.jsonl")
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(CalibrationRequest(charts, catalogue=catalogue))
    with visit(browser, cluster) as page:
        ask(page, next(each for each in labelled(cluster) if each.group == "common").question)
        page.get_by_role("button", name="Show unchecked leads").click()
        expect(page.locator("#leads")).to_be_visible()
        with page.expect_response("**/v1/answers") as corrected:
            page.locator("#reading li.present > button").last.click()
        assert corrected.value.json()["coverage"] == 0.95, "the hub takes it for a chart"
        expect(page.locator("#unproven")).to_contain_text("correcting its marks proves none")
        expect(page.locator("#leads bdi").first).to_be_visible()
        assert "%" not in page.locator("#result").inner_text()
