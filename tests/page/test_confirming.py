"""Confirming a diagnosis from the page, at once and days later."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from tests.clusters import calibrate, labelled
from tests.page.stage import ask, https_cluster, made_up_answer, reply_with, visit


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    with https_cluster(tmp_path_factory.mktemp("confirming"), small_workload) as cluster:
        calibrate(cluster, catalogue=read_catalogue(small_workload / "catalogue.jsonl"))
        yield cluster


def confirm(page, diagnosis):
    page.locator("#diagnosis").fill(diagnosis)
    page.locator("#diagnosis").press("Enter")
    return page.locator("#confirmed")


def test_only_a_sampled_answer_asks_to_be_confirmed(browser, cluster):
    with visit(browser, cluster) as page:
        for sampled, words in (True, "picked at random"), (False, "Confirm the diagnosis"):
            reply_with(page, made_up_answer(sampled=sampled))
            ask(page, f"a swollen toe, {sampled}")
            expect(page.locator("#invitation")).to_contain_text(words)
            assert ("picked" in page.locator("#invitation").inner_text()) == sampled


def test_a_diagnosis_is_confirmed_and_later_corrected_through_another_hub(browser, cluster):
    first, second = labelled(cluster)[:2]
    with visit(browser, cluster) as page, Client.from_profile(cluster.profile) as client:
        ask(page, first.question)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        answer_id = page.locator("#answer-id").input_value()
        expect(confirm(page, "<b>banana</b>")).to_contain_text("no id or text in the catalogue")
        expect(confirm(page, first.answer)).to_contain_text(f"Saved: {first.answer}")

        page.locator("#clear").click()
        expect(page.locator("#answer-question")).to_have_value("")
        page.route(f"{cluster.urls['hub-0']}/v1/confirmations", lambda route: route.abort())
        page.locator("#answer-id").fill(answer_id)
        page.locator("#answer-question").fill(first.question)
        expect(confirm(page, second.answer)).to_contain_text(f"Saved: {second.answer}")
        assert client.audit_summary(answer_id).diagnosis.text == second.answer
