"""Episodes that upgrade a running consortium of 0.1.0, as docs/operating.md says."""

import json
import os
import re
import socket
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

from episodes import YES
from rig import CALIBRATION_QUESTIONS, HUBS, NODES, command, digest, spawn

PLUG_IN = """
from concordance.node.search.scorer import open_scorer as built_in

class Wrapped:
    def __init__(self, name, options):
        self.inner = built_in(name, options)
        self.fingerprint = "wrapped " + self.inner.fingerprint

    def score(self, question, candidates):
        return self.inner.score(question, candidates)
"""
MERGER = """
import sys, numpy as np
from concordance import Merger
dice = np.random.default_rng(0)
calibration, live = dice.integers(0, 300, (13, 500)), dice.integers(0, 150, (13, 200))
if sys.argv[1] == "save":
    Merger(calibration, budget=4).save(sys.argv[2])
print(Merger.load(sys.argv[2]).keep(live, missing=[3]).tolist())
"""


def use_a_plug_in(rig):
    """One node scores with a plug-in that is written as the old docs say."""
    (rig.folder / "plug_in.py").write_text(PLUG_IN)
    os.environ["PYTHONPATH"] = str(rig.folder)
    rig.configure(rig.honest[1], lambda config: config["scorer"].update(factory="plug_in:Wrapped"))
    rig.kill(rig.honest[1:2])
    rig.start(rig.honest[1:2])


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


def operate(rig, *words, python=sys.executable):
    done = command(*words, "--profile", rig.cluster / "client.toml", python=python, check=False)
    rig.expect(" ".join(map(str, words)), done.returncode, [0], done.stdout + done.stderr)
    return done.stdout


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
    rig.serve(8, "0.1.0")
    rig.calibrate(HUBS[1], YES).join()
    operate(rig, "mute", rig.honest[0], python=rig.python)
    operate(rig, "automatic-muting", "off", python=rig.python)
    operate(rig, "token", "issue", "records", "--rate-per-s", 200, python=rig.python)
    name = rig.unrevoked.pop()
    operate(rig, "token", "revoke", name, python=rig.python)
    time.sleep(2)  # The guarantee for orders does not cover 0.1.0, so give this one time to spread.
    rig.note("order", action="revoke token", name=name, sent=0, acknowledged=True)
    operate(rig, "quarantine", rig.liars[0], python=rig.python)
    rig.note("order", action="quarantine", name=rig.liars[0], sent=0, acknowledged=True)
    rig.begin("quarantined", rig.liars[:1])
    config = rig.processes[HUBS[2]]["config"]
    command("hub", "backup", config, rig.folder / "old.zip", python=rig.python)
    rig.serve(4, "0.1.0")
    explained = json.loads(
        operate(rig, "explain", ask(rig)["answer_id"], "--json", python=rig.python)
    )
    saving = [rig.python, "-c", MERGER, "save", rig.folder / "merger.npz"]
    rig.note(
        "stored", orders=stored(rig, HUBS[0]), epoch=newest(rig)["number"], explained=explained,
        merged=program(rig, "saving a Merger", saving),
    )  # fmt: skip


def ask(rig):
    question = rig.labelled[0]
    listed = [word for text in question["candidates"] for word in ("-c", text)]
    return json.loads(
        operate(rig, "ask", question["question"], *listed, "--json", python=rig.python)
    )


def newest(rig):
    return rig.json(HUBS[0], "/v1/status")[1]["epoch"]


def before(rig):
    return next(event for event in rig.events if event["kind"] == "stored")


def upgrade(rig, name):
    rig.stop(name)
    rig.commands[name][0] = sys.executable
    rig.start([name])


def hubs_one_at_a_time(rig):
    with rig.window("hubs are upgraded"):
        for hub in HUBS:
            upgrade(rig, hub)
            rig.settle()
            rig.expect(f"orders on {hub}", stored(rig, hub), [before(rig)["orders"]])
            for python in (rig.python, sys.executable):
                operate(rig, "status", python=python)
            time.sleep(2)


def nodes_one_at_a_time(rig):
    with rig.window("nodes are upgraded"):
        for name in NODES:
            upgrade(rig, name)
            for _ in range(300):
                time.sleep(0.1)
                node = rig.json(HUBS[0], "/v1/status")[1]["nodes"][NODES.index(name)]
                if node["version"] == "0.2.0" and (node["quarantined"] or not node["missing"]):
                    break
            else:
                rig.expect(f"{name} comes back", node, [])
    rig.expect("no new epoch is needed", newest(rig)["number"], [before(rig)["epoch"]])
    rig.expect("the plain rule stays", newest(rig)["spare"], [0])
    said = rig.said = operate(rig, "status")
    rig.expect("status says that calibrating is due", "calibrate" in said, [True], said)
    rig.expect("status says who should index again", "index" in said, [True], said)
    for name in (HUBS[0], NODES[0]):
        done = command("doctor", rig.processes[name]["config"], check=False)
        rig.expect(f"doctor {name}", done.returncode, [0], done.stdout + done.stderr)


def advice(said):
    return [line for line in said.splitlines() if "calibrate" in line]


def calibrate_with_no_file(rig):
    report = json.loads(operate(rig, "calibrate", "--json"))
    rig.expect("the new defaults", [report["outcome"], report["spare"]], [["acknowledged", 3]])
    rig.expect("every stored question", report["questions"], [CALIBRATION_QUESTIONS])
    rig.expect("the operator's mute stays", rig.honest[0] in newest(rig)["muted"], [True])
    rig.serve(10, "the new defaults")
    said = operate(rig, "status")
    rig.expect("status has changed its advice", advice(said) != advice(rig.said), [True], said)
    for hub in HUBS:
        rig.expect(f"orders on {hub}", stored(rig, hub), [before(rig)["orders"]])


def old_commands_on_new_hubs(rig):
    for words in (["explain", ask(rig)["answer_id"]], ["status"], ["token", "list"], ["calibrate"]):
        operate(rig, *words, python=rig.python)
    rig.expect("spare places stay", newest(rig)["spare"], [3])
    rig.revoke_token(HUBS[1])
    rig.lift(HUBS[2], rig.liars[:1])


def old_programs(rig):
    """Every Python block of the old docs with each library, and the old examples."""
    checkout = old_checkout(rig)
    for page in [checkout / "README.md", *sorted(checkout.glob("docs/*.md"))]:
        for block in re.findall(r"```python\n(.*?)```", page.read_text(), re.DOTALL):
            for python in (rig.python, sys.executable):
                program(rig, f"{page.name} with {python}", [python, "-c", block])
    hub, token = rig.profile["hubs"][0], rig.profile["token"]
    program(rig, "ask.sh", ["sh", checkout / "examples/ask.sh"], HUB=hub, TOKEN=token)
    loading = [sys.executable, "-c", MERGER, "load", rig.folder / "merger.npz"]
    rig.expect("an old Merger", program(rig, "loading a Merger", loading), [before(rig)["merged"]])
    old = before(rig)["explained"]
    new = json.loads(operate(rig, "explain", old["entry"]["answer_id"], "--json"))
    kept = [[(a["text"], a["assured_support"]) for a in each["answers"]] for each in (old, new)]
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


def old_cds_hooks(rig):
    """It needs a default list, so this comes after the load has stopped."""
    listed = rig.labelled[0]["candidates"]
    everything = sorted({q["answer"] for q in rig.labelled} | set(listed))
    cases = [{key: q[key] for key in ("question", "answer")} for q in rig.labelled]
    body = {"questions": cases, "default_candidates": everything, "force": True}
    report = rig.json(HUBS[0], "/v1/calibrations", body, timeout_s=180)[1]
    rig.expect("a default list", report.get("outcome"), ["acknowledged"], {**report, "nodes": None})
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    script = old_checkout(rig) / "examples/cds_hooks.py"
    service = spawn(
        [rig.python, script, rig.cluster / "client.toml", str(port)],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    finding = {"resource": {"resourceType": "Observation", "code": {"text": "orthopnea"}}}
    request = json.dumps({"prefetch": {"findings": {"entry": [finding]}}}).encode()
    url, card = f"http://127.0.0.1:{port}/cds-services/differential", "no reply"
    for _ in range(100):
        try:
            card = urllib.request.urlopen(url, request, timeout=15).read().decode()
            break
        except OSError:
            time.sleep(0.2)
    service.kill()
    answered = "Diagnoses to consider" in card or "No listed diagnosis" in card
    rig.expect("the old cds_hooks.py", answered, [True], card)


def open_epoch_on_old_snapshots(rig):
    """The old plug-in must score a catalogue too."""
    catalogue = rig.folder / "catalogue.txt"
    catalogue.write_text("\n".join({text for q in rig.labelled for text in q["candidates"]}))
    operate(rig, "calibrate", "--catalogue", catalogue)
    scored = set()
    for labelled in rig.labelled[:20]:
        body = {"question": labelled["question"], "trace": True}
        support = rig.json(HUBS[0], "/v1/answers", body)[1].get("trace", {}).get("support", {})
        scored |= {name for name, row in support.items() if any(row)}
    rig.expect("nodes that score no catalogue", sorted(set(rig.honest[1:]) - scored), [[]])


def old_backup_restored(rig):
    """After every disk is lost, as docs/recovery.md says. It undoes orders, so it comes last."""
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
        rig.expect(f"restored orders on {hub}", stored(rig, hub), [before(rig)["orders"]])
        for copy in [event for event in rig.events if event["kind"] == "copy" and event["final"]]:
            if copy["hub"] == hub and copy["epoch"] <= before(rig)["epoch"]:
                for part in ("record", "calibration"):
                    data = rig.call(hub, f"/v1/epochs/{copy['epoch']}/{part}")[1]
                    rig.expect(f"restored {part} {copy['epoch']}", digest(data), [copy[part]])
    report = json.loads(operate(rig, "calibrate", "--json") or "{}")
    rig.expect("the backup's questions", report.get("questions"), [CALIBRATION_QUESTIONS])
    ask(rig)


EPISODES = [
    use_the_old_release,
    hubs_one_at_a_time,
    nodes_one_at_a_time,
    calibrate_with_no_file,
    old_commands_on_new_hubs,
    old_programs,
    old_operators_folder,
]
AFTER_THE_LOAD = [old_cds_hooks, open_epoch_on_old_snapshots, old_backup_restored]
