"""Notes that are alike by chance are taken for a drawn patient's."""

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from tests.known_issues.showing import known, the_fault
from tests.node.test_drawn_and_excluded import drawing, indexed


@known("a second source that renames the drawn patients looks the same")
def test_new_patients_with_the_same_stock_notes_are_indexed():
    drawn, new = (
        [Document(f"{e}{n}", f"Cough for {n} days", f"{e}{n}") for n in range(5)] for e in "ab"
    )
    with the_fault(ConcordanceError):
        assert indexed(drawing(drawn), *drawn, *new) == new
