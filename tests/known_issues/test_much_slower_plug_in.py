"""Each of several hubs sees too little of a much slower node's queue to keep it short."""

from tests.hub.muting.test_slower_plug_in import A_HABIT, beside_a_busy_token
from tests.known_issues.showing import known, the_fault


@known("its queue holds answers up")
def test_a_much_slower_plug_in_holds_up_few_answers_of_a_token_at_three_hubs(monkeypatch):
    *_, held_up = beside_a_busy_token(monkeypatch, 3, 0.018, 0.06, 1, 30)
    with the_fault():
        assert held_up < A_HABIT
