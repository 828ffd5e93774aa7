"""Where a hub sees too little of a slower node's queue to keep it short."""

import pytest

from tests.hub.muting.test_slower_plug_in import beside_a_busy_token


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its queue holds answers up")
def test_a_token_at_three_hubs_does_not_make_a_staller_of_a_much_slower_plug_in(monkeypatch):
    assert beside_a_busy_token(monkeypatch, 3, 0.018, 0.06, 1, 30)[0] == []
