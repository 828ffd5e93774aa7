"""Usage: record.py NEW_FOLDER SEED. Run the episodes under load, and record what callers see."""

import base64
import resource
import struct
import sys
import threading
import time
from pathlib import Path

import msgspec
from episodes import EPISODES, YES
from rig import HUBS, NODES, Rig, digest, helper, now

EXPLAINED_PER_EPOCH = 30


def fetch_epoch(rig, hub, number, final):
    """Note the hashes of this hub's copy of an epoch, and keep the bytes under their hash."""
    hashes = {}
    for part in ("record", "calibration"):
        status, data = rig.call(hub, f"/v1/epochs/{number}/{part}", timeout_s=10)
        hashes[part] = digest(data) if status == 200 else None
        if status == 200:
            (rig.folder / "blobs" / hashes[part]).write_bytes(data)
    rig.note("copy", hub=hub, epoch=number, final=final, **hashes)


def watch(rig, hub, stop):
    seen = set()
    while not stop.wait(0.3):
        view = rig.json(hub, "/v1/status", timeout_s=1)[1]
        if epoch := view.get("epoch"):
            number = epoch["number"]
            rig.note(
                "view", hub=hub, epoch=number, digest=epoch["digest"], table=view["table_checksum"]
            )
            if number not in seen:
                seen.add(number)
                fetch_epoch(rig, hub, number, final=False)


def bad_requests(rig):
    asked = {key: rig.labelled[0][key] for key in ("question", "candidates")}
    candidates, few = asked["candidates"], {"questions": rig.labelled[:134]}
    wrong = {"questions": [{**q, "answer": "no candidate"} for q in rig.labelled[:200]]}
    for what, path, body, token, want in [
        ("a wrong token", "answers", asked, "wrong", 401),
        ("a trace by a caller", "answers", {**asked, "trace": True}, rig.profile["token"], 403),
        ("calibration by a caller", "calibrations", {}, rig.profile["token"], 403),
        ("a longer list", "answers", {**asked, "candidates": [*candidates, "more"]}, None, 422),
        ("duplicates", "answers", {**asked, "candidates": candidates[:1] * 2}, None, 422),
        ("a future epoch", "answers", {**asked, "min_epoch": 10**6}, None, 503),
        ("134 questions", "calibrations", few, None, 422),
        ("answers outside the lists", "calibrations", wrong, None, 422),
    ]:
        status, reply = rig.json(HUBS[0], f"/v1/{path}", body, token=token)
        rig.note("expect", what=what, got=status, want=[want], body=reply)


def ask_calibration_questions(rig):
    for labelled in rig.labelled[:40]:
        body = {key: labelled[key] for key in ("question", "candidates")} | {"trace": True}
        answer = rig.json(HUBS[1], "/v1/answers", body)[1]
        rig.note("probe", question=labelled["question"], trace=answer.get("trace"))


def as_entry(answer, epoch_digest):
    """An audit entry made from a trace, so that it outlives the disk of the hub that answered."""
    trace = answer["trace"]
    rows = [trace["support"].get(name) for name in NODES]
    packed = [row and base64.b64encode(struct.pack(f"<{len(row)}H", *row)).decode() for row in rows]
    return {
        "answer_id": answer["answer_id"],
        "time_ms": 0,
        "caller": "admin",
        "epoch": answer["epoch"],
        "epoch_digest": epoch_digest,
        "question_hash": "0" * 64,
        "candidates": trace["candidates"],
        "replies": packed,
        "kept": [trace["candidates"].index(kept["text"]) for kept in answer["answers"]],
    }


def question_replica(rig, hub, epochs):
    for number, answers in sorted(epochs.items()):
        fetch_epoch(rig, hub, number, final=True)
        record = rig.call(hub, f"/v1/epochs/{number}/record")[1]
        for answer in answers[:: len(answers) // EXPLAINED_PER_EPOCH + 1]:
            entry, answer_id = as_entry(answer, digest(record)), answer["answer_id"]
            reply = rig.json(hub, "/v1/explanations", entry)[1]
            texts = [kept["text"] for kept in reply["answers"]] if "answers" in reply else reply
            rig.note("explained", hub=hub, answer_id=answer_id, texts=texts)
        for answer in answers:
            entry, answer_id = as_entry(answer, digest(record)), answer["answer_id"]
            if answer_id.startswith(hub):
                stored = rig.json(hub, f"/v1/answers/{answer_id}")[1]
                keys = ("epoch", "epoch_digest", "candidates", "kept")
                same = all(stored.get(key) == entry[key] for key in keys)
                rig.note("audit", hub=hub, answer_id=answer_id, same=same, code=stored.get("code"))


def question_replicas(rig):
    epochs = {e["report"]["epoch"]: [] for e in rig.events if e.get("acknowledged")}
    for line in (rig.folder / "calls.jsonl").read_bytes().splitlines():
        if answer := msgspec.json.decode(line).get("answer"):
            epochs.setdefault(answer["epoch"], []).extend([answer] if answer.get("trace") else [])
    threads = [threading.Thread(target=question_replica, args=(rig, h, epochs)) for h in HUBS]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def run(rig, seed):
    rig.insert_relays()
    rig.settle(calibrated=False)
    rig.lie("flood", rig.liars)
    rig.calibrate(HUBS[0], YES).join()
    rig.settle()
    rig.note("phase", lie="flood")
    rig.note("liars", names=rig.liars)
    stop = threading.Event()
    for hub in HUBS:
        threading.Thread(target=watch, args=(rig, hub, stop), daemon=True).start()
    load, began = helper("load.py", rig.folder, seed), now()
    try:
        for episode in EPISODES:
            print(f"{now() - began:4.0f} s  {episode.__name__}", flush=True)
            rig.note("episode", name=episode.__name__)
            episode(rig)
            rig.settle()
            time.sleep(1)
    finally:
        load.communicate()
        stop.set()
    print(f"{now() - began:4.0f} s  questioning the replicas", flush=True)
    bad_requests(rig)
    ask_calibration_questions(rig)
    question_replicas(rig)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    folder = Path(sys.argv[1]).resolve()
    (folder / "blobs").mkdir(parents=True)
    cluster = Rig(folder, int(sys.argv[2]))
    try:
        run(cluster, int(sys.argv[2]))
    finally:
        cluster.close()
