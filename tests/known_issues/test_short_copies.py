"""Without ids, an added short row may be a stored patient's or a new one's."""

from tests.files.test_copies import clinic
from tests.hub.test_alike_cases import rows
from tests.hub.test_later_editions import plan_for
from tests.hub.test_stored_cases import after
from tests.known_issues.showing import known, the_fault


@known("they could be patients who read alike")
def test_short_rows_that_are_added_again_among_new_ones_add_no_rank():
    terse = [(f"sore {each}", "a") for each in ("toe", "ear", "eye")]
    stored = after(None, questions=rows(clinic(0, 300, 0) + terse))

    def counted(added):
        plan = plan_for(stored, questions=rows(added), add=True)
        return len(plan.cutoff) - plan.terms.copies

    new = clinic(1, 100, 0)
    assert counted(new) == 403
    with_copies = counted(new + terse)
    with the_fault():
        assert with_copies == 403
