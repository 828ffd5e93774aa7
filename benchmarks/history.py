"""Measures a long audit history: its size, its searches, its backups and its copying.

    python benchmarks/history.py make FOLDER --summaries 25920000
    python benchmarks/history.py measure FOLDER WORKLOAD
    python benchmarks/history.py erase FOLDER

`make` writes the segments of three hubs that together gave 300 answers a second, up to last
midnight. Sets have 17 of 1,003 conditions on average, drawn evenly, which compress worst. There are
2,000 callers, of whom the Nth asks 1/N as much as the first.

`measure` gives that history to a cluster of three hubs, and needs as much disk again, twice.

`erase` times one hub's write of an erasure, among more and more confirmations.
"""

import argparse
import asyncio
import multiprocessing
import os
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

from audit import RATE, made_up_catalogue, traffic

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.hub.audit import parquet
from concordance.hub.audit.blocks import DAY_S, Packer, names_of, summary_of
from concordance.hub.audit.sealing import _SEGMENT_BYTES
from concordance.hub.audit.segments import Segments
from concordance.hub.ledger.standing import CONFIRMATIONS_FOLDER, StandingOrders
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire.api import AuditEntry, CalibrationRequest
from concordance.wire.messages import HIGHEST_VERSION, Order

CALLERS = [f"ehr:clinician-{number}" for number in range(2_000)]
SHARES = list(accumulate(1 / (number + 1) for number in range(len(CALLERS))))
ROUND_TRIP_S = 0.064
COMMAND = [sys.executable, "-P", "-m", "concordance"]


def write_volume(folder, hub, seconds):
    """Returns the time that sealing took."""
    draw, packer = random.Random(f"{hub} {seconds}"), Packer()
    catalogue, places = made_up_catalogue(random.Random(0)).encoded, range(1_003)
    blocks, size_bytes, sealing_s = [], 0, 0.0
    for second in seconds:
        summaries = []
        callers = draw.choices(CALLERS, cum_weights=SHARES, k=RATE // 3)
        for offset_ms, caller in enumerate(callers):
            time_ms = 1000 * second + 10 * offset_ms + draw.randrange(10)
            answer_id = f"hub-{hub}-{time_ms:x}-{draw.getrandbits(64):016x}"
            kept = draw.sample(places, draw.randint(8, 26))
            fields = caller, 7, "", draw.randbytes(32).hex(), [], [], kept
            summaries.append(summary_of(AuditEntry(answer_id, time_ms, *fields), []))
        for block in packer.pack(second // DAY_S, catalogue, summaries):
            blocks.append(block)
            size_bytes += len(block.data)
        if size_bytes >= _SEGMENT_BYTES or second == seconds[-1]:
            began_s = time.process_time()
            Segments(folder).write(*parquet.segment_of(blocks, names_of(catalogue)))
            blocks, size_bytes, sealing_s = [], 0, sealing_s + time.process_time() - began_s
    return sealing_s


def make(options):
    end_s = int(time.time()) // DAY_S * DAY_S
    first_s = end_s - options.summaries // RATE
    days = [range(max(e - DAY_S, first_s), e) for e in range(end_s, first_s, -DAY_S)]
    with ProcessPoolExecutor(3) as pool:
        jobs = [pool.submit(write_volume, options.folder, h, e) for e in days for h in range(3)]
    (held := Segments(options.folder)).look()
    answers, size_bytes = sum(e.answers for e in held), sum(e.size_bytes for e in held)
    sealing_s = sum(job.result() for job in jobs)
    print(
        f"{answers:,} summaries in {len(list(held))} files: {size_bytes / answers:.1f} bytes each"
    )
    print(f"sealing takes {sealing_s / answers * 1e6:.1f} us each")


def relay(target, ports):
    """Passes a loopback port's bytes on, each after half of the round trip."""

    async def carry(reader, writer):
        line = asyncio.Queue(256)

        async def take():
            with suppress(OSError):
                while data := await reader.read(1 << 20):
                    await line.put((time.monotonic() + ROUND_TRIP_S / 2, data))
            await line.put(None)

        taking = asyncio.create_task(take())
        with suppress(OSError):
            while held := await line.get():
                await asyncio.sleep(held[0] - time.monotonic())
                writer.write(held[1])
                await writer.drain()
        taking.cancel()
        writer.close()

    async def join(reader, writer):
        with suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(*target.split(":"))
            await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))
        writer.close()

    async def serve():
        server = await asyncio.start_server(join, "127.0.0.1", 0)
        ports.put(server.sockets[0].getsockname()[1])
        await server.serve_forever()

    asyncio.run(serve())


def set_apart(cluster, far):
    ports = multiprocessing.SimpleQueue()
    for near in (hub for hub in cluster.hubs if hub != far):
        for hub, other in (near, far), (far, near):
            target = cluster.config(other).link_listen
            multiprocessing.Process(target=relay, args=(target, ports), daemon=True).start()
            cluster.route(hub, other, f"127.0.0.1:{ports.get()}")


def timed(label, *arguments):
    began_s = time.monotonic()
    done = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    print(f"{label}: {time.monotonic() - began_s:.1f} s", flush=True)
    return done.stdout


def bytes_in(folder):
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def search(cluster, segments):
    since_ms, until_ms = (1000 * max(e.latest_s for e in segments) + e for e in (-86_399_000, 1000))
    with Client.from_profile(cluster.profile) as client:
        for caller in (CALLERS[each] for each in (1_999, 1_000, 240, 241, 242)):
            began_s, next_ms, found = time.monotonic(), since_ms, []
            while next_ms is not None:
                page = client.audit(caller=caller, since_ms=next_ms, until_ms=until_ms)
                found, next_ms = found + page.answers, page.next_ms
            print(f"{caller}'s day: {len(found):,} answers in {time.monotonic() - began_s:.2f} s")
        for each in found[:: len(found) // 3]:
            began_s = time.monotonic()
            assert client.audit_summary(each.answer_id) == each
            print(f"one answer by its id: {time.monotonic() - began_s:.3f} s", flush=True)


def waits(given):
    times_ms = sorted(1000 * wait_s for _, wait_s in given.values())
    at = (times_ms[int(len(times_ms) * share)] for share in (0.5, 0.99))
    return "{:,} answers, p50 {:.1f} ms, p99 {:.1f} ms".format(len(given), *at)


def wipe(cluster, hub, questions):
    cluster.kill(hub)
    shutil.rmtree(cluster.config(hub).data_dir)
    began_s = time.monotonic()
    cluster.restart(hub, wait=False)
    while not asyncio.run(traffic(cluster, [hub], questions, 1 / RATE)):
        time.sleep(0.1)
    print(f"a wiped replica answers after {time.monotonic() - began_s:.1f} s", flush=True)
    cluster.wait_ready(hub, limit_s=3_600)
    print(f"and has it all after {time.monotonic() - began_s:.1f} s", flush=True)


def restore(cluster, backup, questions):
    cluster.kill(*cluster.hubs)
    for hub in cluster.hubs:
        shutil.rmtree(cluster.config(hub).data_dir)
    began_s, command = time.monotonic(), ["hub", "restore", cluster.config_path("hub-0"), backup]
    with subprocess.Popen([*COMMAND, *command], stdout=subprocess.PIPE, text=True) as restoring:
        assert "You may start the hub" in restoring.stdout.readline()
        cluster.restart(*cluster.hubs, wait=False)
        while not asyncio.run(traffic(cluster, ["hub-0"], questions, 1 / RATE)):
            time.sleep(0.1)
        print(f"from a restore's start to an answer: {time.monotonic() - began_s:.1f} s")
        cluster.stop(*cluster.hubs[1:])  # or they would copy it all, and need as much disk again
        restoring.communicate()
    assert restoring.returncode == 0
    print(f"and to its end: {time.monotonic() - began_s:.1f} s", flush=True)


def measure(options):
    (segments := Segments(options.folder)).look()
    scratch = options.folder.with_name(f"{options.folder.name}-cluster")
    questions = read_questions(options.workload / "heldout.jsonl").questions
    cases = read_questions(options.workload / "calibration.jsonl").questions
    catalogue = list(read_catalogue(options.workload / "catalogue.jsonl"))
    with Cluster.create(scratch, Recipe(options.workload)) as cluster:
        for hub in cluster.hubs:
            cluster.configure(hub, automatic_muting=False)
            folder = cluster.config(hub).audit.folder / "segments"
            shutil.copytree(options.folder, folder, copy_function=os.link)
        set_apart(cluster, "hub-2")
        cluster.up()
        with Client.from_profile(cluster.profile) as client:
            client.calibrate(CalibrationRequest(cases, catalogue=catalogue, force=True))
        search(cluster, segments)
        (backups := scratch / "backups").mkdir()
        for label in "the first backup", "the next":
            print(waits(asyncio.run(traffic(cluster, ["hub-0"], questions, 5))))
            before = bytes_in(backups)
            timed(label, "hub", "backup", cluster.config_path("hub-0"), backups)
            print(f"which wrote {(bytes_in(backups) - before) / 1e6:,.1f} MB", flush=True)
        for _ in range(options.times):
            wipe(cluster, "hub-2", questions)
        for _ in range(options.times):
            restore(cluster, max(backups.glob("*.zip")), questions)
    shutil.rmtree(scratch)


def erase(options):
    def save_ms(keys, order):
        held.merge(dict.fromkeys(keys, order))
        began_s = time.monotonic()
        held.write(*held.unwritten())
        return round(1000 * (time.monotonic() - began_s))

    confirmed = Order(2, '["ehr:clinician-12",{"text":"bronchitis","id":"J20"},true,null,false]')
    for count in 5_000, 50_000, 490_000:
        (folder := options.folder / CONFIRMATIONS_FOLDER).mkdir(parents=True)
        held = StandingOrders(folder)
        keys = [f"confirmed/hub-{n % 3}-{n:011x}-{random.getrandbits(64):x}" for n in range(count)]
        save_ms(keys, confirmed)
        times_ms = [save_ms([e], Order(HIGHEST_VERSION, None)) for e in random.sample(keys, 5)]
        print(f"among {count:,}: {times_ms} ms")
        shutil.rmtree(folder)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["make", "measure", "erase"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("workload", type=Path, nargs="?")
    parser.add_argument("--summaries", type=int, default=RATE * DAY_S)
    parser.add_argument("--times", type=int, default=3)
    options = parser.parse_args()
    {"make": make, "measure": measure, "erase": erase}[options.step](options)
