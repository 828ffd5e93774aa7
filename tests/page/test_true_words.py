"""The page says only what is so of a set, and takes only what the clinician chose."""

import pytest
from playwright.sync_api import expect

from tests.page.stage import ask, choose, kept, listed, made_up_answer, names, paste, reply_with
from tests.page.test_open_epoch import COLI, cluster, page  # noqa: F401

# ruff: noqa: F811


def advise(page, *findings, order=()):
    checks = [{"finding": e, "speaks_for": ["flu"], "speaks_against": []} for e in findings]
    advice = {"epoch": 1, "order": order, "checks": checks, "unweighed": []}
    page.route("**/v1/checks", lambda route: route.fulfill(json=advice))
    ask(page, "fever")
    page.get_by_role("button", name="What should I check next?").click()


def test_asking_again_keeps_the_corrections(page):
    reply_with(page, made_up_answer(reading=[{"text": "rhonchi", "mark": "absent"}]))
    ask(page, "no rhonchi")
    mark = page.locator("#reading li > button").first
    expect(mark).to_have_text("no rhonchi")
    reply_with(page, {"code": "too_many_missing", "detail": "three are missing"}, 503)
    with page.expect_request("**/v1/answers") as corrected:
        mark.click()
    expect(page.locator("#headline")).to_have_text("No set was given")
    with page.expect_request("**/v1/answers") as again:
        page.locator("#question").press("Enter")
    assert again.value.post_data_json["findings"] == corrected.value.post_data_json["findings"]


@pytest.mark.parametrize("epoch", [1, 2])
def test_a_correction_brings_back_no_set_of_an_earlier_epoch(page, epoch):
    reply_with(page, made_up_answer(reading=[{"text": "rhonchi", "mark": "absent"}]))
    ask(page, "no rhonchi")
    expect(page.locator("#reliance")).to_be_visible()
    leads = {"answer_id": "b", "epoch": epoch, "leads": [{"text": "flu"}], "unproven": "no cases"}
    reply_with(page, leads)
    page.locator("#reading li > button").first.click()
    expect(page.locator("#leads bdi")).to_have_text(["flu"])
    expect(page.locator("#reliance")).to_have_count(int(epoch == 1))


@pytest.mark.parametrize("marks", ["1. |2. |3. ", "1)|2)|3)", "(a) |(b) |(c) ", "#4 |#5 |#6 "])
@pytest.mark.parametrize("between", [" ", ", ", "; "])
def test_a_numbered_list_on_one_line_is_not_read_as_one_condition(page, marks, between):
    wanted = ["recurrent otitis", "asthma", "idiopathic pneumonia"]
    paste(page, between.join(map("".join, zip(marks.split("|"), wanted, strict=True))))
    choose(page, "The numbers within a line", "start new rows")
    for select in page.locator("#choices .notice select").all():
        select.select_option(label="only marks the row")
    assert listed(page) == wanted


def test_numbered_names_of_the_catalogue_need_no_question(page):
    paste(page, f"1. glossitis 2. {COLI} 3. T2DM")
    assert listed(page) == ["glossitis", COLI, "T2DM"]
    expect(page.locator("#choices .notice")).to_have_count(0)


@pytest.mark.parametrize(("beside", "asks"), [("acute glossitis?", 1), ("seen today", 0)])
def test_a_second_column_of_diagnoses_is_not_left_out_unasked(page, beside, asks):
    paste(page, f"bed one\tT2DM\t{beside}\nbed two\t{COLI}\tnothing more")
    expect(page.get_by_label("The conditions are in")).to_be_visible()
    expect(page.locator("#choices .notice")).to_have_count(asks)


def test_a_guided_set_does_not_claim_that_the_best_supported_come_first(page):
    kinds = [kept("gout", group="ills", assured_support=0.01), kept("flu", group="ills")]
    reply_with(page, made_up_answer(answers=kinds, guided=True))
    ask(page, "fever")
    expect(page.locator("#assured")).to_contain_text("shared model come first")
    expect(page.locator("#assured summary .track")).to_have_attribute(
        "aria-label", "support 0.1 of 1"
    )


def test_a_double_click_marks_one_check(page):
    reply_with(page, made_up_answer(answers=[kept("gout"), kept("flu")]))
    advise(page, "rash", "cough")
    page.get_by_role("button", name="rash is present").click()
    expect(page.locator("#learned li")).to_have_count(1)
    sent = []
    page.on("request", sent.append)
    page.get_by_role("button", name="cough is present").dispatch_event("click", {"detail": 2})
    page.get_by_role("button", name="Undo rash").click()
    expect(page.locator("#learned")).to_have_count(0)
    assert [each.post_data_json["learned"] for each in sent if each.method == "POST"] == [[]]


def test_a_reordered_set_shows_its_order_and_keeps_its_warning(page):
    kinds = [kept("gout", group="ills"), kept("flu", group="ills", assured_support=0)]
    reply_with(page, made_up_answer(answers=kinds))
    advise(page, "rash", order=["flu", "gout"])
    page.get_by_role("button", name="rash is present").click()
    expect(page.locator("#learned li")).to_have_count(1)
    expect(names(page, "supported")).to_have_text(["flu", "gout"])
    expect(names(page, "supported").first).to_be_visible()
    expect(page.locator("#supported li").first).to_contain_text("few hospitals or none")
    expect(page.locator("#supported")).to_contain_text("give false scores")


def test_a_set_of_every_condition_says_that_it_rules_nothing_out(page, cluster):
    count = page.request.get(
        f"{cluster.urls['hub-0']}/v1/status", headers={"Authorization": f"Bearer {cluster.token}"}
    ).json()["epoch"]["conditions"]
    for size in count, count - 1:
        reply_with(page, made_up_answer(answers=[kept(f"ill {at}") for at in range(size)]))
        ask(page, "fever")
        expect(page.locator("#headline")).to_contain_text(f"{size} conditions")
        expect(page.get_by_text("rules nothing out")).to_have_count(int(size == count))
