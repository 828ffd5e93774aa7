"""The replay check's verdicts, and which calibrations it keeps checking."""

import asyncio
from types import SimpleNamespace

from msgspec.structs import replace

from concordance.hub.epochs import active as epochs_module
from concordance.hub.nodes.drift import DRIFTED, SILENT, DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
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


def test_a_return_to_an_earlier_calibration_keeps_its_check(tmp_path, monkeypatch):
    """Epoch 3 repeats epoch 1's calibration, and is being built when epoch 2 replaces 1."""

    async def run():
        bench = make_bench(tmp_path)
        replication = SimpleNamespace(
            connected=None, received=None, announcement=(None, True), tables_wanted={1, 2}
        )
        monkeypatch.setattr(epochs_module, "Replication", lambda *arguments: replication)
        monkeypatch.setattr(epochs_module, "read_signing_key", lambda config: None)
        config = SimpleNamespace(name="hub-0", consortium=bench.consortium, data_dir=tmp_path)
        replays = DriftCheck(bench.links, bench.fanout)
        peers = SimpleNamespace(send=None, is_connected=None)
        epochs = epochs_module.Epochs(config, bench.links, peers, replays)
        running = asyncio.create_task(replays.run())
        first, second, third = make_epoch(1, "old"), make_epoch(2, "new"), make_epoch(3, "old")

        def activate(epoch):
            replication.active = epoch
            epochs.changed()

        await epochs.prepare(*first)
        activate(first)
        await epochs.prepare(*second)
        replication.tables_wanted = {2, 3}
        async with epochs._building:
            preparing = asyncio.create_task(epochs.prepare(*third))
            await asyncio.sleep(0.05)
            activate(second)
        await preparing
        activate(third)

        for name in NAMES:
            bench.connect(name, faithful)
        await until(lambda: len(bench.links.present(epochs.active.panel)) == len(NAMES))
        running.cancel()

    asyncio.run(run())
