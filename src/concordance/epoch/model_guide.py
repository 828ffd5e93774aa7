"""Evaluates a guide's model, which shared_model/ has made."""

from collections.abc import Sequence

import numpy as np

from concordance.epoch.guide import Chances, Findings, Guide, places_in
from concordance.reading.questions import FIRST_READER, packed, read_question
from concordance.shared_model.model import LEAST_LOG, Model
from concordance.wire.catalogue import Catalogue


class ModelScorer:
    """A guide's model, ready for the conditions of any edition of a catalogue."""

    def __init__(self, guide: Guide, catalogue: Catalogue, reader: str) -> None:
        self._reader = reader or FIRST_READER  # an epoch whose nodes read the text names none
        self._model, self._size = Model(guide.model), len(catalogue)
        places = places_in(catalogue, guide)
        self._places = None if places == [*range(self._size)] else np.array(places, np.intp)
        self.ceilings: Chances | None = None
        if any(guide.ceilings):
            ceilings = np.zeros(self._size + 1, np.int64)
            np.minimum.at(ceilings, places, guide.ceilings)
            self.ceilings = ceilings[:-1] + 1 - LEAST_LOG

    def chances(
        self, question: str, listed: Sequence[str] = (), findings: Findings = None
    ) -> Chances:
        """Logarithms, from 1 up. A condition that the model lacks has 0."""
        findings = read_question(question, self._reader).findings if findings is None else findings
        own = np.add(self._model.log_chances(packed(findings)), 1 - LEAST_LOG, dtype=np.int64)
        if self._places is None:
            return own
        chances = np.zeros(self._size + 1, np.int64)
        np.maximum.at(chances, self._places, own)
        return chances[:-1]
