"""Spells the index's terms, which are hashes of stems, so that a model can read them.

Only a spelling that the floor's number of patients have is used. A rarer one could be one note's.
"""

import re
from collections.abc import Hashable, Iterable
from pathlib import Path

from concordance.files.documents import Document
from concordance.files.ids import as_one_person
from concordance.node.models import kept
from concordance.node.search.documents import stored_documents
from concordance.node.search.layout import term_of
from concordance.reading.rules import Reader

_WORD = re.compile(r"[^\W_]+")
_LONGEST_WORD = 40


def spellings_in(snapshot: Path, floor: int) -> dict[int, str]:
    """Each term's shortest spelling. The first call for a snapshot reads every note."""
    path = snapshot / f"words-{floor}.spelled"
    if (content := kept.read(path)) is not None:
        words = str(content, "utf-8").split()
    else:
        words = sorted(_shared_words(stored_documents(snapshot), floor), key=lambda w: (len(w), w))
        kept.write(path, "\n".join(words).encode())
    reader, spellings = Reader(term_of), dict[int, str]()
    for word in words:
        if len(word) <= _LONGEST_WORD and len(terms := reader.read([word]).terms) == 1:
            spellings.setdefault(terms.item(), word)
    return spellings


def _shared_words(documents: Iterable[Document], floor: int) -> set[str]:
    shared, rare = set[str](), dict[str, tuple[Hashable, ...]]()
    for number, document in enumerate(documents):
        patient = as_one_person(document.patient) if document.patient else number
        unseen = set(document.text.lower().split()) - shared  # splitting is quicker than searching
        for word in set(_WORD.findall(" ".join(unseen))) - shared:
            if patient not in (patients := rare.get(word, ())):
                rare[word] = (*patients, patient)
                if len(rare[word]) >= floor:
                    shared.add(word)
                    del rare[word]
    return shared
