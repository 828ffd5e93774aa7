"""Every query of the dashboard and of the alerts, on a real Prometheus that scrapes a cluster."""

import json
import math
import shutil
import subprocess
import urllib.parse
import urllib.request
from contextlib import contextmanager, suppress

import pytest
import yaml

from concordance import Client
from concordance.client.errors import NotProven
from concordance.hub.config import SpotCheckConfig
from concordance.lab.cluster.ports import claim_port
from tests.clusters import calibrate, eventually, labelled

pytestmark = pytest.mark.skipif(not shutil.which("prometheus"), reason="it is not installed")


@contextmanager
def prometheus(deploy, cluster, folder):
    """It has the example's settings, but scrapes these hubs, often and with no TLS."""
    settings = yaml.safe_load((deploy / "prometheus.yml").read_text())
    settings["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
    (job,) = settings["scrape_configs"]
    del job["scheme"], job["tls_config"]
    job["static_configs"] = [{"targets": [cluster.config(h).http_listen for h in cluster.hubs]}]
    (folder / "prometheus.yml").write_text(yaml.safe_dump(settings))
    (folder / job["authorization"]["credentials_file"]).write_text(cluster.token)
    shutil.copy(deploy / "alerts.yml", folder)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def get(path, **query):
        with opener.open(
            f"http://{address}/api/v1/{path}?{urllib.parse.urlencode(query)}"
        ) as reply:
            return json.load(reply)["data"]

    def is_up():
        with suppress(OSError):
            return get("query", query="up == 1")["result"]

    with claim_port() as marker:
        address = "{}:{}".format(*marker.getsockname())
        with subprocess.Popen(["prometheus", f"--web.listen-address={address}"], cwd=folder) as run:
            try:
                eventually(is_up, 120)
                yield get
            finally:
                run.kill()


def test_every_panel_shows_what_the_cluster_did(make_cluster, tmp_path, pytestconfig):
    deploy, cluster = pytestconfig.rootpath / "deploy", make_cluster(hubs=1, start=False)
    checks = SpotCheckConfig(cluster.workload / "heldout.jsonl", interval_s=0.5)
    cluster.configure("hub-0", spot_checks=checks, automatic_muting=False)
    cluster.up()
    calibrate(cluster)
    queries = {
        (panel["title"], target["refId"]): target["expr"]
        for panel in json.loads((deploy / "grafana.json").read_text())["panels"]
        for target in panel["targets"]
    }
    shown = {}

    def values(expression):
        query = expression.replace("$hub", ".*").replace("$__rate_interval", "10m")
        return [float(each["value"][1]) for each in get("query", query=query)["result"]]

    def is_all_shown():
        for case in labelled(cluster)[:10]:
            if (answer := client.ask(case.question, case.candidates)).sampled:
                client.confirm(answer.answer_id, case.question, case.answer)
        with pytest.raises(NotProven):
            client.ask("fever and cough", case.candidates)
        shown.update({name: values(expression) for name, expression in queries.items()})
        return all(each and all(map(math.isfinite, each)) for each in shown.values())

    with (
        prometheus(deploy, cluster, tmp_path) as get,
        Client.from_profile(cluster.profile) as client,
    ):
        client.mute(cluster.nodes[0])
        cluster.kill(*cluster.nodes[1:3])
        with suppress(AssertionError):
            eventually(is_all_shown, 120)
        assert [name for name, each in shown.items() if not any(map(math.isfinite, each))] == []
        assert shown.keys() == queries.keys()
        eventually(lambda: values(queries["Budget left", "A"]) == [0])
        assert values(queries["Epoch", "A"]) == [client.status().epoch.number]
        mean_size = round(shown["Mean set size", "A"][0], 6)  # a ratio of two rates
        assert 1 <= mean_size <= len(labelled(cluster)[0].candidates)
        assert 0 < shown["Wait at the hub", "A"][0] <= shown["Wait at the hub", "B"][0]

        def rules():
            return {each["name"]: each for each in get("rules")["groups"][0]["rules"]}

        eventually(lambda: rules()["ConcordanceBudgetSpent"]["state"] == "pending")
        assert {each["health"] for each in rules().values()} == {"ok"}
        assert rules()["ConcordanceHubDown"]["state"] == "inactive"
