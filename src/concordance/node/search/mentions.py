"""Finds which candidates a document mentions."""

from collections import defaultdict
from collections.abc import Sequence

from concordance.node.search.words import words


class Mentions:
    """A mention is a candidate's words in a row, unless a longer candidate's mention covers it."""

    def __init__(self, candidates: Sequence[str]) -> None:
        self._by_first_word: dict[str, list[tuple[list[str], int]]] = defaultdict(list)
        for index, candidate in enumerate(candidates):
            if phrase := words(candidate):
                self._by_first_word[phrase[0]].append((phrase, index))

    def within(self, document: list[str]) -> set[int]:
        """The indexes of the candidates that these words mention."""
        found: set[int] = set()
        covered = 0
        for start, word in enumerate(document):
            if word not in self._by_first_word:
                continue
            ends = [
                (start + len(phrase), index)
                for phrase, index in self._by_first_word[word]
                if document[start : start + len(phrase)] == phrase
            ]
            if ends and max(ends)[0] > covered:
                covered = max(ends)[0]
                found.update(index for end, index in ends if end == covered)
        return found
