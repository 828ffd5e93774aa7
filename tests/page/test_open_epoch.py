"""The clinician's page in an open epoch: in a real browser, over HTTPS, at a phone's width."""

import re
import ssl
import urllib.error
import urllib.request

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from concordance import Client
from concordance.client.errors import NotProven
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import STATUSES, Finding, TokenRequest
from concordance.wire.catalogue import Condition
from tests.clusters import at_length, calibrate, labelled
from tests.page.stage import (
    DESKTOP,
    ask,
    choose,
    confirm,
    first_rows,
    holding,
    https_cluster,
    in_groups,
    kept,
    listed,
    made_up_answer,
    names,
    paste,
    reply_with,
    start,
    texts,
    untick,
    visit,
)

UNSEEN = [
    Condition("<i>Quincke’s</i> œdéma", "T78.3", ("angio-oedema",), "unheard of"),
    Condition("diabetes mellitus, type 2", "E11", ("T2DM",), "unheard of"),
    Condition("46,XY sex reversal 1", stratum="unheard of"),
    Condition("E. coli infection", stratum="unheard of"),
    Condition("hand, foot and mouth disease", stratum="unheard of"),
]
QUINCKE, DIABETES, REVERSAL, COLI, MOUTH = texts(UNSEEN)
UNSEEN += [
    Condition("glossitis", "K14.0", stratum="unheard of"),
    Condition("acute glossitis", "K14.1", stratum="unheard of"),
]
WAITED_OUT = ("epoch_not_ready", "rate_limited")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    with https_cluster(tmp_path_factory.mktemp("open"), small_workload) as cluster:
        calibrate(cluster, catalogue=[*read_catalogue(small_workload / "catalogue.jsonl"), *UNSEEN])
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client.from_profile(cluster.profile) as client:
        yield client


@pytest.fixture(scope="module")
def case(cluster, client):
    """A question, and its answer, which has a few candidates."""
    questions = (each.question for each in labelled(cluster) if each.group == "common")
    asked = ((question, client.ask(question, details=True)) for question in questions)
    question, answer = next(each for each in asked if 2 <= len(each[1].answers) <= 20)
    answer.answers = in_groups(answer.answers)
    return question, answer


@pytest.fixture
def page(browser, cluster):
    with visit(browser, cluster) as page:
        yield page


def test_a_question_alone_gets_the_hubs_set_with_rare_conditions_apart(page, case):
    question, answer = case
    assert page.url.startswith("https:") and "token" not in page.url
    ask(page, question)
    expect(names(page, "supported")).to_have_text(texts(answer.answers))
    expect(page.locator("#headline")).to_be_in_viewport()
    expect(page.locator("#unusual")).to_have_count(0)
    expect(page.locator("#rare h3")).to_have_text("Too rare to exclude")
    expect(page.locator("#rare > ul bdi")).to_have_text(
        texts(each for each in answer.not_excluded if each.backed)
    )
    expect(page.get_by_text(QUINCKE)).to_be_hidden()
    page.locator("#unbacked summary").click()
    expect(page.get_by_text(QUINCKE)).to_be_visible()


def test_kinds_of_one_thing_read_as_one_line_and_the_shorter_list_is_marked(page):
    kinds = [kept(f"{kind} abscess", group="<b>abscess</b>") for kind in ("acute", "cold", "deep")]
    kinds[0] |= {"assured_support": 0.02, "shortlisted": True}
    faint = [
        each | {"assured_support": 0.0001} for each in (kept("gout", group="arthritis"), *kinds[1:])
    ]
    reply_with(page, made_up_answer(answers=[kinds[0], *faint], shortlist_coverage=0.8))
    ask(page, "fever")
    line = page.locator("#assured summary")
    expect(line).to_have_text("<b>abscess</b>, 3 kinds1 on the shorter list")
    expect(page.locator("#assured li > bdi:visible")).to_have_text(["gout"])
    expect(page.locator("#assured")).to_contain_text("The best supported come first")
    expect(page.locator("#shorter")).to_contain_text("at least 80% of such lists")
    best, least = (each.bounding_box()["width"] for each in page.locator(".bar:visible").all())
    assert best >= 40 and 8 <= least < best / 2
    line.press("Enter")
    expect(page.locator("#assured li > bdi:visible")).to_have_count(4)
    expect(page.locator("#assured li:has(> .short) > bdi")).to_have_text(["acute abscess"])


def test_what_must_not_be_missed_comes_first_and_no_list_hides_it_silently(page):
    answers = [kept(COLI, must_not_miss=True, precaution=True, group="g"), kept(MOUTH, group="g")]
    rare = [{"text": REVERSAL, "backed": False, "must_not_miss": True}]
    reply_with(page, made_up_answer(answers=answers, not_excluded=rare))
    ask(page, "fever")
    expect(page.locator("#outcome .rows li > bdi:visible")).to_have_text([COLI, MOUTH, REVERSAL])
    expect(names(page, "gravest")).to_have_text([COLI])
    expect(page.locator("#headline")).to_have_text("2 conditions to consider")
    paste(page, MOUTH)
    expect(page.locator("#outcome")).to_contain_text(f"must not be missed: {COLI}.")


def test_what_is_learnt_reorders_the_same_set_and_asks_no_new_question(page, client, cluster):
    def followed(answer):
        checks = client.checks(answer).checks if 2 <= len(answer.answers) <= 20 else []
        learned = [Finding(each.finding, "absent") for each in checks[:1]]
        return checks, client.checks(answer, learned).reordered(answer).answers

    for question in (each.question for each in labelled(cluster)):
        checks, after = followed(answer := client.ask(question, details=True))
        if (expected := texts(after)) != texts(in_groups(answer.answers)):
            break
    reply_with(page, msgspec.to_builtins(answer))  # a late node could give another
    ask(page, question)
    expect(names(page, "supported")).to_have_count(len(after))
    before, sent = names(page, "supported").all_text_contents(), []
    page.on("request", lambda each: sent.append(each.url.rpartition("/")[2]))
    page.get_by_role("button", name="What should I check next?").click()
    expect(page.locator("#to-check b")).to_have_text([each.finding for each in checks])
    expect(page.locator("#to-check li").first).to_contain_text(f"for: {checks[0].speaks_for[0]}")
    page.get_by_role("button", name=f"{checks[0].finding} is absent", exact=True).click()
    expect(names(page, "supported")).to_have_text(expected)
    expect(page.locator("#supported .bar")).to_have_count(0)
    waiting = page.locator("#to-check b").all_text_contents()[: len(checks) - 1]
    assert waiting == [each.finding for each in checks[1:]]
    expect(page.locator("#record")).to_be_visible()
    page.get_by_role("button", name=f"Undo {checks[0].finding}").click()
    expect(names(page, "supported")).to_have_text(before)
    assert before != expected and sorted(before) == sorted(expected) and set(sent) == {"checks"}


def test_no_reply_about_checks_changes_the_set_and_a_refusal_leaves_it(page):
    reply_with(page, made_up_answer(answers=[kept("gout"), kept("flu"), kept("mumps")]))
    check = {"finding": "<b>rash</b>", "speaks_for": ["flu"], "speaks_against": []}
    advice = {"epoch": 1, "order": ["flu", "invented"], "checks": [check], "unweighed": []}
    page.route("**/v1/checks", lambda route: route.fulfill(json=advice))
    ask(page, "fever")
    page.get_by_role("button", name="What should I check next?").click()
    present = page.get_by_role("button", name="<b>rash</b> is present")
    expect(present).to_be_visible()
    refusal = {"status": 422, "json": {"code": "invalid_request"}}
    page.route("**/v1/checks", lambda route: route.fulfill(**refusal), times=1)
    present.click()
    expect(page.locator("#checks")).to_contain_text("could not take")
    expect(page.locator("#learned")).to_have_count(0)
    present.click()
    expect(page.locator("#learned")).to_contain_text("<b>rash</b>: present")
    expect(names(page, "supported")).to_have_text(["flu", "gout", "mumps"])
    ask(page, "cough")
    expect(names(page, "supported")).to_have_text(["gout", "flu", "mumps"])
    expect(page.locator("#learned")).to_have_count(0)


def test_what_was_not_understood_is_named(page):
    unclear = {"text": "MS", "mark": "present", "understood": False, "may_mean": ["a", "b"]}
    reply_with(page, made_up_answer(reading=[{"text": "cough", "mark": "present"}, unclear]))
    ask(page, "cough, MS")
    expect(page.locator("#not-understood")).to_contain_text("“MS”, which may mean a or b.")
    expect(page.locator("#reading .unknown button")).to_have_text(["MS"])


def test_reasons_come_on_request_and_a_refusal_of_them_leaves_the_set(page, client, case):
    question, answer = case
    given = {each.text: each for each in client.reasons(question).conditions}
    expected = [
        f"{label}: {'; '.join(findings)}"
        for each in map(given.get, texts(answer.answers))
        for label, findings in (("For", each.speak_for), ("Against", each.speak_against))
        if findings
    ]
    ask(page, question)
    refusal = {"status": 422, "json": {"code": "invalid_request"}}
    page.route("**/v1/reasons", lambda route: route.fulfill(**refusal), times=1)
    page.get_by_role("button", name="Why are these here?").click()
    expect(page.locator("#why")).to_contain_text("could not take this question")
    page.get_by_role("button", name="Why are these here?").click()
    expect(page.locator(".why:visible")).to_have_text(expected)
    expect(names(page, "supported")).to_have_text(texts(answer.answers))
    assert expected


def test_a_recipe_for_bread_gets_a_notice_beside_the_hubs_whole_set(page, client, case):
    recipe = "Knead flour, yeast and warm water for ten minutes, and bake until golden."
    with pytest.raises(NotProven, match="tells too little"):
        client.ask(recipe)
    recipe = f"{case[0]} {recipe} Glaze each loaf, sprinkle sesame, and serve warm."
    answer = client.ask(recipe, details=True)
    ask(page, recipe)
    expect(page.locator("#unusual")).to_be_in_viewport()
    expect(names(page, "supported")).to_have_text(first_rows(answer))
    assert answer.unusual


def test_the_catalogue_is_searched_and_a_choice_narrows_the_set_but_loses_nothing(page, case):
    question, answer = case
    first, *others = texts(answer.answers)
    ask(page, question)
    expect(names(page, "supported")).to_have_text([first, *others])
    paste(page, first)
    for query in ("t78", "ANGIO oed", "œdema", "quincke"):
        page.locator("#search").fill(query)
        expect(page.locator("#matches")).to_contain_text(QUINCKE)
    page.locator("#search").press("Enter")
    assert listed(page) == [first, QUINCKE]
    expect(names(page, "supported")).to_have_text([first])
    expect(names(page, "rare")).to_have_text([QUINCKE])
    expect(page.locator("#outcome")).to_contain_text(f"Your list hides {len(others)} of the set")
    assert names(page, "outside").all_text_contents()[: len(others)] == others
    for text in (first, QUINCKE):
        untick(page, text)
    expect(names(page, "supported")).to_have_text([first, *others])


def test_the_catalogues_names_settle_how_a_list_is_read(page):
    whole = [DIABETES.upper(), REVERSAL, COLI, MOUTH]
    for pasted in (
        "{}\r\n\n {} \n{}\n{}",
        "{}; {};{};{}",
        "{}; {};{}\t{}",
        "{}\t{}\n{}\t{}",
        "1) {}\n2) {}\n(3) {}\n4: {}",
        "- {}\n• {}\n* {}\n{}",
        '"{}","{}","{}","{}"',
        "1\tE11\t{}\n2\t\t{}\n3\t\t{}\n4\t\t{}",
    ):
        paste(page, pasted.format(*whole))
        assert listed(page) == whole, pasted
        expect(page.locator("#read-title")).to_contain_text("Read as 4 conditions")
        expect(page.locator("#unknown")).to_be_hidden()


@pytest.mark.parametrize(
    "layout",
    [
        "{}, {}, {}, and {}.",
        "{},{},{},{}",
        "1. {} 2. {} 3. {} 4. {}",
        "1. {}. 2. {}. 3. {}. 4. {}.",
        "- {}\n• {}\n* {}\nd) {}",
        "1\tE11\t{}\n2\t{}\n3\t{}\n4\t{}\nt2dm",
        "{} / {} / {} / {}",
        "{}/{}/{}/{}",
        "{} (E11)\n{} or {}\n?{}",
        "250.00, 486, {}\n{}, 18, 21\n100\t{}\n{}",
    ],
)
def test_a_name_in_a_doubtful_layout_is_read_or_else_shown_in_a_notice(page, layout):
    whole = [DIABETES, REVERSAL, COLI, MOUTH]
    paste(page, layout.format(*whole))
    is_asked = page.locator("#choices .notice").count() and not listed(page)
    noticed = page.locator("#read td" if is_asked else "#unknown li").all_text_contents()
    read = {each.removesuffix(" (E11)") for each in listed(page)}
    assert all(name in read or any(name in each for each in noticed) for name in whole)


def test_only_the_unknown_conditions_of_a_table_are_named(page):
    conditions = [COLI, "dropsy", DIABETES, MOUTH, "the vapours", "glossitis"]
    paste(page, "\n".join(f"Bed {at}\t{e}\tmild, 3 days" for at, e in enumerate(conditions)))
    expect(names(page, "unknown")).to_have_text(["dropsy", "the vapours"])


def test_every_notice_can_be_reached(page):
    paste(page, "\n".join(unknown := [f"zz{at}" for at in range(17)]))
    page.get_by_role("button", name="Show more of the other 7").click()
    expect(names(page, "unknown")).to_have_text(unknown)


def test_a_name_that_is_not_recognised_is_shown_and_can_be_corrected(page, case):
    paste(page, "e. coli infecton, T2DM, dropsy")
    choose(page, "The commas", "separate names")
    expect(page.locator("#unknown li > bdi")).to_have_text(["e. coli infecton", "dropsy"])
    page.get_by_role("button", name=f"Use {COLI}").click()
    assert listed(page) == [COLI, "T2DM", "dropsy"]
    ask(page, case[0])
    expect(page.locator("#outcome")).to_contain_text("Not recognised in your list")


@pytest.mark.parametrize("between", [" / ", "/", " ", " - ", " & "])
def test_a_correction_drops_no_other_name_on_its_line(page, between):
    paste(page, between.join(["T2DM", "e. coli infecton", "zzz"]))
    page.get_by_role("button", name=f"Use {COLI}").click()
    assert listed(page) == ["T2DM", COLI, "zzz"]
    expect(page.locator("#unknown li > bdi")).to_have_text(["zzz"])


def test_a_code_beside_its_own_name_needs_no_correction(page):
    for pasted in ("K14.0 glossitis", "K14.0 - glossitis", "k14.0: Glossitis", "glossitis [K14.0]"):
        paste(page, pasted)
        expect(page.locator("#read-title")).to_contain_text("Read as 1 condition.")
        expect(page.locator("#unknown")).to_be_hidden()


def test_a_name_or_code_that_stands_in_the_line_exactly_is_offered_first(page):
    for pasted, offered in {
        "likely glossitis": ["glossitis"],
        "K14.01 glossitis": ["glossitis"],
        "sore tongue K14.0": ["glossitis"],
        "likely acute glossitis": ["acute glossitis"],
        "K14.1 glossitis": ["acute glossitis", "glossitis"],
        "acut glossitis": ["glossitis", "acute glossitis"],
        "glosittis": ["glossitis"],
        "K14.2": [],
    }.items():
        paste(page, pasted)
        assert page.locator("#unknown button bdi").all_text_contents() == offered, pasted
        expect(page.locator("#read-title")).to_contain_text("Read as 0 conditions")


def test_a_correction_keeps_the_other_name_in_a_quoted_cell(page):
    paste(page, '"T2DM, mouth disease"')
    page.get_by_role("button", name=f"Use {DIABETES}").click()
    page.get_by_role("button", name=f"Use {MOUTH}").click()
    assert listed(page) == [DIABETES, MOUTH]


@pytest.mark.parametrize("beside", ["(or T2DM)", "(type 1)", "(2nd: T2DM)", "(E11)", "/ T2DM"])
def test_nothing_beside_a_name_is_dropped_in_silence(page, beside):
    paste(page, pasted := f"{COLI} {beside}")
    assert listed(page) == [pasted]
    expect(names(page, "unknown")).to_have_text([pasted])


def test_the_question_is_shown_with_its_own_spaces(page):
    ask(page, at_length("fever  and\tcough"))
    assert page.locator("#asked").inner_text() == at_length("fever  and\tcough")


def test_a_barred_clinician_is_told_so(page):
    reply_with(page, {"code": "unauthorized", "detail": "north/ann is barred"}, 401)
    ask(page, "q")
    expect(page.locator("#token-problem")).to_contain_text("barred this account")


def test_a_token_that_only_reads_is_sent_to_the_operators_screen(page, client):
    page.get_by_role("button", name="Sign out").click()
    page.get_by_label("Access token").fill(client.issue_token(TokenRequest("wall", "read")).token)
    page.keyboard.press("Enter")
    expect(page.locator("#token-problem")).to_contain_text("/operator.html")


MISREAD = at_length("66-year-old woman with fatigue.") + " No fever, wheeze. Kein Husten."


def marks(page):
    return page.locator("#reading li > button")


def test_one_click_corrects_a_mark_and_its_leads_are_no_set(page, client):
    first = client.ask(MISREAD)
    ask(page, MISREAD)
    said = ["no " * (each.mark == "absent") + each.text for each in first.reading]
    expect(marks(page)).to_have_text(said)
    expect(page.locator("#unread bdi")).to_have_text(first.unread)
    with page.expect_request("**/v1/answers") as asked:
        marks(page).get_by_text("wheeze").click()
    corrected = [replace(e, mark="present") if e.text == "wheeze" else e for e in first.reading]
    sent = asked.value.post_data_json
    assert "question" not in sent and sent["findings"] == msgspec.to_builtins(corrected)
    expect(page.get_by_label("wheeze is present")).to_be_focused()
    leads = client.ask(findings=corrected, accept_unproven=True).leads
    expect(page.locator("#leads bdi")).to_have_text(texts(leads))
    expect(page.locator("#unread")).to_be_visible()
    expect(page.locator("#leads :is(.rows, .bar)")).to_have_count(0)
    assert "%" not in page.locator("#leads").inner_text()
    expect(page.locator("#first-read")).to_contain_text("as it was first read")
    expect(names(page, "supported")).to_have_text(first_rows(first))

    with page.expect_request(lambda again: "findings" in (again.post_data or "")) as again:
        page.locator("#question").press("Enter")
    assert again.value.post_data_json["findings"] == sent["findings"]
    expect(page.locator("#leads bdi")).to_have_text(texts(leads))
    page.get_by_role("button", name="Confirm the diagnosis").click()
    expect(page.locator("#answer-question")).to_have_value(MISREAD)
    expect(confirm(page, COLI)).to_contain_text("Saved")
    page.get_by_label("The mark of fever").select_option("relative")
    expect(marks(page).filter(has_text="fever")).to_have_text("relative: fever")
    expect(page.locator("#leads")).to_be_visible()
    page.get_by_role("button", name="Undo the corrections").click()
    expect(marks(page)).to_have_text(said)
    expect(page.locator("#reliance")).to_be_visible()
    expect(page.locator("#leads")).to_have_count(0)


def test_the_next_question_gets_no_leads_unasked(page):
    reply_with(page, {"code": "not_proven", "detail": "the cases are drawn", "answer_id": "a"}, 422)
    with page.expect_request("**/v1/answers") as refused:
        ask(page, "fever")
    expect(page.locator("#unproven")).to_contain_text("The cases are drawn.")
    with page.expect_request("**/v1/answers") as accepted:
        page.get_by_role("button", name="Show unchecked leads").click()
    assert len({each.value.headers["concordance-question"] for each in (refused, accepted)}) == 1
    with page.expect_request(lambda sent: "cough" in (sent.post_data or "")) as sent:
        ask(page, "cough")
    assert "accept_unproven" not in sent.value.post_data_json


def test_a_discounted_hospital_is_not_said_to_count(page, case):
    def with_a_discount(route):
        status = route.fetch().json()
        status["epoch"]["discounted"] = ["hospital-02"]
        route.fulfill(json=status)

    page.route("**/v1/status", with_a_discount)
    ask(page, case[0])
    expect(page.locator("#record summary")).to_have_text(
        "6 of 7 hospitals counted, and 1 discounted"
    )
    expect(page.locator("#record")).to_contain_text("too rare to exclude: hospital-02")


def test_what_a_list_hides_is_in_the_same_parts_as_the_set(page):
    precautions = [kept(f"precaution {at}", precaution=True) for at in range(117)]
    answers = [kept(COLI), kept("gout"), kept("pushed", assured_support=0), *precautions]
    rare = [{"text": "rare", "backed": True}, {"text": "rarer", "backed": False}]
    reply_with(page, made_up_answer(answers=answers, not_excluded=rare))
    paste(page, COLI)
    ask(page, "q")
    expect(page.locator("#outcome")).to_contain_text("hides 119 of the set, 1 of them with assured")
    expect(page.locator("#outside summary")).to_have_text("Hidden by your list (121)")
    page.locator("#outside summary").click()
    expect(page.locator("#outside h3")).to_have_text(
        [
            "Supported by the hospitals (1)",
            "In the set, with support from few hospitals or none (1)",
            "Kept as a precaution (117)",
            "Too rare to exclude (2)",
        ]
    )
    expect(names(page, "outside section:first-of-type")).to_have_text(["gout"])


def test_a_refusal_counts_and_names_the_missing_hospitals(page):
    missing = ["hospital-01", "hospital-04", "<b>north"]
    reply_with(page, {"code": "too_many_missing", "epoch": 1, "missing": missing}, 503)
    ask(page, "q")
    expect(page.locator("#outcome")).to_contain_text(f"from 3 of 7: {', '.join(missing)}.")


@pytest.mark.parametrize("rate_per_s", [1, 0.2])
def test_a_token_with_a_low_rate_signs_in_and_asks(page, cluster, client, case, rate_per_s):
    token = client.issue_token(TokenRequest(f"kiosk-{rate_per_s}", rate_per_s=rate_per_s)).token
    page.get_by_role("button", name="Sign out").click()
    page.get_by_label("Access token").fill(token)
    page.keyboard.press("Enter")
    expect(page.locator("#question")).to_be_focused()
    ask(page, case[0])
    expect(names(page, "supported")).to_have_text(texts(case[1].answers))


def test_thousands_of_precautions_and_rare_conditions_stay_apart_and_within_reach(page):
    precautions = [kept(f"<b>{'long' * 20}</b> {at}", precaution=True) for at in range(9000)]
    rare = [{"text": f"rare {at}", "backed": at < 2} for at in range(9000)]
    reply_with(page, made_up_answer(answers=[kept("gout"), *precautions], not_excluded=rare))
    ask(page, "q")
    headline = "1 condition to consider, and 9,000 kept as a precaution"
    expect(page.locator("#headline")).to_have_text(headline)
    expect(page.locator("#outcome .rows li:visible")).to_have_text(["gout", "rare 0", "rare 1"])
    page.locator("#precautions summary").click()
    page.locator("#precautions").get_by_role("button").click()
    expect(names(page, "precautions")).to_have_count(220)
    page.get_by_label("Find among these 9,000").fill("8999")
    expect(names(page, "precautions")).to_have_text([precautions[-1]["text"]])


def test_the_promise_always_comes_with_its_conditions_and_the_hubs_doubts(page, cluster):
    def doubtful(route):
        route.fulfill(json={**route.fetch().json(), "alerts": ["coverage_low: spot checks miss"]})

    page.route("**/v1/status", doubtful)
    many = [kept(f"condition {at}") for at in range(15)]
    reply_with(page, made_up_answer(answers=many, missing=["hospital-01"], liars_tolerated=1))
    ask(page, "q")
    expect(page.locator("#reliance")).to_contain_text("which this page can't check")
    expect(page.locator("#reliance")).to_contain_text("at most 1 hospital gave false scores")
    expect(page.locator("#record summary")).to_have_text("6 of 7 hospitals counted")
    expect(page.locator("#outcome .notice")).to_contain_text("missed the right answer more often")
    expect(page.locator("body")).not_to_contain_text(re.compile("guarantee|coverage_low"))


def test_what_liars_alone_could_have_backed_is_shown_but_never_called_supported(page):
    pushed = {"text": "pushed", "assured_support": 0}
    reply_with(page, made_up_answer(answers=[kept("gout"), pushed]))
    ask(page, "q")
    expect(page.locator("#headline")).to_have_text("2 conditions to consider")
    expect(names(page, "assured")).to_have_text(["gout"])
    expect(names(page, "unassured")).to_have_text(["pushed"])


def test_a_set_never_stands_beside_another_question(page):
    with holding(page, "**/v1/answers", 2) as held:
        for question in ("first patient", "second patient"):
            with page.expect_request("**/v1/answers"):
                ask(page, question)
    expect(page.locator("#headline")).to_contain_text("Asking")
    held[1].fulfill(json=made_up_answer(answers=[kept("the second's")]))
    expect(names(page, "supported")).to_have_text(["the second's"])
    with page.expect_response("**/v1/status"):
        held[0].fulfill(json=made_up_answer(answers=[kept("the first's")]))
    expect(page.locator("#asked")).to_have_text("second patient")
    expect(names(page, "supported")).to_have_text(["the second's"])
    page.locator("#question").press("x")
    expect(page.locator("#supported")).to_have_count(0)


def test_no_refusal_shows_a_code_and_enter_retries(page):
    page.clock.install()
    for code in [*STATUSES.keys() - {"unauthorized"}, "code_of_the_future"]:
        reply_with(page, {"code": code, "detail": "Expected `str` - at `$.question`"}, 503)
        page.locator("#question").fill(code[::-1])
        page.locator("#ask").click()
        while code in WAITED_OUT and page.locator("#outcome .alarm").is_hidden():
            page.clock.fast_forward(11_000)
        expect(page.locator("#headline")).to_have_text("No set was given")
        shown = page.locator("#result").inner_text().replace(code[::-1], "")  # less the question
        assert not re.search(rf"[_`$]|\b{code}\b", shown)
        expect(page.locator("#ask")).to_be_focused()
    reply_with(page, made_up_answer())
    page.keyboard.press("Enter")
    expect(names(page, "supported")).to_have_text(["gout"])


def test_a_bad_token_is_reported_at_once_and_signing_out_leaves_nothing(page, cluster, case):
    ask(page, case[0])
    expect(page.locator("#supported")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    assert case[0] not in page.content() + page.locator("#question").input_value()
    page.reload()
    for wrong in ("wrong", "wröng"):
        page.get_by_label("Access token").fill(wrong)
        page.keyboard.press("Enter")
        expect(page.locator("#token-problem")).to_contain_text("This token is not valid")
        expect(page.get_by_label("Access token")).to_be_focused()
    page.keyboard.insert_text(cluster.token)
    page.keyboard.press("Enter")
    expect(page.locator("#question")).to_be_focused()


def test_p4_an_older_epoch_from_another_hub_is_never_shown(page, cluster):
    reply_with(page, made_up_answer(epoch=1))
    ask(page, "q")
    expect(names(page, "supported")).to_have_text(["gout"])
    stale = made_up_answer(epoch=0, answers=[kept("stale")])
    page.route(f"{cluster.urls['hub-0']}/v1/answers", lambda route: route.fulfill(json=stale))
    with page.expect_request(f"{cluster.urls['hub-1']}/v1/answers") as sent:
        ask(page, "another")
    assert sent.value.post_data_json["min_epoch"] == 1
    expect(names(page, "supported")).to_have_text(["gout"])


def test_only_a_hubs_origin_may_call_and_only_what_the_page_needs(cluster):
    context = ssl.create_default_context(cafile=cluster.config("hub-0").tls.authority)

    def allowed(path, origin):
        url, headers = cluster.urls["hub-1"] + path, {"Origin": origin}
        request = urllib.request.Request(url, headers=headers, method="OPTIONS")
        try:
            with urllib.request.urlopen(request, context=context) as reply:
                return reply.headers["Access-Control-Allow-Origin"]
        except urllib.error.HTTPError as refusal:
            return refusal.headers["Access-Control-Allow-Origin"]

    own = cluster.urls["hub-0"]
    assert allowed("/v1/answers", own) == own
    assert allowed("/v1/tokens", own) is None
    assert allowed("/v1/services/wards/answers", own) == own
    assert allowed("/v1/services/wards/calibrations", own) is None
    assert allowed("/v1/services/wards", own) is None
    for other in ("null", "https://ehr.test", own[:-1], own + "0", own.replace("https", "http")):
        assert allowed("/v1/answers", other) is None


@pytest.mark.parametrize("fault", ["kill", pytest.param("pause", marks=pytest.mark.long)])
def test_it_carries_on_when_its_own_hub_is_lost(browser, cluster, case, fault):
    question, answer = case
    with visit(browser, cluster, DESKTOP) as page:
        page.locator("#question").fill(question)
        getattr(cluster, fault)("hub-0")
        try:
            page.keyboard.press("Enter")
            expect(names(page, "supported")).to_have_text(texts(answer.answers))
            expect(page.locator("#record")).to_contain_text("answer hub-1-")
            expect(page.locator("#question")).to_have_value(question)
        finally:
            cluster.kill("hub-0")
            start(cluster, "hub-0")


def test_a_list_that_hides_the_shorter_list_says_so(page):
    answers = [kept(COLI, shortlisted=True), kept(MOUTH)]
    reply_with(page, made_up_answer(answers=answers, shortlist_coverage=0.8))
    ask(page, "fever")
    expect(page.locator("#shorter")).to_contain_text("has 1 of the set. Over many")
    paste(page, MOUTH)
    expect(page.locator("#shorter")).to_contain_text("None of these is on the shorter list")
    expect(page.locator("#shorter")).not_to_contain_text("80%")


def test_reasons_of_another_epoch_are_not_drawn_and_no_older_set_follows_them(page):
    conditions = [{"text": "gout", "speak_for": ["sore toe"]}]
    reasons = {"epoch": 2, "conditions": conditions, "unweighed": []}
    page.route("**/v1/reasons", lambda route: route.fulfill(json=reasons))
    reply_with(page, made_up_answer())
    ask(page, "sore toe")
    page.get_by_role("button", name="Why are these here?").click()
    expect(page.locator("#why")).to_contain_text("Ask the question again")
    expect(page.locator(".why")).to_have_count(0)
    with page.expect_request("**/v1/answers") as sent:
        ask(page, "hot toe")
    assert sent.value.post_data_json["min_epoch"] == 2


def test_another_requests_reply_is_not_shown(page, cluster, case):
    stray = {"json": made_up_answer(), "headers": {"Concordance-Call": "another"}}
    page.route(f"{cluster.urls['hub-0']}/v1/answers", lambda route: route.fulfill(**stray))
    ask(page, case[0])
    expect(names(page, "supported")).to_have_text(texts(case[1].answers))


def test_a_question_has_the_same_id_at_the_next_hub(page, cluster, case):
    sent = []
    page.on("request", lambda each: sent.append(each) if "v1/answers" in each.url else None)
    busy = {"status": 503, "json": {"code": "overloaded"}}
    page.route(f"{cluster.urls['hub-0']}/v1/answers", lambda route: route.fulfill(**busy))
    ask(page, case[0])
    expect(names(page, "supported")).to_have_text(texts(case[1].answers))
    assert len(sent) > len({each.headers["concordance-question"] for each in sent}) == 1
