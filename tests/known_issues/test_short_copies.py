"""Without ids, a file's repeated rows show only if some of them are long."""

from tests.files.test_copies import clinic
from tests.hub.test_alike_cases import rows
from tests.hub.test_later_editions import plan_for
from tests.known_issues.showing import known, the_fault


@known("they could be patients who read alike")
def test_short_rows_that_were_pasted_twice_add_no_rank():
    patients = clinic(0, 500, terse_share=1)
    plan = plan_for(None, questions=rows(patients + patients[:400]))
    with the_fault():
        assert len(plan.cutoff) - plan.terms.copies <= len(patients)
