"""What the Compose file runs, without a container engine, and what containers need of a process."""

import json
import os
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pytest

from concordance.files.settings import read_settings
from concordance.node.config import NodeConfig
from concordance.wire.tls import Credentials
from tests.clusters import concordance, eventually
from tests.node.test_restored_nodes import is_up

ROOT = Path(__file__).parents[2]
PROGRAM = sys.executable, "-m", "concordance"


def test_the_container_file_copies_only_what_a_checkout_has():
    copies = re.findall(r"(?m)^COPY (?!--)(.*) \S+$", (ROOT / "deploy/Containerfile").read_text())
    assert copies
    assert [each for each in " ".join(copies).split() if not (ROOT / each).exists()] == []


@pytest.mark.long
def test_the_compose_files_commands_link_up_log_json_and_stop_in_order(make_cluster, tmp_path):
    cluster = make_cluster(start=False, hubs=1)
    (export := tmp_path / "notes.csv").write_text("id,patient,text\nn1,p1,A cough.\n")
    places = {"/export": export, "/kit/hub.toml": cluster.config_path("hub-0")}
    places["/kit/node.toml"] = cluster.config_path("hospital-00")
    listed = re.findall(r"command: \[(.*)\]", (ROOT / "deploy/compose.yml").read_text())
    hub, node, tools = ([places.get(word, word) for word in each.split(", ")] for each in listed)
    with ExitStack() as stack:
        log = stack.enter_context((tmp_path / "log").open("a"))
        processes = []

        def start(words):
            processes.append(process := subprocess.Popen([*PROGRAM, *words], stderr=log))
            stack.callback(process.wait)
            stack.callback(process.kill)

        start(hub)
        eventually(lambda: is_up(cluster, "hub-0"), 60)
        assert "holds 1 document" in concordance(*tools).stdout
        start(node)
        eventually(lambda: "linked to hub-0" in (tmp_path / "log").read_text(), 60)
        for process in processes:
            process.terminate()
            assert process.wait(60) == 0
    lines = [json.loads(line) for line in (tmp_path / "log").read_text().splitlines()]
    assert all(line.keys() == {"time", "level", "message"} for line in lines)


@pytest.mark.parametrize("host", ["127.0.0.1", "0.0.0.0"])
def test_the_images_health_check_follows_the_process(make_cluster, tmp_path, host):
    check = re.search(r"HEALTHCHECK .* CMD (.*)", (ROOT / "deploy/Containerfile").read_text())
    _, command, _ = json.loads(check[1])
    cluster = make_cluster(start=False, hubs=1)
    port = cluster.config("hub-0").http_listen.rpartition(":")[2]
    cluster.configure("hub-0", http_listen=f"{host}:{port}")
    for role, name, cause in ("hub", "hub-0", "no hub replies"), ("node", "hospital-00", "no node"):
        config = cluster.config_path(name)
        ask = partial(concordance, command, config.parent, check=False)
        with subprocess.Popen([*PROGRAM, role, "run", config]) as process:
            try:
                eventually(lambda ask=ask: ask().returncode == 0, 120)
            finally:
                process.kill()
        assert (done := ask()).returncode == 1
        assert cause in done.stderr
    assert "neither hub.toml nor node.toml" in concordance(command, tmp_path, check=False).stderr


@pytest.mark.parametrize("role", ["hub", "node"])
def test_sigterm_has_a_handler_during_the_start_since_process_1_would_ignore_it(tmp_path, role):
    os.mkfifo(config := tmp_path / "config.toml")
    with subprocess.Popen([*PROGRAM, role, "run", config]) as process, config.open("w"):
        process.terminate()
    assert process.returncode == 128 + 15  # without a handler, it would be -15


def test_a_kit_that_is_mounted_as_a_kubernetes_secret_takes_up_new_files(make_cluster, tmp_path):
    cluster = make_cluster(start=False)

    def publish(node):
        shutil.copytree(cluster.config_path(node).parent, tmp_path / f"..{node}")
        (tmp_path / "..new").symlink_to(f"..{node}")
        (tmp_path / "..new").rename(tmp_path / "..data")

    publish("hospital-00")
    for file in (tmp_path / "..data").iterdir():
        (tmp_path / file.name).symlink_to(f"..data/{file.name}")
        os.utime(file, (0, 0))
    credentials = Credentials(read_settings(tmp_path / "node.toml", NodeConfig).tls)
    publish("hospital-01")
    shutil.rmtree(tmp_path / "..hospital-00")
    assert credentials.refresh()
    assert credentials.certificate_pem == cluster.config("hospital-01").tls.certificate.read_bytes()
