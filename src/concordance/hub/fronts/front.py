"""A front's process. It serves the connections that its hub hands over, and ends with the hub."""

import asyncio
import os
import signal
import socket
import sys
from contextlib import suppress
from pathlib import Path

import msgspec

from concordance.hub.fronts.forwarding import Forwarding
from concordance.hub.fronts.relaying import FrontSettings, Ready
from concordance.hub.http.server import Connections
from concordance.hub.http.tls import CERTIFICATE_POLL_S, HttpsCertificate
from concordance.wire.service import run_service, start_logging

_HOST_BYTES = 256
_TAKEN_IN_A_TURN = 16


async def _serve(settings: FrontSettings) -> None:
    loop, forwarding = asyncio.get_running_loop(), Forwarding()
    files = settings.certificate
    certificate = HttpsCertificate(*map(Path, files)) if files else None
    connections = Connections(certificate, forwarding.respond, settings.fronts)
    hand_over = socket.socket(fileno=settings.hand_over)
    hand_over.setblocking(False)

    def take_connections() -> None:
        with suppress(BlockingIOError):
            for _ in range(_TAKEN_IN_A_TURN):
                host, descriptors, _, _ = socket.recv_fds(hand_over, _HOST_BYTES, 1)
                for descriptor in descriptors:
                    connections.take(socket.socket(fileno=descriptor), host.decode())

    relay = forwarding.relay
    await loop.connect_accepted_socket(lambda: relay, socket.socket(fileno=settings.relay))
    # The hub was killed, and its callers must see their connections break.
    relay.ended.add_done_callback(lambda _: os._exit(1))
    loop.add_reader(hand_over, take_connections)
    relay.send(Ready())
    while not forwarding.stopping.is_set():
        with suppress(TimeoutError):
            await asyncio.wait_for(forwarding.stopping.wait(), CERTIFICATE_POLL_S)
        if certificate:
            certificate.refresh()
    loop.remove_reader(hand_over)
    await connections.drain()


if __name__ == "__main__":
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)  # its hub says when to stop
    start_logging()
    run_service(lambda _: _serve(msgspec.json.decode(sys.argv[1], type=FrontSettings)))
