"""A test cluster behind relays, the faults that can be done to it, and a ledger of them.

A fault enters the ledger after it is in force, and leaves before it is undone.
"""

import contextlib
import hashlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import urllib.error
import urllib.request
import uuid
from pathlib import Path

import tomli_w
import workload

HERE = Path(__file__).parent
HUBS = [f"hub-{i}" for i in range(int(os.environ.get("REPLICAS", 3)))]
NODES = [f"hospital-{i:02}" for i in range(int(os.environ.get("HOSPITALS", 40)))]
BUDGET = len(NODES) // 5
SLACK = round(3 * BUDGET / 8)  # the missing nodes that `size_bound` allows for
CALIBRATION_QUESTIONS = 1200
SETTLE_LIMIT_S = 30
RETURN_LIMIT_S = 60
ROUND_TRIPS_MS = [[0, 10, 65], [10, 0, 55], [65, 55, 0]]  # between regions, with REGIONS=3
RESTRICTIONS = ("quarantine", "revoke token", "revoke certificate")  # these need no revision
now = time.monotonic


def command(*words, python=sys.executable, check=True):
    arguments = [python, "-m", "concordance", *map(str, words)]
    done = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if check and done.returncode:
        raise RuntimeError(f"{words}: {done.stderr}")
    return done


def spawn(arguments, **options):
    # As `cluster up` does. Linux gives a whole process session one share of a busy machine.
    return subprocess.Popen(arguments, start_new_session=True, **options)


def helper(script, *words, python=sys.executable):
    arguments = [python, HERE / script, *map(str, words)]
    return spawn(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def thread_states(pid):
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return {(task / "stat").read_text().rpartition(") ")[2][0] for task in tasks}
    except OSError:
        return {"?"} if Path(f"/proc/{pid}").exists() else set()


def region_of(name):
    return int(name.partition("-")[2]) % 3


def round_trip_ms(name, other):
    has_regions = os.environ.get("REGIONS") == "3"
    return ROUND_TRIPS_MS[region_of(name)][region_of(other)] if has_regions else 0


def digest(data):
    return hashlib.sha256(data).hexdigest()


class Rig:
    """`mode` is one of record.py's. `python` is the install that founds the cluster."""

    def __init__(self, folder, seed, mode, python=sys.executable):
        os.environ.update(PYTHONPATH=str(HERE), CHECK_FOLDER=str(folder))  # for plug_in.py
        os.environ["PYTHONFAULTHANDLER"] = "1"
        self.is_open, self.is_upgrade = "lists" not in mode, "upgrade" in mode
        self.folder, self.cluster, self.dice = folder, folder / "cluster", random.Random(seed)
        self.events, self.open_faults, self.pids, self.commands, self.relays = [], {}, {}, {}, {}
        self.children, self.mode, self.python, self.seed = [], mode, python, seed
        self.lock, self.stalled, self.paused, self.stalling = threading.RLock(), {}, set(), False
        self.tokens, self.unrevoked, self.load, self.spared = {}, [], None, []
        self.liars = sorted(self.dice.sample(NODES, BUDGET))
        self.honest = [name for name in NODES if name not in self.liars]
        self.note("run", mode=mode, seed=seed, liars=self.liars, clock_s=time.time() - now())
        data = folder / "workload"
        if mode != "general":
            sizes = ["--documents", 3000, "--heldout", workload.GENERATED, "--jobs", 8]
            sizes += ["--uneven"] * ("guide" in mode)  # or hubs would find no use for a guide
            command("synth", data, *sizes, "--hospitals", len(NODES), "--seed", seed, python=python)
            workload.cut(data, strata=self.is_open)
        labelled = workload.read(data / "calibration.jsonl")
        self.labelled, self.extra = labelled[: workload.LABELLED], labelled[workload.LABELLED :]
        options = ["--workload", data, "--min-patients", 5, "--hubs", len(HUBS)]
        command("cluster", "up", self.cluster, *options, python=python)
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
            sources = [f"{name}={round_trip_ms(name, hub)}" for name in HUBS + NODES]
            self.relays[hub] = helper("relay.py", port, *sources)
            ports[hub] = json.loads(self.relays[hub].stdout.readline())
        self.kill(HUBS + NODES)
        for name in HUBS + NODES:

            def redirect(config, name=name):
                for hub in config["consortium"]["hubs"]:
                    if hub["name"] != name:
                        hub["link_address"] = f"127.0.0.1:{ports[hub['name']][name]}"

            self.configure(name, redirect)
        for name in NODES:
            self.configure(name, lambda config: config.update(min_patients=5, support_step=8))
        self.start(HUBS + NODES)

    def start_load(self):
        self.load = helper("load.py", self.folder, self.seed, self.mode, python=self.python)

    def stop_load(self):
        if self.load:
            self.load.communicate()
        self.load = None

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
        with self.lock:
            self.unstall(names)
            for name in names:
                if thread_states(self.pids[name]) <= {"Z"}:
                    codes = [each.poll() for each in self.children if each.pid == self.pids[name]]
                    self.note("died", name=name, codes=codes)
                    del self.pids[name]
            running = [name for name in names if name in self.pids]
            self.signal(running, signal.SIGKILL, {"Z", "X"})
            for name in running:
                del self.pids[name]
            self.begin("killed", names)
            self.end("paused", names)
            self.paused.difference_update(names)
        self.keep_ports()

    def keep_ports(self):
        """The first processes held the marks that keep other test clusters off the hubs' ports."""
        for hub in HUBS:
            config = tomllib.loads(Path(self.processes[hub]["config"]).read_text())
            for address in config["link_listen"], config["http_listen"]:
                with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as marker:
                    marker.bind(("127.0.0.1", int(address.rpartition(":")[2])))
                    marker.detach()  # It stays open until this process ends.

    def stop(self, name):
        """An orderly stop, as a service manager makes."""
        with self.lock:
            self.unstall([name])
            pid = self.pids.pop(name)
        self.note("signal", names=[name], signal="SIGTERM")
        since = now()
        os.kill(pid, signal.SIGTERM)
        while not thread_states(pid) <= {"Z", "X"}:
            time.sleep(0.01)
        self.note("stop", name=name, since=since)
        self.begin("killed", [name])

    def start(self, names):
        self.end("killed", names)
        for name in names:
            with Path(self.processes[name]["log"]).open("a") as log:
                child = spawn(self.commands[name], stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            self.children.append(child)
            self.pids[name] = child.pid

    def pause(self, names):
        with self.lock:
            self.unstall(names)
            self.signal(names, signal.SIGSTOP, {"T", "Z"})
            self.paused.update(names)
            self.begin("paused", names)

    def resume(self, names):
        with self.lock:
            self.end("paused", names)
            for name in names:
                os.kill(self.pids[name], signal.SIGCONT)
            self.paused.difference_update(names)

    def unstall(self, names):
        self.resume([name for name in list(names) if self.stalled.pop(name, None)])

    def keep_stalling(self, stop):
        """Keep 1 to `SLACK` honest nodes paused, each for 0.05 to 1.5 s."""
        dice, wanted, self.stalling = random.Random(self.seed), 1, True
        while not stop.wait(0.02):
            with self.lock:
                if over := [name for name, until in self.stalled.items() if until < now()]:
                    self.unstall(over)
                    wanted = dice.randint(1, SLACK)
                free = [n for n in self.honest if n in self.pids and n not in self.paused]
                free = [name for name in free if name not in self.spared]
                if self.stalling and free and len(self.stalled) < wanted:
                    self.pause([name := dice.choice(free)])
                    self.stalled[name] = now() + dice.uniform(0.05, 1.5)
        with self.lock:
            self.unstall(self.stalled)

    @contextlib.contextmanager
    def no_stalls(self):
        """For episodes that use the whole budget by themselves."""
        with self.lock:
            self.stalling = False
            self.unstall(self.stalled)
        time.sleep(1)
        yield
        self.stalling = True

    @contextlib.contextmanager
    def without(self, names):
        """Nothing waits for these honest nodes meanwhile."""
        with self.lock:
            everyone, self.honest = self.honest, [e for e in self.honest if e not in names]
        yield
        self.honest = everyone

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

    def part_the_hubs(self):
        """No hub then hears another, so only the fences stop a stale one."""
        for hub in HUBS:
            self.link("reset", [name for name in HUBS if name != hub], [hub])

    def heal(self):
        self.link("open", HUBS + NODES)

    def copy_disk(self, name, copy):
        self.pause([name])
        shutil.copytree(self.processes[name]["data_dir"], self.folder / copy / name)
        self.resume([name])

    def keep_audit(self, hub):
        """Copy the audit record, so that it can be checked after the disk is gone."""
        folder = Path(self.processes[hub]["data_dir"]) / "audit"
        for path in [*folder.glob("*.pending"), *folder.glob("*.audit")]:
            shutil.copy(path, self.folder / "blobs" / f"{digest(path.read_bytes())}.audit")

    def lose_disk(self, name, copy=None):
        self.keep_audit(name)
        shutil.rmtree(self.processes[name]["data_dir"])
        if copy:
            shutil.copytree(self.folder / copy / name, self.processes[name]["data_dir"])
        self.note("disk", name=name, copy=copy)

    def lie(self, strategy, names, python=None):
        self.kill(names)
        self.end("killed", names)
        try:
            words = ["cluster", "restart", self.cluster, *names, "--lie", strategy]
            done = command(*words, python=python or self.python, check=False)
            self.note("restart", code=done.returncode, said=done.stderr)
        finally:
            self.adopt(names)

    def use_plug_in(self, names, factory="plug_in:Troubled"):
        """It serves from the next calibration."""
        for name in names:
            self.configure(name, lambda config: config["scorer"].update(factory=factory))
            self.kill([name])
            self.start([name])
            self.await_node(name)

    def await_node(self, name):
        """Until every hub has a link to it again."""
        self.await_nodes(
            "comes back", [name], lambda n: n["connected"] and (n["confirmed"] or n["quarantined"])
        )

    def await_return(self, names):
        """Until the hubs have scored nodes that were down at a calibration."""
        is_back = lambda node: not (node["missing"] or (node["muted"] or "").startswith("down"))  # noqa: E731
        self.await_nodes("is taken back", names, is_back, RETURN_LIMIT_S)

    def await_nodes(self, what, names, is_so, limit_s=SETTLE_LIMIT_S):
        """Until each hub's status has shown that of each of them."""
        since = now()
        for hub in HUBS:
            waiting = set(names)
            while True:
                nodes = self.json(hub, "/v1/status")[1].get("nodes", [])
                waiting -= {node["name"] for node in nodes if is_so(node)}
                if not waiting or now() > since + limit_s:
                    break
                time.sleep(0.1)
            late = [node for node in nodes if node["name"] in waiting]
            self.expect(f"at {hub}, a node {what}", sorted(waiting), [[]], late)

    def newest(self):
        return self.json(HUBS[0], "/v1/status")[1]["epoch"]

    def recalibrate(self, *words, **options):
        """Run the command, and return its report."""
        report = json.loads(self.operate("calibrate", *words, "--json", **options) or "{}")
        saved = report.get("outcome") != "unchanged" and report.get("epoch")
        self.note("calibrate", saved=saved, is_nightly="--if-changed" in words)
        return report

    def operate(self, *words, python=sys.executable, code=0, saying=""):
        done = command(
            *words, "--profile", self.cluster / "client.toml", python=python, check=False
        )
        said = done.stdout[:2000] + done.stderr
        self.expect(" ".join(map(str, words)), done.returncode, [code], said)
        if saying:
            self.expect(f"{words[0]} says {saying!r}", saying in said, [True], said)
        return done.stdout

    def call(self, hub, path, body=None, method=None, token=None, timeout_s=60, headers=None):
        request = urllib.request.Request(
            self.profile["hubs"][HUBS.index(hub)] + path,
            None if body is None else json.dumps(body).encode(),
            {
                "Authorization": f"Bearer {token or self.profile['admin_token']}",
                "Content-Type": "application/json",
                **(headers or {}),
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

    def calibrate(self, hub, expect, extra=True, cap=None, count=CALIBRATION_QUESTIONS, **settings):
        """Start a calibration, and return its thread. `expect` is acknowledged, refused or any."""
        chosen = self.dice.sample(range(len(self.labelled)), count)

        def work():
            sent, body = now(), {"questions": [self.labelled[i] for i in chosen], **settings}
            if cap:
                body["cap"] = cap
            if self.is_open:
                body["catalogue"] = workload.read(self.folder / "workload/catalogue.jsonl")
                body["extra_questions"] = self.extra if extra else []
                for key in ("questions", "extra_questions"):
                    body[key] = [{k: q[k] for k in ("question", "answer")} for q in body[key]]
            status, report = self.json(hub, "/v1/calibrations", body)
            done = now()
            report.pop("nodes", None)
            acknowledged = report.get("outcome") == "acknowledged"
            disks = self.disks_holding(report["epoch"]) if acknowledged else []
            self.note(
                "calibration", hub=hub, expect=expect, sent=sent, done=done, status=status,
                report=report, acknowledged=acknowledged, disks=disks, chosen=chosen, cap=cap,
            )  # fmt: skip

        thread = threading.Thread(target=work)
        thread.start()
        return thread

    def expect(self, what, got, want, body=None):
        self.note("expect", what=what, got=got, want=want, body=body)

    def revision(self, hub):
        """The query that makes a write say what it has seen."""
        revision = self.json(hub, "/v1/order-revisions", method="POST")[1].get("revision")
        return f"?revision={revision}&request={uuid.uuid4().hex}"

    def order(self, hub, action, name, path, method, want=200):
        """Give an order to one hub only. True if it is acknowledged: a success with no remark."""
        sent = now()
        path += "" if action in RESTRICTIONS else self.revision(hub)
        status, body = self.json(hub, path, method=method)
        if action in RESTRICTIONS and "for=emergency" in body.get("detail", ""):  # it was lifted
            given = self.json(hub, "/v1/order-revisions?for=emergency", method="POST")[1]
            path += f"{'&' if '?' in path else '?'}revision={given.get('revision')}"
            status, body = self.json(hub, path, method=method)
        acknowledged = status == 200 and not body.get("remark")
        self.note(
            "order", action=action, name=name, hub=hub, sent=sent, status=status, body=body,
            acknowledged=acknowledged, path=path,
        )  # fmt: skip
        self.expect(f"{action} {name}", status, [want], body)
        return acknowledged

    def issue_tokens(self, count):
        for name in (f"probe-{i}" for i in range(count)):
            body = self.json(HUBS[0], "/v1/tokens", {"name": name, "role": "admin"})[1]
            self.tokens[name] = body["token"]
        self.unrevoked = list(self.tokens)
        (self.folder / "tokens.json").write_text(json.dumps(self.tokens))

    def revoke_token(self, hub, want=200):
        name = self.unrevoked.pop()
        print(name, file=self.load.stdin, flush=True)
        self.order(hub, "revoke token", name, f"/v1/tokens/{name}", "DELETE", want)
        return name

    def quarantine(self, hub, names, force=False):
        for name in names:
            path = f"/v1/quarantines/{name}" + ("?force=true" if force else "")
            if self.order(hub, "quarantine", name, path, "PUT"):
                self.begin("quarantined", [name])

    def lift(self, hub, names):
        self.end("quarantined", names)
        for name in names:
            self.order(hub, "lift", name, f"/v1/quarantines/{name}", "DELETE")

    def revoke_certificate(self, hub, name):
        serial = next((self.cluster / "authority/issued" / name).glob("*.crt")).stem
        if self.order(hub, "revoke certificate", name, f"/v1/revocations/{serial}", "PUT"):
            self.begin("revoked", [name])

    @contextlib.contextmanager
    def window(self, why):
        """A time in which the docs say that questions are answered."""
        since = now()
        yield
        self.note("window", why=why, since=since)

    def serve(self, seconds, why):
        with self.window(why):
            time.sleep(seconds)

    def settle(self, calibrated=True):
        """Wait until every hub votes, in one epoch, and has counted every honest node.

        A calibration that outlasted its caller must have ended too.
        """
        since, settled = now(), False
        waiting = {(hub, name) for hub in HUBS for name in self.honest if calibrated}
        while not settled and now() < since + SETTLE_LIMIT_S:
            time.sleep(0.2)
            views = [self.json(hub, "/v1/status", timeout_s=2)[1] for hub in HUBS]
            if all(view.get("voting") and not view["calibrating"] for view in views):
                waiting -= {
                    (view["hub"], node["name"])
                    for view in views
                    for node in view["nodes"]
                    if node["connected"] and node["confirmed"] and not node["missing"]
                }
                epochs = {(view["epoch"] or {}).get("number") for view in views}
                settled = not waiting and len(epochs) == 1 and not (calibrated and None in epochs)
        self.note("settle", since=since, settled=settled, views=None if settled else views)

    def close(self):
        time.sleep(2)  # A process that has just crashed needs time to end.
        self.kill(list(self.pids))
        for cause, name, hub in list(self.open_faults):
            self.end(cause, [name], [hub])
        for hub in HUBS:
            self.keep_audit(hub)
        for relay in self.relays.values():
            relay.kill()
        (self.folder / "events.json").write_text(json.dumps(self.events))
