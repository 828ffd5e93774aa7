"""One node misbehaves on its links in every way, while others pause and die, under load.

    python journal/experiments/pump/soak.py WORKLOAD FOLDER

The workload has 7 hospitals, and the budget is 2. Each line has a phase's answers and errors, the
sound nodes' lost links, and the first hub's descriptors and memory.
"""

import asyncio
import json
import multiprocessing
import random
import resource
import socket
import ssl
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import msgspec

from concordance import AsyncClient, __version__
from concordance.lab.cluster.cluster import Cluster
from concordance.lab.cluster.layout import Recipe
from concordance.wire.consortium import split_address
from concordance.wire.frames import frame
from concordance.wire.messages import PROTOCOL, Heartbeat, Hello, Replies
from concordance.wire.tls import Credentials

BAD, SICK, RATE, PHASE_S = "hospital-06", "hospital-05", 100, 6
HELLO = frame(msgspec.msgpack.encode(Hello(PROTOCOL, __version__)))
BEAT = frame(msgspec.msgpack.encode([Heartbeat()]))
PADDED = frame(msgspec.msgpack.encode([Replies(1, True, [bytes(3_000)])]))


def misbehave(how, config, hub):
    context = Credentials(config.tls).client
    while True:
        with suppress(OSError), socket.socket() as line:
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if how == "deaf":
                line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
            line.connect(split_address(hub.link_address))
            incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
            tls = context.wrap_bio(incoming, outgoing)
            while not tls.version():
                with suppress(ssl.SSLWantReadError):
                    tls.do_handshake()
                line.sendall(outgoing.read())
                if not tls.version() and not incoming.write(line.recv(1 << 16)):
                    raise ConnectionResetError

            def sealed(data, tls=tls, outgoing=outgoing):
                tls.write(data)
                return outgoing.read()

            line.sendall(sealed(HELLO))
            if how == "storm":
                line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
                time.sleep(random.choice([0, 0.001, 0.01]))
            while how == "garbage":
                line.sendall(random.choice([bytes, sealed])(random.randbytes(1 << 18)))
            while how == "flood":
                line.sendall(sealed(PADDED * 100))
            while how == "deaf":
                line.sendall(sealed(BEAT))
                time.sleep(0.2)
            while how == "drip":
                for byte in sealed(PADDED + BEAT):
                    line.send(bytes([byte]))
        time.sleep(0.005)


def holdings(pid):
    memory = int(Path(f"/proc/{pid}/statm").read_text().split()[1]) // 256
    return f"{len([*Path(f'/proc/{pid}/fd').iterdir()])} descriptors, {memory} MB"


def lost_links(cluster):
    lines = "".join(cluster.processes[hub].log.read_text() for hub in cluster.hubs).splitlines()
    return sum("connected, version" in e and BAD not in e and SICK not in e for e in lines)


async def phase(cluster, client, cases, name, act=None):
    outcomes, waits_s, epochs, before = Counter(), [], [], lost_links(cluster)

    async def ask(case):
        started_s = time.monotonic()
        try:
            answer = await client.ask(case["question"], case["candidates"])
        except Exception as error:
            outcomes[type(error).__name__] += 1
        else:
            assert len(answer.missing) <= 2
            outcomes["answered"] += 1
            outcomes["without a sound node"] += bool({*answer.missing} - {BAD, SICK})
            epochs.append(answer.epoch)
        waits_s.append(time.monotonic() - started_s)

    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(asyncio.to_thread(act or tuple))
        start_s = time.monotonic()
        for number in range(RATE * PHASE_S):
            await asyncio.sleep(start_s + number / RATE - time.monotonic())
            tasks.create_task(ask(random.choice(cases)))
    waits_s.sort()
    waits = "/".join(f"{1000 * waits_s[int(len(waits_s) * q)]:.0f}" for q in (0.5, 0.99))
    print(
        f"{name:22}{dict(+outcomes)}, {waits} ms, {lost_links(cluster) - before} new links,",
        end=" ",
    )
    print(holdings(cluster.processes["hub-0"].pid), flush=True)


async def main(cluster):
    def pause(name, *spans_s):
        for span_s in spans_s:
            cluster.pause(name)
            time.sleep(span_s)
            cluster.resume(name)
            time.sleep(0.2)

    def crash(name):
        cluster.kill(name)
        cluster.restart(name)

    def stop_and_start():
        started_s = time.monotonic()
        cluster.stop("hub-1")
        print(f"SIGTERM took {time.monotonic() - started_s:.2f} s")
        cluster.restart("hub-1")

    def without_descriptors():
        pid = cluster.processes["hub-0"].pid
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (20, limits[1]))
        time.sleep(3)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)

    plan = [(how, how, None) for how in (None, "garbage", "flood", "storm", "deaf", "drip", None)]
    plan += [
        ("drip, paused hub", "drip", lambda: pause("hub-0", 0.05, 0.15, 0.5, 1, 2.5)),
        ("flood, paused node", "flood", lambda: pause(SICK, 0.05, 0.5, 4.5)),
        ("storm, killed node", "storm", lambda: crash(SICK)),
        ("drip, stopped hub", "drip", stop_and_start),
        ("garbage, killed hub", "garbage", lambda: crash("hub-2")),
        ("storm, no descriptors", "storm", without_descriptors),
        (None, None, None),
    ]
    lines = (cluster.workload / "heldout.jsonl").read_text().splitlines()
    cases, config = [*map(json.loads, lines)], cluster.config(BAD)
    start = multiprocessing.get_context("fork").Process
    async with AsyncClient.from_profile(cluster.profile) as client:
        for name, how, act in plan:
            hubs = config.consortium.hubs if how else ()
            liars = [start(target=misbehave, args=(how, config, hub), daemon=True) for hub in hubs]
            for liar in liars:
                liar.start()
            await phase(cluster, client, cases, name or "calm", act)
            for liar in liars:
                assert liar.is_alive()
                liar.kill()
                liar.join()
    logs = (each.log.read_text() for each in cluster.processes.values())
    print("Tracebacks:", sum(each.count("Traceback") for each in logs))


workload, folder = map(Path, sys.argv[1:])
with Cluster.create(folder, Recipe(workload, budget=2)) as made:
    made.up()
    calibrate = [sys.executable, "-m", "concordance", "calibrate", workload / "calibration.jsonl"]
    subprocess.run([*calibrate, "--force", "--profile", made.profile], check=True)
    made.stop(BAD)
    asyncio.run(main(made))
