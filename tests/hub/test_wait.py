"""The wait for one question: whom a hub goes on without, and when."""

import math
import random
from dataclasses import dataclass

import pytest

from concordance.hub.nodes.batch import AtWork, Batch, Dropped, Moment, Responded
from concordance.hub.nodes.outcome import NodeState, Panel
from concordance.hub.nodes.patience import Patience
from concordance.hub.nodes.reply_timers import ReplyTimers
from concordance.merge.limits import slack_of
from concordance.wire.catalogue import Catalogue, Condition
from concordance.wire.messages import Capacity, Decline, Replies

DEADLINE, NEVER, SUPPORT = 400, math.inf, bytes(3)


@dataclass
class Node:
    """When, in milliseconds, each thing happens to one node."""

    response: float = 2
    scores: bool = True  # else its response is a failure
    lost: float = NEVER  # when its link closes
    start: NodeState = NodeState.PENDING
    overdue: bool = False
    usual: float = 1
    jitter: float = 0  # by which one earlier reply in four was slower

    @property
    def replies(self):
        in_time = self.response < min(DEADLINE, self.lost)
        return self.start is NodeState.PENDING and self.scores and in_time


def play(panel, nodes):
    """Drives a batch of one question, as a hub would. Returns its outcome and when it settled."""
    timers, events = ReplyTimers(), []
    for name, node in nodes.items():
        for sent_s, more in [(-4, node.jitter), (-3, 0), (-2, 0)] if node.jitter else ():
            timers.receive({name: sent_s + (node.usual + more) / 1000}, sent_s)
        timers.receive({name: node.usual / 1000 - 1}, -1)
        response = Replies(1, True, [SUPPORT]) if node.scores else Decline(1, "failed")
        events += [(node.lost, Dropped(name, NodeState.LOST))]
        events += [(node.response, Responded(name, response))]
    timers.overdue.update(name for name, node in nodes.items() if node.overdue)
    timers.stalled |= timers.overdue
    batch = Batch(panel, {1: 1}, [nodes[name].start for name in panel.names], timers)
    if settled := batch.handle(Moment.DUE, 0).settled:
        return settled[0][1], 0
    wake_at_s = batch.handle(Moment.SENT, 0).wake_at_s
    for at, event in sorted(events, key=lambda event: event[0]):
        while wake_at_s < at / 1000:
            step = batch.handle(Moment.WOKE, wake_at_s)
            if step.settled:
                return step.settled[0][1], round(1000 * wake_at_s)
            wake_at_s = (batch.handle(Moment.SENT, wake_at_s) if step.send else step).wake_at_s
        step = batch.handle(event, at / 1000)
        if step.settled:
            return step.settled[0][1], at
        wake_at_s = step.wake_at_s or wake_at_s
    raise AssertionError("the question outlived its deadline")


def any_node(dice, trouble):
    """With no `trouble` it replies before the deadline, though perhaps after its timer."""
    node = Node(dice.uniform(0, dice.choice([12, 12, 399])), overdue=dice.random() < 0.1)
    match dice.randrange(5) if trouble else None:
        case 0:
            node.start = dice.choice([NodeState.AWAY, NodeState.QUARANTINED, NodeState.RELIEVED])
            node.response = NEVER if node.start is NodeState.RELIEVED else node.response
        case 1 | 2:
            node.response = NEVER
        case 3:
            node.scores = False
        case 4:
            node.lost, node.response = node.response, NEVER
    return node


@pytest.mark.parametrize(
    ("size", "budget", "slack", "count"),
    [
        (7, 2, 1, 4_000),
        (13, 4, 2, 2_000),
        (40, 8, 3, 1_500),
        (100, 20, 8, 700),
        pytest.param(13, 4, 2, 200_000, marks=pytest.mark.long),
        pytest.param(40, 8, 3, 100_000, marks=pytest.mark.long),
    ],
)
def test_p2_p7_on_any_schedule_a_hub_answers_if_it_can_and_passes_over_few(
    size, budget, slack, count
):
    names, passed_over = [f"node-{number:02}" for number in range(size)], 0
    for seed in range(count):
        dice = random.Random(seed)
        troubled = dice.sample(names, dice.choice([0, 1, slack, budget, budget + 1]))
        slow = dice.sample(names, dice.choice([0, 1, slack, slack + 1, size]))
        nodes = {
            n: any_node(dice, n in troubled) if n in troubled + slow else Node() for n in names
        }
        muted = frozenset(dice.sample(names, dice.choice([0, 0, 1, budget])))
        panel = Panel(
            1,
            names,
            [""] * size,
            budget,
            DEADLINE,
            muted,
            slack=slack,
            has_useful_bound=seed % 3 > 0,
        )
        outcome, _ = play(panel, nodes)
        in_time = sum(node.replies for node in nodes.values())
        assert outcome.answerable == (in_time >= panel.quorum), f"P2, seed {seed}"
        counted = {name for name, reply in zip(names, outcome.counted, strict=True) if reply}
        assert counted == outcome.named(NodeState.REPLIED)
        assert all(nodes[name].replies for name in counted)
        if outcome.answerable and any(nodes[n].replies for n in set(names) - counted - muted):
            silent = outcome.named(NodeState.PENDING, NodeState.AWAY, NodeState.LOST) - muted
            assert panel.has_useful_bound and len(silent) <= slack, f"P7, seed {seed}"
            passed_over += 1
    assert passed_over > 100


def forty(has_useful_bound=True, patience=None, **odd):
    names = [f"n{number}" for number in range(40)]
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, slack=3, has_useful_bound=has_useful_bound)
    panel.patience = patience
    outcome, at = play(panel, dict.fromkeys(names, Node()) | odd)
    return at, [seat for seat, reply in enumerate(outcome.counted) if reply is None]


def test_three_stalled_nodes_cost_the_timer_and_a_fourth_is_awaited():
    stalled = {f"n{number}": Node(105 + number) for number in range(4)}
    assert forty(**stalled) == (105, [1, 2, 3])
    del stalled["n0"]
    assert forty(**stalled) == (11, [1, 2, 3])
    assert forty(n0=Node(start=NodeState.AWAY), **stalled) == (106, [0, 2, 3])


@pytest.mark.parametrize(("others", "passed_over"), [(21, 41), (201, 251)])
def test_a_question_that_is_slow_everywhere_gives_the_last_nodes_longer(others, passed_over):
    slow = {f"n{number}": Node(others) for number in range(1, 40)}
    assert forty(n0=Node(NEVER), **slow) == (passed_over, [0])


def test_with_no_useful_bound_every_node_is_awaited():
    assert forty(False, n0=Node(300, overdue=True)) == (300, [])
    assert forty(False, n0=Node(NEVER)) == (DEADLINE, [0])


@pytest.mark.parametrize(("votes_that_fill", "wait"), [(6, DEADLINE), (7, 11)])
def test_with_no_useful_bound_three_stalls_cost_the_timer_if_far_more_would_fill_a_set(
    votes_that_fill, wait
):
    names, catalogue = [f"n{number}" for number in range(40)], Catalogue([Condition("gout")])
    terms = {"catalogue": catalogue, "slack": 3, "votes_that_fill": votes_that_fill}
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, patience=growing(0.1, math.inf), **terms)
    nodes = dict.fromkeys(names, Node()) | dict.fromkeys(names[:3], Node(NEVER))
    assert play(panel, nodes)[1] == wait
    assert play(panel, nodes | {"n3": Node(300)})[1] == max(wait, 300)


def test_an_overdue_node_costs_no_time_and_counts_if_it_is_not_the_last():
    assert forty(n0=Node(NEVER, overdue=True)) == (2, [0])
    assert forty(n0=Node(3, overdue=True), n1=Node(4)) == (4, [])


def test_a_node_whose_link_closes_is_awaited_no_longer():
    assert forty(False, n0=Node(NEVER, lost=5)) == (5, [0])


def test_liars_that_decline_or_are_quarantined_make_no_stalled_node_cost_more():
    liars = {"n1": Node(scores=False), "n2": Node(scores=False), "n3": Node(scores=False)}
    liars["n4"] = Node(start=NodeState.QUARANTINED)
    assert forty(n0=Node(NEVER), **liars) == (11, [0, 1, 2, 3, 4])


def growing(each, bound):
    """For a rule that keeps 0.5 of a candidate, and so much more for each whole vote."""
    return Patience(lambda replies, choices: 0.5 + each * replies.count(None), bound)


def test_p7_any_number_of_late_nodes_are_passed_over_while_the_set_keeps_to_the_bound():
    late = {f"n{number}": Node(200 + number) for number in range(8)}
    assert forty(patience=growing(0.03, 0.8), **late) == (100, [*range(8)])
    for node in list(late.values())[3:]:
        node.overdue = True
    assert forty(patience=growing(0.03, 0.8), **late) == (11, [*range(8)])
    assert forty(patience=growing(0.055, 0.8), **late) == (202, [*range(3, 8)])


def test_a_large_set_that_waited_for_a_fourth_node_does_not_wait_on_for_the_other_three():
    stalled = {f"n{number}": Node(NEVER, overdue=True) for number in range(3)}
    resumed = Node(20, overdue=True)
    assert forty(patience=growing(0.15, 0.8), n3=resumed, **stalled) == (20, [0, 1, 2])


def test_with_no_useful_bound_a_late_node_is_passed_over_only_if_it_adds_little():
    assert forty(False, growing(0.02, math.inf), n0=Node(300)) == (300, [])
    assert forty(False, growing(0.02, math.inf), n0=Node(300, overdue=True)) == (2, [0])
    assert forty(False, growing(0.03, math.inf), n0=Node(300, overdue=True)) == (300, [])


def among(size, usual, odd, patience=None, votes_that_fill=None):
    """When it settles, and how many it lacks. By default a reply is worth 1,680 / `size` ms."""
    nodes = {f"n{at}": each for at, each in enumerate(odd + [usual] * (size - len(odd)))}
    terms = {"slack": slack_of(size // 5), "votes_that_fill": votes_that_fill or size // 3}
    panel = Panel(1, [*nodes], [""] * size, size // 5, DEADLINE, has_useful_bound=True, **terms)
    panel.patience = patience
    outcome, at = play(panel, nodes)
    return at, outcome.counted.count(None)


def test_on_far_links_a_reply_that_a_lost_packet_held_up_is_awaited_only_if_it_helps():
    far, held, gone = Node(81, usual=80), Node(92, usual=80), Node(NEVER, usual=80)
    assert among(40, far, [held]) == (92, 0)
    assert among(40, far, [gone]) == (94, 1)
    assert among(40, far, [held], votes_that_fill=100) == (91, 1)
    helps, barely = growing(0.1, 0.8), growing(0.01, 0.8)
    for each in helps, barely:
        each.measure([SUPPORT] * 40, 1, 8, 0)
    assert among(40, far, [Node(102, usual=80)], helps) == (102, 0)
    assert among(40, far, [gone], helps) == (187, 1)
    assert among(40, far, [Node(102, usual=80)], barely) == (94, 1)


@pytest.mark.parametrize(("slow", "settled"), [(1, (76, 1)), (5, (99, 5)), (15, (152, 15))])
def test_jitter_is_allowed_for_only_as_long_as_the_likely_replies_are_worth(slow, settled):
    crowded = Node(330, usual=65, jitter=40)
    assert among(250, Node(66, usual=65), [crowded] * slow) == settled


@pytest.mark.parametrize(
    ("size", "slow", "settled"), [(40, 1, (140, 0)), (250, 1, (94, 1)), (250, 15, (140, 0))]
)
def test_hospitals_that_are_always_slower_are_awaited_if_they_are_worth_it(size, slow, settled):
    assert among(size, Node(66, usual=65), [Node(140, usual=139)] * slow) == settled


def test_the_wait_ends_sooner_once_most_of_the_late_replies_have_come():
    crowded = [Node(90 if at else NEVER, usual=65, jitter=40) for at in range(15)]
    at, missing = among(250, Node(66, usual=65), crowded)
    assert at <= 100 and missing == 1


def test_nodes_that_are_not_likely_to_reply_earn_no_wait():
    usual, crowded = Node(66, usual=65), Node(330, usual=65, jitter=40)
    stalled, too_slow = Node(NEVER, usual=65, overdue=True), Node(390, usual=390, overdue=True)
    assert among(250, usual, [crowded, *[stalled] * 9, *[too_slow] * 9]) == (76, 19)


@pytest.mark.parametrize(("each", "settled"), [(0, (76, 1)), (0.001, (76, 1)), (0.02, (110, 0))])
def test_a_flood_makes_a_hub_wait_longer_and_no_reply_makes_it_wait_less(each, settled):
    patience = growing(each, 0.8)
    patience.measure([SUPPORT] * 250, 1, 50, 0)
    crowded = Node(110, usual=65, jitter=40)
    assert among(250, Node(66, usual=65), [crowded], patience) == settled


def test_the_gain_is_measured_from_served_sets_and_seldom():
    sizes = []
    patience = Patience(lambda replies, _: sizes.append(1) or 20 + replies.count(None), 100)
    for _ in range(3):
        forty(patience=patience, n0=Node(NEVER))
    assert (len(sizes), patience.gain) == (2, pytest.approx(1 / 21))


def test_a_liar_that_poses_as_a_busy_plug_in_holds_up_few_answers():
    names, timers, waits_s = [*"abcdefg"], ReplyTimers(), []
    panel = Panel(1, names, [""] * 7, 2, DEADLINE, slack=1, has_useful_bound=True)
    for start_s in range(1_200):
        batch, now_s = Batch(panel, {1: 1}, [NodeState.PENDING] * 7, timers), start_s
        replies = [Responded(name, Replies(1, True, [SUPPORT])) for name in names[1:]]
        for event in Moment.DUE, Moment.SENT, AtWork("a", Capacity(0, 1, 300_000)), *replies:
            step = batch.handle(event, now_s)
        while not step.settled:
            step = batch.handle(Moment.WOKE, now_s := now_s + 0.011)
        waits_s.append(now_s - start_s)
    assert min(waits_s[:200]) > 0.3
    assert sum(wait_s > 0.02 for wait_s in waits_s[200:]) <= 2


@pytest.mark.parametrize(("size", "awaited_ms"), [(7, 400), (40, 174), (250, 28)])
def test_a_plug_in_that_is_behind_and_keeps_reporting_gets_what_a_few_replies_are_worth(
    size, awaited_ms
):
    names, timers = [f"n{number}" for number in range(size)], ReplyTimers()
    timers.receive(dict.fromkeys(names, -0.999), -1)
    terms = {"slack": slack_of(size // 5) + 1, "votes_that_fill": size // 3}
    panel = Panel(1, names, [""] * size, size // 5, DEADLINE, has_useful_bound=True, **terms)
    batch = Batch(panel, {1: 1}, [NodeState.PENDING] * size, timers)
    replies = [Responded(name, Replies(1, True, [SUPPORT])) for name in names[1:]]
    for event in Moment.DUE, Moment.SENT, *replies:
        batch.handle(event, 0)
    for at_ms in range(10, DEADLINE + 1):
        timers.note_report("n0", at_ms / 1000)
        if batch.handle(Moment.WOKE, at_ms / 1000).settled:
            break
    assert at_ms == pytest.approx(awaited_ms, abs=1)


@pytest.mark.parametrize(("size", "sets"), [(5, 30), (19, 200)])
def test_p7_one_set_is_weighed_for_a_whole_batch_only_while_sets_are_far_under_the_bound(
    size, sets
):
    names, weighed = [f"n{number}" for number in range(40)], []
    patience = Patience(lambda replies, _: weighed.append(replies.count(None)) or size, 19.5)
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, slack=3, has_useful_bound=True)
    panel.patience, timers = patience, ReplyTimers()
    timers.overdue, timers.stalled = {*names[:8]}, {*names[:8]}
    for _ in range(20):
        batch = Batch(panel, dict.fromkeys(range(10), 50), [NodeState.PENDING] * 40, timers)
        batch.handle(Moment.DUE, 0)
        for name in names[8:]:
            step = batch.handle(Responded(name, Replies(0, True, [SUPPORT] * 10)), 0.002)
        assert len(step.settled) == 10
    assert len(weighed) == sets


def test_p2_a_late_node_is_awaited_to_make_up_the_32():
    failing = {f"n{number}": Node(scores=False) for number in range(7)}
    assert forty(**failing, n8=Node(51), n9=Node(61)) == (51, [*range(7), 9])


def test_muting_is_told_that_a_failing_node_costs_much_and_one_passed_over_or_cut_off_little():
    names = [f"n{number}" for number in range(40)]
    odd = Node(NEVER), Node(scores=False), Node(NEVER, lost=1), Node(start=NodeState.AWAY)
    panel = Panel(1, names, [""] * 40, 8, DEADLINE, slack=3, has_useful_bound=True)
    outcome, _ = play(panel, dict.fromkeys(names, Node()) | dict(zip(names, odd, strict=False)))
    assert outcome.costs_ms()[:5] == pytest.approx([11, NEVER, math.nan, math.nan, 2], nan_ok=True)


def test_far_nodes_are_asked_first_and_a_slow_spell_makes_no_node_far():
    names, timers = [*"abcd"], ReplyTimers()
    panel = Panel(1, names, [""] * 4, 1, DEADLINE)
    for sent_s in range(100):
        slowness_s = 0.1 * (sent_s > 0)
        for name, took_s in zip(names, (0.002, 0.065, 0.001 + slowness_s, 0.035), strict=True):
            timers.receive({name: sent_s + took_s}, sent_s)
        batch = Batch(panel, {1: 1}, [NodeState.PENDING] * 4, timers)
        assert batch.handle(Moment.DUE, sent_s + 0.5).send == [*"bdac"]
