"""What a plug-in's replay check costs the sets, and when it is held against the node."""

import asyncio
import math

import pytest

from concordance.hub.nodes import doubts, links
from concordance.hub.nodes.drift import DriftCheck
from concordance.hub.nodes.outcome import Panel
from tests.hub.benches import make_bench


def take_over_time(bench, panel):
    """Excuses then run on a clock that only the returned function moves, at a question a second."""
    excused, now_s = bench.fanout._doubts.excused, 0
    bench.fanout._doubts.excused = lambda names, deadline_ms, _: excused(names, deadline_ms, now_s)

    def pass_time(seconds, checked=""):
        nonlocal now_s
        for _ in range(int(seconds)):
            excused(checked, panel.deadline_ms, now_s)
            now_s += 1

    return pass_time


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
        pass_time = take_over_time(bench, panel)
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
        pass_time(17 * panel.deadline_s, checked="ab")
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


@pytest.mark.parametrize(
    ("first_s", "rest_s", "relinked", "blamed"),
    [(90, 0, "abcdefg", ""), (90, 60, "ab", "ab"), (20, 90, "ab", ""), (90, 3_600, "ab", "")],
    ids=["the hub lost its nodes", "their time is spent", "time is left", "time has come back"],
)
def test_a_second_long_check_is_blamed_only_once_the_time_for_checks_is_spent(
    tmp_path, first_s, rest_s, relinked, blamed
):
    """Nodes of version 0.3.0 owe 64 replays on each link. Liars can link again at will."""

    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", spare=1)
        pass_time = take_over_time(bench, panel)

        async def ask_while_checking(linking):
            for name in linking:
                bench.connect(name)
            for name in names[2:]:
                bench.links.record_verdict(bench.links.by_name[name], b"key", None)
            await bench.links.wait_for_returning(panel)
            return await bench.fanout.ask(panel, "why", ["flu"])

        first = await ask_while_checking(names)
        pass_time(first_s, checked="ab")
        pass_time(rest_s)
        for name in relinked:
            bench.links.by_name[name].channel.close()
        return first, await ask_while_checking(relinked)

    first, second = asyncio.run(run())
    assert [*first.responses.unfinished] == [*second.responses.unfinished] == [0, 1]
    assert (first.went_together, second.went_together) == (set(), set(blamed))


@pytest.mark.parametrize("deadline_ms", [400, 8_000])
@pytest.mark.parametrize(("checked", "period"), [(1, 1), (1, 10), (16, 100), (100, 1_700)])
def test_liars_are_excused_for_16_deadlines_and_then_one_in_a_hundred(deadline_ms, checked, period):
    """They are `checked` for so many deadlines of each `period`, for 10,000 deadlines."""
    hub = doubts.Doubts(lambda names: None)
    moments = [at / 10 for at in range(100_000) if at / 10 % period < checked]
    excused = [at for at in moments if hub.excused("a", deadline_ms, at * deadline_ms / 1000)]
    assert excused[:160] == moments[:160]
    assert len(excused) <= 11 * (16 + 100)  # a deadline spans 10 moments, or 11 by rounding


@pytest.mark.parametrize("cut", ["a", "ab"])
def test_a_node_in_doubt_keeps_its_whole_vote_and_is_not_blamed_for_its_check(tmp_path, cut):
    """A slow plug-in nearly always holds a question when its link breaks."""

    async def run():
        bench, names = make_bench(tmp_path), [*"abcdefg"]
        panel = Panel(1, names, ["fingerprint"] * 7, 2, 5_000, replay_key=b"key", spare=1)
        pass_time = take_over_time(bench, panel)
        for name in names:
            bench.connect(name)
            if name not in cut:
                bench.links.record_verdict(bench.links.by_name[name], b"key", None)
        bench.fanout._doubts.add(cut, 0)
        early = await bench.fanout.ask(panel, "why", ["flu"])
        pass_time(17 * panel.deadline_s, checked=cut)
        return early, await bench.fanout.ask(panel, "why still", ["flu"])

    early, late = asyncio.run(run())
    assert [*early.responses.unfinished] == [*late.responses.unfinished] == [*range(len(cut))]
    assert math.inf not in early.costs_ms() and not early.went_together
    assert late.costs_ms()[: len(cut)] == [math.inf] * len(cut)
