"""With no codes, a part that is split from a condition looks like any other new condition."""

from contextlib import suppress

import pytest

from concordance.hub.refusal import HubRefusal
from concordance.wire.api import LabelledQuestion
from concordance.wire.catalogue import Condition
from tests.hub.test_later_editions import plan_for
from tests.hub.test_stored_cases import after


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing links the part to the whole")
def test_p1_cases_that_a_split_has_made_wrong_are_refused_or_cost_a_rank_each():
    now = ["gout"] * 800 + ["anaemia"] * 100 + ["thalassaemia"] * 100
    truth = {f"case {number}": answer for number, answer in enumerate(now)}
    file = [LabelledQuestion(q, "gout" if a == "gout" else "anaemia") for q, a in truth.items()]
    broad = [Condition("gout"), Condition("anaemia")]
    stored = after(None, questions=file, catalogue=broad)
    with suppress(HubRefusal):
        plan = plan_for(stored, catalogue=[*broad, Condition("thalassaemia")])
        wrong = sum(plan.catalogue.texts[e.answer] != truth[e.question] for e in plan.cutoff)
        assert wrong <= plan.too_broad
