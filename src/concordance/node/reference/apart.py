"""Refuses a run in which one text is both a patient's note and a reference document."""

import hashlib
from array import array

import numpy as np

from concordance.errors import ConcordanceError
from concordance.files.references import Reference


class KeptApart:
    """Such a text would be searched with no floor, as when a file of notes is named twice."""

    def __init__(self) -> None:
        self._notes, self._references = array("q"), array("q")

    def note(self, written: str, plain: str) -> None:
        """Hears of one, in both forms, since settings may make two plain texts of one source."""
        self._notes.extend(map(_digest_of, {written, plain}))

    def reference(self, document: Reference) -> None:
        """Hears of one."""
        self._references.extend(map(_digest_of, (document.written, document.text)))

    def check(self) -> None:
        """Call it after the last of both."""
        is_shared = np.isin(self._references, self._notes).reshape(-1, 2).any(axis=1)
        if len(shared := np.flatnonzero(is_shared)):
            raise ConcordanceError(
                f"{len(shared):,} reference documents have the text of a patient's note, such as "
                f"number {shared[0] + 1:,} of those that were read. No privacy floor guards "
                "reference documents, so give each text as only one of the two"
            )


def _digest_of(text: str) -> int:
    digest = hashlib.sha256(text.strip().encode(errors="replace")).digest()
    return int.from_bytes(digest[:8], signed=True)
