"""No text costs much more than ordinary text of its length. Work is counted, never timed."""

import random
import string
import unicodedata

import pytest
from hypothesis import given
from hypothesis import strategies as st

from concordance.reading.rules import UNKNOWN, Reader
from concordance.reading.terms import letters
from concordance.reading.terms.letters import MAX_QUESTION_WORDS


def unseen(count: int, between: str, seed: int = 0) -> str:
    dice = random.Random(seed)
    return between.join(
        "q" + "".join(dice.choices(string.ascii_lowercase, k=3)) for _ in range(count)
    )


QUESTIONS = {
    "words": unseen(4000, " "),
    "one chunk": unseen(4000, ","),
    "unspaced": "".join(map(chr, range(0x4E00, 0x4E00 + 20_000))),
}
CANDIDATES = [unseen(count, " ", seed) for seed in range(25) for count in (40, 200)]


class Lookups(list[str]):
    """The terms that a reader asked for, none of which is known."""

    def __call__(self, term: str) -> int:
        self.append(term)
        return UNKNOWN


@pytest.mark.parametrize(
    "text",
    [
        "a" + "\u0344" * 10_000 + "\u0f73" * 9999,
        "\u0f74\u200d" * 5000 + "\u0f71\u200d" * 5000,  # one run once the joiners are dropped
        "\u0f74\u0640" * 5000 + "\u0f71\u0640" * 5000,
        "\u0301" * 10_000 + "\uff9e" * 10_000,
        "\U0001d16d" * 10_000 + "\U0001d165" * 10_000,
    ],
    ids=range(5),
)
def test_no_long_run_of_marks_is_ever_sorted(monkeypatch: pytest.MonkeyPatch, text) -> None:
    runs, normalize = [], unicodedata.normalize

    def measuring(form: str, piece: str) -> str:
        parts = "".join(normalize("NFKD", each) for each in piece)
        shown = "".join("m" if unicodedata.combining(part) else " " for part in parts)
        runs.extend(map(len, shown.split()))
        return normalize(form, piece)

    monkeypatch.setattr(unicodedata, "normalize", measuring)
    Reader(len).read([text])
    monkeypatch.undo()
    assert 0 < max(runs) <= 100


def test_every_character_that_decomposes_to_a_mark_counts_toward_a_run() -> None:
    leading = [
        character
        for character in map(chr, range(0x20000))
        if unicodedata.combining(unicodedata.normalize("NFKD", character)[0])
    ]
    assert len(leading) > 800
    assert all(letters._LONG_RUN.match(character * 32) for character in leading)


@given(st.lists(st.text(max_size=8).filter(lambda word: "\ufdfa" not in word), max_size=20))
def test_ordinary_text_is_normalised_as_unicode_says(some_words: list[str]) -> None:
    text = " ".join(some_words)
    assert letters.decomposed(text) == unicodedata.normalize("NFKD", text)


def test_ligatures_cannot_multiply_a_text() -> None:
    assert len(Reader(len).read(["\ufdfa" * 20_000]).terms) < 20_000


@pytest.mark.parametrize("kind", QUESTIONS)
def test_a_question_needs_a_bounded_number_of_lookups(kind: str) -> None:
    Reader(lookups := Lookups()).read_questions([QUESTIONS[kind]])
    assert 500 < len(lookups) <= MAX_QUESTION_WORDS


def test_a_candidate_is_dropped_at_its_first_unseen_word() -> None:
    reader = Reader(lookups := Lookups())
    assert not any(map(reader.spell, CANDIDATES))
    assert 0 < len(lookups) <= len(CANDIDATES)


def test_a_long_question_in_prose_is_read_to_its_end() -> None:
    question = f"{unseen(1500, ' ')}. " * 2 + "No fever"
    reader = Reader(lambda term: hash(term) % 2**31)
    terms, marks, _ = reader.read([question])
    assert reader.read_questions([question])[0] == (terms.tobytes(), marks.tobytes())
