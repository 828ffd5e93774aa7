"""A noisy node counts, is paid for in the cutoffs, and is still caught when it changes."""

import asyncio
import random
from functools import partial
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from concordance.epoch.codec import decode_calibration, encode_calibration
from concordance.epoch.record import Calibration, CalibrationQuestion, ScoredQuestion
from concordance.hub.calibration.rows import Rows
from concordance.hub.cases.identity import with_ids
from concordance.hub.consensus.archive import Epoch
from concordance.hub.nodes.drift import DRIFTED, DriftCheck, replay_key
from concordance.hub.nodes.links import UNCHECKED
from concordance.hub.nodes.noise import (
    WINDOW,
    NoiseWatch,
    far_for,
    hardest,
    lowered,
    move_of,
    noise_of,
)
from concordance.merge.levels import SILENT, UNNAMED, reply_of
from concordance.merge.ramps import capped, sloped
from tests.epoch.builders import make_draft
from tests.hub.benches import NAMES, make_bench, until
from tests.hub.test_drift import CANDIDATES, evened_out, weights_of
from tests.replies import pack

ASKED = [CalibrationQuestion(f"case {index}", CANDIDATES, 0) for index in range(300)]


class Noisy:
    """A node whose weights are in this range, with noise of so many levels."""

    def __init__(self, deviation, low=0.0, high=1.0, seed=0):
        self.deviation, self.range, self.dice = deviation, (low, high), random.Random(seed)
        self.cases = [ScoredQuestion(a, (self.reply(a.question),) * len(NAMES)) for a in ASKED]
        self.noise = noise_of([move_of(*self.replay(each)) for each in self.cases[:48]])

    def reply(self, text, change=list):
        weights = change(weights_of(text, *self.range))
        return pack([each * 2 ** self.dice.gauss(0, self.deviation / 8) for each in weights])

    def replay(self, case, change=list):
        return self.reply(case.asked.question, change), case.replies[0], case

    def calibration(self):
        cases = tuple(lowered(each, {0: self.noise}) for each in self.cases)
        return Calibration(cases, noises=(("a", self.noise),))

    def falling(self, noises):
        return lambda weights: [weights[0] / 2 ** (noises * self.noise / 8), *weights[1:]]


def verdicts_after(folder, node, changes):
    """As it restarts with each change."""

    async def run():
        calibration, bench = node.calibration(), make_bench(folder)
        record, replays = make_draft(calibration, NAMES, 1), DriftCheck(bench.links, bench.fanout)
        replays._random.seed(0)
        running = asyncio.create_task(replays.run())
        await replays.include(record, calibration)
        absence = partial(bench.links.absence, "a", "fingerprint", replay_key(record))
        verdicts = []
        for number, change in enumerate(changes):
            reply = partial(node.reply, change=change)
            bench.connect("a", lambda q, reply=reply: reply(q.text), process=b"%d" % number)
            await until(lambda: absence() != UNCHECKED)
            verdicts.append(absence())
        bench.connect("a", lambda question: node.reply(question.text))
        await until(lambda: absence() is None)  # once mended, it counts again
        running.cancel()
        return verdicts

    return asyncio.run(run())


def reverse(weights):
    return weights[::-1]


def one_in_five(weights, calls=count()):  # noqa: B008
    return weights if next(calls) % 5 else weights[::-1]


@pytest.mark.parametrize(
    ("deviation", "low", "high", "change"),
    [
        (0.5, 0.5, 0.85, reverse),
        (2, 0, 1, evened_out),
        (2, 0, 1, one_in_five),
        (1, 0, 1, lambda weights: [each**1.4 for each in weights]),  # right answers rise
    ],
)
def test_p1_a_noisy_node_counts_until_it_changes(tmp_path, deviation, low, high, change):
    changes = [list, list, change, change]
    verdicts = verdicts_after(tmp_path, Noisy(deviation, low, high), changes)
    assert verdicts == [None, None, DRIFTED, DRIFTED]


@pytest.mark.parametrize("deviation", [0.3, 2])
def test_p1_a_fall_is_caught_before_it_uses_up_what_the_cutoffs_allow(tmp_path, deviation):
    node = Noisy(deviation)
    assert verdicts_after(tmp_path, node, [node.falling(0.1), node.falling(0.9)]) == [None, DRIFTED]


@pytest.mark.parametrize(("lost_in", "is_caught"), [(50, True), (100, False)])
def test_p1_one_lost_answer_brings_enough_replays_to_find_five_more(lost_in, is_caught):
    """Three of 300 cost less than the rank leaves spare, and may be outliers that were recorded."""
    node, dice = Noisy(0.5), random.Random(0)
    watch, lost = NoiseWatch(node.noise), node.cases[::lost_in]
    case = lost[0]
    while case and not watch.lean.suspects():
        watch.note(*node.replay(case, node.falling(40 * (case in lost))), False)
        case = watch.wanted and dice.choice(node.cases)
    assert bool(watch.lean.suspects()) == is_caught


def test_p1_four_lost_answers_of_300_are_caught_if_the_node_was_scored_twice():
    node = Noisy(0.5)
    watch = NoiseWatch(node.noise, was_scored_twice=True)
    for at, case in enumerate(node.cases):
        watch.note(*node.replay(case, node.falling(40 * (at % 75 == 0))), False)
    assert [*watch.doubted] == node.cases[::75] and not watch.has_changed
    for _ in range(4):
        watch.note(*node.replay(node.cases[0], node.falling(40)), False)
    assert watch.has_changed


def test_p1_answers_that_are_lost_on_one_case_in_twenty_are_soon_caught():
    node, replays = Noisy(2), 0
    watch = NoiseWatch(node.noise)
    while (replays < WINDOW or watch.wanted) and not watch.lean.suspects():
        watch.note(*node.replay(node.cases[replays], node.falling(10 * (replays % 20 == 0))), False)
        replays += 1
    assert watch.lean.suspects()


@pytest.mark.parametrize(("falling", "size", "caught"), [(0, 0, 0), (20, 1.5, 20), (4, 9, 0)])
def test_p1_a_shared_fall_on_the_hardest_cases_is_caught_and_liars_can_not_feign_one(
    falling, size, caught
):
    node, watches = Noisy(2), []
    for seat in range(20):
        watches.append(NoiseWatch(node.noise))
        for at, case in enumerate(node.dice.sample(node.cases, WINDOW)):
            change = node.falling(size * (at < 8 and seat < falling))
            watches[-1].note(*node.replay(case, change), at < 8)
    assert not any(each.has_changed for each in watches[4:])
    assert sum(each.falls_with(watches, budget=4) for each in watches) == caught


def is_flagged(node, is_twice, one_in=200):
    def reply(asked):
        times = node.dice.choice([1 / 30, 30]) if node.dice.random() < 1 / one_in else 1
        return node.reply(asked.question, lambda each: [each[0] * times / 8, *each[1:]])

    cases, watch = [], NoiseWatch(node.noise, was_scored_twice=is_twice)
    for asked in ASKED:
        case, again = ScoredQuestion(asked, (reply(asked),)), reply(asked)
        was_lucky = 2 * move_of(again, case.replies[0], case).fall > far_for(node.noise)
        cases.append(ScoredQuestion(asked, (again,)) if is_twice and was_lucky else case)
    for _ in range(2_000):
        case = next(iter(watch.doubted), None) or node.dice.choice(cases)
        watch.note(reply(case.asked), case.replies[0], case, False)
        if watch.has_changed or watch.lean.suspects():
            return True
    return False


@pytest.mark.parametrize("seed", [4, 43, 116])
def test_a_run_of_outliers_in_one_window_is_no_change(seed):
    assert not is_flagged(Noisy(0.5, seed=seed), True)


def test_outliers_on_record_count_once_so_no_unchanged_noisy_node_is_flagged():
    assert not any(is_flagged(Noisy(0.5, seed=seed), True) for seed in range(60))


def test_p1_answers_that_have_all_risen_far_are_still_a_change():
    node = Noisy(0.5)
    watch = NoiseWatch(node.noise, was_scored_twice=True)
    for case in node.cases[:WINDOW]:
        reply, recorded, _ = node.replay(case, node.falling(40))
        watch.note(recorded, reply, case, False)
    assert watch.has_changed


def test_noise_is_measured_in_levels_and_has_a_limit():
    assert [Noisy(each).noise for each in (0, 1e-4, 0.2, 2, 10)] == [0, 0, 1, 4, None]


def case_with(*levels):
    replies = (None if each is None else reply_of([(0, each)]) for each in levels)
    return ScoredQuestion(replace(ASKED[0], question=str(levels)), tuple(replies))


def test_only_the_noisy_nodes_levels_are_lowered_and_their_replies_stay():
    case = case_with(10, 10, 158, UNNAMED, None)
    paid = lowered(case, dict.fromkeys(range(1, 5), 3))
    assert list(paid.answer_levels) == [10, 13, UNNAMED, UNNAMED, SILENT]
    assert paid.replies == case.replies


def test_the_hardest_cases_are_those_with_the_fewest_votes():
    cases = [*(case_with(level, 0) for level in range(7)), case_with(UNNAMED, 8)]
    assert hardest(cases, capped(1), (), 0) == {cases[-1].asked.question}


def test_c7_a_liar_cannot_pass_easy_cases_off_as_the_hardest():
    cases = [*(case_with(UNNAMED, level, 0, 0) for level in range(7)), case_with(0, 0, 8, 8)]
    assert hardest(cases, capped(1), (), 1) == {cases[-1].asked.question}


def test_c7_the_hardest_cases_go_by_each_nodes_own_step():
    cases = [*(case_with(level, 110) for level in range(7)), case_with(70, 0)]
    assert hardest(cases, sloped(96, 8), (64, 128), 0) == {cases[-1].asked.question}


def test_what_noise_costs_is_stored_and_outlasts_another_members_new_row():
    calibration = with_ids(Noisy(2).calibration())
    assert decode_calibration(b"".join(encode_calibration(calibration))) == calibration
    record = make_draft(calibration, NAMES, 1)
    fresh = [ScoredQuestion(each.asked, each.replies[:1]) for each in calibration.cutoff]

    def with_new(name):
        wanted = [replace(e, fingerprint="new") if e.name == name else e for e in record.members]
        rows = Rows(Epoch(record, calibration), wanted)
        return rows.noises, [each.answer_levels for each in rows.joined(calibration.cutoff, fresh)]

    assert with_new("b") == ([("a", 4)], [each.answer_levels for each in calibration.cutoff])
    assert with_new("a") == ([], [each.answer_levels * 4 for each in fresh])


def test_the_saved_sample_still_opens():
    [path] = (Path(__file__).parents[1] / "samples").glob("calibration-3-noises/*")
    calibration = decode_calibration(path.read_bytes())
    assert calibration.noises == (("b", 3),)
    assert list(calibration.cutoff[0].answer_levels) == [10, 13]


@pytest.mark.parametrize(("level", "is_caught"), [(30, True), (68, False)])
def test_p1_an_answer_that_leaves_a_full_reply_is_lost_unless_it_nearly_tied(level, is_caught):
    others = [(at, 70) for at in range(1, 256)]
    recorded, reply = reply_of([(0, level), *others]), reply_of([*others, (256, 70)])
    probe = ScoredQuestion(CalibrationQuestion("case", (), 0), (recorded,))
    watch = NoiseWatch(5, was_scored_twice=True)
    for _ in range(5):
        watch.note(reply, recorded, probe, False)
    assert watch.has_changed == is_caught
