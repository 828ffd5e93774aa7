"""Usage: upgrading_orders.py OLD_PYTHON

Release 0.6.0 founds 5 hospitals, 3 replicas and an answering-only hub, and gives orders and
confirmations. Its hubs are upgraded one at a time while the client library asks, and orders are
given at old and new hubs between the steps. It exits with 1 if anything is lost or refused wrongly.
"""

import subprocess
import sys
import threading
import time
from collections import Counter

import consortium
from consortium import FAILED, Consortium, expect, read

from concordance import Client, ConcordanceError

OLD, NEW = sys.argv[1], sys.executable


def keep_asking(rig, outcomes, stop):
    with Client.from_profile(rig.cluster / "client.toml") as client:
        while not stop.wait(0.03):
            try:
                outcomes["answered"] += bool(client.ask(CASES[0]["question"]))
            except ConcordanceError as error:
                outcomes[rig.step, repr(error)[:90]] += 1


def codes(rig, token):
    return [rig.call(hub, "/v1/status", token=token)[0] for hub in rig.hubs]


def confirm(rig, hub, answer_id, diagnosis, names_a_revision=True):
    body = {"answer_id": answer_id, "question": CASES[0]["question"], "answer": diagnosis}
    query = ""
    if names_a_revision:
        query = f"?revision={rig.call(hub, '/v1/confirmation-revisions', {})[1]['revision']}"
    return rig.call(hub, f"/v1/confirmations{query}", body)


def diagnosis_of(rig, answer_id):
    return rig.call("hub-0", f"/v1/confirmations/{answer_id}")[1]["answer"]["text"]


sys.executable = OLD  # which `command` runs
with Consortium(["--hospitals", 5, "--documents", 1200], ["--answering-hubs", 1], seed=5) as rig:
    CASES = read(rig.workload / "heldout.jsonl")
    first, second, third = list(dict.fromkeys(each["answer"] for each in CASES))[:3]
    report = rig.calibrate("hub-0", 600, is_open=True, force=True)
    expect("the old release calibrates", report.get("outcome") == "acknowledged")
    rig.settle()
    tokens = {name: rig.issue(name) for name in ("kept", "gone", "n0", "n1", "o0", "o1")}
    rig.call("hub-0", "/v1/tokens/gone", method="DELETE")
    answer_id = rig.call("hub-0", "/v1/answers", {"question": CASES[0]["question"]})[1]["answer_id"]
    expect("it confirms", confirm(rig, "hub-0", answer_id, first)[0] == 200)
    rig.call("hub-0", f"/v1/quarantines/{rig.nodes[0]}", method="PUT")
    assert rig.order("hub-0", f"/v1/quarantines/{rig.nodes[0]}", "DELETE")[0] == 200
    config = rig.processes["hub-0"]["config"]
    consortium.command("hub", "backup", config, backup := rig.folder / "old.zip")
    sys.executable, outcomes, stop, rig.step = NEW, Counter(), threading.Event(), "start"
    (thread := threading.Thread(target=keep_asking, args=(rig, outcomes, stop))).start()
    try:
        for step, hub in enumerate(rig.hubs):
            rig.step = hub
            rig.kill([hub], consortium.signal.SIGTERM)
            rig.commands[hub][0] = NEW
            rig.start([hub])
            expect(f"{hub} comes back", rig.settle())
            if step < 2:
                for name, told, diagnosis in (
                    (f"n{step}", hub, third),
                    (f"o{step}", "hub-2", second),
                ):
                    status, reply = rig.call(told, f"/v1/tokens/{name}", method="DELETE")
                    is_done = status == 200 and not reply.get("remark")
                    seen = codes(rig, tokens[name])
                    expect(f"a revocation at {told}", is_done and set(seen) == {401}, [reply, seen])
                    status, reply = rig.call(told, "/v1/tokens", {"name": f"mixed-{name}"})
                    token = tokens[f"mixed-{name}"] = reply.get("token", "none")
                    expect(f"a grant at {told}", set(codes(rig, token)) == {200}, status)
                    reply = confirm(rig, told, answer_id, diagnosis)
                    expect(f"a correction at {told}", reply[0] == 200, reply)
            else:
                done = rig.operate("token", "issue", f"late-{step}")
                seen = codes(rig, done.stdout.strip())
                expect("a grant", set(seen) == {200}, [done.stderr, seen])
    finally:
        stop.set()
        thread.join()
    expect("questions are answered throughout", [*outcomes] == ["answered"], outcomes)
    held = {name: set(codes(rig, token)) for name, token in tokens.items()}
    want = {name: {200 if name[0] in "km" else 401} for name in tokens}
    expect("every order stands", held == want, held)
    expect("the old correction stands", diagnosis_of(rig, answer_id) == second)
    expect("none replaces it unseen", confirm(rig, "hub-1", answer_id, third, False)[0] == 409)
    reply = confirm(rig, "hub-1", answer_id, third)
    expect("one with a revision does", diagnosis_of(rig, answer_id) == third, reply)
    old_command = [OLD, "-m", "concordance", "token", "issue", "by-an-old-command"]
    done = subprocess.run(
        [*old_command, "--profile", rig.cluster / "client.toml"], capture_output=True
    )
    expect("an old command still issues a new token", done.returncode == 0, done.stderr)
    done = rig.operate("token", "issue", "gone")
    expect("a revoked name is issued again", set(codes(rig, done.stdout.strip())) == {200})

    rig.kill(rig.hubs + rig.nodes)
    for hub in rig.hubs:
        rig.lose_disk(hub)
    consortium.command("hub", "restore", rig.processes["hub-2"]["config"], backup)
    rig.start(rig.hubs + rig.nodes)
    rig.settle()
    seen = [set(codes(rig, tokens[name])) for name in ("kept", "gone")]
    expect("the old backup is restored", seen == [{200}, {401}], seen)
    expect("with its confirmation", diagnosis_of(rig, answer_id) == first)
    done = rig.operate("token", "revoke", "kept")
    expect("and takes orders", set(codes(rig, tokens["kept"])) == {401}, done.stderr)
    time.sleep(1)
    logs = [p.name for p in (rig.cluster / "logs").iterdir() if "Traceback" in p.read_text()]
    expect("no process logs a crash", not logs, logs)
sys.exit(bool(FAILED))
