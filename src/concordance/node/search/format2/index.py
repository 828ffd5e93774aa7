"""Searches a finished index. The work for a question is bounded, whatever the corpus's size."""

import math
from functools import lru_cache
from itertools import islice
from pathlib import Path

from concordance.node.letters import MAX_QUESTION_WORDS
from concordance.node.search.format2 import _kernel, layout
from concordance.node.search.format2.lexicon import CACHED, Lexicon, Term
from concordance.node.search.format2.words import words

_MAX_TERMS = 256
_MAX_WORD_LENGTH = 100  # which bounds the cache's memory
_SHORTLIST_PER_PATIENT = 4


class Format2Index:
    """Stems that fewer than `min_patients` patients share are not searched."""

    def __init__(
        self, directory: Path, min_patients: int, budget: int = layout.POSTINGS_BUDGET
    ) -> None:
        self._budget = budget
        self._postings = layout.mapped(directory / layout.POSTINGS)
        self._passages = layout.mapped(directory / layout.PASSAGES)
        self._words = layout.mapped(directory / layout.WORDS)
        lexicon = Lexicon(directory / layout.LEXICON, self._postings, self._passages, min_patients)
        self._term = lru_cache(CACHED)(lexicon.term)
        self.phrase = lru_cache(CACHED)(lexicon.phrase)

    def mentions(
        self, question: str, phrases: list[bytes], patients: int
    ) -> list[tuple[int, int, float]]:
        """(phrase, patient, BM25 score) for each mention by the best patients, best first."""
        distinct = islice(dict.fromkeys(words(question)), MAX_QUESTION_WORDS)
        found = {self._term(word) for word in distinct if len(word) <= _MAX_WORD_LENGTH}
        terms = sorted(filter(None, found))[:_MAX_TERMS]
        return _kernel.search(
            self._postings,
            self._passages,
            self._words,
            self._shares(terms),
            phrases,
            _SHORTLIST_PER_PATIENT * patients,
            patients,
        )

    def _shares(self, rarest_first: list[Term]) -> list[tuple[float, int, int, bytes]]:
        """Shares the budget by rarity. What a short list can't use passes to the longer ones."""
        budget, rarities = self._budget, math.fsum([term.rarity for term in rarest_first])
        shares = []
        for stored, first, rarity, spellings in rarest_first:
            share = min(stored, round(budget * rarity / max(rarity, rarities)))
            shares.append((rarity, first, share, spellings))
            budget -= share
            rarities -= rarity
        return shares
