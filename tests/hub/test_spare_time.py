from concordance.hub.answering.spare_time import SpareTime


def verdicts(*cores):
    """One for each 0.1 s, in which the hub used that many cores."""
    spare = SpareTime(0, 0)
    return [spare.is_quiet(step / 10, sum(cores[:step]) / 10) for step in range(1, len(cores) + 1)]


def test_a_hub_is_quiet_only_while_it_uses_well_under_a_core():
    assert all(verdicts(*[0.5] * 20)[5:])
    assert not any(verdicts(*[0.9] * 20))


def test_a_build_ends_the_quiet_at_once_and_only_while_it_lasts():
    found = verdicts(*[0.3] * 10, *[8] * 10, *[0.3] * 10)
    assert found[9] and not any(found[10:20]) and found[-1]
