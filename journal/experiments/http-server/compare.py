"""Each HTTP server in servers.py: what a question costs, and what each flood does to other callers.

    pip install granian uvicorn psutil
    python compare.py cost|floods|churn [SERVER...]
    python compare.py hub FOLDER     # hub-0 of a calibrated `concordance cluster up FOLDER`

It runs at the commit that added it. Everything is on loopback, and floods come from 127.0.0.2.
During a flood, one caller with a token asks 100 a second on connections that it already has. Two
more open a connection for each of 10 questions a second: one from another address than the
flood's, and one from the same. A question fails if it takes over 2 s.
"""

import asyncio
import json
import multiprocessing
import os
import re
import signal
import socket
import ssl
import struct
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import psutil
import uvloop

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parents[2]))

from servers import SERVERS  # noqa: E402

from tests.hub.http_stage import write_certificate  # noqa: E402

FLOOD_S = 8
FLOODER = "127.0.0.2"
LIVE = b"GET /health/live HTTP/1.1\r\nHost: hub\r\n\r\n"
UPGRADE = b"Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAEAAEAA\r\n"
CLIENT_TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
CLIENT_TLS.check_hostname, CLIENT_TLS.verify_mode = False, ssl.CERT_NONE


def question(token="ward", body=b" " * 1500, more=b""):
    return (
        b"POST /v1/answers HTTP/1.1\r\nHost: hub\r\nAuthorization: Bearer %s\r\nAccept: */*\r\n"
        b"User-Agent: compare\r\nContent-Type: application/json\r\n%sContent-Length: %d\r\n\r\n%s"
    ) % (token.encode(), more, len(body), body)


async def connect(port, tls, source="127.0.0.1"):
    raw = socket.socket()
    try:
        raw.setblocking(False)
        raw.setsockopt(socket.IPPROTO_IP, 24, 1)  # IP_BIND_ADDRESS_NO_PORT
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        raw.bind((source, 0))
        await asyncio.get_running_loop().sock_connect(raw, ("127.0.0.1", port))
    except BaseException:
        raw.close()
        raise
    secure = {"ssl": CLIENT_TLS, "server_hostname": "hub"} if tls else {}
    return await asyncio.open_connection(sock=raw, **secure)


async def ask(stream, data):
    reader, writer = stream
    writer.write(data)
    head = await reader.readuntil(b"\r\n\r\n")
    await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
    return int(head[9:12])


async def many(count, port, tls, behave):
    """Each connection comes back when it ends."""

    async def one():
        while True:
            with suppress(OSError, EOFError, RuntimeError):
                reader, writer = await connect(port, tls, FLOODER)
                try:
                    await behave(reader, writer)
                finally:
                    writer.transport.abort()
            await asyncio.sleep(0)

    await asyncio.gather(*(one() for _ in range(count)))


async def stall(data, reader, writer):
    writer.write(data)
    while await reader.read(1 << 16):
        pass


def stalling(data):
    return partial(stall, data)


async def pipelining_deaf(reader, writer):
    writer.write(LIVE * (50_000_000 // len(LIVE)))
    await asyncio.sleep(600)


async def pipelining(reader, writer):
    while True:
        writer.write(LIVE * 1000)
        left = 1000 * 400
        while left > 0:
            left -= len(await reader.readexactly(40_000))


def client_hello():
    outgoing = ssl.MemoryBIO()
    with suppress(ssl.SSLWantReadError):
        CLIENT_TLS.wrap_bio(ssl.MemoryBIO(), outgoing).do_handshake()
    return outgoing.read()


async def handshaking(reader, writer, hello=client_hello()):  # noqa: B008
    writer.write(hello)
    await reader.read(1)


async def resetting(reader, writer):
    pass


BIG = bytes(1_000_000)
HEADERS = b"".join(b"X-%d: %s\r\n" % (n, b"x" * 7000) for n in range(8))
# Whether the server has TLS, whether the flood does, processes, connections in each, behaviour.
FLOODS = {
    "none": (True, True, 0, 0, None),
    "50 MB pipelined, unread": (False, False, 1, 1, pipelining_deaf),
    "200 pipelining": (False, False, 2, 100, pipelining),
    "6,000 stalled heads": (False, False, 2, 3000, stalling(LIVE[:-2] + HEADERS)),
    "1,500 stalled bodies": (False, False, 2, 750, stalling(question("none", BIG)[:-1])),
    "the same, another token": (False, False, 2, 750, stalling(question("other", BIG)[:-1])),
    "21,000 idle": (True, False, 3, 7000, stalling(b"")),
    "connect and reset": (False, False, 3, 100, resetting),
    "handshakes": (True, False, 2, 1000, handshaking),
}


@contextmanager
def started(name, tls):
    with tempfile.TemporaryDirectory() as folder, socket.create_server(("127.0.0.1", 0)) as marker:
        port, files = marker.getsockname()[1], write_certificate(Path(folder)) if tls else ()
        marker.close()
        command = [sys.executable, HERE / "servers.py", name, str(port), *files]
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        with subprocess.Popen(command, cwd=HERE, start_new_session=True, **quiet) as server:
            try:
                for _ in range(300):
                    time.sleep(0.1)
                    with suppress(OSError), socket.create_connection(("127.0.0.1", port)):
                        break
                time.sleep(1)
                main = psutil.Process(server.pid)
                yield port, [main, *main.children(recursive=True)]
            finally:
                os.killpg(server.pid, signal.SIGKILL)


def cpu_s(processes):
    return sum(sum(each.cpu_times()[:2]) for each in processes)


async def open_loop(rate_per_s, seconds, call):
    """The waits, with None for each failure."""

    async def timed(due_s):
        with suppress(OSError, EOFError, RuntimeError):
            async with asyncio.timeout(2):
                if await call() == 200:
                    return time.monotonic() - due_s
        return None

    start_s, tasks = time.monotonic(), []
    for number in range(int(rate_per_s * seconds)):
        due_s = start_s + number / rate_per_s
        await asyncio.sleep(due_s - time.monotonic())
        tasks.append(asyncio.create_task(timed(due_s)))
    return await asyncio.gather(*tasks)


def on_new_connection(port, tls, source, data):
    async def call():
        stream = await connect(port, tls, source)
        try:
            return await ask(stream, data)
        finally:
            stream[1].transport.abort()

    return call


def summary(waits):
    done = sorted(wait for wait in waits if wait is not None)
    p99 = f"{1000 * done[int(0.99 * len(done))]:.0f} ms" if done else "-"
    return f"{len(done) / len(waits):.0%}, {p99}"


def flood_process(count, port, tls, behave):
    uvloop.run(many(count, port, tls, behave))


async def suffer(port, processes, flood, data):
    tls, flood_tls, workers, count, behave = flood
    pool = asyncio.Queue()
    for _ in range(16):
        pool.put_nowait(stream := await connect(port, tls))
        await ask(stream, data)

    async def on_kept_connection():
        stream = await pool.get()
        return await asyncio.shield(ask_and_return(stream))

    async def ask_and_return(stream):
        with suppress(OSError, EOFError):
            status = await ask(stream, data)
            pool.put_nowait(stream)
            return status

    peaks = [0, 0]

    def sample():
        peaks[0] = max(peaks[0], sum(each.memory_info().rss for each in processes))
        peaks[1] = max(peaks[1], sum(each.num_fds() for each in processes))

    async def watch():
        while True:
            await asyncio.to_thread(sample)
            await asyncio.sleep(0.5)

    spawn = multiprocessing.get_context("spawn")
    arguments = [count, port, flood_tls, behave]
    flooders = [spawn.Process(target=flood_process, args=arguments) for _ in range(workers)]
    watching = asyncio.create_task(watch())
    try:
        for each in flooders:
            await asyncio.to_thread(each.start)
        await asyncio.sleep(1)
        outcomes = await asyncio.gather(
            open_loop(100, FLOOD_S, on_kept_connection),
            open_loop(10, FLOOD_S, on_new_connection(port, tls, "127.0.0.1", data)),
            open_loop(10, FLOOD_S, on_new_connection(port, tls, FLOODER, data)),
        )
    finally:
        for each in flooders:
            each.kill()
        watching.cancel()
    return " | ".join([f"{peaks[0] >> 20} MB", f"{peaks[1]}", *map(summary, outcomes)])


def floods(name):
    for label, flood in FLOODS.items():
        if re.search(os.environ.get("ONLY", ""), label):
            with started(name, flood[0]) as (port, processes):
                row = uvloop.run(suffer(port, processes, flood, question()))
            print(f"| {label} | {name} | {row} |", flush=True)


def hub(folder):
    """The floods that need no TLS, against a real hub."""
    profile = tomllib.loads(Path(folder, "client.toml").read_text())
    entry = json.loads(Path(folder, "processes.json").read_text())["hub-0"]
    port, processes = int(entry["url"].rpartition(":")[2]), [psutil.Process(entry["pid"])]
    data = question(profile["token"], b'{"question": "fever and rash", "candidates": ["a", "b"]}')
    other = stalling(question(profile["admin_token"], BIG)[:-1])
    for label, (_, _, workers, count, behave) in FLOODS.items():
        if label != "handshakes":
            flood = False, False, workers, count, other if "token" in label else behave
            print(f"| {label} | {uvloop.run(suffer(port, processes, flood, data))} |", flush=True)


def cost(name):
    async def run(port, tls, processes):
        streams, data = [await connect(port, tls) for _ in range(64)], question()

        async def caller(stream):
            for _ in range(800):
                assert (status := await ask(stream, data)) == 200, status

        before_s = cpu_s(processes)
        await asyncio.gather(*map(caller, streams))
        spent_s, before_s = cpu_s(processes) - before_s, cpu_s(processes)
        for _ in range(100):
            call = on_new_connection(port, tls, "127.0.0.1", data)
            await asyncio.gather(*(call() for _ in range(10)))
        new_us = (cpu_s(processes) - before_s) * 1000
        upgraded = await ask(streams[0], question(more=UPGRADE))
        return f"{spent_s / 64 / 800 * 1e6:.0f} µs, {new_us:.0f} µs if new, h2c {upgraded}"

    for tls in (False, True):
        with started(name, tls) as (port, processes):
            print(
                name, "TLS" if tls else "plain", uvloop.run(run(port, tls, processes)), flush=True
            )


def churn_process(port, rate_per_s):
    call = on_new_connection(port, True, "127.0.0.1", question())
    return uvloop.run(open_loop(rate_per_s, FLOOD_S, call))


def churn(name):
    """Callers with a token that open an HTTPS connection for each question."""
    for rate_per_s in (900, 3000):
        with started(name, True) as (port, _), multiprocessing.Pool(8) as pool:
            parts = pool.starmap(churn_process, [(port, rate_per_s / 8)] * 8)
        waits = [wait for part in parts for wait in part]
        print(f"{name}, {rate_per_s} a second: {summary(waits)}", flush=True)


if __name__ == "__main__":
    for server_name in sys.argv[2:] or SERVERS:
        {"hub": hub, "cost": cost, "floods": floods, "churn": churn}[sys.argv[1]](server_name)
