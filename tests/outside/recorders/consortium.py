"""A test cluster in a temporary folder, the faults that can be done to it, and a ledger of them.

It uses only the command, the HTTP API and the cluster's files. Everything is on loopback.
"""

import contextlib
import http.client
import json
import os
import random
import resource
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from pathlib import Path
from urllib.parse import urlsplit

import tomli_w

FAILED = []
now = time.monotonic
os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", PYTHONPATH=str(Path.cwd()))
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def command(*words, check=True):
    arguments = [sys.executable, "-m", "concordance", *map(str, words)]
    done = subprocess.run(arguments, capture_output=True, text=True, check=False)
    if check and done.returncode:
        raise RuntimeError(f"{words}: {done.stdout}{done.stderr}")
    return done


def expect(what, passed, said=""):
    FAILED.extend([what] * (not passed))
    print(f"{'pass' if passed else 'FAIL'} {what}: {str(said)[:600]}", flush=True)


def read(path):
    return [json.loads(line) for line in Path(path).read_text().splitlines()]


def states(pid):
    try:
        tasks = list(Path(f"/proc/{pid}/task").iterdir())
        return {(task / "stat").read_text().rpartition(") ")[2][0] for task in tasks}
    except OSError:
        return {"?"} if Path(f"/proc/{pid}").exists() else set()


class Consortium:
    def __init__(self, synth, up=(), seed=0, relays=False, logs=None):
        self.options, self.seed, self.logs = (synth, up, relays), seed, logs
        self.dice, self.lock = random.Random(seed), threading.RLock()
        self.events, self.pids, self.commands, self.relays, self.children = [], {}, {}, {}, []
        self.liars, self.stalled, self.stalling, self.over = [], {}, False, threading.Event()
        self.urls, self.port_markers = {}, []

    def __enter__(self):
        synth, up, relays = self.options
        self.folder = Path(tempfile.mkdtemp(prefix="concordance-"))
        self.cluster, self.workload = self.folder / "cluster", self.folder / "workload"
        try:
            command("synth", self.workload, "--seed", self.seed, "--jobs", 8, *synth)
            self.prepare()
            floor = ["--min-patients", 5]
            command("cluster", "up", self.cluster, "--workload", self.workload, *floor, *up)
            self.profile = tomllib.loads((self.cluster / "client.toml").read_text())
            self.adopt(json.loads((self.cluster / "processes.json").read_text()))
            self.urls = {n: p["url"] for n, p in self.processes.items() if p.get("url")}
            self.hubs = list(self.urls)
            self.replicas = [name for name in self.hubs if name.startswith("hub-")]
            self.answering = [name for name in self.hubs if name not in self.replicas]
            self.nodes = [name for name in self.processes if name not in self.hubs]
            if relays:
                self.insert_relays()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.over.set()
        with self.lock:
            self.kill(list(self.pids))
        command("cluster", "down", self.cluster, check=False)
        for relay in self.relays.values():
            relay.kill()
        if self.logs and (self.cluster / "logs").exists():
            shutil.copytree(self.cluster / "logs", self.logs, dirs_exist_ok=True)
        shutil.rmtree(self.folder, ignore_errors=True)

    def prepare(self):
        """A subclass may change the workload before any node reads it."""

    def up(self):
        return [name for name in self.replicas if name in self.pids]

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
        """Every link then passes through a relay. Nodes also get production's rounding."""
        ports, everyone = {}, self.hubs + self.nodes
        for hub in self.hubs:
            config = tomllib.loads(Path(self.processes[hub]["config"]).read_text())
            words = [Path(__file__).parents[1] / "relay.py", config["link_listen"].split(":")[1]]
            self.relays[hub] = subprocess.Popen(
                [sys.executable, *words, *everyone], stdin=subprocess.PIPE,
                stdout=subprocess.PIPE, text=True, start_new_session=True,
            )  # fmt: skip
            ports[hub] = json.loads(self.relays[hub].stdout.readline())
        self.kill(everyone)
        for name in everyone:

            def redirect(config, name=name):
                for hub in config["consortium"]["hubs"]:
                    if hub["name"] != name:
                        hub["link_address"] = f"127.0.0.1:{ports[hub['name']][name]}"
                if name in self.nodes:
                    config["routes"] = {h: f"127.0.0.1:{ports[h][name]}" for h in self.answering}
                    config["support_step"] = 8

            self.configure(name, redirect)
        self.start(everyone)

    def send(self, names, number, wanted):
        self.note(number.name, names=list(names))
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pids[name], number)
        for name in names:
            while wanted and not states(self.pids[name]) <= wanted:
                time.sleep(0.002)

    def kill(self, names, number=signal.SIGKILL):
        with self.lock:
            for name in names:
                self.stalled.pop(name, None)
                if states(self.pids[name]) <= {"Z"}:
                    self.note("died", name=name)
            self.send(names, number, {"Z", "X"})
            for name in names:
                del self.pids[name]
            self.keep_ports()

    def keep_ports(self):
        """The first processes held the marks that keep other test clusters off the hubs' ports."""
        for hub in self.urls:
            config = tomllib.loads(Path(self.processes[hub]["config"]).read_text())
            for address in config["link_listen"], config["http_listen"]:
                with contextlib.suppress(OSError), socket.socket(type=socket.SOCK_DGRAM) as marker:
                    marker.bind(("127.0.0.1", int(address.rpartition(":")[2])))
                    self.port_markers.append(marker.dup())

    def start(self, names):
        self.note("start", names=list(names))
        for name in names:
            with Path(self.processes[name]["log"]).open("a") as log:
                child = subprocess.Popen(
                    self.commands[name], stdin=subprocess.DEVNULL, stdout=log, stderr=log,
                    start_new_session=True,
                )  # fmt: skip
            self.children.append(child)
            self.pids[name] = child.pid

    def pause(self, names):
        self.send(names, signal.SIGSTOP, {"T", "Z"})

    def resume(self, names):
        self.send(names, signal.SIGCONT, None)

    def keep_stalling(self):
        """Keep 1 to 3 honest nodes paused, each for 0.05 to 1.5 s."""

        def work():
            dice, wanted = random.Random(self.seed), 1
            while not self.over.wait(0.02):
                with self.lock:
                    for name, until in list(self.stalled.items()):
                        if until < now() or not self.stalling:
                            del self.stalled[name]
                            os.kill(self.pids[name], signal.SIGCONT)
                            wanted = dice.randint(1, 3)
                    busy = [*self.liars, *self.stalled]
                    free = [n for n in self.nodes if n in self.pids and n not in busy]
                    if self.stalling and free and len(self.stalled) < wanted:
                        os.kill(self.pids[name := dice.choice(free)], signal.SIGSTOP)
                        self.stalled[name] = until = now() + dice.uniform(0.05, 1.5)
                        self.note("stall", name=name, until=until)

        self.stalling = True
        threading.Thread(target=work, daemon=True).start()

    def link(self, mode, names, hubs):
        self.note("link", mode=mode, names=list(names), hubs=list(hubs))
        for hub in hubs:
            print(mode, *names, file=self.relays[hub].stdin, flush=True)
            self.relays[hub].stdout.readline()

    def isolate(self, hub, nodes=(), mode="reset"):
        """Cut this hub off from the other hubs, and from these nodes."""
        others = [name for name in self.hubs if name != hub]
        self.link(mode, [*others, *nodes], [hub])
        self.link(mode, [hub], others)

    def heal(self):
        self.link("open", self.hubs + self.nodes, self.hubs)

    def data(self, name):
        return Path(self.processes[name]["data_dir"])

    def log(self, name):
        return Path(self.processes[name]["log"]).read_text()

    def run_as(self, names, *words):
        """Restart these processes with other words in place of `-m concordance ... run`."""
        self.kill(names)
        for name in names:
            self.commands[name] = [sys.executable, *words, self.processes[name]["config"]]
        self.start(names)

    def copy_disk(self, name, copy):
        shutil.rmtree(self.folder / copy / name, ignore_errors=True)
        self.pause([name])
        skipped = shutil.ignore_patterns("tables", "*.audit")
        shutil.copytree(self.data(name), self.folder / copy / name, ignore=skipped)
        self.resume([name])

    def lose_disk(self, name, copy=None):
        shutil.rmtree(self.data(name))
        if copy:
            shutil.copytree(self.folder / copy / name, self.data(name))
        self.note("disk", name=name, copy=copy)

    def lie(self, strategy, names):
        self.liars += names
        self.kill(names)
        try:
            command("cluster", "restart", self.cluster, *names, "--lie", strategy, check=False)
        finally:
            self.adopt(names)

    def enlist_rogues(self, count):
        """Run these many nodes as rogue.py, with muting off. Returns the file of their trick."""
        (trick := self.folder / "trick").write_text("none")
        self.liars = self.dice.sample(self.nodes, count)
        self.run_as(self.liars, Path(__file__).with_name("rogue.py"), trick)
        time.sleep(3)
        self.settle(calibrated=False)
        assert self.call("hub-0", "/v1/automatic-muting", method="DELETE")[0] == 200
        return trick

    def operate(self, *words):
        return command(*words, "--profile", self.cluster / "client.toml", check=False)

    def call(self, hub, path, body=None, method=None, token=None, timeout_s=30):
        """The status and the JSON of one request. The status is 0 if there was no reply."""
        url = urlsplit(self.urls[hub])
        link = http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        if url.scheme == "https":
            trust = ssl.create_default_context(cafile=self.profile["ca_file"])
            link = http.client.HTTPSConnection(url.netloc, timeout=timeout_s, context=trust)
        headers = {"Authorization": f"Bearer {token or self.profile['admin_token']}"}
        try:
            data = None if body is None else json.dumps(body)
            link.request(method or ("GET" if body is None else "POST"), path, data, headers)
            reply = link.getresponse()
            return reply.status, json.loads(reply.read() or "{}")
        except (OSError, http.client.HTTPException) as error:
            return 0, {"detail": repr(error)}
        finally:
            link.close()

    def order(self, hub, path, method):
        """An order that may replace an earlier one, and so names a revision."""
        revision = self.call(hub, "/v1/order-revisions", method="POST")[1].get("revision")
        return self.call(
            hub, f"{path}{'&' if '?' in path else '?'}revision={revision}", None, method
        )

    def issue(self, name, **settings):
        for _ in range(100):
            status, reply = self.call(self.replicas[0], "/v1/tokens", {"name": name, **settings})
            if status == 200:
                return reply["token"]
            time.sleep(0.3)
        raise RuntimeError(reply)

    def calibrate(self, hub, count=None, is_open=False, **settings):
        body = dict(settings)
        if count:
            body["questions"] = read(self.workload / "calibration.jsonl")[:count]
        if is_open:
            body["catalogue"] = read(self.workload / "catalogue.jsonl")
            body["questions"] = [
                {k: q[k] for k in ("question", "answer")} for q in body["questions"]
            ]
        sent = now()
        status, report = self.call(hub, "/v1/calibrations", body, timeout_s=300)
        brief = {key: value for key, value in report.items() if key != "nodes"}
        self.note("calibration", hub=hub, sent=sent, status=status, report=brief)
        return report

    def settle(self, calibrated=True, limit_s=60):
        """Wait until every replica votes, and every hub has every honest node in one epoch."""
        since, settled = now(), False
        waiting = {(h, n) for h in self.hubs for n in self.nodes if n not in self.liars}
        while not settled and now() < since + limit_s:
            time.sleep(0.2)
            views = [self.call(hub, "/v1/status", timeout_s=2)[1] for hub in self.hubs]
            if all(view.get("voting") or view.get("answering_only") for view in views):
                waiting -= {
                    (view["hub"], node["name"])
                    for view in views
                    for node in view["nodes"]
                    if node["connected"]
                    and (not calibrated or (node["confirmed"] and not node["missing"]))
                }
                epochs = {(view["epoch"] or {}).get("number") for view in views}
                settled = not waiting and len(epochs) == 1 and not (calibrated and None in epochs)
        said = [v.get("alerts", v) for v in views] + sorted(waiting)[:5]
        self.note("settle", since=since, settled=settled, said=None if settled else said)
        return settled
