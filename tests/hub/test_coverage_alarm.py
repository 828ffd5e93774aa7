import random

from concordance.hub.answering.coverage_alarm import CoverageAlarm


def first_alarm(test, miss_rate, checks, rng):
    for number in range(checks):
        test.observe(rng.random() >= miss_rate)
        if test.rejected:
            return number
    return None


def test_looking_after_every_check_rarely_raises_a_false_alarm():
    rng, alarms = random.Random(0), 0
    for _ in range(200):
        pool_rate = sum(rng.random() < 0.05 for _ in range(200)) / 200
        alarms += first_alarm(CoverageAlarm(0.05, 200), pool_rate, 1000, rng) is not None
    assert alarms <= 6  # the bound of 1% expects 2, and passes 6 with a chance under 0.5%


def test_a_late_fall_in_coverage_is_noticed_and_the_alert_ends_with_it():
    rng, test = random.Random(1), CoverageAlarm(0.05, 500)
    assert first_alarm(test, 0.03, 5000, rng) is None
    assert first_alarm(test, 0.5, 200, rng) is not None
    for _ in range(400):
        test.observe(True)
    assert not test.rejected
