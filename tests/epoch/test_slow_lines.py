"""A blob crosses a line of any speed once, and a broken transfer goes on where it stopped."""

import asyncio
import hashlib
import random
from types import SimpleNamespace

import msgspec
import pytest

from concordance.durable import make_folder
from concordance.epoch.store import Store, calibration_name
from concordance.hub.consensus.blobs import Blobs, Piece, Pull
from concordance.hub.waiting import Changes
from tests.epoch.clock import SimulatedLoop

DATA = random.Random(0).randbytes(5_000_000)
NAME = calibration_name(hashlib.sha256(DATA).digest())


class End:
    """A replica's blobs, and its line out. As on a link, one turn's messages arrive together."""

    def __init__(self, folder, line):
        self.store, self.line, self.turn, self.free_s = Store(folder, "test"), line, [], 0
        make_folder(self.store.folder)
        self.blobs = Blobs(self.store, self, Changes())

    def is_connected(self, peer):
        return self.line.is_up

    def send(self, peer, payload):
        if not self.turn:
            asyncio.get_running_loop().call_soon(self.flush)
        self.turn.append(payload)

    def flush(self):
        loop, frame, self.turn = asyncio.get_running_loop(), self.turn, []
        self.line.carried += (size := sum(map(len, frame)))
        self.free_s = max(self.free_s, loop.time()) + size / self.line.rate
        self.line.longest_s = max(self.line.longest_s, self.free_s - loop.time())
        loop.call_at(self.free_s + 0.02, self.deliver, frame)

    def deliver(self, frame):
        for payload in frame if self.line.is_up else ():
            self.far.blobs.received("other", msgspec.msgpack.decode(payload, type=Pull | Piece))


def run(folder, rate, story):
    async def main():
        line = SimpleNamespace(rate=rate, is_up=True, carried=0, longest_s=0)
        full, empty = End(folder / "full", line), End(folder / "empty", line)
        full.far, empty.far = empty, full
        await full.blobs.write(NAME, [DATA])
        supplying = asyncio.create_task(full.blobs.supply())
        await story(line, empty)
        supplying.cancel()
        assert empty.store.read(NAME) == DATA
        return line

    with asyncio.Runner(loop_factory=lambda: SimulatedLoop(random.Random(0))) as runner:
        return runner.run(main())


@pytest.mark.parametrize("rate", [30_000, 375_000, 10_000_000])
def test_a_calibration_crosses_once_and_holds_up_nothing_else_for_long(tmp_path, rate):
    async def story(line, empty):
        assert await empty.blobs.fetch(NAME, ["other"])

    line = run(tmp_path, rate, story)
    assert line.carried < 1.02 * len(DATA)
    assert line.longest_s < max(0.6, 140_000 / rate)


def test_a_broken_transfer_resumes(tmp_path):
    async def story(line, empty):
        asyncio.get_running_loop().call_later(4, setattr, line, "is_up", False)
        assert not await empty.blobs.fetch(NAME, ["other"])
        line.is_up = True
        assert await empty.blobs.fetch(NAME, ["other"])

    assert run(tmp_path, 1_000_000, story).carried < 1.15 * len(DATA)
