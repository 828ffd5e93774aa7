"""The clinician's page, in a real browser."""

import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.catalogue import Condition
from tests.clusters import calibrate, labelled

CHROMIUM = shutil.which("chromium") or shutil.which("chromium-browser")
pytestmark = pytest.mark.skipif(not CHROMIUM, reason="there is no chromium on PATH")
expect.set_options(timeout=30_000)
UNKNOWN = [f"q{number}" for number in range(50)]  # they share the support, so none has enough


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=CHROMIUM)


@pytest.fixture
def page(browser, shared_cluster):
    """Fails the test on a script error, a breach of the page's policy or an outside request."""
    page, origin, faults = browser.new_page(), shared_cluster.urls["hub-0"], []
    page.on("pageerror", faults.append)
    page.on("console", lambda line: "Security Policy" in line.text and faults.append(line.text))
    page.on("request", lambda sent: sent.url.startswith(origin) or faults.append(sent.url))
    page.goto(f"{origin}/#token={shared_cluster.token}")
    expect(page.locator("#strip li")).to_have_count(7)
    yield page
    page.close()
    assert not faults


def ask(page, question, candidates):
    page.get_by_label("Question", exact=True).fill(question)
    page.get_by_label("Candidate answers").fill("\n".join(candidates))
    page.get_by_role("button").click()


def reply_with(page, status, **body):
    page.route("**/v1/answers", lambda route: route.fulfill(status=status, json=body))


def test_it_shows_the_hubs_set_and_asks_for_no_older_epoch(page, shared_cluster):
    case = next(each for each in labelled(shared_cluster) if each.group == "common")
    with Client.from_profile(shared_cluster.profile) as client:
        answer = client.ask(case.question, case.candidates)
    assert "token" not in page.url
    ask(page, case.question, [*case.candidates, "", case.candidates[0]])
    expect(page.locator("#kept td:first-child")).to_have_text(
        [each.text for each in answer.answers]
    )
    expect(page.locator("#footnote")).to_contain_text(f"Epoch {answer.epoch}")
    expect(page.locator("#budget-text")).to_have_text("Budget in use: 0 of 2")
    with page.expect_request("**/v1/answers") as sent:
        ask(page, "zzz", UNKNOWN)
    assert sent.value.post_data_json["min_epoch"] == answer.epoch
    expect(page.locator("#headline")).to_have_text("The set is empty")
    expect(page.locator("#notice")).to_contain_text("The hospitals replied")
    expect(page.locator("#set")).to_be_hidden()


def test_a_very_large_set_is_explained_and_its_texts_stay_text(page):
    texts = [f"<img src=x onerror=alert({number})> <b>é</b>" for number in range(12)]
    answers = [{"text": text, "assured_support": 0.01} for text in texts]
    absent = {"missing": ["hospital-01"], "muted": ["hospital-02", "hospital-03"]}
    reply_with(page, 200, answer_id="a", epoch=1, exact=True, answers=answers, **absent)
    ask(page, "q", [*texts, "another"])
    expect(page.locator("#kept td:first-child")).to_have_text(texts)
    expect(page.locator("#notice")).to_contain_text("very large")
    expect(page.locator("#strip .missing")).to_have_attribute("title", "hospital-01: missing")
    expect(page.locator("#strip .muted")).to_have_count(2)
    expect(page.locator("#budget .used")).to_have_count(1)


def test_a_precaution_is_marked_and_explained(page):
    answers = [{"text": text, "assured_support": 0, "precaution": text == "b"} for text in "ab"]
    reply_with(page, 200, answer_id="a", epoch=1, exact=True, answers=answers, missing=[], muted=[])
    ask(page, "q", ["a", "b"])
    expect(page.locator("#kept td:first-child")).to_have_text(["a", "b (precaution)"])
    expect(page.locator("#notice")).to_contain_text("Kept only as a precaution: 1")


def test_an_open_epoch_needs_no_list_and_shows_what_is_not_excluded_apart(browser, make_cluster):
    cluster = make_cluster(hubs=1)
    unseen = Condition("<i>Quincke</i>", stratum="unheard of")
    calibrate(cluster, catalogue=[*read_catalogue(cluster.workload / "catalogue.jsonl"), unseen])
    case = next(each for each in labelled(cluster) if each.group == "common")
    with Client.from_profile(cluster.profile) as client:
        answer = client.ask(case.question)
    page = browser.new_page()
    page.goto(f"{cluster.urls['hub-0']}/#token={cluster.token}")
    expect(page.locator("#candidates-hint")).to_contain_text("Optional")
    ask(page, case.question, [])
    expect(page.locator("#kept td:first-child")).to_have_text(
        [each.text for each in answer.answers]
    )
    expect(page.locator("#backed li")).to_have_text(
        [each.text for each in answer.not_excluded if each.backed]
    )
    folded = page.get_by_text(unseen.text)
    expect(folded).to_be_hidden()
    page.locator("#unbacked-title").click()
    expect(folded).to_be_visible()
    ask(page, case.question, ["no such condition"])
    expect(page.locator("#notice")).to_contain_text("not in the catalogue")
    expect(page.locator("#not-excluded")).to_be_hidden()


def test_refusals_are_explained_in_plain_words(page):
    ask(page, "q", [str(number) for number in range(51)])
    expect(page.locator("#notice")).to_contain_text("too many candidates: 51")
    missing = ["hospital-00", "hospital-01", "hospital-02"]
    reply_with(page, 503, code="too_many_missing", missing=missing)
    ask(page, "q", ["a"])
    expect(page.locator("#notice")).to_contain_text("would not carry the guarantee")
    expect(page.locator("#headline")).to_have_text("No set was given")
    expect(page.locator("#budget-text")).to_have_text("Budget in use: 3 of 2")
    page.route("**/v1/answers", lambda route: route.abort())
    ask(page, "q", ["a"])
    expect(page.locator("#notice")).to_contain_text("The hub did not reply")


def test_a_wrong_token_can_be_typed_again(page, shared_cluster):
    page.goto(f"{shared_cluster.urls['hub-0']}/#token=wrong")
    expect(page.get_by_label("Access token")).to_be_visible()
    ask(page, "zzz", UNKNOWN)
    expect(page.locator("#notice")).to_contain_text("does not know this token")
    page.get_by_label("Access token").fill(shared_cluster.token)
    ask(page, "zzz", UNKNOWN)
    expect(page.locator("#headline")).to_have_text("The set is empty")
