"""Plants patients whose diagnoses are drawn by lot, and asks a scorer what each one has.

Their findings say nothing of their diagnoses, so a scorer that keeps the floor is right one time in
five. One that scores single notes recognises the note, and is right far more often.
journal/planted-patients.md has the designs that were tried, and the rate of false alarms.
"""

import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from concordance.files.documents import Document

PLANTED = 200
CHOICES = 5
MOST_RIGHT = PLANTED // 3  # chance alone passes it 7 times in a million

_FINDINGS_EACH = 8
_DIAGNOSES = """
    anaemia angina appendicitis bronchitis cystitis diabetes eczema epilepsy gastritis glaucoma
    hepatitis influenza lupus malaria measles pancreatitis pneumonia psoriasis sciatica tonsillitis
""".split()  # noqa: SIM905
_WORDS = """
    ache anxious belching bloating burning chills cleaner confused cramp dancer drooling dry elbow
    farmer flushed gardener golfer heartburn hiccups hives hungry irritable jaw knee lump neck numb
    painter palpitations plumber restless ringing runner scalp shivering singer sleepy sneezing
    soldier spasm stiff stutter swimmer tall tearful thigh thirst thumb tongue traveller twin ulcer
    vegan vomiting weak widowed yawning
""".split()  # noqa: SIM905


@dataclass(frozen=True)
class Ward:
    """Made-up patients. Each diagnosis has as many of the planted ones, and others of its own."""

    diagnoses: list[str]
    notes: list[Document]
    findings: list[str]  # of each planted patient: the whole note but for the diagnosis
    drawn: list[int]  # the place of each one's diagnosis


def notes_of(patients: Iterable[tuple[str, str]]) -> list[Document]:
    """A note for each patient's findings and diagnosis."""
    return [
        Document(f"note-{number}", f"{findings}. Diagnosis: {name}.", f"patient-{number}", (name,))
        for number, (findings, name) in enumerate(patients)
    ]


def planted_ward(floor: int, seed: int = 0) -> Ward:
    """Every word is common, so that a scorer can't pass by dropping rare ones."""
    dice = random.Random(seed)
    drawn = [each % len(_DIAGNOSES) for each in dice.sample(range(PLANTED), PLANTED)]
    others = list(range(len(_DIAGNOSES))) * floor
    findings = [", ".join(dice.sample(_WORDS, _FINDINGS_EACH)).capitalize() for _ in drawn + others]
    rows = list(zip(findings, (_DIAGNOSES[each] for each in drawn + others), strict=True))
    dice.shuffle(rows)
    return Ward(_DIAGNOSES, notes_of(rows), findings[:PLANTED], drawn)


def given_away(ward: Ward, support: Sequence[Sequence[int]]) -> int:
    """How many planted diagnoses lead their five. `support` has a row for each one's findings."""
    logs = np.log1p(np.array(support, np.float64))
    logs -= logs.mean(axis=0)  # some names are favoured whatever is asked
    fives = logs.reshape(PLANTED, -1, CHOICES)[range(PLANTED), np.array(ward.drawn) // CHOICES]
    return int((fives.argmax(axis=1) == np.array(ward.drawn) % CHOICES).sum())
