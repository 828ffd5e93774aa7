"""Usage: upgrading.py OLD_PYTHON

Release 0.6.0 founds 10 hospitals and 3 hubs. Each process is then restarted on this version, as
the changelog says, while the client library asks. It exits with 1 if a question fails or
anything that was stored is lost.
"""

import json
import sys
import threading
import time
from collections import Counter

import consortium
from consortium import FAILED, Consortium, expect, read

from concordance import Client, ConcordanceError

OLD, NEW = sys.argv[1], sys.executable


def keep_asking(rig, calls, stop):
    with Client.from_profile(rig.cluster / "client.toml") as client:
        for case in read(rig.workload / "heldout.jsonl") * 100:
            if stop.wait(0.03):
                return
            try:
                answer = client.ask(case["question"])
                calls.append(
                    (
                        answer.answer_id,
                        answer.epoch,
                        case["answer"] in [e.text for e in answer.answers],
                    )
                )
            except ConcordanceError as error:
                calls.append((None, rig.step, repr(error)[:60]))


def upgrade(rig, name):
    rig.step = name
    rig.kill([name], consortium.signal.SIGTERM)
    rig.commands[name][0] = NEW
    rig.start([name])


sys.executable = OLD  # which `command` runs
with Consortium(["--hospitals", 10, "--documents", 1200], seed=5) as rig:
    expect(
        "the old release calibrates",
        rig.calibrate("hub-0", 600, is_open=True, force=True).get("outcome") == "acknowledged",
    )
    kept, revoked = rig.issue("kept"), rig.issue("revoked")
    rig.call("hub-0", "/v1/tokens/revoked", method="DELETE")
    old = rig.call("hub-0", "/v1/status")[1]
    consortium.command(
        "hub", "backup", rig.processes["hub-0"]["config"], backup := rig.folder / "old.zip"
    )
    sys.executable, calls, stop, rig.step = NEW, [], threading.Event(), "start"
    (thread := threading.Thread(target=keep_asking, args=(rig, calls, stop))).start()
    try:
        time.sleep(3)
        for hub in rig.hubs:
            upgrade(rig, hub)
            expect(f"{hub} comes back", rig.settle(), rig.events[-1]["said"])
        new = rig.call("hub-0", "/v1/status")[1]
        expect("X1 the epoch stays", new["epoch"]["digest"] == old["epoch"]["digest"], new["epoch"])
        for start in range(0, 10, 2):
            for name in rig.nodes[start : start + 2]:
                upgrade(rig, name)
            time.sleep(1)
            expect("I1 two nodes count again, with no calibration", rig.settle())
        report = rig.calibrate("hub-1", force=True)
        muted = [node["name"] for node in report.get("nodes", []) if node["muted"]]
        is_saved = report.get("outcome") == "acknowledged"
        expect("Z5 a calibration keeps every node", is_saved and not muted, report.get("detail"))
    finally:
        stop.set()
        thread.join()
    answered = [call for call in calls if call[0]]
    expect(
        "X2 questions are answered throughout",
        len(answered) == len(calls),
        [len(answered), Counter(c[1:] for c in calls if not c[0])],
    )
    share = sum(call[2] for call in answered) / len(answered)
    expect(
        "B1 O1 coverage and order",
        share >= 0.95 and [c[1] for c in answered] == sorted(c[1] for c in answered),
        share,
    )
    time.sleep(2)
    listed = {
        each["answer_id"] for each in json.loads(rig.operate("audit", "--json").stdout)["answers"]
    }
    expect(
        "U1 old and new answers have summaries",
        all(c[0] in listed for c in answered),
        [len(listed), sum(c[0] not in listed for c in answered)],
    )
    expect("X1 an old answer is explained", rig.operate("explain", answered[0][0]).returncode == 0)
    rig.kill(rig.hubs + rig.nodes)
    for hub in rig.hubs:
        rig.lose_disk(hub)
    consortium.command("hub", "restore", rig.processes["hub-2"]["config"], backup)
    rig.start(rig.hubs)
    time.sleep(10)
    codes = [rig.call("hub-0", "/v1/status", token=token)[0] for token in (kept, revoked)]
    expect("T18 restored hubs take no token until nodes link", codes == [503, 503], codes)
    rig.start(rig.nodes)
    rig.settle(calibrated=False)
    codes = [rig.call("hub-0", "/v1/status", token=token)[0] for token in (kept, revoked)]
    epoch = rig.call("hub-0", "/v1/status")[1].get("epoch") or {}
    expect(
        "X1 the old backup is restored",
        codes == [200, 401] and epoch.get("digest") == old["epoch"]["digest"],
        [codes, [rig.log(hub)[-180:] for hub in rig.hubs]],
    )
print(f"{len(FAILED)} cases failed")
sys.exit(bool(FAILED))
