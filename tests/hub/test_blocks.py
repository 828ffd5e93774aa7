"""Replies that come in blocks, through the real fan-out."""

import asyncio

import pytest

from concordance.hub.nodes.outcome import Panel
from concordance.wire.channel import WITH_NODE
from concordance.wire.frames import FrameReader, frames_of
from concordance.wire.messages import MAX_NODE_FRAME_BYTES, Replies, Reply, blocks_of
from tests.hub.benches import make_bench, until

ONE, TWO, THREE = (bytes([0, 0, level]) for level in (1, 2, 3))


@pytest.mark.parametrize(("count", "size"), [(1, 3_000), (200, 768), (5_000, 0), (512, 120)])
def test_any_replies_fit_in_frames_that_a_hub_takes(count, size):
    supports = [bytes([number % 256]) * size for number in range(count)]
    sent = frames_of(blocks_of(7, True, supports), MAX_NODE_FRAME_BYTES)
    frames = FrameReader(MAX_NODE_FRAME_BYTES).feed(sent)
    blocks = [each for frame in frames for each in WITH_NODE.decoder.decode(frame)]
    read = [pair for each in blocks for pair in enumerate(each.supports, each.id)]
    assert read == list(enumerate(supports, 7))


@pytest.mark.parametrize(
    ("sent", "counted"),
    [
        ([Replies(1, True, [ONE, TWO, THREE])], [ONE, TWO, THREE]),
        ([Reply(1, True, ONE), Replies(2, True, [TWO, THREE, ONE, ONE])], [ONE, TWO, THREE]),
        ([Replies(2, True, [TWO, THREE, ONE]), Replies(1, True, [ONE] * 3)], [ONE, TWO, THREE]),
        ([Replies(1, True, [ONE, b"?", THREE]), Reply(2, True, TWO)], [ONE, None, THREE]),
        ([Replies(0, True, [TWO] * 4), Replies(1, True, [ONE] * 9)], [ONE, ONE, ONE]),
    ],
)
def test_p5_a_block_counts_once_for_just_the_questions_that_it_names(tmp_path, sent, counted):
    async def run():
        bench, panel = make_bench(tmp_path), Panel(1, ["a"], [""], 0, 60_000)
        node = bench.connect("a", lambda question: None)
        asked = [bench.fanout.ask(panel, "why", ["x"]) for _ in range(3)]
        await until(lambda: node.asked)
        bench.links.received(node, sent)
        return [each.counted[0] for each in await asyncio.gather(*asked)]

    assert asyncio.run(run()) == counted
