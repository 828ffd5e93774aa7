import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from concordance.wire.frames import FrameReader, Violation, frame, frames_of


def pieces(data, cuts):
    edges = [0, *sorted(cut % (len(data) + 1) for cut in cuts), len(data)]
    return [data[start:end] for start, end in zip(edges, edges[1:], strict=False)]  # noqa: RUF007


@settings(derandomize=True)
@given(st.lists(st.binary(min_size=1, max_size=64)), st.lists(st.integers(0)))
def test_payloads_survive_any_split_of_the_stream(payloads, cuts):
    reader = FrameReader(64)
    stream = b"".join(map(frame, payloads))
    assert [got for piece in pieces(stream, cuts) for got in reader.feed(piece)] == payloads


@settings(derandomize=True, max_examples=500)
@given(st.lists(st.sampled_from([b"\0", b"\0\0\0", b"\x02", b"\x09"]) | st.binary(max_size=6)))
def test_any_bytes_give_a_prefix_of_the_stream_or_a_violation(chunks):
    reader, payloads = FrameReader(8), []
    try:
        for chunk in chunks:
            payloads += reader.feed(chunk)
    except Violation:
        pass
    assert all(0 < len(payload) <= 8 for payload in payloads)
    assert b"".join(chunks).startswith(b"".join(frame(bytes(each)) for each in payloads))


def test_an_oversized_frame_is_refused_on_its_header():
    with pytest.raises(Violation, match="65 bytes; the limit is 64"):
        list(FrameReader(64).feed((65).to_bytes(4)))


def test_a_receipt_counts_though_it_arrives_together_with_an_oversized_frame():
    payloads = FrameReader(64).feed(frame(b"receipt") + (65).to_bytes(4))
    assert next(payloads) == b"receipt"
    with pytest.raises(Violation):
        next(payloads)


def test_many_messages_are_split_into_frames_within_the_limit():
    messages = [bytes([number]) * 20 for number in range(50)]
    payloads = FrameReader(100).feed(frames_of(messages, 100))
    assert [each for payload in payloads for each in msgspec.msgpack.decode(payload)] == messages
