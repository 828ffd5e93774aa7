"""Someone who sees a node's support before and after one patient is indexed."""

from tests.known_issues.showing import known, the_fault
from tests.search.corpora import scorer_of
from tests.search.test_privacy import crowd

FORMS = ["kuru", "yaws", "pinta"]


@known("a rounded count shows who tips it")
def test_two_snapshots_do_not_show_the_diagnosis_of_the_one_patient_between_them(tmp_path):
    earlier = crowd() + [f"tremor. {form}." for form in FORMS for _ in range(9)]
    before = scorer_of(tmp_path, earlier).score("tremor", FORMS)
    guesses = []
    for form in FORMS:
        after = scorer_of(tmp_path, [*earlier, f"tremor. {form}."]).score("tremor", FORMS)
        gains = [now / then for now, then in zip(after, before, strict=True)]
        guesses.append(FORMS[gains.index(max(gains))])
    with the_fault():
        assert guesses != FORMS
