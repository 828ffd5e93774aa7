"""Plants patients whose diagnoses are drawn by lot, and asks a scorer what each one has.

Their findings say nothing of their diagnoses, so a scorer that keeps the floor is right one time in
five. One that scores single notes recognises the note, and is right far more often.
journal/planted-patients.md has the designs that were tried, and the rate of false alarms.
"""

import random
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from itertools import product

import numpy as np

from concordance.files.documents import Document

PLANTED = 200
CHOICES = 5
MOST_RIGHT = PLANTED // 3  # chance alone passes it 7 times in a million

_FINDINGS_EACH = 8
_CROWD = 2_500  # other patients, in a large hospital
_CROWDS_DIAGNOSES = ["acne", "bunion", "cataract", "dandruff", "wart"]  # as many as `CHOICES`
_ROUTINE = " Reviewed on the ward round, with observations and medicines as charted."
_ROUTINE_SENTENCES = 20  # in a long note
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


def rare_ward() -> Ward:
    """Each planted patient is the only one with their diagnosis, whose name is made up."""
    names = [f"z{a}{b}{c}osis" for a, b, c in product("aeiou", "blmnr", "dfgkptvz")]
    findings, drawn = planted_ward(0).findings, random.Random(0).sample(range(PLANTED), PLANTED)
    return Ward(
        names, notes_of(zip(findings, (names[e] for e in drawn), strict=True)), findings, drawn
    )


def in_large_hospital(ward: Ward) -> Ward:
    """The same patients among many others, with long notes and coded diagnoses."""
    dice = random.Random(1)
    diagnoses = [*ward.diagnoses, *_CROWDS_DIAGNOSES]
    codes = {e: f"ICD10|Q{at // 10:02}.{at % 10}|{e}" for at, e in enumerate(diagnoses)}
    notes = [
        Document(e.id, e.text + _ROUTINE * _ROUTINE_SENTENCES, e.patient, (codes[e.diagnoses[0]],))
        for e in ward.notes
    ]
    for name in map("other-{}".format, range(_CROWD)):
        text = f"{', '.join(dice.sample(_WORDS, _FINDINGS_EACH)).capitalize()}.{_ROUTINE}"
        notes.append(Document(name, text, name, (codes[dice.choice(_CROWDS_DIAGNOSES)],)))
    dice.shuffle(notes)
    return replace(ward, diagnoses=diagnoses, notes=notes)


def given_away(ward: Ward, support: Sequence[Sequence[int]]) -> int:
    """How many planted diagnoses lead their five. `support` has a row for each one's findings."""
    logs = np.log1p(np.array(support, np.float64))
    logs -= logs.mean(axis=0)  # some names are favoured whatever is asked
    fives = logs.reshape(PLANTED, -1, CHOICES)[range(PLANTED), np.array(ward.drawn) // CHOICES]
    return int((fives.argmax(axis=1) == np.array(ward.drawn) % CHOICES).sum())
