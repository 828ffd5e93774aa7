from concordance.node.intake import HubClock

OFFSET_MS = 7_000_000


def test_a_backlog_shows_as_queueing_whatever_the_clocks_offset():
    clock = HubClock()
    assert clock.queued_ms(1_900, OFFSET_MS + 1_905) == 0
    assert clock.queued_ms(2_100, OFFSET_MS + 3_105) == 1_000


def test_a_hub_clock_that_stood_still_is_forgiven_within_four_seconds():
    clock = HubClock()
    clock.queued_ms(0, OFFSET_MS)
    queued = [clock.queued_ms(sent, OFFSET_MS + 3_000 + sent) for sent in range(100, 4_100, 100)]
    assert (queued[0], queued[-1]) == (3_000, 0)


def test_a_message_from_just_before_the_window_is_set_against_it():
    clock = HubClock()
    assert [clock.queued_ms(sent_ms, 9_000) for sent_ms in (4_100, 3_900)] == [0, 200]
