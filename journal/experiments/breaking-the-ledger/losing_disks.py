"""Usage: losing_disks.py SEED SECONDS

Callers correct diagnoses and issue and revoke tokens at every replica, and send late copies of old
requests, while one replica at a time is killed, paused, wiped or rolled back. Then every disk is
lost, and an old backup is restored, followed by a newer one. It exits with 1 if a check fails.
"""

import random
import secrets
import sys
import threading
import time
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "independent-check" / "recorders"))
from consortium import FAILED, Consortium, command, expect, now, read

SEED, SECONDS = map(int, sys.argv[1:])
OUTCOMES, WRONG, STOP = Counter(), [], threading.Event()


def write(dice, kind, path, body, method, sent):
    """Returns the status, or None if it got no revision, and so was never sent."""
    status, reply = rig.call(dice.choice(rig.replicas), f"/v1/{kind}-revisions", {}, timeout_s=3)
    if status != 200:
        time.sleep(0.05)
        return None, reply
    sent.append(
        (f"{path}?revision={reply['revision']}&request={secrets.token_hex(8)}", body, method)
    )
    if dice.random() < 0.2:  # its first copy is late too
        return 0, {}
    status, reply = rig.call(dice.choice(rig.replicas), *sent[-1], timeout_s=dice.choice([0.02, 3]))
    OUTCOMES[kind, status, reply.get("detail", "")[:40]] += 1
    return status, reply


def send_late_copy(dice, sent):
    if older := sent[-6:-1]:
        status, _ = rig.call(dice.choice(rig.replicas), *dice.choice(older), timeout_s=3)
        OUTCOMES["late", status] += 1


def correct(number):
    dice, sent, (answer_id, question) = random.Random(SEED + number), [], ASKED[number]
    while not STOP.is_set():
        body = {"answer_id": answer_id, "question": question, "answer": dice.choice(DIAGNOSES)}
        if write(dice, "confirmation", "/v1/confirmations", body, "POST", sent)[0] == 200:
            send_late_copy(dice, sent)
            status, held = rig.call(dice.choice(rig.replicas), f"/v1/confirmations/{answer_id}")
            if status == 200 and (held["answer"] or {}).get("text") != body["answer"]:
                WRONG.append((answer_id, body["answer"], held))


def issue_and_revoke(number):
    dice, sent, name = random.Random(SEED - number), [], f"caller-{number}"
    while not STOP.wait(0.1):
        token = write(dice, "order", "/v1/tokens", {"name": name}, "POST", sent)[1].get("token")
        if token:
            send_late_copy(dice, sent)
            if rig.call(dice.choice(rig.hubs), "/v1/tokens", token=token, timeout_s=3)[0] == 401:
                WRONG.append((name, "was issued, and is refused"))
        status, reply = write(dice, "order", f"/v1/tokens/{name}", None, "DELETE", sent)
        if status == 200 and not reply.get("remark"):
            send_late_copy(dice, sent)
            status, listed = rig.call(dice.choice(rig.hubs), "/v1/tokens", timeout_s=3)
            if status == 200 and any(each["name"] == name for each in listed):
                WRONG.append((name, "was revoked, and is listed"))


def strike():
    hub = rig.dice.choice(rig.replicas)
    fault = rig.dice.choice(["kill", "pause", "wipe", "roll back", "kill all"])
    if fault == "pause":
        rig.pause([hub])
        time.sleep(2)
        rig.resume([hub])
    else:
        rig.kill(struck := rig.hubs + rig.nodes if fault == "kill all" else [hub])
        if fault in ("wipe", "roll back"):
            rig.lose_disk(hub, "old" if fault == "roll back" else None)
        rig.start(struck)
    since = now()
    is_settled = rig.settle(limit_s=30)
    said = rig.events[-1]["said"] or f"{now() - since:.1f} s"
    expect(f"all vote again after: {fault}", is_settled, said)


def back_up(name):
    command("hub", "backup", rig.processes["hub-0"]["config"], rig.folder / name)


def restore(hub, name):
    command("hub", "restore", rig.processes[hub]["config"], rig.folder / name)


def codes(token):
    return {rig.call(hub, "/v1/status", token=token)[0] for hub in rig.hubs}


with Consortium(["--hospitals", 5, "--documents", 600], ["--answering-hubs", 1], seed=SEED) as rig:
    rig.calibrate("hub-0", 300, is_open=True, force=True)
    rig.settle()
    CASES = read(rig.workload / "heldout.jsonl")
    DIAGNOSES = list(dict.fromkeys(each["answer"] for each in CASES))[:8]
    QUESTIONS = [each["question"] for each in CASES[:4]]
    ASKED = [
        (rig.call("hub-0", "/v1/answers", {"question": q})[1]["answer_id"], q) for q in QUESTIONS
    ]
    leaked = rig.issue("leaked")
    back_up("old.zip")
    for hub in rig.replicas:
        rig.copy_disk(hub, "old")
    work = [(correct, at) for at in range(4)] + [(issue_and_revoke, at) for at in (1, 2)]
    for thread in (threads := [threading.Thread(target=f, args=(at,)) for f, at in work]):
        thread.start()
    try:
        until = now() + SECONDS
        while now() < until:
            strike()
            time.sleep(1)
    finally:
        STOP.set()
        for thread in threads:
            thread.join()
    print(*sorted(OUTCOMES.items(), key=str), sep="\n")
    expect("no acknowledged write is lost or undone", not WRONG, WRONG)

    rig.operate("token", "revoke", "leaked")
    lost = rig.operate("token", "issue", "leaked").stdout.strip()
    back_up("new.zip")
    rig.kill(rig.hubs)
    for hub in rig.replicas:
        rig.lose_disk(hub)
    restore("hub-1", "old.zip")
    rig.start(rig.hubs)
    rig.settle(limit_s=8)
    done = rig.operate("token", "revoke", "leaked")
    is_done = not done.returncode and codes(leaked) <= {
        401,
        503,
    }  # an answering-only hub refuses all
    expect("a revocation after a restore", is_done, done.stderr)
    alerts = rig.call("hub-0", "/v1/status")[1].get("alerts")
    expect("which does not hide the loss", "may be lost" in str(alerts), alerts)
    rig.kill(["hub-2"])
    restore("hub-2", "new.zip")
    rig.start(["hub-2"])
    rig.calibrate("hub-0", 300, is_open=True, force=True)
    expect("the hubs settle on both backups", rig.settle(limit_s=20))
    expect("the newer backup undoes nothing", codes(lost) | codes(leaked) == {401})
    expect("orders go on", codes(rig.operate("token", "issue", "leaked").stdout.strip()) == {200})
    logs = [p.name for p in (rig.cluster / "logs").iterdir() if "Traceback" in p.read_text()]
    expect("no process logs a crash", not logs, logs)
sys.exit(bool(FAILED))
