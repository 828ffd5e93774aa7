"""What a plug-in's replay check costs the sets, and when it is held against the node."""

import asyncio

import pytest

from concordance.hub.nodes import doubts, links
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.outcome import Panel
from tests.hub.benches import make_bench


@pytest.mark.parametrize(
    ("passed", "now", "has_whole_votes"),
    [(b"old", b"new", False), (b"same", b"same", True), (None, b"first", True), (b"?", b"", True)],
    ids=["restarted", "linked again", "never passed", "names no process"],
)
def test_a_restart_fills_no_set_and_only_a_check_that_drags_on_is_blamed(
    tmp_path, monkeypatch, passed, now, has_whole_votes
):
    monkeypatch.setattr(doubts, "_JUST_GONE_S", -1)

    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", spare=1)
        DriftCheck(bench.links, bench.fanout, cleared=dict.fromkeys("ab", passed) if passed else {})
        for name in "ab" if passed else "":
            bench.connect(name, process=passed)
            bench.links.by_name[name].channel.close()
        await bench.fanout.ask(panel, "refused", ["flu"])
        for name in names:
            bench.connect(name, process=now)
        for name in names[2:]:
            bench.links.record_verdict(bench.links.by_name[name], b"key", None)
        early = await bench.fanout.ask(panel, "why", ["flu"])
        monkeypatch.setattr(doubts, "_FIRST_CHECK_DEADLINES", 0)
        return early, await bench.fanout.ask(panel, "why still", ["flu"])

    early, late = asyncio.run(run())
    for outcome in early, late:
        assert outcome.answerable
        assert [*outcome.responses.unfinished] == ([0, 1] if has_whole_votes else [])
    assert not early.went_together and early.waits_ms[:2] == (None, None)
    assert late.went_together == ({"a", "b"} if has_whole_votes else set())


@pytest.mark.parametrize(
    ("lost", "unfinished"),
    [("", [0, 1]), ("abcdefg", [0, 1]), ("ab", [])],
    ids=["the hub was down", "the hub was cut off", "the hub was there"],
)
def test_p1_restarts_that_a_hub_missed_use_no_budget(tmp_path, monkeypatch, lost, unfinished):
    monkeypatch.setattr(doubts, "_JUST_GONE_S", -1)

    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", spare=1)
        DriftCheck(bench.links, bench.fanout, cleared=dict.fromkeys("ab", b"old"))

        async def link(linking, process):
            for name in linking:
                bench.connect(name, process=process)
            for name in names[2:]:
                bench.links.record_verdict(bench.links.by_name[name], b"key", None)
            await bench.links.wait_for_returning(panel)

        if lost:
            await link(names, b"old")
        for name in lost:
            bench.links.by_name[name].channel.close()
        await bench.fanout.ask(panel, "meanwhile", ["flu"])
        await link(lost or names, b"new")
        return await bench.fanout.ask(panel, "why", ["flu"])

    outcome = asyncio.run(run())
    assert outcome.answerable and not outcome.went_together
    assert [*outcome.responses.unfinished] == unfinished


@pytest.mark.parametrize(("passes", "deadline_ms"), [(True, 60_000), (False, 100)])
def test_p1_with_no_spare_place_a_returning_hub_waits_a_deadline_for_a_check(
    tmp_path, monkeypatch, passes, deadline_ms
):
    monkeypatch.setattr(links, "_RETURN_S", 0)

    async def run():
        bench, names = make_bench(tmp_path), [*"abcde"]
        panel = Panel(1, names, ["fingerprint"] * 5, 1, deadline_ms, replay_key=b"key")
        for name in names:
            bench.connect(name)
        slow, *others = map(bench.links.by_name.get, names)
        for link in others:
            bench.links.record_verdict(link, b"key", None)
        if passes:
            asyncio.get_running_loop().call_later(
                0.2, bench.links.record_verdict, slow, b"key", None
            )
        await asyncio.wait_for(bench.links.wait_for_returning(panel), 30)
        return "a" in bench.links.present(panel)

    assert asyncio.run(run()) == passes


@pytest.mark.parametrize(("relinked", "blamed"), [("abcdefg", ""), ("ab", "ab")])
def test_a_second_long_check_is_excused_only_if_the_hub_lost_its_nodes(tmp_path, relinked, blamed):
    """Nodes of version 0.3.0 owe 64 replays on each link. Liars can link again at will."""

    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", spare=1)

        async def ask_while_checking(linking):
            for name in linking:
                bench.connect(name)
            for name in names[2:]:
                bench.links.record_verdict(bench.links.by_name[name], b"key", None)
            await bench.links.wait_for_returning(panel)
            return await bench.fanout.ask(panel, "why", ["flu"])

        first = await ask_while_checking(names)
        checked_s = bench.fanout._doubts._first_checked_s
        checked_s.update({name: at_s - 3600 for name, at_s in checked_s.items()})
        for name in relinked:
            bench.links.by_name[name].channel.close()
        return first, await ask_while_checking(relinked)

    first, second = asyncio.run(run())
    assert [*first.responses.unfinished] == [*second.responses.unfinished] == [0, 1]
    assert (first.went_together, second.went_together) == (set(), set(blamed))
