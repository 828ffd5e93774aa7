"""Measures what the audit record's summaries cost, and what a lost hub takes with it.

    python benchmarks/audit.py disk
    python benchmarks/audit.py live WORKLOAD

`disk` stores ten minutes of made-up answers at 300 a second, as three hubs would give them.
`live` asks a cluster of three hubs 300 questions a second in an open epoch. It then kills and wipes
the hub that answers, several times, and counts the answers that no replica has.
"""

import argparse
import asyncio
import os
import random
import shutil
import statistics
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from concordance import AsyncClient, Client, ConcordanceError
from concordance.client.profile import read_profile
from concordance.files.catalogue import read_catalogue
from concordance.files.questions import read_questions
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire.api import AuditEntry, CalibrationRequest
from concordance.wire.catalogue import Catalogue, Condition

RATE, SECONDS, START_MS = 300, 600, 1_800_000_000_000
CASES = {"8 of 1,003": (8, 0), "100 of 1,003": (100, 0), "all 1,003": (8, 995), "8 of a list": None}


def made_up_catalogue(draw):
    words = ["".join(draw.choices("abcdefghilmnoprstu", k=8)) for _ in range(600)]
    return Catalogue(Condition(" ".join(draw.sample(words, 3)), f"C{n}") for n in range(1_003))


def made_up_tenths(draw, catalogue, case):
    """Yields a hub's number, and the entries of a tenth of a second at that hub."""
    for tenth in range(SECONDS * 10):
        for hub in range(3):
            entries = []
            for offset_ms in sorted(draw.choices(range(100), k=RATE // 30)):
                time_ms = START_MS + 100 * tenth + offset_ms
                listed = [] if case else draw.sample(catalogue.texts, 50)
                kept = draw.sample(range(len(listed or catalogue)), case[0] if case else 8)
                kept += sorted(set(range(1_003)) - set(kept)) if case and case[1] else []
                answer_id = f"hub-{hub}-{time_ms:x}-{draw.getrandbits(40):010x}"
                caller, question_hash = f"ward-{draw.randrange(40)}", draw.randbytes(32).hex()
                fields = caller, 7, "", question_hash, listed, [], kept
                entries.append(AuditEntry(answer_id, time_ms, *fields))
            yield hub, entries


def disk(folder, options):
    from concordance.hub.audit.blocks import Packer, summary_of
    from concordance.hub.audit.store import SummaryStore

    for number, (label, case) in enumerate(CASES.items()):
        draw, packers, blocks = random.Random(0), [Packer() for _ in range(3)], []
        catalogue, path_s, packing_s = made_up_catalogue(draw), 0.0, 0.0
        for hub, entries in made_up_tenths(draw, catalogue, case):
            started_s = time.thread_time()
            summaries = [summary_of(entry, []) for entry in entries]
            path_s += (made_s := time.thread_time()) - started_s
            blocks += packers[hub].pack(0, catalogue.encoded if case else b"", summaries)
            packing_s += time.thread_time() - made_s
        store, count = SummaryStore(folder / str(number), folder), RATE * SECONDS
        store.add(blocks)
        store.close()
        each, started_s, since_ms = store.path.stat().st_size / count, time.thread_time(), 0
        while since_ms is not None:
            since_ms = store.search(since_ms, 2 * START_MS, "nobody").next_ms
        print(
            f"{label}: {each:.0f} bytes an answer, {each * RATE * 86_400 / 1e9:.1f} GB a day; "
            f"{path_s / count * 1e6:.1f} us on its path, {packing_s / count * 1e6:.1f} us after; "
            f"{count / (time.thread_time() - started_s):,.0f} searched a second"
        )


async def traffic(cluster, hubs, questions, seconds, then=lambda: None):
    """Asks at a steady rate. Returns each answer's id, with when it came and how long it took."""
    profile = replace(read_profile(cluster.profile), hubs=[cluster.urls[hub] for hub in hubs])
    given, started_s = {}, time.monotonic()

    async def ask(question):
        sent_s = time.monotonic()
        with suppress(ConcordanceError):
            answer = await client.ask(question)
            given[answer.answer_id] = time.monotonic(), time.monotonic() - sent_s

    async with AsyncClient(profile) as client, asyncio.TaskGroup() as tasks:
        for number in range(int(seconds * RATE)):
            await asyncio.sleep(started_s + number / RATE - time.monotonic())
            tasks.create_task(ask(questions[number % len(questions)].question))
        then()
    return given


def hubs_cpu_s(cluster):
    stats = [Path(f"/proc/{cluster.processes[hub].pid}/stat").read_text() for hub in cluster.hubs]
    ticks = sum(int(field) for each in stats for field in each.rpartition(")")[2].split()[11:13])
    return ticks / os.sysconf("SC_CLK_TCK")


def live(folder, options):
    workload = options.workload
    questions = read_questions(workload / "heldout.jsonl").questions
    with Cluster.create(folder / "cluster", Recipe(workload)) as cluster:
        for hub in cluster.hubs:
            cluster.configure(hub, automatic_muting=False)
        cluster.up()
        cases = read_questions(workload / "calibration.jsonl").questions
        catalogue = list(read_catalogue(workload / "catalogue.jsonl"))
        with Client.from_profile(cluster.profile) as client:
            client.calibrate(CalibrationRequest(cases, catalogue=catalogue, force=True))
        asyncio.run(traffic(cluster, ["hub-0"], questions, 3))
        before_s = hubs_cpu_s(cluster)
        given = asyncio.run(traffic(cluster, ["hub-0"], questions, 30))
        cuts = statistics.quantiles([1000 * wait_s for _, wait_s in given.values()], n=100)
        cores = (hubs_cpu_s(cluster) - before_s) / 30
        print(
            f"{len(given)} answers, p50 {cuts[49]:.1f} ms, p99 {cuts[98]:.1f} ms, {cores:.3f} cores"
        )
        for _ in range(options.wipes):
            seconds = random.uniform(2, 3)
            given = asyncio.run(
                traffic(cluster, ["hub-0"], questions, seconds, lambda: cluster.kill("hub-0"))
            )
            shutil.rmtree(cluster.processes["hub-0"].data_dir)
            cluster.restart("hub-0")
            with Client.from_profile(cluster.profile) as client:
                since_ms, held = int(min(given).split("-")[-2], 16), set()
                while since_ms is not None:
                    page = client.audit(since_ms=since_ms)
                    held, since_ms = held | {each.answer_id for each in page.answers}, page.next_ms
            lost = [came_s for each, (came_s, _) in given.items() if each not in held]
            last_s = max(came_s for came_s, _ in given.values())
            span_ms = 1000 * (last_s - min(lost, default=last_s))
            print(f"wiped: lost {len(lost)} of {len(given)}, from the last {span_ms:.0f} ms")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=["disk", "live"])
    parser.add_argument("workload", type=Path, nargs="?")
    parser.add_argument("--wipes", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        {"disk": disk, "live": live}[options.case](Path(scratch), options)
