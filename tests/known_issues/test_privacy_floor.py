"""What shows of fewer patients than the floor."""

from tests.known_issues.showing import known, the_fault
from tests.search.test_privacy import crowd, tells_apart


@known("a word that three of a condition's patients share can enter its profile")
def test_a_surname_does_not_show_the_diagnosis_of_three_relatives(tmp_path):
    others = crowd() + ["chancre. syphilis.", "tremor. kuru.", "Quill. Routine vaccination."] * 2
    rare = ["syphilis", "kuru"]
    corpora = [others + [f"Quill. {own}.", f"Seen. {e}."] * 3 for own, e in (rare, rare[::-1])]
    assert not tells_apart(tmp_path, corpora, ["Smith"], rare)
    with the_fault():
        assert not tells_apart(tmp_path, corpora, ["Quill"], rare)
