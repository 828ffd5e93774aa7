"""Runs the `sh` blocks of docs/operator.md as they stand, with a folder for each host.

Only the addresses change: hubs get loopback ports, and `scp` and `ssh` use the folders.
"""

import os
import re
import shutil
import ssl
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from concordance import Client
from concordance.client.profile import Profile
from concordance.lab.cluster.ports import claim_port
from concordance.lab.cluster.process import Process, stop_all
from concordance.lab.synth.workload import write_workload
from concordance.wire.api import Status
from tests.clusters import at_length, eventually

MANUAL = Path(__file__).parents[2] / "docs" / "operator.md"
HUBS = ["hub0", "hub1", "hub2"]
HOSPITALS = ["mercy", *(f"county-{number}" for number in range(6))]
INDEXING_S = 600  # `node join` indexes a hospital's notes before its node links
PRELUDE = f"""set -e
concordance() {{ "{sys.executable}" -P -m concordance "$@"; }}
scp() {{ target="${{!#}}"; cp "${{@:1:$#-1}}" "../${{target/.example.org://}}"; }}
ssh() {{ (cd "../${{1%.example.org}}" && "${{@:2}}"); }}
"""


class Hosts:
    def __init__(self, root, stack):
        self.root, self.services, self.output = root, [], ""
        stack.callback(stop_all, self.services)
        self._ports = [stack.enter_context(claim_port()).getsockname()[1] for _ in range(6)]
        for host in ("operator", *HUBS, *HOSPITALS):
            (root / host).mkdir()

    def follow(self, block):
        place = block.partition("\n")[0].removeprefix("# ")
        block = re.sub(r"=hub(\d)\.example\.org", self._addresses, block)
        turns = {
            "operator": [("operator", "mercy")],
            "operator, for each hospital": [("operator", name) for name in HOSPITALS],
            "each hub": [(hub, "mercy") for hub in HUBS],
            "each hospital": [(name, name) for name in HOSPITALS],
        }
        for host, hospital in turns[place]:
            self._run(host, block.replace("mercy", hospital))

    def _addresses(self, match):
        """The API listens on every interface, as by default, so that it is served over TLS."""
        link, http = self._ports[int(match[1]) :: 3]
        return f"=127.0.0.1,link_listen=127.0.0.1:{link},http_listen=0.0.0.0:{http}"

    def _run(self, host, script):
        script, *service = re.split(
            r"^concordance ((?:hub run|node join) .*)\n", script, flags=re.M
        )
        command = ["bash", "-c", PRELUDE + script]
        done = subprocess.run(command, cwd=self.root / host, capture_output=True, text=True)
        assert done.returncode == 0, f"{host}:\n{script}\n{done.stdout}\n{done.stderr}"
        self.output = done.stdout
        if service:
            self.services.append(Process(self.root, host))
            command = [sys.executable, "-P", "-m", "concordance", *service[0].split()]
            self.services[-1].start(command, self.root / host, os.environ, [])

    def statuses(self):
        with Client.from_profile(self.root / "operator/consortium/client.toml") as client:
            return list(client.statuses().values())

    def settled(self):
        """What the manual tells the operator to wait for."""
        assert all(service.running for service in self.services), f"see the logs in {self.root}"
        return not self.services or all(
            isinstance(status, Status)
            and status.voting
            and sum(node.connected for node in status.nodes) == len(self.services) - len(HUBS)
            for status in self.statuses()
        )


def hand_out_data(root):
    write_workload(root / "workload", len(HOSPITALS), documents=20_000, heldout=1000, plain=True)
    for name, notes in zip(HOSPITALS, sorted(root.glob("workload/hospital-*")), strict=True):
        shutil.move(notes, root / name / "notes.jsonl")
        patient = re.search(r'"patient":"(.*?)"', (root / name / "notes.jsonl").read_text())[1]
        (root / name / "labelled-patients.txt").write_text(f"{patient}\n")
    shutil.move(root / "workload/catalogue.jsonl", root / "operator")
    (root / "operator/cases").mkdir()
    shutil.move(root / "workload/calibration.jsonl", root / "operator/cases/north.jsonl")
    shutil.move(root / "workload/heldout.jsonl", root / "operator/cases/south.jsonl")


@pytest.mark.long
def test_the_manual_leads_from_nothing_to_a_calibrated_consortium(tmp_path):
    *set_up, token_issue, renewal = re.findall(r"```sh\n(.*?)```", MANUAL.read_text(), re.DOTALL)
    with ExitStack() as stack:
        hosts = Hosts(tmp_path, stack)
        hand_out_data(tmp_path)
        for block in set_up:
            hosts.follow(block)
            eventually(hosts.settled, INDEXING_S if "node join" in block else 30)
        assert [len(status.epoch.members) for status in hosts.statuses()] == [7] * 3
        assert (tmp_path / "operator" / "report.html").exists()
        assert "heart block" in hosts.output  # the manual's first question gets a set

        hosts.follow(token_issue)
        ours = stack.enter_context(
            Client.from_profile(tmp_path / "operator/consortium/client.toml")
        )
        theirs = Profile(ours.profile.hubs, hosts.output.strip(), ca_file=ours.profile.ca_file)
        with Client(theirs) as caller:
            assert caller.ask(at_length("nail pitting"), ["psoriasis", "dermatitis"]).missing == []

        hosts.follow(renewal)
        url, renewed = urlsplit(theirs.hubs[0]), (tmp_path / "hub0/hub/tls.crt").read_text()
        eventually(lambda: ssl.get_server_certificate((url.hostname, url.port)) == renewed)
        assert all(service.running for service in hosts.services)
