"""Times the commands whose cost could grow with a hub's history, and checks what they do.

    concordance synth WORKLOAD --hospitals 10 --documents 2000
    python benchmarks/history.py WORKLOAD audit epochs

`audit` puts an answer behind a month of audit files at 300 answers a second. They are hard links to
one file of real size, so the search reads from memory, and a cold disk would be slower.
`epochs` gives every replica a year of weekly calibrations of 20 MB, and 100 epochs a day.
"""

import argparse
import hashlib
import os
import shutil
import struct
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from concordance import Client
from concordance.epoch.codec import decode_calibration, decode_record, encode_calibration
from concordance.epoch.record import digest
from concordance.epoch.state import Entry, Promise, State, merge
from concordance.epoch.store import Store, calibration_name, record_name
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe

AUDIT_FILES_A_DAY, BLOCKS_A_FILE, BLOCK_BYTES = 440, 1960, 34_200
EPOCHS_A_DAY, CALIBRATION_BYTES = 100, 20_000_000


@contextmanager
def timed(label):
    started_s = time.monotonic()
    yield
    print(f"{label}: {time.monotonic() - started_s:.2f} s", flush=True)


def command(cluster, *arguments, check=True):
    words = [sys.executable, "-m", "concordance", *map(str, arguments)]
    words += [] if arguments[0] == "hub" else ["--profile", str(cluster.profile)]
    done = subprocess.run(words, capture_output=True, text=True, check=False)
    assert not (check and done.returncode), done.stderr
    return done.stdout + done.stderr


def ask(cluster):
    labelled = read_questions(cluster.workload / "heldout.jsonl").questions[0]
    with Client.from_profile(cluster.profile) as client:
        return client.ask(labelled.question, labelled.candidates)


def wait_until(condition, limit_s=600):
    deadline_s = time.monotonic() + limit_s
    while not condition():
        assert time.monotonic() < deadline_s
        time.sleep(0.1)


def audit(cluster, days):
    answer_id = ask(cluster).answer_id
    hub, answered_ms, suffix = answer_id.rsplit("-", 2)
    folder, later_ms = cluster.config(hub).audit.folder, int(answered_ms, 16) + 10_000
    cluster.stop(hub)
    first = min(folder.glob("*.audit"))
    with (model := folder.parent / "model").open("wb") as file:
        file.write(first.read_bytes().partition(b"\n")[0] + b"\n")
        for at_ms in range(later_ms, later_ms + 100 * BLOCKS_A_FILE, 100):
            file.write(struct.pack("<IQQ", BLOCK_BYTES, at_ms, at_ms + 99) + bytes(BLOCK_BYTES))
    for number in range(2, 2 + days * AUDIT_FILES_A_DAY):
        os.link(model, folder / f"{int(first.stem) + number}.audit")
    cluster.restart(hub)
    unknown = f"{hub}-{int(answered_ms, 16) - 60_000:x}-{suffix}"
    for turn in ("first", "second"):
        for label, each, expected in (
            ("oldest", answer_id, "equals"),
            ("unknown", unknown, "no such"),
        ):
            with timed(f"explain, {label} answer, {turn} time"):
                said = command(cluster, "explain", each, check=False)
            if expected not in said:
                print(f"  FAILED: {said.strip()[:200]}")


def write_past(stores, days):
    """Fills the numbers before the next epoch with copies of the first."""
    first, count = stores[0], days * EPOCHS_A_DAY
    record = decode_record(first.read(max(first.names())))
    calibration = decode_calibration(first.read(calibration_name(record.calibration_digest)))
    cutoff = calibration.cutoff * (
        CALIBRATION_BYTES // sum(map(len, encode_calibration(calibration))) + 1
    )

    def write(name, content):
        (first.folder / name).write_bytes(content)
        for store in stores[1:]:
            os.link(first.folder / name, store.folder / name)

    for number in range(record.number + 1, count):
        if number % (7 * EPOCHS_A_DAY) == 2:
            cutoff = cutoff[1:]
            content = b"".join(encode_calibration(replace(calibration, cutoff=cutoff)))
            record = replace(record, calibration_digest=hashlib.sha256(content).digest())
            write(calibration_name(record.calibration_digest), content)
        record = replace(record, number=number, parent=number - 1)
        write(record_name(Entry(number, digest(record))), record.stored)
    for store in stores:
        store.write_state(merge(store.read_state(), State(Promise(count))))
    os.sync()


def epochs(cluster, days):
    configs = [cluster.config(hub) for hub in cluster.hubs]
    stores = [Store(each.data_dir, each.consortium.id) for each in configs]
    hub, store, backup = cluster.hubs[0], stores[0], cluster.directory / "backup.zip"
    cluster.stop(*cluster.hubs)
    write_past(stores, days)
    cluster.restart(*cluster.hubs)
    with timed("calibrate"):
        command(cluster, "calibrate", "--force")
    names, number = store.names(), ask(cluster).epoch
    assert number > days * EPOCHS_A_DAY
    size = sum((store.folder / name).stat().st_size for name in names)
    print(f"{len(names):,} files, {size / 1e6:.0f} MB")

    def start(label):
        with timed(label):
            cluster.restart(hub, wait=False)
            cluster.wait_ready(hub, limit_s=600)
        assert cluster.status(hub).epoch.number == number

    cluster.stop(hub)
    start("start until serving")
    with timed("backup"):
        command(cluster, "hub", "backup", cluster.config_path(hub), backup)
    cluster.stop(hub)
    shutil.rmtree(store.folder)
    with timed("restore"):
        command(cluster, "hub", "restore", cluster.config_path(hub), backup)
    assert store.names() == names and all(map(store.is_sound, names))
    shutil.rmtree(store.folder)
    with timed("start on an empty disk until it holds every epoch"):
        start("start on an empty disk until serving")
        wait_until(lambda: store.names() == names)
    with timed("mute"):
        command(cluster, "mute", cluster.nodes[0])
    with timed("prune until every replica has"):
        command(cluster, "prune", "--keep", 1)
        wait_until(lambda: all(len([*s.folder.glob("calibration-*")]) == 1 for s in stores))
    number = ask(cluster).epoch
    cluster.stop(hub)
    start("start until serving, after pruning")


CASES = {"audit": (audit, 30), "epochs": (epochs, 365)}


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=lambda text: Path(text).resolve())
    parser.add_argument("cases", nargs="+", choices=CASES)
    parser.add_argument("--days", type=int, help="in place of a month or a year")
    options = parser.parse_args()
    for case, days in map(CASES.get, options.cases):
        folder = tempfile.TemporaryDirectory(dir=options.workload.parent)
        with folder, Cluster.create(Path(folder.name) / "c", Recipe(options.workload)) as cluster:
            cluster.up()
            command(cluster, "calibrate", options.workload / "calibration.jsonl", "--force")
            case(cluster, options.days or days)


if __name__ == "__main__":
    main()
