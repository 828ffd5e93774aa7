"""What hubs and nodes report about themselves, on real clusters."""

import os
import shutil
import time
import urllib.request
from pathlib import Path

from prometheus_client.parser import text_string_to_metric_families

from concordance.lab.cluster.ports import claim_port
from concordance.node import snapshots
from tests.clusters import calibrate, concordance, eventually


def scrape(url, token=""):
    request = urllib.request.Request(f"{url}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request) as reply:
        families = text_string_to_metric_families(reply.read().decode())
    return {
        (sample.name.removeprefix("concordance_"), *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }


def test_a_node_counts_its_questions_and_shows_its_links(make_cluster):
    cluster = make_cluster(start=False)
    with claim_port() as marker:
        address = f"127.0.0.1:{marker.getsockname()[1]}"
        cluster.configure(cluster.nodes[0], metrics_listen=address)
        cluster.up()
        epoch = calibrate(cluster, 200).epoch
        cluster.kill("hub-2")
        eventually(lambda: not scrape(f"http://{address}")["node_hub_linked", "hub-2"])
        found = scrape(f"http://{address}")
    assert (found["node_hub_linked", "hub-0"], found["node_epoch",]) == (1, epoch)
    assert found["node_questions_taken_total",] >= found["node_questions_scored_total",] >= 200
    assert found["node_scorer_failures_total",] == 0 < found["node_scorer_seconds_total",]
    assert 0 <= time.time() - found["node_newest_snapshot_timestamp_seconds",] < 600
    assert found["node_disk_free_bytes",] > 0


def test_hubs_report_free_disk_snapshot_ages_and_indexes_worth_making_again(make_cluster, tmp_path):
    cluster = make_cluster(start=False, hubs=1)
    config, made_s = cluster.config(old := cluster.nodes[0]), int(time.time()) - 40 * 86_400
    sample = Path(__file__).parents[1] / "samples" / "snapshot-2"
    snapshot = shutil.copytree(sample, config.data_dir / "snapshots" / "000001")
    os.utime(snapshot / "snapshot.json", (made_s, made_s))
    cluster.configure(old, corpus=None)
    cluster.up()
    calibrate(cluster, 200)

    def status():
        return concordance("status", "--profile", cluster.profile).stdout

    said = status()
    assert "GiB free" in said and said.count("40 days old") == 1
    assert f"would gain from `concordance node index` before a calibration: {old}." in said
    assert "with no file" not in said
    found = scrape(cluster.urls["hub-0"], cluster.token)
    assert found["node_snapshot_timestamp_seconds", old] == made_s
    assert found["disk_free_bytes",] > 0

    snapshots.build(config.data_dir, [config.corpus])
    eventually(lambda: "would gain" not in status())
    assert "40 days old" in status()
    calibrate(cluster, 200)
    assert "40 days old" not in status()
