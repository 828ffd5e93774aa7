"""A clinician who has signed on loses the HTTPS hub that served the page."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, Issuer
from tests.clusters import calibrate, eventually, labelled
from tests.page.stage import ask, confirm, https_cluster, names, start, texts
from tests.providers import provider


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    with https_cluster(tmp_path_factory.mktemp("failover"), small_workload) as cluster:
        catalogue = read_catalogue(small_workload / "catalogue.jsonl")
        calibrate(cluster, catalogue=catalogue)
        with provider() as url, Client.from_profile(cluster.profile) as client:
            cases = labelled(cluster, "calibration")[:600]
            client.calibrate(CalibrationRequest(cases, catalogue=catalogue), service="wards")
            client.add_issuer("north", Issuer(url, "hubs", page_client_id="page"))
            yield cluster


@pytest.fixture
def page(browser, cluster):
    page, faults = browser.new_context(ignore_https_errors=True).new_page(), []
    page.on("pageerror", faults.append)
    # The provider's own form would load its styles from the web.
    page.context.route(lambda url: "//127.0.0.1:" not in url, lambda route: route.abort())
    eventually(lambda: "north" in page.goto(cluster.urls["hub-0"]).text(), 60)
    page.get_by_role("button", name="Sign in with north").click()
    page.locator("input[name=sub]").fill("ann")
    page.get_by_role("button", name="Authorize").click()
    expect(page.locator("#question")).to_be_focused()
    yield page
    page.context.close()
    start(cluster, "hub-0")
    assert not faults


@pytest.mark.parametrize("service", ["default", "wards"])
def test_another_hub_answers_and_confirms_under_their_name_in_any_service(page, cluster, service):
    case = next(each for each in labelled(cluster) if each.group == "common")
    expect(page.get_by_label("Service")).to_be_visible()
    cluster.kill("hub-0")
    page.get_by_label("Service").select_option(service)
    ask(page, case.question)
    page.get_by_role("button", name="Confirm the diagnosis").click()
    answer_id = page.locator("#answer-id").input_value()
    assert "hub-1-" in answer_id or "hub-2-" in answer_id
    with Client.from_profile(cluster.profile) as client:
        shown = names(page, "supported").all_text_contents()
        assert shown and set(shown) <= set(texts(client.explain(answer_id).answers))
        expect(confirm(page, case.answer)).to_contain_text(f"Saved: {case.answer}")
        assert client.confirmation(answer_id).answer.text == case.answer

        def recorded():
            return {(e.answer_id, e.service) for e in client.audit(caller="north/ann").answers}

        eventually(lambda: (answer_id, service) in recorded())
