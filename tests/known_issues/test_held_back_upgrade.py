"""The sizes are those that the outside check met while it upgraded 10 hospitals."""

import asyncio
from unittest import mock

import pytest

from concordance.hub.calibration import worsening
from concordance.hub.calibration.worsening import Past, Sizes


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it is taken for a bad night")
def test_a_sound_node_is_taken_back_when_calm_sets_are_traded_for_a_useful_bound():
    was, now = Sizes(12.5, 375), Sizes(24.8, 124.2)
    with mock.patch.object(worsening, "_sizes_of", return_value=now):
        assert not asyncio.run(Past(limit=was).objection(None, None, [], mends=True))
