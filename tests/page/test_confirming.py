"""Confirming a diagnosis from the page, at once and days later."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import LACKS_RECORD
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
        page.route(f"{cluster.urls['hub-0']}/v1/confirmation*", lambda route: route.abort())
        page.locator("#answer-id").fill(answer_id)
        page.locator("#answer-question").fill(first.question)
        expect(confirm(page, second.answer)).to_contain_text(f"Saved: {second.answer}")
        assert client.audit_summary(answer_id).diagnosis.text == second.answer


def test_a_form_never_stays_open_under_another_patients_set(browser, cluster):
    first, second = labelled(cluster)[:2]
    with visit(browser, cluster) as page:
        ask(page, first.question)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        expect(confirm(page, "  ")).to_contain_text("fill in all three")
        expect(confirm(page, first.answer)).to_contain_text("Saved")
        ask(page, second.question)
        expect(page.locator("#asked")).to_have_text(second.question)
        expect(page.locator("#diagnosis")).to_be_hidden()
        expect(page.locator("#answer-id")).to_have_value("")


def test_a_save_that_fails_after_the_next_patient_is_reported_and_can_be_repeated(browser, cluster):
    case, held = labelled(cluster)[0], []
    with visit(browser, cluster) as page:
        ask(page, case.question)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        answer_id = page.locator("#answer-id").input_value()
        page.route("**/v1/confirmations?*", lambda route: held.append(route), times=1)
        with page.expect_request("**/v1/confirmations?*"):
            confirm(page, case.answer)
        page.locator("#clear").click()
        held[0].fulfill(status=413, json={"code": "too_large"})
        expect(page.locator("#unsaved")).to_contain_text(answer_id)
        page.get_by_role("button", name="Show it again").click()
        page.locator("#diagnosis").press("Enter")
        expect(page.locator("#confirmed")).to_contain_text(f"Saved: {case.answer}")
        expect(page.locator("#unsaved")).to_be_hidden()


def test_a_late_copy_of_a_save_does_not_undo_its_correction(browser, cluster):
    first, *others = labelled(cluster)
    second = next(each for each in others if each.answer != first.answer)
    with visit(browser, cluster) as page, Client.from_profile(cluster.profile) as client:
        ask(page, first.question)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        answer_id = page.locator("#answer-id").input_value()
        with page.expect_request(lambda sent: "/v1/confirmations" in sent.url) as sent:
            expect(confirm(page, first.answer)).to_contain_text(f"Saved: {first.answer}")
        expect(confirm(page, second.answer)).to_contain_text(f"Saved: {second.answer}")
        late = sent.value
        page.request.post(late.url, data=late.post_data, headers=late.headers)
        assert client.audit_summary(answer_id).diagnosis.text == second.answer


def test_a_save_that_fails_while_the_next_question_is_typed_is_still_reported(browser, cluster):
    first, second = labelled(cluster)[:2]
    with visit(browser, cluster) as page:
        ask(page, first.question)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        answer_id = page.locator("#answer-id").input_value()
        page.route("**/v1/confirmations?*", lambda route: route.abort())
        expect(confirm(page, first.answer)).to_contain_text("may not have been saved")
        expect(page.locator("#unsaved")).to_be_hidden()
        ask(page, second.question)
        expect(page.locator("#unsaved")).to_contain_text(answer_id)
        page.get_by_role("button", name="Show it again").click()
        expect(page.locator("#diagnosis")).to_have_value(first.answer)


def test_the_page_gives_the_word_limit_and_the_hubs_reason_for_a_refusal(browser, cluster):
    reason = "the question is too short: it has 3 words"

    def with_limit(route):
        status = route.fetch().json()
        status["epoch"]["fewest_words"] = 32
        route.fulfill(json=status)

    with visit(browser, cluster) as page:
        expect(page.locator("#question-hint")).not_to_contain_text("words")
        page.route("**/v1/status", with_limit)
        reply_with(page, {"code": "invalid_request", "detail": reason}, 400)
        ask(page, "a swollen toe")
        expect(page.locator("#outcome .alarm")).to_contain_text(reason[1:])
        expect(page.locator("#question-hint")).to_contain_text("32 words")


@pytest.mark.parametrize(
    "refusal", [{"code": "epoch_not_ready"}, {"code": "not_saved", "detail": f"{LACKS_RECORD} (x)"}]
)
def test_a_save_waits_for_hubs_that_are_not_ready(browser, cluster, refusal):
    case, unready = labelled(cluster)[0], {"status": 503, "json": refusal}
    with visit(browser, cluster) as page:
        ask(page, case.question)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        page.route("**/v1/confirmations?*", lambda route: route.fulfill(**unready), times=3)
        expect(confirm(page, case.answer)).to_contain_text(f"Saved: {case.answer}")
