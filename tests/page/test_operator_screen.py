"""The operator's screen, with a token that can only read."""

import re
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect

from concordance import Client
from concordance.wire.api import TokenRequest
from tests.clusters import calibrate, labelled
from tests.page.stage import PHONE, https_cluster, start

pytestmark = pytest.mark.long
MONITOR = {"width": 1920, "height": 1080}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, small_workload):
    with https_cluster(tmp_path_factory.mktemp("screen"), small_workload) as cluster:
        calibrate(cluster)
        yield cluster


@contextmanager
def watching(browser, cluster, name):
    page, faults = browser.new_page(viewport=MONITOR, ignore_https_errors=True), []
    page.on("pageerror", faults.append)
    page.on("console", lambda line: "Security Policy" in line.text and faults.append(line.text))
    page.on("request", lambda sent: sent.method == "GET" or faults.append(sent.url))
    page.goto(f"{cluster.urls['hub-0']}/operator.html")
    with Client.from_profile(cluster.profile) as client:
        page.get_by_label("Access token").fill(client.issue_token(TokenRequest(name, "read")).token)
        page.get_by_role("button", name="Sign in").click()
        yield page, client
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not faults


def figure(page, name):
    return page.locator("#figures div", has=page.get_by_text(name, exact=True)).locator("dd").first


def test_it_follows_answers_a_quarantine_a_dead_hub_and_its_own_revocation(browser, cluster):
    with watching(browser, cluster, "wall") as (page, client):
        expect(page.locator("#groups h3")).to_have_text(["Answering (7)"])
        expect(figure(page, "Mean set size")).to_have_text("\N{EN DASH}")
        sizes = [len(client.ask(e.question, e.candidates).answers) for e in labelled(cluster)[:31]]
        expect(figure(page, "Mean set size")).to_have_text(f"{sum(sizes) / 31:.1f}")
        expect(figure(page, "99% of waits within")).to_have_text(re.compile(r"^[\d,]+ ms$"))
        client.quarantine("hospital-03")
        cluster.kill("hub-0")  # the one that served the screen
        expect(page.locator("#groups .missing")).to_have_text(re.compile("quarantin.*hospital-03"))
        expect(figure(page, "Budget in use")).to_have_text("1 of 2")
        rows = ["hub-0No reply", "hub-1voting; no link to hub-0", "hub-2voting; no link to hub-0"]
        expect(page.locator("#hub-rows tr")).to_contain_text(rows)
        expect(page.locator("#alerts")).to_contain_text("replica_unreachable: hub-0")
        client.quarantine("hospital-03", lift=True)
        cluster.pause("hub-1", "hub-2")
        expect(page.get_by_role("alert")).to_contain_text("out of date")
        cluster.resume("hub-1", "hub-2")
        start(cluster, "hub-0")
        client.revoke_token("wall")
        expect(page.get_by_role("alert")).to_contain_text("the token wall is revoked")
        expect(page.locator("#screen")).to_be_hidden()


def test_a_token_in_the_address_signs_in_and_a_discounted_hospital_is_marked(browser, cluster):
    def with_a_discount(route):
        status = route.fetch().json()
        status["epoch"]["discounted"] = ["hospital-02"]
        route.fulfill(json=status)

    with watching(browser, cluster, "address") as (page, client):
        page.get_by_role("button", name="Sign out").click()
        page.route("**/v1/status", with_a_discount)
        address, token = page.url, client.issue_token(TokenRequest("linked", "read")).token
        for elsewhere in (address, "about:blank"):
            page.goto(elsewhere)
            page.goto(f"{address}#token={token}")
            expect(page.locator("#groups .noted")).to_have_text(re.compile("Discount.*hospital-02"))
            assert page.url == address
            page.get_by_role("button", name="Sign out").click()


def test_a_hub_that_refuses_is_shown_so_with_its_own_reason(browser, cluster):
    with watching(browser, cluster, "outage") as (page, _):
        cluster.pause(*cluster.nodes[:3])
        try:
            rows = ["not answering: too many nodes are missing"] * 3
            expect(page.locator("#hub-rows tr")).to_contain_text(rows)
        finally:
            cluster.resume(*cluster.nodes[:3])
        expect(page.locator("#hub-rows")).not_to_contain_text("not answering")
        expect(page.locator("#groups h3")).to_have_text(["Answering (7)"])


def test_250_hospitals_fit_one_monitor_with_the_troubled_ones_first(browser, cluster, tmp_path):
    """A real hub's status is widened to 250 on its way to the browser."""

    def widen(route):
        status = (reply := route.fetch()).json()
        well = status["nodes"][0] | {"missing": None}
        nodes = status["nodes"] = [well | {"name": f"st-example-{n:03}"} for n in range(250)]
        for node in nodes[100:130]:
            node["missing"] = "not connected"
        nodes[249]["missing"], nodes[7]["muted"] = "<b>paused</b>", "by admin"
        status["epoch"] |= {"budget": 50, "members": [node["name"] for node in nodes]}
        live = {"share": 0.96, "low": 0.912, "high": 0.984, "confirmed": 480, "sampled": 500}
        route.fulfill(response=reply, json=status | {"budget_in_use": 31, "live_coverage": live})

    with watching(browser, cluster, "national") as (page, _):
        page.route("**/v1/status", widen)
        states = "Missing: <b>paused</b> (1)", "Missing: not connected (30)", "Muted: by admin (1)"
        expect(page.locator("#groups h3")).to_have_text([*states, "Answering (218)"])
        expect(page.locator("#groups li")).to_have_count(250)
        expect(figure(page, "Live coverage")).to_have_text("91.2% to 98.4%")
        page.screenshot(path=tmp_path / "screen.png")
        assert page.evaluate("document.documentElement.scrollHeight") <= MONITOR["height"]
        page.set_viewport_size(PHONE)
        assert page.evaluate("document.documentElement.scrollWidth") <= PHONE["width"]
        page.get_by_label("Find a hospital").fill("Example-042")
        expect(page.locator("#groups li")).to_have_text([re.compile("042: .*certificate until 2")])
