"""Hubs that serve HTTPS, and a clinician who uses their page."""

import shutil
from contextlib import contextmanager, suppress

from msgspec.structs import replace
from playwright.sync_api import expect

from concordance import Client, ConcordanceError
from concordance.client.profile import Profile
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.provision.storage import write_settings
from tests.clusters import PATIENT_DEADLINE_MS, eventually

PHONE, DESKTOP = {"width": 360, "height": 740}, {"width": 1280, "height": 800}
expect.set_options(timeout=30_000)


def chromium_path():
    return shutil.which("chromium") or shutil.which("chromium-browser")


@contextmanager
def https_cluster(directory, workload):
    """A hub speaks TLS once it listens on more than loopback."""
    recipe = Recipe(workload, budget=2, deadline_ms=PATIENT_DEADLINE_MS)
    with Cluster.create(directory, recipe) as cluster:
        urls = {hub: url.replace("http:", "https:") for hub, url in cluster.urls.items()}
        for hub in cluster.hubs:
            config = cluster.config(hub)
            entries = tuple(replace(each, url=urls[each.name]) for each in config.consortium.hubs)
            cluster.configure(
                hub,
                http_listen=config.http_listen.replace("127.0.0.1", "0.0.0.0"),
                consortium=replace(config.consortium, hubs=entries),
                automatic_muting=False,
            )
        tokens = cluster.token, cluster.admin_token
        write_settings(cluster.profile, Profile([*urls.values()], *tokens, config.tls.authority))
        cluster.urls = urls
        start(cluster, *cluster.processes)
        yield cluster


def start(cluster, *names):
    def is_whole():
        with suppress(ConcordanceError), Client.from_profile(cluster.profile) as client:
            return all(
                not isinstance(status, Exception)
                and status.voting
                and (status.epoch or not status.stored_epoch)
                and sum(node.connected and not node.missing for node in status.nodes) == 7
                for status in client.statuses().values()
            )

    cluster.restart(*names, wait=False)
    eventually(is_whole, 120)


@contextmanager
def visit(browser, cluster, viewport=PHONE, token=None):
    """Fails on a script error, a breach of the page's policy, or a request to a stranger."""
    page, faults = browser.new_page(viewport=viewport, ignore_https_errors=True), []
    hubs = tuple(f"{url}/" for url in cluster.urls.values())
    page.on("pageerror", faults.append)
    page.on("console", lambda line: "Security Policy" in line.text and faults.append(line.text))
    page.on("request", lambda sent: sent.url.startswith(hubs) or faults.append(sent.url))
    page.goto(f"{hubs[0]}#token={token or cluster.token}")
    expect(page.locator("#question")).to_be_focused()
    yield page
    assert page.evaluate("document.documentElement.scrollWidth") <= viewport["width"]
    page.unroute_all(behavior="ignoreErrors")
    page.close()
    assert not faults


def ask(page, question):
    page.locator("#question").fill(question)
    page.locator("#question").press("Enter")


def open_form(page, question):
    """Asks, opens the form for that answer's diagnosis, and gives the answer's id."""
    ask(page, question)
    page.get_by_role("button", name="Confirm the diagnosis").click()
    return page.locator("#answer-id").input_value()


def confirm(page, diagnosis):
    page.locator("#diagnosis").fill(diagnosis)
    page.locator("#diagnosis").press("Enter")
    return page.locator("#confirmed")


@contextmanager
def holding(page, pattern, count=1):
    """Gives a list, which has the routes of the block's requests once the block ends."""
    held = []
    page.route(pattern, lambda route: held.append(route) if len(held) < count else route.fallback())
    yield held
    eventually(lambda: page.evaluate("null") or len(held) == count)  # routes come only in a call


def paste(page, text):
    if not page.locator("#list").is_visible():
        page.locator("#list-title").click()
    page.locator("#list").fill(text)


def choose(page, label, answer):
    page.get_by_label(label).select_option(label=answer)


def listed(page):
    """The names in the ticked rows of the list's table."""
    fields = page.locator("#read tr:has(:checked) .name input")
    return fields.evaluate_all("all => all.map(each => each.value)")


def untick(page, name):
    fields = page.locator("#read .name input").evaluate_all("all => all.map(each => each.value)")
    page.get_by_label(f"Use row {fields.index(name) + 1}", exact=True).uncheck()


def names(page, part):
    return page.locator(f"#{part} li > bdi")


def texts(candidates):
    return [each.text for each in candidates]


def in_groups(candidates):
    """As the page draws them: each group where its strongest kind stands."""
    keys = [each.group or each for each in candidates]
    return sorted(candidates, key=lambda each: keys.index(each.group or each))


def first_rows(answer):
    """The names that are drawn at first: 20 with assured support, and 20 without."""
    parts = ([e for e in answer.answers if bool(e.assured_support) == has] for has in (True, False))
    return [text for part in parts for text in texts(in_groups(part[:20]))]


def kept(text, **fields):
    return {"text": text, "assured_support": 0.1, **fields}


def made_up_answer(**fields):
    usual = {"answer_id": "a", "epoch": 1, "coverage": 0.95, "missing": [], "muted": []}
    return {**usual, "answers": [kept("gout")], "liars_tolerated": 2, **fields}


def reply_with(page, body, status=200):
    page.route("**/v1/answers", lambda route: route.fulfill(status=status, json=body))
