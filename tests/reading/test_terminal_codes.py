"""Text that was copied with a terminal's codes in it is read as the terminal showed it."""

import pytest

from concordance.files.markup import plain_text
from concordance.reading.conventions import Conventions
from concordance.reading.identifiers import identifiers_in
from concordance.reading.questions import read_question
from concordance.reading.vocabulary import Vocabulary, compiled
from concordance.reading.vocabulary_terms import Term

pytestmark = pytest.mark.parametrize(
    "shown",
    [
        "\x1b[31m{}\x1b[0m",
        "\x1b[1;38;5;196m{}\x1b(B\x1b[m",
        "\x1b]0;a title\x07\x1b[K{}",
        "\x1b]8;;file\x1b\\{}\x1b]8;;\x1b\\",
    ],
)


@pytest.mark.parametrize("text", ["No fever", "K 7.2"])
def test_a_code_hides_no_denial_or_value(shown, text):
    assert read_question(f"Cough. {shown.format(text)}.") == read_question(f"Cough. {text}.")
    assert plain_text(shown.format(text), Conventions()) == text


def test_a_code_hides_no_short_form(shown):
    vocabulary = Vocabulary(compiled([Term("Dyspnea", synonyms=["SOB"])]))
    assert vocabulary.reworded(f"{shown.format('SOB')}, cough") == "Dyspnea, cough"


def test_a_code_hides_no_identifier(shown):
    assert identifiers_in(f"Cough. {shown.format('MRN:')} {shown.format('4471920')}")
