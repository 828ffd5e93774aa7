"""Signing in through a provider, and being signed out when idle."""

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import Issuer
from tests.clusters import calibrate, eventually, labelled
from tests.page.stage import ask, chromium_path, confirm, https_cluster, open_form
from tests.providers import provider


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    with https_cluster(tmp_path_factory.mktemp("page"), small_workload) as cluster:
        calibrate(cluster, terse=True, catalogue=read_catalogue(small_workload / "catalogue.jsonl"))
        with provider() as url, Client.from_profile(cluster.profile) as client:
            client.add_issuer("north", Issuer(url, "hubs", page_client_id="page"))
            eventually(lambda: not any(client.issuers()[0].problem for _ in cluster.hubs))
            yield cluster


@pytest.fixture
def page(browser, cluster):
    page, faults = browser.new_context(ignore_https_errors=True).new_page(), []
    page.on("pageerror", faults.append)
    # The provider's own form would load its styles from the web.
    page.context.route(lambda url: "//127.0.0.1:" not in url, lambda route: route.abort())
    yield page
    page.context.close()
    assert not faults


def leave_for_provider(page, cluster):
    page.goto(cluster.urls["hub-0"])
    page.get_by_role("button", name="Sign in with north").click()
    page.locator("[name=sub]").first.wait_for()


def test_a_clinician_signs_on_and_asks_under_their_own_name(page, cluster):
    leave_for_provider(page, cluster)
    assert "code_challenge_method=S256" in page.url and "prompt=login" in page.url
    page.locator("input[name=sub]").fill("ann")
    page.get_by_role("button", name="Authorize").click()
    expect(page.locator("#question")).to_be_focused()
    assert page.url == f"{cluster.urls['hub-0']}/"
    ask(page, "fever")
    with Client.from_profile(cluster.profile) as client:
        eventually(lambda: client.audit(caller="north/ann").answers)


@pytest.mark.parametrize("second", ["ann", "bob"])
def test_signing_on_again_keeps_an_unsaved_diagnosis_for_its_own_clinician(page, cluster, second):
    def sign_on(window, person):
        window.locator("input[name=sub]").fill(person)
        window.get_by_role("button", name="Authorize").click(no_wait_after=True)
        expect(page.locator("#question")).to_be_focused()

    case, expired = labelled(cluster)[0], {"status": 401, "json": {"code": "unauthorized"}}
    leave_for_provider(page, cluster)
    sign_on(page, "ann")
    answer_id = open_form(page, case.question)
    page.route("**/v1/confirmations?*", lambda route: route.fulfill(**expired), times=1)
    confirm(page, case.answer)
    with page.expect_popup() as opened:
        page.get_by_role("button", name="Sign in with north").click()
    sign_on(opened.value, second)
    if second == "ann":
        page.locator("#diagnosis").press("Enter")
        expect(page.locator("#confirmed")).to_contain_text(f"Saved: {case.answer}")
    else:
        expect(page.locator("#unsaved")).to_contain_text(answer_id)
        values = "[...document.querySelectorAll('input[id], textarea')].map((e) => e.value)"
        assert not {case.question, case.answer} & set(page.evaluate(values))


@pytest.mark.parametrize("changed", [("state=", "state=x"), ("issuer%3Dnorth", "issuer%3Dsouth")])
def test_a_code_from_a_sign_on_that_this_tab_did_not_begin_is_not_sent(page, cluster, changed):
    leave_for_provider(page, cluster)
    sent = []
    page.on("request", lambda request: sent.append(request.url))
    page.goto(page.url.replace(*changed))
    page.locator("input[name=sub]").fill("ann")
    page.get_by_role("button", name="Authorize").click()
    expect(page.locator("#token-problem")).to_contain_text("did not finish")
    assert not [url for url in sent if url.endswith("/token")]


def test_a_token_for_another_nonce_is_not_used(page, cluster):
    leave_for_provider(page, cluster)
    page.goto(page.url.replace("nonce=", "nonce=x"))
    page.locator("input[name=sub]").fill("ann")
    page.get_by_role("button", name="Authorize").click()
    expect(page.locator("#token-problem")).to_contain_text("did not finish")


def test_an_idle_page_signs_out_and_forgets_the_question(page, cluster):
    page.clock.install()
    page.goto(f"{cluster.urls['hub-0']}/#token={cluster.token}")
    for _ in range(2):
        page.locator("#question").fill("fever")
        page.clock.fast_forward("14:00")
        expect(page.locator("#question")).to_have_value("fever")
    page.clock.fast_forward("01:10")
    expect(page.locator("#token-problem")).to_contain_text("15 minutes")
    expect(page.locator("#question")).to_have_value("")
    page.reload()
    expect(page.locator("#token")).to_be_focused()


def test_a_tab_that_comes_back_after_a_long_time_is_signed_out(page, cluster):
    page.clock.install()
    page.goto(f"{cluster.urls['hub-0']}/#token={cluster.token}")
    expect(page.locator("#question")).to_be_focused()
    page.goto(f"{cluster.urls['hub-0']}/page.css")
    page.clock.fast_forward("16:00")
    page.goto(cluster.urls["hub-0"])
    expect(page.locator("#token")).to_be_focused()


@pytest.fixture
def caching_page(browser):
    """Playwright turns off the back/forward cache, which every user's browser has."""
    with browser.browser_type.launch(
        executable_path=chromium_path(),
        args=["--ignore-certificate-errors"],
        ignore_default_args=["--disable-back-forward-cache"],
    ) as caching:
        yield caching.new_page()


@pytest.mark.parametrize("ending", ["signs out", "is idle", "stays"])
def test_back_undoes_no_sign_out(caching_page, cluster, ending):
    page, hub = caching_page, cluster.urls["hub-0"]
    page.goto(f"{hub}/#token={cluster.token}")
    ask(page, "fever")
    expect(page.locator("#asked")).to_have_text("fever")
    page.evaluate("addEventListener('pageshow', () => setTimeout(() => (window.isBack = true)))")
    page.goto(f"{cluster.urls['hub-1']}/page.css")
    page.goto(hub)
    expect(page.locator("#question")).to_be_focused()
    if ending == "signs out":
        page.get_by_role("button", name="Sign out").click()
    elif ending == "is idle":
        page.evaluate("sessionStorage.setItem('used', 0)")
    # Playwright's locators lose a page that comes back from the cache.
    session = page.context.new_cdp_session(page)

    def value_of(code):
        return session.send("Runtime.evaluate", {"expression": code})["result"].get("value")

    value_of("history.go(-2)")
    eventually(lambda: value_of("window.isBack"))
    form = "asking" if ending == "stays" else "sign-in"
    eventually(lambda: value_of(f"!document.getElementById('{form}').hidden"))
    assert "fever" not in value_of("document.body.textContent + question.value")


@pytest.mark.parametrize("ending", ["signs out", "is idle"])
def test_undo_and_redo_bring_back_nothing_after_a_sign_out(page, cluster, ending):
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    page.clock.install()
    page.goto(cluster.urls["hub-0"])

    def paste(field, text):
        page.click(field)
        page.evaluate("text => navigator.clipboard.writeText(text)", text)
        page.keyboard.press("Control+v")
        expect(page.locator(field)).to_have_value(text)
        page.keyboard.press("Enter")

    paste("#token", cluster.token)
    paste("#question", "fever")
    expect(page.locator("#asked")).to_have_text("fever")
    page.clock.fast_forward("16:00") if ending == "is idle" else page.click("#sign-out")
    page.click("#token")
    for key in ["Control+z"] * 5 + ["Control+y"] * 5:
        page.keyboard.press(key)
        assert page.evaluate("token.value + question.value") == ""


def test_back_undoes_no_operators_sign_out(caching_page, cluster):
    page, screen = caching_page, f"{cluster.urls['hub-0']}/operator.html"
    page.goto(screen)
    page.get_by_label("Access token").fill(cluster.admin_token)
    page.keyboard.press("Enter")
    expect(page.locator("#screen")).to_be_visible()
    page.goto(f"{cluster.urls['hub-1']}/page.css")
    page.goto(f"{screen}?again")
    page.get_by_role("button", name="Sign out").click()
    session = page.context.new_cdp_session(page)

    def value_of(code):
        return session.send("Runtime.evaluate", {"expression": code})["result"].get("value")

    value_of("history.go(-2)")
    eventually(lambda: value_of("!location.search && !document.getElementById('sign-in').hidden"))
    assert value_of("document.getElementById('screen').hidden")
