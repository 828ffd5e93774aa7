"""The Helm chart, by the real Helm, and what its pod would run, with no cluster."""

import http.client
import shutil
import ssl
import subprocess
import sys
from contextlib import closing

import pytest
import yaml

from concordance.files.settings import read_settings
from concordance.hub.config import HubConfig
from tests.clusters import concordance, eventually

pytestmark = pytest.mark.skipif(not shutil.which("helm"), reason="helm is not installed")


@pytest.fixture
def helm(pytestconfig):
    def run(*arguments):
        command = ["helm", *arguments, pytestconfig.rootpath / "deploy/helm"]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    return run


def rendered(helm, *settings):
    documents = yaml.safe_load_all(helm("template", "hub-0", *(f"--set={s}" for s in settings)))
    by_kind = {each["kind"]: each["spec"] for each in documents}
    return by_kind["Service"], by_kind["StatefulSet"]["template"]


def test_it_passes_the_strict_lint(helm):
    assert "0 chart(s) failed" in helm("lint", "--strict")


def test_its_defaults_suit_a_new_kit(helm, tmp_path):
    concordance("consortium", "init", tmp_path / "made", "--hub", "hub-0=hub0.example.org")
    kit = (tmp_path / "made/kits/hub-0").resolve()
    assert all(each.is_file() for each in kit.iterdir())  # a Secret has no folders
    config = read_settings(kit / "hub.toml", HubConfig)
    service, pod = rendered(helm)
    (container,) = pod["spec"]["containers"]
    ports = {each["name"]: each["containerPort"] for each in container["ports"]}
    assert f"0.0.0.0:{ports['link']}" == config.link_listen
    assert f"0.0.0.0:{ports['https']}" == config.http_listen
    assert {each["targetPort"]: each["port"] for each in service["ports"]} == ports
    assert service["selector"] == pod["metadata"]["labels"]
    mounts = {each["name"]: each["mountPath"] for each in container["volumeMounts"]}
    assert mounts["data"] == f"{mounts['kit']}/{config.data_dir.relative_to(kit)}"
    assert config.audit.folder.is_relative_to(config.data_dir)


def test_a_hub_runs_by_its_command_and_replies_to_its_probes(helm, make_cluster):
    cluster = make_cluster(start=False, hubs=1)
    port = cluster.config("hub-0").http_listen.rpartition(":")[2]
    cluster.configure("hub-0", http_listen=f"0.0.0.0:{port}")
    (container,) = rendered(helm, f"ports.https={port}")[1]["spec"]["containers"]
    ports = {each["name"]: each["containerPort"] for each in container["ports"]}
    unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # as the kubelet's
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE

    def status(probe):
        get = container[probe]["httpGet"]
        assert get["scheme"] == "HTTPS"
        connection = http.client.HTTPSConnection("127.0.0.1", ports[get["port"]], context=unchecked)
        with closing(connection):
            try:
                connection.request("GET", get["path"])
            except ConnectionError:
                return None
            return connection.getresponse().status

    kit = cluster.config_path("hub-0").parent
    arguments = [each.replace("/kit", str(kit)) for each in container["args"]]
    with subprocess.Popen([sys.executable, "-m", "concordance", *arguments]) as hub:
        try:
            eventually(lambda: status("startupProbe") == 200, 120)
            assert (status("livenessProbe"), status("readinessProbe")) == (200, 503)
        finally:
            hub.terminate()
    assert hub.returncode == 0
