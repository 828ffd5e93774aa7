"""A batch of questions is read just as each would be alone, and as a note is."""

import zlib

from hypothesis import given, settings
from hypothesis import strategies as st

from concordance.reading.forms import question_with_plain_answers, questions_with_plain_answers
from concordance.reading.rules import Reader

PIECES = [
    *" \t\n\r\0\x1c\x7f\xa0()[]+-?:.,xé□■",
    *(
        "  ",
        "( ",
        "[ ",
        " ]",
        " )",
        "no",
        "No",
        "Yes",
        "Denies",
        "Denies:\n- rash",
        "Absent:",
        "Fever",
    ),
    *("cough", "a,b,c,d", "pseudopseudohypoparathyroidism", "word " * 70, "long " * 450),
]
BATCHES = st.lists(st.lists(st.sampled_from(PIECES), max_size=12).map("".join), max_size=4)
READER = Reader(lambda word: zlib.crc32(word.encode()))


def as_note(text):
    terms, marks, _ = READER.read([text])
    return terms.tobytes(), marks.tobytes()


@settings(max_examples=500, deadline=None)
@given(BATCHES)
def test_no_shortcut_changes_a_reading(questions):
    assert READER.read_questions(questions) == [*map(as_note, questions)]
    rewritten = [*map(question_with_plain_answers, questions)]
    assert questions_with_plain_answers(questions) == rewritten


def test_chunks_that_share_a_place_in_the_cache_are_told_apart():
    questions = [" ".join(f"w{n}" for n in range(at, at + 100)) for at in range(0, 20_000, 100)]
    assert READER.read_questions(questions * 2) == [*map(as_note, questions)] * 2
