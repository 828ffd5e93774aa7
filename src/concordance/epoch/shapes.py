"""Finds a question's form and lengths, which decide its cohort."""

from collections.abc import Sequence

from concordance.reading.findings import findings_given
from concordance.reading.questions import unreadable_in
from concordance.reading.words import word_count
from concordance.wire.cohorts import Form, Shape


def shape_of(question: str, candidates: Sequence[str] = ()) -> Shape:
    """For a question as the nodes are asked it."""
    if findings := findings_given(question):
        # A repeat tells nothing more, and nodes may ignore what is not the patient's own.
        own = [e for e in findings if e.mark in ("present", "absent")] or findings[:1]
        said = {each.words.casefold(): bool(each.text) for each in own}
        bare = len(said) - (worded := sum(said.values()))
        form: Form = "codes" if bare > worded else "findings"
        return Shape(form, max(bare, worded), len(candidates))
    unread = sum(map(word_count, unreadable_in(question)))
    read = word_count(question) - unread
    return Shape("unread" if unread > read else "text", max(read, unread), len(candidates))
