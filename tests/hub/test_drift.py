"""The replay check's verdicts."""

import asyncio
import math
import random
from functools import partial
from itertools import count, pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.nodes import drift
from concordance.hub.nodes.drift import DRIFTED, SILENT, DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
from concordance.hub.nodes.repeats import Lean, differs
from concordance.merge.levels import MOST_NAMED, reply_to
from concordance.wire.numbering import Numbering
from tests.epoch.builders import made_up_reply, make_calibration, make_draft
from tests.hub.benches import NAMES, make_bench, until
from tests.replies import pack


def make_epoch(number, label, questions=3):
    calibration = make_calibration(label, questions)
    return replace(make_draft(calibration, NAMES, 1), number=number), calibration


def faithful(question):
    """What `make_calibration` records for the first node."""
    return made_up_reply(int(question.text.split()[-1]))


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
        node.support = lambda question: pack([1, 0])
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
            bench.connect(name, lambda question: pack([1, 0]))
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
        unclear = replace(clean, asked=replace(clean.asked, question="-gout +crystals"))
        node, replays = bench.connect("a", faithful), DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        cases = unclear, *[named, listed] * 20
        await replays.include(record, replace(calibration, cutoff=cases))
        assert set(node.asked) == {unclear.asked.question}
        assert Numbering([listed.asked.candidates]).texts == ["flu"]
        running.cancel()

    asyncio.run(run())


def test_no_case_is_sent_while_nodes_show_orders_that_the_hub_lacks(tmp_path):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        node, replays = bench.connect("a", faithful), DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        with patch.object(type(bench.pins), "shown", b"a later mark"):
            await replays.include(record, calibration)
            assert not node.asked
        await until(lambda: node.asked)
        running.cancel()

    asyncio.run(run())


CANDIDATES = tuple(f"candidate {place:02}" for place in range(50))
NOISE = random.Random(1)


def weights_of(text, low, high):
    """The first candidate is the right one, and has the highest weight."""
    draw = random.Random(text)
    return [high, *(draw.uniform(low, (low + high) / 2) for _ in CANDIDATES[1:])]


def with_noise(weights, size):
    return [each * (1 + NOISE.uniform(-size, size)) for each in weights]


def evened_out(weights):
    small = [each for each in weights if each < sum(weights) / 64]
    return [sum(small) / len(small) if each in small else each for each in weights]


def verdicts_after(folder, changes, low, high):
    """On a node that was calibrated with weights in this range, and restarts with each change."""

    async def run():
        asked = (CalibrationQuestion(f"case {index}", CANDIDATES, 0) for index in range(300))
        replies = lambda text: (pack(weights_of(text, low, high)),) * len(NAMES)  # noqa: E731
        calibration = Calibration(tuple(ScoredQuestion(a, replies(a.question)) for a in asked), ())
        record, bench = make_draft(calibration, NAMES, 1), make_bench(folder)
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        verdicts = []
        for change in changes:
            bench.connect("a", lambda q, c=change: pack(c(weights_of(q.text, low, high))))
            await until(lambda: absence() != UNCHECKED)
            verdicts.append(absence())
        bench.connect("a", lambda question: pack(weights_of(question.text, low, high)))
        await until(lambda: absence() is None)  # once mended, it counts again
        running.cancel()
        return verdicts

    return asyncio.run(run())


@pytest.mark.parametrize(
    ("low", "high", "change"),
    [
        (0.5, 0.85, lambda weights: weights[::-1]),  # a range of under 16
        (0.0, 1.0, evened_out),  # by less than a whole vote at a cap of 1%
        (0.97, 1.02, lambda weights: weights[::-1]),  # a range of one step
    ],
)
def test_p1_a_change_is_caught_however_narrow_the_scorers_range(tmp_path, low, high, change):
    assert verdicts_after(tmp_path, [list, change, change], low, high) == [None, DRIFTED, DRIFTED]


def test_p1_a_node_that_was_caught_stays_out_while_one_call_in_five_is_wrong(tmp_path):
    calls = count()

    def sometimes_reversed(weights):
        return weights if next(calls) % 5 else weights[::-1]

    assert verdicts_after(tmp_path, [sometimes_reversed] * 10, 0, 1) == [DRIFTED] * 10


def test_p1_a_restarted_hub_counts_no_node_that_is_wrong_on_one_call_in_five(tmp_path, monkeypatch):
    monkeypatch.setattr(drift, "_FIRST_CHECK_S", 20)  # however busy this machine is
    calls = count(1)

    def sometimes_reversed(weights):
        return weights if next(calls) % 5 else weights[::-1]

    assert verdicts_after(tmp_path, [sometimes_reversed], 0, 1) == [DRIFTED]


def test_p1_a_cleared_plug_in_is_soon_tried_further_and_a_catch_outlasts_the_hub(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(drift, "_FIRST_CHECK_S", 0)  # so its first four replays take too long
    monkeypatch.setitem(drift._AGAIN_AFTER_S, None, 3600)
    record, calibration = make_epoch(1, "first")

    async def run(caught, wrong_every):
        bench, calls = make_bench(tmp_path), count(1)
        replays = DriftCheck(bench.links, bench.fanout, caught, {"a": b"cleared"})
        running = asyncio.create_task(replays.run())
        bench.connect(
            "a",
            lambda q: faithful(q) if next(calls) % wrong_every else pack([1, 0]),
            process=b"cleared",
        )
        await replays.include(record, calibration)
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        await until(lambda: absence() != UNCHECKED)
        first = absence()
        await until(lambda: absence() == (None if wrong_every == math.inf else DRIFTED))
        running.cancel()
        return first, replays.caught

    first, caught = asyncio.run(run({}, 5))
    assert first is None
    assert asyncio.run(run(caught, 5))[0] == DRIFTED
    # Once mended, it counts again, and owes nothing at the next restart.
    assert asyncio.run(run(asyncio.run(run(caught, math.inf))[1], 5))[0] is None


def test_ties_that_noise_broke_at_calibration_are_no_lean_and_the_reverse_is_one():
    tied, rise, fall = [1.0] * 16, Lean(), Lean()
    for index in range(60):
        probe = ScoredQuestion(CalibrationQuestion(f"case {index}", CANDIDATES[:16], 0), ())
        exact, broken = pack(tied), pack([1 + (-1) ** index * 1e-9, *tied[1:]])
        rise.note(exact, broken, probe)
        fall.note(broken, exact, probe)
    assert (len(rise.suspects()), len(fall.suspects())) == (0, 30)


@pytest.mark.parametrize(("low", "high"), [(0.0, 1.0), (0.0, 0.001), (0.97, 1.02)])
def test_noise_in_the_last_bits_is_no_drift(tmp_path, low, high):
    noisy = partial(with_noise, size=1e-4)
    assert verdicts_after(tmp_path, [noisy] * 10, low, high) == [None] * 10


def test_rounding_explains_the_next_level_and_no_other():
    asked = CalibrationQuestion("case", CANDIDATES[:2], 0)
    replies = [*(bytes([0, 0, level]) for level in range(160)), b""]
    assert not any(differs(*pair, asked) for pair in pairwise(replies))
    assert all(differs(*pair, asked) for pair in zip(replies, replies[2:], strict=False))


def test_only_a_near_tie_may_swap_the_last_place_of_a_full_reply():
    asked, weights = CalibrationQuestion("case", (), 0), [200, *[10] * (MOST_NAMED - 1)]
    recorded = reply_to(range(MOST_NAMED), weights)
    assert not differs(reply_to([*range(MOST_NAMED - 1), 700], weights), recorded, asked)
    assert differs(reply_to([700, *range(1, MOST_NAMED)], weights), recorded, asked)
    assert differs(reply_to([0, 2], [99, 1]), reply_to([0, 1], [99, 1]), asked)


def test_p1_a_node_is_not_counted_unchecked_when_no_case_may_be_replayed(tmp_path):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "Mrs Okafor, case")
        node, replays = bench.connect("a", faithful), DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        assert "can't be checked" in bench.links.absence("a", "fingerprint", replay_key(record))
        assert not node.asked
        running.cancel()

    asyncio.run(run())


@pytest.mark.parametrize(
    ("support", "verdict"), [(faithful, None), (lambda _: pack([1, 0]), DRIFTED)]
)
@pytest.mark.parametrize("runs_plugin", [False, True])
def test_a_node_that_answered_few_cases_is_checked_on_those(
    tmp_path, support, verdict, runs_plugin
):
    async def run():
        bench, (record, calibration) = make_bench(tmp_path), make_epoch(1, "first")
        answered = calibration.cutoff[1]
        unanswered = replace(answered, replies=(None, *answered.replies[1:]))
        replays = DriftCheck(bench.links, bench.fanout)
        running = asyncio.create_task(replays.run())
        bench.connect("a", support, runs_plugin=runs_plugin)
        await replays.include(
            record, replace(calibration, cutoff=(answered, *[unanswered] * 50_000))
        )
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        if runs_plugin and verdict is None:  # its first 64 replays take several checks
            await until(lambda: absence() != UNCHECKED)
        assert absence() == verdict
        running.cancel()

    asyncio.run(run())
