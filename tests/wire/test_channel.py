"""A channel on a fake transport, with the terms on which a hub hears a node."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
from hypothesis import given, settings
from hypothesis import strategies as st

from concordance.wire import channel as channels
from concordance.wire.channel import WITH_HUB, WITH_NODE, Board, Channel
from concordance.wire.frames import frame
from concordance.wire.messages import PROTOCOL, Decline, Heartbeat, Hello, Reply, Standing
from concordance.wire.meter import Meters

encode = msgspec.msgpack.encode
CERTIFICATE = {
    "subject": [[("commonName", "north")], [("organizationalUnitName", "node")]],
    "serialNumber": "1F",
    "notBefore": "Jan  1 00:00:00 2020 GMT",
    "notAfter": "Jan  1 00:00:00 2040 GMT",
}


class Ends:
    """Both the transport and the handler."""

    terms = WITH_NODE
    backlog = 0

    def __init__(self):
        self.messages = []

    def get_extra_info(self, name):
        return CERTIFICATE if name == "peercert" else None

    def get_write_buffer_size(self):
        return self.backlog

    def is_closing(self):
        return False

    def received(self, channel, batch):
        self.messages += batch

    def ignore(self, *arguments):
        pass

    def opened(self, channel):
        channel.meter = Meters()["north"]

    write = abort = closed = ignore


def hear(*payloads, hello=None, prepare=lambda channel, ends: None):
    async def run():
        ends = Ends()
        channel = Channel(lambda peer: ends, dialled=False)
        channel.connection_made(ends)
        channel.data_received(frame(encode(hello or Hello(PROTOCOL, "1.2.3"))))
        prepare(channel, ends)
        for payload in payloads:
            channel.data_received(frame(payload))
        return channel.close_reason, ends.messages

    return asyncio.run(run())


SOUND = encode([Reply(7, True, b"\1\0"), Decline(8, "failed"), Standing(None, True, ("a" * 32,))])


@settings(derandomize=True, max_examples=400, deadline=None)
@given(st.lists(st.tuples(st.integers(0, len(SOUND) - 1), st.binary(max_size=3)), max_size=4))
def test_a_mangled_frame_is_delivered_typed_or_closes_the_link(edits):
    payload = bytearray(SOUND)
    for at, replacement in edits:
        payload[at : at + 1] = replacement
    reason, messages = hear(bytes(payload))
    assert reason is None or messages == []
    assert all(type(each) in (Reply, Decline, Standing, Heartbeat) for each in messages)


def test_deep_nesting_in_an_unknown_field_closes_the_link_or_is_skipped():
    """From Python 3.14 the limit on recursion is the stack's size, and this frame fits in it."""
    nested = encode([[4, 1, True, b"", *[False] * 8, 0]])[:-1] + b"\x91" * 60_000 + b"\x00"
    assert hear(nested) in [("sent a malformed message", []), (None, [Reply(1, True, b"")])]


def test_nesting_too_deep_for_any_stack_closes_the_link(monkeypatch):
    monkeypatch.setattr(Ends, "terms", WITH_HUB)
    nested = b"\x91\x92\x00" + b"\x91" * 4_000_000 + b"\x00"  # a heartbeat with one more field
    assert hear(nested) == ("sent a malformed message", [])


def test_a_link_ends_when_its_peers_certificate_does(monkeypatch):
    async def run():
        ends = Ends()
        channel = Channel(lambda peer: ends, dialled=False)
        channel.connection_made(ends)
        await asyncio.sleep(channels.TICK_S * 1.1)
        assert channel.close_reason is None
        monkeypatch.setattr(channels, "time", SimpleNamespace(time=lambda: time.time() + 2e9))
        await asyncio.sleep(channels.TICK_S * 1.1)
        return channel.close_reason

    assert asyncio.run(run()) == "has a certificate that has expired"


def test_fields_added_by_a_later_release_are_skipped():
    assert hear(encode([[4, 7, True, b"", "new"]])) == (None, [Reply(7, True, b"")])


def test_another_protocol_is_turned_away_with_both_versions():
    reason, _ = hear(hello=Hello(PROTOCOL + 1, "9.9"))
    assert "9.9" in reason
    assert f"(protocol {PROTOCOL})" in reason


def test_the_first_release_is_turned_away_though_its_protocol_has_the_same_number():
    reason, _ = hear(hello=Hello(PROTOCOL, "0.1.0"))
    assert reason.startswith("runs version 0.1.0")
    assert "0.3.0" in hear(hello=Hello(PROTOCOL, "0.3.0"))[0]


def test_only_the_last_release_may_link_and_an_older_one_is_told_the_way():
    reason, _ = hear(hello=Hello(PROTOCOL, "0.5.0"))
    assert reason.startswith("runs version 0.5.0")
    assert reason.endswith("upgrade every process to 0.6.0 first")
    told = []
    for version in "0.6.0", "0.7.0":
        hello = Hello(PROTOCOL, version)
        assert hear(hello=hello, prepare=lambda link, _: told.append(link.runs_0_6))[0] is None
    assert told == [True, False]


def test_a_node_may_send_what_it_was_asked_for_and_not_much_more():
    replies = [encode([Reply(number, True, bytes(100))]) for number in range(2_000)]
    assert hear(*replies)[0] == "sent far more than it was asked for"
    assert hear(*replies, prepare=lambda channel, _: channel.allow(2_000, 200_000, 1))[0] is None


def test_a_peer_that_stops_reading_is_dropped():
    def stall(channel, ends):
        ends.backlog = WITH_NODE.backlog_limit_bytes + 1
        channel.send_now(Heartbeat())

    assert hear(prepare=stall)[0] == "stopped reading"


def test_links_on_one_board_share_a_timer_and_an_error_in_one_tick_costs_no_other():
    async def main():
        loop, board, ticked, errors, timers = asyncio.get_running_loop(), Board(), [], [], []
        loop.set_exception_handler(lambda _, about: errors.append(about))
        loop.call_at = lambda at_s, call: timers.append(call)
        for tick in [lambda: 1 / 0, *[lambda: ticked.append(True)] * 250]:
            board.at_next_tick(tick)
        (timer,) = timers
        timer()
        await asyncio.sleep(0)
        board.at_next_tick(tuple)
        assert (len(ticked), len(errors), len(timers)) == (250, 1, 2)

    asyncio.run(main())
