"""Whatever a hub accepts can be read again, and outlasts a wiped replica and a restore."""

import re
import time
from collections import Counter
from itertools import count
from urllib.parse import quote

import msgspec
import pytest
from msgspec.structs import replace

from concordance.hub.http.openapi import document
from concordance.hub.ledger.chain import HEAD, Head
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, StandingOrders
from concordance.lab.chaos.history import Fault
from concordance.wire import api
from concordance.wire.messages import HIGHEST_VERSION, Order
from tests.clusters import eventually, labelled
from tests.simulation.calls import send
from tests.simulation.test_resuming import restore_every_hub

pytestmark = [pytest.mark.simulated, pytest.mark.long]

LIMITS = 63, 255, 1_000, 20_000
WIDE = "\U0001fa7a"  # four bytes
NUMBERS = count()
PACKET = {"phenotypicFeatures": [{"type": {"id": "HP:1", "label": "fever"}}]}
DIAGNOSED = {**PACKET, "diseases": [{"term": {"id": "MONDO:1", "label": "gout"}}]}


@pytest.fixture
def listing(make_consortium):
    """Its epoch has callers' own lists, so hubs store texts that callers chose."""
    consortium = make_consortium()
    cases = [e for e in labelled(consortium.cluster, "calibration") if e.group == "common"]
    report = consortium.calibrate("hub-0", api.CalibrationRequest(cases[:300]))
    assert report.outcome == "acknowledged"
    consortium.case = replace(cases[300], group=None)
    return consortium


def stretched(value):
    """Copies of a JSON value, each with one part at or just past one of the limits."""
    if isinstance(value, dict):
        for key, part in value.items():
            yield from ({**value, key: each} for each in stretched(part))
    elif isinstance(value, list):
        yield from ([each, *value[1:]] for each in stretched(value[0]))
        if isinstance(value[0], str):
            yield from ([f"n{at:062}" for at in range(n)] for n in (1_000, 1_025, 30_000))
    elif isinstance(value, str):
        lengths = (limit + more for limit in LIMITS for more in (0, 1))
        yield from (f"n{next(NUMBERS)}".ljust(length, "x") for length in lengths)
        yield from (WIDE * 1_000, "a\0b", "x" * 200_000)
    elif not isinstance(value, bool):
        yield from (2**31, 2**63, 10**30)


def stretched_paths(path):
    """The path as it is, and then with each of its `<parts>` stretched."""
    yield re.sub("[<>]", "", path)
    for part in re.findall("<[^>]*>", path):
        for each in (*stretched(""), *(f"{'x' * n}-1-00" for n in (128, 129, 50_000))):
            if len(each) < 60_000:
                yield re.sub("[<>]", "", path.replace(part, quote(each)))


def examples(consortium, answered):
    """For each route that writes, the bodies and the paths from which requests are made."""
    case, node = consortium.case, consortium.nodes[0]
    leads = {"candidates": [{"text": "gout", "id": "M10"}], "accept_unproven": True}
    found = {"text": "sodium", "code": "L:1", "value": 1, "unit": "mmol/L"}
    typed = f"[findings]\npresent\tfever\t{'x' * 256}"
    row = {"candidates": ["gout", "flu"], "phenopacket": DIAGNOSED, "group": "a", "occurrence": 1}
    issuer = {"url": "http://localhost:1", "audience": "hubs"}
    return {
        "POST /v1/answers": [
            {"question": case.question, "on_behalf_of": "ann", "min_epoch": 0, **leads},
            {"question": case.question, "candidates": ["gout"], "accept_unproven": True},
            {"findings": [found], "phenopacket": PACKET, **leads},
            {"question": typed, **leads},
        ],
        "POST /v1/reasons": [{"question": case.question, "candidates": case.candidates}],
        "POST /v1/checks": [{"conditions": ["gout"], "learned": [found]}],
        "POST /v1/stops": [{"id": "night", "nodes": ["nobody"]}],
        "POST /v1/shown-cases": [{"questions": ["a swollen toe"]}],
        "POST /v1/confirmations": [
            {"answer_id": answered, "phenopacket": PACKET, "answer": "gout"},
            {"answer_id": answered, "phenopacket": DIAGNOSED},
        ],
        "POST /v1/tokens": [
            {"name": "ward", "rate_per_s": 1, "expires_in_s": 9_999, "services": ["default"]}
        ],
        "POST /v1/calibrations": [
            {"written_off": ["gone"], "if_changed": True},
            {"questions": [row], "add": True, "remove": ["0" * 12]},
        ],
        "POST /v1/prunings": [{"keep": 1_000}],
        "POST /v1/resumptions": [{"clearance": "a"}],
        "POST /v1/thefts": [{"number": 1}],
        "POST /v1/explanations": [{"answer_id": "a"}],
        "POST /v1/confirmation-revisions": [""],
        "POST /v1/order-revisions": ["?for=<emergency>"],
        "PUT /v1/addresses": [{"number": 1}],
        "PUT /v1/automatic-muting": ["?request=<abcdefgh>"],
        "PUT /v1/automatic-suspension": ["?after_s=<9999>"],
        "PUT /v1/issuers/{name}": [issuer],
        "PUT /v1/issuers/{name}/bars": ["<north>?person=<ann>"],
        "PUT /v1/members/{name}": ["<later>"],
        "PUT /v1/mutes/{name}": ["<nobody>"],
        "PUT /v1/quarantines/{name}": [f"<{node}>"],
        "PUT /v1/revocations/{serial}": ["<ab>?member=<gone>&before_s=<1>"],
        "DELETE /v1/automatic-muting": [""],
        "DELETE /v1/automatic-suspension": [""],
        "DELETE /v1/confirmations/{answer_id}": ["<hub-0-1-00>"],
        "DELETE /v1/issuers/{name}": ["<north>"],
        "DELETE /v1/issuers/{name}/bars": ["<north>?person=<ann>"],
        "DELETE /v1/members/{name}": ["<later>?also=<later>"],
        "DELETE /v1/mutes/{name}": ["<nobody>"],
        "DELETE /v1/quarantines/{name}": [f"<{node}>"],
        "DELETE /v1/services/{service}": ["<none>"],
        "DELETE /v1/tokens/{name}": ["<ward>"],
    }


def requests_from(route, example):
    method, path = route.split()
    if isinstance(example, dict):
        path = path.replace("{name}", "north")
        return [(method, path, body) for body in (example, *stretched(example))]
    name, mark, query = example.partition("?")
    path = re.sub("{.*}", name, path) + mark + query
    return [(method, each, None) for each in stretched_paths(path)]


def held_by(consortium, hub, confirmed):
    """All that callers can read back, as the client's own types."""
    with consortium.client(hub) as client:
        page = client.audit()
        assert page.answers and page.next_ms is None
        client.cases(client.status().epoch.number)
        held = [client.confirmation(each) for each in confirmed]
        return page.answers, client.tokens(), client.issuers(), held


def votes(consortium, *hubs):
    consortium.cluster.wait_ready(*hubs)
    eventually(lambda: all(consortium.cluster.status(hub).voting for hub in hubs), 60)


def test_requests_at_and_past_every_limit_are_refused_or_kept_for_good(listing, tmp_path):
    cluster, confirmed, outcomes = listing.cluster, [], Counter()
    table = examples(listing, "?")
    paths = {k: v for k, v in document()["paths"].items() if not k.startswith("/v1/services/")}
    writes = {f"{e.upper()} {k}" for k, v in paths.items() for e in v.keys() - {"get"}}
    assert writes == table.keys() - {"DELETE /v1/services/{service}"}

    for route, given in table.items():
        for method, path, body in (r for each in given for r in requests_from(route, each)):
            if route == "POST /v1/confirmations" and body["answer_id"] == "?":
                asked = {"phenopacket": PACKET, "candidates": ["gout"], "accept_unproven": True}
                answer_id = send(listing, "hub-0", "POST", "/v1/answers", asked)[1]["answer_id"]
                confirmed.append(answer_id)
                body = {**body, "answer_id": answer_id}
            if route == "POST /v1/tokens" and body["name"] == "ward":
                body = {**body, "name": f"ward-{next(NUMBERS)}"}
            status, reply = send(listing, "hub-0", method, path, body)
            assert status != 500, (route, path[:80], str(body)[:300], reply)
            outcomes[route, status == 200] += 1
            if (route, status) == ("POST /v1/answers", 200):
                msgspec.convert(reply, api.Leads if "leads" in reply else api.Answer)
    for route in "POST /v1/answers", "POST /v1/confirmations", "POST /v1/tokens":
        assert min(outcomes[route, True], outcomes[route, False]) >= 3, route

    before = held_by(listing, "hub-0", confirmed)
    listing.mend(listing.inject(Fault("wipe", ("hub-2",))))
    votes(listing, *listing.hubs)
    assert held_by(listing, "hub-2", confirmed) == before
    listing.command("hub", "backup", cluster.config_path("hub-2"), tmp_path / "backup.zip")
    restore_every_hub(cluster, tmp_path / "backup.zip")
    votes(listing, *listing.hubs)
    for hub in listing.hubs:
        assert held_by(listing, hub, confirmed) == before
    for hub in listing.hubs:
        assert send(listing, hub, "POST", "/v1/tokens", {"name": f"after-{hub}"})[0] == 200


def store(folder, entries):
    held = StandingOrders(folder)
    held.merge(entries)
    held.write(*held.unwritten())


def test_hubs_and_backups_that_hold_what_was_once_let_in_heal(listing, tmp_path):
    cluster, case = listing.cluster, listing.case
    with listing.client("hub-0") as client:
        answers = (client.ask(case.question, case.candidates) for _ in range(99))
        long, broken = (next(e.answer_id for e in answers if e.sampled) for _ in range(2))
    cluster.stop(*listing.hubs)
    data_dir = cluster.processes["hub-0"].data_dir
    value = msgspec.json.encode(["ask", {"text": "x" * 1_001}, False, case.question, False])
    made_up = (f"confirmed/{'x' * 50_000}{at}-1-00 erased by ask" for at in range(100))
    store(
        data_dir / CONFIRMATIONS_FOLDER,
        {
            f"confirmed/{long}": Order(0, value.decode()),
            f"confirmed/{broken}": Order(0, "[1]"),
            "sampled/hub-0-1-00": Order(0, "[]"),
            **dict.fromkeys(made_up, Order(HIGHEST_VERSION, None)),
        },
    )
    head = Head.read(StandingOrders(data_dir).entries.get(HEAD, Order(0, None)).value)
    gone = dict.fromkeys(f"member/{at:063}" for at in range(60_000))
    unsendable = head.child(head.highest.number + 1, {"request": gone}).item
    store(data_dir, {HEAD: unsendable, "token/odd": Order(0, "{}"), "issuer/odd": Order(0, "{}")})
    cluster.restart(*listing.hubs, wait=False)

    for turn in range(2):
        votes(listing, *listing.hubs)
        for hub in listing.hubs:
            *_, (cut, unread) = held_by(listing, hub, [long, broken])
            assert (cut.answer.text, cut.covered, unread.answer) == ("x" * 1_000, False, None)
            assert send(listing, hub, "POST", "/v1/tokens", {"name": f"{hub}-{turn}"})[0] == 200
        if not turn:
            listing.command("hub", "backup", cluster.config_path("hub-0"), tmp_path / "backup.zip")
            restore_every_hub(cluster, tmp_path / "backup.zip")
    with listing.client() as client:
        for each in long, broken:
            client.erase_confirmation(each)
            assert client.confirmation(each).erased


def test_a_tokens_rate_bounds_the_bytes_that_it_has_hubs_keep(listing):
    case = listing.case
    token = send(listing, "hub-0", "POST", "/v1/tokens", {"name": "a", "rate_per_s": 2})[1]["token"]
    padding = [f"{at} ".ljust(1_000, "x") for at in range(900)]
    with_ids = [{"text": each, "id": WIDE * 1_000} for each in case.candidates]
    with_ids += ({"text": WIDE * (1_000 - at), "id": WIDE * 1_000} for at in range(5))
    for listed in [*case.candidates, *padding], with_ids:
        since_ms, ends_s = time.time_ns() // 1_000_000, time.monotonic() + 30
        body = {"question": case.question, "candidates": listed, "accept_unproven": True}
        while time.monotonic() < ends_s:
            assert send(listing, "hub-0", "POST", "/v1/answers", body, token)[0] in (200, 429)
            time.sleep(0.5)
        with listing.client() as client:
            kept = [each.answers for each in client.audit(since_ms=since_ms).answers]
        assert len(kept) >= 3
        assert len(msgspec.msgpack.encode(kept[:-1])) < 2 * 31 * 4_096


def test_a_diagnosis_may_be_given_by_the_id_that_came_back_with_it(listing):
    case = listing.case
    listed = [api.Candidate(text, f"K{at}") for at, text in enumerate(case.candidates)]
    with listing.client("hub-0") as asking, listing.client("hub-1") as client:
        answer = asking.ask(case.question, listed)
        first = api.Candidate(answer.answers[0].text, answer.answers[0].id)
        dropped = next(each for each in listed if not answer.holds(each.text))
        for name in first.id, dropped.id, dropped.text, first.text:
            saved = client.confirm(answer.answer_id, case.question, name)
            assert saved.covered == answer.holds(name)
            assert saved.answer == (first if saved.covered else api.Candidate(name))
        assert client.audit_summary(answer.answer_id).answers[0] == first
