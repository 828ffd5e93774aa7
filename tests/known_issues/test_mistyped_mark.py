"""A mark that 0.5.0 wrote has no check, and a node keeps every mark that a hub shows it."""

from concordance.errors import ConcordanceError
from tests.known_issues.showing import known, the_fault
from tests.node.remembering import build, kept_in
from tests.node.test_drawn_patients import export, listed


@known("it looks like the mark of a list that the node has lost")
def test_a_mistyped_mark_stops_no_later_index(tmp_path):
    build(tmp_path, notes := export(tmp_path), listed("p1"))
    kept = kept_in(tmp_path)
    kept.hear([kept.newest_mark() + 1])
    with the_fault(ConcordanceError):
        build(tmp_path, notes)
