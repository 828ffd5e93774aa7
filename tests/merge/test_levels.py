"""Replies of levels, against their definition in exact arithmetic."""

import math
import struct
from fractions import Fraction

import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.merge import _levels
from concordance.merge.errors import RuleError
from concordance.merge.levels import (
    FULL_REACH,
    SILENT,
    SUPPORT,
    UNNAMED,
    entries,
    fits,
    from_support,
    levels_at,
    reply_of,
    reply_to,
)

weighed = st.dictionaries(st.integers(0, 65_535), st.floats(0, 1e300), max_size=60)
counted = st.dictionaries(st.integers(0, 300), st.integers(0, 10**7), max_size=60)


def level_by_definition(chance):
    return next((at for at in range(FULL_REACH) if Fraction(1, 2**at) <= chance**8), UNNAMED)


@given(counted, st.integers(0, 255))
def test_a_reply_names_each_chance_within_reach_rounded_down(weights, reach):
    total = sum(weights.values()) or 1
    levels = {at: level_by_definition(Fraction(weights[at], total)) for at in sorted(weights)}
    reply = reply_to(weights, list(weights.values()), reach)
    assert entries(reply) == [each for each in levels.items() if each[1] < reach]


@given(weighed)
def test_every_honest_reply_fits_and_shows_a_unit_of_support_at_most(weights):
    reply = reply_to(weights, list(weights.values()))
    assert fits(reply, 65_536, 60)
    assert sum(SUPPORT[level] for _, level in entries(reply)) <= 1024
    assert reply == reply_to(reversed(weights), list(weights.values())[::-1])


@pytest.mark.parametrize(
    ("places", "weights"),
    [
        ([0, 1], [1, -1e-300]),
        ([0, 1], [1, math.nan]),
        ([0, 1], [math.inf, 1]),
        ([0, 1], [math.inf, -math.inf]),
        ([3, 3], [1, 0]),
        ([0], [1, 1]),
        ([-1], [1]),
        ([65_536], [1]),
    ],
)
def test_unusable_weights_are_refused(places, weights):
    with pytest.raises(RuleError):
        reply_to(places, weights)


def test_a_place_past_the_candidates_is_refused_even_with_no_weight():
    assert reply_to([0, 4], [1, 0], candidates=5) == reply_to([0], [1])
    with pytest.raises(RuleError, match="outside"):
        reply_to([0, 5], [1, 0], candidates=5)


@pytest.mark.parametrize(
    "reply",
    [
        b"\0\0",
        reply_of([(5, 8)]),
        reply_of([(1, 8), (1, 8)]),
        reply_of([(2, 8), (1, 8)]),
        reply_of([(0, 8), (1, 7)]),
        reply_of([(0, 0), (1, 80)]),
        reply_of([(0, FULL_REACH)]),
        reply_of((place, 40) for place in range(4)),
    ],
)
def test_a_malformed_reply_does_not_fit(reply):
    assert fits(reply_of([(0, 8), (1, 16), (4, 16)]), 5, 3)
    assert not fits(reply, 5, 3)
    sent = (reply_of([(0, 8), (1, 16), (4, 17)]),) * 2 + (reply, None)
    terms = struct.pack("12i", 5, 3, 4, 5, 3, 2, 5, 3, 1, 5, 3, 1)
    assert list(_levels.checked_levels(sent, terms)) == [17, UNNAMED, SILENT, SILENT]
    with pytest.raises(ValueError, match="its terms"):
        _levels.checked_levels(sent, terms[:-4])


@given(st.lists(st.none() | weighed, max_size=6), st.lists(st.integers(0, 65_535), max_size=3))
def test_replies_gather_into_one_table(nodes, also):
    replies = tuple(None if e is None else reply_to(e, list(e.values())) for e in nodes)
    named = [dict(entries(each or b"")) for each in replies]
    wanted = sorted(set(also).union(*named))
    places, levels = _levels.gather(replies, tuple(also))
    assert memoryview(places).cast("H").tolist() == wanted
    assert list(levels) == [each.get(place, UNNAMED) for each in named for place in wanted]
    for place in wanted[:4]:
        pairs = zip(replies, named, strict=True)
        column = [SILENT if reply is None else each.get(place, UNNAMED) for reply, each in pairs]
        assert list(levels_at(replies, place)) == column


def test_the_support_of_an_older_node_becomes_levels():
    assert entries(from_support(struct.pack("<3H", 512, 0, 1), False)) == [(0, 8), (2, 80)]
    assert entries(from_support(struct.pack("<4H", 7, 3, 9, 256), True)) == [(7, 68), (9, 16)]
    assert from_support(struct.pack("<2H", 1000, 25), False) is None
    assert from_support(b"\0\0", True) is None
