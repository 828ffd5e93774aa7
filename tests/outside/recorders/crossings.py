"""Usage: crossings.py [SEED [CASE...]]

Three services answer on 10 hospitals, 2 of which lie, while replicas change and disks are lost.
Every call is recorded, and each traced set is computed again from what `/v1/epochs` gives out.
Run it from the project's root. It exits with 1 if any has another outcome than the documents give.
"""

import json
import shutil
import socket
import sys
import time
import tomllib
import traceback
from collections import defaultdict

from consortium import FAILED, Consortium, command, expect, now, read
from served import BRIDGE_S, SERVICES, Served

CASES_EACH, DOCUMENTED = 800, 1500


class WithDocuments(Consortium):
    def prepare(self):
        """Each hospital gets a guideline on each condition, from cases that nothing else uses."""
        signs = defaultdict(list)
        for case in read(self.workload / "calibration.jsonl")[-DOCUMENTED:]:
            signs[case["answer"]].append(case["question"].partition(" with ")[2])
        for path in self.workload.glob("hospital-*.jsonl"):
            with path.open("a") as notes:
                for number, (title, texts) in enumerate(signs.items()):
                    text = " ".join(self.dice.sample(texts, min(len(texts), 6)))
                    line = {"id": f"g{number}", "title": title, "text": text, "reference": True}
                    print(json.dumps(line), file=notes)


def calibrate(rig, service, count=CASES_EACH, **settings):
    cases = read(rig.workload / "calibration.jsonl")[:count]
    body = {"questions": cases, "force": True, **SERVICES[service], **settings}
    if service == "default":
        body["catalogue"] = read(rig.workload / "catalogue.jsonl")
        body["questions"] = [{key: each[key] for key in ("question", "answer")} for each in cases]
    path = f"/v1/services/{service}/calibrations"
    report = rig.call(rig.dice.choice(rig.up()), path, body, timeout_s=120)[1]
    assert report.get("outcome") == "acknowledged", report
    rig.note("calibrated", service=service, epoch=report["epoch"])


def operate(rig, *words):
    done = rig.operate(*words)
    assert not done.returncode, (words, done.stderr)
    return done.stdout


def settle(rig, what):
    expect(f"G3 every hub votes and counts every node {what}", rig.settle(), rig.events[-1]["said"])


def add_replica(rig, name):
    with socket.socket() as one, socket.socket() as other:
        one.bind(("127.0.0.1", 0)), other.bind(("127.0.0.1", 0))
        link, http = (f"127.0.0.1:{each.getsockname()[1]}" for each in (one, other))
    place = f"{name}=127.0.0.1,link_listen={link},http_listen={http},url=http://{http}"
    operate(rig, "hub", "add", rig.cluster, place, "--replica")
    config = rig.cluster / "kits" / name / "hub.toml"
    data = config.parent / tomllib.loads(config.read_text())["data_dir"]
    rig.processes[name] = {"log": rig.cluster / f"logs/{name}.log", "data_dir": data}
    rig.processes[name]["config"] = config
    rig.commands[name] = [sys.executable, "-m", "concordance", "hub", "run", config]
    rig.urls[name] = f"http://{http}"
    rig.hubs, rig.replicas = [*rig.hubs, name], [*rig.replicas, name]
    rig.start([name])
    settle(rig, f"once {name} is added")


def remove_replica(rig, name, *words):
    """It goes on running, if it was, and callers go on asking it."""
    operate(rig, "hub", "remove", rig.cluster, name, *words)
    rig.hubs = rig.replicas = [each for each in rig.replicas if each != name]
    rig.note("removed", name=name)


def services_change_side_by_side(rig, served):
    with served.serving("services are calibrated"):
        calibrate(rig, "lists", 700)
        time.sleep(3)
        calibrate(rig, "default", 900, cap=0.3)
        time.sleep(3)
        calibrate(rig, "default", 1000)
        time.sleep(3)


def a_replica_replaced_between_calibrations(rig, served):
    with served.serving("a replica is replaced"):
        old = rig.replicas[0]
        calibrate(rig, "lists")
        add_replica(rig, "hub-3")
        served.new_urls()
        served.revoke()
        calibrate(rig, "documents", 900)
        remove_replica(rig, old)
        calibrate(rig, "default")
        served.revoke()
        time.sleep(4)
        rig.kill([old])


def a_stolen_replica_runs_on_from_an_old_disk(rig, served):
    """It keeps its old kit. Every node restarts, two of them from disks that still trust it."""
    stolen = rig.replicas[0]
    for name in [stolen, *rig.nodes]:
        rig.copy_disk(name, "trusted")
    kit = shutil.copytree(rig.cluster / "kits" / stolen, rig.folder / "stolen-kit")
    rig.commands[stolen] = [sys.executable, "-m", "concordance", "hub", "run", kit / "hub.toml"]
    with served.serving("a replica is stolen"):
        remove_replica(rig, stolen, "--stolen")
        served.revoke()
        calibrate(rig, "lists", 900)
        add_replica(rig, "hub-4")
        served.new_urls()
    rig.kill([stolen, *rig.nodes])
    for name in [stolen, *rig.nodes[:2]]:
        rig.lose_disk(name, "trusted")
    rig.start([stolen, *rig.nodes])
    time.sleep(10)
    settle(rig, "beside the stolen one")
    rig.kill([stolen])


def only_two_replicas_after_a_power_cut(rig, served):
    calibrate(rig, "documents")
    away, *others = rig.dice.sample(rig.replicas, 3)
    rig.kill(rig.replicas + rig.nodes)
    rig.start(others + rig.nodes)
    rig.hubs = others
    settle(rig, "with one away")
    with served.serving("two replicas of three"):
        served.revoke()
        calibrate(rig, "lists", 700)
        rig.kill(others[:1])
        rig.start(others[:1])
        settle(rig, "after one more restart")
        served.revoke()
    rig.hubs = rig.replicas
    rig.start([away])


def lose_every_disk(rig, backup):
    rig.kill(rig.replicas)
    rig.note("every disk lost", since=rig.backed_up_at)
    for hub in rig.replicas:
        rig.lose_disk(hub)
        rig.data(hub).mkdir(0o700)
        for addresses in (rig.cluster / "authority").glob("addresses.json"):
            shutil.copy(addresses, rig.data(hub))
    command("hub", "restore", rig.processes[rig.replicas[-1]]["config"], backup)
    rig.start(rig.replicas)


def back_up(rig, name):
    rig.backed_up_at = now()
    command("hub", "backup", rig.processes[rig.replicas[0]]["config"], rig.folder / name)
    return rig.folder / name


def a_restore_during_a_bridge(rig, served):
    """No epoch is lost, so no calibration is needed. Later orders come back from the nodes."""
    time.sleep(BRIDGE_S + 3)
    calibrate(rig, "default", 1000, cap=0.3)
    backup = back_up(rig, "in-a-bridge.zip")
    served.revoke()
    lose_every_disk(rig, backup)
    settle(rig, "after a restore")
    with served.serving("a restored bridge"):
        time.sleep(4)


def a_restore_that_loses_a_bridge_and_a_replica_change(rig, served):
    calibrate(rig, "default", 900)
    backup = back_up(rig, "before-the-change.zip")
    add_replica(rig, "hub-5")
    served.new_urls()
    remove_replica(rig, old := rig.replicas[0])
    rig.kill([old])
    served.revoke()
    calibrate(rig, "lists", 1000)
    time.sleep(BRIDGE_S + 3)
    lose_every_disk(rig, backup)
    time.sleep(10)
    report = json.loads(operate(rig, "calibrate", "--force", "--json"))
    rig.note("calibrated", service=None, epoch=report["epoch"])  # Every service follows.
    settle(rig, "after a restore and one calibration")
    with served.serving("every service has followed"):
        time.sleep(4)


CASES = [
    services_change_side_by_side,
    a_replica_replaced_between_calibrations,
    only_two_replicas_after_a_power_cut,
    a_stolen_replica_runs_on_from_an_old_disk,
    a_restore_during_a_bridge,
    a_restore_that_loses_a_bridge_and_a_replica_change,
]

if __name__ == "__main__":
    seed, synth = int([*sys.argv, 0][1]), ["--hospitals", 10, "--documents", 2000]
    with WithDocuments(synth, seed=seed) as rig:
        rig.kill(rig.hubs)
        for hub in rig.hubs:
            rig.configure(hub, lambda config: config.update(bridge_s=BRIDGE_S))
        rig.start(rig.hubs)
        rig.lie("hide", rig.dice.sample(rig.nodes, 2))
        rig.settle(calibrated=False)
        operate(rig, "automatic-muting", "off")
        for service in SERVICES:
            calibrate(rig, service)
        rig.settle()
        with Served(rig) as served:
            for case in [e for e in CASES if e.__name__ in sys.argv[2:] or not sys.argv[2:]]:
                print(served.begin(case.__name__), flush=True)
                try:
                    case(rig, served)
                except Exception:
                    expect("its set-up", False, traceback.format_exc()[-600:])
                rig.hubs = rig.replicas
                rig.start([name for name in rig.replicas + rig.nodes if name not in rig.pids])
                settle(rig, "at its end")
        served.check()
    print(f"{len(FAILED)} cases failed")
    sys.exit(bool(FAILED))
