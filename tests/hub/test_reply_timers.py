from concordance.hub.nodes.outcome import Panel
from concordance.hub.nodes.reply_timers import ReplyTimers

NAMES = [f"n{number}" for number in range(40)]
PANEL = Panel(1, NAMES, [""] * 40, 8, 400, slack=3)


def timers_after(*waits_s, panel=PANEL):
    """The last of `waits_s` is for all the other nodes too."""
    timers = ReplyTimers()
    for sent_s in range(100):
        for name, wait_s in zip(NAMES, (*waits_s, *waits_s[-1:] * 40), strict=False):
            timers.receive({name: sent_s + wait_s}, sent_s)
    timers.refresh(panel, 200)
    return timers


def in_ms(timers, seats):
    return [round(1000 * timers.of(NAMES[seat]).allowed_s) for seat in seats]


def test_each_link_has_its_own_timer_and_liars_lengthen_only_theirs_and_not_far():
    assert in_ms(timers_after(*[0.39] * 10, 0.05, 0.001), (0, 10, 11)) == [83, 60, 11]


def test_a_consortium_that_is_far_apart_is_not_taken_for_stalled():
    assert set(in_ms(timers_after(0.2), range(40))) == {210}


def test_where_a_reply_is_worth_little_a_far_liar_holds_answers_up_for_less():
    panel = Panel(1, NAMES, [""] * 40, 8, 400, slack=3, votes_that_fill=80)
    assert in_ms(timers_after(0.25, 0.065, panel=panel), (0, 1)) == [153, 75]


def test_a_stall_counts_once():
    timers = timers_after(0.001)
    for number in range(100, 300):
        timers.receive({"n0": 204}, 200 + number / 100)
    timers.receive({"n0": 205.002}, 205)
    timers.refresh(PANEL, 300)
    assert in_ms(timers, [0]) == [11]


def test_a_lossy_link_is_timed_by_the_replies_that_lost_nothing():
    timers = ReplyTimers()
    for sent_s in range(100):
        for name in NAMES:
            timers.receive({name: sent_s + (0.08 if sent_s % 6 else 0.19)}, sent_s)
    timers.refresh(PANEL, 200)
    assert in_ms(timers, [0]) == [90]
