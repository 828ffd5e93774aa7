"""The pump's thread, as it carries any frames."""

import asyncio
import select
import socket
import time
from random import Random

import pytest
import uvloop

from concordance.wire import _pump
from concordance.wire.frames import frame
from concordance.wire.pump import Pump
from tests.hub.benches import until
from tests.wire.far_ends import Peer, run, stay_busy_until_told, turn_of
from tests.wire.test_gathering import ask

WORD = frame(b"!")


def test_p1_a_turn_ends_only_once_all_has_left_and_all_that_had_come_is_heard():
    async def test(pump, connect):
        peers, seen = [connect() for _ in range(40)], []
        for count in range(1, 101):
            for peer in peers:
                peer.line.send(b"?")
            pump.when_sent(lambda _: seen.append({len(peer.read()) for peer in peers}))
            await turn_of(pump)
            assert seen.pop() == {count}
            for peer in peers[1:]:
                peer.write(WORD)
            await turn_of(pump)
            assert {len(peer.heard) for peer in peers[1:]} == {count * len(WORD)}

    run(test)


def test_a_peer_that_falls_silent_keeps_nobody_from_being_heard():
    async def test(pump, connect):
        peers = silent, sound = connect(), connect()
        ended = []
        silent.say(b"hello")
        await until(lambda: silent.heard)
        ask(pump, peers, 1, [(1, 1)])
        pump.when_sent(ended.append)
        await until(silent.read)
        sound.write(WORD)
        await until(lambda: sound.heard and ended)

    run(test)


def test_p2_a_flood_stays_in_its_socket_while_the_loop_is_busy_and_none_of_it_is_lost():
    async def test(pump, connect):
        flood, sound, sent = connect(), connect(), 0
        await turn_of(pump)
        flood.far.settimeout(0.5)
        with pytest.raises(TimeoutError):
            while sent < 16 << 20:
                sent += len(piece := frame(bytes(1 << 15)))
                flood.write(piece)
        flood.far.setblocking(False)
        sound.write(WORD)
        await until(lambda: flood.write() and len(flood.heard) == sent and sound.heard)

    run(test)


def test_p6_the_thread_reads_little_overhead_until_the_loop_has_been_told_of_it():
    async def test(pump, connect):
        peer = connect()
        await turn_of(pump)
        peer.far.sendall(b"".join(peer.sealed(b"\xff") for _ in range(5_000)))
        time.sleep(0.1)  # noqa: ASYNC251 - the loop is busy
        _, _, reads = _pump.take(pump._native)
        assert sum(overhead_bytes for *_, overhead_bytes in reads) <= 2 * _pump.READ_BYTES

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
        pieces = [frame(bytes([each])) for each in range(100)]
        pieces += [frame(bytes(_pump.READ_BYTES // 2))] * 3
        await turn_of(pump)
        for piece in pieces:
            for peer, own in reads.items():
                peer.hear = own.append
                sealed = peer.sealed(piece)
                for at in range(0, len(sealed), size := 1 + len(sealed) // 10):
                    peer.far.send(sealed[at : at + size])
                    wait_for_the_thread(peer)
        for peer in reads:
            peer.far.shutdown(socket.SHUT_WR)
        await until(lambda: all(peer.endings for peer in reads))
        for own in reads.values():
            assert b"".join(own) == b"".join(pieces)
            assert len(own) <= 4 and max(map(len, own)) <= _pump.READ_BYTES

    run(test)


def test_a_moment_without_memory_loses_no_frame_and_leaves_no_later_timer_waiting():
    api = pytest.importorskip("_testcapi")

    async def test(pump, connect):
        peer, ended = connect(), []
        await turn_of(pump)
        peer.write(WORD)
        pump.when_sent(lambda _: ended.append(1))
        stay_busy_until_told(pump, connect())
        with pytest.raises(MemoryError):
            try:
                api.set_nomemory(0)
                _pump.take(pump._native)
            finally:
                api.remove_mem_hooks()
        await turn_of(pump)
        assert (ended, peer.heard) == ([1], WORD)

    run(test)


def test_p2_one_handlers_error_costs_no_other_line_a_byte():
    async def test(pump, connect):
        errors, peers = [], [connect() for _ in range(3)]
        asyncio.get_running_loop().set_exception_handler(lambda _, about: errors.append(about))
        peers[1].hear = lambda data: 1 / 0
        for peer in peers:
            peer.write(WORD)
        pump.when_sent(lambda _: 1 / 0)
        await turn_of(pump)
        assert ([peer.heard for peer in peers], len(errors)) == ([WORD, b"", WORD], 2)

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
                    parts = (data[at : at + 50_000] for at in range(0, len(data), 50_000))
                    peer.write(data := b"".join(map(frame, parts)))
                    from_it += data
                case 7 | 8:
                    peer.read()
                case 9:
                    await turn_of(pump)
                case _:
                    await asyncio.sleep(0)
        await until(lambda: all(e.write() and (e.read(), e.heard) == sent[e] for e in sent))
        await until(lambda: all(peer.endings for peer in closed))
        await turn_of(pump)
        assert not any(peer.endings or peer.line.unsent_bytes() for peer in sent)
        for peer, (to_it, from_it) in closed.items():
            assert to_it.startswith(peer.read()) and from_it.startswith(peer.heard)
            assert (peer.endings, peer.has_hung_up) == (1, True)

    run(test)
