"""Usage: readiness.py [SEED]

On 10 hospitals: `/health/ready` against the answers of that moment, and `node index` killed.
"""

import json
import signal
import subprocess
import sys
import time
from collections import Counter

from consortium import FAILED, Consortium, command, expect, now, read

NOTICE_S = 1  # a hub is given this long to notice a fault


def compare(rig, what, hub, ready):
    """No question may be refused between two checks that both said ready."""
    time.sleep(NOTICE_S)
    seen, until = Counter(), now() + 4
    while now() < until:
        before = rig.call(hub, "/health/ready")[0]
        status, reply = rig.call(hub, "/v1/answers", asked)
        seen[before, reply.get("code", status), rig.call(hub, "/health/ready")[0]] += 1
        time.sleep(0.1)
    is_false = any(before == after == 200 != got for before, got, after in seen)
    expect(f"G5 {what}", not is_false and any((each[0] == 200) == ready for each in seen), seen)


def readiness(rig):
    many = rig.nodes[:3]
    compare(rig, "all up", "hub-0", True)
    rig.kill(many)
    compare(rig, "too many killed", "hub-0", False)
    rig.start(many)
    rig.settle()
    rig.pause(many)
    compare(rig, "too many paused", "hub-0", False)
    rig.resume(many)
    rig.settle()
    rig.isolate("hub-0", rig.nodes)
    rig.calibrate("hub-1", force=True)
    rig.link("open", rig.nodes, ["hub-0"])
    compare(rig, "an epoch behind its nodes", "hub-0", False)
    rig.heal()
    rig.settle()
    rig.kill(rig.hubs[1:])
    compare(rig, "the only hub", "hub-0", True)
    rig.start(rig.hubs[1:])
    rig.settle()


def killed_indexing(rig):
    node = rig.nodes[1]
    rows, config = read(rig.workload / f"{node}.jsonl")[:-50], rig.processes[node]["config"]
    (notes := rig.folder / "notes.jsonl").write_text("".join(json.dumps(r) + "\n" for r in rows))

    def support():
        trace = rig.call("hub-0", "/v1/answers", asked | {"trace": True})[1]["trace"]
        row = zip(trace["candidates"], trace["support"].get(node, []), strict=False)
        return {name: value for name, value in row if value}

    def files():
        return set(rig.data(node).rglob("*"))

    before = support()
    for new_files in (1, 2, 3, 5):
        earlier = files()
        child = subprocess.Popen(
            [sys.executable, "-m", "concordance", "node", "index", config, notes]
        )
        while child.poll() is None and len(files() - earlier) < new_files:
            time.sleep(0.001)
        child.kill()
        was_killed = child.wait() == -signal.SIGKILL
        rig.kill([node])
        rig.start([node])
        is_same = rig.settle() and before and support() == before
        expect("I2 the old snapshot serves", is_same, [was_killed, len(files() - earlier)])
        kills.append(was_killed)
    expect("I2 some were killed as they wrote", any(kills), kills)
    done = command("node", "index", config, notes, check=False)
    expect("I2 the next one succeeds", done.returncode == 0, done.stderr)


synth, kills = ["--hospitals", 10, "--documents", 1500], []
with Consortium(synth, seed=int([*sys.argv, 0][1]), relays=True) as rig:
    assert rig.settle(calibrated=False), rig.events[-1]
    rig.call("hub-0", "/v1/automatic-muting", method="DELETE")
    assert "epoch" in rig.calibrate("hub-0", 600, is_open=True, force=True), rig.events[-1]
    rig.settle()
    asked = {"question": read(rig.workload / "heldout.jsonl")[0]["question"]}
    readiness(rig)
    killed_indexing(rig)
sys.exit(bool(FAILED))
