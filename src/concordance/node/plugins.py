"""What a plug-in scorer may import: a snapshot's documents, their labels, and the privacy floor.

These names are kept from release to release. docs/hospital.md shows how to use them.
"""

import re
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable

from concordance.files.documents import Document
from concordance.files.ids import as_one_person
from concordance.node.patience import Busy
from concordance.node.scorer import best_places
from concordance.node.search.documents import labels, stored_documents
from concordance.reading.forms import FORM_RULES, question_with_plain_answers
from concordance.reading.rules import RULES, Reader
from concordance.wire.catalogue import Condition

__all__ = [
    "READING_RULES",
    "Busy",
    "Condition",
    "Document",
    "PrivacyFloor",
    "best_places",
    "labels",
    "split_denied",
    "stored_documents",
    "words",
]

# For fingerprints. Change it with any change that could alter a result of this module.
READING_RULES = f"{RULES} {FORM_RULES} floor-2"

# A feature that reaches the floor only by chance would point to each patient who has it.
_LEAST_SHARE = 0.3
_LEAST_LIFT = 5
_READER = Reader(lambda term: 0)


def split_denied(text: str) -> tuple[str, str]:
    """The text without the words that it negates or gives to a relative, and those words.

    `READING_RULES` changes whenever a result could.
    """
    return _READER.split_denied(question_with_plain_answers(text))


def words(text: str) -> set[str]:
    """The set of a text's words, in lower case."""
    return set(re.findall(r"\w+", text.casefold()))


class PrivacyFloor:
    """Says what groups of patients have in common, and nothing about any one of them.

    A score that is computed from one patient's note gives that patient away, even if it is only the
    fifth best or part of an average: whoever knows the note can compute it too. So a plug-in should
    score only what `typical` returns. `features` gives a document's words, phrases or codes.
    """

    def __init__(
        self,
        documents: Iterable[Document],
        min_patients: int,
        features: Callable[[Document], Iterable[str]] = lambda document: words(document.text),
    ) -> None:
        self._min_patients = min_patients
        # A document with no patient is a patient of its own.
        self._documents: list[tuple[Hashable, tuple[str, ...]]] = [
            (
                as_one_person(each.patient) if each.patient else number,
                tuple(map(sys.intern, features(each))),
            )
            for number, each in enumerate(documents)
        ]
        self._patients, self._counts = self._count(range(len(self._documents)))

    def typical(self, numbers: Iterable[int]) -> list[str]:
        """The features that mark out the documents with these numbers, in alphabetical order.

        Each is shared by at least `min_patients` of their patients and by 30% of them, and is five
        times as common among those patients as among the hospital's others.
        """
        patients, counts = self._count(numbers)
        least, others = max(self._min_patients, _LEAST_SHARE * patients), self._patients - patients
        return sorted(
            feature
            for feature, count in counts.items()
            if count >= least
            and count * max(others, 1) >= _LEAST_LIFT * (self._counts[feature] - count) * patients
        )

    def _count(self, numbers: Iterable[int]) -> tuple[int, Counter[str]]:
        """How many patients these documents have, and how many of them have each feature."""
        by_patient: dict[Hashable, set[str]] = defaultdict(set)
        for number in numbers:
            patient, features = self._documents[number]
            by_patient[patient].update(features)
        return len(by_patient), Counter(each for own in by_patient.values() for each in own)
