"""Each of several hubs sees too little of a much slower node's queue to keep it short."""

import pytest

from tests.hub.muting.test_slower_plug_in import A_HABIT, beside_a_busy_token


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its queue holds answers up")
def test_a_much_slower_plug_in_holds_up_few_answers_of_a_token_at_three_hubs(monkeypatch):
    *_, held_up = beside_a_busy_token(monkeypatch, 3, 0.018, 0.06, 1, 30)
    assert held_up < A_HABIT
