"""A test cluster behind relays, the faults that can be done to it, and a ledger of them.

A fault enters the ledger after it is in force, and leaves before it is undone.
"""

import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

import tomli_w

HERE = Path(__file__).parent
HUBS = [f"hub-{i}" for i in range(3)]
NODES = [f"hospital-{i:02}" for i in range(40)]
CALIBRATION_QUESTIONS = 1200
SETTLE_LIMIT_S = 30
now = time.monotonic


def command(*words):
    subprocess.run([sys.executable, "-m", "concordance", *map(str, words)], check=True)


def spawn(arguments, **options):
    # As `cluster up` does. Linux gives a whole process session one share of a busy machine.
    return subprocess.Popen(arguments, start_new_session=True, **options)


def helper(script, *words):
    arguments = [sys.executable, HERE / script, *map(str, words)]
    return spawn(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def thread_states(pid):
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return {(task / "stat").read_text().rpartition(") ")[2][0] for task in tasks}
    except OSError:
        return {"?"} if Path(f"/proc/{pid}").exists() else set()


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Rig:
    def __init__(self, folder, seed):
        self.folder, self.cluster, self.dice = folder, folder / "cluster", random.Random(seed)
        self.events, self.open_faults, self.pids, self.commands, self.relays = [], {}, {}, {}, {}
        self.children = []
        self.liars = sorted(self.dice.sample(NODES, 8))
        self.honest = [name for name in NODES if name not in self.liars]
        workload = folder / "workload"
        command("synth", workload, "--documents", 600, "--heldout", 6000, "--seed", seed)
        lines = (workload / "calibration.jsonl").read_text().splitlines()
        self.labelled = [json.loads(line) for line in lines]
        command("cluster", "up", self.cluster, "--workload", workload)
        self.profile = tomllib.loads((self.cluster / "client.toml").read_text())
        self.adopt(HUBS + NODES)

    def note(self, kind, **fields):
        self.events.append({"kind": kind, "at": now(), **fields})

    def adopt(self, names):
        self.processes = json.loads((self.cluster / "processes.json").read_text())
        for name in names:
            self.pids[name] = pid = self.processes[name]["pid"]
            self.commands[name] = Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]

    def configure(self, name, change):
        path = Path(self.processes[name]["config"])
        config = tomllib.loads(path.read_text())
        change(config)
        path.write_text(tomli_w.dumps(config))

    def insert_relays(self):
        ports = {}
        for hub in HUBS:
            config = tomllib.loads(Path(self.processes[hub]["config"]).read_text())
            port = config["link_listen"].split(":")[1]
            self.relays[hub] = helper("relay.py", port, *HUBS, *NODES)
            ports[hub] = json.loads(self.relays[hub].stdout.readline())
        self.kill(HUBS + NODES)
        for name in HUBS + NODES:

            def redirect(config, name=name):
                for hub in config["consortium"]["hubs"]:
                    if hub["name"] != name:
                        hub["link_address"] = f"127.0.0.1:{ports[hub['name']][name]}"

            self.configure(name, redirect)
        self.start(HUBS + NODES)

    def begin(self, cause, names, hubs=HUBS):
        for name in names:
            for hub in hubs:
                self.open_faults.setdefault((cause, name, hub), now())

    def end(self, cause, names, hubs=HUBS):
        for name in names:
            for hub in hubs:
                if since := self.open_faults.pop((cause, name, hub), None):
                    self.note("fault", cause=cause, name=name, hub=hub, since=since)

    def signal(self, names, number, states):
        self.note("signal", names=names, signal=number.name)
        for name in names:
            os.kill(self.pids[name], number)
        for name in names:
            while not thread_states(self.pids[name]) <= states:
                time.sleep(0.002)

    def kill(self, names):
        for name in names:
            if thread_states(self.pids[name]) <= {"Z"}:
                self.note("died", name=name)
                del self.pids[name]
        running = [name for name in names if name in self.pids]
        self.signal(running, signal.SIGKILL, {"Z", "X"})
        for name in running:
            del self.pids[name]
        self.begin("killed", names)

    def start(self, names):
        self.end("killed", names)
        for name in names:
            with Path(self.processes[name]["log"]).open("a") as log:
                child = spawn(self.commands[name], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.children.append(child)
            self.pids[name] = child.pid

    def pause(self, names):
        self.signal(names, signal.SIGSTOP, {"T", "Z"})
        self.begin("paused", names)

    def resume(self, names):
        self.end("paused", names)
        for name in names:
            os.kill(self.pids[name], signal.SIGCONT)

    def link(self, mode, names, hubs=HUBS):
        if mode == "open":
            self.end("cut", names, hubs)
        for hub in hubs:
            print(mode, *names, file=self.relays[hub].stdin, flush=True)
            self.relays[hub].stdout.readline()
        if mode != "open":
            self.begin("cut", names, hubs)

    def isolate(self, mode, hub, nodes=NODES):
        others = [name for name in HUBS if name != hub]
        self.link(mode, others + nodes, [hub])
        self.link(mode, [hub], others)

    def heal(self):
        self.link("open", HUBS + NODES)

    def copy_disk(self, name):
        self.pause([name])
        shutil.copytree(self.processes[name]["data_dir"], self.folder / "old" / name)
        self.resume([name])

    def lose_disk(self, name, old=False):
        shutil.rmtree(self.processes[name]["data_dir"])
        if old:
            shutil.copytree(self.folder / "old" / name, self.processes[name]["data_dir"])
        self.note("disk", name=name, old=old)

    def lie(self, strategy, names):
        self.kill(names)
        self.end("killed", names)
        try:
            command("cluster", "restart", self.cluster, *names, "--lie", strategy)
        finally:
            self.adopt(names)

    def call(self, hub, path, body=None, method=None, token=None, timeout_s=60):
        request = urllib.request.Request(
            self.profile["hubs"][HUBS.index(hub)] + path,
            None if body is None else json.dumps(body).encode(),
            {
                "Authorization": f"Bearer {token or self.profile['admin_token']}",
                "Content-Type": "application/json",
            },
            method=method,
        )
        try:
            with urllib.request.urlopen(request, timeout=timeout_s) as reply:
                return reply.status, reply.read()
        except urllib.error.HTTPError as refusal:
            return refusal.code, refusal.read()
        except (OSError, http.client.HTTPException) as error:
            return 0, json.dumps({"detail": repr(error)}).encode()

    def json(self, *arguments, **options):
        status, body = self.call(*arguments, **options)
        return status, json.loads(body)

    def disks_holding(self, number):
        """Hubs whose disk has a sound record of this epoch, and its sound calibration."""
        holders = []
        for hub in HUBS:
            folder = Path(self.processes[hub]["data_dir"]) / "epochs"
            for path in folder.glob(f"record-{number:010}-" + "?" * 64):
                record = path.read_bytes()
                for other in folder.glob("calibration-" + "?" * 64):
                    named = other.name[-64:]
                    if bytes.fromhex(named) in record and digest(other.read_bytes()) == named:
                        holders.append([hub, digest(record)])
        return holders

    def calibrate(self, hub, expect):
        """Start a calibration, and return its thread. `expect` is acknowledged, refused or any."""
        chosen = self.dice.sample(range(len(self.labelled)), CALIBRATION_QUESTIONS)

        def work():
            sent, body = now(), {"questions": [self.labelled[i] for i in chosen]}
            status, report = self.json(hub, "/v1/calibrations", body)
            done = now()
            report.pop("nodes", None)
            acknowledged = report.get("outcome") == "acknowledged"
            disks = self.disks_holding(report["epoch"]) if acknowledged else []
            self.note(
                "calibration", hub=hub, expect=expect, sent=sent, done=done, status=status,
                report=report, acknowledged=acknowledged, disks=disks, chosen=chosen,
            )  # fmt: skip

        thread = threading.Thread(target=work)
        thread.start()
        return thread

    def quarantine(self, names, force=False):
        for name in names:
            for hub in HUBS:
                path = f"/v1/quarantines/{name}" + ("?force=true" if force else "")
                status, body = self.json(hub, path, method="PUT")
                self.note("expect", what=f"quarantine {name}", got=status, want=[200], body=body)
                if status == 200:
                    self.begin("quarantined", [name], [hub])

    def lift(self, names):
        self.end("quarantined", names)
        for name in names:
            for hub in HUBS:
                self.call(hub, f"/v1/quarantines/{name}", method="DELETE")

    def serve(self, seconds, why):
        """A window in which the docs say that questions are answered."""
        since = now()
        time.sleep(seconds)
        self.note("window", why=why, since=since)

    def settle(self, calibrated=True):
        """Wait until every hub votes, in one epoch, and counts every honest node."""
        since, settled = now(), False
        while not settled and now() < since + SETTLE_LIMIT_S:
            time.sleep(0.2)
            views = [self.json(hub, "/v1/status", timeout_s=2)[1] for hub in HUBS]
            settled = all(view.get("voting") for view in views)
            if settled and calibrated:
                settled = len({(view["epoch"] or {}).get("number") for view in views}) == 1 and all(
                    node["connected"] and node["confirmed"] and not node["missing"]
                    for view in views
                    for node in view["nodes"]
                    if node["name"] in self.honest
                )
        self.note("settle", since=since, settled=settled, views=None if settled else views)

    def close(self):
        self.kill(list(self.pids))
        for relay in self.relays.values():
            relay.kill()
        (self.folder / "events.json").write_text(json.dumps(self.events))
