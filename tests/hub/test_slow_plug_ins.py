"""A plug-in's process counts only after its first replays, however slow, and owes them once."""

import asyncio
import math
from functools import partial
from itertools import count, zip_longest

import pytest
from msgspec.structs import replace

from concordance.hub.nodes import drift
from concordance.hub.nodes.drift import DRIFTED, DriftCheck, replay_key
from concordance.hub.nodes.links import SILENT, UNCHECKED
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.replay_file import read_replays
from tests.clusters import calibrate, eventually
from tests.faults.scorers import FACTORY
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import faithful, make_epoch
from tests.replies import pack


def slowed(node, delay_s):
    node.reply = partial(asyncio.get_running_loop().call_later, delay_s, node.reply)


@pytest.mark.parametrize("cleared", [{}, {"a": b"the last one"}])
@pytest.mark.parametrize("fails_every", [1_000, 2])
def test_p1_a_slow_plug_in_that_is_wrong_on_one_call_in_forty_never_counts(
    tmp_path, cleared, fails_every
):
    """Calls that fail stretch the replays over more than one check."""
    calls, replies = count(1), count(1)

    def support(question):
        if not next(calls) % fails_every:
            return "failed"
        return faithful(question) if next(replies) % 40 else pack([1, 0])

    async def first_verdict():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first", 9)
        replays = DriftCheck(bench.links, bench.fanout, {}, cleared)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        slowed(bench.connect("a", support, process=b"this one"), 0.05)
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        await until(lambda: absence() in (None, DRIFTED))
        running.cancel()
        return absence()

    assert asyncio.run(first_verdict()) == DRIFTED


@pytest.mark.parametrize(("process", "later"), [(b"the same", 4), (b"", 64)])
def test_a_process_owes_them_at_no_later_link_calibration_or_hub(
    tmp_path, monkeypatch, process, later
):
    monkeypatch.setattr(drift, "_FIRST_CHECK_S", 0)  # as if it were slow

    async def replays_before_it_counts(label, cleared):
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, label, 9)
        replays = DriftCheck(bench.links, bench.fanout, {}, cleared)
        running = asyncio.create_task(replays.run())
        node = bench.connect("a", faithful, process=process)
        await replays.include(record, calibration)
        await until(lambda: bench.links.absence("a", "fingerprint", replay_key(record)) is None)
        running.cancel()
        return len(node.asked), replays.cleared

    asked, cleared = asyncio.run(replays_before_it_counts("first", {}))
    assert (asked, asyncio.run(replays_before_it_counts("second", cleared))[0]) == (64, later)


def test_a_new_calibration_is_not_served_before_enough_slow_plug_ins_count(tmp_path):
    async def counted():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first", 9)
        record = replace(record, deadline_ms=750)
        same = (replace(e, replies=e.replies[:1] * len(NAMES)) for e in calibration.cutoff)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        for name, delay_s in zip(NAMES, (0.12, 0.12, 0.12, 1.2), strict=True):
            slowed(bench.connect(name, faithful), delay_s)
        await replays.include(record, replace(calibration, cutoff=tuple(same)))
        running.cancel()
        return [e for e in NAMES if not bench.links.absence(e, "fingerprint", replay_key(record))]

    assert asyncio.run(counted()) == NAMES[:3]


@pytest.mark.parametrize(
    ("down", "verdicts"),
    [(0, [UNCHECKED]), (0, [UNCHECKED, SILENT]), (1, [UNCHECKED]), (1, [DRIFTED])],
)
def test_p1_nodes_that_the_hub_is_still_checking_are_missing_and_cost_muting_nothing(
    tmp_path, down, verdicts
):
    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", slack=1)
        await bench.fanout.ask(panel, "refused", ["flu"])
        for name, verdict in zip_longest(names[: 7 - down], verdicts):
            bench.connect(name)
            if verdict != UNCHECKED:
                bench.links.record_verdict(bench.links.by_name[name], b"key", verdict)
        return await bench.fanout.ask(panel, "why", ["flu"])

    outcome = asyncio.run(run())
    missing = [*range(len(verdicts)), *range(7 - down, 7)]
    assert outcome.answerable
    assert [seat for seat, reply in enumerate(outcome.counted) if reply is None] == missing
    assert all(math.isnan(outcome.costs_ms()[seat]) for seat in missing)


def test_p1_replays_that_get_no_scores_are_soon_tried_again(tmp_path, monkeypatch):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first", 9)
        monkeypatch.setitem(drift._AGAIN_AFTER_S, None, 0.2)
        replays, calls = DriftCheck(bench.links, bench.fanout), count(1)
        running = asyncio.create_task(replays.run())
        node = bench.connect("a", faithful)
        await replays.include(record, calibration)
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        await until(lambda: absence() is None)

        def fails_and_has_drifted(question):
            monkeypatch.setitem(drift._AGAIN_AFTER_S, None, 3600)
            return "failed" if next(calls) <= 4 else pack([1, 0])

        node.support = fails_and_has_drifted
        await until(lambda: absence() == DRIFTED)
        running.cancel()

    asyncio.run(run())


def test_a_hub_keeps_on_disk_which_process_of_a_node_has_passed(make_cluster):
    cluster = make_cluster(hubs=1, scorer=FACTORY)
    calibrate(cluster, 200)

    def cleared():
        return read_replays(cluster.processes["hub-0"].data_dir).cleared

    eventually(lambda: len(cleared()) == len(cluster.nodes))
    before, first = cleared(), cluster.nodes[0]
    cluster.restart("hub-0")
    cluster.restart(first)
    eventually(lambda: cleared()[first] != before[first])
    assert cleared() | {first: before[first]} == before
