"""Usage: additions.py [SEED [CASE...]]

Single cases for what 0.7.0 added, on 7 hospitals and 3 replicas. Most have a control, in which the
same probe must find the other outcome. Run it from the project's root. It exits with 1 if any has
another outcome than the documents give.
"""

import json
import math
import re
import shutil
import subprocess
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from consortium import FAILED, Consortium, command, expect, now, read

CASES_AT_FIRST, RUN, SCORING_S = 800, 300, 0.04


def epoch(rig):
    return rig.call("hub-0", "/v1/status")[1].get("epoch") or {}


def until(condition, limit_s):
    end = now() + limit_s
    while not (result := condition()) and now() < end:
        time.sleep(0.2)
    return result


def ask(rig, case, hub="hub-0", **more):
    body = {"question": case["question"], **more}
    return rig.call(hub, "/v1/answers", body, token=rig.profile["token"])[1]


def highest_rank(cases, miss, risk):
    chances = (math.comb(cases, k) * miss**k * (1 - miss) ** (cases - k) for k in range(cases))
    total = 0
    return next(rank for rank, each in enumerate(chances) if (total := total + each) > risk)


def restart(rig, names, **settings):
    rig.kill(names)
    for name in names:
        rig.configure(name, lambda config: config.update(settings))
    rig.start(names)


def counts_leave_only_by_consent(rig):
    """First, while the cases are secret. One hospital has not agreed, and one is paused."""
    unwilling, paused, *willing = rig.nodes
    restart(rig, [unwilling], gives_counts=False)
    rig.settle(calibrated=False)
    command("node", "pause", rig.processes[paused]["config"])
    report = rig.calibrate("hub-0", CASES_AT_FIRST, is_open=True, force=True, guide=True)
    assert report.get("outcome") == "acknowledged", report
    command("node", "resume", rig.processes[paused]["config"])
    logged = {}
    for name in unwilling, paused, willing[0]:
        config = rig.processes[name]["config"]
        listing = command("node", "counts", config, rig.workload / "catalogue.jsonl")
        [digest] = set(re.findall(r"\b[0-9a-f]{64}\b", listing.stdout + listing.stderr))
        logged[name] = command("node", "log", config).stdout.count(digest)
    expect(
        "E9 E10 only the willing give a table, as listed", [*logged.values()] == [0, 0, 1], logged
    )
    said = f"{len(willing)} of {len(rig.nodes)} hospitals"
    expect("E9 hubs have no other", any(said in each for each in report["notes"]), report["notes"])


def a_patient_among_reference_documents(rig):
    node = rig.nodes[-1]
    notes, path = rig.workload / f"{node}.jsonl", rig.folder / "guidelines.jsonl"
    sound = {"id": "g1", "title": "Gout", "text": "A hot, swollen toe suggests gout."}
    for what, change, want in [
        ("a patient's field", {"patient": "p7"}, 1),
        ("a record number", {"text": "MRN 4417702 has a hot, swollen toe."}, 1),
        ("a note's text", {"text": read(notes)[0]["text"]}, 1),
        ("none of those", {}, 0),
    ]:
        path.write_text(json.dumps(sound | change) + "\n")
        before = set(rig.data(node).glob("snapshots/0*"))
        words = rig.processes[node]["config"], notes, "--reference", path
        done = command("node", "index", *words, check=False)
        made = set(rig.data(node).glob("snapshots/0*")) - before
        outcome = done.returncode, len(made)
        expect(f"RD2 a document with {what}", outcome == (want, 1 - want), done.stderr)
        for each in made:
            shutil.rmtree(each)


def marks_given_as_data(rig):
    findings = [{"text": "no fever", "mark": "present"}, {"text": "cough", "mark": "absent"}]
    body = {"findings": findings, "accept_unproven": True}
    reading = rig.call("hub-1", "/v1/answers", body)[1].get("reading", [])
    typed = ask(rig, {"question": "No fever. Cough. Kein Husten."}, accept_unproven=True)
    marks = [[each["mark"] for each in found] for found in (reading, typed.get("reading", []))]
    expect("C23 they hold", marks == [["present", "absent"], ["absent", "present"]], marks)
    expect(
        "C23 what is left out is shown", "Husten" in str(typed.get("unread")), typed.get("unread")
    )


def values_are_read(rig):
    reply = ask(rig, {"question": "Na 121 mmol/L, K 4.1, glucose 20"}, accept_unproven=True)
    found = [(e["text"], e["mark"], e.get("understood", True)) for e in reply.get("reading", ())]
    want = [("low sodium", "present", True), ("abnormal potassium", "absent", True)]
    expect("Q19 a doubtful one is not", found[:2] == want and not found[2][2], found)


def codes_get_their_names_sets(rig):
    """Also after a replica has lost its disk."""
    names = re.findall(r", ([a-z ]+)(?=,)", " ".join(e["question"] for e in rig.heldout[:40]))
    codes = {name: f"LOCAL:{1000 + at}" for at, name in enumerate(dict.fromkeys(names))}
    rows = "".join(f"{code},{name}\n" for name, code in codes.items())
    (table := rig.folder / "words.csv").write_text("code,name\n" + rows)

    def differing(hub):
        count = 0
        for case in rig.heldout[:40]:
            coded = re.sub(
                r"(?<=, )[a-z ]+(?=,)", lambda e: codes.get(e[0], e[0]), case["question"]
            )
            one, other = (ask(rig, {"question": e}, hub) for e in (case["question"], coded))
            count += "answers" not in one or one["answers"] != other.get("answers")
        return count

    before = differing("hub-0")
    done = rig.operate("calibrate", "--vocabulary", table, "--force")
    rig.kill(["hub-1"])
    rig.lose_disk("hub-1")
    rig.start(["hub-1"])
    until(lambda: not epoch(rig)["bridges"], 100)
    rig.settle()
    after = [differing(hub) for hub in rig.hubs]
    expect("C24 only with a vocabulary", before and not any(after), [before, after, done.stderr])


def advice_only_reorders(rig):
    """With all but one node down, so that no question could be answered."""
    sets = [ask(rig, case) for case in rig.heldout[:40]]
    rig.kill(rig.nodes[1:])
    changed, moved = [], 0
    try:
        for answer in sets:
            body = {
                "conditions": [e["text"] for e in answer["answers"]],
                "reading": answer["reading"],
            }
            for check in rig.call("hub-0", "/v1/checks", body)[1]["checks"]:
                learned = [{"text": check["finding"], "mark": "present"}]
                order = rig.call("hub-1", "/v1/checks", body | {"learned": learned})[1]["order"]
                changed += [order] * (sorted(order) != sorted(body["conditions"]))
                moved += order != body["conditions"]
    finally:
        rig.start(rig.nodes[1:])
    expect("Y19 what is learnt adds and drops nothing", moved and not changed, [moved, changed])


def an_agent_asks(rig):
    words = [sys.executable, "-m", "concordance", "mcp", "--profile", rig.cluster / "client.toml"]
    with subprocess.Popen(
        words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as server:

        def send(method, **fields):
            print(json.dumps({"jsonrpc": "2.0", "method": method, **fields}), file=server.stdin)
            server.stdin.flush()
            return "id" in fields and json.loads(server.stdout.readline())["result"]

        hello = {"capabilities": {}, "clientInfo": {"name": "check", "version": "1"}}
        send("initialize", id=0, params=hello | {"protocolVersion": "2025-06-18"})
        send("notifications/initialized")
        proven, short = (
            send("tools/call", id=1 + at, params={"name": "ask", "arguments": {"question": text}})
            for at, text in enumerate([rig.heldout[0]["question"], "cough"])
        )
    expect("Y18 a set comes with its promise", not proven.get("isError") and "95" in str(proven))
    is_refusal = short.get("isError") and "not_proven" in str(short)
    expect("Y18 a refusal is an error", is_refusal and '"answers"' not in json.dumps(short), short)


def a_token_from_the_authority(rig):
    signed = command("token", "sign", rig.cluster).stdout.strip()
    forged = signed[:-8] + ("0" if signed[-8] != "0" else "1") + signed[-7:]
    codes = [[rig.call(h, "/v1/tokens", token=e)[0] for h in rig.hubs] for e in (signed, forged)]
    expect("T14 it works, and an altered one does not", codes == [[200] * 3, [401] * 3], codes)


def tokens_and_their_rates(rig):
    token = rig.issue("slow-caller", rate_per_s=2)
    files = [path for hub in rig.hubs for path in rig.data(hub).glob("orders.sqlite*")]
    held = [any(e.encode() in path.read_bytes() for path in files) for e in ("slow-caller", token)]
    expect("T12 hubs keep a token's name, and not the token", held == [True, False], held)
    paths = "/v1/status", "/v1/catalogue", "/v1/services", "/v1/audit", "/metrics", "/openapi.json"
    codes = [rig.call("hub-0", path, token="unknown")[0] for path in paths]
    expect("T13 each call needs a token", set(codes) == {401}, codes)
    since, body = now(), {"question": rig.heldout[0]["question"]}
    codes = [rig.call("hub-1", "/v1/answers", body, token=token)[0] for _ in range(40)]
    most = 2 * (now() - since + 5)  # with a burst of a few seconds
    is_held = set(codes) == {200, 429} and codes.count(200) <= most
    expect("L3 a hub applies its rate", is_held, codes.count(200))


def settings_and_budgets(rig):
    codes = []
    for budget in 3, 2:
        rig.calibrate("hub-0", budget=budget, trial=True, force=True)
        codes.append(rig.events[-1]["status"])
    expect("M2 a budget must be under a third", codes == [422, 200], codes)
    before = epoch(rig)
    rig.calibrate("hub-0", deadline_ms=before["deadline_ms"] + 50, force=True)
    rig.calibrate("hub-1", force=True)
    rig.settle()
    keys = "budget", "questions", "catalogue_digest", "deadline_ms"
    want = before | {"deadline_ms": before["deadline_ms"] + 50}
    changed = [key for key in keys if epoch(rig)[key] != want[key]]
    expect("D7 a setting that is left out stays", not changed, changed)


def a_new_signing_key(rig):
    def key():
        return rig.call("hub-0", "/v1/status")[1]["signing_key"]

    old, codes = key(), [rig.operate("hub", "rekey", rig.cluster, "hub-0").returncode]
    restart(rig, ["hub-0"])
    rig.settle()
    codes.append(rig.operate("hub", "rekey", rig.cluster, "hub-0", "--end-old").returncode)
    restart(rig, rig.nodes)
    rig.settle()
    number = rig.calibrate("hub-0", force=True).get("epoch") or math.inf
    served = [ask(rig, rig.heldout[0], hub).get("epoch", 0) >= number for hub in rig.hubs]
    expect("H7 nodes pin what it signs", codes == [0, 0] and key() != old and all(served), codes)


def leads_until_diagnoses_prove_the_epoch(rig):
    drawn = [
        {"question": case["question"], "answer": case["answer"], "fewest_words": 8}
        for case in read(rig.workload / "calibration.jsonl")[-400:]
    ]
    report = rig.calibrate("hub-0", questions=drawn, guide=False, force=True)
    assert report.get("outcome") == "acknowledged", report
    time.sleep(2)
    sampled, early = [], 0
    for case in rig.heldout[500:]:
        reply = ask(rig, case, accept_unproven=True)
        early += "leads" not in reply
        sampled += [{"answer_id": reply["answer_id"], **case}] * reply["sampled"]
        if len(sampled) == RUN * 3 // 2:  # A run starts at every 150th.
            break
    expect("C13 C21 drawn cases give only leads", not early and len(sampled) > RUN, len(sampled))

    def confirm(case):
        body = {key: case[key] for key in ("answer_id", "question", "answer")}
        return rig.call("hub-1", "/v1/confirmations", body, token=rig.profile["token"])[0]

    def is_proven():
        body = {"question": rig.heldout[0]["question"], "trace": True}  # so it is not sampled
        return "answers" in rig.call("hub-0", "/v1/answers", body)[1]

    with ThreadPoolExecutor(8) as threads:
        codes = set(threads.map(confirm, sampled[::2]))
        expect("C22 half of the diagnoses prove nothing", not until(is_proven, 20))
        codes |= set(threads.map(confirm, sampled[1::2]))
    expect("C22 all of them do, with no operator", codes == {200} and until(is_proven, 180), codes)
    found = epoch(rig)
    most = highest_rank(found["questions"], 0.05, 0.001 / 6)  # the first run has a sixth
    expect("C22 the rank pays for its run", found["rank"] <= most, [found["rank"], most])
    sets = [(case, ask(rig, case).get("answers", ())) for case in rig.heldout[:400]]
    hits = sum(case["answer"] in [each["text"] for each in kept] for case, kept in sets)
    expect("C22 B1 its sets cover", hits >= 0.95 * len(sets), hits)


def every_slow_plug_in_restarts(rig):
    """A node can't have repeated more cases than its delay allows in the time."""
    restart(rig, rig.nodes, scorer={"factory": "tests.faults.scorers:Scripted"})
    rig.settle()
    report = rig.calibrate("hub-0", CASES_AT_FIRST, is_open=True, guide=False, force=True)
    assert report.get("outcome") == "acknowledged", report
    until(lambda: not epoch(rig)["bridges"], 90)
    rig.kill(rig.nodes)
    for node in rig.nodes:
        (rig.data(node) / "script.json").write_text(json.dumps({"delay_s": SCORING_S}))
    since = now()
    rig.start(rig.nodes)
    is_back = until(lambda: "answers" in ask(rig, rig.heldout[0]), 200)
    waited_s, rank = now() - since, epoch(rig)["rank"]
    is_paid = rank <= highest_rank(CASES_AT_FIRST, 0.05, 0.001)
    is_sound = is_back and is_paid and waited_s > CASES_AT_FIRST * SCORING_S
    expect("S7 MS4 no restarted node counts early", is_sound, f"{waited_s:.0f} s, rank {rank}")


CASES = [
    counts_leave_only_by_consent,
    a_patient_among_reference_documents,
    marks_given_as_data,
    values_are_read,
    codes_get_their_names_sets,
    advice_only_reorders,
    an_agent_asks,
    a_token_from_the_authority,
    tokens_and_their_rates,
    settings_and_budgets,
    a_new_signing_key,
    leads_until_diagnoses_prove_the_epoch,
    every_slow_plug_in_restarts,
]

if __name__ == "__main__":
    synth = ["--hospitals", 7, "--documents", 1200, "--heldout", 4000]
    with Consortium(synth, ["--budget", 1], int([*sys.argv, 0][1])) as rig:
        rig.heldout = read(rig.workload / "heldout.jsonl")
        for case in CASES[:1] + [
            e for e in CASES[1:] if e.__name__ in sys.argv[2:] or not sys.argv[2:]
        ]:
            try:
                case(rig)
            except Exception:
                expect(case.__name__, False, traceback.format_exc()[-600:])
            expect(f"G3 after {case.__name__}", rig.settle(), rig.events[-1]["said"])
    print(f"{len(FAILED)} cases failed")
    sys.exit(bool(FAILED))
