"""The replay check's verdicts."""

import asyncio
from functools import partial

from msgspec.structs import replace

from concordance.hub.nodes.drift import DRIFTED, SILENT, DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
from concordance.wire.numbering import Numbering
from tests.epoch.builders import make_calibration, make_draft
from tests.hub.benches import NAMES, make_bench, until


def make_epoch(number, label):
    calibration = make_calibration(label)
    return replace(make_draft(calibration, NAMES, 1), number=number), calibration


def faithful(question):
    return bytes(4)  # within the tolerance of what `make_calibration` records


def test_p1_a_node_counts_only_once_it_repeats_its_scores_and_silence_clears_no_drift(tmp_path):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)

        def absence():
            return bench.links.absence("a", "fingerprint", replay_key(record))

        node = bench.connect("a", lambda question: "failed")
        assert absence() == UNCHECKED
        await until(lambda: absence() == SILENT)
        node.support = lambda question: b"\0\2\0\0"
        await until(lambda: absence() == DRIFTED)
        node.support, node.asked = lambda question: "failed", []
        await until(lambda: len(node.asked) > 4)  # so that one whole check has ended
        assert absence() == DRIFTED
        node.support = faithful
        await until(lambda: absence() is None)
        bench.connect("a", faithful)
        assert absence() == UNCHECKED  # a new link may be a new process
        running.cancel()

    asyncio.run(run())


def test_a_return_to_an_earlier_calibration_keeps_its_check(tmp_path):
    """Epoch 3 repeats epoch 1's calibration, and is being built when epoch 2 replaces 1."""

    async def run():
        bench = make_bench(tmp_path)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        epochs = make_epoch(1, "old"), make_epoch(2, "new"), make_epoch(3, "old")
        for epoch in epochs:
            await replays.include(*epoch)
        _, second, third = (record for record, _ in epochs)
        replays.keep_only([second, third])
        replays.keep_only([third])
        bench.connect("a", faithful)
        await until(lambda: bench.links.absence("a", "fingerprint", replay_key(third)) is None)
        assert bench.links.absence("a", "fingerprint", replay_key(second)) == UNCHECKED
        running.cancel()

    asyncio.run(run())


def test_a_node_that_keeps_failing_fills_no_log_and_hides_no_other(tmp_path, caplog):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        for name in ["a"] * 20 + ["b"]:
            bench.connect(name, lambda question: b"\0\2\0\0")
            absence = partial(bench.links.absence, name, "fingerprint", replay_key(record))
            await until(lambda absence=absence: absence() == DRIFTED)
        running.cancel()

    asyncio.run(run())
    assert caplog.text.count(f"a: {DRIFTED}") < 10
    assert caplog.text.count(f"b: {DRIFTED}") == 1


def test_identifiers_in_a_stored_calibration_are_not_sent_again(tmp_path):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        clean = calibration.cutoff[0]
        named = replace(clean, asked=replace(clean.asked, question="Mrs Okafor has a cough"))
        listed = replace(clean, asked=replace(clean.asked, candidates=("Mrs Okafor", "flu")))
        node, replays = bench.connect("a", faithful), DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, replace(calibration, cutoff=(clean, *[named, listed] * 20)))
        assert len(node.asked) == 1
        assert Numbering([listed.asked.candidates]).texts == ["flu"]
        running.cancel()

    asyncio.run(run())
