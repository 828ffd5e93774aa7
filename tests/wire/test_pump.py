"""The pump's thread, against plain sockets at the far end."""

import asyncio
import select
import socket
import time
from contextlib import ExitStack, suppress
from random import Random

import pytest
import uvloop

from concordance.wire import _pump
from concordance.wire.pump import Pump
from concordance.wire.stream import Listener
from tests.hub.benches import until


class Peer:
    def __init__(self, pump):
        near, self.far = socket.socketpair()
        near.setblocking(False)
        self.descriptor = near.fileno()
        self.far.setblocking(False)
        self.heard, self.got, self.endings, self.has_hung_up = bytearray(), bytearray(), 0, False
        self.hear = self.heard.extend
        self.line = pump.line_on(near, Listener(lambda data: self.hear(data), self.end))

    def end(self):
        self.endings += 1
        self.line.close()

    def read(self):
        with suppress(BlockingIOError):
            with suppress(ConnectionResetError):
                while more := self.far.recv(1 << 20):
                    self.got += more
            self.has_hung_up = True
        return self.got


async def turn_of(pump):
    pump.when_read((done := asyncio.Event()).set)
    await asyncio.wait_for(done.wait(), 30)


def run(test):
    async def main(stack):
        def connect():
            stack.enter_context((peer := Peer(pump)).far)
            return peer

        with Pump() as pump:
            await test(pump, connect)

    with ExitStack() as stack:
        uvloop.run(main(stack))


def test_p1_a_turn_ends_only_once_all_has_left_and_all_that_had_come_is_heard():
    async def test(pump, connect):
        peers, seen = [connect() for _ in range(40)], []
        for count in range(1, 101):
            for peer in peers:
                peer.line.send(b"?")
            pump.when_sent(lambda: seen.append({len(peer.read()) for peer in peers}))
            await turn_of(pump)
            assert seen.pop() == {count}
            for peer in peers[1:]:
                peer.far.send(b"!")
            await turn_of(pump)
            assert {len(peer.heard) for peer in peers[1:]} == {count}

    run(test)


def test_a_peer_that_falls_silent_keeps_nobody_from_being_heard():
    async def test(pump, connect):
        peers = silent, sound = connect(), connect()
        silent.far.send(b"hello")
        await until(lambda: silent.heard)
        for peer in peers:
            peer.line.send(b"?")
        await until(silent.read)
        sound.far.send(b"!")
        await until(lambda: sound.heard)

    run(test)


def test_p2_a_flood_stays_in_its_socket_while_the_loop_is_busy_and_none_of_it_is_lost():
    async def test(pump, connect):
        flood, sound, sent = connect(), connect(), 0
        await turn_of(pump)
        flood.far.settimeout(0.5)
        with pytest.raises(TimeoutError):
            while sent < 16 << 20:
                sent += flood.far.send(bytes(1 << 16))
        sound.far.send(b"!")
        await until(lambda: len(flood.heard) == sent and sound.heard)

    run(test)


def wait_for_the_thread(peer):
    """Keeps the loop busy until all that the peer has sent has left its socket."""
    (waiting := select.poll()).register(peer.descriptor, select.POLLIN)
    until_s = time.monotonic() + 30
    while waiting.poll(0):
        assert time.monotonic() < until_s
        time.sleep(0.0001)


def test_p6_peers_that_send_a_byte_at_a_time_cost_a_busy_loop_no_read_for_each():
    async def test(pump, connect):
        reads = {connect(): [], connect(): []}
        pieces = [bytes([each]) for each in range(100)] + [bytes(_pump.READ_BYTES // 2)] * 3
        await turn_of(pump)
        for piece in pieces:
            for peer, own in reads.items():
                peer.hear = own.append
                peer.far.send(piece)
                wait_for_the_thread(peer)
        for peer in reads:
            peer.far.shutdown(socket.SHUT_WR)
        await until(lambda: all(peer.endings for peer in reads))
        for own in reads.values():
            assert b"".join(own) == b"".join(pieces)
            assert len(own) <= 4 and max(map(len, own)) <= _pump.READ_BYTES

    run(test)


def test_a_moment_without_memory_leaves_no_later_timer_waiting():
    api = pytest.importorskip("_testcapi")

    async def test(pump, connect):
        peer, ended = connect(), []
        await turn_of(pump)
        peer.far.send(b"lost, which TLS would notice")
        pump.when_sent(lambda: ended.append(1))
        (bell := select.poll()).register(pump._bells[0], select.POLLIN)
        assert bell.poll(30_000)
        time.sleep(0.05)  # noqa: ASYNC251 - the turn may end a moment after the read
        with pytest.raises(MemoryError):
            try:
                api.set_nomemory(0)
                _pump.take(pump._native)
            finally:
                api.remove_mem_hooks()
        await turn_of(pump)
        assert ended == [1]

    run(test)


def test_p2_one_handlers_error_costs_no_other_line_a_byte():
    async def test(pump, connect):
        errors, peers = [], [connect() for _ in range(3)]
        asyncio.get_running_loop().set_exception_handler(lambda _, about: errors.append(about))
        peers[1].hear = lambda data: 1 / 0
        for peer in peers:
            peer.far.send(b"!")
        pump.when_sent(lambda: 1 / 0)
        await turn_of(pump)
        assert ([peer.heard for peer in peers], len(errors)) == ([b"!", b"", b"!"], 2)

    run(test)


def test_what_is_written_as_the_pump_stops_still_leaves():
    async def main():
        with Pump() as pump:
            (peer := Peer(pump)).line.send(b"last words")
        with peer.far:
            assert (peer.read(), peer.has_hung_up, peer.endings) == (b"last words", True, 1)
        with pytest.raises(ValueError, match="closed"):
            peer.line.send(b"more")

    uvloop.run(main())


@pytest.mark.parametrize("seed", range(4))
def test_lines_that_come_and_go_get_only_their_own_bytes_whole_and_in_order(seed):
    """A new line often gets the descriptor of one that has just closed."""
    dice = Random(seed)

    def some_bytes():
        return dice.randbytes(dice.choice([0, 1, 100, 20 << 10, 300_000]))

    async def test(pump, connect):
        sent, closed = {}, {}  # by peer: to it, and from it
        for _ in range(600):
            if len(sent) < 8:
                sent[connect()] = bytearray(), bytearray()
            to_it, from_it = sent[peer := dice.choice(list(sent))]
            match dice.randrange(12):
                case 0:
                    closed[peer] = sent.pop(peer)
                    dice.choice([peer.end, lambda far=peer.far: far.shutdown(socket.SHUT_RDWR)])()
                case 1 | 2 | 3:
                    peer.line.send(data := some_bytes())
                    to_it += data
                case 4 | 5 | 6:
                    data = some_bytes()
                    with suppress(BlockingIOError):
                        from_it += data[: peer.far.send(data)]
                case 7 | 8:
                    peer.read()
                case 9:
                    await turn_of(pump)
                case _:
                    await asyncio.sleep(0)
        await until(lambda: all((e.read(), e.heard) == both for e, both in sent.items()))
        await until(lambda: all(peer.endings for peer in closed))
        await turn_of(pump)
        assert not any(peer.endings or peer.line.unsent_bytes() for peer in sent)
        for peer, (to_it, from_it) in closed.items():
            assert to_it.startswith(peer.read()) and from_it.startswith(peer.heard)
            assert (peer.endings, peer.has_hung_up) == (1, True)

    run(test)
