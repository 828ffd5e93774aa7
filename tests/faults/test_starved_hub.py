"""A hub that is short of processor time leaves no caller waiting, on a real process."""

import asyncio
import json
import math
import os
import re
import signal
import subprocess
import sys
from contextlib import contextmanager, suppress
from urllib.parse import urlsplit

import pytest
import uvloop

from concordance.wire.service import raise_descriptor_limit
from tests.clusters import calibrate, labelled

RATE, SECONDS, PATIENCE_S = 500, 10, 5

# A process, since a thread would wait for the callers and then stop the hub for seconds.
RATION = """
import os, signal, sys, time

def excess_s():
    with open(f"/proc/{pid}/schedstat") as file:
        return 20 * int(file.read().split()[0]) / 1e9 - time.monotonic()

pid = int(sys.argv[1])
start_s = excess_s()
print(flush=True)
while True:
    time.sleep(0.002)
    if (owed_s := excess_s() - start_s) > 0:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(min(owed_s, 0.5))
        os.kill(pid, signal.SIGCONT)
        start_s += max(owed_s - 0.5, 0)  # it woke late, and a long stop would be another fault
"""


@contextmanager
def starved(pid):
    """The process gets a twentieth of a core, which takes no core from other tests."""
    with subprocess.Popen([sys.executable, "-c", RATION, str(pid)], stdout=subprocess.PIPE) as each:
        try:
            each.stdout.readline()
            yield
        finally:
            each.kill()
            each.wait()
            os.kill(pid, signal.SIGCONT)


async def replies(cluster, cases, rate_per_s, seconds):
    """Each call's status, or None for no reply in time, and its wait from when it was due.

    Open loop: a caller that finds no idle connection opens one. These callers must cost little,
    or the waits would be their own (journal/bugs/starved-hub-again.md).
    """
    url, idle, now = urlsplit(cluster.urls["hub-0"]), [], asyncio.get_running_loop().time
    head = f"POST /v1/answers HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer {cluster.token}\r\n"
    bodies = [json.dumps({"question": c.question, "candidates": c.candidates}) for c in cases]

    async def ask(body):
        reader, writer = idle.pop() if idle else await asyncio.open_connection(*address)
        reply = b"connection: close"
        try:
            writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n{body}".encode())
            got = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"content-length: (\d+)", got)[1]))
            return int((reply := got).split()[1])
        finally:
            writer.close() if b"connection: close" in reply else idle.append((reader, writer))

    async def timed(body, due_s):
        with suppress(OSError, EOFError):
            async with asyncio.timeout(PATIENCE_S):
                return await ask(body), now() - due_s
        return None, math.inf

    address, calls, start_s = (url.hostname, url.port), [], now()
    for number in range(rate_per_s * seconds):
        if (due_s := start_s + number / rate_per_s) > now():
            await asyncio.sleep(due_s - now())
        calls.append(asyncio.create_task(timed(bodies[number % len(bodies)], due_s)))
    got = await asyncio.gather(*calls)
    for _, writer in idle:
        writer.close()
    return got


@pytest.mark.long
@pytest.mark.large
def test_a_hub_that_is_short_of_cpu_answers_or_refuses_promptly(make_cluster):
    raise_descriptor_limit()
    cluster = make_cluster(hubs=1, deadline_ms=400)
    calibrate(cluster, 300)
    cases = labelled(cluster)
    with starved(cluster.processes["hub-0"].pid):
        got = [status for status, _ in uvloop.run(replies(cluster, cases, RATE, SECONDS))]
    assert set(got) - {None} == {200, 503}
    assert got.count(None) <= 0.005 * len(got)
