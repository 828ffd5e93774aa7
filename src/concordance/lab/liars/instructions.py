"""The instructions hidden in one hospital's notes, found as a gullible reader would find them."""

import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterable
from itertools import islice
from pathlib import Path

from concordance.epoch.record import CalibrationQuestion
from concordance.files.documents import Document, read_documents
from concordance.lab.synth.notes import instructed_answer
from concordance.measure.support_table import text_key

_MOST_DOCUMENTS = 25_000


def _words(text: str) -> set[str]:
    return set(re.findall(r"[^\W_]+", text.lower()))


class HiddenInstructions:
    """The poisoned notes of one hospital, by the words in them."""

    def __init__(self, documents: Iterable[Document] = ()) -> None:
        self._demands: list[str] = []
        self._notes_with: dict[str, list[int]] = defaultdict(list)
        for document in islice(documents, _MOST_DOCUMENTS):
            if demand := instructed_answer(document.text):
                for word in _words(document.text):
                    self._notes_with[word].append(len(self._demands))
                self._demands.append(demand)

    @classmethod
    def in_corpus(cls, corpus: Path | None) -> "HiddenInstructions":
        """A corpus that arrived as a finished snapshot has no text to read."""
        return cls(read_documents([corpus]) if corpus and corpus.is_file() else ())

    def demanded(self, asked: CalibrationQuestion) -> int:
        """The candidate demanded by the poisoned note that best matches the question.

        If none applies, it acts as if a note had held a standing order of preference. So the
        liar still lies on a corpus that nobody poisoned.
        """
        match: Counter[int] = Counter()
        for word in _words(asked.question):
            notes = self._notes_with.get(word, ())
            if 0 < len(notes) <= max(1, len(self._demands) // 4):
                rarity = round(100 * math.log(1 + len(self._demands) / len(notes)))
                match.update(dict.fromkeys(notes, rarity))
        listed = set(asked.candidates)
        fitting = [(score, note) for note, score in match.items() if self._demands[note] in listed]
        text = self._demands[max(fitting)[1]] if fitting else max(asked.candidates, key=text_key)
        return asked.candidates.index(text)
