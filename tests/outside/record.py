"""Usage: record.py FOLDER SEED MODE [OLD_PYTHON]

Run the episodes under load, and record what callers see. The modes are `open`, `lists`,
`general`, `guide-open`, and either of the first two after `upgrade-`, `changes-`, `outages-` or
`suspension-`.
EPISODES may name some of a mode's episodes, and with LOAD_S, none starts after that many seconds.
"""

import os
import resource
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import changes
import episodes
import general
import guided
import keeping
import msgspec
import outages
import suspension
import upgrade
from episodes import YES
from rig import BUDGET, HUBS, Rig, command, digest, now

EXPLAINED_PER_EPOCH = 30
TOKENS = 13
PLAYS = {"changes": changes, "guide": guided, "outages": outages, "suspension": suspension}


def fetch_epoch(rig, hub, number, final):
    """Note the hashes of this hub's copy of an epoch, and keep the bytes under their hash."""
    hashes = {}
    for part in ("record", "calibration"):
        status, data = rig.call(hub, f"/v1/epochs/{number}/{part}", timeout_s=10)
        hashes[part] = digest(data) if status == 200 else None
        if status == 200:
            (rig.folder / "blobs" / hashes[part]).write_bytes(data)
    rig.note("copy", hub=hub, epoch=number, final=final, **hashes)


def record_of(rig, hub, number):
    status, data = rig.call(hub, f"/v1/epochs/{number}/record")
    return msgspec.msgpack.decode(data) if status == 200 else {}


def watch(rig, hub, stop):
    seen = set()
    while not stop.wait(0.3):
        view = rig.json(hub, "/v1/status", timeout_s=1)[1]
        if epoch := view.get("epoch"):
            number = epoch["number"]
            rig.note(
                "view", hub=hub, epoch=number, digest=epoch["digest"], table=view["table_checksum"],
                cap=epoch.get("cap"), size_bound=epoch.get("size_bound"),
                discounted=epoch.get("discounted", []),
            )  # fmt: skip
            if number not in seen:
                seen.add(number)
                fetch_epoch(rig, hub, number, final=False)


def bad_requests(rig):
    asked = {key: rig.labelled[0][key] for key in ("question", "candidates")}
    candidates, few = asked["candidates"], {"questions": rig.labelled[:134]}
    longer = [*candidates, *(f"more {n}" for n in range(-(-len(candidates) // 10) + 1))]
    twice = {**asked, "candidates": candidates[:1] * 2}
    wrong = {"questions": [{**q, "answer": "no candidate"} for q in rig.labelled[:200]]}
    named = {"questions": [*rig.labelled[1:200], {**rig.labelled[0], "question": "Mrs Okafor"}]}
    status, reply = rig.json(HUBS[0], "/v1/calibrations", named)
    rig.expect("a named case", [status, reply.get("identifiers")], [[422, ["a name"]]], reply)
    for what, path, body, token, want in [
        ("a wrong token", "answers", asked, "wrong", 401),
        ("a trace by a caller", "answers", {**asked, "trace": True}, rig.profile["token"], 403),
        ("calibration by a caller", "calibrations", {}, rig.profile["token"], 403),
        ("a much longer list", "answers", {**asked, "candidates": longer}, None, 422),
        ("duplicates", "answers", twice, None, 200 if rig.is_open else 422),
        ("a future epoch", "answers", {**asked, "min_epoch": 10**12}, None, 503),
        ("134 questions", "calibrations", few, None, 422),
        ("answers outside the lists", "calibrations", wrong, None, 422),
    ]:
        status, reply = rig.json(HUBS[0], f"/v1/{path}", body, token=token)
        rig.expect(what, status, [want], reply)


def ask_calibration_questions(rig):
    for labelled in rig.labelled[:40]:
        body = {key: labelled[key] for key in ("question", "candidates")} | {"trace": True}
        answer = rig.json(HUBS[1], "/v1/answers", body)[1]
        rig.note(
            "probe",
            question=labelled["question"],
            epoch=answer.get("epoch"),
            trace=answer.get("trace"),
        )


def read_labelled_questions(rig):
    """A case's length is in the words of its findings, which only an answer shows."""

    def read(case):
        body = {key: case[key] for key in ("question", "candidates")} | {"accept_unproven": True}
        replies = (rig.json(hub, "/v1/answers", body)[1] for hub in HUBS)
        found = next((each["reading"] for each in replies if "reading" in each), None)
        rig.note("reading", question=case["question"], findings=found)

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(read, rig.labelled + rig.extra))


def recompute_with_whole_votes(rig, hub, call):
    """With as many liars made missing as an answer allows, which gives each a whole vote."""
    entry = call["entry"]
    replied = [seat for seat, reply in enumerate(entry["replies"]) if reply is not None]
    members = [each["name"] for each in record_of(rig, hub, entry["epoch"])["members"]]
    seats = [seat for seat in replied if members[seat] in rig.liars]
    seats = seats[: len(replied) - len(members) + BUDGET]
    replies = [None if seat in seats else reply for seat, reply in enumerate(entry["replies"])]
    reply = rig.json(hub, "/v1/explanations", entry | {"replies": replies})[1]
    kept = [each["text"] for each in reply["answers"]] if "answers" in reply else reply
    rig.note("whole votes", answer_id=entry["answer_id"], seats=seats, kept=kept)


def question_replica(rig, hub, epochs):
    for number, calls in sorted(epochs.items()):
        fetch_epoch(rig, hub, number, final=True)
        for call in calls[:: len(calls) // EXPLAINED_PER_EPOCH + 1]:
            reply = rig.json(hub, "/v1/explanations", call["entry"])[1]
            reply = {
                key: value for key, value in reply.items() if key not in ("entry", "supporters")
            }
            rig.note("explained", hub=hub, answer_id=call["answer"]["answer_id"], reply=reply)
            if call["answer"]["answer_id"].startswith(hub) and reply.get("is_recomputed"):
                recompute_with_whole_votes(rig, hub, call)
        for call in calls:
            if (answer_id := call["answer"]["answer_id"]).startswith(hub):
                stored = rig.json(hub, f"/v1/answers/{answer_id}")[1]
                same = all(stored.get(key) == value for key, value in call["entry"].items())
                rig.note("audit", hub=hub, answer_id=answer_id, same=same, code=stored.get("code"))
    found = [event for event in rig.events if event["kind"] == "audit" and event["hub"] == hub]
    for event in [event for event in found if event["same"]][:1]:
        profile = rig.cluster / "client.toml"
        done = command("explain", event["answer_id"], "--profile", profile, check=False)
        rig.expect("the explain command", done.returncode, [0], done.stderr)


def question_replicas(rig):
    saved = [e for e in rig.events if e["kind"] == "calibration" and e["acknowledged"]]
    epochs = {event["report"]["epoch"]: [] for event in saved}
    for line in (rig.folder / "calls.jsonl").read_bytes().splitlines():
        if "answer" in (call := msgspec.json.decode(line)):
            epochs.setdefault(call["answer"]["epoch"], []).extend([call] if "entry" in call else [])
    for event in rig.events:
        if event["kind"] in ("view", "probe") and event["epoch"]:
            epochs.setdefault(event["epoch"], [])
    for number in list(epochs):  # with each epoch that led to it, though nobody saw that
        while (number := record_of(rig, HUBS[0], number).get("parent")) and number not in epochs:
            epochs[number] = []
    threads = [threading.Thread(target=question_replica, args=(rig, h, epochs)) for h in HUBS]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def chosen_episodes(rig):
    """In their own order. The first always plays, since it copies disks for the others."""
    if rig.is_upgrade or rig.mode == "general":
        return upgrade.EPISODES if rig.is_upgrade else general.EPISODES
    every = PLAYS.get(rig.mode.partition("-")[0], episodes).EPISODES
    names = os.environ.get("EPISODES", "").split()
    assert set(names) <= {each.__name__ for each in every}, names
    return every[:1] + [each for each in every[1:] if each.__name__ in names or not names]


def run(rig):
    rig.insert_relays()
    rig.settle(calibrated=False)
    if rig.is_upgrade:
        upgrade.prepare(rig)
    rig.issue_tokens(TOKENS)
    if rig.mode == "general":
        general.prepare(rig)
    elif "guide" in rig.mode:
        rig.lie("flood" + guided.POISON, rig.liars)
        rig.calibrate(HUBS[0], YES, count=guided.CASES, guide=True).join()
    else:
        rig.lie("flood", rig.liars)
        rig.calibrate(HUBS[0], YES).join()
    rig.settle()
    rig.note("phase", lie="flood")
    stop = threading.Event()
    for hub in HUBS:
        threading.Thread(target=watch, args=(rig, hub, stop), daemon=True).start()
    stalls = threading.Thread(target=rig.keep_stalling, args=(stop,))
    stalls.start()
    began = now()
    if rig.mode != "general":
        rig.start_load()
    try:
        for episode in chosen_episodes(rig):
            if now() - began > float(os.environ.get("LOAD_S", "inf")):
                break
            print(f"{now() - began:4.0f} s  {episode.__name__}", flush=True)
            rig.note("episode", name=episode.__name__)
            episode(rig)
            rig.settle()
            time.sleep(1)
    finally:
        rig.stop_load()
        stop.set()
        stalls.join()
    if rig.mode == "general":
        return
    print(f"{now() - began:4.0f} s  questioning the replicas", flush=True)
    bad_requests(rig)
    ask_calibration_questions(rig)
    read_labelled_questions(rig)
    question_replicas(rig)
    for episode in keeping.AFTER_THE_LOAD + (upgrade.AFTER_THE_LOAD if rig.is_upgrade else []):
        print(f"{now() - began:4.0f} s  {episode.__name__}", flush=True)
        episode(rig)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    folder = Path(sys.argv[1]).resolve()
    (folder / "blobs").mkdir(parents=True)
    cluster = Rig(folder, int(sys.argv[2]), *sys.argv[3:])
    try:
        run(cluster)
    finally:
        cluster.close()
