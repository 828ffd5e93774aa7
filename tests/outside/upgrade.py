"""Episodes that upgrade a running consortium of 0.6.0, as the changelog and operator.md say."""

import contextlib
import json
import os
import re
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

import workload
from episodes import YES
from rig import (
    BUDGET,
    CALIBRATION_QUESTIONS,
    HUBS,
    NODES,
    SETTLE_LIMIT_S,
    SLACK,
    command,
    digest,
    now,
    spawn,
)

BATCH = BUDGET - SLACK - 1  # With the stalled and 1 quarantined, that is the whole budget.
MERGER = """
import sys, numpy as np
from concordance import Merger
dice = np.random.default_rng(0)
calibration, live = dice.integers(0, 300, (13, 500)), dice.integers(0, 150, (13, 200))
if sys.argv[1] == "save":
    Merger(calibration, budget=4).save(sys.argv[2])
print(Merger.load(sys.argv[2]).keep(live, missing=[3]).tolist())
"""


def prepare(rig):
    """One node scores with a plug-in."""
    rig.use_plug_in(rig.honest[1:2], "plug_in:ByText")
    rig.note("reads text", name=rig.honest[1])


def program(rig, what, arguments, **environment):
    done = subprocess.run(
        arguments, cwd=rig.cluster, env=os.environ | environment, capture_output=True, text=True,
        check=False,
    )  # fmt: skip
    said = done.stdout + done.stderr
    rig.expect(what, [done.returncode, "No set" in said], [[0, False]], said)
    return done.stdout


def old_checkout(rig):
    return Path(rig.python).parents[2]


def stored(rig, hub):
    """The orders, as this hub shows them."""
    view = rig.json(hub, "/v1/status")[1]
    return {
        "tokens": sorted(
            [t["name"], t["role"], t["rate_per_s"]] for t in rig.json(hub, "/v1/tokens")[1]
        ),
        "quarantined": [node["name"] for node in view["nodes"] if node["quarantined"]],
        "next members": [node["name"] for node in view["nodes"] if node["next_member"]],
        "automatic muting": view["automatic_muting"],
    }


def use_the_old_release(rig):
    rig.serve(8, "the old release")
    rig.operate("automatic-muting", "off", python=rig.python)
    rig.calibrate(HUBS[1], YES).join()
    rig.operate("mute", rig.honest[0], python=rig.python)
    rig.operate("token", "issue", "records", "--rate-per-s", 200, python=rig.python)
    rig.revoke_token(HUBS[0])
    rig.quarantine(HUBS[2], rig.liars[:1])
    config = rig.processes[HUBS[2]]["config"]
    command("hub", "backup", config, rig.folder / "old.zip", python=rig.python)
    rig.serve(4, "the old release")
    explained = json.loads(
        rig.operate("explain", ask(rig)["answer_id"], "--json", python=rig.python)
    )
    saving = [rig.python, "-c", MERGER, "save", rig.folder / "merger.npz"]
    rig.note(
        "stored", orders=stored(rig, HUBS[0]), epoch=rig.newest(), explained=explained,
        merged=program(rig, "saving a Merger", saving),
    )  # fmt: skip


def ask(rig):
    question = rig.labelled[0]
    listed = [word for text in question["candidates"] for word in ("-c", text)]
    return json.loads(
        rig.operate("ask", question["question"], *listed, "--json", python=rig.python)
    )


def before(rig):
    return next(event for event in rig.events if event["kind"] == "stored")


def standing(rig):
    """The orders from before the upgrade, less the tokens that have been revoked since."""
    orders, revoked = before(rig)["orders"], rig.tokens.keys() - rig.unrevoked
    return orders | {"tokens": [each for each in orders["tokens"] if each[0] not in revoked]}


def upgrade(rig, name):
    rig.stop(name)
    rig.commands[name][0] = sys.executable
    rig.start([name])


def await_hub(rig, hub):
    since = now()
    while now() < since + SETTLE_LIMIT_S:
        time.sleep(0.1)
        if rig.call(hub, "/health/ready")[0] == 200 and rig.json(hub, "/v1/status")[1].get(
            "voting"
        ):
            break
    rig.note("settle", since=since, settled=now() < since + SETTLE_LIMIT_S)


def hubs_one_at_a_time(rig):
    """Old and new hubs take orders meanwhile. They may only make the epoch more cautious."""
    with rig.window("hubs are upgraded"):
        for hub in HUBS:
            upgrade(rig, hub)
            await_hub(rig, hub)
            rig.expect(f"orders on {hub}", stored(rig, hub), [standing(rig)])
            for python in (rig.python, sys.executable):
                rig.operate("status", python=python)
            for each in (hub, HUBS[-1]):
                rig.revoke_token(each)
            time.sleep(4)
    old, new = before(rig)["epoch"], rig.newest()
    rig.expect("the epoch, or its successor", old["number"], [new["number"], new["parent"]])
    rig.expect("its rank is no higher", new["rank"] <= old["rank"], [True])
    for key in ("members", "muted", "budget", "deadline_ms", "questions", "catalogue_digest"):
        rig.expect(f"it keeps {key}", new.get(key), [old.get(key)])
    rig.serve(6, "new hubs and old nodes")
    past_the_budget(rig)


def past_the_budget(rig):
    """Honest nodes go missing beside all the liars, of which one may be quarantined."""
    for name in set(rig.liars) & set(rig.newest()["muted"]):
        rig.operate("mute", name, "--lift")
    counted = [name for name in rig.honest if name not in rig.newest()["muted"]]
    with rig.no_stalls():
        rig.pause(names := rig.dice.sample(counted, BUDGET - 1))
        rig.serve(8, "honest nodes are missing too")
        rig.resume(names)


def nodes_a_few_at_a_time(rig):
    """Each batch goes when `may-stop` lets it. The liars lie throughout, and nobody calibrates."""
    ordered, size = rig.dice.sample(NODES, len(NODES)), max(BATCH, 1)
    with contextlib.nullcontext() if BATCH else rig.no_stalls(), rig.window("nodes are upgraded"):
        for names in (ordered[first : first + size] for first in range(0, len(NODES), size)):
            rig.operate("member", "may-stop", *names, "--wait", 60, "--spare", BATCH and SLACK)
            for name in names:
                upgrade(rig, name)
            for name in names:
                rig.await_node(name)
        rig.settle()
    for name in (HUBS[0], rig.honest[-1]):
        done = command("doctor", rig.processes[name]["config"], check=False)
        rig.expect(f"doctor {name}", done.returncode, [0], done.stdout + done.stderr)


def all_upgraded(rig):
    """The changelog's last step."""
    rig.serve(4, "every process is upgraded")
    with rig.window("the last step"):
        rig.recalibrate()
    rig.settle()
    rig.expect("the operator's mute stays", rig.honest[0] in rig.newest()["muted"], [True])
    rig.serve(10, "the new defaults")
    view = rig.json(HUBS[0], "/v1/status")[1]
    rig.expect("nothing is left to do", view["to_do"], [[]])
    for hub in HUBS:
        rig.expect(f"orders on {hub}", stored(rig, hub), [standing(rig)])


def old_commands_on_new_hubs(rig):
    for words in (["explain", ask(rig)["answer_id"]], ["status"], ["token", "list"]):
        rig.operate(*words, python=rig.python)
    rig.recalibrate(python=rig.python)
    found = [rig.newest()[key] for key in ("rule", "questions")]
    rig.expect("the old `calibrate`", found, [["whole-votes", CALIBRATION_QUESTIONS]])
    rig.calibrate(HUBS[0], YES).join()
    rig.revoke_token(HUBS[1])
    rig.lift(HUBS[2], rig.liars[:1])
    rig.await_return(rig.liars[:1])
    past_the_budget(rig)


def old_programs(rig):
    if not rig.is_open:
        script, hub = old_checkout(rig) / "examples/ask.sh", rig.profile["hubs"][0]
        program(rig, "ask.sh", ["sh", script], HUB=hub, TOKEN=rig.profile["token"])
    loading = [sys.executable, "-c", MERGER, "load", rig.folder / "merger.npz"]
    rig.expect("an old Merger", program(rig, "loading a Merger", loading), [before(rig)["merged"]])
    old = before(rig)["explained"]
    new = json.loads(rig.operate("explain", old["entry"]["answer_id"], "--json"))
    kept = [each["answers"] for each in (old, new)]
    rig.expect("an old answer is recomputed", new["is_recomputed"], [True])
    rig.expect("an old answer is explained as before", kept[0] == kept[1], [True], kept)


def old_operators_folder(rig):
    """The new release signs and renews with an authority that the old one founded."""
    folder, node = rig.folder / "consortium", rig.folder / "mercy"
    hubs = [word for hub in HUBS for word in ("--hub", f"{hub}=127.0.0.1{hub[-1]}")]
    command("consortium", "init", folder, *hubs, python=rig.python)
    command("node", "request", node, "--name", "mercy", python=rig.python)
    for words in (["sign", folder, node / "mercy.csr"], ["renew", folder, "hub-0", "mercy"]):
        done = command("consortium", *words, check=False)
        rig.expect(f"consortium {words[0]}", done.returncode, [0], done.stdout + done.stderr)


def old_docs(rig):
    """Every Python block of the old docs, with each library. They need an open epoch."""
    checkout = old_checkout(rig)
    for page in [checkout / "README.md", *sorted(checkout.glob("docs/*.md"))]:
        for block in re.findall(r"```python\n(.*?)```", page.read_text(), re.DOTALL):
            for python in (rig.python, sys.executable):
                what, profile = f"{page.name} with {python}", str(rig.cluster / "client.toml")
                program(rig, what, [python, "-c", block], CONCORDANCE_PROFILE=profile)


def old_cds_hooks(rig):
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    words = "cds", "serve", str(port), "--behind-gateway", "--profile", rig.cluster / "client.toml"
    service = spawn(
        [rig.python, "-m", "concordance", *words],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    words = re.findall("[a-z]{4,}", " ".join(each["question"] for each in rig.labelled[:2]))
    seen = {"resourceType": "Observation", "status": "final", "valueBoolean": True}
    seen["effectiveDateTime"] = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 60))
    entry = [{"resource": seen | {"code": {"text": each}}} for each in words]
    request = json.dumps({"prefetch": {"findings": {"entry": entry}}}).encode()
    url, card = f"http://127.0.0.1:{port}/cds-services/differential", "no reply"
    for _ in range(100):
        try:
            card = urllib.request.urlopen(url, request, timeout=15).read().decode()
            break
        except OSError:
            time.sleep(0.2)
    service.kill()
    answered = "Diagnoses to consider" in card or "No listed diagnosis" in card
    rig.expect("the old `cds serve`", answered, [True], card)


def open_epoch_on_old_snapshots(rig):
    """The old plug-in must score a catalogue too."""
    catalogue = rig.folder / "catalogue.txt"
    catalogue.write_text("\n".join(["text", *{t for q in rig.labelled for t in q["candidates"]}]))
    cases = rig.folder / "cases.jsonl"  # those stored with lists can't stand for all patients
    workload.write(cases, [{k: q[k] for k in ("question", "answer")} for q in rig.labelled])
    rig.operate("calibrate", *([] if rig.is_open else [cases, "--catalogue", catalogue]))
    scored = set()
    for labelled in rig.labelled[:20]:
        body = {"question": labelled["question"], "trace": True}
        support = rig.json(HUBS[0], "/v1/answers", body)[1].get("trace", {}).get("support", {})
        scored |= {name for name, row in support.items() if any(row)}
    rig.expect("nodes that score no catalogue", sorted(set(rig.honest[1:]) - scored), [[]])


def old_backup_restored(rig):
    """After every disk is lost, as docs/operator.md says. Nodes bring back the later orders."""
    orders = stored(rig, HUBS[0])
    rig.kill(HUBS)
    for hub in HUBS:
        rig.lose_disk(hub)
    done = command(
        "hub", "restore", rig.processes[HUBS[0]]["config"], rig.folder / "old.zip", check=False
    )
    rig.expect("restoring the old backup", done.returncode, [0], done.stdout + done.stderr)
    rig.start(HUBS)
    rig.settle(calibrated=False)
    for hub in HUBS:
        rig.expect(f"restored orders on {hub}", stored(rig, hub), [orders])
        for copy in [event for event in rig.events if event["kind"] == "copy" and event["final"]]:
            if copy["hub"] == hub and copy["epoch"] <= before(rig)["epoch"]["number"]:
                for part in ("record", "calibration"):
                    data = rig.call(hub, f"/v1/epochs/{copy['epoch']}/{part}")[1]
                    rig.expect(f"restored {part} {copy['epoch']}", digest(data), [copy[part]])
    report = json.loads(rig.operate("calibrate", "--json") or "{}")
    rig.expect("the backup's questions", report.get("questions"), [CALIBRATION_QUESTIONS])
    ask(rig)


EPISODES = [
    use_the_old_release,
    hubs_one_at_a_time,
    nodes_a_few_at_a_time,
    all_upgraded,
    old_commands_on_new_hubs,
    old_programs,
    old_operators_folder,
]
AFTER_THE_LOAD = [open_epoch_on_old_snapshots, old_docs, old_cds_hooks, old_backup_restored]
