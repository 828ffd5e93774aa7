"""The clinician's page, in a real browser."""

from playwright.sync_api import expect

from tests.known_issues.showing import known, the_fault
from tests.page.conftest import browser as browser
from tests.page.stage import ask, listed, made_up_answer, paste, reply_with, visit


@known("only a line's first number is taken for a mark")
def test_a_numbered_list_on_one_line_is_not_read_as_one_condition(browser, shared_cluster):
    with visit(browser, shared_cluster) as page:
        paste(page, "1. recurrent otitis 2. asthma 3. idiopathic pneumonia")
        page.locator("#choices .notice select").select_option(label="only marks the row")
        read, is_asking = listed(page), page.locator("#choices .notice").count()
    with the_fault():
        assert len(read) == 3 or is_asking


@known("asking takes only the typed text")
def test_asking_again_keeps_the_corrections(browser, shared_cluster):
    with visit(browser, shared_cluster) as page:
        paste(page, "gout\nflu")
        reply_with(page, made_up_answer(reading=[{"text": "rhonchi", "mark": "absent"}]))
        ask(page, "no rhonchi")
        mark = page.locator("#reading li > button").first
        expect(mark).to_have_text("no rhonchi")
        reply_with(page, {"code": "too_many_missing", "detail": "three are missing"}, 503)
        with page.expect_request("**/v1/answers") as corrected:
            mark.click()
        assert corrected.value.post_data_json["findings"]
        expect(page.locator("#headline")).to_have_text("No set was given")
        with page.expect_request("**/v1/answers") as again:
            page.locator("#question").press("Enter")
        sent = again.value.post_data_json
    with the_fault():
        assert "findings" in sent
