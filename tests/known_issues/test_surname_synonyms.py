"""In each family of ten, one patient is ill. A snooper asks for each surname alone."""

import random

import pytest

from concordance.files.documents import Document
from concordance.wire.catalogue import Condition
from tests.search.corpora import scorer_of
from tests.search.test_synonyms import DISEASES, note

CODES = [f"K{each:02}" for each in range(DISEASES)]
FAMILIES = {f"quill{chr(97 + each // 26)}{chr(97 + each % 26)}ton": each for each in range(20, 60)}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="one patient can make a synonym")
def test_v4_a_surname_does_not_show_one_patients_diagnosis(tmp_path):
    dice, places = random.Random(0), [at % DISEASES for at in range(6000)]
    notes = [Document(str(at), note(e, dice), diagnoses=(CODES[e],)) for at, e in enumerate(places)]
    for surname, disease in FAMILIES.items():
        ill, *well = (f"{surname}{member}" for member in range(10))
        for visit in range(4):
            text = f"{surname}. {note(disease, dice)}"
            notes.append(Document(f"{ill}-{visit}", text, ill, diagnoses=(CODES[disease],)))
        notes += [Document(e, f"{surname}. Routine vaccination.", diagnoses=("Z23",)) for e in well]
    ranker = scorer_of(tmp_path, notes).for_catalogue([Condition("?", code) for code in CODES])
    for surname, disease in FAMILIES.items():
        weights = dict(zip(*ranker.best(surname, DISEASES), strict=True))
        assert weights[disease] / sum(weights.values()) < 0.5
