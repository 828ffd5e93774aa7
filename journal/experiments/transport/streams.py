"""The product's frames against gRPC streams: questions for each second of one hub core.

    pip install grpcio
    python journal/experiments/transport/streams.py WORKLOAD

Both use the product's Fanout, tallies and MessagePack messages, with mutual TLS, uvloop and 40 node
processes that dial the hub and reply at once. There is no HTTP and no merge. The hub, with all its
threads, has the first core to itself.
"""

import argparse
import asyncio
import itertools
import math
import os
import socket
import tempfile
import time
from contextlib import suppress
from multiprocessing import get_context
from pathlib import Path

import grpc
import msgspec
import uvloop

from concordance.files.questions import read_questions
from concordance.files.settings import read_settings
from concordance.hub.asking.fanout import Fanout
from concordance.hub.asking.tally import Panel
from concordance.hub.config import HubConfig
from concordance.hub.links.listener import Listener
from concordance.hub.links.nodes import Link, NodeLinks
from concordance.hub.orders import StandingOrders
from concordance.node.config import NodeConfig
from concordance.provision.founding import HUB_CONFIG, found
from concordance.provision.joining import NODE_CONFIG, make_request, sign_request
from concordance.provision.plan import parse_hub
from concordance.wire.channel import WITH_HUB, WITH_NODE
from concordance.wire.dialling import keep_linked
from concordance.wire.messages import Announcement, Question, Questions, Reply, Standing
from concordance.wire.tls import Credentials

NAMES = [f"hospital-{number:02}" for number in range(40)]
FINGERPRINT = "0" * 32
MOST_IN_FLIGHT = 128
RATES_PER_S = (300, 1500, math.inf)
CORES = sorted(os.sched_getaffinity(0))

encode = msgspec.msgpack.Encoder().encode
decode_questions = msgspec.msgpack.Decoder(list[Question]).decode


def replies_to(batch):
    return [
        Reply(question.id, True, bytes(2 * len(question.candidates)))
        for message in batch
        if type(message) is Questions
        for question in decode_questions(message.questions)
    ]


class FrameNode:
    terms = WITH_HUB

    def opened(self, channel):
        channel.send(Standing(None, True, (FINGERPRINT,)))

    def received(self, channel, batch):
        for reply in replies_to(batch):
            channel.send(reply)

    def closed(self, channel):
        pass


async def frame_node(config):
    await keep_linked(config.consortium.hubs[0], Credentials(config.tls), FrameNode())


async def grpc_node(config):
    files = (config.tls.authority, config.tls.key, config.tls.certificate)
    credentials = grpc.ssl_channel_credentials(*(path.read_bytes() for path in files))
    address = config.consortium.hubs[0].link_address
    async with grpc.aio.secure_channel(address, credentials) as channel:
        call = channel.stream_stream("/Hub/Link")(wait_for_ready=True)
        with suppress(grpc.aio.AioRpcError, asyncio.InvalidStateError):
            while (data := await call.read()) is not grpc.aio.EOF:
                await call.write(encode(replies_to(WITH_HUB.decoder.decode(data))))


class Stream:
    """Stands in for a `Channel`. gRPC allows one write at a time on a stream."""

    responsive = True

    def __init__(self):
        self.outbox = asyncio.Queue()
        self.send_now = self.outbox.put_nowait

    def allow(self, replies, support_bytes):
        pass

    async def write(self, context, batched):
        while True:
            messages = [await self.outbox.get()]
            while batched and not self.outbox.empty():
                messages.append(self.outbox.get_nowait())
            await context.write(encode(messages))


async def serve_frames(config, links, batched):
    links.announcement_for = lambda name: Announcement(None, True, FINGERPRINT)
    links.on_standing = lambda link: None
    await Listener(config.link_listen, Credentials(config.tls), lambda peer: links).run()


async def serve_grpc(config, links, batched):
    async def link(requests, context):
        name, stream = context.auth_context()["x509_common_name"][0].decode(), Stream()
        links.by_name[name] = Link(stream, fingerprints=(FINGERPRINT,))
        writing = asyncio.create_task(stream.write(context, batched))
        while (data := await context.read()) is not grpc.aio.EOF:
            links.on_replies(name, WITH_NODE.decoder.decode(data))
        writing.cancel()

    methods = {"Link": grpc.stream_stream_rpc_method_handler(link)}
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("Hub", methods)])
    pair = (config.tls.key.read_bytes(), config.tls.certificate.read_bytes())
    credentials = grpc.ssl_server_credentials([pair], config.tls.authority.read_bytes(), True)
    server.add_secure_port(config.link_listen, credentials)
    await server.start()
    await server.wait_for_termination()


class Unbatched(Fanout):
    def ask(self, *arguments):
        result = super().ask(*arguments)
        self._send_all()
        return result


async def offer(fanout, panel, questions, rate_per_s, seconds):
    """Offers the rate, but holds back at `MOST_IN_FLIGHT`."""
    room, waits_ms = asyncio.Semaphore(MOST_IN_FLIGHT), []
    started_s, cpu_s = time.monotonic(), time.process_time()

    def done(result, sent_s):
        assert result.result().replied == len(NAMES)
        waits_ms.append(1000 * (time.monotonic() - sent_s))
        room.release()

    for number, each in enumerate(itertools.cycle(questions)):
        while (early_s := started_s + number / rate_per_s - time.monotonic()) > 0:
            await asyncio.sleep(max(early_s, 0.001))
        if time.monotonic() > started_s + seconds:
            break
        await room.acquire()
        sent_s = time.monotonic()
        result = fanout.ask(panel, each.question, each.candidates)
        result.add_done_callback(lambda result, sent_s=sent_s: done(result, sent_s))
    for _ in range(MOST_IN_FLIGHT):
        await room.acquire()
    span_s, cpu_s, count = time.monotonic() - started_s, time.process_time() - cpu_s, len(waits_ms)
    return (
        f"offered {rate_per_s:4}: {count / span_s:5.0f}/s, hub {cpu_s / span_s:4.0%} busy, "
        f"{count / cpu_s:5.0f} a core-second, p99 {sorted(waits_ms)[count * 99 // 100]:4.0f} ms"
    )


async def hub(config, transport, batched, options):
    questions = read_questions(options.workload / "calibration.jsonl").questions
    links = NodeLinks(config.consortium, StandingOrders(config.data_dir))
    fanout = (Fanout if batched else Unbatched)(links)
    panel = Panel(1, NAMES, [FINGERPRINT] * len(NAMES), budget=8, deadline_ms=10_000)
    serving = asyncio.create_task(TRANSPORTS[transport][0](config, links, batched))
    while len(fanout.present(panel)) < len(NAMES):
        assert not serving.done(), serving.exception()
        await asyncio.sleep(0.1)
    await offer(fanout, panel, questions, 100, 1)
    for rate_per_s in RATES_PER_S:
        figures = await offer(fanout, panel, questions, rate_per_s, options.seconds)
        print(f"{transport:6} {'batched' if batched else 'plain':7} {figures}", flush=True)
    os._exit(0)  # an orderly shutdown would only add warnings


TRANSPORTS = {"frames": (serve_frames, frame_node), "grpc": (serve_grpc, grpc_node)}


def run_on(cores, function, *arguments):
    os.sched_setaffinity(0, cores)
    uvloop.run(function(*arguments))


def measure(folder, transport, batched, options):
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    authority = found(folder, [parse_hub(f"hub=127.0.0.1,link_listen=127.0.0.1:{port}")])
    config = read_settings(authority.kit("hub") / HUB_CONFIG, HubConfig)
    jobs = [(CORES[:1], hub, config, transport, batched, options)]
    for name in NAMES:
        sign_request(authority, make_request(authority.kit(name), name))
        config = read_settings(authority.kit(name) / NODE_CONFIG, NodeConfig)
        jobs.append((CORES[1:], TRANSPORTS[transport][1], config))
    processes = [get_context("spawn").Process(target=run_on, args=job) for job in jobs]
    for process in processes:
        process.start()
    processes[0].join()
    for process in processes:
        process.kill()
        process.join()


def main():
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--seconds", type=float, default=5)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    for _, batched, transport in itertools.product(range(options.rounds), (0, 1), TRANSPORTS):
        with tempfile.TemporaryDirectory() as folder:
            measure(Path(folder), transport, batched, options)


if __name__ == "__main__":
    main()
