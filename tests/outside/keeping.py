"""After the load: what the audit summaries and backups have kept."""

import json
import shutil
import sqlite3
import tomllib
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import tomli_w
from rig import HUBS, command, digest

DAMAGES = [
    (pattern, harm)
    for pattern in ("orders.sqlite", "audit/summaries.sqlite", "epochs/calibration-*")
    for harm in ("missing", "damaged")
]


def checksum(conditions):
    if conditions is None:
        return None
    return zlib.crc32("\n".join(each["text"] for each in conditions).encode())


def brief(summary):
    return summary | {field: checksum(summary[field]) for field in ("answers", "not_excluded")}


def list_replica(rig, hub):
    found, since_ms = [], 0
    while since_ms is not None:
        page = rig.json(hub, f"/v1/audit?since_ms={since_ms}")[1]
        found += map(brief, page["answers"])
        since_ms = page["next_ms"]
    rig.note("summaries", source=hub, caller=None, found=found)


def summaries_after_a_prune_and_a_lost_hub(rig):
    traced = next(e for e in rig.events if e["kind"] == "audit")["answer_id"]
    oldest = min(event["epoch"] for event in rig.events if event["kind"] == "copy")
    rig.operate("prune", "--keep", 1)
    lost = traced[:5]
    rig.kill([lost])
    rig.lose_disk(lost)
    rig.start([lost])
    rig.settle()
    for hub in HUBS:
        status = rig.call(hub, f"/v1/epochs/{oldest}/calibration")[0]
        rig.expect(f"a pruned calibration on {hub}", status, [404])
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda hub: list_replica(rig, hub), HUBS))
    rig.kill([lost])
    listed = json.loads(rig.operate("audit", "--caller", "admin", "--json"))
    rig.expect("audit warns of a dead hub", len(listed["unread_hubs"]), [1])
    rig.note("summaries", source="audit", caller="admin", found=list(map(brief, listed["answers"])))
    rig.start([lost])
    rig.settle()
    explained = json.loads(rig.operate("explain", traced, "--json") or "{}")
    rig.expect("explain with no replies", explained.get("matches", "no field"), [None], explained)


def harm_file(path, harm):
    if path.suffix == ".sqlite":  # so that no page is left whole in its log
        database = sqlite3.connect(path)
        database.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        database.close()
    data = path.read_bytes()
    path.unlink()
    if harm == "damaged":
        path.write_bytes(data[: len(data) // 2].ljust(len(data), b"\xa5"))


def backups_of_damaged_disks(rig):
    hub, file = HUBS[0], rig.folder / "kept.zip"
    rig.copy_disk(hub, "sound")
    real, disk = Path(rig.processes[hub]["config"]), rig.folder / "harmed"
    config = tomllib.loads(real.read_text())
    config["data_dir"], config["audit"]["folder"] = str(disk), str(disk / "audit")
    (copy := real.with_name("harmed.toml")).write_text(tomli_w.dumps(config))
    for pattern, harm in [("orders.sqlite", None), *DAMAGES]:
        shutil.copytree(rig.folder / "sound" / hub, disk, ignore=shutil.ignore_patterns("*.audit"))
        for path in list(disk.glob(pattern)) if harm else []:
            harm_file(path, harm)
        before = file.exists() and digest(file.read_bytes())
        new = rig.folder / "harmed.zip" if harm else file
        done = command("hub", "backup", copy, new, check=False)
        rig.note(
            "backup", part=pattern, harm=harm, code=done.returncode, said=done.stdout + done.stderr,
            unchanged=before == digest(file.read_bytes()) and not new.exists(),
            mode=file.stat().st_mode & 0o777,
        )  # fmt: skip
        shutil.rmtree(disk)
    harm_file(file, "damaged")
    done = command("hub", "restore", copy, file, check=False)
    rig.expect("restoring a damaged backup", done.returncode, [1], done.stdout + done.stderr)


AFTER_THE_LOAD = [backups_of_damaged_disks, summaries_after_a_prune_and_a_lost_hub]
