"""The wait for one question, on random schedules: liars never get to choose the honest group."""

import math
import random
from dataclasses import dataclass

import pytest

from concordance.hub.nodes import batch as batches
from concordance.hub.nodes.batch import Batch, Lost, Moment, Receipted, Responded, Roll
from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.receipt_timers import ReceiptTimers
from concordance.wire.messages import Decline, Reply

DEADLINE, NEVER, SUPPORT = 400, math.inf, bytes(2)


@dataclass
class Node:
    """When each thing happens to one node. The timer is fixed before the question is sent."""

    timer: float
    receipt: float
    response: float
    scores: bool = True  # else its response is a failure
    declines: bool = False  # its receipt says that it has left the epoch
    stalls: float = NEVER  # when it misses a later receipt
    lost: float = NEVER  # when its link closes
    asked: bool = True
    in_doubt: bool = False  # it left an earlier question unfinished

    @property
    def takes(self):
        return self.asked and not self.declines and self.receipt < DEADLINE

    @property
    def replies(self):
        return self.takes and self.scores and self.response < DEADLINE


def any_node(dice, trouble):
    """With no `trouble` it replies before the deadline, though perhaps after its timer."""
    receipt = dice.choice([dice.uniform(0, 12), dice.uniform(0, 12), dice.uniform(0, 390)])
    response = dice.uniform(receipt, dice.choice([receipt + 2, 399]))
    node = Node(dice.choice([0, 10, 10, 10, 10, 60]), receipt, response)
    if dice.random() < 0.15:
        node.stalls = dice.uniform(receipt, DEADLINE)
    match trouble and dice.randrange(5):
        case False:
            pass
        case 0:
            node.asked = False
        case 1:
            node.declines, node.scores = True, False
        case 2:
            node.receipt = node.response = NEVER
        case 3:
            node.scores = False
        case 4:
            node.response, node.lost = NEVER, dice.choice([NEVER, response])
    return node


def play(panel, nodes, long_away=frozenset()):
    """Drives a batch of one question, as a hub would. Returns its outcome and when it settled."""
    asked = [name for name, node in nodes.items() if node.asked]
    in_doubt = {name for name, node in nodes.items() if node.in_doubt}
    timers, events = ReceiptTimers(), [(DEADLINE + 1, None)]
    timers.timers_s = lambda *terms: {name: nodes[name].timer / 1000 for name in asked}
    for name in asked:
        node = nodes[name]
        response = Reply(1, True, SUPPORT) if node.scores else Decline(1, "failed")
        events += [
            (node.receipt, Receipted(name, has_left=node.declines)),
            (node.response, Responded(name, [response])),
            (node.stalls, name),
            (node.lost, Lost(name)),
        ]
        if not node.timer:
            timers.miss(name, 0)
    batch = Batch(1, panel, {1: 1}, timers, asked, in_doubt, long_away=long_away)
    if settled := batch.handle(Moment.DUE, 0).settled:
        return settled[0][1], 0
    wake_at_s = batch.handle(Moment.SENT, 0).wake_at_s
    for at, event in sorted(events, key=lambda event: event[0]):
        while wake_at_s < at / 1000:
            step = batch.handle(Moment.WOKE, wake_at_s)
            if step.settled:
                return step.settled[0][1], round(1000 * wake_at_s)
            wake_at_s = step.wake_at_s
        if isinstance(event, str):
            timers.miss(event, 2)
        elif settled := batch.handle(event, at / 1000).settled:
            return settled[0][1], at
    raise AssertionError("the question outlived its deadline")


def honest_group(panel, honest):
    """Chosen from the honest nodes' receipts alone, so by nothing that follows the question."""
    unmuted = {name: node for name, node in honest.items() if name not in panel.muted}
    trusted = {name: node for name, node in unmuted.items() if not node.in_doubt}
    never = {name for name, node in trusted.items() if not node.takes}
    overdue = [name for name, node in trusted.items() if node.takes and node.receipt > node.timer]
    last_first = sorted(overdue, key=lambda name: -honest[name].receipt)
    return unmuted.keys() - never - set(last_first[: max(panel.spare - len(never), 0)])


def has_group(panel, outcome, group):
    """Whether the rule's set must contain this group's. A full unit is as good as leaving out."""
    replies, unfinished, _ = outcome.responses
    unmuted = [seat for seat, name in enumerate(panel.names) if name not in panel.muted]
    absent = {seat for seat in unmuted if replies[seat] is None and seat not in unfinished}
    left_out = {seat for seat in unmuted if panel.names[seat] not in group} - set(unfinished)
    assert replies.count(None) <= panel.budget
    return absent <= left_out and len(left_out) <= panel.budget + min(panel.spare, len(absent))


def schedules(size, budget, spare, count):
    """Within P1 or P6: liars and missing nodes fit the budget, or the missing fit the spare."""
    names = [f"node-{number:02}" for number in range(size)]
    for seed in range(count):
        dice = random.Random(seed)
        liars = set(dice.sample(names, dice.choice([budget, budget, dice.randint(0, budget)])))
        others = [name for name in names if name not in liars]
        missing = dice.sample(others, dice.randint(0, max(spare, budget - len(liars))))
        slow = dice.sample(others, dice.choice([0, 1, spare, spare + 1, len(others)]))
        if 2 * spare > budget:  # nodes that are only overdue then count among the missing
            slow = missing
        honest = {
            name: any_node(dice, name in missing) if name in missing + slow else Node(10, 1, 2)
            for name in others
        }
        muted = frozenset(dice.sample(names, dice.choice([0, 0, 1, budget])))
        silence = dice.choice([0, 0.3, 0.9])
        lying = {name: any_node(dice, dice.random() < silence) for name in sorted(liars)}
        for node in (honest | lying).values():
            node.in_doubt = seed % 4 == 0 and dice.random() < 0.3
        yield (
            seed,
            Panel(1, names, [""] * size, budget, DEADLINE, muted, spare=spare),
            honest,
            lying,
        )


@pytest.mark.parametrize(
    ("size", "budget", "spare", "count"),
    [
        (7, 2, 1, 4_000),
        (13, 4, 2, 2_000),
        (13, 4, 4, 1_000),
        (40, 8, 3, 1_500),
        pytest.param(13, 4, 2, 200_000, marks=pytest.mark.long),
        pytest.param(40, 8, 3, 100_000, marks=pytest.mark.long),
    ],
)
def test_p6_one_honest_group_stays_in_the_rule_whatever_liars_time(size, budget, spare, count):
    let_in = 0
    for seed, panel, honest, lying in schedules(size, budget, spare, count):
        nodes = honest | lying
        outcome, _ = play(panel, nodes, nodes.keys())
        in_time = sum(node.replies for node in nodes.values())
        assert outcome.answerable == (in_time >= panel.quorum), f"P2, seed {seed}"
        if outcome.answerable:
            assert has_group(panel, outcome, honest_group(panel, honest)), f"seed {seed}"
            long_away = set(random.Random(seed).sample(panel.names, seed % size))
            panel.has_useful_bound = seed % 3 == 0
            sudden, _ = play(panel, nodes, long_away) if seed < 10_000 else (outcome, None)
            assert has_group(panel, sudden, honest_group(panel, honest)), f"seed {seed}"
            used = outcome.responses.replies
            let_in += any(used[panel.seats[name]] for name in outcome.absent)
    assert let_in


def test_the_same_schedules_catch_a_wait_that_takes_overdue_nodes_back(monkeypatch):
    class Forgiving(Roll):
        def take_receipt(self, name):
            self.absent.discard(name)
            self._overdue.discard(name)
            super().take_receipt(name)

    monkeypatch.setattr(batches, "Roll", Forgiving)
    kept = [
        has_group(panel, outcome, honest_group(panel, honest))
        for _, panel, honest, lying in schedules(13, 4, 2, 300)
        if (outcome := play(panel, honest | lying)[0]).answerable
    ]
    assert not all(kept)


def forty(spare=3, **odd):
    names = [f"n{number}" for number in range(40)]
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, spare=spare)
    outcome, at = play(panel, dict.fromkeys(names, Node(10, 1, 2)) | odd)
    replies, unfinished, _ = outcome.responses
    return at, [seat for seat, reply in enumerate(replies) if reply is None], list(unfinished)


def test_three_stalled_nodes_cost_the_timer_and_a_fourth_is_awaited():
    stalled = {f"n{number}": Node(10, 100 + number, 105 + number) for number in range(4)}
    assert forty(**stalled) == (105, [1, 2, 3], [])
    del stalled["n0"]
    assert forty(**stalled) == (10, [1, 2, 3], [])
    assert forty(spare=0, **stalled) == (108, [], [])


def test_p1_nodes_get_whole_votes_if_more_have_only_just_gone_than_there_are_spare_places():
    names = [f"n{number}" for number in range(40)]
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, spare=3)
    gone = [Node(10, NEVER, NEVER), Node(10, 1, 2, asked=False)] * 4
    nodes = dict.fromkeys(names, Node(10, 1, 2)) | dict(zip(names, gone, strict=False))
    for long_away, unfinished in {0: range(8), 4: range(4, 8), 5: (), 8: ()}.items():
        outcome, _ = play(panel, nodes, set(names[:long_away]))
        assert outcome.responses.unfinished == list(unfinished)
        # So liars that keep coming and going are muted as stallers.
        assert panel.seats_of(outcome.went_together) == list(unfinished)


def test_an_absent_node_stays_absent_though_its_scores_beat_the_answer():
    assert forty(n0=Node(10, 11, 12), n1=Node(10, 1, 300)) == (300, [0], [])


def test_a_node_with_a_receipt_is_awaited_until_the_deadline_or_until_it_stalls():
    assert forty(n0=Node(10, 1, NEVER)) == (DEADLINE, [0], [0])
    assert forty(n0=Node(10, 1, NEVER, stalls=15)) == (20, [0], [0])
    assert forty(n0=Node(10, 1, NEVER, lost=5)) == (10, [0], [0])


def test_p2_a_late_reply_is_let_in_only_to_make_up_the_32():
    failing = {f"n{number}": Node(10, 1, 2, scores=False) for number in range(7)}
    late = {"n8": Node(10, 50, 51), "n9": Node(10, 60, 61)}
    assert forty(**failing, **late) == (51, [*range(7), 9], [*range(7)])


def test_muting_is_told_that_an_unfinished_node_costs_much_and_one_passed_over_little():
    names = [f"n{number}" for number in range(40)]
    odd = {"n0": Node(10, NEVER, NEVER), "n1": Node(10, 1, 2, scores=False)}
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, spare=3)
    outcome, _ = play(panel, dict.fromkeys(names, Node(10, 1, 2)) | odd)
    assert outcome.costs_ms()[:3] == [0, NEVER, 2]
