"""Refuses a run in which one text is both a patient's note and a reference document."""

import hashlib
from array import array
from collections.abc import Iterable, Iterator

import numpy as np

from concordance.errors import ConcordanceError
from concordance.files.documents import Document
from concordance.files.references import Reference


class KeptApart:
    """Such a text would be searched with no floor, as when a file of notes is named twice."""

    def __init__(self) -> None:
        self._notes, self._references = array("q"), array("q")

    def notes(self, documents: Iterable[Document]) -> Iterator[Document]:
        """Passes them on."""
        for each in documents:
            self._notes.append(_digest_of(each.text))
            yield each

    def reference(self, document: Reference) -> None:
        """Hears of one."""
        self._references.append(_digest_of(document.text))

    def check(self) -> None:
        """Call it after the last of both."""
        if len(shared := np.flatnonzero(np.isin(self._references, self._notes))):
            raise ConcordanceError(
                f"{len(shared):,} reference documents have the text of a patient's note, such as "
                f"number {shared[0] + 1:,} of those that were read. No privacy floor guards "
                "reference documents, so give each text as only one of the two"
            )


def _digest_of(text: str) -> int:
    digest = hashlib.sha256(text.strip().encode(errors="replace")).digest()
    return int.from_bytes(digest[:8], signed=True)
