"""Confirming a diagnosis from the page, at once and days later."""

from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import LACKS_RECORD, TokenRequest
from concordance.wire.catalogue import Condition
from tests.clusters import calibrate, eventually, labelled
from tests.page.stage import (
    ask,
    confirm,
    holding,
    https_cluster,
    made_up_answer,
    open_form,
    reply_with,
    visit,
)

DROPSY = Condition("dropsy", "Z99.9", ("hydropsy",), "unheard of")
SAVES = "**/v1/confirmations?*"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    with https_cluster(tmp_path_factory.mktemp("confirming"), small_workload) as cluster:
        calibrate(
            cluster,
            terse=True,
            catalogue=[*read_catalogue(small_workload / "catalogue.jsonl"), DROPSY],
        )
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client.from_profile(cluster.profile) as client:
        yield client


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
        answer_id = open_form(page, first.question)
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
        open_form(page, first.question)
        expect(confirm(page, "  ")).to_contain_text("Fill in all three")
        expect(confirm(page, first.answer)).to_contain_text("Saved")
        ask(page, second.question)
        expect(page.locator("#asked")).to_have_text(second.question)
        expect(page.locator("#diagnosis")).to_be_hidden()
        expect(page.locator("#answer-id")).to_have_value("")


def test_a_save_that_fails_after_the_next_patient_is_reported_and_can_be_repeated(browser, cluster):
    case = labelled(cluster)[0]
    with visit(browser, cluster) as page:
        answer_id = open_form(page, case.question)
        with holding(page, SAVES) as held:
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
        answer_id = open_form(page, first.question)
        with page.expect_request(lambda sent: "/v1/confirmations" in sent.url) as sent:
            expect(confirm(page, first.answer)).to_contain_text(f"Saved: {first.answer}")
        expect(confirm(page, second.answer)).to_contain_text(f"Saved: {second.answer}")
        late = sent.value
        page.request.post(late.url, data=late.post_data, headers=late.headers)
        assert client.audit_summary(answer_id).diagnosis.text == second.answer


def test_a_save_that_fails_while_the_next_question_is_typed_is_still_reported(browser, cluster):
    first, second = labelled(cluster)[:2]
    with visit(browser, cluster) as page:
        answer_id = open_form(page, first.question)
        page.route(SAVES, lambda route: route.abort())
        expect(confirm(page, first.answer)).to_contain_text("may not have been saved")
        expect(page.locator("#unsaved")).to_be_hidden()
        ask(page, second.question)
        expect(page.locator("#unsaved")).to_contain_text(answer_id)
        page.get_by_role("button", name="Show it again").click()
        expect(page.locator("#diagnosis")).to_have_value(first.answer)


@pytest.mark.parametrize(
    "reason", ["the question is too short: it has 3 words", "the question or its list has a dash"]
)
def test_the_page_gives_the_word_limit_and_the_hubs_reason_for_a_refusal(browser, cluster, reason):
    def with_limit(route):
        status = route.fetch().json()
        status["epoch"]["fewest_words"] = 32
        route.fulfill(json=status)

    with visit(browser, cluster) as page:
        expect(page.locator("#question-hint")).not_to_contain_text("32 words")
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
        open_form(page, case.question)
        page.route(SAVES, lambda route: route.fulfill(**unready), times=3)
        expect(confirm(page, case.answer)).to_contain_text(f"Saved: {case.answer}")


@contextmanager
def paused_hubs(cluster):
    cluster.pause(*cluster.hubs)
    try:
        yield
    finally:
        cluster.resume(*cluster.hubs)


def test_a_refused_change_during_a_save_still_shows_what_was_saved(browser, cluster, client):
    case = labelled(cluster)[0]
    with visit(browser, cluster) as page:
        answer_id = open_form(page, case.question)
        with paused_hubs(cluster):
            expect(confirm(page, case.answer)).to_contain_text("Saving…")
            confirm(page, "asthmaa")
        expect(page.locator("#confirmed")).to_contain_text("Not saved")
        expect(page.locator("#confirm")).to_contain_text(f"The hubs hold: {case.answer}")
        assert client.confirmation(answer_id).answer.text == case.answer
        expect(page.locator("#held")).to_be_in_viewport(ratio=0.99)


def test_the_form_shows_a_diagnosis_from_another_day_and_asks_to_replace_it(
    browser, cluster, client
):
    case = labelled(cluster)[0]
    answer_id = client.ask(case.question).answer_id
    client.confirm(answer_id, case.question, case.answer)
    with visit(browser, cluster) as page:
        page.get_by_text("Confirm an answer's diagnosis").click()
        page.locator("#answer-id").fill(answer_id)
        page.locator("#answer-question").fill(case.question)
        expect(confirm(page, "banana")).to_contain_text("Not saved")
        expect(page.locator("#confirm")).to_contain_text(f"The hubs hold: {case.answer}")
        expect(page.get_by_role("button", name="Replace it")).to_be_visible()


def test_a_save_whose_reply_is_lost_stays_in_doubt_until_one_succeeds(browser, cluster):
    case = labelled(cluster)[0]
    with visit(browser, cluster) as page:
        open_form(page, case.question)
        page.route(SAVES, lambda route: (route.fetch(), route.abort()))
        expect(confirm(page, case.answer)).to_contain_text("may not have been saved")
        expect(page.locator("#confirm")).to_contain_text(f"The hubs hold: {case.answer}")
        page.unroute(SAVES)
        expect(confirm(page, "banana")).to_contain_text("Not saved")
        expect(page.locator("#confirm")).to_contain_text("may still take effect")
        expect(confirm(page, case.answer)).to_contain_text("Saved")
        expect(page.locator("#confirm")).not_to_contain_text("may still take effect")


def test_typing_during_a_save_does_not_hide_its_failure(browser, cluster):
    case = labelled(cluster)[0]
    with visit(browser, cluster) as page:
        open_form(page, case.question)
        with holding(page, SAVES) as held:
            confirm(page, case.answer)
        page.locator("#diagnosis").fill("second thoughts")
        held[0].fulfill(status=413, json={"code": "too_large"})
        expect(page.locator("#confirmed")).to_contain_text("Not saved")


def test_typing_the_next_patients_question_closes_the_form(browser, cluster):
    first, second = labelled(cluster)[:2]
    with visit(browser, cluster) as page:
        open_form(page, first.question)
        expect(confirm(page, first.answer)).to_contain_text("Saved")
        page.locator("#question").fill(second.question)
        expect(page.locator("#diagnosis")).to_be_hidden()
        expect(page.locator("#answer-id")).to_have_value("")


@pytest.mark.parametrize("state", ["is pending", "has failed"])
def test_an_unfinished_save_warns_before_a_reload_and_is_reported_after_it(browser, cluster, state):
    case, warnings = labelled(cluster)[0], []
    with visit(browser, cluster) as page:
        page.on("dialog", lambda dialog: (warnings.append(dialog.type), dialog.accept()))
        answer_id = open_form(page, case.question)
        page.route(SAVES, lambda route: state == "has failed" and route.abort())
        expect(confirm(page, case.answer)).to_contain_text(
            "Saving…" if state == "is pending" else "may not have been saved"
        )
        stored = page.evaluate("JSON.stringify([sessionStorage, localStorage])")
        assert case.question not in stored and case.answer not in stored
        page.reload()
        assert warnings == ["beforeunload"]
        expect(page.locator("#unsaved")).to_contain_text(answer_id)
        page.unroute(SAVES)
        page.get_by_role("button", name="Show it again").click()
        expect(page.locator("#confirm")).to_contain_text("The hubs hold no diagnosis")
        page.locator("#answer-question").fill(case.question)
        expect(confirm(page, case.answer)).to_contain_text("Saved")
        page.reload()
        expect(page.locator("#question")).to_be_focused()
        expect(page.locator("#unsaved")).to_be_hidden()
        assert warnings == ["beforeunload"]


@pytest.mark.parametrize("moved", ["to the top", "to the next set"])
def test_a_failure_is_on_a_phones_screen_wherever_that_is(browser, cluster, moved):
    first, second = labelled(cluster)[:2]
    with visit(browser, cluster) as page:
        open_form(page, first.question)
        with holding(page, SAVES) as held:
            confirm(page, first.answer)
        if moved == "to the top":
            page.evaluate("scrollTo(0, 0)")
        else:
            ask(page, second.question)
            page.locator("#record").scroll_into_view_if_needed()
        held[0].fulfill(status=413, json={"code": "too_large"})
        expect(page.locator("#unsaved")).to_contain_text("saved")
        expect(page.locator("#unsaved")).to_be_in_viewport(ratio=0.99)


def test_a_failure_in_the_same_frame_as_a_scroll_does_not_undo_it(browser, cluster):
    scroll_and_fail = """async () => {
      const { Hubs } = await import("./hubs.js");
      const frame = () => new Promise(requestAnimationFrame);
      Hubs.prototype.confirm = async () => {
        for (let count = 0; count < 5; count++) await frame();
        scrollTo(0, 0);
        return { code: "too_large" };
      };
    }"""
    case = labelled(cluster)[0]
    with visit(browser, cluster) as page:
        open_form(page, case.question)
        page.evaluate(scroll_and_fail)
        expect(confirm(page, case.answer)).to_contain_text("Not saved")
        assert page.evaluate("scrollY") == 0
        expect(page.locator("#unsaved")).to_be_in_viewport(ratio=0.99)


@pytest.mark.parametrize("refused", ["a save", "a question"])
@pytest.mark.parametrize("is_same_caller", [False, True])
def test_text_outlasts_a_revoked_token_only_for_the_same_caller(
    browser, cluster, client, refused, is_same_caller
):
    case, name = labelled(cluster)[0], f"locum-{len(refused)}-{is_same_caller}"
    with visit(browser, cluster, token=client.issue_token(TokenRequest(name)).token) as page:
        answer_id = open_form(page, case.question)
        expect(confirm(page, "a secret")).to_contain_text("Not saved")
        client.revoke_token(name)
        page.locator("#diagnosis" if refused == "a save" else "#question").press("Enter")
        expect(page.locator("#token-problem")).to_contain_text("This token is not valid")
        token = client.issue_token(TokenRequest(name)).token if is_same_caller else cluster.token
        page.locator("#token").fill(token)
        page.keyboard.press("Enter")
        expect(page.locator("#question")).to_be_focused()
        expect(page.locator("#question")).to_have_value(case.question * is_same_caller)
        if page.locator("#diagnosis").is_hidden():
            page.get_by_role("button", name="Show it again").click()
        expect(page.locator("#answer-id")).to_have_value(answer_id)
        expect(page.locator("#answer-question")).to_have_value(case.question * is_same_caller)
        expect(page.locator("#diagnosis")).to_have_value("a secret" * is_same_caller)


def test_a_synonym_is_confirmed_and_then_erased_through_another_hub(browser, cluster, client):
    with visit(browser, cluster) as page:
        answer_id = open_form(page, labelled(cluster)[0].question)
        expect(confirm(page, "Hydropsy")).to_contain_text("Saved: dropsy")
        page.route(lambda url: url.startswith(cluster.urls["hub-0"]), lambda route: route.abort())
        page.get_by_text("Erase this confirmation").click()
        page.get_by_role("button", name="Erase for good").click()
        expect(page.locator("#confirmed")).to_contain_text("Erased")
        expect(page.locator("#confirm")).not_to_contain_text("dropsy", use_inner_text=True)
        assert client.confirmation(answer_id).erased


def test_a_revoked_token_that_opens_the_form_hides_the_patients_text(browser, cluster, client):
    token = client.issue_token(TokenRequest("leaver", "ask")).token
    with visit(browser, cluster, token=token) as page:
        ask(page, labelled(cluster)[0].question)
        expect(page.locator("#asked")).to_be_visible()
        client.revoke_token("leaver")
        status, shown = f"{cluster.urls['hub-0']}/v1/status", {"Authorization": f"Bearer {token}"}
        eventually(lambda: page.request.get(status, headers=shown).status == 401)
        page.get_by_role("button", name="Confirm the diagnosis").click()
        expect(page.locator("#token-problem")).to_contain_text("This token is not valid")
        for part in ("#question", "#asked", "#answer-question"):
            expect(page.locator(part)).to_be_hidden()


def test_a_refused_save_stays_refused_for_the_next_patient(browser, cluster):
    with visit(browser, cluster) as page:
        open_form(page, labelled(cluster)[0].question)
        expect(confirm(page, "otitus")).to_contain_text("Not saved")
        page.locator("#clear").click()
        expect(page.locator("#unsaved")).to_contain_text("was not saved")
