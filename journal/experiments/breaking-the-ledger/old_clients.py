"""Usage: old_clients.py OLD_PYTHON

Release 0.4.0's hubs are upgraded one at a time. Its commands and today's give orders between the
steps. One replica loses its disk meanwhile, and one gets a disk from before the upgrade afterwards.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "independent-check" / "recorders"))
from consortium import FAILED, Consortium, expect, signal

OLD, NEW = sys.argv[1], sys.executable


def operate(python, *words):
    words = [python, "-m", "concordance", *words, "--profile", rig.cluster / "client.toml"]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    return done.returncode, (done.stdout + done.stderr).strip()


def codes(token):
    return {rig.call(hub, "/v1/status", token=token)[0] for hub in rig.hubs}


def run(hub, python, disk=None):
    rig.kill([hub], signal.SIGTERM)
    if disk:
        rig.lose_disk(hub, None if disk == "empty" else disk)
    rig.commands[hub][0] = python
    rig.start([hub])
    if not rig.settle(limit_s=12):
        print("  not settled:", rig.events[-1]["said"])


def revoke_with_both(step):
    for label, python in ("old", OLD), ("new", NEW):
        name, token = TOKENS.popitem()
        REVOKED.append(token)
        code, said = operate(python, "token", "revoke", name)
        expect(f"{step}: the {label} command revokes", not code and codes(token) == {401}, said)


sys.executable = OLD
with Consortium(["--hospitals", 5, "--documents", 600], ["--answering-hubs", 1], seed=5) as rig:
    rig.calibrate("hub-0", 300, is_open=True, force=True)
    rig.settle()
    TOKENS, REVOKED = {f"t{at}": rig.issue(f"t{at}") for at in range(16)}, []
    rig.copy_disk("hub-1", "before")
    for hub in rig.replicas:
        run(hub, NEW)
        revoke_with_both(hub)
        if hub == "hub-0":
            run(hub, NEW, "empty")
            revoke_with_both("wiped")
    run("answering-0", NEW)
    for words in (
        ("quarantine", rig.nodes[0]),
        ("quarantine", rig.nodes[0], "--lift"),
        ("member", "add", "east"),
        ("member", "remove", "east"),
    ):
        print("the old command:", *words, operate(OLD, *words))
    code, said = operate(NEW, "quarantine", rig.nodes[0], "--lift")
    expect("today's command lifts it", not code, said)
    run("hub-1", NEW, "before")
    revoke_with_both("a disk from before the upgrade")
    expect("every revocation stands", all(codes(each) == {401} for each in REVOKED))
    logs = [p.name for p in (rig.cluster / "logs").iterdir() if "Traceback" in p.read_text()]
    expect("no process logs a crash", not logs, logs)
sys.exit(bool(FAILED))
