"""Which conditions should label a note: `labels.py FHIR_EXPORT`. Runs at 5872b71.

For each rule, the share of its labels that the note's own assessment names. It expects Synthea's
notes, which have an "Assessment and Plan" heading.
"""

import sys
from collections import defaultdict
from pathlib import Path

from concordance.files.documents import read_documents

notes = list(read_documents([Path(sys.argv[1])]))
own = [{label for label in note.diagnoses if not label.isdigit()} for note in notes]
of_patient = defaultdict(set)
for note, names in zip(notes, own, strict=True):
    of_patient[note.patient] |= names
rules = {"the visit's": own, "all the patient's": [of_patient[note.patient] for note in notes]}
for rule, labels in rules.items():
    named = [
        name.lower() in note.text.partition("# Assessment and Plan")[2].lower()
        for note, names in zip(notes, labels, strict=True)
        for name in names
    ]
    print(f"{rule}: {len(named):,} labels, {sum(named) / len(named):.1%} in the assessment")
