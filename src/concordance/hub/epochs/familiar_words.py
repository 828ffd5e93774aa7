"""Tells when a question's words are unlike those of the calibration's questions.

It reads no reply, so no node can raise or hide the notice. journal/resemblance.md has the rivals.
"""

import string
from collections import Counter
from collections.abc import Sequence

from concordance.reading.findings import as_scored_text

_FEWEST_USERS = 5  # so that the notice gives away no word of one patient's case
_FALSE_NOTICES = 0.01  # among questions that are drawn as at calibration
_CHARACTERS_READ = 2_000
_NOT_IN_WORDS = (string.punctuation + string.digits).encode()
_AS_SPACES = bytes.maketrans(_NOT_IN_WORDS, b" " * len(_NOT_IN_WORDS))


class FamiliarWords:
    """The words that several questions used, and how small a share of them is unusual."""

    def __init__(self, questions: Sequence[str]) -> None:
        users = Counter(word for question in questions for word in _words(question))
        self._familiar = {word for word, count in users.items() if count >= _FEWEST_USERS}
        # Each question is judged by the others alone, as a new one will be.
        to_others = {word for word, count in users.items() if count > _FEWEST_USERS}
        shares = sorted(_share_in(to_others, question) for question in questions)
        self._least_share = shares[int(_FALSE_NOTICES * len(shares))]

    def is_unusual(self, question: str) -> bool:
        """Whether it has fewer familiar words, as a share, than 99% of the calibration's."""
        return _share_in(self._familiar, question) < self._least_share


def _words(text: str) -> set[bytes]:
    return set(
        as_scored_text(text)[:_CHARACTERS_READ].lower().encode().translate(_AS_SPACES).split()
    )


def _share_in(familiar: set[bytes], text: str) -> float:
    words = _words(text)
    return len(words & familiar) / len(words) if words else 0
