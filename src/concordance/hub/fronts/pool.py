"""Starts a hub's fronts once it is busy, and hands its callers' connections to them.

The hub keeps the listening socket, and every decision: tokens, admission, epochs, the nodes' links
and the audit record. A front can therefore give no answer that the hub would not, and none at all
while the hub is paused. A quiet hub serves its callers itself, which costs less.
"""

import asyncio
import logging
import socket
import subprocess
import sys
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from concordance.hub.answering.reading import RequestReader
from concordance.hub.fronts.relaying import FrontSettings, Stop
from concordance.hub.fronts.serving import Serving
from concordance.hub.http.server import DRAIN_S, Server
from concordance.merge.workers import usable_cores

log = logging.getLogger(__name__)

BUSY_PER_S = 1_500  # questions
_QUIET_AFTER_S = 30.0
_FEWEST_CORES = 4
_MOST_FRONTS = 4
_LOOK_S = 0.25
_MOVED_IN_A_LOOK = 100  # connections, each of which costs its caller a new handshake
_RESTART_S = 2.0


def usual_count() -> int:
    """How many fronts suit the cores that this process may use."""
    cores = usable_cores()
    return min(cores // 2, _MOST_FRONTS) if cores >= _FEWEST_CORES else 0


class Fronts:
    """Runs a server with fronts. With a `count` they always serve, and with None only under load.

    `admitted` gives the number of questions so far, and `reader` the active epoch's.
    """

    def __init__(
        self,
        server: Server,
        certificate: tuple[Path, Path] | None,
        count: int | None,
        admitted: Callable[[], int],
        count_shed: Callable[[int], None],
        reader: Callable[[], RequestReader | None] = lambda: None,
    ) -> None:
        self._server = server
        self._certificate = certificate and (str(certificate[0]), str(certificate[1]))
        self._count = usual_count() if count is None else count
        self._admitted = admitted
        self._count_shed = count_shed
        self._reader = reader
        self._wanted_until_s = -float("inf") if count is None else float("inf")
        self._wanted = asyncio.Event()  # stays set once they have been
        self._running: deque[tuple[Serving, socket.socket]] = deque()

    async def serve_until(self, stopping: asyncio.Event) -> None:
        """Then finish the requests in progress, in the fronts too."""
        async with asyncio.TaskGroup() as tasks:
            keepers = [tasks.create_task(self._keep_one(stopping)) for _ in range(self._count)]
            following = [tasks.create_task(self._follow_load())] if keepers else []
            tasks.create_task(self._server.serve_until(stopping, self._hand_over))
            await stopping.wait()
            self._wanted.set()
            for serving, _ in self._running:
                serving.relay.send(Stop())
            if keepers:
                await asyncio.wait(keepers, timeout=DRAIN_S + 1)
            for task in keepers + following:
                task.cancel()

    def _are_in_use(self) -> bool:
        is_wanted = time.monotonic() < self._wanted_until_s
        return is_wanted and any(serving.is_ready for serving, _ in self._running)

    def _hand_over(self, accepted: socket.socket, host: str) -> bool:
        """Fronts take turns. If one is starting or behind, the hub serves that caller itself."""
        if not self._are_in_use():
            return False
        self._running.rotate()
        serving, hand_over = self._running[0]
        with suppress(OSError):
            if serving.is_ready:
                socket.send_fds(hand_over, [host.encode()], [accepted.fileno()])
                accepted.close()
                return True
        return False

    async def _follow_load(self) -> None:
        while True:
            before, since_s = self._admitted(), time.monotonic()
            if since_s < self._wanted_until_s:
                self._wanted.set()
            await asyncio.sleep(_LOOK_S)
            now_s = time.monotonic()
            if self._admitted() - before >= BUSY_PER_S * (now_s - since_s):
                self._wanted_until_s = max(self._wanted_until_s, now_s + _QUIET_AFTER_S)
            for serving, _ in self._running:
                serving.use(self._reader())
            if self._are_in_use():
                self._server.connections.thin_out(_MOVED_IN_A_LOOK)

    async def _keep_one(self, stopping: asyncio.Event) -> None:
        await self._wanted.wait()
        while not stopping.is_set():
            try:
                ending = f"ended with status {await self._run_one(stopping)}"
            except OSError as error:
                ending = f"could not start: {error}"
            if not stopping.is_set():
                log.error("a front process %s", ending)
                with suppress(TimeoutError):
                    await asyncio.wait_for(stopping.wait(), _RESTART_S)

    async def _run_one(self, stopping: asyncio.Event) -> int:
        serving = Serving(self._server.application, self._count_shed)
        process, relay, hand_over = await asyncio.to_thread(self._start)
        try:
            await asyncio.get_running_loop().connect_accepted_socket(lambda: serving.relay, relay)
            if not stopping.is_set():
                self._running.append((serving, hand_over))
                await serving.relay.ended
                self._running.remove((serving, hand_over))
        finally:
            hand_over.close()
            process.kill()
            status = await asyncio.to_thread(process.wait)
        await serving.finish()
        return status

    def _start(self) -> tuple[subprocess.Popen[bytes], socket.socket, socket.socket]:
        """The event loop's own way to start a process copies the hub's memory map, and stalls."""
        relay, its_relay = socket.socketpair()
        hand_over, its_hand_over = socket.socketpair(type=socket.SOCK_DGRAM)
        hand_over.setblocking(False)
        with its_relay, its_hand_over:
            descriptors = its_relay.fileno(), its_hand_over.fileno()
            settings = msgspec.json.encode(
                FrontSettings(*descriptors, self._count, self._certificate)
            )
            command = [sys.executable, "-P", "-m", f"{__package__}.front", settings.decode()]
            process = subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=descriptors)
        return process, relay, hand_over
