"""Usage: unshare --map-root-user --mount --net python full_disks.py [SEED]

Disks fill under a light load over HTTPS, on 10 hospitals. It needs namespaces of its own: each data
folder becomes a small tmpfs, and a hub uses TLS only if it listens on more than loopback.
"""

import contextlib
import hashlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter

import tomli_w
from consortium import FAILED, Consortium, command, expect, now, read
from traffic import Traffic

ZEROS = bytes(1 << 20)
assert [name for _, name in socket.if_nameindex() if name.startswith(("e", "w"))] == [], __doc__
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def use_small_disks_and_https(rig):
    rig.kill(everyone := rig.hubs + rig.nodes)
    for name in everyone:
        saved = shutil.move(rig.data(name), rig.folder / name)
        rig.data(name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", rig.data(name)])
        assert rig.data(name).is_mount()
        shutil.copytree(saved, rig.data(name), dirs_exist_ok=True, symlinks=True)
    for hub in rig.hubs:
        port = rig.urls[hub].rpartition(":")[2]
        rig.configure(hub, lambda config, port=port: config.update(http_listen=f"0.0.0.0:{port}"))
        rig.urls[hub] = f"https://127.0.0.1:{port}"
    authority = rig.cluster / "kits/hub-0/authority.crt"
    rig.profile |= {"hubs": list(rig.urls.values()), "ca_file": str(authority)}
    (rig.cluster / "client.toml").write_text(tomli_w.dumps(rig.profile))
    rig.start(everyone)


@contextlib.contextmanager
def full(rig, names):
    """It takes again whatever room a process makes, such as by deleting an old table."""

    def fill():
        for name in names:
            path = rig.data(name) / "ballast"
            with path.open("ab", buffering=0) as ballast, contextlib.suppress(OSError):
                while True:
                    ballast.write(ZEROS)

    def keep_filling():
        while not over.wait(0.005):
            fill()

    fill()
    over = threading.Event()
    (filler := threading.Thread(target=keep_filling)).start()
    try:
        yield
    finally:
        over.set()
        filler.join()
    for name in names:
        (rig.data(name) / "ballast").unlink()
    expect(f"G3 recovery once {names[0]} has room", rig.settle(), rig.events[-1]["said"])


def epoch_of(rig, hub):
    return rig.call(hub, "/v1/status")[1]["epoch"]["number"]


def holders(rig, number):
    """The hubs whose disks hold this epoch's record, and the whole calibration that it names."""
    return [
        hub
        for hub in rig.hubs
        for record in rig.data(hub).glob(f"epochs/record-{number:010}-" + "?" * 64)
        for scores in rig.data(hub).glob("epochs/calibration-" + "?" * 64)
        if hashlib.sha256(scores.read_bytes()).digest() in record.read_bytes()
    ]


def one_hub(rig, traffic, hub):
    token = rig.issue(hub, role="admin")
    with full(rig, [hub]), traffic.serving(f"{hub} full"):
        done = rig.operate("calibrate", "--force")
        expect("G1 Y4 `calibrate` finds a hub with room", done.returncode == 0, done.stderr)
        number = max(epoch_of(rig, each) for each in rig.hubs)
        held = holders(rig, number)
        expect("D1 the epoch is on a majority", len(held) >= 2, held)
        got = traffic.revoke(next(h for h in rig.hubs if h != hub), hub, token)
        expect("G1 a revocation is acknowledged", token in traffic.revoked, got)
        done = rig.operate("token", "issue", f"beside-{hub}")
        expect("G1 Y4 `token issue` finds a hub with room", done.returncode == 0, done.stderr)
        time.sleep(2)
        view = rig.call(hub, "/v1/status")[1]
        expect("G5 it says so", view.get("alerts"), [view.get("voting"), view.get("alerts", view)])


def restarted_hub(rig, traffic):
    with full(rig, ["hub-1"]), traffic.serving("a hub restarted on a full disk"):
        time.sleep(2)
        rig.kill(["hub-1"], signal.SIGTERM)
        rig.start(["hub-1"])
        time.sleep(6)


def most_hubs(rig, traffic, hubs):
    name, epoch = f"of-{len(hubs)}", epoch_of(rig, "hub-0")
    token = rig.issue(name, role="admin")
    traffic.phase = f"{len(hubs)} hubs full"
    # With no disk left, hubs answer only until the room that they had made is used up.
    serving = traffic.serving(traffic.phase) if hubs != rig.hubs else contextlib.nullcontext()
    with full(rig, hubs), serving:
        report = rig.calibrate("hub-0", force=True)
        held = holders(rig, report.get("epoch") or 0)
        is_sound = report.get("code") == "not_saved" or len(held) >= 2
        expect("D1 a calibration is refused, or on a majority", is_sound, [held, rig.events[-1]])
        issued = rig.call("hub-0", "/v1/tokens", {"name": f"new-{name}"})
        got = traffic.revoke("hub-0", name, token)
        status = rig.call("hub-0", "/v1/tokens", token=token)[0]
        expect("T3 a revocation acts at once", status in (401, 503), [got, status])
        time.sleep(3)
    time.sleep(5)
    for hub in rig.hubs:
        listed = {each["name"] for each in rig.call(hub, "/v1/tokens")[1]}
        expect(f"T3 the revocation spreads to {hub}", name not in listed)
        if issued[0] == 200 or "nothing was changed" in issued[1]["detail"]:
            is_listed = f"new-{name}" in listed
            expect("T3 a token is as its reply said", is_listed == (issued[0] == 200), issued[0])
    if "nothing was saved" in report.get("detail", ""):
        expect("D5 no epoch follows", epoch_of(rig, "hub-0") == epoch)


def recorded(rig, node):
    """How many replies the node's own record has, or admits to lacking."""
    log = command("node", "log", rig.processes[node]["config"], "--json").stdout
    lines = list(map(json.loads, log.splitlines()))
    gaps = sum(line["lost"] for line in lines if line["kind"] == "gap")
    return gaps + sum(line["kind"] == "question" and line["outcome"] == "sent" for line in lines)


def check_record(rig, traffic):
    node = rig.nodes[-1]
    counted = sum(node not in call.get("left out", [node]) for call in traffic.calls)
    time.sleep(2)
    held = recorded(rig, node)
    expect("N1 N4 a node's record accounts for its scores", held >= counted > 0, [held, counted])


def every_node_must_record(rig, traffic):
    with full(rig, rig.nodes):
        time.sleep(3)  # a file's last page may have room for a few lines
        traffic.phase, since = "no node can record", now()
        time.sleep(6)
        calls = [call for call in traffic.calls if call["sent"] > since]
    codes = Counter(call.get("code") for call in calls)
    is_refused = codes.keys() == {"too_many_missing", "TooManyMissing"}
    expect("N4 nodes that can't record give no scores", is_refused, codes)
    since = now()
    time.sleep(3)
    codes = Counter(call.get("code") for call in traffic.calls if call["sent"] > since)
    expect("N4 G3 they score again with no restart", codes[None], codes)
    check_record(rig, traffic)


def every_node_need_not_record(rig, traffic):
    rig.kill(rig.nodes)
    for node in rig.nodes:
        rig.configure(node, lambda config: config.update(record={"required": False}))
    rig.start(rig.nodes)
    assert rig.settle(), rig.events[-1]
    with full(rig, rig.nodes), traffic.serving("every node full"):
        catalogue = [*read(rig.workload / "catalogue.jsonl"), {"text": "a new condition"}]
        report = rig.calibrate("hub-0", catalogue=catalogue, no_splits=True, force=True)
        muted = [node["name"] for node in report.get("nodes", []) if node["muted"]]
        is_saved = report.get("outcome") == "acknowledged"
        expect("Z6 a new catalogue", is_saved and not muted, [muted, report.get("detail")])
        rig.kill(rig.nodes[:2])
        rig.start(rig.nodes[:2])
        expect("I1 nodes restart on full disks", rig.settle(), rig.log(rig.nodes[0])[-500:])
    check_record(rig, traffic)


synth, seed = ["--hospitals", 10, "--documents", 1500], int([*sys.argv, 0][1])
with Consortium(synth, seed=seed, logs=os.environ.get("LOGS")) as rig:
    try:
        use_small_disks_and_https(rig)
        assert rig.settle(calibrated=False), rig.events[-1]
        rig.call("hub-0", "/v1/automatic-muting", method="DELETE")
        assert "epoch" in rig.calibrate("hub-0", 800, is_open=True, force=True), rig.events[-1]
        rig.settle()
        with Traffic(rig) as traffic:
            for hub in rig.hubs:
                one_hub(rig, traffic, hub)
            restarted_hub(rig, traffic)
            most_hubs(rig, traffic, rig.hubs[1:])
            most_hubs(rig, traffic, rig.hubs)
            every_node_must_record(rig, traffic)
            every_node_need_not_record(rig, traffic)
        traffic.check()
    finally:
        subprocess.run(["umount", "--lazy", *map(rig.data, rig.hubs + rig.nodes)])
sys.exit(bool(FAILED))
