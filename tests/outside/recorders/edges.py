"""Usage: edges.py [SEED [CASE...]]

Single cases that a random load seldom hits, on 5 hospitals, 3 replicas and an answering-only hub.
Run it from the project's root. It exits with 1 if any has another outcome than the documents give.
"""

import datetime
import json
import random
import re
import signal
import socket
import string
import sys
import time
import tomllib
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from consortium import FAILED, Consortium, command, expect, now, read
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key

from concordance import Client, ConcordanceError


def ask(rig, hub, sampled=None, **more):
    for _ in range(200):
        case = rig.dice.choice(rig.heldout)
        mark = "zq" + "".join(random.choices(string.ascii_lowercase, k=10))
        text = f"{case['question']} {mark}"
        status, reply = rig.call(
            hub, "/v1/answers", {"question": text, **more}, token=rig.profile["token"]
        )
        if sampled is None or reply.get("sampled") == sampled:
            break
    body = {"answer_id": reply.get("answer_id"), "question": text, "answer": case["answer"]}
    return status, reply, body, mark


def confirm(rig, hub, body):
    return rig.call(hub, "/v1/confirmations", body, token=rig.profile["token"])


def correct(rig, hub, body):
    """It replaces a confirmation, and so names a revision."""
    token = rig.profile["token"]
    revision = rig.call(hub, "/v1/confirmation-revisions", {}, token=token)[1].get("revision")
    return rig.call(hub, f"/v1/confirmations?revision={revision}", body, token=token)


def erase(rig, hub, body):
    return rig.call(
        hub, f"/v1/confirmations/{body['answer_id']}", None, "DELETE", rig.profile["token"]
    )


def confirmed(rig, hub="hub-0"):
    _, _, body, mark = ask(rig, hub, sampled=True)
    time.sleep(0.3)
    assert (got := confirm(rig, "hub-0", body))[0] == 200, got
    return body, mark


def holders(rig, mark):
    found = []
    for hub in rig.hubs:
        for path in rig.data(hub).rglob("*"):
            if path.is_file() and "tables" not in path.parts and mark.encode() in path.read_bytes():
                found.append(f"{hub}/{path.name}")
    return found


def diagnosis(rig, hub, body):
    status, page = rig.call(hub, f"/v1/audit?since_ms={int(time.time() * 1000) - 60_000}")
    found = [e["diagnosis"] for e in page.get("answers", []) if e["answer_id"] == body["answer_id"]]
    return status, [each and each["text"] for each in found]


def confirming_at_once(rig):
    for asked, told in [("hub-0", "hub-0"), ("hub-0", "hub-1"), ("answering-0", "hub-2")]:
        codes = [confirm(rig, told, ask(rig, asked)[2])[0] for _ in range(10)]
        expect(f"F2 asked at {asked}, confirmed at once at {told}", set(codes) == {200}, codes)
    with Client.from_profile(rig.cluster / "client.toml") as client:
        errors = []
        for case in rig.heldout[:20]:
            try:
                client.confirm(
                    client.ask(case["question"]).answer_id, case["question"], case["answer"]
                )
            except ConcordanceError as error:
                errors.append(repr(error))
        expect("F2 the same through the library", not errors, errors)


def confirming_at_a_replica_that_lacks_the_summary(rig):
    rig.link("reset", ["answering-0"], ["hub-1"])
    body = ask(rig, "answering-0")[2]
    time.sleep(1)
    got = confirm(rig, "hub-1", body)
    expect("F2 a replica with no link to the hub that answered", got[0] != 404, got)
    rig.heal()
    rig.isolate("hub-1")
    body = ask(rig, "hub-0")[2]
    time.sleep(1)
    got = confirm(rig, "hub-1", body)
    expect("F2 a replica that is cut off says 503", got[0] == 503, got)
    with Client.from_profile(rig.cluster / "client.toml") as client:
        errors = []
        for _ in range(8):
            body = ask(rig, "hub-0")[2]
            time.sleep(0.3)
            try:
                client.confirm(body["answer_id"], body["question"], body["answer"])
            except ConcordanceError as error:
                errors.append(repr(error))
        expect(
            "F2 Y2 the library confirms with one replica cut off",
            not errors,
            [len(errors), errors[:1]],
        )
    rig.heal()


def another_token(rig):
    stranger, (body, _) = rig.issue("stranger"), confirmed(rig)
    unconfirmed = ask(rig, "hub-0")[2]
    time.sleep(0.3)
    for each in (body, unconfirmed):
        got = rig.call("hub-1", f"/v1/confirmations/{each['answer_id']}", None, "DELETE", stranger)
        expect("F5 another token can't erase", got[0] in (403, 404), got)


def erasing(rig):
    left = []
    for _ in range(10):
        body, mark = confirmed(rig)
        time.sleep(0.2)
        before, got = holders(rig, mark), erase(rig, "hub-1", body)
        assert before
        if got[0] == 200 and not got[1].get("remark"):
            left += holders(rig, mark)
    expect("F4 no text is left when an erasure returns", not left, left)
    for away in ("hub-2", "answering-0"):
        body, mark = confirmed(rig)
        time.sleep(0.5)
        rig.isolate(away)
        got = erase(rig, "hub-0", body)
        expect(f"F4 the remark names {away}", away in (got[1].get("remark") or ""), got)
        got = diagnosis(rig, away, body)
        print(f"     {away} meanwhile lists {got}")
        rig.heal()
        rig.settle()
        time.sleep(2)
        expect(f"F4 {away} erases when it links again", not holders(rig, mark), holders(rig, mark))
    body, mark = confirmed(rig)
    rig.kill(["hub-2"])
    got = erase(rig, "hub-0", body)
    expect("F4 the remark names a dead hub", "hub-2" in (got[1].get("remark") or ""), got)
    rig.start(["hub-2"])
    rig.settle()
    time.sleep(1)
    expect("F4 it erases when it starts", not holders(rig, mark), holders(rig, mark))


def erasing_at_a_replica_that_missed_the_confirmation(rig):
    _, _, body, mark = ask(rig, "hub-0", sampled=True)
    time.sleep(0.5)
    rig.isolate("hub-2")
    assert confirm(rig, "hub-0", body)[0] == 200
    got = erase(rig, "hub-2", body)
    expect("F3 a cut-off replica does not say that nothing is there", got[0] == 503, got)
    rig.heal()
    rig.settle()
    print(
        "     afterwards", [diagnosis(rig, hub, body) for hub in rig.replicas], holders(rig, mark)
    )


def listing_with_one_replica_cut_off(rig):
    """`audit` reads every hub. One of them still has an older diagnosis."""
    for away in rig.replicas:
        told = next(hub for hub in rig.replicas if hub != away)
        (erased, _), (corrected, _) = confirmed(rig), confirmed(rig)
        other = next(e["answer"] for e in rig.heldout if e["answer"] != corrected["answer"])
        time.sleep(0.5)
        rig.isolate(away)
        replies = [erase(rig, told, erased), correct(rig, told, corrected | {"answer": other})]
        assert [each[0] for each in replies] == [200, 200], replies
        listing = json.loads(rig.operate("audit", "--json").stdout)
        found = {
            e["answer_id"]: e["diagnosis"] and e["diagnosis"]["text"] for e in listing["answers"]
        }
        got = [found[erased["answer_id"]], found[corrected["answer_id"]]]
        expect(
            f"F1 F3 `audit` with {away} cut off",
            got == [None, other],
            [got, other, listing["unread_hubs"]],
        )
        rig.heal()
        rig.settle()


def a_restore_keeps_an_erasure(rig):
    body, mark = confirmed(rig)
    token = rig.issue("restored", role="admin")
    command("hub", "backup", rig.processes["hub-0"]["config"], backup := rig.folder / "erased.zip")
    erase(rig, "hub-0", body)
    rig.call("hub-0", "/v1/tokens/restored", method="DELETE")
    epoch = rig.calibrate("hub-0", force=True)["epoch"]
    rig.kill(rig.replicas)
    for hub in rig.replicas:
        command("hub", "restore", rig.processes[hub]["config"], backup)
    expect("F3 no text comes back with a restore", not holders(rig, mark), holders(rig, mark))
    rig.start(rig.replicas)
    rig.settle()
    expect("F3 it can't be confirmed again", correct(rig, "hub-1", body)[0] == 409)
    expect("K3 the token stays revoked", rig.call("hub-1", "/v1/tokens", token=token)[0] == 401)
    expect("K3 the epoch stays", ask(rig, "hub-1")[1].get("epoch") == epoch)


def calibrating_on_confirmed_cases(rig):
    time.sleep(0.1)
    since, bodies = int(time.time() * 1000), [confirmed(rig)[0] for _ in range(8)]
    ask(rig, "hub-0", sampled=True), ask(rig, "answering-0", sampled=True)
    time.sleep(0.5)
    period = {"since_ms": since, "until_ms": int(time.time() * 1000)}
    free = rig.calibrate(
        "hub-1", confirmed=period | {"arrive_regardless": True}, force=True, trial=True, cap=1
    )
    paid = rig.calibrate("hub-1", confirmed=period, force=True, cap=1)
    expect(
        "C6 two unconfirmed answers cost rank",
        1 <= free["rank"] - paid["rank"] <= 2,
        [free["rank"], paid["rank"]],
    )
    rig.isolate("hub-2")
    erase(rig, "hub-0", bodies[0])
    other = next(each["answer"] for each in rig.heldout if each["answer"] != bodies[1]["answer"])
    correct(rig, "hub-0", bodies[1] | {"answer": other})
    rig.heal()
    since = now()  # it refuses until it has dialled the others again
    while (report := rig.calibrate("hub-2", force=True)).get("code") == "not_saved":
        assert now() < since + 10, report
        time.sleep(0.02)
    assert "epoch" in report, report
    cases = rig.call("hub-2", f"/v1/epochs/{report['epoch']}/cases")[1]
    stored = {
        each["case"]["question"]: each["case"]["answer"]
        for each in cases
        if each["kind"] == "confirmed"
    }
    expect(
        "F8 a replica that just rejoined leaves out an erased case",
        bodies[0]["question"] not in stored,
        len(stored),
    )
    expect(
        "F8 and takes a correction",
        stored.get(bodies[1]["question"]) not in (None, bodies[1]["answer"]),
        stored.get(bodies[1]["question"]),
    )
    rig.calibrate("hub-2", force=True)
    rig.kill(["hub-1"])
    got = rig.call("hub-0", "/v1/prunings", {"keep": 1}, timeout_s=90)  # It waits for the bridge.
    assert got[0] == 200, got
    rig.start(["hub-1"])
    rig.settle()
    time.sleep(3)
    left = holders(rig, bodies[0]["question"][-12:])
    expect("F4 K6 calibrate and prune remove the erased text", not left, left)


def racing_edits(rig):
    """Three replicas take three edits of one answer at the same moment."""
    differing, revived = [], []
    for number in range(16):
        body, mark = confirmed(rig)
        bodies = [body | {"answer": each["answer"]} for each in rig.dice.sample(rig.heldout, 3)]
        actions = [erase if number % 2 else correct, correct, correct]
        with ThreadPoolExecutor() as threads:
            replies = list(
                threads.map(
                    lambda act, hub, each: act(rig, hub, each),
                    actions,
                    rig.dice.sample(rig.replicas, 3),
                    bodies,
                )
            )
        time.sleep(0.3)
        found = [diagnosis(rig, hub, body)[1] for hub in rig.replicas]
        differing += [found] * (found[0] != found[1] or found[1] != found[2])
        if number % 2 and replies[0][0] == 200 and (found[0] != [None] or holders(rig, mark)):
            revived.append([found, holders(rig, mark)])
    expect("F1 replicas agree after racing edits", not differing, differing)
    expect("F3 an erasure beats a racing correction", not revived, revived)


def live_coverage(rig):
    rig.calibrate("hub-0", 380, is_open=True, force=True)
    rig.settle()
    drawn = [ask(rig, rig.hubs[number % 4], sampled=True) for number in range(24)]
    time.sleep(0.5)
    covered = [confirm(rig, "hub-1", each[2])[1]["covered"] for each in drawn[:20]]
    erase(rig, "hub-2", drawn[0][2])
    rig.kill(["hub-1"])
    rig.lose_disk("hub-1")
    rig.start(["hub-1"])
    while not rig.call("hub-1", "/v1/status")[1].get("voting"):
        time.sleep(0.01)
    found = [diagnosis(rig, "hub-1", each[2])[1] for each in drawn]
    expect(
        "K5 a wiped replica that votes holds all",
        [len(e) for e in found] == [1] * 24 and sum(e != [None] for e in found) == 19,
        found,
    )
    rig.settle()
    time.sleep(2)
    views = [rig.call(hub, "/v1/status")[1]["live_coverage"] or {} for hub in rig.hubs]
    got = {
        (view.get("sampled"), view.get("confirmed"), round(view.get("share", 0), 2))
        for view in views
    }
    expect("F7 live coverage", got == {(24, 19, round(sum(covered[1:]) / 19, 2))}, got)
    expect(
        "F6 traces are not sampled",
        not any(
            rig.call("hub-0", "/v1/answers", {"question": e["question"], "trace": True})[1][
                "sampled"
            ]
            for e in rig.heldout[:40]
        ),
    )


def the_audit_alert(rig):
    for hub in ("hub-1", "answering-0"):
        rig.isolate(hub)
    replies = []
    for _ in range(14):
        replies += [ask(rig, hub)[1] for hub in ("hub-1", "answering-0")]
        time.sleep(1)
    refused = [reply for reply in replies if "answer_id" not in reply]
    expect("U6 they answer, with the nodes for a second disk", not refused, refused[:1])
    page = rig.call("hub-0", "/v1/audit")[1]
    lacking = {e.get("answer_id") for e in replies[:-6]} - {e["answer_id"] for e in page["answers"]}
    expect("U2 and the others collect those summaries", not lacking, lacking)
    for hub in ("hub-1", "answering-0"):
        alerts = rig.call(hub, "/v1/status")[1]["alerts"]
        expect(f"U4 {hub} raises `audit`", any("audit" in each for each in alerts), alerts)
    rig.heal()
    time.sleep(6)
    alerts = [rig.call(hub, "/v1/status")[1]["alerts"] for hub in rig.hubs]
    expect(
        "G5 the alerts clear",
        not any("audit" in e or "reach" in e for each in alerts for e in each),
        alerts,
    )


def a_quarantine_at_a_stale_answering_hub(rig):
    """With muting off, since a node that the hubs had muted would not be listed as missing."""
    node, hub = rig.nodes[2], "answering-0"
    assert rig.order("hub-0", "/v1/automatic-muting", "DELETE")[0] == 200
    rig.copy_disk(hub, "free")
    rig.isolate(hub)
    got = rig.call("hub-0", f"/v1/quarantines/{node}", method="PUT")
    assert got[0] == 200 and not got[1].get("remark"), got
    rig.link("reset", rig.hubs, rig.hubs)
    seen = set()
    for step in range(70):
        if step == 10:
            rig.kill([hub])
            rig.lose_disk(hub, "free")
            rig.start([hub])
        if step == 50:
            rig.heal()
        status, reply, *_ = ask(rig, hub)
        seen.add((status, status == 200 and node not in reply["missing"]))
        time.sleep(0.1)
    expect("T2 H1 it never counts the node", (200, True) not in seen, seen)
    assert rig.order("hub-0", f"/v1/quarantines/{node}", "DELETE")[0] == 200
    assert rig.order("hub-0", "/v1/automatic-muting", "PUT")[0] == 200


def every_hub_paused(rig):
    with Client.from_profile(rig.cluster / "client.toml") as client:
        client.ask(rig.heldout[0]["question"])
        rig.pause(rig.hubs)
        since, got = now(), None
        try:
            client.ask(rig.heldout[0]["question"])
        except ConcordanceError as error:
            got = type(error).__name__
        rig.resume(rig.hubs)
        expect(
            "Y3 `Unreachable` after 10 s",
            got == "Unreachable" and now() - since < 12,
            [got, now() - since],
        )


def an_orderly_stop(rig):
    (script := rig.data(rig.nodes[0]) / "script.json").write_text('{"delay_s": 0.25}')
    with ThreadPoolExecutor() as threads:
        asked = [threads.submit(ask, rig, "hub-1") for _ in range(4)]
        time.sleep(0.1)
        rig.kill(["hub-1"], signal.SIGTERM)
    script.write_text("{}")
    codes = [each.result()[0] for each in asked]
    expect("G4 it finishes its requests", codes == [200] * 4, codes)
    found = [diagnosis(rig, "hub-0", each.result()[2])[1] for each in asked]
    expect("U2 and hands over their summaries", found == [[None]] * 4, found)
    rig.start(["hub-1"])


def a_token_issued_again(rig):
    old = rig.issue("twice", role="admin")
    for hub in ("hub-2", "answering-0"):
        rig.copy_disk(hub, "twice")
    rig.call("hub-0", "/v1/tokens/twice", method="DELETE")
    new = rig.operate("token", "issue", "twice").stdout.strip()
    for hub in ("hub-2", "answering-0"):
        rig.kill([hub])
        rig.lose_disk(hub, "twice")
        rig.isolate(hub)
    rig.start(["hub-2", "answering-0"])
    seen, until = set(), now() + 5
    while now() < until:
        for hub in ("hub-2", "answering-0"):
            for path in ("/v1/tokens", "/v1/status", "/metrics", "/v1/catalogue"):
                seen.add(
                    (hub, path, rig.call(hub, path, token=old)[0] if path != "/metrics" else 0)
                )
            seen.add((hub, "new", rig.call(hub, "/v1/status", token=new)[0]))
    expect(
        "T1 T5 rolled-back hubs refuse both secrets with 503",
        {e[2] for e in seen} <= {0, 503},
        sorted(seen),
    )
    rig.heal()


def a_drifting_node(rig):
    (rig.data(node := rig.nodes[0]) / "script.json").write_text('{"drifted": true}')
    since, caught = now(), {}
    while now() < since + 45 and len(caught) < len(rig.hubs):
        for hub in rig.hubs:
            if node in ask(rig, hub)[1].get("missing", []):
                caught.setdefault(hub, round(now() - since, 1))
        time.sleep(0.5)
    expect(
        "C7 every hub finds a drift within 30 s",
        len(caught) == len(rig.hubs) and max(caught.values()) < 32,
        caught,
    )
    (rig.data(node) / "script.json").write_text("{}")


def indexing(rig):
    node, hub = rig.nodes[1], "hub-0"
    config, notes = rig.processes[node]["config"], read(rig.workload / f"{node}.jsonl")
    question = {"question": rig.heldout[0]["question"], "trace": True}

    def support():
        trace = rig.call(hub, "/v1/answers", question)[1]["trace"]
        return {
            name: value
            for name, value in zip(
                trace["candidates"], trace["support"].get(node, []), strict=False
            )
            if value
        }

    def index(rows, *words):
        (path := rig.folder / "notes.jsonl").write_text("".join(json.dumps(r) + "\n" for r in rows))
        return command("node", "index", config, path, *words, check=False)

    before, epoch = support(), ask(rig, hub)[1]["epoch"]
    done = rig.operate("calibrate", "--if-changed")
    expect(
        "I4 nothing changed",
        done.returncode == 0 and ask(rig, hub)[1]["epoch"] == epoch,
        done.stdout,
    )
    expect("I3 a shrunken export", index(notes[: len(notes) // 3]).returncode == 1)
    (excluded := rig.folder / "excluded.txt").write_text(
        "".join(f"{n['patient']}\n" for n in notes[:200])
    )
    first, second = index(notes, "--exclude-patients", excluded), index(notes)
    counts = [each.stdout.partition(" holds ")[2].split()[0] for each in (first, second)]
    expect("I3 exclusions are remembered", counts[0] == counts[1] != f"{len(notes):,}", counts)
    time.sleep(3)
    expect("I2 the old snapshot serves until a calibration", support() == before)
    done = rig.operate("calibrate", "--if-changed", "--force")
    rig.settle()
    answer = ask(rig, hub)[1]
    expect(
        "I4 a new snapshot is taken up",
        answer["epoch"] > epoch and support() != before,
        done.stderr,
    )
    expect("Z5 its node is not muted", not answer["muted"], answer["muted"])


def a_lost_file_of_exclusions(rig):
    """After `indexing`, which excluded some patients."""
    node = rig.nodes[1]
    config, notes = rig.processes[node]["config"], rig.workload / f"{node}.jsonl"

    def index():
        done = command("node", "index", config, notes, check=False)
        return done.returncode, done.stdout.partition(" holds ")[2].split()[:1], done.stderr

    before = index()
    Path(tomllib.loads(Path(config).read_text())["exclusions"]).unlink()
    got = index()
    expect("I3 no index without the file", got[0] == 1 and "node init" in got[2], got)
    command("node", "init", config, "--exclude-patients", rig.folder / "excluded.txt")
    got = index()
    expect("I3 `node init` with the list mends it", got[:2] == before[:2] and not got[0], got)


def an_edition_that_adds_a_condition(rig):
    catalogue = [*read(rig.workload / "catalogue.jsonl"), {"text": "a new condition"}]
    for origins, is_taken in [(None, False), ([rig.heldout[0]["answer"]], False), ([], True)]:
        told = {} if origins is None else {"origins": {"a new condition": origins}}
        report = rig.calibrate("hub-0", catalogue=catalogue, trial=True, force=True, **told)
        status = rig.events[-1]["status"]
        what = f"C8 an added condition with the origins {origins}"
        expect(what, status == (200 if is_taken else 422), [status, report.get("detail")])


def every_replica_restored_from_an_old_backup(rig):
    command("hub", "backup", rig.processes["hub-0"]["config"], backup := rig.folder / "old.zip")
    kept, _ = confirmed(rig)
    token = rig.issue("lost", role="admin")
    rig.call("hub-0", "/v1/tokens/lost", method="DELETE")
    epoch = rig.calibrate("hub-0", force=True)["epoch"]
    rig.settle()
    rig.kill(rig.replicas)
    for hub in rig.replicas:
        rig.lose_disk(hub)
    command("hub", "restore", rig.processes["hub-0"]["config"], backup)
    rig.start(rig.replicas)
    seen, until = set(), now() + 8
    while now() < until:
        for hub in rig.hubs:
            status, reply, *_ = ask(rig, hub)
            seen.add((hub, status, reply.get("epoch") if status == 200 else reply.get("code", "")))
        time.sleep(0.1)
    expect(
        "K4 O1 no older epoch is served",
        all(e[1] != 200 or e[2] >= epoch for e in seen),
        sorted(seen, key=str),
    )
    done = rig.operate("calibrate", "--force")
    expect(
        "K4 a calibration ends the refusals",
        done.returncode == 0 and rig.settle(),
        [done.stderr, rig.events[-1]],
    )
    epochs = [ask(rig, hub)[1].get("epoch", 0) for hub in rig.hubs]
    expect("D2 its number is new, at every hub", min(epochs) > epoch, epochs)
    print(
        "     ",
        [rig.call(hub, "/v1/tokens", token=token)[0] for hub in rig.hubs],
        diagnosis(rig, "hub-0", kept),
    )


def limits(rig):
    for what, body, want in [
        ("a question of 20,001 characters", {"question": "a" * 20_001}, 422),
        ("a body of 2 MiB", {"question": "a" * (2 << 20)}, 413),
        ("a name that the catalogue lacks", {"question": "fever", "candidates": ["banana"]}, 422),
    ]:
        got = rig.call("answering-0", "/v1/answers", body)
        expect(f"L4 C5 {what}", got[0] in (want, 0 if want == 413 else want), got)
    got = (
        rig.call("hub-0", "/v1/tokens/admin", method="DELETE")
        if len([t for t in rig.call("hub-0", "/v1/tokens")[1] if t["role"] == "admin"]) == 1
        else None
    )
    expect("T6 the last admin token stays", got and got[0] == 409, got)
    named = [
        {"question": f"{c['question']} {c['answer']}", "answer": c["answer"]}
        for c in rig.heldout[:300]
    ]
    got = rig.call("hub-0", "/v1/calibrations", {"questions": named})
    expect("C8 cases that name their diagnosis", got[0] == 422, got)
    epoch = ask(rig, "hub-0")[1]["epoch"]
    rig.calibrate("hub-0", trial=True)
    expect("D6 a trial saves nothing", ask(rig, "hub-0")[1]["epoch"] == epoch)


def a_token_from_the_configuration(rig):
    """Last, since it revokes the token that the other cases and the commands use."""
    assert rig.call("hub-0", "/v1/tokens/ask", method="DELETE")[0] == 200
    seen = set()
    for hub in ("hub-2", "answering-0"):
        rig.kill([hub])
        rig.lose_disk(hub)
        rig.isolate(hub)
    rig.start(["hub-2", "answering-0"])
    for step in range(80):
        if step == 40:
            rig.heal()
        for hub in ("hub-2", "answering-0"):
            seen |= {ask(rig, hub)[0], rig.call(hub, "/v1/status", token=rig.profile["token"])[0]}
        time.sleep(0.1)
    expect("T1 wiped hubs refuse a revoked token that their hub.toml has", 200 not in seen, seen)


def a_hub_added_and_removed(rig):
    """The removed hub and every node then go back to disks from before the removal."""
    with socket.socket() as one, socket.socket() as other:
        one.bind(("127.0.0.1", 0)), other.bind(("127.0.0.1", 0))
        link, http = (f"127.0.0.1:{each.getsockname()[1]}" for each in (one, other))
    done = rig.operate(
        "hub",
        "add",
        rig.cluster,
        f"extra=127.0.0.1,link_listen={link},http_listen={http},url=http://{http}",
    )
    assert done.returncode == 0, done.stderr
    config = rig.cluster / "kits/extra/hub.toml"
    data = config.parent / tomllib.loads(config.read_text())["data_dir"]
    log = rig.cluster / "logs/extra.log"
    rig.processes["extra"] = {"log": log, "data_dir": data, "config": config}
    rig.commands["extra"] = [sys.executable, "-m", "concordance", "hub", "run", config]
    rig.urls["extra"] = f"http://{http}"
    rig.start(["extra"])
    since = now()
    while (status := ask(rig, "extra")[0]) != 200 and now() < since + 30:
        time.sleep(0.2)
    expect("H4 an added hub answers", status == 200, now() - since)
    for name in ["extra", *rig.nodes]:
        rig.copy_disk(name, "added")
    done = rig.operate("hub", "remove", rig.cluster, "extra")
    seen = {ask(rig, "extra")[0]}
    rig.kill(["extra", *rig.nodes])
    for name in ["extra", *rig.nodes]:
        rig.lose_disk(name, "added")
    rig.link("reset", rig.nodes, rig.hubs)
    rig.start(["extra", *rig.nodes])
    for step in range(120):
        if step == 70:
            rig.heal()
        seen.add(ask(rig, "extra")[0])
        time.sleep(0.1)
    expect("H4 a removed hub answers nothing more", done.returncode == 0 and 200 not in seen, seen)
    rig.kill(["extra"])


def questions_shorter_than_drawn_cases(rig):
    typed = read(rig.workload / "calibration.jsonl")[:400]
    typed = [{key: case[key] for key in ("question", "answer")} for case in typed]
    uncut = [case | {"fewest_words": 6, "occurrence": at} for at, case in enumerate(typed, 1)]
    drawn = [e | {"question": " ".join(re.findall("[a-z]{3,}", e["question"])[2:8])} for e in uncut]
    terse = [e | {"question": " ".join(e["question"].split()[2:7])} for e in typed]
    five = "fever cough headache rash nausea"
    for what, settings, want in [
        ("long drawn cases prove nothing", {"questions": uncut}, (422, 422)),
        ("nor do short ones", {"questions": drawn}, (422, 422)),
        ("that lasts through a calibration", {}, (422, 422)),
        ("long typed cases refuse a far shorter question", {"questions": typed}, (422, 422)),
        ("a few terse ones are no cohort", {"questions": terse[:20] + typed[20:]}, (422, 422)),
        ("a cohort of terse ones ends it", {"questions": terse + typed}, (200, 200)),
    ]:
        report = rig.calibrate("hub-0", force=True, **settings)
        rig.settle()
        got = {
            tuple(rig.call(hub, "/v1/answers", {"question": q})[0] for q in (five, f"{five} pain"))
            for hub in rig.hubs
        }
        expect(f"C13 {what}", got == {want}, [got, report.get("detail")])


def age_certificate(rig, node, days):
    """Sign it again with the test cluster's authority, as if that had been done so long ago."""
    path, ago = rig.cluster / "kits" / node / "tls.crt", datetime.timedelta(days)
    old = x509.load_pem_x509_certificate(path.read_bytes())
    builder = x509.CertificateBuilder(old.issuer, old.subject, old.public_key(), old.serial_number)
    builder = builder.not_valid_before(old.not_valid_before_utc - ago)
    builder = builder.not_valid_after(old.not_valid_after_utc - ago)
    for extension in old.extensions:
        builder = builder.add_extension(extension.value, extension.critical)
    key = load_pem_private_key((rig.cluster / "authority/authority.key").read_bytes(), None)
    path.write_bytes(builder.sign(key, old.signature_hash_algorithm).public_bytes(Encoding.PEM))


def a_certificate_near_its_end(rig):
    """It is renewed while a replica is down. Its node is then revoked for good."""
    node, body = rig.nodes[-1], {"question": rig.heldout[0]["question"], "trace": True}

    def hubs_that_count_it():
        replies = [(hub, rig.call(hub, "/v1/answers", body)[1]) for hub in rig.hubs * 10]
        return {hub for hub, reply in replies if node in reply.get("trace", {}).get("support", ())}

    rig.kill([node, "hub-2"])
    age_certificate(rig, node, 340)
    rig.start([node])
    copies = [each / "identity/node.pem" for each in (rig.cluster / "kits" / node, rig.data(node))]
    until = now() + 30
    while not all(map(Path.exists, copies)) and now() < until:
        time.sleep(0.1)
    expect("T9 a node renews its own certificate", all(map(Path.exists, copies)))
    rig.kill([node])
    rig.lose_disk(node)
    age_certificate(rig, node, 30)  # so that only the renewal is valid
    rig.start([node, "hub-2"])
    rig.settle()
    got = hubs_that_count_it()
    expect("T9 the kit's copy will do, at every hub", got == set(rig.hubs), got)
    done = rig.operate("member", "revoke", node, "--consortium", rig.cluster)
    rig.liars.append(node)  # so that nothing waits for it
    got = hubs_that_count_it()
    rig.kill([node])
    rig.start([node])
    until = now() + 5
    while now() < until:
        got |= hubs_that_count_it()
    answers = {rig.call(hub, "/v1/answers", body)[0] for hub in rig.hubs}
    outcome = done.returncode, got, answers
    expect("T9 a revocation ends the renewal", outcome == (0, set(), {200}), [outcome, done.stderr])


CASES = [
    limits, another_token, confirming_at_once,
    confirming_at_a_replica_that_lacks_the_summary, erasing,
    erasing_at_a_replica_that_missed_the_confirmation, listing_with_one_replica_cut_off,
    a_restore_keeps_an_erasure,
    calibrating_on_confirmed_cases, racing_edits, live_coverage, the_audit_alert,
    a_quarantine_at_a_stale_answering_hub, every_hub_paused, an_orderly_stop,
    a_hub_added_and_removed, a_token_issued_again, a_drifting_node, indexing,
    a_lost_file_of_exclusions, an_edition_that_adds_a_condition,
    questions_shorter_than_drawn_cases, every_replica_restored_from_an_old_backup,
    a_certificate_near_its_end, a_token_from_the_configuration,
]  # fmt: skip

if __name__ == "__main__":
    up = ["--answering-hubs", 1, "--scorer", "tests.faults.scorers:Scripted"]
    with Consortium(
        ["--hospitals", 5, "--documents", 1200], up, int([*sys.argv, 0][1]), True
    ) as rig:
        rig.heldout = read(rig.workload / "heldout.jsonl")
        rig.settle(calibrated=False)
        report = rig.calibrate("hub-0", 400, is_open=True, force=True)
        assert report.get("outcome") == "acknowledged", report
        for case in [each for each in CASES if each.__name__ in sys.argv[2:] or not sys.argv[2:]]:
            rig.heal()
            if not rig.settle():
                expect(f"G3 the hubs recover before {case.__name__}", False, rig.events[-1])
            try:
                case(rig)
            except Exception:
                expect(case.__name__, False, traceback.format_exc()[-600:])
    print(f"{len(FAILED)} cases failed")
    sys.exit(bool(FAILED))
