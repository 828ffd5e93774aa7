"""Runs an older release's replica and node beside an answering-only hub.

    python journal/experiments/answering-hubs/mixed_versions.py OLD_CHECKOUT WORKLOAD FOLDER

OLD_CHECKOUT has its C modules built in place. Run it from the repository's root.
"""

import re
import sys
from pathlib import Path

sys.path.insert(0, ".")

from concordance.lab.chaos.sightings import client_of
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.provision.authority import Authority
from concordance.wire.api import CalibrationRequest, TokenRequest
from tests.clusters import calibrate, concordance, eventually, labelled

old, workload, folder = map(Path, sys.argv[1:])
with Cluster.create(folder, Recipe(workload, answering_hubs=1)) as cluster:
    older, extra = ["hub-2", cluster.nodes[0]], "answering-0"
    for name in older:
        cluster.set_environment(name, {"PYTHONPATH": str(old / "src")})
        path = cluster.config_path(name)  # the older release refuses these settings
        path.write_text(
            re.sub(r"(?m)^(keep_days|each_note_is_a_patient) = .*\n", "", path.read_text())
        )
    cluster.restart(*cluster.processes, wait=False)
    cluster.wait_ready(*cluster.replicas)
    with client_of(cluster, "hub-2") as client:
        print(client.move_hubs(Authority(folder).book.statement).message)
    eventually(lambda: all(node.connected for node in cluster.status("hub-2").nodes))
    with client_of(cluster, "hub-2") as client:  # it could not read a newer hub's epoch
        print(
            client.calibrate(
                CalibrationRequest(labelled(cluster, "calibration")[:600], force=True)
            ).outcome
        )
    case = labelled(cluster)[0]
    eventually(lambda: cluster.status(extra).budget_in_use == 1)
    for hub in cluster.hubs:
        with client_of(cluster, hub) as client:
            answer = client.ask(case.question, case.candidates)
            print(hub, client.status().version, answer.epoch, answer.missing)
    with client_of(cluster, extra) as client:
        print("a token through it:", client.issue_token(TokenRequest("new")).remark)
    print(concordance("status", "--profile", cluster.profile).stdout)
    print(concordance("hub", "add", folder, "more=127.0.0.1", check=False).stderr)
    as_before = {"PYTHONPATH": str(old / "src")}
    for command in [["automatic-muting", "off"]] * 6:
        done = concordance(*command, "--profile", cluster.profile, check=False, env=as_before)
        print("the older command:", *command, done.returncode, done.stderr)

    for name in older:
        cluster.set_environment(name, {})
        cluster.restart(name)
    calibrate(cluster, 300)  # the upgraded node has a new fingerprint
    eventually(lambda: cluster.status(extra).budget_in_use == 0)
    print("after the upgrade:", cluster.status(extra).replicas)
