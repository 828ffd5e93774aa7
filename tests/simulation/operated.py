"""A consortium that is founded and run as docs/operator.md says, with nothing but its commands.

A test cluster runs hubs from the operator's own kits, which every change rewrites, and signs its
nodes by hand. Here each kit is copied once to a host of its own, and hospitals join by invitation.
"""

import itertools
import json
import os
import shutil
import signal
import subprocess
import sys
import time

from msgspec.structs import replace

from concordance.client.blocking import Client
from concordance.client.profile import read_profile
from concordance.errors import ConcordanceError
from concordance.lab.cluster.ports import HOST, claim_port
from concordance.lab.workload import CATALOGUE, find_corpora
from concordance.wire.api import TokenRequest
from tests.clusters import concordance, eventually
from tests.simulation.test_two_replicas import works


class Operated:
    def __init__(self, folder, workload):
        self.folder, self.workload, self.operator = folder, workload, folder / "consortium"
        self.urls, self.nodes, self.running = {}, [], {}
        self._markers, self._numbers = [], itertools.count()
        self._corpora = {path.stem: path for path in find_corpora(workload)}
        cases = map(json.loads, (workload / "calibration.jsonl").read_text().splitlines())
        self._cases = [each for each in cases if each["group"] == "common"][:300]
        self.question = self._cases[0]["question"]

    def __enter__(self):
        return self

    def __exit__(self, *error):
        self.kill(*self.running)
        logs = {path.stem: path.read_text() for path in self.folder.glob("*.log")}
        assert not [text for text in logs.values() if "Traceback" in text]

    def found(self, replicas=3, hospitals=5, *, calibrate=True):
        """Five hospitals are witnesses, and four are none."""
        names = [f"hub-{n}" for n in range(replicas)]
        concordance("consortium", "init", self.operator, *(f"--hub={self.place(n)}" for n in names))
        self.profile = read_profile(self.operator / "client.toml")
        self.install(*names)
        self.await_votes(*names)
        for _ in range(hospitals):
            self.start(self.join())
        if calibrate:
            self.await_nodes(*names)
            cases = self.folder / "cases.jsonl"
            cases.write_text(
                "".join(json.dumps(e | {"candidates": None}) + "\n" for e in self._cases)
            )
            self.command("calibrate", cases, "--catalogue", self.workload / CATALOGUE)
        return self

    def place(self, name):
        self._markers += claim_port(), claim_port()
        link, http = (f"{HOST}:{each.getsockname()[1]}" for each in self._markers[-2:])
        self.urls[name] = f"http://{http}"
        return f"{name}={HOST},link_listen={link},http_listen={http}"

    def home(self, name):
        return self.folder / "hosts" / name

    def config(self, name):
        return self.home(name) / ("hub.toml" if name in self.urls else "node.toml")

    def copy_kit(self, name, *files):
        for path in (self.operator / "kits" / name).iterdir():
            if not files or path.name in files:
                self.home(name).mkdir(parents=True, exist_ok=True)
                shutil.copy(path, self.home(name))

    def install(self, *names):
        for name in names:
            self.copy_kit(name)
        self.start(*names)

    def join(self):
        """The next hospital joins, and indexes its notes."""
        self.nodes.append(name := sorted(self._corpora)[len(self.nodes)])
        self.command("consortium", "invite", self.operator, name)
        invitation = self.operator / "invitations" / f"{name}.invitation"
        self.command("node", "join", self.home(name), invitation)
        self.command("node", "init", self.config(name))
        self.command("node", "index", self.config(name), self._corpora[name])
        return name

    def command(self, *words, check=True):
        profile = {"CONCORDANCE_PROFILE": str(self.operator / "client.toml")}
        return concordance(*words, check=check, env=profile)

    def hub(self, verb, *words, check=True):
        return self.command("hub", verb, self.operator, *words, check=check)

    def begin(self, verb, *words):
        """As `hub`, but it returns the running command."""
        return self._launch("operator", "hub", verb, self.operator, *words)

    def add(self, name):
        self.hub("add", self.place(name), "--replica")
        self.install(name)
        self.await_votes(name)

    def replace(self, old, new):
        self.add(new)
        self.hub("remove", old)
        self.kill(old)

    def rekey(self, name):
        self.hub("rekey", name)
        self.copy_kit(name, "signing.key", "addresses.json")
        self.restart(name)
        self.await_votes(name)
        self.hub("rekey", name, "--end-old")

    def back_up(self, name):
        path = self.folder / f"backup-{next(self._numbers)}.zip"
        return path, self.command("hub", "backup", self.config(name), path).stderr

    def start(self, *names):
        for name in names:
            role = "hub" if name in self.urls else "node"
            self.running[name] = self._launch(name, role, "run", self.config(name))

    def kill(self, *names):
        for process in [self.running.pop(name) for name in names if name in self.running]:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def restart(self, *names):
        self.kill(*names)
        self.start(*names)

    def lose_disks(self, *names):
        self.kill(*names)
        for name in names:
            shutil.rmtree(self.home(name) / "data", ignore_errors=True)

    def take_image(self, name):
        """Returns what kills it, and puts its kit and data back to now."""
        self.kill(name)
        image = shutil.copytree(self.home(name), self.folder / f"image-{next(self._numbers)}")
        self.start(name)

        def go_back():
            self.kill(name)
            shutil.rmtree(self.home(name))
            shutil.copytree(image, self.home(name))

        return go_back

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def at(self, hub, act):
        with Client(replace(self.profile, hubs=[self.urls[hub]])) as client:
            return act(client)

    def status(self, hub):
        return works(lambda: self.at(hub, Client.status))

    def votes(self, *hubs):
        return all((status := self.status(hub)) and status.voting for hub in hubs)

    def await_votes(self, *hubs):
        _slowly(lambda: self.votes(*hubs))

    def await_nodes(self, *hubs):
        def linked(hub):
            return (status := self.status(hub)) and sum(each.connected for each in status.nodes)

        _slowly(lambda: all(linked(hub) == len(self.nodes) for hub in hubs))

    def issue(self, hub):
        """Saves an order, and returns its name. Or else returns None."""
        request = TokenRequest(f"token-{next(self._numbers)}")
        try:
            return self.at(hub, lambda client: client.issue_token(request)).name
        except ConcordanceError:
            return None

    def tokens(self, hub):
        return {each.name for each in self.at(hub, Client.tokens)}

    def await_service(self, *hubs, holding=()):
        """Each votes, saves and answers, and has these tokens."""
        self.await_votes(*hubs)
        for hub in hubs:
            _slowly(lambda hub=hub: self.issue(hub))
            _slowly(lambda hub=hub: works(lambda: self.at(hub, lambda c: c.ask(self.question))))
            assert self.tokens(hub) >= {*holding}

    def _launch(self, log_name, *words):
        command = [sys.executable, "-m", "concordance", *map(str, words)]
        with (self.folder / f"{log_name}.log").open("a") as log:
            streams = {"stdin": subprocess.DEVNULL, "stdout": log, "stderr": log}
            return subprocess.Popen(command, **streams, start_new_session=True)


def _slowly(condition):
    eventually(lambda: condition() or time.sleep(0.5), 60)
