"""A node whose links share 500 kbit/s gets a large catalogue, and loses no link over it."""

import asyncio
import threading
import time
from contextlib import contextmanager, suppress
from functools import partial

import pytest

from concordance import Client
from concordance.files.catalogue import read_catalogue
from concordance.wire.api import CalibrationRequest, LabelledQuestion
from concordance.wire.catalogue import Condition
from concordance.wire.consortium import split_address
from tests.clusters import eventually, labelled, node_status

BYTES_PER_S = 500_000 / 8
PACKET_BYTES = 1400


@contextmanager
def thin_line(cluster, node):
    """From the node's next start."""
    free_s, loop = {"up": 0.0, "down": 0.0}, asyncio.new_event_loop()
    routed, done = threading.Event(), asyncio.Event()

    async def pump(reader, writer, way):
        try:
            while not writer.is_closing() and (data := await reader.read(PACKET_BYTES)):
                free_s[way] = max(free_s[way], time.monotonic()) + len(data) / BYTES_PER_S
                await asyncio.sleep(free_s[way] - time.monotonic())
                writer.write(data)
        finally:
            writer.close()

    async def relay(address, reader, writer):
        with suppress(OSError, asyncio.CancelledError):
            far_reader, far_writer = await asyncio.open_connection(*split_address(address))
            await asyncio.gather(pump(reader, far_writer, "up"), pump(far_reader, writer, "down"))

    async def serve():
        servers = []
        for hub in cluster.config(node).consortium.hubs:
            server = await asyncio.start_server(partial(relay, hub.link_address), "127.0.0.1", 0)
            cluster.route(node, hub.name, f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
            servers.append(server)
        routed.set()
        await done.wait()
        for server in servers:
            server.close()

    def run():
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(serve())

    thread = threading.Thread(target=run)
    thread.start()
    try:
        assert routed.wait(30)
        yield
    finally:
        loop.call_soon_threadsafe(done.set)
        thread.join()


@pytest.mark.long
def test_a_node_on_a_thin_line_counts_again_after_a_restart(make_cluster):
    cluster = make_cluster()
    node, log = cluster.nodes[0], cluster.processes[cluster.nodes[0]].log
    tail = [Condition(text=f"uncommon syndrome q{n}", id=f"T{n}") for n in range(9_000)]
    request = CalibrationRequest(
        [LabelledQuestion(e.question, e.answer) for e in labelled(cluster, "calibration")[:200]],
        catalogue=[*read_catalogue(cluster.workload / "catalogue.jsonl"), *tail],
        force=True,
    )
    with Client.from_profile(cluster.profile) as client:
        client.calibrate(request)
    with thin_line(cluster, node):
        links = log.read_text().count("linked to hub")
        cluster.restart(node, wait=False)
        eventually(lambda: node_status(cluster, node).missing)
        began_s = time.monotonic()
        eventually(lambda: not node_status(cluster, node).missing, limit_s=90)
        print(f"back after {time.monotonic() - began_s:.1f} s")
        assert log.read_text().count("linked to hub") == links + len(cluster.hubs)
