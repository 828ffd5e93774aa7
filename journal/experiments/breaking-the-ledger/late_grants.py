"""Grants that stall or fail, and what an operator then does to stop them, on real processes.

Run it from the repository's root. It exits with 1 if a check fails.
"""

import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "independent-check" / "recorders"))
from consortium import FAILED, Consortium, expect, read


def revised(hub, kind="order"):
    return f"revision={rig.call(hub, f'/v1/{kind}-revisions', {})[1].get('revision', 1)}"


def is_quarantined(name):
    nodes = rig.call("hub-1", "/v1/status")[1]["nodes"]
    return next(each["quarantined"] for each in nodes if each["name"] == name)


def removal_of_what_is_not_there_yet():
    stalled = f"/v1/members/east?{revised('hub-0')}"
    removal = rig.call("hub-1", f"/v1/members/east?{revised('hub-1')}", method="DELETE")
    late = rig.call("hub-0", stalled, method="PUT")
    expect("a stalled add loses to a removal that found nothing", late[0] == 409, [removal, late])


def quarantine_with_no_majority():
    path = f"/v1/quarantines/{rig.nodes[0]}"
    rig.call("hub-0", path, method="PUT")
    stalled = f"{path}?{revised('hub-1')}"
    rig.pause(["hub-1", "hub-2"])
    time.sleep(2)
    again = rig.call("hub-0", path, method="PUT")
    rig.resume(["hub-1", "hub-2"])
    time.sleep(3)
    late = rig.call("hub-1", stalled, method="DELETE")
    expect("a stalled lift loses to it", is_quarantined(rig.nodes[0]), [again, late])
    rig.call("hub-1", f"{path}?{revised('hub-1')}", method="DELETE")
    expect("a later lift ends it", not is_quarantined(rig.nodes[0]))


def confirm(numbered):
    number, (answer_id, case) = numbered
    body = {"answer_id": answer_id, "question": case["question"], "answer": case["answer"]}
    status, reply = rig.call(f"hub-{number % 3}", "/v1/confirmations", body)
    return status, reply.get("detail", "")[:80]


def confirmations_at_every_hub_at_once():
    cases = read(rig.workload / "heldout.jsonl")[:120]
    asked = [rig.call("hub-0", "/v1/answers", {"question": each["question"]})[1] for each in cases]
    given = [(a["answer_id"], c) for a, c in zip(asked, cases, strict=True) if "answer_id" in a]
    with ThreadPoolExecutor(48) as threads:
        outcomes = Counter(threads.map(confirm, enumerate(given[:90])))
        expect("first confirmations at three hubs", [*outcomes] == [(200, "")], outcomes)
        copies = [each for each in given[90:] for _ in range(3)]
        outcomes = list(threads.map(confirm, enumerate(copies)))
    lost = sum((200, "") not in outcomes[at : at + 3] for at in range(0, len(copies), 3))
    expect("one of three equal ones with no id is acknowledged", not lost, Counter(outcomes))


with Consortium(["--hospitals", 5, "--documents", 600], seed=5) as rig:
    report = rig.calibrate("hub-0", 300, is_open=True, force=True)
    expect("it calibrates", report.get("outcome") == "acknowledged", report.get("detail"))
    rig.settle()
    removal_of_what_is_not_there_yet()
    quarantine_with_no_majority()
    rig.settle()
    confirmations_at_every_hub_at_once()
sys.exit(bool(FAILED))
