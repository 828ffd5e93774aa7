"""Where a hub sees too little of a slower node's queue to keep it short, or must not skip it."""

import pytest

from tests.hub.muting.test_slower_plug_in import beside_a_busy_token


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its queue holds answers up")
def test_a_token_at_three_hubs_does_not_make_a_staller_of_a_much_slower_plug_in(monkeypatch):
    assert beside_a_busy_token(monkeypatch, 3, 0.018, 0.06, 1, 30)[0] == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="skipping it early would fill sets")
@pytest.mark.parametrize("hubs", [1, 3])
@pytest.mark.parametrize(
    "load", [(0.018, 0.03, 1, 40), (0.018, 0.03, 3, 50), (0.004, 0.008, 1, 200)]
)
def test_with_no_useful_bound_a_busy_token_makes_no_staller(monkeypatch, hubs, load):
    assert beside_a_busy_token(monkeypatch, hubs, *load, has_bound=False)[0] == []
