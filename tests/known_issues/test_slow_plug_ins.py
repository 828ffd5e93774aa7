"""A slow plug-in counts before it has been asked all of its first replays."""

import asyncio
from functools import partial
from itertools import count

import pytest

from concordance.hub.nodes.drift import DRIFTED, DriftCheck, replay_key
from tests.hub.benches import make_bench, until
from tests.hub.test_drift import faithful, make_epoch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it counts after 0.25 s of replays")
def test_p1_a_slow_plug_in_that_is_wrong_on_one_call_in_twenty_never_counts(tmp_path):
    async def first_verdict():
        bench, (record, calibration), calls = make_bench(tmp_path), make_epoch(1, "first"), count(1)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        node = bench.connect("a", lambda q: faithful(q) if next(calls) % 20 else b"\0\2\0\0")
        node.reply = partial(asyncio.get_running_loop().call_later, 0.15, node.reply)
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        await until(lambda: absence() in (None, DRIFTED))
        running.cancel()
        return absence()

    assert asyncio.run(first_verdict()) == DRIFTED
